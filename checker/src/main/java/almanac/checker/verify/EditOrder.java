package almanac.checker.verify;

import almanac.checker.record.DataFile;
import almanac.checker.record.Request.Edit;
import almanac.checker.record.Request.Edits;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the rows that a key can end with when the writes of one version are applied in any order that they allow. */
final class EditOrder {
    private final String key;
    private final List<String> columns;
    private final List<Edits> writes;
    private final Set<State> visited = new HashSet<>();
    private final List<@Nullable Map<String, String>> results = new ArrayList<>();

    private record State(BitSet applied, @Nullable Map<String, String> row) {}

    private EditOrder(String key, List<String> columns, List<Edits> writes) {
        this.columns = columns;
        this.key = key;
        this.writes = writes;
    }

    /** Empty if a patch or a condition fails in every order. */
    static List<@Nullable Map<String, String>> results(
            String key, List<String> columns, @Nullable Map<String, String> before, List<Edits> writes) {
        EditOrder search = new EditOrder(key, columns, writes);
        search.visit(new State(new BitSet(), before));
        return search.results;
    }

    private void visit(State state) {
        if (!visited.add(state)) {
            return;
        }
        if (state.applied().cardinality() == writes.size()) {
            results.add(state.row());
        }
        for (int i = 0; i < writes.size(); i++) {
            if (!state.applied().get(i)) {
                apply(state, i);
            }
        }
    }

    private void apply(State state, int index) {
        Edits write = writes.get(index);
        Map<String, String> row = state.row();
        if (write.ifAbsent() && row != null
                || write.ifMatch() != null && !write.ifMatch().row().equals(row)) {
            return;
        }
        for (Edit edit : write.edits()) {
            if (edit.key().equals(key)) {
                if (edit.op().equals("patch") && row == null) {
                    return;
                }
                row = edited(row, edit);
            }
        }
        BitSet applied = (BitSet) state.applied().clone();
        applied.set(index);
        visit(new State(applied, row));
    }

    private @Nullable Map<String, String> edited(@Nullable Map<String, String> before, Edit edit) {
        if (edit.row() == null) {
            return null;
        }
        Map<String, String> row = new HashMap<>();
        if (edit.op().equals("patch")) {
            row.putAll(Objects.requireNonNull(before));
        } else {
            columns.forEach(column -> row.put(column, ""));
            row.put(DataFile.KEY_COLUMN, edit.key());
        }
        row.putAll(edit.row());
        return Map.copyOf(row);
    }
}
