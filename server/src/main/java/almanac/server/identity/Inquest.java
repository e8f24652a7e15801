package almanac.server.identity;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import almanac.engine.catalog.Membership;
import almanac.engine.clean.StoredMaps;
import almanac.engine.core.Role;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.PointerStore.Changes;
import almanac.server.config.NodeConfig;
import almanac.server.identity.Point.Verdict;
import almanac.server.store.ClosableObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks the store and every node whether a pointer group may start from a map. It changes nothing, so after a refusal
 * the right disks can simply be put back.
 */
public record Inquest(
        StoreMarks marks,
        ObjectStore store,
        StoreSearch search,
        Witnesses witnesses,
        Supplier<List<NodeConfig>> nodes) {
    /**
     * @param seen the points that have been seen
     * @param outdated the keys of records that the map must start without
     * @param later the map that a forced start must go on from in place of its own, which may name deleted objects
     * @param members those that it must go on with in place of that map's, since the store nodes have changed
     */
    public record Findings(
            List<Point> seen,
            Set<String> outdated,
            @Nullable Changes later,
            @Nullable Membership members) {
        public static final Findings NONE = new Findings(List.of(), Set.of(), null, null);
    }

    /**
     * Blocks. Throws a {@link Refusal}, or {@code UNAVAILABLE} while the store
     * can't be asked.
     *
     * @param forced whether the operator has agreed to lose later swaps of the same line
     * @param shown a point that some node showed earlier
     */
    public Findings approve(Changes own, boolean forced, @Nullable Point shown) {
        StoreSearch.Found found = forced ? searchAfter(own) : StoreSearch.Found.NOTHING;
        Changes map = Objects.requireNonNullElse(found.map(), own);
        marks.glimpse(map);
        if (found.members() != null) {
            search.roster().glimpse(found.members());
        }
        List<Testimony> ofStore = marks.read().join();
        List<Testimony> all = new ArrayList<>(ofStore);
        all.addAll(witnesses.askAll(nodes.get()).join());
        all.add(new Testimony("another node", shown, false, null));
        weigh(Point.of(map), ofStore, all, forced);
        if (isUnmarked(ofStore)) {
            Adoption.check(map, store, ofStore);
        }
        if (marks instanceof StoreNodeMarks && Inheritance.isInDoubt(map, all)) {
            try (ClosableObjectStore folders =
                    search.storeOfAnyEra().apply(search.roster().current())) {
                Inheritance.check(map, folders);
            }
        }
        return new Findings(
                all.stream().map(Testimony::seen).filter(Objects::nonNull).toList(),
                forced ? outdatedFolders(Point.of(map)) : Set.of(),
                found.map(),
                found.members());
    }

    /** One of another line counts for nothing, so that its store still refuses this map. */
    private StoreSearch.Found searchAfter(Changes map) {
        Point end = Point.of(map);
        if (end == null) {
            return StoreSearch.Found.NOTHING;
        }
        if (marks instanceof StoreNodeMarks) {
            return search.after(map, end);
        }
        return StoredMaps.latestAfter(map.revision(), store, CompletableFuture::join)
                .filter(later -> StoreSearch.isOfLine(Point.of(later), end))
                .map(later -> new StoreSearch.Found(later, null))
                .orElse(StoreSearch.Found.NOTHING);
    }

    /** Whether the store knows of no era after the map's. Blocks, and fails while the store can't be asked. */
    public boolean isOfLatestEra(Changes map) {
        marks.glimpse(map);
        List<Testimony> ofStore = marks.read().join();
        Point point = Point.of(map);
        return point != null
                && !isUnmarked(ofStore)
                && ofStore.stream()
                        .allMatch(word -> word.seen() == null || point.judgeRunning(word.seen()) == Verdict.LEADS_ON);
    }

    /** A map can't tell that a folder is old which has seen later swaps than it has: one of them may have enrolled it. */
    private Set<String> outdatedFolders(@Nullable Point map) {
        if (map == null) {
            return Set.of();
        }
        Map<String, CompletableFuture<List<Testimony>>> answers = nodes.get().stream()
                .filter(node -> node.has(Role.STORE))
                .collect(toMap(node -> FolderTag.FAMILY.key(node.id()), node -> witnesses.askAll(List.of(node))));
        return answers.entrySet().stream()
                .filter(answer -> answer.getValue().join().stream()
                        .map(Testimony::seen)
                        .filter(Objects::nonNull)
                        .map(map::judge)
                        .anyMatch(verdict -> verdict == Verdict.BEHIND || verdict == Verdict.FORKED))
                .map(Map.Entry::getKey)
                .collect(toSet());
    }

    static boolean isUnmarked(List<Testimony> ofStore) {
        return ofStore.stream().allMatch(testimony -> testimony.seen() == null);
    }

    /** Once the store vouches for the map, a node with another history has a wrong disk, and keeps only itself out. */
    static void weigh(@Nullable Point map, List<Testimony> ofStore, List<Testimony> all, boolean forced) {
        boolean vouched = map != null
                && ofStore.stream().allMatch(word -> word.seen() != null && map.judge(word.seen()) == Verdict.LEADS_ON);
        for (Testimony word : all) {
            Point seen = word.seen();
            if (seen == null) {
                continue;
            }
            Verdict verdict = map == null ? Verdict.FOREIGN : map.judge(seen);
            if (vouched && (verdict == Verdict.FOREIGN || verdict == Verdict.FORKED)) {
                continue;
            }
            if (word.following() && verdict != Verdict.FOREIGN) {
                throw new Refusal(
                        "This cluster's pointer service is already running: %s follows it. Give this node the current cluster.json, and it will join"
                                .formatted(word.holder()));
            }
            if (verdict == Verdict.FOREIGN || (verdict != Verdict.LEADS_ON && !forced)) {
                throw Refusal.of(map, word.holder(), seen);
            }
        }
    }
}
