package almanac.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.client.FakeHttpNode.Answer;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** More lookups than the nodes can answer, and nodes that answer none. */
class SurgeTest extends FakeCluster {
    private static final Query LOUD = new Query(TableName.parse("loud/hosts"), Collections.nCopies(100, "k"));
    private static final Query QUIET = query("acme/hosts", "quiet");

    private static final String NOT_LOADED = "not-loaded";

    private volatile boolean answersOverHttp;

    @Override
    Answer answer(FakeHttpNode.Request request) {
        if (!request.target().equals("/v1/lookup")) {
            return super.answer(request);
        }
        if (request.body().contains(NOT_LOADED)) {
            return Answer.STALL;
        }
        return answersOverHttp
                ? Answer.ok("{'results': [{'version': 1, 'stale': false, 'rows': [{'via': 'http'}]}]}")
                : Answer.error(503, "unavailable");
    }

    private FakeCopy open(LookupOptions options) {
        placement.put("loud/hosts", List.of("c"));
        lookups = almanac.openLookups(options);
        lookups.get(QUIET);
        copies.get(2).lookups.clear();
        return copies.get(2);
    }

    /** Another node's answer shows that the lane has dealt with all that came before. */
    private void awaitLane() {
        lookups.get(PRICES, "k");
    }

    @Test
    void quietTenantWaitsBehindOneWindowOfALoudOnesBacklog() {
        FakeCopy copy = open(PATIENT);
        copy.freeze();
        CompletableFuture<List<Rows>> loud = lookups.getAllAsync(Collections.nCopies(500, LOUD));
        CompletableFuture<Rows> quiet = lookups.getAsync(QUIET);
        awaitLane();
        copy.revive();

        assertThat(quiet.join().found(0)).isTrue();
        assertThat(loud.join()).allMatch(rows -> rows.found(99));
        assertThat(copy.lookups.stream().takeWhile(words -> !words.contains("quiet")))
                .hasSizeLessThanOrEqualTo(Window.KEYS / 100 + 2);
    }

    @Test
    void tenantThatFillsTheRoomForPendingKeysIsTheOneRefused() {
        FakeCopy copy = open(PATIENT.withMaxPendingKeys(10_000));
        copy.freeze();
        CompletableFuture<List<Rows>> loud = lookups.getAllAsync(Collections.nCopies(100, LOUD));
        awaitLane();

        assertThatThrownBy(() -> lookups.get(LOUD)).hasMessageContaining("maxPendingKeys");
        CompletableFuture<Rows> quiet = lookups.getAsync(QUIET);
        awaitLane();
        copy.revive();
        assertThat(quiet.join().found(0)).isTrue();
        assertThat(loud.join()).allMatch(rows -> rows.found(99));
        assertThat(lookups.get(LOUD).found(0)).isTrue();
    }

    @Test
    void surgeWhileTheNetworkThreadIsHeldUpIsBoundedAndLeavesRoomForOthers() {
        Arrivals arrivals = new Arrivals(200_000);
        SeenVersions seen = new SeenVersions();

        assertThat(takeAll(() -> arrivals.add(new Batch.One(LOUD, seen)) != Arrivals.Added.REFUSED))
                .isBetween(2000L, 2100L);
        assertThat(arrivals.add(new Batch.One(QUIET, seen))).isEqualTo(Arrivals.Added.BEHIND_OTHERS);
        arrivals.takeAll(batch -> {});
        assertThat(arrivals.add(new Batch.One(LOUD, seen))).isEqualTo(Arrivals.Added.FIRST);
    }

    @Test
    void endlessNewcomersStarveNoTenantThatHasABacklog() {
        Backlog backlog = new Backlog();
        SeenVersions seen = new SeenVersions();
        IntStream.range(0, 10).forEach(i -> backlog.add(new Batch.One(LOUD, seen).lookups.get(0)));
        int loud = 0;
        for (int tenant = 0; tenant < 5000; tenant++) {
            backlog.add(new Batch.One(query("t" + tenant + "/hosts", "k"), seen).lookups.get(0));
            if (tenant >= 10 && backlog.poll(any -> true).query.equals(LOUD)) {
                loud++;
            }
        }
        assertThat(loud).isEqualTo(10);
    }

    @Test
    void lookupsThatAreTooLateToSendTakeNothingOfTheirTenantsTurn() {
        Backlog backlog = new Backlog();
        SeenVersions seen = new SeenVersions();
        Query other = new Query(TableName.parse("other/hosts"), LOUD.keys());
        Query fresh = query("loud/hosts", "fresh");
        Stream.of(LOUD, other, LOUD, other, LOUD, fresh)
                .forEach(query -> backlog.add(new Batch.One(query, seen).lookups.get(0)));

        assertThat(Stream.generate(() -> backlog.poll(lookup -> lookup.query.equals(LOUD), any -> true).query)
                        .limit(4))
                .containsExactly(LOUD, LOUD, LOUD, fresh);
    }

    @Test
    void backlogOfAFrozenCopyGoesToAnother() {
        placement.put("loud/prices", List.of("a", "b"));
        lookups = almanac.openLookups(HEDGING.withZone("a"));
        TableName table = TableName.parse("loud/prices");
        await(() -> answeringCopy(table).id.equals("a"));
        copies.get(0).freeze();

        assertThat(lookups.getAll(Collections.nCopies(300, new Query(table, LOUD.keys()))))
                .allMatch(rows -> "b".equals(rows.value(99, "node")));
    }

    @Test
    void tenantThatSharedARefusedCommandIsSentAgainBeforeTheBlamedOne() {
        FakeCopy copy = open(PATIENT);
        copy.batchErrors.add("TOO_MANY_REQUESTS Overloaded. Retry in 1 s.");

        assertThat(lookups.getAll(List.of(LOUD, QUIET))).allMatch(rows -> rows.found(0));
        assertThat(copy.lookups)
                .extracting(words -> words.get(1))
                .containsExactly("loud/hosts", "acme/hosts", "acme/hosts", "loud/hosts");
    }

    @Test
    void nodesAreToldTheDeadlines() {
        FakeCopy copy = open(PATIENT.withDeadline(Duration.ofSeconds(700)));
        almanac.table(PRICES).delete("k");
        almanac.table(PRICES).replace(Csv.of("k\n1\n"));

        assertThat(copy.commands).contains("TIMEOUTMS 700000");
        assertThat(timeoutOf("DELETE")).isNotNull().matches(millis -> Long.parseLong(millis) <= 30_000);
        assertThat(timeoutOf("POST")).as("an upload may take longer").isNull();
    }

    private String timeoutOf(String method) {
        return http.requests.stream()
                .filter(request -> request.method().equals(method))
                .findFirst()
                .orElseThrow()
                .headers()
                .getFirst(Call.TIMEOUT);
    }

    @Test
    void whileServingNodesAreDownTheOthersGetOnlyTrialsUntilOneIsAnswered() throws IOException {
        open(HEDGING);
        for (FakeCopy copy : copies) {
            copy.kill();
        }
        CompletableFuture<Rows> waiting = lookups.getAsync(query("acme/hosts", "first", "second"));
        await(() -> postedLookups().count() > 2);
        assertThat(postedLookups()).noneMatch(body -> body.contains("second"));
        copies.forEach(FakeCopy::revive);
        assertThat(waiting.join().found(1)).isTrue();

        answersOverHttp = true;
        for (FakeCopy copy : copies) {
            copy.kill();
        }
        await(() -> lookups.get(QUIET).columns().contains("via"));
    }

    @Test
    void nodesThatAnswerATrialWhileTheyLoadGetLittleOverHttpAndTheRestTakesTheFirstLink() throws IOException {
        open(HEDGING);
        answersOverHttp = true;
        for (FakeCopy copy : copies) {
            copy.kill();
        }
        await(() -> lookups.get(QUIET).columns().contains("via"));
        String key = NOT_LOADED + "x".repeat(1000);
        List<CompletableFuture<Rows>> surge = Stream.generate(() -> lookups.getAsync(query("acme/hosts", key)))
                .limit(1000)
                .toList();
        await(() -> postedLookups().anyMatch(body -> body.contains(NOT_LOADED)));

        copies.forEach(FakeCopy::revive);

        // Only a lookup that looks for a link opens one.
        await(() -> {
            var unused = lookups.getAsync(QUIET);
            return surge.get(999).isDone();
        });
        assertThat(surge.get(999).join().value(0, "node")).isNotNull();
        assertThat(postedLookups()
                        .filter(body -> body.contains(NOT_LOADED))
                        .mapToInt(String::length)
                        .sum())
                .isLessThan(3 * HttpCarrier.STOPGAP_BYTES);
    }

    private Stream<String> postedLookups() {
        return http.requests.stream()
                .filter(request -> request.target().equals("/v1/lookup"))
                .map(FakeHttpNode.Request::body);
    }

    @Test
    void lookupsNeedNotWaitOutTheirDeadlineWhileNoNodeAnswers() throws IOException {
        open(PATIENT);
        lookups.failFastInOutages();

        copies.forEach(FakeCopy::freeze);
        assertAllFailAsUnavailable();
        copies.forEach(FakeCopy::revive);
        await(() -> !lookups.isInOutage());

        for (FakeCopy copy : copies) {
            copy.kill();
        }
        assertAllFailAsUnavailable();
        await(lookups::isInOutage);
        copies.forEach(FakeCopy::revive);
        await(() -> !lookups.isInOutage());
        await(() -> lookups.getAll(List.of(QUIET)).get(0).failure().isEmpty());
    }

    private void assertAllFailAsUnavailable() {
        assertThat(lookups.getAll(Collections.nCopies(50, LOUD)))
                .allMatch(rows -> rows.failure().orElseThrow().code().equals("unavailable"));
    }

    @Test
    void nodesArePingedWhileALookupWaitsForTheDisk() {
        FakeCopy copy = open(PATIENT);
        lookups.failFastInOutages();
        copy.waitsByTable.put("acme/hosts", new CompletableFuture<>());
        // On a starved machine an outage may be declared all the same, and the lookup is then begun again.
        AtomicReference<CompletableFuture<Rows>> slow = new AtomicReference<>(lookups.getAsync(QUIET));
        await(() -> {
            if (slow.get().isDone()) {
                copy.commands.clear();
                slow.set(lookups.getAsync(QUIET));
            }
            return Collections.frequency(copy.commands, "PING") >= 10;
        });
    }

    @Test
    void resendsAreAnEighthOfTheAnswersOnceTheSavedOnesAreSpent() {
        ResendBudget budget = new ResendBudget();
        long now = System.nanoTime();
        assertThat(takeAll(() -> budget.trySpend(1, now))).isEqualTo(ResendBudget.MOST_KEYS);
        budget.earn(800);
        assertThat(takeAll(() -> budget.trySpend(1, now))).isEqualTo(100);
    }

    @Test
    void callsThatKeepFailingAreRetriedSlowlyUntilOneSucceeds() {
        AtomicLong clock = new AtomicLong();
        RetryBudget budget = new RetryBudget(clock::get);
        assertThat(takeAll(budget::tryTake)).isEqualTo(RetryBudget.MOST);
        clock.addAndGet(Duration.ofSeconds(1).toNanos());
        assertThat(takeAll(budget::tryTake)).isEqualTo(100);
        budget.noteSuccess();
        assertThat(takeAll(budget::tryTake)).isEqualTo(RetryBudget.FOR_A_SUCCESS);
    }

    private static long takeAll(BooleanSupplier take) {
        return Stream.generate(take::getAsBoolean).takeWhile(taken -> taken).count();
    }

    @Test
    void windowShrinksForWideRowsAndGrowsWithTheDistance() {
        assertThat(room(30, 0)).isEqualTo(Window.KEYS);
        assertThat(room(16 << 10, 0)).isEqualTo(16);
        assertThat(room(30, Duration.ofMillis(80).toNanos())).isGreaterThan(100_000);
    }

    private static int room(int rowBytes, long roundTripNanos) {
        Window window = new Window(1);
        IntStream.range(0, 10).forEach(reply -> {
            window.sent(1);
            window.answered(1, rowBytes, roundTripNanos);
        });
        int keys = 0;
        for (; window.hasRoom(); keys++) {
            window.sent(1);
        }
        return keys;
    }
}
