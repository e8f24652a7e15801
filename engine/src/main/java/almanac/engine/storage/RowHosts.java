package almanac.engine.storage;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Holders;
import almanac.engine.catalog.Sharding;
import almanac.engine.catalog.Unsound;
import almanac.engine.cluster.Call;
import almanac.engine.cluster.Calls;
import almanac.engine.cluster.Members;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limits;
import almanac.engine.core.Role;
import almanac.engine.core.TableName;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.port.Scheduler;
import almanac.engine.task.Hedged;
import almanac.format.rows.RowSet;
import almanac.format.rows.StripeSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds a {@link RowSetHost} for some of a table's rows: a holder of their shard, or else a builder. Tasks only. */
public final class RowHosts {
    /** An edit that waits this long for one holder asks the next too. */
    private static final long HEDGE_MILLIS = 25;

    private static final long PROMPT_MILLIS = 1000;
    private static final long BULK_MILLIS = 30_000;

    /** A builder may first have to fetch the files and index them. */
    private static final long OPENING_MILLIS = 3_600_000;

    private final String self;
    private final Scheduler scheduler;
    private final Calls calls;
    private final Members members;
    private final Holders holders;
    private final Catalog catalog;

    /** The tables of whose rows no holder gave some when last asked, and no builder has given any since. */
    private final Set<TableName> unopened = ConcurrentHashMap.newKeySet();

    private int turn;

    public RowHosts(String self, Scheduler scheduler, Calls calls, Members members, Holders holders, Catalog catalog) {
        this.catalog = catalog;
        this.self = self;
        this.scheduler = scheduler;
        this.calls = calls;
        this.members = members;
        this.holders = holders;
    }

    List<Sharding.Team> teamsOf(FileRows.Source source) {
        return holders.sharding(source.table(), source.file().shards()).teams();
    }

    /** Whether a read of the table's present file may have to wait for a builder. Any thread. */
    boolean mayBeUnopened(TableName table) {
        return unopened.contains(table) || holders.lacksAShard(table);
    }

    boolean mayBeUnopened(FileRows.Source source, int shard) {
        return unopened.contains(source.table())
                || holdersOf(source, shard).stream().noneMatch(members::isLive);
    }

    /** @param needed stripes of that shard, and of others in its team */
    <R> R ask(
            FileRows.Source source,
            int shard,
            StripeSet needed,
            Function<RowSetHost.Subject, Call<R>> call,
            Lane lane) {
        RowSet set = source.file().rowSet();
        Function<RowSetHost.@Nullable Opening, Call<R>> callWith =
                opening -> call.apply(new RowSetHost.Subject(source.table(), set.id(), source.seed(), needed, opening));
        R reply = fromHolder(source, shard, callWith.apply(null), lane);
        if (reply != null) {
            if (source.mayOpen() && lane == Lane.PROMPT) {
                unopened.remove(source.table());
            }
            return reply;
        }
        if (!source.mayOpen()) {
            throw ErrorCode.UNAVAILABLE.because("No copy of " + source.table() + " answers. Try again.");
        }
        String builder = members.with(Role.BUILD).contains(self) && !Unsound.includes(catalog, self)
                ? self
                : builderFor(source.table());
        List<Integer> team = teamsOf(source).stream()
                .map(Sharding.Team::shards)
                .filter(shards -> shards.contains(shard))
                .findAny()
                .orElseThrow();
        // The shards may have moved since they were put together.
        StripeSet unheld = StripeSet.ofShards(team, set.shards()).union(needed.widened(set.shards()));
        Call<R> opening = callWith.apply(new RowSetHost.Opening(set, unheld, lane == Lane.PROMPT));
        if (lane != Lane.PROMPT) {
            return members.call(builder, opening, OPENING_MILLIS);
        }
        unopened.add(source.table());
        reply = members.call(builder, opening, 3 * PROMPT_MILLIS);
        unopened.remove(source.table());
        return reply;
    }

    private String builderFor(TableName table) {
        return members.liveFirst(members.ranked(Role.BUILD, table.toString()).stream()
                        .sorted(Comparator.comparing(builder -> Unsound.includes(catalog, builder)))
                        .toList())
                .getFirst();
    }

    /** Starts with another of the live holders each time. Null if none answers. */
    private <R> @Nullable R fromHolder(FileRows.Source source, int shard, Call<R> call, Lane lane) {
        List<String> hosts = new ArrayList<>(holdersOf(source, shard));
        hosts.removeIf(host -> !members.isLive(host));
        Collections.rotate(hosts, turn++);
        hosts.sort(Comparator.comparing(members::isSlow)
                .thenComparing(members.sides().nearFirst()));
        boolean isPrompt = lane == Lane.PROMPT;
        return scheduler.await(Hedged.first(
                        scheduler,
                        hosts,
                        isPrompt ? HEDGE_MILLIS : PROMPT_MILLIS,
                        host -> isPrompt ? sendPromptly(host, call) : calls.send(host, call, BULK_MILLIS))
                .exceptionally(_ -> null));
    }

    /** A patch's few rows are first asked for as a shard's are, for which neither node's tasks need take a turn. */
    private <R> CompletableFuture<R> sendPromptly(String host, Call<R> call) {
        if (host.equals(self)
                || !(call instanceof RowSetHost.Find find)
                || find.isNumbered()
                || find.keys().count() == 0
                || find.keys().count() > RowSetHost.FEW_KEYS) {
            return calls.send(host, call, PROMPT_MILLIS);
        }
        RowSetHost.Subject subject = find.subject();
        ShardCall quick = new ShardCall(
                subject.table(),
                subject.seed(),
                subject.id(),
                Limits.LIGHT_BYTES,
                /* isOfLookup= */ false,
                find.keys());
        return calls.sendAtOnce(host, quick.encode(), quick.isLight(), PROMPT_MILLIS)
                .thenCompose(reply -> ShardCall.hasRows(reply)
                        ? CompletableFuture.completedFuture(
                                call.replyType().cast(ShardCall.rowsIn(reply).orElseThrow()))
                        : calls.send(host, call, PROMPT_MILLIS));
    }

    private List<String> holdersOf(FileRows.Source source, int shard) {
        return holders.sharding(source.table(), source.file().shards()).holdersOf(shard);
    }
}
