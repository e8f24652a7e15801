package almanac.engine.rebase;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.core.ErrorCode;
import almanac.format.cells.Cells;
import almanac.format.cells.InertCells;
import almanac.format.cells.IpPrefixes;
import almanac.format.cells.KeyKind;
import almanac.format.cells.Keys;
import almanac.format.cells.Schema;
import almanac.format.view.TableView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads an export that comes back without the apostrophes that it got for a spreadsheet, or the lengths that its addresses got.
 * Those are no changes of its user's.
 * Keys get apostrophes too, so a row of the version may be in the file under another key. Any thread.
 *
 * @param version what was exported
 * @param file has the same columns and key
 */
record GuardedRows(TableView version, TableView file) {
    private static final int MOST_SPELLINGS = 64;

    /** Whether a key that only the file has stands for one that only the version has. */
    boolean standsForAnother(byte[] key) {
        byte[] exported = exportedKey(key);
        return exported != null && Arrays.equals(key, returnedKey(exported));
    }

    /** The file's row as its user meant it, given the version's and the one that the file has under the same key. */
    byte @Nullable [] meant(byte[] key, byte[] exported, byte @Nullable [] returned) {
        byte[] row = returned != null ? returned : underGuardedKey(key);
        if (row == null) {
            return null;
        }
        List<String> exportedNames = version.schema().cellNames();
        List<String> names = file.schema().cellNames();
        List<String> was = Cells.decode(exported);
        List<String> cells = new ArrayList<>(Cells.decode(row));
        KeyKind kind = file.schema().kind();
        for (int cell = 0; cell < cells.size(); cell++) {
            String name = names.get(cell);
            String old = was.get(names.equals(exportedNames) ? cell : Schema.indexOf(exportedNames, name));
            boolean isRange = file.schema().match() == KeyKind.Match.CIDR
                    && file.schema().key().contains(name);
            if (InertCells.standsFor(cells.get(cell), old, runsOn(name))
                    || (isRange && cells.get(cell).equals(IpPrefixes.withLength(old)))) {
                cells.set(cell, old);
            } else if (returned == null && kind != null && kind.columns().contains(cell)) {
                cells.set(cell, InertCells.bare(cells.get(cell)));
            }
        }
        return Cells.encode(cells);
    }

    /** Refuses to take a row for deleted if the file has a key that may stand for it, but also for another. */
    private byte @Nullable [] underGuardedKey(byte[] key) {
        byte[] returned = returnedKey(key);
        if (returned != null && Arrays.equals(key, exportedKey(returned))) {
            return rowOf(file, returned);
        }
        byte[] shared = firstSpelling(key, other -> rowOf(file, other) != null, GuardedRows::returnedSpellings);
        if (shared != null) {
            String text = new String(shared, UTF_8);
            throw ErrorCode.DUPLICATE_KEY
                    .because("The key \"" + text
                            + "\" may stand for two rows, since an export for a spreadsheet writes \""
                            + new String(key, UTF_8)
                            + "\" like that too. Start from an exact export and keep both rows."
                            + " To remove one, delete it in the table.")
                    .with("key", text);
        }
        return null;
    }

    /** The first key that only the file has, and that is this one with some of the export's apostrophes. */
    private byte @Nullable [] returnedKey(byte[] exported) {
        return firstSpelling(exported, onlyIn(file, version), GuardedRows::returnedSpellings);
    }

    private static Stream<String> returnedSpellings(String cell, boolean runsOn) {
        return InertCells.partlyBare(InertCells.of(cell, runsOn)).reversed().stream()
                .filter(text -> InertCells.standsFor(text, cell, runsOn));
    }

    /** The first key that only the version has, and that may have come back as this one. */
    private byte @Nullable [] exportedKey(byte[] returned) {
        return firstSpelling(
                returned,
                onlyIn(version, file),
                (text, runsOn) ->
                        InertCells.partlyBare(text).stream().filter(cell -> InertCells.standsFor(text, cell, runsOn)));
    }

    private static Predicate<byte[]> onlyIn(TableView having, TableView lacking) {
        return key -> rowOf(having, key) != null && rowOf(lacking, key) == null;
    }

    /** The spellings get each of the key's cells, and whether it runs on. */
    private byte @Nullable [] firstSpelling(
            byte[] key, Predicate<byte[]> wanted, BiFunction<String, Boolean, Stream<String>> spellings) {
        KeyKind kind = version.schema().kind();
        List<String> names = version.schema().key();
        String text = new String(key, UTF_8);
        List<String> cells = kind == null ? List.of(text) : kind.cellsOf(text);
        List<List<String>> keys = List.of(List.of());
        for (int at = 0; at < cells.size(); at++) {
            List<String> own =
                    spellings.apply(cells.get(at), runsOn(names.get(at))).toList();
            keys = keys.stream()
                    .flatMap(start -> own.stream()
                            .map(cell -> Stream.concat(start.stream(), Stream.of(cell))
                                    .toList()))
                    .limit(MOST_SPELLINGS)
                    .toList();
        }
        for (List<String> spelled : keys) {
            byte[] other = kind == null ? spelled.getFirst().getBytes(UTF_8) : kind.stored(spelled);
            if (other != null && !spelled.equals(cells) && wanted.test(other)) {
                return other;
            }
        }
        return null;
    }

    private boolean runsOn(String column) {
        List<String> columns = version.schema().columns();
        return columns.size() > 1 && Schema.indexOf(columns.subList(0, 1), column) == 0;
    }

    private static byte @Nullable [] rowOf(TableView view, byte[] key) {
        return view.projection()
                .shownIfAny(view.lookupFirst(Keys.of(1, _ -> key), Integer.MAX_VALUE)
                        .stored(0));
    }
}
