package almanac.bench;

import org.jspecify.annotations.Nullable;

/**
 * One request to one copy.
 *
 * @param seenVersion what that copy had answered with before this was sent, and so must not go below
 */
record Lookup(int table, int copy, int[] keys, long minVersion, long seenVersion, Listener listener) {

    /** Told on the sending thread, with the error's code unless there was an answer. */
    interface Listener {
        void done(@Nullable String error);
    }
}
