package almanac.engine.simulation;

import almanac.engine.protocol.UploadResult;
import almanac.format.cells.ColumnChange;
import almanac.format.cells.Rename;
import java.util.ArrayList;
import java.util.List;

/** Draws changes of a table's columns, and undos of earlier ones. */
final class ColumnChanger {
    private final Dice dice;
    private final List<UploadResult> committed = new ArrayList<>();

    ColumnChanger(Dice dice) {
        this.dice = dice;
    }

    void note(UploadResult result) {
        committed.add(result);
    }

    Intent next(Model table) {
        if (committed.isEmpty() || dice.chance(0.6)) {
            return new Intent.ChangeColumns(anyChange(dice, table.key(), List.copyOf(table.columns())));
        }
        UploadResult undone = committed.get(committed.size() - (int) dice.spread(Math.min(4, committed.size()) + 1L));
        return new Intent.UndoColumns(undone.version(), undone.upload());
    }

    /** Mostly one that fits. A new column often takes a name that another has had, and two may swap theirs. */
    static ColumnChange anyChange(Dice dice, String key, List<String> columns) {
        List<String> free = Workload.COLUMNS.stream()
                .filter(name -> !columns.contains(name) || dice.chance(0.05))
                .toList();
        String own = columns.isEmpty() || dice.chance(0.05) ? dice.among(Workload.COLUMNS) : dice.among(columns);
        String other = dice.among(
                Workload.COLUMNS.stream().filter(name -> !name.equals(own)).toList());
        List<String> none = List.of();
        return switch (free.isEmpty() ? 3 + dice.below(7) : dice.below(10)) {
            case 0, 1, 2 -> ColumnChange.adding(List.of(dice.among(free)));
            case 3, 4, 5 -> new ColumnChange(none, List.of(own), List.of());
            case 6 -> new ColumnChange(List.of(own), List.of(own), List.of());
            case 7 -> new ColumnChange(List.of(own), none, List.of(new Rename(own, other)));
            default -> {
                if (key != null && dice.chance(0.2)) {
                    yield new ColumnChange(none, none, List.of(new Rename(key, key.equals("id") ? "sku" : "id")));
                }
                yield new ColumnChange(
                        none,
                        none,
                        columns.contains(other)
                                ? List.of(new Rename(own, other), new Rename(other, own))
                                : List.of(new Rename(own, other)));
            }
        };
    }
}
