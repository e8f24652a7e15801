package almanac.server.store;

import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.port.ObjectStore.Relief;
import org.jspecify.annotations.Nullable;

/** Why an object is written. That decides its lane, and how much of the disk's reserve it must leave. */
enum Purpose {
    BULK_PUT(Lane.BULK, 64),
    PROMPT_PUT(Lane.PROMPT, 8),
    /** It may be any amount, and nothing that frees room waits for it, so it leaves all of their room. */
    CATCHING_UP(Lane.BULK, 7),
    RELOCATION(Lane.BULK, 6),
    /** Replacing a corrupt copy. */
    RECOVERY(Lane.BULK, 4),
    REWRITE(Lane.BULK, 4),
    REMOVAL(Lane.BULK, 2),
    /** It goes last of all, since the space of small objects comes free only with their log. */
    LOG_COMPACTION(Lane.BULK, 1);

    final Lane lane;
    final int sixtyFourthsLeft;

    Purpose(Lane lane, int sixtyFourthsLeft) {
        this.lane = lane;
        this.sixtyFourthsLeft = sixtyFourthsLeft;
    }

    /** @param relief the name of one, if the sender gave it */
    static Purpose put(Lane lane, @Nullable String relief) {
        if (relief == null) {
            return lane == Lane.PROMPT ? PROMPT_PUT : BULK_PUT;
        }
        return switch (Relief.valueOf(relief)) {
            case RELOCATION -> RELOCATION;
            case REWRITE -> REWRITE;
            case REMOVAL -> REMOVAL;
        };
    }
}
