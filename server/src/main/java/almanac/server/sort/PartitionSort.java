package almanac.server.sort;

import almanac.engine.AlmanacException;
import almanac.engine.ErrorCode;
import almanac.engine.port.RowSorter;
import almanac.format.FileLayout;
import almanac.format.KeyedFileWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Makes each file of a base from its slots in every run, one small group of slots at a time. */
final class PartitionSort implements RowSorter.Sort {
    private static final long FILE_BYTES = 32 << 20;
    private static final long GROUP_BYTES = 1 << 20;
    /** Groups are made larger where they would otherwise be read from disk in smaller bits than this. */
    private static final long DISK_READ_BYTES = 8 << 10;

    private final List<SpilledRows> spills;
    private final RowSorter.Duplicates duplicates;
    private final Lanes lanes;
    private final FileTurns turns;
    private final long recordBytes;
    private final long fileBytes;
    private final int partitionBits;

    PartitionSort(List<SpilledRows> spills, RowSorter.Duplicates duplicates, Lanes lanes, FileTurns turns) {
        this.spills = spills;
        this.duplicates = duplicates;
        this.lanes = lanes;
        this.turns = turns;
        long rows = spills.stream().mapToLong(SpilledRows::rows).sum();
        recordBytes = spills.stream().mapToLong(SpilledRows::recordBytes).sum();
        long baseBytes = FileLayout.length(false, rows, recordBytes);
        partitionBits = bitsToDivide(baseBytes, FILE_BYTES);
        fileBytes = baseBytes >> partitionBits;
    }

    @Override
    public int partitionBits() {
        return partitionBits;
    }

    @Override
    public int parallelism() {
        return Math.min(1 << partitionBits, turns.fitting(workingBytes()));
    }

    @Override
    public CompletableFuture<byte[]> file(int partition) {
        Objects.checkIndex(partition, 1 << partitionBits);
        return recordBytes <= Budget.SMALL_UPLOAD_BYTES
                ? CompletableFuture.supplyAsync(() -> make(partition), lanes.quick)
                : turns.submit(workingBytes(), () -> make(partition));
    }

    private byte[] make(int partition) {
        List<Run> runs = new ArrayList<>();
        try {
            spills.forEach(spill -> runs.addAll(spill.shelf().retainRuns()));
            return new Partition(partition, runs).file();
        } catch (AlmanacException e) {
            throw e.code() == ErrorCode.DUPLICATE_KEY
                    ? DuplicateLines.locate(e, runs, spills.getFirst().hash())
                    : e;
        } finally {
            runs.forEach(Run::release);
        }
    }

    /** The file, and an allowance for sorting it. */
    private long workingBytes() {
        return fileBytes + fileBytes / 2;
    }

    static int bitsToDivide(long bytes, long shareBytes) {
        int bits = 0;
        while (bits < Run.SLOT_BITS && bytes >> bits > shareBytes) {
            bits++;
        }
        return bits;
    }

    private record Size(long rows, long bytes) {}

    /** Counts the records that stay, and writes them if there is a writer. */
    private static final class Tally implements BucketSorter.Output {
        private final @Nullable KeyedFileWriter writer;
        long rows;
        long bytes;

        Tally(@Nullable KeyedFileWriter writer) {
            this.writer = writer;
        }

        @Override
        public void add(long hash, byte[] source, int offset, int length) {
            rows++;
            bytes += length;
            if (writer != null) {
                writer.add(hash, source, offset, length);
            }
        }
    }

    private final class Partition {
        private final List<Run> runs;
        private final int slots = Run.SLOTS >> partitionBits;
        private final long[][] marks;
        private final int groupBits;
        private final int groups;

        Partition(int partition, List<Run> runs) {
            this.runs = runs;
            marks = new long[runs.size()][];
            long diskRuns = runs.stream().filter(DiskRun.class::isInstance).count();
            groupBits = Math.max(
                    partitionBits, bitsToDivide(recordBytes, Math.max(GROUP_BYTES, diskRuns * DISK_READ_BYTES)));
            groups = 1 << (groupBits - partitionBits);
            for (int run = 0; run < marks.length; run++) {
                long[] all = runs.get(run).marks(partition * slots, (partition + 1) * slots);
                marks[run] = new long[groups + 1];
                for (int group = 0; group <= groups; group++) {
                    marks[run][group] = all[group * (slots / groups)];
                }
            }
        }

        /** The writer needs the file's size first. That is known unless there are duplicates, which cost a second pass. */
        byte[] file() {
            Size size = added();
            if (size.rows() == 0) {
                return writer(size).finish();
            }
            GroupSorter sorter =
                    new GroupSorter(spills.getFirst().hash(), groupBits, duplicates, (int) (recordBytes >> groupBits));
            KeyedFileWriter writer = size.bytes() <= 2 * fileBytes ? writer(size) : null;
            Size kept = sortGroups(sorter, writer);
            if (writer == null || !kept.equals(size)) {
                writer = writer(kept);
                sortGroups(sorter, writer);
            }
            return writer.finish();
        }

        private Size sortGroups(GroupSorter sorter, @Nullable KeyedFileWriter writer) {
            Tally tally = new Tally(writer);
            for (int group = 0; group < groups; group++) {
                for (int run = 0; run < marks.length; run++) {
                    sorter.add(runs.get(run), Run.bytes(marks[run][group]), Run.bytes(marks[run][group + 1]));
                }
                sorter.finish(tally);
            }
            return new Size(tally.rows, tally.bytes);
        }

        private Size added() {
            long rows = 0;
            long bytes = 0;
            for (long[] run : marks) {
                rows += Run.rows(run[groups] - run[0]);
                bytes += Run.bytes(run[groups] - run[0]);
            }
            return new Size(rows, bytes);
        }

        private KeyedFileWriter writer(Size size) {
            return new KeyedFileWriter(
                    partitionBits, false, Math.toIntExact(size.rows()), Math.toIntExact(size.bytes()));
        }
    }
}
