package almanac.engine.catalog;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Whose map this is. Every running cluster has this record, under the empty name.
 *
 * @param cluster random, and kept by a recovery
 * @param line random, and new after each recovery
 * @param eras the line's latest cold starts, oldest first. A history can fork only at one of them
 */
public record Identity(String cluster, String line, List<Era> eras) {
    public static final Family<Identity> FAMILY = Family.of("identity", Identity.class);

    private static final int ERAS_KEPT = 100;

    /**
     * @param id random, since two forks may reach the same number
     * @param after the last revision that it took over from the era before
     * @param forced whether the operator agreed to lose what came after that
     */
    public record Era(long number, long id, long after, boolean forced) {}

    /** A new line of history: of that cluster, or with null of a new one. Its first cold start gives it an era. */
    public static Identity newLine(@Nullable String cluster, LongSupplier random) {
        return new Identity(
                cluster == null ? Ids.text(random.getAsLong()) : cluster, Ids.text(random.getAsLong()), List.of());
    }

    /** The id of its present era, or 0 for a map that has none. */
    public static long eraOf(@Nullable Identity identity) {
        return identity == null || identity.eras.isEmpty()
                ? 0
                : identity.eras.getLast().id();
    }

    public Identity then(Era next) {
        Stream<Era> kept = eras.stream().skip(Math.max(0, eras.size() + 1 - ERAS_KEPT));
        return new Identity(cluster, line, Stream.concat(kept, Stream.of(next)).toList());
    }

    /** Whether that era is too long ago for this record to tell if it was one of its own. */
    public boolean hasForgotten(Era era) {
        return eras.size() == ERAS_KEPT && era.number() < eras.getFirst().number();
    }

    public boolean isOfLine(Identity other) {
        return cluster.equals(other.cluster) && line.equals(other.line);
    }
}
