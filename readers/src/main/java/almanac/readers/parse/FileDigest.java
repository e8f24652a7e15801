package almanac.readers.parse;

import almanac.engine.port.DigestKind;
import almanac.readers.csv.Slice;

/** The digest that an upload of some bytes would have. It hashes on its caller's thread, one at a time. */
public final class FileDigest {
    private final Digester digester = new Digester(DigestKind.PIECES, new Hashers(Runnable::run, 1));

    public void add(byte[] bytes) {
        digester.add(new Slice(bytes, 0, bytes.length));
    }

    public String finish() {
        return digester.digest();
    }
}
