package almanac.engine.copy;

import almanac.engine.port.MappedFiles;
import almanac.engine.storage.Damage;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * What a copy's loads have shown since the last that succeeded.
 *
 * @param outgrewDisk whether its next files didn't all fit on the disk, so that it keeps none of them until they do
 * @param lostSinceMillis when the store first seemed to lack a file. It looks the same while the mirror is behind the cleaner
 * @param damagedGeneration of the pointer whose files the store was found to lack, while loading still fails so. Otherwise 0
 */
record Setback(boolean outgrewDisk, OptionalLong lostSinceMillis, long damagedGeneration) {
    static Setback after(@Nullable Setback earlier, RuntimeException failure, long nowMillis) {
        Setback before = earlier != null ? earlier : new Setback(false, OptionalLong.empty(), 0);
        boolean isFull = before.outgrewDisk || MappedFiles.isFull(failure);
        return Damage.isLoss(failure)
                ? new Setback(
                        isFull, OptionalLong.of(before.lostSinceMillis.orElse(nowMillis)), before.damagedGeneration)
                : new Setback(isFull, before.lostSinceMillis, 0);
    }

    Setback damagedAt(long generation) {
        return new Setback(outgrewDisk, lostSinceMillis, generation);
    }
}
