package almanac.client;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.client.FakeHttpNode.Answer;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lookup over HTTP that is slow, and whose repeat is one too many for the tenant's quota. */
class RepeatedBatchTest extends FakeCluster {
    private static final String OVER_QUOTA =
            "{'error': {'code': 'too_many_requests', 'message': 'Its keys_per_second are used up.'}}";

    private final AtomicInteger posts = new AtomicInteger();
    private volatile Answer toRepeats;

    @Override
    Answer answer(FakeHttpNode.Request request) {
        if (request.method().equals("GET")) {
            return super.answer(request);
        }
        if (posts.incrementAndGet() > 1) {
            return toRepeats;
        }
        await(() -> posts.get() > 1);
        // The repeat's answer should come first. If it doesn't, the lookup succeeds all the same.
        LockSupport.parkNanos(500_000_000);
        return Answer.ok("{'results': [{'version': 5, 'stale': false, 'rows': [{'k': 'v'}]}]}");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void firstAttemptStillAnswers(boolean isWholeBatchRefused) throws IOException {
        toRepeats = isWholeBatchRefused
                ? new Answer(429, OVER_QUOTA.replace('\'', '"'), Map.of())
                : Answer.ok("{'results': [" + OVER_QUOTA + "]}");
        for (FakeCopy copy : copies) {
            copy.kill();
        }
        lookups = almanac.openLookups(HEDGING);
        assertThat(lookups.get(PRICES, "k").value(0, "k")).isEqualTo("v");
    }
}
