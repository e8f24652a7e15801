package almanac.engine.build;

import almanac.engine.copy.StagedFiles.Index;
import almanac.engine.copy.StagedFiles.Stage;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.port.PointerStore;
import almanac.engine.task.Signal;
import almanac.format.bytes.Address;
import almanac.format.keyed.FileRef;
import almanac.format.rows.RowSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Has a table's copies fetch large files before the swap that brings them in. It is only a prefetch: a copy that misses
 * it fetches the files afterwards, so nothing waits long for one that is down or stuck.
 */
public final class Staging {
    private static final long STALL_MILLIS = 10_000;
    private static final long DEADLINE_MILLIS = 30_000;
    private static final long BRIEF_MILLIS = 300;
    /** The deadline allows for a copy that fetches at least this fast. */
    private static final long BYTES_PER_MILLI = 20_000;

    private final Node node;
    private final TableName table;
    private final PointerStore.Condition guard;
    private final Set<FileRef> sent = new HashSet<>();
    private final Spread spread;
    private final Signal ended = new Signal();
    private long seed;
    private final List<FileRef> offered = new ArrayList<>();
    private final Map<String, CompletableFuture<Boolean>> indexing = new LinkedHashMap<>();
    private long offeredBytes;
    private long indexDeadline;
    private long bytes;

    public Staging(Node node, TableName table, PointerStore.Condition guard) {
        this.node = node;
        this.table = table;
        this.guard = guard;
        this.spread = new Spread(node.members()::isLive);
    }

    /** Adds a row file of an upload that is still arriving, once it is clear that the table will be made of row files. */
    public void offer(FileRef file, long tableSeed) {
        seed = tableSeed;
        offered.add(file);
        offeredBytes += file.recordBytes();
        if (offeredBytes > node.sizes().keyedBytes()) {
            add(offered);
            offered.clear();
        }
    }

    /** Has the copies fetch and index a row set, and waits for the first that has. {@link #await} waits for the others. */
    public void index(RowSet set, long tableSeed, boolean areFilesNew) {
        seed = tableSeed;
        if (areFilesNew) {
            add(set.files());
            await();
        }
        indexDeadline = node.nowMillis() + DEADLINE_MILLIS + set.bytes() / BYTES_PER_MILLI;
        for (String holder : node.holders().ofFile(table)) {
            indexing.put(
                    holder,
                    node.calls()
                            .send(holder, new Index(table, guard, seed, set), 3_600_000)
                            .exceptionally(_ -> false));
        }
        long startMillis = node.nowMillis();
        awaitIndexes(() -> indexing.values().stream().anyMatch(reply -> reply.getNow(false)));
        indexDeadline = Math.min(indexDeadline, node.nowMillis() + STALL_MILLIS + 2 * (node.nowMillis() - startMillis));
    }

    public void add(List<FileRef> files) {
        for (FileRef file : files) {
            if (file.address() instanceof Address.Stored && sent.add(file)) {
                bytes += file.length();
                spread.add(file, node.holders().ofFile(table));
            }
        }
        dispatch();
    }

    /** Waits for the copies that are making progress, up to a deadline that holds whatever they do. */
    public void await() {
        await(DEADLINE_MILLIS);
    }

    /** Waits only about as long as a sound copy takes. For work that edits will wait for if it falls behind. */
    public void awaitBriefly() {
        await(BRIEF_MILLIS);
    }

    private void await(long slackMillis) {
        long deadline = node.nowMillis() + slackMillis + bytes / BYTES_PER_MILLI;
        BooleanSupplier over = () -> !spread.isProgressingSince(node.nowMillis() - STALL_MILLIS);
        while (!ended.awaitUntil(node.scheduler(), over, 100) && node.nowMillis() < deadline) {
            dispatch();
        }
        spread.giveUp();
        awaitIndexes(() -> false);
        indexing.clear();
    }

    private void awaitIndexes(BooleanSupplier isEnough) {
        while (!isEnough.getAsBoolean() && node.nowMillis() < indexDeadline) {
            CompletableFuture<?>[] awaited = indexing.entrySet().stream()
                    .filter(asked ->
                            !asked.getValue().isDone() && node.members().isLive(asked.getKey()))
                    .map(Map.Entry::getValue)
                    .toArray(CompletableFuture[]::new);
            if (awaited.length == 0) {
                return;
            }
            node.scheduler().awaitDone(CompletableFuture.anyOf(awaited), 100);
        }
    }

    private void dispatch() {
        for (Spread.Fetch fetch : spread.next(node.nowMillis())) {
            Stage stage = new Stage(table, guard, seed, fetch.piece().file, fetch.route());
            CompletableFuture<Boolean> reply = node.calls().send(fetch.holder(), stage, 3_600_000);
            node.scheduler().start("stage", () -> {
                boolean arrived = node.await(reply.exceptionally(_ -> false));
                spread.ended(fetch, arrived, node.nowMillis());
                dispatch();
                ended.raise();
            });
        }
    }
}
