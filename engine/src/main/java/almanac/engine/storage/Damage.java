package almanac.engine.storage;

import almanac.engine.AlmanacException;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore;
import almanac.format.CorruptFileException;

/** Tells a file that is lost from one that is out of reach. */
public final class Damage {
    private Damage() {}

    /** Whether a read failed because the store has no sound copy, so that trying again won't help. */
    public static boolean isLoss(Throwable failure) {
        Throwable cause = AlmanacException.unwrap(failure);
        return cause instanceof MissingObjectException
                || cause instanceof CorruptFileException
                || (cause instanceof AlmanacException e && e.problem().details().containsKey(ObjectStore.ALL_CORRUPT));
    }
}
