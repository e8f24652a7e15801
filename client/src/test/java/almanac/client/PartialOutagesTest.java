package almanac.client;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.client.FakeHttpNode.Answer;
import almanac.reference.KnownBug;
import almanac.reference.Soon;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A client with local tables asks for others, while only some of the cluster answers it. */
class PartialOutagesTest extends FakeCluster {
    private static final LookupOptions LOCAL = LookupOptions.LOCAL.withThreads(1);

    private volatile Answer ofLookups = Answer.error(503, "unavailable");

    @Override
    Answer answer(FakeHttpNode.Request request) {
        return request.target().equals("/v1/lookup") ? ofLookups : super.answer(request);
    }

    @Test
    void onlyTheFirstLookupThatNoNodeCanAnswerWaitsForItsDeadline() {
        Duration deadline = Duration.ofSeconds(1);
        copies.forEach(copy -> copy.error = "UNAVAILABLE");
        lookups = almanac.openLookups(LOCAL.withDeadline(deadline));
        timeOfARefusal();

        assertThat(timeOfARefusal()).as("the next lookup's wait").isLessThan(deadline);
    }

    @Test
    void stallOfOneTenantLeavesTheOthersTheirRetriesAndEndsByItself() {
        copies.forEach(copy -> copy.error = "UNAVAILABLE");
        lookups = almanac.openLookups(LOCAL.withDeadline(Duration.ofMillis(300)));
        awaitStall("ghost/t");

        assertThat(problemOf("acme/prices")).isNotEqualTo(Stalls.STALLED);

        copies.forEach(copy -> copy.error = "");
        await(() -> problemOf("ghost/t") == null);
    }

    /** As when the pointer service is frozen, and events name ever new tenants. */
    @Test
    void onceTwoTenantsHaveStalledNoUnknownTableIsWaitedFor() {
        stall("a/t", "b/t");
        hold("c/t");

        assertThat(problemOf("c/t")).matches(problem -> problem.equals(Stalls.STALLED) || isOfSilence(problem));
        await(() -> problemOf("acme/prices") == null);
    }

    @Test
    void stallsOfOtherTenantsCutNoLookupShortInATableOfThePlacement() {
        stall("a/t", "b/t");
        hold("acme/hosts");

        assertThat(problemBesideSilence("acme/hosts")).isNotEqualTo(Stalls.STALLED);
    }

    @Test
    void stallsOfOtherTenantsLeaveATableThatWasReadItsRetries() {
        stall("a/t", "b/t");
        await(() -> problemOf("acme/prices") == null);
        copies.forEach(copy -> copy.errorsByTable.put("acme/prices", "UNAVAILABLE because"));

        assertThat(problemBesideSilence("acme/prices")).isNotEqualTo(Stalls.STALLED);
    }

    @Test
    void tablesWhoseCopiesAreLostCutNoLookupShortInANewTable() {
        List.of("a/t", "b/t").forEach(table -> placement.put(table, List.of("a")));
        stall("a/t", "b/t");
        hold("acme/new");

        assertThat(problemBesideSilence("acme/new")).isNotEqualTo(Stalls.STALLED);
    }

    /** To the client it looks like the third table of {@link #onceTwoTenantsHaveStalledNoUnknownTableIsWaitedFor}, until it is answered. */
    @Test
    @KnownBug("try-client-7")
    void slowFirstLookupOfANewTableIsWaitedForThoughUnknownTablesHaveStalled() {
        stall("a/t", "b/t");
        for (int index = 0; index < 5; index++) {
            hold("acme/new" + index);
            assertThat(problemBesideSilence("acme/new" + index)).isNotEqualTo(Stalls.STALLED);
        }
    }

    @Test
    void silenceOfANodeThatWorksOnALargeLookupIsNoOutage() throws Exception {
        lookups = almanac.openLookups(PATIENT.withLocalBytes(1 << 20));
        await(() -> ask().failure().isEmpty());
        copies.forEach(FakeCopy::freeze);

        CompletableFuture<Rows> large = lookups.getAsync(new Query(PRICES, Collections.nCopies(1000, "k")));

        assertThat(Soon.holds(Duration.ofMillis(500), large::isDone))
                .as("it has failed")
                .isFalse();
        copies.forEach(FakeCopy::revive);
        assertThat(large.join().size()).isEqualTo(1000);
    }

    /** Opens the lookups, and has them wait in vain for those tables. */
    private void stall(String... tables) {
        lookups = almanac.openLookups(LOCAL.withDeadline(Duration.ofMillis(300)));
        for (String table : tables) {
            hold(table);
            awaitStall(table);
        }
    }

    private void hold(String table) {
        copies.forEach(copy -> copy.waitsByTable.put(table, new CompletableFuture<>()));
    }

    /** Of the first lookup that doesn't fail because this process stood still. */
    private Problem problemBesideSilence(String table) {
        while (true) {
            await(() -> !lookups.isInOutage());
            Problem problem = problemOf(table);
            if (!isOfSilence(problem)) {
                return problem;
            }
        }
    }

    private void awaitStall(String table) {
        await(() -> Stalls.STALLED.equals(problemOf(table)));
    }

    private Problem problemOf(String table) {
        return lookups.getAll(List.of(query(table, "k"))).get(0).problem();
    }

    private static boolean isOfSilence(Problem problem) {
        return problem.message().startsWith("No node answers");
    }

    @Test
    void tableThatIsUnavailableOverHttpKeepsNoOtherFromItsTrial() throws Exception {
        killCopies();
        lookups = almanac.openLookups(LOCAL);

        await(() -> {
            lookups.getAll(List.of(query("acme/unwell", "k"), query("k")));
            return http.requests.stream()
                    .anyMatch(request ->
                            request.body().contains("unwell") && request.body().contains("prices"));
        });
    }

    @Test
    void firstLookupOfAClientThatReachesOnlyHttpIsAnswered() throws Exception {
        killCopies();
        ofLookups = Answer.ok("{'results':[{'version':1,'stale':false,'rows':[null]}]}");
        lookups = almanac.openLookups(LOCAL.withDeadline(Duration.ofMinutes(1)));

        assertThat(ask().failure()).isEmpty();
    }

    /** Not of one that was cut short since this process stood still, and took that for an outage. */
    private Duration timeOfARefusal() {
        while (true) {
            await(() -> !lookups.isInOutage());
            long startNanos = System.nanoTime();
            if (!isOfSilence(ask().problem())) {
                return Duration.ofNanos(System.nanoTime() - startNanos);
            }
        }
    }

    @Test
    void refusalForAQuotaOverHttpIsNoOutage() throws Exception {
        killCopies();
        Problem overQuota = Problem.of(429, "too_many_requests", "It is past its keys_per_second of 1.");
        ofLookups = Answer.ok("{'results':[" + overQuota.json() + "]}");
        lookups = almanac.openLookups(LOCAL);
        await(() -> ask().failure().isPresent()
                && http.requests.stream().anyMatch(request -> request.target().equals("/v1/lookup")));

        Soon.holds(Duration.ofSeconds(2), () -> ask().problem().isTooMany());

        assertThat(ask().problem().code()).isEqualTo("too_many_requests");
    }

    /** In several rounds, since a link that was being opened just as the outage began would end it by chance. */
    @Test
    void outageEndsOnceANodeOfAnotherZoneIsBack() throws Exception {
        copies.get(0).kill();
        lookups = almanac.openLookups(LOCAL.withZone("a"));
        for (int round = 0; round < 5; round++) {
            copies.get(1).revive();
            assertThat(Soon.holds(Duration.ofSeconds(3), () -> ask().failure().isEmpty()))
                    .as("a lookup is answered by zone b, in round %d", round)
                    .isTrue();
            killCopies();
            await(() -> ask().failure().isPresent() && lookups.isInOutage());
        }
    }

    @Test
    void tableThatWasSentToANodeIsFollowedAtItsLaterCopyOnceThatNodeIsDead() throws IOException {
        placement.put("acme/prices", List.of("a"));
        copies.forEach(copy -> copy.holders = "c");
        lookups = almanac.openLookups(LOCAL);
        await(() -> ask().failure().isEmpty() && copies.get(2).commands.contains("FOLLOW"));

        copies.get(0).holders = "a";
        copies.get(0).commands.clear();
        copies.get(2).kill();

        await(() -> copies.get(0).commands.contains("FOLLOW"));
    }

    private void killCopies() throws IOException {
        for (FakeCopy copy : copies) {
            copy.kill();
        }
    }

    private Rows ask() {
        return lookups.getAll(List.of(query("k"))).get(0);
    }
}
