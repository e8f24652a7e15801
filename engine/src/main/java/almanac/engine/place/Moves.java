package almanac.engine.place;

import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Sharding;
import almanac.engine.copy.Capacity;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Plans changes of placement, as few as will do. A copy is moved in two steps: one plan adds a holder, and a later one
 * finds the table with a holder too many and takes the worst away. Copies are spread over zones before bytes are levelled,
 * in proportion to the nodes' memory. Each shard of a table is placed as if it were a table.
 */
final class Moves {
    /** A table gets another copy for each this many keys a second. It gives one up at half that. */
    static final long KEYS_PER_COPY_SECOND = 500_000;
    /** What a table weighs beside its files, so that many tiny ones spread too. */
    private static final long TABLE_BYTES = 4096;

    private static final long LARGE_BYTES = 1 << 20;

    /** Nodes count as level within a tenth of the mean, or within this much. */
    private static final long SLACK_BYTES = 16 << 20;

    /**
     * @param beside all the shards of its file
     * @param hasUpload a holder that came now would load the present file, and then the next with no head start
     */
    record Held(String table, Placement placement, long bytes, long keysPerSecond, Sharding beside, boolean hasUpload) {
        Held(String table, Placement placement, long bytes, long keysPerSecond) {
            this(table, placement, bytes, keysPerSecond, placement.present(), false);
        }

        /** A node that gets another shard writes all of its shards anew. */
        long bytesToLoadOn(String node) {
            return beside.count() == 1
                    ? bytes
                    : bytes * (1 + beside.shardsOf(node).size());
        }

        /**
         * A node with no more than an even share of a file stands for all of that share. Shards seldom divide evenly, and moving
         * some to the nodes that got fewer would break up the teams, and leave the fullest as full.
         */
        long weightOn(String node, int nodes) {
            int held = beside.count() == 1 ? 1 : beside.shardsOf(node).size();
            return held > Math.ceilDiv(beside.count() * placement.copies(), nodes) ? weight() : held * weight();
        }

        boolean isLarge() {
            return bytes >= LARGE_BYTES;
        }

        long weight() {
            return bytes + TABLE_BYTES;
        }
    }

    private final List<Held> tables;
    private final Predicate<String> isLive;
    private final Predicate<String> isFull;
    private final UnaryOperator<String> zoneOf;
    private final Rooms rooms;

    /** Of the nodes that can take a copy now. */
    private final long zones;
    /** The bytes on each node that may hold copies: not draining, and not lost. */
    private final Map<String, Long> load = new LinkedHashMap<>();

    private final Map<String, List<String>> planned = new LinkedHashMap<>();

    private Moves(
            List<Held> tables,
            List<String> usable,
            Predicate<String> isLive,
            Predicate<String> isFull,
            UnaryOperator<String> zoneOf,
            Rooms rooms) {
        this.rooms = rooms;
        this.isFull = isFull;
        this.zoneOf = zoneOf;
        this.zones = usable.stream().filter(isLive).map(zoneOf).distinct().count();
        this.tables = tables;
        this.isLive = isLive;
        usable.stream().sorted().forEach(node -> load.put(node, 0L));
        tables.forEach(table -> table.placement().holders().forEach(node -> shift(node, table.weight())));
    }

    /**
     * New holders for up to {@code limit} large tables, and as many small ones. Each plan for a table only adds holders,
     * or only removes them. The two kinds are levelled apart: otherwise one large copy would drive thousands of small
     * ones off its node, and their traffic would gather on a few others. A node whose heap or disk is full gets no copy, even if a table then lacks one.
     */
    static Map<String, List<String>> plan(
            List<Held> tables,
            List<String> usable,
            Predicate<String> isLive,
            Predicate<String> isFull,
            UnaryOperator<String> zoneOf,
            Map<String, Capacity> capacities,
            int limit) {
        Rooms rooms = new Rooms(capacities);
        Map<String, List<String>> planned = new LinkedHashMap<>();
        for (boolean large : List.of(true, false)) {
            List<Held> kind =
                    tables.stream().filter(table -> table.isLarge() == large).toList();
            planned.putAll(new Moves(kind, usable, isLive, isFull, zoneOf, rooms).plan(limit));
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
        long missing = Math.max(wanted(table, 1) - usableHolders(table), lacksAZone(table) ? 1 : 0);
        if (missing <= 0) {
            return;
        }
        List<String> holders = new ArrayList<>(table.placement().holders());
        for (; missing > 0; missing--) {
            lightest(table, holders, usableAmong(table, holders)).ifPresent(node -> {
                rooms.take(node, table.bytes());
                holders.add(node);
                shift(node, table.weight());
                planned.put(table.table(), holders);
            });
        }
    }

    private void removeSpare(Held table) {
        int usable = usableHolders(table);
        long kept = Math.min(usable, wanted(table, 2));
        if (planned.containsKey(table.table()) || table.placement().holders().size() <= kept) {
            return;
        }
        List<String> holders = new ArrayList<>(table.placement().holders());
        if (usable < wanted(table, 1)) {
            // No node can take the missing copy. A holder that is dead and unusable is no reason to wait for one.
            if (holders.stream().anyMatch(isLive)
                    && holders.removeIf(node -> !load.containsKey(node) && !isLive.test(node))) {
                planned.put(table.table(), holders);
            }
            return;
        }
        while (holders.size() > kept) {
            String worst = worst(table, holders);
            holders.remove(worst);
            shift(worst, -table.weight());
        }
        planned.put(table.table(), holders);
    }

    /** Whether two of its copies share a zone, while a zone that could take one has none. */
    private boolean lacksAZone(Held table) {
        if (zones < 2) {
            return false;
        }
        List<String> holders = table.placement().holders();
        long reached =
                usableAmong(table, holders).stream().map(zoneOf).distinct().count();
        return reached < Math.min(zones, wanted(table, 1));
    }

    /** The holder to take away: one that is unusable, can't load it or is down, or else the fullest in the zone that has the most. */
    private String worst(Held table, List<String> holders) {
        List<String> usable = usableAmong(table, holders);
        return Collections.max(
                holders,
                Comparator.comparingLong((String node) ->
                                !usable.contains(node) ? Long.MAX_VALUE : isLive.test(node) ? 0 : burden(node))
                        .thenComparingInt(node -> inZoneOf(node, usable))
                        .thenComparingLong(this::burden));
    }

    private List<String> usableAmong(Held table, List<String> holders) {
        return holders.stream().filter(node -> isUsable(node, table)).toList();
    }

    private boolean isUsable(String node, Held table) {
        return load.containsKey(node) && !rooms.isStuck(node, table.table());
    }

    private int inZoneOf(String node, List<String> holders) {
        if (zones < 2) {
            return 0;
        }
        String zone = zoneOf.apply(node);
        int count = 0;
        for (String holder : holders) {
            count += load.containsKey(holder) && zoneOf.apply(holder).equals(zone) ? 1 : 0;
        }
        return count;
    }

    private int usableHolders(Held table) {
        int usable = 0;
        for (String node : table.placement().holders()) {
            usable += isUsable(node, table) ? 1 : 0;
        }
        return usable;
    }

    /** Moves the largest tables that narrow the gap from the fullest node to the emptiest. Shards go last, since they cost more to move. */
    private void level(int limit) {
        Set<String> live = load.keySet().stream().filter(isLive).collect(Collectors.toSet());
        LongSummaryStatistics bytes = live.stream().mapToLong(this::burden).summaryStatistics();
        long slack = Math.max(SLACK_BYTES, (long) bytes.getAverage() / 10);
        if (live.isEmpty() || bytes.getMax() - bytes.getMin() <= slack) {
            return;
        }
        List<Held> largestFirst = tables.stream()
                .sorted(Comparator.comparing((Held table) -> table.beside().count() > 1)
                        .thenComparingLong(table -> -table.weight()))
                .toList();
        for (Held table : largestFirst) {
            List<String> holders = table.placement().holders();
            if (planned.size() >= limit || table.hasUpload() || holders.isEmpty() || !live.containsAll(holders)) {
                continue;
            }
            for (String from : holders) {
                if (!planned.containsKey(table.table()) && burden(from) - bytes.getMin() > slack) {
                    relieve(from, table, slack);
                }
            }
        }
    }

    /** Only by a node whose coming makes {@code from} the holder to take away, so that the table stays as spread. */
    private void relieve(String from, Held table, long slack) {
        List<String> holders = table.placement().holders();
        List<String> staying =
                holders.stream().filter(node -> !node.equals(from)).toList();
        Optional<String> to = lightest(table, holders, staying);
        if (to.isPresent()
                && worst(table, Stream.concat(holders.stream(), to.stream()).toList())
                        .equals(from)) {
            long gap = burden(from) - burden(to.get());
            if (gap > slack
                    && rooms.weigh(from, table.weightOn(from, load.size())) + rooms.weigh(to.get(), table.weight())
                            <= gap) {
                rooms.take(to.get(), table.bytes());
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

    /** Of the zones with the fewest of {@code beside}. */
    private Optional<String> lightest(Held table, List<String> except, List<String> beside) {
        return load.keySet().stream()
                .filter(node -> isLive.test(node)
                        && !isFull.test(node)
                        && !except.contains(node)
                        && rooms.fits(node, table.bytesToLoadOn(node)))
                .min(Comparator.comparingInt((String node) -> inZoneOf(node, beside))
                        .thenComparingLong(this::burden));
    }

    /** Unusable nodes weigh the most, then those that are down. */
    private long burden(String node) {
        Long bytes = load.get(node);
        return bytes == null ? Long.MAX_VALUE : isLive.test(node) ? rooms.weigh(node, bytes) : Long.MAX_VALUE - 1;
    }

    private void shift(String node, long bytes) {
        load.computeIfPresent(node, (_, total) -> total + bytes);
    }
}
