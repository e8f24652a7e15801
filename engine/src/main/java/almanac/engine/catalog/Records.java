package almanac.engine.catalog;

import static java.util.Objects.requireNonNull;

import almanac.engine.port.PointerStore.Change;
import almanac.format.bytes.Address;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A mirror's records. Nearly all are tables' pointers and placements, so a table has one small entry for both, and its pointer
 * isn't kept decoded. Any thread may read, and tasks write.
 */
final class Records {
    private static final String POINTERS = Pointer.FAMILY.prefix();
    private static final String PLACEMENTS = Placement.FAMILY.prefix();

    private static final class Stored {
        final long generation;
        final byte[] bytes;
        volatile @Nullable Object decoded;

        Stored(long generation, byte[] bytes) {
            this.generation = generation;
            this.bytes = bytes;
        }
    }

    /** A record that is absent has generation 0. */
    private static final class Table {
        final String name;
        final long pointerGeneration;
        final byte @Nullable [] pointer;

        /** Only of a pointer with its snapshot inside, which is equal to none but itself. */
        final @Nullable Pointer decoded;

        /** What the pointer says, so that the next one need not decode it. */
        final boolean exists;

        final long placementGeneration;
        final Placements.@Nullable Alike placement;

        Table(
                String name,
                long pointerGeneration,
                byte @Nullable [] pointer,
                @Nullable Pointer decoded,
                boolean exists,
                long placementGeneration,
                Placements.@Nullable Alike placement) {
            this.name = name;
            this.pointerGeneration = pointerGeneration;
            this.pointer = pointer;
            this.decoded = decoded;
            this.exists = exists;
            this.placementGeneration = placementGeneration;
            this.placement = placement;
        }
    }

    final Placements placements = new Placements();

    private final Map<String, Stored> others = new ConcurrentHashMap<>();
    private final NavigableSet<String> otherKeys = new ConcurrentSkipListSet<>();
    private volatile Map<String, Table> tables = new ConcurrentHashMap<>();

    /** Null if tables are seldom listed. */
    private final @Nullable NavigableSet<String> tableNames;

    private int tableRecords;

    Records(boolean listsTables) {
        tableNames = listsTables ? new ConcurrentSkipListSet<>() : null;
    }

    /** Only while it is empty. */
    void expectTables(int count) {
        tables = new ConcurrentHashMap<>(count);
    }

    static boolean isOfTable(String key) {
        return key.startsWith(POINTERS) || key.startsWith(PLACEMENTS);
    }

    /** The name in a table's record is the one string that is kept for it. */
    <T> Versioned<T> read(Family<T> family, String name) {
        boolean isPointer = family.prefix().equals(POINTERS);
        if (!isPointer && !family.prefix().equals(PLACEMENTS)) {
            return readOther(family, name);
        }
        Table table = tables.get(name);
        if (table != null && isPointer && table.pointer != null) {
            return new Versioned<>(
                    family, table.name, table.pointerGeneration, valueOf(family, table.decoded, table.pointer));
        }
        if (table != null && !isPointer && table.placement != null) {
            T value = valueOf(family, table.placement.decoded, table.placement.bytes);
            return new Versioned<>(family, table.name, table.placementGeneration, value);
        }
        return new Versioned<>(family, name, 0, null);
    }

    /** 0 if it is absent. */
    long generationOf(String key) {
        String name = tableOf(key);
        if (name == null) {
            Stored stored = others.get(key);
            return stored == null ? 0 : stored.generation;
        }
        Table table = tables.get(name);
        return table == null ? 0 : key.startsWith(POINTERS) ? table.pointerGeneration : table.placementGeneration;
    }

    int tableRecords() {
        return tableRecords;
    }

    int size() {
        return others.size() + tableRecords;
    }

    /** In order and lazily, from the first above {@code start + after}. Some may have no record in that family. */
    Stream<String> names(Family<?> family, String start, String after) {
        if (tableOf(family.prefix()) == null) {
            String prefix = family.key(start);
            return otherKeys.tailSet(prefix + after, false).stream()
                    .takeWhile(key -> key.startsWith(prefix))
                    .map(key -> key.substring(family.prefix().length()));
        }
        String before = start + after;
        Stream<String> above = tableNames != null
                ? tableNames.tailSet(before, false).stream()
                : tableNames(name -> name.compareTo(before) > 0 && name.startsWith(start));
        return above.takeWhile(name -> name.startsWith(start));
    }

    Stream<String> tableNames(Predicate<String> among) {
        return tableNames != null
                ? tableNames.stream().filter(among)
                // Without the list, an iterator would take all names through the caller's steps at once.
                : tables.keySet().stream().filter(among).sorted().toList().stream();
    }

    Stream<String> keys() {
        Stream<String> ofTables = names(Pointer.FAMILY, "", "")
                .flatMap(name -> Stream.of(PLACEMENTS + name, POINTERS + name))
                .filter(key -> generationOf(key) > 0);
        return Stream.concat(otherKeys.stream(), ofTables);
    }

    Stream<Change> share(@Nullable String holder) {
        Stream<Change> common = otherKeys.stream()
                .filter(key -> holder == null || !Shares.isInNoShare(key))
                .map(key -> {
                    Stored stored = requireNonNull(others.get(key));
                    return new Change(key, stored.generation, stored.bytes);
                });
        Stream<Change> ofTables = tables.values().stream()
                .filter(table -> holder == null || isHeldBy(holder, table))
                .flatMap(table -> Stream.of(
                        new Change(
                                PLACEMENTS + table.name,
                                table.placementGeneration,
                                table.placement == null ? null : table.placement.bytes),
                        new Change(POINTERS + table.name, table.pointerGeneration, table.pointer)))
                .filter(record -> record.value() != null);
        return Stream.concat(common, ofTables);
    }

    private static boolean isHeldBy(String holder, Table table) {
        return table.placement != null
                && valueOf(Placement.FAMILY, table.placement.decoded, table.placement.bytes)
                        .holders()
                        .contains(holder);
    }

    /** Null removes it. */
    void put(String key, long generation, byte @Nullable [] bytes) {
        String name = tableOf(key);
        if (name != null) {
            Table old = tables.get(name);
            old = old != null ? old : new Table(name, 0, null, null, false, 0, null);
            long own = bytes == null ? 0 : generation;
            replace(old, key.startsWith(POINTERS) ? withPointer(old, own, bytes) : withPlacement(old, own, bytes));
        } else if (bytes == null) {
            others.remove(key);
            otherKeys.remove(key);
        } else if (others.put(key, new Stored(generation, bytes)) == null) {
            otherKeys.add(key);
        }
    }

    private Table withPointer(Table old, long generation, byte @Nullable [] bytes) {
        Pointer pointer = bytes == null ? null : Pointer.FAMILY.decodeOrNull(bytes);
        boolean exists = pointer != null && pointer.exists();
        if (old.placement != null && old.exists != exists) {
            placements.setExists(old.placement.bytes, exists);
        }
        boolean isInline = pointer != null && pointer.snapshot().address() instanceof Address.Inline;
        return new Table(
                old.name, generation, bytes, isInline ? pointer : null, exists, old.placementGeneration, old.placement);
    }

    private Table withPlacement(Table old, long generation, byte @Nullable [] bytes) {
        Placements.Alike alike = bytes == null ? null : placements.add(bytes, old.exists);
        if (old.placement != null) {
            placements.remove(old.placement.bytes, old.exists);
        }
        return new Table(old.name, old.pointerGeneration, old.pointer, old.decoded, old.exists, generation, alike);
    }

    private void replace(Table old, Table next) {
        tableRecords += recordsIn(next) - recordsIn(old);
        if (recordsIn(next) == 0) {
            if (tables.remove(next.name) != null && tableNames != null) {
                tableNames.remove(next.name);
            }
        } else if (tables.put(next.name, next) == null && tableNames != null) {
            tableNames.add(next.name);
        }
    }

    private <T> Versioned<T> readOther(Family<T> family, String name) {
        Stored stored = others.get(family.key(name));
        if (stored == null) {
            return new Versioned<>(family, name, 0, null);
        }
        if (!family.staysDecoded()) {
            return new Versioned<>(
                    family, name, stored.generation, family.decoder().apply(stored.bytes));
        }
        Object value = stored.decoded;
        if (value == null) {
            value = family.decoder().apply(stored.bytes);
            stored.decoded = value;
        }
        return new Versioned<>(family, name, stored.generation, family.type().cast(value));
    }

    private static int recordsIn(Table table) {
        return (table.pointer == null ? 0 : 1) + (table.placement == null ? 0 : 1);
    }

    /** Null unless the key is of a pointer or a placement. */
    private static @Nullable String tableOf(String key) {
        return key.startsWith(POINTERS)
                ? key.substring(POINTERS.length())
                : key.startsWith(PLACEMENTS) ? key.substring(PLACEMENTS.length()) : null;
    }

    private static <T> T valueOf(Family<T> family, @Nullable Object decoded, byte[] bytes) {
        return family.type().isInstance(decoded)
                ? family.type().cast(decoded)
                : family.decoder().apply(bytes);
    }
}
