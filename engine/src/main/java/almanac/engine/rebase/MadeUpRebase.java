package almanac.engine.rebase;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.format.cells.Columns;
import almanac.format.cells.Key;
import almanac.format.cells.KeyHash;
import almanac.format.cells.Row;
import almanac.format.cells.Schema;
import almanac.format.keyed.Entry;
import almanac.format.keyed.FileSet;
import almanac.format.keyed.KeyedFileBuffer;
import almanac.format.keyed.RunBuffer;
import almanac.format.rule.Terms;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.Commit;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Snapshot;
import almanac.format.snapshot.Table;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A committer's rounds of a rebase, on a table that exists only in memory. A table's edits wait for the last round of its upload, and
 * a node's first takes tens of milliseconds longer than any later one, to link its code.
 */
public final class MadeUpRebase {
    static final TableName NAME = new TableName("made-up", "table");
    private static final Schema SCHEMA = new Schema(List.of("key", "a", "b"), 0);
    private static final KeyHash HASH = new KeyHash(0);
    private static final int ROWS = 300;

    private MadeUpRebase() {}

    /** It reads and writes nothing in the store. Tasks only. */
    public static Rebased.Counts run(Node node) {
        Base base = new Base(1, 1, Base.Live.of(Columns.of(SCHEMA), file("old")), List.of(), 1);
        Snapshot none = Snapshot.none(HASH.seed());
        Table table = edited(new Table(none.replace(null, none.commit(), base.encode(), List.of()), base), 0);
        Terms terms = new Terms(table.version(), Terms.Earlier.STAND, Terms.OnClash.EDIT, 1, 1, 1);
        Prepared work = new Prepared(
                table,
                Replacement.of(Columns.of(SCHEMA), file("new")),
                Rebased.nothing(terms, /* reportMayStop= */ true));
        CatchUp rounds = CatchUp.ofCommitter(node, NAME, MergeTerms.NONE, Long.MAX_VALUE);
        return rounds.to(edited(table, ROWS / 3), rounds.to(table, work))
                .rebased()
                .counts();
    }

    private static FileLayer file(String cell) {
        KeyedFileBuffer rows = new KeyedFileBuffer();
        keys(0, ROWS).forEach(key -> rows.add(key, Row.of(List.of(cell, "same")).encode()));
        return FileLayer.keyed(new FileSet(List.of(rows.take(0, /* filtered= */ false))), true);
    }

    /** With puts, patches and deletions of half its rows. */
    private static Table edited(Table table, int firstRow) {
        long version = table.version() + 1;
        Entry none = Entry.clear(0, SCHEMA.cellCount());
        List<Entry> entries = List.of(
                Entry.put(version, Row.of(List.of("put", "same"))),
                none.patch(version, Map.of(0, "patch".getBytes(UTF_8))),
                none.deleted(version, 0));
        RunBuffer change = new RunBuffer();
        keys(firstRow, firstRow + ROWS / 2)
                .forEach(key -> change.add(key, entries.get(Math.floorMod(key.hash(), entries.size()))));
        Commit commit = new Commit(Commit.Kind.EDIT, 0, 0, List.of(), 0, 0, change.toRun());
        return new Table(table.snapshot().edit(table.snapshot().encode(), commit), table.base());
    }

    private static List<Key> keys(int from, int to) {
        return IntStream.range(from, to)
                .mapToObj(row -> Key.of(HASH, Integer.toString(row).getBytes(UTF_8)))
                .sorted()
                .toList();
    }
}
