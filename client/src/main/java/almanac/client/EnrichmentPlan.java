package almanac.client;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The lookups that an {@link Enricher} makes for each event. Immutable, and serializable if its functions are.
 *
 * <pre>{@code
 * EnrichmentPlan<Event> plan = EnrichmentPlan.byTenant(Event::tenant)
 *         .lookUp("hosts", Event::host)
 *         .lookUp("source", "shared/networks", Event::sourceAddress)
 *         .thenLookUp("teams", event -> event.value("hosts", "team"));
 * }</pre>
 *
 * <p>A table is the event's tenant's, unless it is written {@code tenant/table}. Each lookup has a name by which {@link Enriched} gives
 * its answer, and that is the table as it is written unless you give another.
 */
public final class EnrichmentPlan<E> implements Serializable {
    private static final long serialVersionUID = 1;

    /** Reads a tenant or a key. It may run on a network thread, so it must not block. A null key finds no row, and asks no table. */
    @FunctionalInterface
    public interface Field<T> extends Serializable {
        @Nullable
        String of(T event);
    }

    /**
     * @param tenant null for the event's
     * @param round those of one round are made together, once the earlier ones have their answers
     */
    record Step<E>(String name, @Nullable String tenant, String table, int round, Field<Enriched<E>> key)
            implements Serializable {}

    final Field<E> tenant;

    /** In the order of their rounds. */
    final List<Step<E>> steps;

    private EnrichmentPlan(Field<E> tenant, List<Step<E>> steps) {
        this.tenant = tenant;
        this.steps = steps;
    }

    /** A plan with no lookups yet, for events that name their tenant. */
    public static <E> EnrichmentPlan<E> byTenant(Field<E> tenant) {
        return new EnrichmentPlan<>(tenant, List.of());
    }

    /** Adds a lookup whose key is in the event. All such lookups are made together. */
    public EnrichmentPlan<E> lookUp(String table, Field<? super E> key) {
        return lookUp(table, table, key);
    }

    public EnrichmentPlan<E> lookUp(String name, String table, Field<? super E> key) {
        return with(name, table, 0, enriched -> key.of(enriched.event()));
    }

    /**
     * Adds a lookup whose key may come from the answers of the lookups before it. If it reads one that failed, it fails in the same way.
     * Where tables aren't local, each such lookup adds a round trip to a batch.
     */
    public EnrichmentPlan<E> thenLookUp(String table, Field<Enriched<E>> key) {
        return thenLookUp(table, table, key);
    }

    public EnrichmentPlan<E> thenLookUp(String name, String table, Field<Enriched<E>> key) {
        return with(
                name, table, steps.isEmpty() ? 1 : steps.get(steps.size() - 1).round() + 1, key);
    }

    private EnrichmentPlan<E> with(String name, String table, int round, Field<Enriched<E>> key) {
        if (steps.stream().anyMatch(step -> step.name().equals(name))) {
            throw new IllegalArgumentException(
                    "The plan has a lookup named '" + name + "' already. Give this one a name of its own.");
        }
        if (table.isEmpty()) {
            throw new IllegalArgumentException("The lookup '" + name + "' names no table.");
        }
        TableName full = table.contains("/") ? TableName.parse(table) : null;
        List<Step<E>> more = new ArrayList<>(steps);
        more.add(
                full == null
                        ? new Step<>(name, null, table, round, key)
                        : new Step<>(name, full.tenant(), full.table(), round, key));
        more.sort(Comparator.comparingInt(Step::round));
        return new EnrichmentPlan<>(tenant, List.copyOf(more));
    }
}
