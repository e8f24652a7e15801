package almanac.engine.copy;

import almanac.engine.core.TableName;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A node's copies by name, and the versions below which it shouldn't answer. A floor outlasts its copy, and passes to the
 * next. Any thread may get a copy or go through all; the rest is for tasks only.
 */
final class HeldCopies {
    private static final int MAX_FLOORS = 20_000;

    private final Map<TableName, Copy> copies = new ConcurrentHashMap<>();
    /** For tables without a copy here, the newest version that this node has answered with. The oldest entry goes first. */
    private final SequencedMap<TableName, Long> floors = new LinkedHashMap<>();

    @Nullable
    Copy get(TableName name) {
        return copies.get(name);
    }

    Collection<Copy> all() {
        return copies.values();
    }

    Copy getOrMake(TableName name) {
        return copies.computeIfAbsent(name, _ -> {
            Copy copy = new Copy(name);
            copy.relayedVersion = floors.getOrDefault(name, 0L);
            return copy;
        });
    }

    void remove(Copy copy) {
        copies.remove(copy.name);
        noteAnswered(copy.name, copy.relayedVersion);
    }

    /** For one that stays on this node, at a version no lower than any that it has answered with. */
    void forget(Copy copy) {
        copies.remove(copy.name);
    }

    long floor(TableName name) {
        Copy copy = copies.get(name);
        return copy != null ? copy.floor() : floors.getOrDefault(name, 0L);
    }

    void noteAnswered(TableName name, long version) {
        Copy copy = copies.get(name);
        if (copy != null) {
            copy.relayedVersion = Math.max(copy.relayedVersion, version);
            return;
        }
        floors.putLast(name, Math.max(floor(name), version));
        if (floors.size() > MAX_FLOORS) {
            floors.pollFirstEntry();
        }
    }
}
