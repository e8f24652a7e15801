package almanac.engine.catalog;

import static java.util.Objects.requireNonNull;

import almanac.engine.port.PointerStore;
import org.jspecify.annotations.Nullable;

/** A record as the mirror has it. An absent one has generation 0. */
public record Versioned<T>(
        Family<T> family,
        String name,
        long generation,
        @Nullable T value) {
    public String key() {
        return family.key(name);
    }

    /** Only for a record that is there. */
    public T get() {
        return requireNonNull(value);
    }

    /** The condition that the record is still as it is here. */
    public PointerStore.Condition unchanged() {
        return new PointerStore.Condition(key(), generation);
    }
}
