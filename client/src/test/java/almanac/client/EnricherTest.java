package almanac.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An enricher's lookups over the network. Every table has a row for any key but "absent", with the columns key and node. */
class EnricherTest extends FakeCluster {
    private record Event(String tenant, String sku) {}

    private static final EnrichmentPlan<Event> PLAN = EnrichmentPlan.byTenant(Event::tenant)
            .lookUp("prices", Event::sku)
            .thenLookUp("hosts", event -> event.value("prices", "key"));

    @Test
    void eventsKeepTheirOrderAndShareAQueryForEachTable() {
        List<Event> events = IntStream.range(0, 200)
                .mapToObj(number -> new Event("acme", number % 2 == 0 ? "k" + number : "absent"))
                .toList();

        List<Enriched<Event>> enriched = enricher(PLAN).enrichAll(events);

        assertThat(enriched).extracting(Enriched::event).isEqualTo(events);
        for (Enriched<Event> each : enriched) {
            String key =
                    each.event().sku().equals("absent") ? null : each.event().sku();
            assertThat(each.value("hosts", "key")).isEqualTo(key);
            assertThat(each.answer("prices").value(0, "key")).isEqualTo(key);
            assertThat(each.version("hosts")).isEqualTo(key == null ? 0 : 1);
            assertThat(each.value("prices", "no such column")).isNull();
            assertThat(each.failure()).isEmpty();
        }
        assertThat(copies.stream().flatMap(copy -> copy.lookups.stream())).hasSize(2);
    }

    @Test
    void batchLargerThanTheClientsBoundIsAnswered() {
        lookups = almanac.openLookups(PATIENT.withMaxPendingKeys(10_000));
        List<Event> events = IntStream.range(0, 30_000)
                .mapToObj(number -> new Event("acme", "k" + number))
                .toList();

        assertThat(lookups.enricher(PLAN).enrichAll(events))
                .allMatch(each -> each.event().sku().equals(each.value("hosts", "key")));
    }

    @Test
    void failureIsNeverTakenForAMissingRowAndCostsOtherTenantsNothing() {
        copies.forEach(copy -> copy.errorsByTable.put("closed/prices", "FORBIDDEN This token may not read it."));

        List<Enriched<Event>> enriched = enricher(PLAN)
                .enrichAll(List.of(
                        new Event("closed", "k"), new Event(null, "k"), new Event("a/b", "k"), new Event("acme", "k")));

        assertThat(enriched)
                .extracting(each -> each.answer("hosts")
                        .failure()
                        .map(AlmanacClientException::code)
                        .orElse(""))
                .containsExactly("forbidden", "invalid_request", "invalid_request", "");
        assertThat(enriched.get(0).failure()).isPresent();
        assertThatThrownBy(() -> enriched.get(0).value("hosts", "key")).isInstanceOf(RefusedException.class);
        assertThatThrownBy(() -> enriched.get(0).row("prices")).isInstanceOf(RefusedException.class);
        assertThatThrownBy(() -> enriched.get(0).version("prices")).isInstanceOf(RefusedException.class);
    }

    @Test
    void sharedTableNeedsNoTenantAndMayBeAskedTwice() {
        Enriched<Event> enriched = enricher(EnrichmentPlan.byTenant(Event::tenant)
                        .lookUp("acme/prices", Event::sku)
                        .lookUp("fixed", "acme/prices", event -> "jug"))
                .enrich(new Event(null, "mug"));

        assertThat(Arrays.asList(enriched.value("acme/prices", "key"), enriched.value("fixed", "key")))
                .containsExactly("mug", "jug");
    }

    @Test
    void mistakesInAPlanAreNamed() {
        Event event = new Event("acme", "k");
        assertThatThrownBy(() -> PLAN.lookUp("prices", Event::sku)).hasMessageContaining("'prices' already");
        assertThatThrownBy(() -> enricher(PLAN).enrich(event).value("price", "key"))
                .hasMessageContaining("no lookup named 'price'");
        assertThatThrownBy(() -> enricher(PLAN.thenLookUp("teams", each -> each.value("teams", "key")))
                        .enrich(event))
                .hasMessageContaining("'teams' must come earlier");
    }

    @Test
    void shortSilenceOfAllNodesFailsNoEvent() {
        lookups = almanac.openLookups(HEDGING.withLocalBytes(1));
        copies.forEach(FakeCopy::freeze);
        http.close();

        CompletableFuture<List<Enriched<Event>>> enriched =
                lookups.enricher(PLAN).enrichAllAsync(List.of(new Event("acme", "k")));
        await(lookups::isInOutage);
        copies.forEach(FakeCopy::revive);

        assertThat(enriched.join().get(0).value("hosts", "key")).isEqualTo("k");
    }

    @Test
    void outagePastTheDeadlineHoldsUpNoLaterEvent() throws IOException {
        lookups = almanac.openLookups(
                LookupOptions.DEFAULT.withDeadline(Duration.ofMillis(300)).withLocalBytes(1));
        for (FakeCopy copy : copies) {
            copy.kill();
        }
        http.close();
        Enricher<Event> enricher = lookups.enricher(PLAN);

        await(() -> {
            assertThat(enricher.enrich(new Event("acme", "k")).failure()).isPresent();
            return !lookups.isWorthWaiting(System.nanoTime());
        });
    }

    /** These copies can't be followed, so the table from the folder stays stale. */
    @Test
    void staleTableGoesOnAnsweringJustAfterAnOutage(@TempDir Path folder) throws IOException {
        saveEmptyPrices(folder);
        lookups = almanac.openLookups(LookupOptions.LOCAL.withLocalFolder(folder));
        await(() -> {
            lookups.getAll(List.of(query("acme/hosts", "k")));
            return !copies.get(2).lookups.isEmpty();
        });
        http.close();
        Enricher<Event> enricher = lookups.enricher(PLAN);

        for (long outageMillis = 50; ; outageMillis *= 2) {
            copies.forEach(FakeCopy::freeze);
            await(() -> lookups.getAll(List.of(query("acme/hosts", "k")))
                            .get(0)
                            .failure()
                            .isPresent()
                    && lookups.isInOutage());
            LockSupport.parkNanos(outageMillis * 1_000_000);
            copies.forEach(FakeCopy::revive);
            await(() -> !lookups.isInOutage());

            Rows rows = enricher.enrich(new Event("acme", "absent")).answer("prices");

            // Otherwise this machine has been slower than the outage was long.
            if (lookups.isOutOrRecovering()) {
                assertThat(List.of(rows.local(), rows.stale())).containsOnly(true);
                return;
            }
        }
    }

    private static void saveEmptyPrices(Path folder) throws IOException {
        LocalShape shape = LocalShape.of(List.of("key", "node"), Match.EXACT, List.of(0));
        FolderFiles files = new FolderFiles(folder, "secret");
        files.writeTable(PRICES, "cluster", ImageBuilder.ofWhole(shape, 0).build(1, shape), null, () -> true);
        var saved = new FolderFiles.SavedTable(PRICES, 1, System.currentTimeMillis());
        files.writeIndex(
                new FolderFiles.Index("cluster", LocalClock.FOREVER, List.of(saved), List.of()),
                FolderFiles.Names.NONE);
    }

    private Enricher<Event> enricher(EnrichmentPlan<Event> plan) {
        return almanac.openLookups(PATIENT).enricher(plan);
    }
}
