package almanac.engine.upkeep;

import almanac.engine.catalog.Placement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Plans changes of placement, as few as will do. A copy is moved in two steps: one plan adds a holder, and a later one
 * finds the table with a holder too many and takes the worst away.
 */
final class Moves {
    /** A table gets another copy for each this many keys a second. It gives one up at half that. */
    static final long KEYS_PER_COPY_SECOND = 500_000;
    /** What a table weighs beside its files, so that many tiny ones spread too. */
    private static final long TABLE_BYTES = 4096;
    /** Nodes count as level within a tenth of the mean, or within this much. */
    private static final long SLACK_BYTES = 16 << 20;

    record Held(String table, Placement placement, long bytes, long keysPerSecond) {
        long weight() {
            return bytes + TABLE_BYTES;
        }
    }

    private final List<Held> tables;
    private final Predicate<String> isLive;
    /** The bytes on each node that may hold copies: not draining, and not lost. */
    private final Map<String, Long> load = new TreeMap<>();

    private final Map<String, List<String>> planned = new LinkedHashMap<>();

    Moves(List<Held> tables, List<String> usable, Predicate<String> isLive) {
        this.tables = tables;
        this.isLive = isLive;
        usable.forEach(node -> load.put(node, 0L));
        tables.forEach(table -> table.placement().holders().forEach(node -> shift(node, table.weight())));
    }

    /** New holders for up to {@code limit} tables. Each plan for a table only adds holders, or only removes them. */
    Map<String, List<String>> plan(int limit) {
        if (load.isEmpty()) {
            return planned;
        }
        for (Held table : tables) {
            if (planned.size() < limit) {
                rightSize(table);
            }
        }
        if (planned.isEmpty()) {
            level(limit);
        }
        return planned;
    }

    private void rightSize(Held table) {
        List<String> holders = new ArrayList<>(table.placement().holders());
        long usable = holders.stream().filter(load::containsKey).count();
        if (usable < wanted(table, 1)) {
            for (long missing = wanted(table, 1) - usable; missing > 0; missing--) {
                lightest(holders).ifPresent(node -> {
                    holders.add(node);
                    shift(node, table.weight());
                });
            }
        } else {
            while (holders.size() > Math.min(usable, wanted(table, 2))) {
                String worst = Collections.max(holders, Comparator.comparingLong(this::burden));
                holders.remove(worst);
                shift(worst, -table.weight());
            }
        }
        if (!holders.equals(table.placement().holders())) {
            planned.put(table.table(), holders);
        }
    }

    /** Moves the largest tables that narrow the gap from the fullest node to the emptiest. */
    private void level(int limit) {
        List<String> live = load.keySet().stream().filter(isLive).toList();
        long mean = live.stream().mapToLong(this::burden).sum() / Math.max(1, live.size());
        List<Held> largestFirst = tables.stream()
                .sorted(Comparator.comparingLong(Held::weight).reversed())
                .toList();
        for (Held table : largestFirst) {
            List<String> holders = table.placement().holders();
            Optional<String> to = lightest(holders);
            if (planned.size() >= limit || to.isEmpty() || holders.isEmpty() || !live.containsAll(holders)) {
                continue;
            }
            String from = Collections.max(holders, Comparator.comparingLong(this::burden));
            long gap = burden(from) - burden(to.get());
            if (gap > Math.max(SLACK_BYTES, mean / 10) && 2 * table.weight() <= gap) {
                planned.put(
                        table.table(),
                        Stream.concat(holders.stream(), to.stream()).toList());
                shift(from, -table.weight());
                shift(to.get(), table.weight());
            }
        }
    }

    private long wanted(Held table, int headroom) {
        long forTraffic = Math.ceilDiv(headroom * table.keysPerSecond(), KEYS_PER_COPY_SECOND);
        return Math.min(load.size(), Math.max(table.placement().copies(), forTraffic));
    }

    private Optional<String> lightest(List<String> except) {
        return load.keySet().stream()
                .filter(node -> isLive.test(node) && !except.contains(node))
                .min(Comparator.comparingLong(this::burden));
    }

    /** Unusable nodes weigh the most, then those that are down. */
    private long burden(String node) {
        Long bytes = load.get(node);
        return bytes == null ? Long.MAX_VALUE : isLive.test(node) ? bytes : Long.MAX_VALUE - 1;
    }

    private void shift(String node, long bytes) {
        load.computeIfPresent(node, (_, total) -> total + bytes);
    }
}
