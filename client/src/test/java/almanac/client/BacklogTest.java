package almanac.client;

import static almanac.client.FakeCluster.PRICES;
import static almanac.client.FakeCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.client.FakeHttpNode.Answer;
import almanac.client.FakeHttpNode.Request;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a client piles up at the nodes while they don't answer. */
@Timeout(300)
class BacklogTest {
    private static final Answer SAVED = Answer.ok("{'version': 7}");

    private static final String LAST_KEY = "k" + (EditTurns.AT_ONCE + 99);

    private final ExecutorService callers = Executors.newCachedThreadPool();
    private final CompletableFuture<Answer> outageEnded = new CompletableFuture<>();
    private final FakeHttpNode node = new FakeHttpNode(this::answer);

    /** Among many, the deletion of the last key stays open. */
    private Answer answer(Request request) {
        if (request.target().equals("/v1/edits")) {
            return Answer.ok(JsonTree.parse(request.body())
                    .required("edits")
                    .valueStream()
                    .map(edit -> edit.required("key").asString().equals(LAST_KEY)
                            ? "{'status':503,'error':{'code':'unavailable','message':''}}"
                            : SAVED.body())
                    .collect(Collectors.joining(",", "{'results':[", "]}")));
        }
        return request.target().contains("prices") ? outageEnded.join() : SAVED;
    }

    @AfterEach
    void stop() {
        outageEnded.complete(SAVED);
        callers.shutdownNow();
        node.close();
    }

    @Test
    void editsBeyondTheBoundWaitInTheClientAndHoldUpNoOtherTable() {
        editThroughAnOutage();
    }

    /** Otherwise the nodes must work off a request for each edit, beside the new ones. */
    @Test
    void editsThatWaitedInTheClientTakeFewerRequestsThanEdits() {
        editThroughAnOutage();

        assertThat(node.requests.size()).as("requests").isLessThan(EditTurns.AT_ONCE + 100);
        assertThat(node.requests)
                .filteredOn(request -> request.line().contains(LAST_KEY))
                .last()
                .extracting(Request::method)
                .isEqualTo("DELETE");
    }

    private void editThroughAnOutage() {
        ClientOptions patient = new ClientOptions(Duration.ofMinutes(5), Duration.ofMinutes(5));
        try (Almanac almanac = Almanac.connect(List.of(node.url()), "secret", patient)) {
            Table stuck = almanac.table("acme/prices");
            Set<Thread> threads = ConcurrentHashMap.newKeySet();
            List<CompletableFuture<Commit>> edits = IntStream.range(0, EditTurns.AT_ONCE + 100)
                    .mapToObj(edit -> {
                        CompletableFuture<Commit> saved = CompletableFuture.supplyAsync(
                                () -> {
                                    threads.add(Thread.currentThread());
                                    return stuck.delete("k" + edit);
                                },
                                callers);
                        // The fake node accepts only a few connections at a time.
                        await(() -> node.requests.size() >= Math.min(edit - 30, EditTurns.AT_ONCE));
                        return saved;
                    })
                    .toList();
            await(() -> threads.size() == edits.size()
                    && node.requests.size() >= EditTurns.AT_ONCE
                    && threads.stream().allMatch(thread -> thread.getState() == Thread.State.TIMED_WAITING));

            assertThat(almanac.table("acme/hosts").delete("a").version()).isEqualTo(7);
            assertThat(node.requests).hasSize(EditTurns.AT_ONCE + 1);

            outageEnded.complete(SAVED);
            assertThat(edits).allMatch(edit -> edit.join().version() == 7);
        }
    }

    @Test
    void silentCallIsSentAgainOnlyInItsTurnAndGivesThatBack() {
        Transport transport = new Transport(
                List.of(node.url()), "secret", new ClientOptions(Duration.ofSeconds(1), Duration.ofMillis(10)));
        try {
            Table table = new Table(transport, transport.seen(), PRICES);
            ResendTurns turns = takeAllTurnsOfWrites(transport);
            assertThatThrownBy(() -> table.delete("once")).isInstanceOf(OutcomeUnknownException.class);
            assertThat(node.requests).hasSizeLessThan(2);

            turns.end(PRICES);
            await(() -> {
                node.requests.clear();
                assertThatThrownBy(() -> table.delete("often")).isInstanceOf(OutcomeUnknownException.class);
                List<String> keys = node.requests.stream().map(Request::key).toList();
                return keys.size() > keys.stream().distinct().count() + 1;
            });
            assertThat(List.of(turns.tryTake(PRICES), turns.tryTake(PRICES))).containsExactly(true, false);
        } finally {
            transport.close();
        }
    }

    @Test
    void editLeavesAFrozenNodeWithoutATurnWhileAnotherSaves() {
        try (FakeHttpNode frozen = new FakeHttpNode(request -> Answer.STALL);
                FakeHttpNode well = new FakeHttpNode(request -> SAVED)) {
            Transport transport = new Transport(List.of(frozen.url(), well.url()), "secret", ClientOptions.DEFAULT);
            try {
                takeAllTurnsOfWrites(transport);
                HttpNode saving = Stream.generate(() -> transport.choose(List.of()))
                        .filter(each -> each.url().equals(well.url()))
                        .findFirst()
                        .orElseThrow();
                Table table = new Table(transport, transport.seen(), PRICES);
                CompletableFuture<?> edits = CompletableFuture.runAsync(
                        () -> {
                            while (frozen.requests.isEmpty()) {
                                table.delete("k");
                            }
                        },
                        callers);
                await(() -> {
                    saving.noteSaved(1);
                    return edits.isDone();
                });
                assertThat(edits).isCompleted();
            } finally {
                transport.close();
            }
        }
    }

    @Test
    void editsThatHoldAllTurnsLeaveReadsAndOtherTablesTheirs() {
        Set<String> seen = ConcurrentHashMap.newKeySet();
        try (FakeHttpNode slow = new FakeHttpNode(request -> seen.add(request.line())
                ? Answer.STALL
                : Answer.ok("{'version': 7, 'key': 'k', 'row': {'k': 'k'}}").with("Almanac-Version", "7"))) {
            Transport transport = new Transport(List.of(slow.url()), "secret", ClientOptions.DEFAULT);
            try {
                takeAllTurnsOfWrites(transport);
                assertThat(new Table(transport, transport.seen(), PRICES)
                                .get("k")
                                .version())
                        .isEqualTo(7);
                Table other = new Table(transport, transport.seen(), TableName.parse("acme/hosts"));
                assertThat(other.delete("k").version()).isEqualTo(7);
            } finally {
                transport.close();
            }
        }
    }

    @Test
    void editIsNotSentAgainWhileItsNodeSavesOthersThatTookAsLong() {
        Duration hour = Duration.ofHours(1);
        HttpNode busy = new HttpNode(new Connections(null), node.url());
        long sentNanos = System.nanoTime() - 3 * hour.toNanos();
        assertThat(busy.isWorkingOff(sentNanos, hour.toNanos())).isFalse();

        busy.noteSaved(2 * hour.toNanos());

        assertThat(busy.savesPromptly(hour.toNanos())).isFalse();
        assertThat(busy.isWorkingOff(sentNanos, hour.toNanos())).isTrue();
        assertThat(busy.isWorkingOff(sentNanos, 0)).as("once it is silent").isFalse();
        IntStream.range(0, 100).forEach(edit -> busy.noteSaved(1));
        assertThat(busy.isWorkingOff(sentNanos, hour.toNanos()))
                .as("once others pass it")
                .isFalse();
    }

    private static ResendTurns takeAllTurnsOfWrites(Transport transport) {
        ResendTurns turns = transport.resends(Call.write("PUT", "/"));
        for (int turn = 0; turn < ResendTurns.AT_ONCE; turn++) {
            assertThat(turns.tryTake(PRICES)).isTrue();
        }
        return turns;
    }
}
