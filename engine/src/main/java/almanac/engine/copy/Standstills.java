package almanac.engine.copy;

import almanac.engine.core.TableName;

/**
 * Proof of where copies stand that can't reach their pointers, as when the store went down just after a commit. The next process may
 * answer from there too. Tasks only.
 */
public interface Standstills {

    /** The result voids the note, and must run before the copy changes. */
    Runnable note(TableName table, long generation);

    /** Whether an earlier process's copy never left that generation, and no barrier has passed since. */
    boolean stoodAt(TableName table, long generation);
}
