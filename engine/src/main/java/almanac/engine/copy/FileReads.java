package almanac.engine.copy;

import almanac.engine.cluster.Call;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.TableName;
import almanac.engine.port.Scheduler;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import almanac.format.view.TableView;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Answers a builder's reads of a table's last file from this node's copy, without the edits. Tasks only. */
public record FileReads(String self, Scheduler scheduler, Copies copies) {
    private static final int REPLY_BYTES = 4 << 20;
    private static final long CATCH_UP_MILLIS = 500;

    /**
     * The reply has the rows of as many of the first keys as fit and are in its shards, in the file of the base that has that version.
     *
     * @param generation of the table's pointer, which the copy must have reached. A purge changes the file and no version
     */
    @JsonTypeName("find-file-rows")
    public record Find(TableName table, long baseVersion, long generation, Keys keys) implements Call<Rows> {
        @Override
        public Class<Rows> replyType() {
            return Rows.class;
        }
    }

    Rows answer(Find find) {
        long deadline = scheduler.monotonicMillis() + CATCH_UP_MILLIS;
        Copy copy = copies.await(find.table(), find.baseVersion(), CATCH_UP_MILLIS);
        boolean hasCaughtUp = copy != null
                && copy.published.awaitUntil(
                        scheduler,
                        () -> copy.generation() >= find.generation(),
                        deadline - scheduler.monotonicMillis());
        if (copy == null
                || !hasCaughtUp
                || !(copy.state() instanceof CopyState.Loaded loaded)
                || loaded.base().version != find.baseVersion()) {
            throw ErrorCode.UNAVAILABLE.because("The copy on " + self + " doesn't have that file now.");
        }
        Rows rows = read(copy, loaded, file -> file.lookupFirst(firstHeld(file, find.keys()), REPLY_BYTES));
        if (rows.count() == 0) {
            throw ErrorCode.UNAVAILABLE.because("The copy on " + self + " doesn't have that shard now.");
        }
        return rows;
    }

    /** Reads the file, on another thread, of a base with that version or a later one. The read is told which. */
    public <T> T readFrom(TableName table, long baseVersion, BiFunction<TableView, Long, T> read) {
        Copy copy = copies.await(table, baseVersion, CATCH_UP_MILLIS);
        if (copy == null || !(copy.state() instanceof CopyState.Loaded loaded) || loaded.base().version < baseVersion) {
            throw ErrorCode.UNAVAILABLE.because("The copy on " + self + " doesn't have that file now.");
        }
        return read(copy, loaded, file -> read.apply(file, loaded.base().version));
    }

    private <T> T read(Copy copy, CopyState.Loaded loaded, Function<TableView, T> read) {
        TableView view = loaded.view();
        TableView file = view.below((int)
                view.layers().stream().filter(layer -> !layer.kind().isOfFile()).count());
        return copies.keepingFiles(copy, view, () -> scheduler.computed(() -> read.apply(file)));
    }

    private static Keys firstHeld(TableView view, Keys keys) {
        if (view.isWhole()) {
            return keys;
        }
        int count = 0;
        while (count < keys.count()
                && view.stripes().holds(view.hash().of(keys.bytes(), keys.start(count), keys.length(count)))) {
            count++;
        }
        return keys.first(count);
    }
}
