package almanac.engine.build;

import almanac.engine.catalog.Sharding;
import almanac.engine.cluster.Call;
import almanac.engine.copy.LateRoutes;
import almanac.engine.copy.StagedFiles.Index;
import almanac.engine.copy.StagedFiles.Keep;
import almanac.engine.copy.StagedFiles.Stage;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.port.MappedFiles;
import almanac.engine.port.PointerStore;
import almanac.engine.task.Signal;
import almanac.engine.task.Tasks;
import almanac.format.bytes.Address;
import almanac.format.keyed.FileRef;
import almanac.format.rows.RowSet;
import almanac.format.rows.StripeSet;
import almanac.format.snapshot.FileLayer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Has a table's copies fetch large files before the swap that brings them in. It is only a prefetch: a copy that misses
 * it fetches the files afterwards, so nothing waits long for one that is down or stuck, nor at all for one in a remote zone.
 */
public final class Staging {
    private static final long STALL_MILLIS = 10_000;
    private static final long DEADLINE_MILLIS = 30_000;
    private static final long BRIEF_MILLIS = 300;
    /** The deadline allows for a copy that fetches at least this fast. */
    private static final long BYTES_PER_MILLI = 20_000;

    /** In how many shards a file is likely to be served. It may wait. */
    public interface Shards {
        /** @param bytesHere what a whole copy would take of the row files that this builder has had, or expects */
        int whileArriving(long bytesHere);
    }

    private record Team(String zone, StripeSet share) {}

    private final Node node;
    private final TableName table;
    private final PointerStore.Condition guard;
    private final Shards likely;
    private final Set<FileRef> sent = new LinkedHashSet<>();

    /** By zone, since a file is passed on only within one. */
    private final Map<String, Spread> whole = new LinkedHashMap<>();

    /** For each share of a file in shards. The store sends an excerpt once, and the nodes with that share pass it on. */
    private final Map<Team, Spread> teams = new LinkedHashMap<>();

    private final RemoteStaging remote;

    private final Signal ended = new Signal();
    private long seed;
    private final List<FileRef> offered = new ArrayList<>();
    private final Map<String, CompletableFuture<Boolean>> indexing = new LinkedHashMap<>();
    private final Set<String> full = ConcurrentHashMap.newKeySet();
    private long offeredBytes;
    private long offeredCopyBytes;
    private long expectedBytes;

    /** Of the row files that have been sent. */
    private int shards = 1;

    private boolean isChoosing;
    private long nextChoiceBytes;
    private int shardingsSeen;
    private long indexDeadline;

    private long bytes;

    /** For work that leaves the table's number of shards as it is. */
    public Staging(Node node, TableName table, PointerStore.Condition guard) {
        this(node, table, guard, _ -> node.table(table).base().file().shards());
    }

    public Staging(Node node, TableName table, PointerStore.Condition guard, Shards likely) {
        this.likely = likely;
        this.node = node;
        this.table = table;
        this.guard = guard;
        this.remote = new RemoteStaging(node);
    }

    /** About how much text the upload will have. Without that, a new table is staged again whenever it outgrows its shards. */
    public void expect(long textBytes) {
        expectedBytes = textBytes;
    }

    /** Adds a row file of an upload that is still arriving, once it is clear that the table will be made of row files. */
    public void offer(FileRef file, long tableSeed) {
        seed = tableSeed;
        offered.add(file);
        offeredBytes += file.recordBytes();
        offeredCopyBytes += new RowSet(List.of(file)).copyBytes();
        if (offeredBytes <= node.sizes().keyedBytes() || isChoosing) {
            return;
        }
        // Another builder may have found that the file needs more shards.
        int shardings = node.placement(table).allShardings().size();
        if (offeredCopyBytes >= nextChoiceBytes || shardings > shardingsSeen) {
            nextChoiceBytes = offeredCopyBytes + offeredCopyBytes / 2;
            isChoosing = true;
            Tasks.attempt("choose shards", () -> splitInto(likely.whileArriving(likelyCopyBytes())));
            isChoosing = false;
            shardingsSeen = shardings;
        }
        add(offered);
        offered.clear();
    }

    /** Has the copies fetch and index a row set, and waits until each shard is somewhere. {@link #await} waits for the other whole copies. */
    public void index(RowSet set, long tableSeed, boolean areFilesNew) {
        seed = tableSeed;
        if (areFilesNew) {
            splitInto(set.shards());
            // Other builders have staged their parts, and passing each of those round again would only take time.
            add(shards == 1 ? set.files() : List.copyOf(offered));
            await();
        }
        remote.send(
                node.holders().onAllSides(table, set.shards()).holders(),
                holder -> new Index(table, guard, seed, set, node.holders().stripesOf(table, holder, set.shards())));
        indexDeadline = node.nowMillis() + DEADLINE_MILLIS + set.bytes() / BYTES_PER_MILLI;
        long startMillis = node.nowMillis();
        Map<String, StripeSet> asked = new HashMap<>();
        do {
            for (String holder : node.holders().sharding(table, set.shards()).holders()) {
                StripeSet stripes = node.holders().stripesOf(table, holder, set.shards());
                if (!stripes.equals(asked.put(holder, stripes))) {
                    indexing.put(holder, send(holder, new Index(table, guard, seed, set, stripes), true));
                }
            }
            awaitIndexes(() -> asked.entrySet().stream()
                    .filter(holder -> hasIndexed(holder.getKey()))
                    .map(Map.Entry::getValue)
                    .reduce(StripeSet.NONE, StripeSet::union)
                    .isAll());
        } while (findRoom(FileLayer.of(set)));
        indexDeadline = Math.min(indexDeadline, node.nowMillis() + STALL_MILLIS + 2 * (node.nowMillis() - startMillis));
        if (asked.values().stream().noneMatch(StripeSet::isAll)) {
            leaveLateShards(node.holders().sharding(table, set.shards()));
        }
    }

    /** A holder that is late with its shards answers through the others. Most are awaited, so that the rebase can lose one. */
    private void leaveLateShards(Sharding sharding) {
        BooleanSupplier mostHave = () -> sharding.isTrueOfMost(this::hasIndexed);
        awaitIndexes(mostHave);
        if (mostHave.getAsBoolean()) {
            indexDeadline = node.nowMillis();
        }
    }

    private boolean hasIndexed(String holder) {
        CompletableFuture<Boolean> reply = indexing.get(holder);
        return reply != null && reply.getNow(false);
    }

    /** Gives the file other holders beside those that had no room for it, and says whether it did. Throws 507 if it fits nowhere. */
    public boolean findRoom(FileLayer file) {
        return !full.isEmpty()
                && new NextHolders(node, table).replace(Set.copyOf(full), file.shards(), file.copyBytes());
    }

    public void add(List<FileRef> files) {
        for (FileRef file : files) {
            if (file.address() instanceof Address.Stored && sent.add(file)) {
                bytes += file.length();
                if (!file.isRowFile()) {
                    addWhole(file, node.holders().onOwnSide(table));
                } else if (shards == 1) {
                    addWhole(file, node.holders().sharding(table, 1).holders());
                } else {
                    addToTeams(file);
                }
                remote.send(
                        file.isRowFile()
                                ? node.holders().onAllSides(table, shards).holders()
                                : node.holders().all(table),
                        holder ->
                                new Stage(table, guard, seed, file, stripesOf(file, holder), MappedFiles.Route.STORE));
            }
        }
        dispatch();
    }

    /** Has the copies hold a file of an upload in review for some minutes more, and fetch it again if they must. It doesn't wait. */
    public void keep(FileLayer file, long tableSeed) {
        List<FileRef> keyed = file.layers().stream()
                .flatMap(layer -> layer.files().files().stream())
                .filter(each -> each.address() instanceof Address.Stored)
                .toList();
        if (keyed.isEmpty() && !file.hasRowFiles()) {
            return;
        }
        List<String> holders = file.hasRowFiles()
                ? node.holders().onAllSides(table, file.shards()).holders()
                : node.holders().all(table);
        Function<String, Call<Boolean>> keep = holder -> {
            StripeSet stripes = node.holders().stripesOf(table, holder, file.shards());
            return new Keep(new Index(table, guard, tableSeed, file.rowSet(), stripes), keyed);
        };
        for (String holder : holders) {
            if (node.members().sides().isOnOwnSide(holder)) {
                var _ = send(holder, keep.apply(holder), false);
            }
        }
        remote.send(holders, keep);
    }

    /** Waits for the copies that are making progress, up to a deadline that holds whatever they do. */
    public void await() {
        await(DEADLINE_MILLIS);
    }

    /** Waits only about as long as a sound copy takes. For work that edits will wait for if it falls behind. */
    public void awaitBriefly() {
        await(BRIEF_MILLIS);
    }

    /** Records are about as long as their text. */
    private long likelyCopyBytes() {
        return (long) (offeredCopyBytes * Math.max(1, (double) expectedBytes / offeredBytes));
    }

    private void addWhole(FileRef file, List<String> holders) {
        holders.stream()
                .collect(Collectors.groupingBy(node.members()::zoneOf, LinkedHashMap::new, Collectors.toList()))
                .forEach((zone, there) -> whole.computeIfAbsent(
                                zone, _ -> new Spread(this::isAwaited, LateRoutes.fewCopiesIn(zone, node.members())))
                        .add(file, there));
    }

    private StripeSet stripesOf(FileRef file, String holder) {
        return file.isRowFile() ? node.holders().stripesOf(table, holder, shards) : StripeSet.ALL;
    }

    private void addToTeams(FileRef file) {
        Sharding sharding = node.holders().sharding(table, shards);
        sharding.holders().stream()
                .collect(Collectors.groupingBy(
                        holder -> new Team(
                                node.members().zoneOf(holder), StripeSet.ofShards(sharding.shardsOf(holder), shards)),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .forEach((team, holders) -> teams.computeIfAbsent(team, _ -> new Spread(this::isAwaited, 1))
                        .add(file, holders));
    }

    private List<Spread> spreads() {
        return Stream.concat(whole.values().stream(), teams.values().stream()).toList();
    }

    /** With another number, the row files so far are staged again. */
    private void splitInto(int count) {
        if (count != shards) {
            shards = count;
            List<FileRef> again = sent.stream().filter(FileRef::isRowFile).toList();
            again.forEach(sent::remove);
            spreads().forEach(Spread::giveUp);
            remote.clear();
            add(again);
        }
    }

    private void await(long slackMillis) {
        long deadline = node.nowMillis() + slackMillis + bytes / BYTES_PER_MILLI;
        BooleanSupplier over = this::hasFetchedEnough;
        while (!ended.awaitUntil(node.scheduler(), over, 100) && node.nowMillis() < deadline) {
            dispatch();
        }
        spreads().forEach(Spread::giveUp);
        awaitIndexes(() -> false);
        indexing.clear();
    }

    /** The few who still lack some of their shards' rows fetch those with the index. */
    private boolean hasFetchedEnough() {
        long sinceMillis = node.nowMillis() - STALL_MILLIS;
        Set<String> fetching = teams.values().stream()
                .flatMap(team -> team.progressingSince(sinceMillis))
                .collect(Collectors.toSet());
        return whole.values().stream().noneMatch(zone -> zone.isProgressingSince(sinceMillis))
                && (fetching.isEmpty()
                        || node.holders().sharding(table, shards).isTrueOfMost(holder -> !fetching.contains(holder)));
    }

    private void awaitIndexes(BooleanSupplier isEnough) {
        while (!isEnough.getAsBoolean() && node.nowMillis() < indexDeadline) {
            CompletableFuture<?>[] awaited = indexing.entrySet().stream()
                    .filter(asked -> !asked.getValue().isDone() && isAwaited(asked.getKey()))
                    .map(Map.Entry::getValue)
                    .toArray(CompletableFuture[]::new);
            if (awaited.length == 0) {
                return;
            }
            node.scheduler().awaitDone(CompletableFuture.anyOf(awaited), 100);
        }
    }

    private boolean isAwaited(String holder) {
        return node.members().isSlow(holder)
                ? node.members().isPromptAmong(holder, node.holders().ofFile(table))
                : node.members().isLive(holder);
    }

    private void dispatch() {
        spreads().forEach(this::dispatch);
    }

    private void dispatch(Spread spread) {
        for (Spread.Fetch fetch : spread.next(node.nowMillis())) {
            FileRef file = fetch.piece().file;
            StripeSet stripes = stripesOf(file, fetch.holder());
            CompletableFuture<Boolean> reply = stripes.isEmpty()
                    ? CompletableFuture.completedFuture(false)
                    // Whether row files fit is settled with their index, when their size and shards are known.
                    : send(
                            fetch.holder(),
                            new Stage(table, guard, seed, file, stripes, fetch.route()),
                            !file.isRowFile());
            node.scheduler().start("stage", () -> {
                boolean arrived = node.await(reply);
                spread.ended(fetch, arrived, node.nowMillis());
                dispatch(spread);
                ended.raise();
            });
        }
    }

    private CompletableFuture<Boolean> send(String holder, Call<Boolean> call, boolean provesFull) {
        return node.calls().send(holder, call, 3_600_000).exceptionally(failure -> {
            if (provesFull && MappedFiles.isFull(failure)) {
                full.add(holder);
            }
            return false;
        });
    }
}
