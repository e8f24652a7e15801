package almanac.engine.copy;

import almanac.engine.catalog.Catalog;
import almanac.engine.core.Settings;
import almanac.engine.core.TableName;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A node's copies by name. A floor outlasts its copy, and passes to the next. Any thread may get a copy or go through all; the rest is
 * for tasks only.
 */
final class HeldCopies {
    private final Map<TableName, Copy> copies = new ConcurrentHashMap<>();
    final Floors floors;
    final Heads heads;
    final KeyCounts counts;

    HeldCopies(Catalog catalog, Settings settings, FloorNotes notes) {
        floors = new Floors(catalog, settings, copies::get, notes);
        counts = new KeyCounts(catalog);
        heads = new Heads(settings.seed());
    }

    @Nullable
    Copy get(TableName name) {
        return copies.get(name);
    }

    Collection<Copy> all() {
        return copies.values();
    }

    Copy getOrMake(TableName name) {
        Copy copy = copies.get(name);
        if (copy == null) {
            copy = new Copy(name, this);
            copy.noteRelayed(floors.versionOf(name));
            copies.put(name, copy);
        }
        return copy;
    }

    void remove(Copy copy) {
        forget(copy);
        floors.noteOwn(copy.name, copy.relayedVersion());
    }

    /** For one that becomes a {@link Dormancy.Sleeper}, which keeps its floor. */
    void forget(Copy copy) {
        if (copies.remove(copy.name, copy)) {
            counts.retire(copy);
        }
    }
}
