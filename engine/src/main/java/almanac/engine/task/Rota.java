package almanac.engine.task;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** A queue whose items have paths, such as a tenant, a connection and a name. At each step of the paths, the branches take turns. */
public final class Rota<T> {
    private final SequencedMap<Object, Rota<T>> branches = new LinkedHashMap<>();
    private @Nullable T item;

    public boolean isEmpty() {
        return item == null && branches.isEmpty();
    }

    public void put(List<Object> path, T added) {
        Rota<T> at = this;
        for (Object step : path) {
            at = at.branches.computeIfAbsent(step, _ -> new Rota<>());
        }
        at.item = added;
    }

    public void remove(List<Object> path) {
        if (path.isEmpty()) {
            item = null;
        } else {
            branches.computeIfPresent(path.getFirst(), (_, branch) -> {
                branch.remove(path.subList(1, path.size()));
                return branch.isEmpty() ? null : branch;
            });
        }
    }

    /** Takes the item whose turn it is. There must be one. */
    public T next() {
        T own = item;
        if (own != null) {
            item = null;
            return own;
        }
        Map.Entry<Object, Rota<T>> first = requireNonNull(branches.pollFirstEntry());
        T next = first.getValue().next();
        if (!first.getValue().isEmpty()) {
            branches.put(first.getKey(), first.getValue());
        }
        return next;
    }
}
