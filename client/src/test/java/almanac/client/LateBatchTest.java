package almanac.client;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.client.FakeHttpNode.Answer;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Lookups over HTTP, of which each one's first request meets a frozen node. */
class LateBatchTest extends FakeCluster {
    private static final Pattern TABLE = Pattern.compile("t\\d+-\\d+");

    private final Set<String> asked = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean retriedTogether = new AtomicBoolean();

    @Override
    Answer answer(FakeHttpNode.Request request) {
        if (request.method().equals("GET")) {
            return super.answer(request);
        }
        List<String> tables =
                TABLE.matcher(request.body()).results().map(MatchResult::group).toList();
        if (Collections.disjoint(asked, tables)) {
            asked.addAll(tables);
            return Answer.STALL;
        }
        if (tables.size() > 1) {
            retriedTogether.set(true);
        }
        return Answer.error(404, "table_not_found");
    }

    @Test
    void lateBatchIsFirstSentAgainWithoutBeingSplitByTable() throws IOException {
        for (FakeCopy copy : copies) {
            copy.kill();
        }
        // With such patience, no batch is repeated before it is late.
        lookups = almanac.openLookups(LookupOptions.DEFAULT.withThreads(1).withPatience(Duration.ofSeconds(1)));
        // On a busy machine, a round may reach its deadline before any retry.
        for (int round = 0; round < 10 && !retriedTogether.get(); round++) {
            String prefix = "acme/t" + round + "-";
            CompletableFuture.allOf(IntStream.range(0, 100)
                            .mapToObj(table -> lookups.getAsync(query(prefix + table, "k")))
                            .toArray(CompletableFuture<?>[]::new))
                    .exceptionally(refused -> null)
                    .join();
        }
        assertThat(retriedTogether).isTrue();
    }

    @Test
    void batchesAtAFrozenNodeKeepNoLookupFromBeingSent() throws IOException {
        for (FakeCopy copy : copies) {
            copy.kill();
        }
        lookups = almanac.openLookups(HEDGING.withThreads(1));
        for (int table = 0; table < 8; table++) {
            String name = "t0-" + table;
            var unused = lookups.getAsync(query("acme/" + name, "k"));
            await(() -> asked.contains(name));
        }
        // The node that is well answers for a table that it has been asked for.
        assertThat(lookups.getAsync(query("acme/t0-0", "k")).handle((rows, refused) -> true))
                .succeedsWithin(Duration.ofSeconds(1));
    }
}
