package almanac.server.pointer;

import almanac.engine.catalog.Family;
import almanac.engine.port.PointerStore.Change;
import almanac.engine.port.PointerStore.Condition;
import almanac.engine.port.PointerStore.Swap;
import almanac.engine.port.PointerStore.Update;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Counts each member's joins, in the map. A {@link Pledge} names its run, and is void once a later one is in any log: the
 * member has then made promises elsewhere, as on another machine.
 *
 * <p>A join may be logged and never answered. So a member that holds a pledge first raises the run in that, which it <em>claims</em>.
 * It replaces that same pledge before it promises more. Any other join begins a new <em>series</em> of runs, which no claim reaches.
 */
public final class Runs {
    public static final Family<Long> FAMILY = Family.of("pointer-run/", Long.class);

    /** A run is so many times its series, plus the member's joins. */
    static final long SERIES = 1L << 32;

    static final long NO_CLAIM = 0;

    private Runs() {}

    /** The condition keeps a request that was held up from lowering the count. */
    static Swap next(PointerMap map, String member, long claimed) {
        String key = FAMILY.key(member);
        Change last = map.find(key);
        return new Swap(
                List.of(new Condition(key, last == null ? 0 : last.generation())),
                List.of(new Update(key, FAMILY.encoder().apply(after(numberIn(last), claimed)))));
    }

    static long after(long last, long claimed) {
        return last + 1 + (claimed > last && claimed / SERIES == last / SERIES ? 0 : SERIES);
    }

    static long of(String member, Image image) {
        return FAMILY.in(image.map()).getOrDefault(member, 0L);
    }

    static long of(String member, PointerMap map) {
        return numberIn(map.find(FAMILY.key(member)));
    }

    /** Raises the counts by those of swaps that have yet to be applied. */
    static void raise(Map<String, Long> counts, List<Swap> swaps) {
        for (Swap swap : swaps) {
            for (Update update : swap.updates()) {
                if (update.key().startsWith(FAMILY.prefix()) && update.value() != null) {
                    counts.merge(
                            update.key().substring(FAMILY.prefix().length()),
                            FAMILY.decoder().apply(update.value()),
                            Math::max);
                }
            }
        }
    }

    private static long numberIn(@Nullable Change record) {
        return record == null || record.value() == null ? 0 : FAMILY.decoder().apply(record.value());
    }
}
