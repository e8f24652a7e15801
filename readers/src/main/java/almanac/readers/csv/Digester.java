package almanac.readers.csv;

import almanac.engine.core.Sha256;
import almanac.engine.port.FileDigests;
import almanac.engine.port.RowParser;
import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.Hashing;
import java.security.MessageDigest;
import java.util.HexFormat;

/** Digests a file, and its start, as its pieces come. For one thread at a time. */
final class Digester {
    private final MessageDigest whole = Sha256.start();
    private final MessageDigest head = Sha256.start();
    private final HashStream128 xxh3 = Hashing.xxh3_128().hashStream();
    private int headBytesLeft = RowParser.Totals.HEAD_BYTES;

    void add(Slice piece) {
        whole.update(piece.array(), piece.from(), piece.length());
        xxh3.putBytes(piece.array(), piece.from(), piece.length());
        int headBytes = Math.min(headBytesLeft, piece.length());
        head.update(piece.array(), piece.from(), headBytes);
        headBytesLeft -= headBytes;
    }

    FileDigests digests() {
        return new FileDigests(soFar(whole), HexFormat.of().formatHex(xxh3.get().toByteArray()));
    }

    /** The SHA-256 of the first {@link RowParser.Totals#HEAD_BYTES}. */
    String head() {
        return soFar(head);
    }

    /** Asking a digest for its result would reset it. */
    private static String soFar(MessageDigest digest) {
        try {
            return HexFormat.of().formatHex(((MessageDigest) digest.clone()).digest());
        } catch (CloneNotSupportedException e) {
            throw new IllegalStateException(e);
        }
    }
}
