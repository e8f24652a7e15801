import almanac.client.Enriched;
import almanac.client.EnrichmentPlan;
import java.util.List;

/** Events for a cluster that has examples/hosts.csv, as text: a number, a tenant and a host. */
final class Hosts {
    /** A tenant and a host, and what they should come out with. */
    private static final List<List<String>> KINDS = List.of(
            List.of("acme web-1", "storefront"),
            List.of("globex web-1", "null"),
            List.of("acme laptop-9", "null"),
            List.of("no/tenant db-1", "invalid_request"),
            List.of("acme db-1", "payments"));

    static final EnrichmentPlan<String> PLAN =
            EnrichmentPlan.<String>byTenant(event -> word(event, 1)).lookUp("hosts", event -> word(event, 2));

    static String event(long number) {
        return number + " " + KINDS.get((int) (number % KINDS.size())).get(0);
    }

    /** After two stages. */
    static String enriched(long number) {
        return event(number) + (" " + KINDS.get((int) (number % KINDS.size())).get(1)).repeat(2);
    }

    static String withTeam(Enriched<String> event) {
        return event.event() + " " + teamOf(event);
    }

    static String teamOf(Enriched<?> event) {
        return event.failure().isPresent() ? event.failure().get().code() : event.value("hosts", "team");
    }

    static String word(String event, int index) {
        return event.split(" ")[index];
    }

    static void require(boolean holds, String promise) {
        if (!holds) {
            throw new AssertionError(promise);
        }
    }
}
