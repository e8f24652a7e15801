package almanac.server.store;

import almanac.engine.port.ObjectStore.Lane;

/** Why an object is written. That decides its lane, and how much of the disk's reserve it must leave. */
enum Purpose {
    BULK_PUT(Lane.BULK, 16),
    PROMPT_PUT(Lane.PROMPT, 2),
    /** Reconciling and compacting go last of all, since no space is freed until they are done. */
    RECOVERY(Lane.BULK, 1);

    final Lane lane;
    final int sixteenthsLeft;

    Purpose(Lane lane, int sixteenthsLeft) {
        this.lane = lane;
        this.sixteenthsLeft = sixteenthsLeft;
    }

    static Purpose put(Lane lane) {
        return lane == Lane.PROMPT ? PROMPT_PUT : BULK_PUT;
    }
}
