package almanac.server.pointer;

import almanac.engine.port.PointerStore.Change;
import almanac.engine.port.PointerStore.Changes;
import almanac.format.bytes.CorruptFileException;
import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import java.nio.ByteBuffer;
import java.util.function.Function;
import java.util.zip.CRC32C;

/** The whole map at one position of the log. The same bytes are a snapshot on disk and a transfer between nodes. */
record Image(Position position, Changes map, Voters voters) {
    /** It also keeps the releases that had no levels from starting on records that they don't know. */
    private static final int FORMAT_VERSION = 6;

    private static final int FIRST_FORMAT_WITH_VOTERS = 4;

    Image(Position position, Changes map) {
        this(position, map, Voters.UNKNOWN);
    }

    Image among(Voters others) {
        return new Image(position, map, others);
    }

    interface Sink<E extends Exception> {
        void accept(byte[] bytes, int length) throws E;
    }

    byte[] toBytes() {
        Encoder whole = new Encoder(1 << 16);
        write(1 << 16, (bytes, length) -> whole.raw(bytes, 0, length));
        return whole.toBytes();
    }

    /** The format version, the position, the voters, the map, and a CRC32C of all that, in pieces of about that size. */
    <E extends Exception> void write(int pieceBytes, Sink<E> sink) throws E {
        CRC32C checksum = new CRC32C();
        Encoder out = Wire.putHeadOf(voters.write(position.write(new Encoder().number(FORMAT_VERSION))), map);
        for (Change change : map.changes()) {
            if (out.size() >= pieceBytes) {
                checksum.update(out.array(), 0, out.size());
                sink.accept(out.array(), out.size());
                out = new Encoder(pieceBytes + pieceBytes / 8);
            }
            Wire.putChange(out, change);
        }
        checksum.update(out.array(), 0, out.size());
        out.raw(
                ByteBuffer.allocate(Integer.BYTES)
                        .putInt((int) checksum.getValue())
                        .array(),
                0,
                Integer.BYTES);
        sink.accept(out.array(), out.size());
    }

    /** Throws {@link CorruptFileException} for damage, and {@link IllegalStateException} for another release's image. */
    static Image read(byte[] bytes) {
        return read(bytes, Wire::readChanges);
    }

    /** The same for a mirror, which keeps the records in a form of its own. */
    static Changes viewMap(byte[] bytes) {
        return read(bytes, in -> Wire.viewChanges(bytes, in.position())).map();
    }

    private static Image read(byte[] bytes, Function<Decoder, Changes> map) {
        int end = bytes.length - Integer.BYTES;
        if (end <= 0 || ByteBuffer.wrap(bytes).getInt(end) != checksum(bytes, end)) {
            throw new CorruptFileException("the pointer snapshot fails its checksum");
        }
        Decoder in = new Decoder(bytes);
        long format = in.number();
        if (format > FORMAT_VERSION) {
            throw new IllegalStateException("the pointer snapshot has format " + format + "; use a newer release");
        }
        Position position = Position.read(in);
        Voters voters = format < FIRST_FORMAT_WITH_VOTERS ? Voters.UNKNOWN : Voters.read(in);
        return new Image(position, map.apply(in), voters);
    }

    private static int checksum(byte[] bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }
}
