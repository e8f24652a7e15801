package almanac.engine.catalog;

import static java.util.Objects.requireNonNull;

import almanac.engine.port.PointerStore.Change;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a pointer store's feed tells a node that only serves or stores. In that node's <em>share</em> of the map, the pointers and
 * placements of the tables that it doesn't hold are absent. It hears nothing of their commits. When one is made, dropped
 * or moved, it hears that those records are absent, which is when its {@link Directory} forgets. Not thread-safe.
 */
public final class Shares {
    /**
     * A change, and who hears of it.
     *
     * @param holders the nodes in whose share the record is, or null for all
     */
    public record Notice(
            long revision, Change change, @Nullable List<String> holders, Kind kind) {
        public enum Kind {
            /** Those who lack the record hear nothing. */
            QUIET,
            /** They hear that it is absent. */
            PUBLIC,
            /** The same for a pointer that has not changed, which comes and goes with its table's placement. */
            REPEATED
        }

        /** What a node hears, if anything. {@code holder} is null for one that mirrors the whole map. */
        public @Nullable Change toward(@Nullable String holder) {
            if (holder == null) {
                return kind == Kind.REPEATED ? null : change;
            }
            if (holders == null || holders.contains(holder)) {
                return change;
            }
            return kind == Kind.QUIET ? null : new Change(change.key(), revision, null);
        }
    }

    private final Function<String, @Nullable Change> map;
    private final Map<String, List<String>> holdersByPointerKey = new HashMap<>();
    private final KnownHolders known = new KnownHolders();

    /** {@code map} gives a key's present record. */
    public Shares(Function<String, @Nullable Change> map) {
        this.map = map;
    }

    /** Takes in a change just before the map does. */
    public void route(Change change, Consumer<Notice> notices) {
        long revision = change.generation();
        if (change.key().startsWith(Pointer.FAMILY.prefix())) {
            boolean madeOrDropped = exists(map.apply(change.key())) != exists(change);
            Notice.Kind kind = madeOrDropped ? Notice.Kind.PUBLIC : Notice.Kind.QUIET;
            notices.accept(new Notice(revision, change, holders(change.key()), kind));
        } else if (change.key().startsWith(Placement.FAMILY.prefix())) {
            String pointerKey = place(change);
            notices.accept(new Notice(revision, change, holders(pointerKey), Notice.Kind.PUBLIC));
            Change pointer = map.apply(pointerKey);
            if (pointer != null) {
                notices.accept(new Notice(revision, pointer, holders(pointerKey), Notice.Kind.REPEATED));
            }
        } else if (isInNoShare(change.key())) {
            notices.accept(new Notice(revision, change, List.of(), Notice.Kind.QUIET));
        } else {
            notices.accept(new Notice(revision, change, null, Notice.Kind.PUBLIC));
        }
    }

    static boolean isInNoShare(String key) {
        return key.startsWith(LastRead.FAMILY.prefix()) || key.startsWith(Exports.FAMILY.prefix());
    }

    /** Takes in a record of the map that the store starts from. */
    public void load(Change record) {
        if (record.key().startsWith(Placement.FAMILY.prefix())) {
            place(record);
        }
    }

    /** Divides a whole map's records, on any thread. The function gives a node's share. */
    public static Function<String, List<Change>> divide(List<Change> records) {
        List<Change> common = new ArrayList<>();
        Map<String, Change> pointers = new HashMap<>();
        List<Change> placements = new ArrayList<>();
        for (Change record : records) {
            if (record.key().startsWith(Pointer.FAMILY.prefix())) {
                pointers.put(record.key(), record);
            } else if (!isInNoShare(record.key())) {
                (record.key().startsWith(Placement.FAMILY.prefix()) ? placements : common).add(record);
            }
        }
        Map<String, List<Change>> own = new HashMap<>();
        KnownHolders known = new KnownHolders();
        for (Change placement : placements) {
            Change pointer = pointers.get(pointerKeyOf(placement));
            for (String holder : known.in(placement)) {
                List<Change> share = own.computeIfAbsent(holder, _ -> new ArrayList<>());
                share.add(placement);
                if (pointer != null) {
                    share.add(pointer);
                }
            }
        }
        return holder -> Stream.concat(common.stream(), own.getOrDefault(holder, List.of()).stream())
                .toList();
    }

    /** Returns the key of the table's pointer. */
    private String place(Change placement) {
        String pointerKey = pointerKeyOf(placement);
        if (placement.value() == null) {
            holdersByPointerKey.remove(pointerKey);
        } else {
            holdersByPointerKey.put(pointerKey, known.in(placement));
        }
        return pointerKey;
    }

    private List<String> holders(String pointerKey) {
        return holdersByPointerKey.getOrDefault(pointerKey, List.of());
    }

    private static String pointerKeyOf(Change placement) {
        return Pointer.FAMILY.key(
                placement.key().substring(Placement.FAMILY.prefix().length()));
    }

    /** Most placements are alike, and decoding each took most of the time to load a map. */
    private static final class KnownHolders {
        private static final int MOST = 10_000;

        private final Map<ByteBuffer, List<String>> byBytes = new HashMap<>();

        List<String> in(Change placement) {
            if (byBytes.size() == MOST) {
                byBytes.clear();
            }
            return byBytes.computeIfAbsent(ByteBuffer.wrap(requireNonNull(placement.value())), _ -> {
                Placement placed = decode(Placement.FAMILY, placement);
                return placed == null
                        ? List.of()
                        : List.copyOf(
                                placed.holders().stream().map(String::intern).toList());
            });
        }
    }

    private static boolean exists(@Nullable Change record) {
        Pointer pointer = decode(Pointer.FAMILY, record);
        return pointer != null && pointer.exists();
    }

    /** A record that can't be read counts as absent, since a failure here would stop every member at the same entry. */
    private static <T> @Nullable T decode(Family<T> family, @Nullable Change record) {
        return record == null || record.value() == null ? null : family.decodeOrNull(record.value());
    }
}
