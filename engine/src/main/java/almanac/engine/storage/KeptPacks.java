package almanac.engine.storage;

import almanac.engine.port.Scheduler;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Whole packs in memory, for a while and up to so many bytes. The oldest go first. Any thread. */
final class KeptPacks {
    private record Kept(byte[] bytes, long sinceMillis) {}

    private final Scheduler scheduler;
    private final long capacityBytes;
    private final long keptMillis;
    private final SequencedMap<String, Kept> kept = new LinkedHashMap<>();
    private long keptBytes;

    KeptPacks(Scheduler scheduler, long capacityBytes, long keptMillis) {
        this.scheduler = scheduler;
        this.capacityBytes = capacityBytes;
        this.keptMillis = keptMillis;
    }

    synchronized void keep(String name, byte[] bytes) {
        if (kept.putIfAbsent(name, new Kept(bytes, scheduler.monotonicMillis())) == null) {
            keptBytes += bytes.length;
        }
        trim();
    }

    /** Null unless all of that range is here. */
    synchronized byte @Nullable [] read(String name, long offset, int length) {
        Kept pack = kept.get(name);
        return pack == null || offset + length > pack.bytes().length
                ? null
                : Arrays.copyOfRange(pack.bytes(), (int) offset, (int) offset + length);
    }

    synchronized void trim() {
        long oldMillis = scheduler.monotonicMillis() - keptMillis;
        while (!kept.isEmpty()
                && (keptBytes > capacityBytes || kept.firstEntry().getValue().sinceMillis() < oldMillis)) {
            keptBytes -= kept.pollFirstEntry().getValue().bytes().length;
        }
    }
}
