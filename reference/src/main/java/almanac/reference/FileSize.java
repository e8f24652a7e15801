package almanac.reference;

/**
 * What the guard against shrunk and cut files looks at.
 *
 * @param endsLines whether each of the file's parts ended with a line break
 */
public record FileSize(long rows, boolean endsLines) {
    private static final long GUARDED_ROWS = 100;

    /** Whether it gets {@code too_few_rows} unless it is allowed to shrink. */
    public boolean isTooSmallAfter(FileSize previous) {
        boolean looksCut = rows < previous.rows && !endsLines && previous.endsLines;
        return previous.rows >= GUARDED_ROWS && (2 * rows < previous.rows || looksCut);
    }
}
