package almanac.engine.rebase;

import almanac.engine.admit.Workspace;
import almanac.engine.core.TableName;
import almanac.engine.history.ObjectWriter;
import almanac.engine.history.RunWriter;
import almanac.engine.node.Node;
import almanac.engine.task.Tasks;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.FileSet;
import almanac.format.keyed.Run;
import almanac.format.keyed.Slice;
import almanac.format.rows.RowSet;
import almanac.format.snapshot.FileChanges;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One pass of a replace or an undo over some merged keys. It shares the partitions out, and saves their {@link MergeMeetings}. Tasks only. */
final class MergePass {
    /** They mostly wait for the copies. The workspace bounds their memory. */
    private static final int AT_ONCE = 32;

    /** A partition's keys and rows are this part of a run's file. */
    private static final int PARTITION_SHARE = 16;

    private final Node node;
    private final TableName name;
    private final Table table;
    private final Replacement replacement;
    private final @Nullable Supplier<ObjectWriter> objects;

    private Consumer<FileRef> onSaved = _ -> {};
    private FileChanges changes = FileChanges.NONE;
    private MergedRows counts = MergedRows.NONE;
    private LeftOut leftOut = LeftOut.NONE;
    private long moreRows;
    private long namedErased;
    private UnsureKeys unsure = UnsureKeys.NONE;

    /** Without {@code objects} the committer's, whose output goes into the pack. */
    MergePass(
            Node node, TableName name, Table table, Replacement replacement, @Nullable Supplier<ObjectWriter> objects) {
        this.node = node;
        this.name = name;
        this.table = table;
        this.replacement = replacement;
        this.objects = objects;
    }

    /** Tells of each file of rows as soon as it is saved, so that the copies fetch it while the others are made. */
    MergePass announcing(Consumer<FileRef> listener) {
        onSaved = listener;
        return this;
    }

    /**
     * Returns the replacement with the merges up to the table's version in it.
     *
     * @param bytes about the most that its keys and their rows have
     * @param bits of its slices
     * @param sliceBytes what the work on one slice takes of the heap
     */
    Replacement run(long bytes, int bits, long sliceBytes, BiConsumer<Slice, MergeMeetings> work) {
        int partitionBits = Math.min(bits, Slice.bitsToSplit(bytes, node.sizes().runFileBytes() / PARTITION_SHARE));
        Supplier<RunWriter> writers = () -> new RunWriter(node, objects, table.hash(), partitionBits);
        RunWriter rows = writers.get().ofDifference(true).announcing(onSaved);
        RunWriter stamps = writers.get();
        RunWriter fates = writers.get();
        RunWriter entries = writers.get();
        RunWriter notes = writers.get();
        RunWriter revived = writers.get();
        long heldBytes = heldBytes(sliceBytes, bytes >> partitionBits);
        String owner = objects == null ? name.tenant() + " (commits)" : name.tenant();
        Tasks.forEach(
                node.scheduler(),
                1 << partitionBits,
                AT_ONCE,
                partition -> node.workspace().run(owner, heldBytes, objects == null, () -> {
                    MergeMeetings met = new MergeMeetings(table, replacement);
                    new Slice(partitionBits, partition).split(bits).forEach(slice -> work.accept(slice, met));
                    add(met);
                    rows.add(partition, met.rows);
                    stamps.add(partition, met.stamps);
                    fates.add(partition, met.fates);
                    entries.add(partition, met.entries);
                    notes.add(partition, met.notes);
                    revived.add(partition, met.revived);
                }));
        MetMerges was = replacement.overlaid().merges();
        return overlaid(
                finish(rows),
                finish(entries),
                finish(notes),
                finish(revived),
                new MetMerges(
                        was.restored(),
                        Rebased.concat(was.stamps(), finish(stamps)),
                        Rebased.concat(was.report(), finish(fates)),
                        was.counts().plus(counts),
                        was.leftOut().plus(leftOut),
                        was.changes().plus(changes),
                        was.givesUp()));
    }

    /** What a partition takes of the heap. A row is written once for the file, and twice for the report. */
    static long heldBytes(long sliceBytes, long partitionBytes) {
        return sliceBytes + 3 * Workspace.PARTITION_COPIES * partitionBytes;
    }

    /** For a pass that has no key to meet. */
    Replacement none(MetMerges met) {
        return overlaid(List.of(), List.of(), List.of(), List.of(), met);
    }

    private void add(MergeMeetings met) {
        changes = changes.plus(met.changes);
        counts = counts.plus(met.counts());
        leftOut = leftOut.plus(met.leftOut());
        moreRows += met.moreRows;
        namedErased += met.namedErased;
        unsure = unsure.and(met.unsure);
    }

    private static List<Run> finish(RunWriter writer) {
        return Rebased.concat(List.of(), List.of(writer.finish()));
    }

    private Replacement overlaid(List<Run> rows, List<Run> entries, List<Run> notes, List<Run> revived, MetMerges met) {
        Overlaid before = replacement.overlaid();
        FileLayer file = replacement.file();
        FileChanges own = replacement.changes();
        FileChanges compared = replacement.compared();
        return new Replacement(
                replacement.columns(),
                new FileLayer(
                                FileSet.EMPTY,
                                RowSet.EMPTY,
                                rows,
                                file.rows() + moreRows,
                                file.endsWithLineBreak(),
                                Math.max(0, file.erasedRows() - namedErased))
                        .over(file),
                own == null ? null : own.plus(changes),
                Rebased.concat(replacement.carried(), entries),
                Rebased.concat(replacement.notes(), notes),
                replacement.presumed(),
                null,
                replacement.skipped(),
                new Overlaid(
                        table.version(),
                        before.rows() + moreRows,
                        before.differences() + rows.size(),
                        before.carried() + entries.size(),
                        before.notes() + notes.size(),
                        Rebased.concat(before.revived(), revived),
                        before.hidesChanges(),
                        before.unsure().and(unsure),
                        met),
                compared == null ? null : compared.plus(changes),
                replacement.isLastAgain());
    }
}
