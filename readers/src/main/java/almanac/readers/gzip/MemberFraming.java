package almanac.readers.gzip;

/** Reads the headers and trailers of gzip members (RFC 1952), a byte at a time. */
final class MemberFraming {
    private static final int MAGIC_AND_DEFLATE = 0x088b1f;

    /** What a byte has completed. */
    enum Event {
        NONE,
        /** A header, which the member's blocks follow. */
        DATA,
        TRAILER,
        FLAW
    }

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

    private Field field = Field.MAGIC;
    private int fieldBytes;
    private long value;
    private int flags;
    private int extraBytes;
    private long trailer;
    private boolean afterMember;

    Event add(int next) {
        if (next == 0 && afterMember && isBetweenMembers()) {
            // Tapes and some writers fill the last block with zeros.
            return Event.NONE;
        }
        value |= (long) next << (8 * fieldBytes++);
        boolean complete = switch (field) {
            case NAME, COMMENT -> next == 0;
            case EXTRA -> fieldBytes == extraBytes;
            default -> fieldBytes == field.bytes;
        };
        if (!complete) {
            return Event.NONE;
        }
        if (field == Field.MAGIC && value != MAGIC_AND_DEFLATE) {
            return Event.FLAW;
        }
        switch (field) {
            case FLAGS -> flags = (int) value;
            case EXTRA_LENGTH -> extraBytes = (int) value;
            case TRAILER -> trailer = value;
            default -> {}
        }
        advance();
        return field == Field.DATA ? Event.DATA : field == Field.MAGIC ? Event.TRAILER : Event.NONE;
    }

    /** After a member's last block. */
    void endData() {
        field = Field.TRAILER;
        afterMember = true;
    }

    long trailer() {
        return trailer;
    }

    boolean isBetweenMembers() {
        return field == Field.MAGIC && fieldBytes == 0;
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
