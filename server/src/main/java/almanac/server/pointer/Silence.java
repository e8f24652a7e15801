package almanac.server.pointer;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;

/**
 * For how long a member has heard from no leader.
 *
 * @param logEnd the last entry of its log, committed or not
 */
record Silence(String id, long term, long millis, Position logEnd) {
    private static final int FORMAT_VERSION = 1;

    static Silence read(byte[] bytes) {
        Decoder in = new Decoder(bytes).expectFormat(FORMAT_VERSION, "a pointer node's silence");
        return new Silence(in.text(), in.number(), in.number(), Position.read(in));
    }

    byte[] toBytes() {
        return logEnd.write(new Encoder()
                        .number(FORMAT_VERSION)
                        .text(id)
                        .number(term)
                        .number(millis))
                .toBytes();
    }

    /** Whether this member should stand before that one: it has the longer log, which the other would vote for. */
    boolean standsBefore(Silence other) {
        return logEnd.isAfter(other.logEnd) || (!other.logEnd.isAfter(logEnd) && id.compareTo(other.id) < 0);
    }
}
