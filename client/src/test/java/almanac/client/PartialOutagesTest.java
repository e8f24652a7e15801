package almanac.client;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.client.FakeHttpNode.Answer;
import almanac.reference.KnownBug;
import almanac.reference.Soon;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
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
    @KnownBug("user4-1")
    void onlyTheFirstLookupThatNoNodeCanAnswerWaitsForItsDeadline() {
        Duration deadline = Duration.ofSeconds(1);
        copies.forEach(copy -> copy.error = "UNAVAILABLE");
        lookups = almanac.openLookups(LOCAL.withDeadline(deadline));
        timeOfARefusal();

        assertThat(timeOfARefusal()).as("the next lookup's wait").isLessThan(deadline);
    }

    /** Not of one that was cut short since this process stood still, and took that for an outage. */
    private Duration timeOfARefusal() {
        while (true) {
            await(() -> !lookups.isInOutage());
            long startNanos = System.nanoTime();
            if (!ask().problem().message().startsWith("No node answers")) {
                return Duration.ofNanos(System.nanoTime() - startNanos);
            }
        }
    }

    @Test
    @KnownBug("test-clients-1")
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
    @KnownBug("test-clients-2")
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

    private void killCopies() throws IOException {
        for (FakeCopy copy : copies) {
            copy.kill();
        }
    }

    private Rows ask() {
        return lookups.getAll(List.of(query("k"))).get(0);
    }
}
