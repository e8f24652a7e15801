package almanac.engine.rebase;

/** A rebase has more to write than may be in memory at once. Small edits can have wide rows, which only meeting them shows. */
public final class TooWideException extends RuntimeException {
    private static final long serialVersionUID = 1;

    TooWideException() {
        super("a rebase has too much to write at once", null, false, false);
    }
}
