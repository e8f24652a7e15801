package almanac.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One tenant, table, key or zone costs the others nothing. */
class EnrichmentTest extends FakeCluster {
    private static final String OVER_QUOTA = "TOO_MANY_REQUESTS Tenant loud is past its keys_per_second of 5.";

    private void refuse(String table, String error) {
        copies.forEach(copy -> copy.errorsByTable.put(table, error));
    }

    @Test
    void tenantOverItsQuotaFailsWithoutWaitingAndMostlyUnsent() {
        placement.put("loud/hosts", List.of("a", "b"));
        refuse("loud/hosts", OVER_QUOTA);
        lookups = almanac.openLookups(PATIENT);

        // The deadline is ten minutes.
        for (int i = 0; i < 2000; i++) {
            assertThatThrownBy(() -> lookups.get(query("loud/hosts", "k")))
                    .isInstanceOf(UnavailableException.class)
                    .hasMessageContaining("keys_per_second");
        }
        assertThat(copies.stream().mapToInt(copy -> copy.lookups.size()).sum()).isLessThan(2000);
        assertThat(lookups.get(PRICES, "k").found(0)).isTrue();

        copies.get(1).errorsByTable.clear();
        await(() -> lookups.getAll(List.of(query("loud/hosts", "k")))
                .get(0)
                .failure()
                .isEmpty());
    }

    @Test
    void busyNodesAreWaitedFor() {
        refuse(
                "acme/prices",
                "TOO_MANY_REQUESTS Node a has as much of this tenant's work in hand as its share allows.");
        lookups = almanac.openLookups(PATIENT);
        CompletableFuture<Rows> rows = lookups.getAsync(query("k"));
        await(() -> copies.get(0).lookups.size() > 2);
        copies.get(0).errorsByTable.clear();
        assertThat(rows.join().found(0)).isTrue();
    }

    @Test
    void tenantWhoseTableIsUnavailableLeavesRoomForOthers() {
        refuse("stuck/hosts", "UNAVAILABLE No copy can answer.");
        lookups = almanac.openLookups(HEDGING.withMaxPendingKeys(100));
        List<CompletableFuture<Rows>> stuck = Stream.generate(() -> lookups.getAsync(query("stuck/hosts", "k")))
                .limit(100)
                .toList();

        await(() -> stuck.stream()
                        .filter(CompletableFuture::isCompletedExceptionally)
                        .count()
                == 75);
        assertThat(lookups.getAll(Stream.generate(() -> query("k")).limit(75).toList()))
                .allMatch(rows -> rows.found(0));
        copies.forEach(copy -> copy.errorsByTable.clear());
        await(() -> stuck.stream().allMatch(CompletableFuture::isDone));
        assertThat(stuck)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .hasSize(75);
    }

    @Test
    void tableWhoseCopyIsDeadLeavesRoomForOthers() throws IOException {
        lookups = almanac.openLookups(HEDGING.withMaxPendingKeys(100));
        answeringCopy(PRICES);
        copies.get(2).kill();
        List<CompletableFuture<Rows>> stuck = Stream.generate(() -> lookups.getAsync(query("acme/hosts", "k")))
                .limit(100)
                .toList();

        await(() -> stuck.stream()
                        .filter(CompletableFuture::isCompletedExceptionally)
                        .count()
                == 75);
        assertThat(lookups.getAll(Stream.generate(() -> query("k")).limit(75).toList()))
                .allMatch(rows -> rows.found(0));
    }

    @Test
    void eachQueryOfManyFailsAloneAndNoFailurePassesForAMiss() {
        refuse("none/hosts", "TABLE_NOT_FOUND There is no such table. stale=1");
        refuse("loud/hosts", OVER_QUOTA);
        lookups = almanac.openLookups(PATIENT);
        List<Rows> all = lookups.getAll(List.of(
                query("none/hosts", "k"),
                query("loud/hosts", "k"),
                query("acme/prices", "x".repeat(100_000), "é".repeat(1025), "\ud83d", "k")));

        Rows missing = all.get(0);
        assertThat(missing.value(0, "node")).isNull();
        assertThat(missing.stale()).isTrue();
        assertThat(missing.failure().orElseThrow()).hasMessage("There is no such table.");
        assertThat(all.get(1).failure().orElseThrow().code()).isEqualTo("too_many_requests");
        assertThatThrownBy(() -> all.get(1).row(0)).isInstanceOf(UnavailableException.class);
        assertThat(IntStream.range(0, 4).mapToObj(all.get(2)::found)).containsExactly(false, false, false, true);
    }

    @Test
    void missingTablesAreEachAskedOfOneNodeAndNeverLookedFor() {
        lookups = almanac.openLookups(PATIENT);
        List<Query> missing = IntStream.range(0, 20)
                .mapToObj(i -> query("t" + i + "/none", "k"))
                .toList();
        missing.forEach(query -> refuse(query.table().toString(), "TABLE_NOT_FOUND No. stale=0"));
        await(() -> lookups.getAll(missing).size() == 20 && copies.stream().noneMatch(copy -> copy.lookups.isEmpty()));
        // A table that does exist is looked for, by which time the others would have been.
        lookups.get(query("acme/fresh", "k"));
        await(() -> http.requests.stream().anyMatch(request -> request.target().endsWith("fresh")));

        copies.forEach(copy -> copy.lookups.clear());
        for (int round = 0; round < 10; round++) {
            lookups.getAll(missing);
        }
        assertThat(copies.stream().flatMap(copy -> copy.lookups.stream().distinct()))
                .hasSize(20);
        assertThat(http.requests).noneMatch(request -> request.target().endsWith("none"));
    }

    @Test
    void ownZoneIsPreferredLeftWhenBehindOrLostAndReturnedTo() throws IOException {
        List<TableName> tables = IntStream.range(0, 20)
                .mapToObj(i -> new TableName("acme", "t" + i))
                .toList();
        tables.forEach(table -> placement.put(table.toString(), List.of("a", "b", "c")));
        lookups = almanac.openLookups(PATIENT.withZone("b"));
        FakeCopy own = copies.get(1);
        await(() -> tables.stream().allMatch(table -> answeringCopy(table) == own));

        copies.get(0).version = 2;
        TableName table = tables.get(0);
        assertThat(lookups.get(new Query(table, List.of("k"), 2)).value(0, "node"))
                .isEqualTo("a");
        copies.forEach(copy -> copy.version = 2);
        await(() -> answeringCopy(table) == own);

        own.kill();
        assertThat(answeringCopy(table)).isNotSameAs(own);
    }
}
