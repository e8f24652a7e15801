package almanac.engine.core;

/** The most that one request may hold. */
public final class Limits {
    public static final int KEY_BYTES = 2 << 10;
    /** Counts the key and the values. */
    public static final int ROW_BYTES = 1 << 20;

    public static final int COLUMNS = 500;
    /** With the removed ones whose cells a table's rows still hold. */
    public static final int STORED_COLUMNS = 2 * COLUMNS;

    public static final int COLUMN_NAME_BYTES = 1 << 10;
    public static final int KEYS_PER_LOOKUP = 10_000;
    public static final int EDITS_PER_BATCH = 10_000;

    /** The rows that a file changes when it is saved as edits. */
    public static final int HAND_EDITED_ROWS = 100_000;

    /** The rows that the patches of one batch meet. */
    public static final int BATCH_READ_BYTES = 256 << 20;
    /** The cells that edits hold of the rows of one batch, which are all written again. */
    public static final int BATCH_WRITE_BYTES = 64 << 20;

    public static final int JSON_BYTES = 16 << 20;
    public static final int ACTOR_BYTES = 128;
    public static final long EXPIRY_SECONDS = 100L * 365 * 86_400;
    public static final int IDEMPOTENCY_KEY_CHARS = 255;
    public static final long UPLOAD_BYTES = 100L << 30;
    public static final long UPLOAD_ROWS = 2_000_000_000L;
    public static final int UPLOAD_PARTS = 10_000;

    /** Work on up to this much is light: it holds up an event loop or the engine for well under a millisecond. */
    public static final int LIGHT_BYTES = 256 << 10;

    /** More keys than this make a lookup heavy whatever their rows, since each may have to be read from the disk. */
    public static final int LIGHT_KEYS = 1024;

    /** Of the rows that one lookup finds. */
    public static final int LOOKUP_BYTES = 64 << 20;

    /** Of the reply to a request's lookups. */
    public static final int LOOKUP_REPLY_BYTES = 128 << 20;

    private Limits() {}

    public static void checkLookup(long rowBytes, long replyBytes) {
        if (rowBytes > LOOKUP_BYTES) {
            throw ErrorCode.TOO_LARGE.because(
                    "These rows hold more than " + (LOOKUP_BYTES >> 20) + " MiB. Look up fewer keys at a time.");
        }
        if (replyBytes > LOOKUP_REPLY_BYTES) {
            throw replyTooLarge();
        }
    }

    public static AlmanacException replyTooLarge() {
        return ErrorCode.TOO_LARGE.because(
                "The reply would hold more than " + (LOOKUP_REPLY_BYTES >> 20) + " MiB. Look up fewer keys at a time.");
    }

    /** Throws if an upload, or as much of it as has been seen, is too large. */
    public static void checkUpload(long rows, long bytes) {
        if (rows > UPLOAD_ROWS || bytes > UPLOAD_BYTES) {
            throw ErrorCode.TOO_LARGE.because("An upload has at most " + UPLOAD_ROWS + " rows and "
                    + (UPLOAD_BYTES >> 30) + " GiB. Split the table.");
        }
    }
}
