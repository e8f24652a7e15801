package almanac.engine.storage;

import almanac.engine.catalog.Holders;
import almanac.engine.cluster.Call;
import almanac.engine.cluster.Calls;
import almanac.engine.cluster.Members;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.core.TableName;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.port.Scheduler;
import almanac.format.cells.Key;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import almanac.format.keyed.Layer;
import almanac.format.keyed.Value;
import almanac.format.rows.RowSet;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads a table's last file by key: its keyed files from the store, and its row files through a {@link RowSetHost}. */
public final class FileRows {
    /** An edit that waits this long for one holder asks the next too. */
    private static final long HEDGE_MILLIS = 25;

    private static final long PROMPT_MILLIS = 1000;
    private static final long BULK_MILLIS = 30_000;

    /** A builder may first have to fetch the files and index them. */
    private static final long OPENING_MILLIS = 3_600_000;

    /**
     * One file of a table.
     *
     * @param mayOpen whether a builder fetches and indexes its row files, if no holder answers
     */
    public record Source(TableName table, long seed, FileLayer file, boolean mayOpen) {
        public Source(TableName table, long seed, FileLayer file) {
            this(table, seed, file, true);
        }

        public static Source of(TableName name, Table table) {
            return new Source(name, table.snapshot().seed(), table.base().file());
        }
    }

    private final String self;
    private final Scheduler scheduler;
    private final Calls calls;
    private final Members members;
    private final Holders holders;
    private final LayerReader layers;
    /** The tables whose rows no holder gave when last asked, and no builder has given since. */
    private final Set<TableName> unopened = new HashSet<>();

    private int turn;

    public FileRows(
            String self, Scheduler scheduler, Calls calls, Members members, Holders holders, LayerReader layers) {
        this.self = self;
        this.scheduler = scheduler;
        this.calls = calls;
        this.members = members;
        this.holders = holders;
        this.layers = layers;
    }

    /** The stored cells of those of the keys that the file has. */
    public Map<Key, byte[]> find(Source source, Collection<Key> keys, Lane lane) {
        return find(layers, source, keys, lane);
    }

    /** The same, through a {@link LayerReader#metered} reader. That hears of a host's rows as they arrive. */
    public Map<Key, byte[]> find(LayerReader reader, Source source, Collection<Key> keys, Lane lane) {
        Map<Key, Value> keyed = reader.find(source.file().layers(), keys, lane);
        List<Key> all = List.copyOf(keys);
        Value[] values = all.stream().map(keyed::get).toArray(Value[]::new);
        for (int from = 0; from < values.length; ) {
            int to = fillFirst(source, all, values, from, lane);
            for (; from < to; from++) {
                if (values[from] != null && !keyed.containsKey(all.get(from))) {
                    reader.meter(values[from].bytes().length);
                }
            }
        }
        Map<Key, byte[]> rows = new HashMap<>();
        for (int index = 0; index < values.length; index++) {
            byte[] cells = values[index] == null ? null : values[index].cellsOver(null);
            if (cells != null) {
                rows.put(all.get(index), cells);
            }
        }
        return rows;
    }

    /**
     * Looks in the row files for the keys, from one on, that have no value yet. It stops after a few megabytes, and returns
     * where.
     */
    public int fillFirst(Source source, List<Key> keys, @Nullable Value[] values, int from, Lane lane) {
        if (source.file().rowSet().isEmpty()) {
            return values.length;
        }
        int[] open = IntStream.range(from, values.length)
                .filter(index -> values[index] == null)
                .toArray();
        if (open.length == 0) {
            return values.length;
        }
        Keys asked = Keys.of(open.length, index -> keys.get(open[index]).bytes());
        Rows rows = findFirst(source, asked, lane);
        Supplier<Integer> fill = () -> {
            for (int index = 0; index < rows.spans().length; index++) {
                byte[] cells = rows.stored(index);
                values[open[index]] = cells == null ? null : new Value(Layer.Kind.BASE, cells);
            }
            return rows.spans().length < open.length ? open[rows.spans().length] : values.length;
        };
        return lane == Lane.PROMPT ? fill.get() : scheduler.computed(fill);
    }

    /** Looks in the row files alone, for as many of the first keys as have a few megabytes of rows. */
    public Rows findFirst(Source source, Keys keys, Lane lane) {
        return ask(source, subject -> new RowSetHost.Find(subject, keys), lane);
    }

    /** Whether a read of the table's row files, if it has any, may have to wait until a builder has opened them. */
    public boolean mayBeUnopened(TableName table) {
        return unopened.contains(table) || holders.liveOfFile(table).isEmpty();
    }

    /** Returns once some node answers from the row files, and throws if none does within a few seconds. */
    public void awaitOpen(Source source) {
        if (!source.file().rowSet().isEmpty()) {
            findFirst(source, Keys.of(List.of("any")), Lane.PROMPT);
        }
        unopened.remove(source.table());
    }

    /** Where no copy is alive, waits until a builder has opened the row files. That may take too long for a step in the workspace. */
    public void openIfUnheld(Source source) {
        if (!source.file().rowSet().isEmpty() && mayBeUnopened(source.table())) {
            findFirst(source, Keys.of(List.of("any")), Lane.BULK);
        }
    }

    /** See {@link RowSetHost.ListDuplicates}. */
    public List<byte[]> duplicates(Source source, int firstPartition) {
        return ask(source, subject -> new RowSetHost.ListDuplicates(subject, firstPartition), Lane.BULK)
                .partitions();
    }

    private <R> R ask(Source source, Function<RowSetHost.Subject, Call<R>> call, Lane lane) {
        RowSet set = source.file().rowSet();
        Call<R> ifOpen = call.apply(new RowSetHost.Subject(source.table(), set.id(), source.seed(), null));
        long timeoutMillis = lane == Lane.PROMPT ? PROMPT_MILLIS : BULK_MILLIS;
        CompletableFuture<R> answer = new CompletableFuture<>();
        List<CompletableFuture<Boolean>> asked = new ArrayList<>();
        for (String holder : hostsOf(source.table())) {
            asked.add(calls.send(holder, ifOpen, timeoutMillis)
                    .handle((reply, failure) -> failure == null && answer.complete(reply)));
            scheduler.awaitDone(
                    CompletableFuture.anyOf(answer, asked.getLast()),
                    lane == Lane.PROMPT ? HEDGE_MILLIS : PROMPT_MILLIS);
            if (answer.isDone()) {
                break;
            }
        }
        scheduler.await(
                CompletableFuture.anyOf(answer, CompletableFuture.allOf(asked.toArray(CompletableFuture[]::new))));
        if (answer.isDone()) {
            return scheduler.await(answer);
        }
        if (!source.mayOpen()) {
            throw ErrorCode.UNAVAILABLE.because("No copy of " + source.table() + " answers. Try again.");
        }
        String builder = members.with(Role.BUILD).contains(self)
                ? self
                : members.ranked(Role.BUILD, source.table().toString()).getFirst();
        Call<R> opening = call.apply(new RowSetHost.Subject(source.table(), set.id(), source.seed(), set));
        if (lane != Lane.PROMPT) {
            return members.call(builder, opening, OPENING_MILLIS);
        }
        unopened.add(source.table());
        R reply = members.call(builder, opening, 3 * PROMPT_MILLIS);
        unopened.remove(source.table());
        return reply;
    }

    /** The live holders, starting with another each time. */
    private List<String> hostsOf(TableName table) {
        List<String> hosts = new ArrayList<>(holders.liveOfFile(table));
        Collections.rotate(hosts, turn++);
        return hosts;
    }
}
