package almanac.readers.csv;

import java.util.Arrays;
import java.util.zip.CRC32;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;

/** Unzips gzip members (RFC 1952) as their bytes are handed in. {@code GZIPInputStream} would hold a thread instead. */
final class Gunzip implements Unzipper {
    private static final int MAGIC_AND_DEFLATE = 0x088b1f;

    /** The parts of a member in order, each with its fixed size and the header flag that it depends on, if any. */
    private enum Field {
        MAGIC(3, 0),
        FLAGS(1, 0),
        TIME_AND_SYSTEM(6, 0),
        EXTRA_LENGTH(2, 4),
        EXTRA(0, 4),
        NAME(0, 8),
        COMMENT(0, 16),
        HEADER_CHECKSUM(2, 2),
        DATA(0, 0),
        TRAILER(8, 0);

        final int bytes;
        final int flag;

        Field(int bytes, int flag) {
            this.bytes = bytes;
            this.flag = flag;
        }
    }

    private final Inflater inflater = new Inflater(true);
    private final CRC32 checksum = new CRC32();
    private Slice input = Slice.EMPTY;
    private Field field = Field.MAGIC;
    private int fieldBytes;
    private long value;
    private int flags;
    private int extraBytes;
    private boolean damaged;
    private boolean afterMember;

    @Override
    public void feed(byte[] piece) {
        input = Slice.of(piece);
    }

    /** All that precedes a flaw comes out before it. Short members share an array, of which at least half is used. */
    @Override
    public Slice poll() {
        byte[] output = new byte[Math.clamp(8L * input.length(), 1 << 10, OUTPUT_BYTES)];
        int length = 0;
        while (!damaged && length < output.length) {
            if (field == Field.DATA) {
                int inflated = inflate(output, length);
                length += inflated;
                if (inflated == 0 && field == Field.DATA) {
                    break;
                }
            } else if (input.length() == 0) {
                break;
            } else {
                frame(input.array()[input.from()] & 0xff);
                input = input.after(1);
            }
        }
        if (damaged && length == 0) {
            throw new CsvFault(
                    0, "the body is not valid gzip. Zip the file again, or leave out Content-Encoding: gzip.");
        }
        return new Slice(length < output.length / 2 ? Arrays.copyOf(output, length) : output, 0, length);
    }

    @Override
    public void end() {
        if (field != Field.MAGIC || fieldBytes > 0) {
            throw new CsvFault(0, "the gzip data stops before its end. Send the whole file.");
        }
    }

    @Override
    public void close() {
        inflater.end();
    }

    private int inflate(byte[] output, int at) {
        long writtenBefore = inflater.getBytesWritten();
        inflater.setInput(input.array(), input.from(), input.length());
        try {
            inflater.inflate(output, at, output.length - at);
        } catch (DataFormatException e) {
            damaged = true;
        }
        int length = (int) (inflater.getBytesWritten() - writtenBefore);
        input = input.after(input.length() - inflater.getRemaining());
        // Or it would keep the whole piece alive while the sender stalls.
        inflater.setInput(Slice.EMPTY.array());
        checksum.update(output, at, length);
        if (inflater.finished()) {
            advance();
        }
        return length;
    }

    private void frame(int next) {
        if (next == 0 && afterMember && field == Field.MAGIC && fieldBytes == 0) {
            // Tapes and some writers fill the last block with zeros.
            return;
        }
        value |= (long) next << (8 * fieldBytes++);
        boolean complete = switch (field) {
            case NAME, COMMENT -> next == 0;
            case EXTRA -> fieldBytes == extraBytes;
            default -> fieldBytes == field.bytes;
        };
        if (!complete) {
            return;
        }
        switch (field) {
            case MAGIC -> damaged = value != MAGIC_AND_DEFLATE;
            case FLAGS -> flags = (int) value;
            case EXTRA_LENGTH -> extraBytes = (int) value;
            case TRAILER -> {
                damaged = value != (inflater.getBytesWritten() << 32 | checksum.getValue());
                afterMember = true;
                inflater.reset();
                checksum.reset();
            }
            default -> {}
        }
        advance();
    }

    private void advance() {
        Field[] fields = Field.values();
        do {
            field = fields[(field.ordinal() + 1) % fields.length];
        } while ((flags & field.flag) != field.flag || (field == Field.EXTRA && extraBytes == 0));
        fieldBytes = 0;
        value = 0;
    }
}
