package almanac.engine.upkeep;

import almanac.engine.catalog.Placement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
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

    private static final long LARGE_BYTES = 1 << 20;

    /** Nodes count as level within a tenth of the mean, or within this much. */
    private static final long SLACK_BYTES = 16 << 20;

    record Held(String table, Placement placement, long bytes, long keysPerSecond) {
        boolean isLarge() {
            return bytes >= LARGE_BYTES;
        }

        long weight() {
            return bytes + TABLE_BYTES;
        }
    }

    private final List<Held> tables;
    private final Predicate<String> isLive;
    /** The bytes on each node that may hold copies: not draining, and not lost. */
    private final Map<String, Long> load = new LinkedHashMap<>();

    private final Map<String, List<String>> planned = new LinkedHashMap<>();

    private Moves(List<Held> tables, List<String> usable, Predicate<String> isLive) {
        this.tables = tables;
        this.isLive = isLive;
        usable.stream().sorted().forEach(node -> load.put(node, 0L));
        tables.forEach(table -> table.placement().holders().forEach(node -> shift(node, table.weight())));
    }

    /**
     * New holders for up to {@code limit} large tables, and as many small ones. Each plan for a table only adds holders,
     * or only removes them. The two kinds are levelled apart: otherwise one large copy would drive thousands of small
     * ones off its node, and their traffic would gather on a few others.
     */
    static Map<String, List<String>> plan(List<Held> tables, List<String> usable, Predicate<String> isLive, int limit) {
        Map<String, List<String>> planned = new LinkedHashMap<>();
        for (boolean large : List.of(true, false)) {
            List<Held> kind =
                    tables.stream().filter(table -> table.isLarge() == large).toList();
            planned.putAll(new Moves(kind, usable, isLive).plan(limit));
        }
        return planned;
    }

    private Map<String, List<String>> plan(int limit) {
        if (load.isEmpty()) {
            return planned;
        }
        // Additions come first: removals may have to wait for a node that is down, and would use up the limit.
        for (Held table : tables) {
            if (planned.size() < limit) {
                addMissing(table);
            }
        }
        for (Held table : tables) {
            if (planned.size() < limit) {
                removeSpare(table);
            }
        }
        if (planned.isEmpty()) {
            level(limit);
        }
        return planned;
    }

    private void addMissing(Held table) {
        long missing = wanted(table, 1) - usableHolders(table);
        if (missing <= 0) {
            return;
        }
        List<String> holders = new ArrayList<>(table.placement().holders());
        for (; missing > 0; missing--) {
            lightest(holders).ifPresent(node -> {
                holders.add(node);
                shift(node, table.weight());
                planned.put(table.table(), holders);
            });
        }
    }

    private void removeSpare(Held table) {
        int usable = usableHolders(table);
        long kept = Math.min(usable, wanted(table, 2));
        if (usable < wanted(table, 1) || table.placement().holders().size() <= kept) {
            return;
        }
        List<String> holders = new ArrayList<>(table.placement().holders());
        while (holders.size() > kept) {
            String worst = Collections.max(holders, Comparator.comparingLong(this::burden));
            holders.remove(worst);
            shift(worst, -table.weight());
        }
        planned.put(table.table(), holders);
    }

    private int usableHolders(Held table) {
        int usable = 0;
        for (String node : table.placement().holders()) {
            usable += load.containsKey(node) ? 1 : 0;
        }
        return usable;
    }

    /** Moves the largest tables that narrow the gap from the fullest node to the emptiest. */
    private void level(int limit) {
        List<String> live = load.keySet().stream().filter(isLive).toList();
        LongSummaryStatistics bytes = live.stream().mapToLong(this::burden).summaryStatistics();
        long slack = Math.max(SLACK_BYTES, (long) bytes.getAverage() / 10);
        if (live.isEmpty() || bytes.getMax() - bytes.getMin() <= slack) {
            return;
        }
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
            if (gap > slack && 2 * table.weight() <= gap) {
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
