package almanac.engine.clean;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Versioned;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The tables that a round of the cleaner must look at: at first all, and then those that have changed or were not {@link #settle
 * settled}. A name stays due until then, so a round that fails loses nothing. Tasks only.
 */
final class DueTables {
    private final Catalog catalog;
    private Set<String> changed = new LinkedHashSet<>();
    private Set<String> unsettled = new LinkedHashSet<>();
    private boolean hasListed;

    DueTables(Catalog catalog) {
        this.catalog = catalog;
    }

    /** For each key that changes in the mirror. */
    void note(String key) {
        if (hasListed && key.startsWith(Pointer.FAMILY.prefix())) {
            changed.add(key.substring(Pointer.FAMILY.prefix().length()));
        }
    }

    /** Their pointers at the mirror's revision. Those that have gone are absent. */
    List<Versioned<Pointer>> read() {
        if (!hasListed) {
            catalog.stream(Pointer.FAMILY, "", "").forEach(pointer -> changed.add(pointer.name()));
            hasListed = true;
        }
        // A set never gives back the room that all tables once took.
        changed.addAll(unsettled);
        unsettled = changed;
        changed = new LinkedHashSet<>();
        return unsettled.stream()
                .map(name -> catalog.read(Pointer.FAMILY, name))
                .toList();
    }

    /** Says that the pointer which was read last needs no further look. */
    void settle(String name) {
        unsettled.remove(name);
    }
}
