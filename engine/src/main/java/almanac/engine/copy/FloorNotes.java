package almanac.engine.copy;

import almanac.engine.core.TableName;

/**
 * What a process leaves of its {@link Floors} to the next, which may have to answer without a barrier. Each figure is a revision of the
 * map by which the version was committed, and may be later than need be. Tasks only.
 */
public interface FloorNotes {

    /** Whose copy an answer came from. */
    enum Source {
        OWN,
        OTHER
    }

    /** Before any client can get that version. */
    void leave(Source source, TableName table, long revision);

    /** What earlier processes have left, or 0 if this one began with a barrier. Any thread. */
    long inherited(Source source, TableName table);
}
