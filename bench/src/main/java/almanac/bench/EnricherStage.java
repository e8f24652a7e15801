package almanac.bench;

import static almanac.bench.EventTables.HOSTS;
import static almanac.bench.EventTables.NETS;
import static almanac.bench.EventTables.SKUS;
import static almanac.bench.EventTables.TEAMS;

import almanac.bench.EventTables.Event;
import almanac.client.Almanac;
import almanac.client.Enriched;
import almanac.client.Enricher;
import almanac.client.EnrichmentPlan;
import almanac.client.LocalStats;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The client's {@link Enricher}, with its defaults. */
final class EnricherStage implements EventStage {
    private final Enricher<Event> enricher;

    EnricherStage(Almanac almanac, EventTables tables) {
        enricher = almanac.enricher(EnrichmentPlan.byTenant(Event::tenant)
                .lookUp(HOSTS, Event::host)
                .lookUp(SKUS, Event::sku)
                .lookUp(NETS, Event::address)
                .thenLookUp(TEAMS, event -> event.value(HOSTS, "team")));
        IntStream.range(0, tables.tenants())
                .mapToObj(tenant -> enricher.lookups().keepLocal(tables.tenant(tenant)))
                .toList()
                .forEach(CompletableFuture::join);
    }

    @Override
    public void enrich(List<Event> events, Consumer<String> onWrong) {
        for (Enriched<Event> each : enricher.enrichAll(events)) {
            if (each.failure().isPresent()) {
                onWrong.accept(each.event() + " failed: " + each.failure().get());
            } else if (!each.event()
                    .isAnsweredBy(
                            each.value(HOSTS, "team"),
                            each.value(TEAMS, "oncall"),
                            each.value(NETS, "site"),
                            each.value(SKUS, "price"),
                            each.version(SKUS))) {
                onWrong.accept(each.event() + " got "
                        + EventTables.TABLES.stream().map(each::row).toList() + " at " + each.version(SKUS));
            }
        }
    }

    @Override
    public long missedKeys() {
        LocalStats stats = enricher.lookups().localStats();
        return stats.staleKeys() + stats.remoteKeys();
    }
}
