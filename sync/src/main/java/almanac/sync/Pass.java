package almanac.sync;

import almanac.client.TableName;

/** What one look at a source came to. The message has nothing of the source's credentials. */
public record Pass(TableName table, Result result, String message) {
    public enum Result {
        UNCHANGED,
        UPLOADED,
        /** The source is still being written. */
        WAITING,
        FAILED
    }

    public boolean isCurrent() {
        return result == Result.UNCHANGED || result == Result.UPLOADED;
    }
}
