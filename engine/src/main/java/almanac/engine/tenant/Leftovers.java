package almanac.engine.tenant;

import almanac.format.bytes.Address;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Run;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.Table;
import java.util.List;
import java.util.Set;

/**
 * What uploads leave in the store beside their tables and the earlier files: rows that were written anew, reports, the work of uploads that
 * committed nothing, and the record of merges. {@link Quotas} bounds it.
 */
public final class Leftovers {
    /** From this level on, snapshots count them. */
    public static final int LEVEL = 7;

    /** What a dry run's outcome counts for each key that it is remembered under. Compactions copy it several times. */
    public static final int OUTCOME_BYTES = 250;

    /** The record of the keys that a table has is at most so many times its size. */
    private static final int RECORD_PER_TABLE = 3;

    private Leftovers() {}

    /** The bytes that a new base leaves to the history. The table that a whole file replaces doesn't count, wherever it is stored. */
    public static long displaced(Base before, Base after) {
        if (after.lineage().purges() != before.lineage().purges()
                || after.lineage().tenure().version()
                        != before.lineage().tenure().version()) {
            return 0;
        }
        List<FileRef> gone = without(before.files(), after.files());
        // Of the inputs of a compaction, the history keeps only what the output lacks.
        boolean isCompaction = after.version() == before.version() && after.foldedAt() <= before.foldedAt();
        return Math.max(0, bytesOf(gone) - (isCompaction ? bytesOf(without(after.files(), before.files())) : 0));
    }

    /**
     * What a whole file displaces of the table's file, and that stays for the history's length however many files follow: a small
     * one, which lies in a pack, and differences. It refuses nothing: see {@link Quotas#mayLinger}.
     */
    public static long lingering(Base before, Base after) {
        if (after.lineage().purges() != before.lineage().purges()
                || after.lineage().tenure().version()
                        == before.lineage().tenure().version()) {
            return 0;
        }
        return bytesOf(without(before.file().files(), after.file().files()).stream()
                .filter(file ->
                        !(file.address() instanceof Address.Stored object && object.kind() == Address.Kind.BASE))
                .toList());
    }

    /** Those that the history still has, and the record of the keys that merges have added and removed again. */
    static long of(Table table, long expiredBefore) {
        long recordBytes = Run.bytes(table.lineage().trail().runs())
                + Run.bytes(table.lineage().standing().runs());
        return table.snapshot().historyBytes().keptLeftovers(expiredBefore)
                + Math.max(0, recordBytes - RECORD_PER_TABLE * table.bytes());
    }

    private static List<FileRef> without(List<FileRef> files, List<FileRef> others) {
        Set<FileRef> known = Set.copyOf(others);
        return files.stream().filter(file -> !known.contains(file)).toList();
    }

    static long bytesOf(List<FileRef> files) {
        return files.stream().mapToLong(FileRef::length).sum();
    }
}
