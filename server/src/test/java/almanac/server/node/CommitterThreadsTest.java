package almanac.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.admit.Budget;
import almanac.engine.build.Compactor;
import almanac.engine.cluster.Member;
import almanac.engine.cluster.RemoteZones;
import almanac.engine.commit.Committer;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Caller;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limit;
import almanac.engine.core.Request;
import almanac.engine.core.Role;
import almanac.engine.core.Settings;
import almanac.engine.core.TableName;
import almanac.engine.history.History;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.port.Scheduler;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.Operation;
import almanac.engine.protocol.Outcome;
import almanac.engine.protocol.Write;
import almanac.engine.protocol.Writes;
import almanac.engine.storage.ObjectNames;
import almanac.engine.storage.PackShares;
import almanac.engine.tenant.Quotas;
import almanac.engine.tenant.TenantLimits;
import almanac.format.cells.Key;
import almanac.format.cells.Schema;
import almanac.format.keyed.EntryBytes;
import almanac.format.keyed.Value;
import almanac.format.rule.Terms;
import almanac.format.snapshot.Table;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The simulation runs a committer's partitions in turn. Here they run at once. */
class CommitterThreadsTest {
    private static final String ID = "commit-1";
    private static final long DAY_MILLIS = 86_400_000;

    private record Row(TableName table, String key) {}

    private final InMemory.Objects objects = new InMemory.Objects();
    private final InMemory.Pointers pointers = new InMemory.Pointers();
    private final AtomicBoolean budgetFails = new AtomicBoolean();

    @Test
    void everyEditIsSavedOnceAtItsVersionWhilePartitionsShareThePacksAndTheCache() throws Exception {
        Node node = startCommitter(64 << 10, 100_000);
        List<TableName> tables = create(node, 200);
        Map<Row, Long> versions = new ConcurrentHashMap<>();
        try (ExecutorService senders = Executors.newFixedThreadPool(32)) {
            List<CompletableFuture<?>> sent = new ArrayList<>();
            Random random = new Random(58);
            for (int number = 0; number < 4000; number++) {
                Row row = new Row(tables.get(random.nextInt(1 + random.nextInt(tables.size()))), "k" + number);
                for (int tries = number % 10 == 0 ? 2 : 1; tries > 0; tries--) {
                    sent.add(CompletableFuture.runAsync(
                            () -> {
                                long version = put(node, row);
                                assertThat(versions.computeIfAbsent(row, _ -> version))
                                        .isEqualTo(version);
                            },
                            senders));
                }
            }
            sent.forEach(CompletableFuture::join);
        }

        Node reader = start(new TaskScheduler(1), 1 << 20, 100_000);
        reader.scheduler()
                .spawn(() -> {
                    versions.forEach((row, version) ->
                            assertThat(savedVersion(reader, row)).isEqualTo(version));
                    return true;
                })
                .get();
        objects.byName.forEach((name, bytes) -> assertThat(
                        !name.startsWith(ObjectNames.PACKS) || PackShares.hasNoGap(bytes, bytes.length))
                .as(name)
                .isTrue());
    }

    @Test
    void editIsSavedWhileATaskOfTheMainSchedulerComputes() throws Exception {
        Node node = startCommitter(1 << 20, 32 << 20);
        TableName table = create(node, 1).getFirst();
        put(node, new Row(table, "first"));
        // A committer refuses writes once its main scheduler has not read the feed for seconds, as on a starved
        // machine.
        for (boolean isSaved = false; !isSaved; ) {
            CompletableFuture<Boolean> ends = occupy(node.scheduler());
            isSaved = send(node, table, putOf(new Row(table, "second")))
                    .handle((outcome, _) -> outcome instanceof Outcome.Committed)
                    .get(60, TimeUnit.SECONDS);
            ends.complete(true);
        }
    }

    @Test
    void editIsSavedWhileAnotherPartitionComputes() throws Exception {
        Node node = startCommitter(1 << 20, 32 << 20);
        List<TableName> tables = create(node, 12);
        List<Scheduler> partitions = node.scheduler().partitions();
        for (Scheduler partition : partitions.subList(1, partitions.size())) {
            CompletableFuture<Boolean> ends = occupy(partition);
            String key = "k" + partitions.indexOf(partition);
            CompletableFuture<?>[] saved = tables.stream()
                    .map(table -> CompletableFuture.runAsync(
                            () -> put(node, new Row(table, key)), Thread::startVirtualThread))
                    .toArray(CompletableFuture<?>[]::new);

            CompletableFuture.anyOf(saved).get(60, TimeUnit.SECONDS);

            ends.complete(true);
            CompletableFuture.allOf(saved).join();
        }
    }

    @Test
    void largeWriteThatMeetsABugAsItStartsFailsAndLeavesItsRetryFree() throws Exception {
        Node node = startCommitter(1 << 20, 32 << 20);
        TableName table = create(node, 1).getFirst();
        Edit edit = Edit.of(Edit.Op.PUT, "large", Map.of("price", "1".repeat(200_000)));
        Operation large = new Operation.EditRows(Request.of(new Caller("admin", "large"), edit), List.of(edit));
        budgetFails.set(true);

        assertThatThrownBy(() -> send(node, table, large).get(60, TimeUnit.SECONDS))
                .hasStackTraceContaining("for a test");

        assertThat(commit(node, table, large)).isPositive();
    }

    private Scheduler failingOnDemand(Scheduler scheduler) {
        return (Scheduler) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Scheduler.class}, (_, method, arguments) -> {
                    if (budgetFails.getAndSet(false)) {
                        throw new IllegalStateException("for a test");
                    }
                    return method.invoke(scheduler, arguments);
                });
    }

    /** No other task of the scheduler runs until the result is completed. */
    private static CompletableFuture<Boolean> occupy(Scheduler scheduler) {
        CompletableFuture<Boolean> began = new CompletableFuture<>();
        CompletableFuture<Boolean> ends = new CompletableFuture<>();
        scheduler.spawn(() -> began.complete(true) && ends.join());
        began.join();
        return ends;
    }

    private static long savedVersion(Node node, Row row) {
        Table table = node.table(row.table());
        Key key = Key.of(table.hash(), row.key().getBytes(UTF_8));
        Value entry =
                node.layers().find(table.layers(), List.of(key), Lane.PROMPT).get(key);
        return EntryBytes.versionAt(entry.bytes(), 0);
    }

    private static long put(Node node, Row row) {
        return commit(node, row.table(), putOf(row));
    }

    private static Operation putOf(Row row) {
        Edit edit = Edit.of(Edit.Op.PUT, row.key(), Map.of("price", "1"));
        return new Operation.EditRows(Request.of(new Caller("admin", row.key()), edit), List.of(edit));
    }

    private static CompletableFuture<Outcome> send(Node node, TableName table, Operation operation) {
        return node.calls().send(ID, new Write(table, node.catalog().revision(), operation), Writes.DEADLINE_MILLIS);
    }

    private static List<TableName> create(Node node, int count) {
        Operation create = new Operation.CreateTable(
                Request.of(new Caller("admin", "create"), "create"), new Schema(List.of("sku", "price"), 0));
        List<TableName> tables = IntStream.range(0, count)
                .mapToObj(number -> new TableName("tenant" + number % 3, "t" + number))
                .toList();
        tables.forEach(table -> commit(node, table, create));
        return tables;
    }

    /** As a client does, it sends a write again that a starved node didn't confirm in time. */
    private static long commit(Node node, TableName table, Operation operation) {
        while (true) {
            try {
                return ((Outcome.Committed) send(node, table, operation).join()).version();
            } catch (RuntimeException e) {
                if (!(AlmanacException.unwrap(e) instanceof AlmanacException known
                        && known.code() == ErrorCode.UNAVAILABLE)) {
                    throw e;
                }
            }
        }
    }

    private Node startCommitter(long cacheBytes, int segmentBytes) {
        TaskScheduler scheduler = new TaskScheduler(2);
        scheduler.addPartitions(4);
        Node node = start(scheduler, cacheBytes, segmentBytes);
        scheduler
                .spawn(() -> {
                    History history = new History(node);
                    new Committer(
                                    node,
                                    history,
                                    new Budget(failingOnDemand(scheduler), ID, 64 << 20),
                                    new Quotas(node, new TenantLimits(node)))
                            .start();
                    new Compactor(node, new Writes(node), history).start();
                    return true;
                })
                .join();
        return node;
    }

    private Node start(TaskScheduler scheduler, long cacheBytes, int segmentBytes) {
        Map<Limit, Long> limits = new EnumMap<>(Limit.class);
        for (Limit limit : Limit.values()) {
            limits.put(limit, limit.standard());
        }
        Settings.Sizes sizes =
                new Settings.Sizes(256 << 10, 2000, 2 << 20, 32 << 20, 32 << 20, 32 << 20, segmentBytes, 20);
        Settings settings = new Settings(
                7,
                DAY_MILLIS,
                DAY_MILLIS,
                DAY_MILLIS,
                DAY_MILLIS,
                3,
                cacheBytes,
                sizes,
                limits,
                1,
                null,
                Terms.OnClash.EDIT,
                DAY_MILLIS);
        Node node = Node.of(
                ID,
                List.of(new Member(ID, List.of(Role.COMMIT))),
                RemoteZones.NONE,
                settings,
                scheduler,
                objects,
                pointers,
                (_, _, _) -> new CompletableFuture<>());
        scheduler
                .spawn(() -> {
                    node.catalog().start();
                    node.catalog().sync();
                    return true;
                })
                .join();
        return node;
    }
}
