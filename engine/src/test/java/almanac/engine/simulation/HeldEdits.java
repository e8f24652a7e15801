package almanac.engine.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.Engine;
import almanac.engine.core.Page;
import almanac.engine.core.TableName;
import almanac.engine.history.Reads;
import almanac.format.cells.Schema;
import almanac.reference.Edited;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** Reads a table's held edits, and compares them with the model's. */
final class HeldEdits {
    private HeldEdits() {}

    static List<Reads.HeldEdit> read(Engine engine, TableName table, boolean onlyClashes, int limit) {
        List<Reads.HeldEdit> all = new ArrayList<>();
        String cursor = null;
        do {
            String from = cursor;
            Page<Reads.HeldEdit> page = Readers.charged(
                    engine, charge -> engine.reads().heldEdits(table, onlyClashes, from, limit, charge));
            all.addAll(page.items());
            cursor = page.next();
        } while (cursor != null);
        return all;
    }

    /** The listing names no version, so it may be of any since the step at which it was asked for. */
    static void check(Ledger ledger, int firstStep, boolean onlyClashes, List<Reads.HeldEdit> listed) {
        List<List<String>> differences = ledger.since(firstStep)
                .map(table -> differences(ledger, firstStep, table, onlyClashes, listed))
                .toList();
        assertThat(Collections.min(differences, Comparator.comparingInt(List::size)))
                .as("what is wrong with the held edits of %s", ledger.name)
                .isEmpty();
    }

    private static List<String> differences(
            Ledger ledger, int firstStep, Model table, boolean onlyClashes, List<Reads.HeldEdit> listed) {
        Map<String, Edited> missing = new TreeMap<>(table.edited());
        missing.entrySet()
                .removeIf(held -> !held.getValue().isListed(table.file().get(held.getKey()))
                        || (onlyClashes && !held.getValue().clashes()));
        List<String> differences = new ArrayList<>();
        for (Reads.HeldEdit edit : listed) {
            Edited expected = missing.remove(edit.key());
            if (expected == null
                    || !matches(table, edit, expected)
                    || !hasFileRow(ledger, firstStep, table, edit)
                    || !ledger.lastEdits.allows(table, edit, ledger.lastPurged().version() >= edit.version())) {
                differences.add(edit + " at version " + table.version() + story(ledger, table, edit.key()));
            }
        }
        missing.keySet()
                .forEach(key ->
                        differences.add("no " + key + " at version " + table.version() + story(ledger, table, key)));
        return differences;
    }

    /** The last uploads that met the key, and how it stands. */
    private static String story(Ledger ledger, Model table, String key) {
        List<String> lines = LongStream.rangeClosed(1, table.version())
                .filter(version -> ledger.stepOf(version).replaced() != null)
                .mapToObj(version -> "\nAt version " + version + ", "
                        + ledger.stepOf(version).replaced().explain(key))
                .toList();
        return String.join("", lines.subList(Math.max(0, lines.size() - 4), lines.size())) + "\nNow it is "
                + table.edited().get(key);
    }

    /** A purge between two pages takes rows out of the file, under the same version. */
    private static boolean hasFileRow(Ledger ledger, int firstStep, Model table, Reads.HeldEdit edit) {
        return ledger.since(firstStep)
                .filter(state -> state.version() == table.version())
                .anyMatch(state -> Objects.equals(
                        Model.fold(edit.fileRow()),
                        state.withKey(edit.key(), state.file().get(edit.key()))));
    }

    private static boolean matches(Model table, Reads.HeldEdit edit, Edited expected) {
        return Objects.equals(Model.fold(edit.row()), table.withKey(edit.key(), expected.row()))
                && edit.columns().stream().map(Schema::fold).sorted().toList().equals(List.copyOf(expected.columns()))
                && edit.clash() == expected.clashes()
                && edit.version() == expected.editedAt();
    }
}
