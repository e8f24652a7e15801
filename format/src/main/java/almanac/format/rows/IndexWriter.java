package almanac.format.rows;

import almanac.format.bytes.Output;
import almanac.format.codec.PackedKeys;
import almanac.format.codec.Stripes;

/**
 * Makes one partition of an index. The builder has sorted the rows into stripes, so only the partition's own are read, and
 * nothing is spilled.
 */
public final class IndexWriter {
    /** A read from a disk also brings the rows of the next partitions, which the system's cache must keep until their turn. */
    private static final int READS_PER_FRAME = 48;

    private final OpenRows rows;
    private final WaitingRows waiting;
    private final PackedKeys keys;
    private final FrameReader reader = new FrameReader(0);

    /** Stored only so that the compiler keeps the loads. */
    @SuppressWarnings("unused")
    private int loaded;

    private IndexWriter(OpenRows rows, WaitingRows waiting) {
        this.rows = rows;
        this.waiting = waiting;
        keys = new PackedKeys(rows.hash());
    }

    /** Writes the partitions of a file. Every block that has rows of theirs is checked. */
    public static void write(OpenRows rows, IndexLayout layout, int file, Output output) {
        for (int inFile = 0; inFile < layout.partitionsPerFile(); inFile++) {
            writePartition(rows, layout, file * layout.partitionsPerFile() + inFile, output);
        }
    }

    private static void writePartition(OpenRows rows, IndexLayout layout, int partition, Output output) {
        DuplicateList duplicates = new DuplicateList(layout);
        WaitingRows waiting = new WaitingRows(rows, layout, duplicates);
        IndexWriter writer = new IndexWriter(rows, waiting);
        int stripes = Stripes.COUNT >> layout.partitionBits;
        for (int file = 0; file < rows.set().files().size(); file++) {
            writer.addFile(file, partition * stripes, (partition + 1) * stripes);
        }
        int groupLines = layout.groupLinesFor(waiting.count());
        IndexLines lines = new IndexLines(layout, partition, groupLines, output);
        for (int group = 0; group < layout.groups; group++) {
            if (lines.arrange(waiting.array(), waiting.start(group), waiting.end(group))) {
                waiting.dropRepeats(group);
                var _ = lines.arrange(waiting.array(), waiting.start(group), waiting.end(group));
            }
            lines.writeGroup();
        }
        int count = lines.finish();
        long salt = layout.salt(partition);
        IndexPartition.writeEnd(groupLines, count, duplicates.write(waiting, salt, count, output), salt, output);
        waiting.release();
    }

    /** The frames' reads overlap, if the file is on a disk. */
    private void addFile(int file, int firstStripe, int endStripe) {
        int first = rows.firstFrame(file);
        int count = rows.firstFrame(file + 1) - first;
        int[] from = new int[count];
        int[] to = new int[count];
        for (int frame = 0; frame < count; frame++) {
            OpenFrame in = rows.frame(first + frame);
            loaded +=
                    isOnDisk(in) ? in.expect(in.frame().stripesAt(), in.frame().orderAt()) : 0;
        }
        for (int frame = 0; frame < count; frame++) {
            OpenFrame in = rows.frame(first + frame);
            from[frame] = reader.startOfStripe(in, firstStripe);
            to[frame] = reader.startOfStripe(in, endStripe);
            loaded += from[frame] == to[frame]
                    ? 0
                    : in.expect(from[frame], isOnDisk(in) ? endOfRead(in, to[frame]) : to[frame]);
        }
        for (int frame = 0; frame < count; frame++) {
            if (from[frame] < to[frame]) {
                addRows(first + frame, from[frame], to[frame]);
            }
        }
    }

    private static boolean isOnDisk(OpenFrame in) {
        return in.source().inMemory() == null;
    }

    private static int endOfRead(OpenFrame in, int offset) {
        int readBytes = Math.ceilDiv(in.frame().rowBytes(), READS_PER_FRAME);
        return Math.min(in.frame().rowBytes(), Math.ceilDiv(offset, readBytes) * readBytes);
    }

    /** Those between two offsets of a frame. */
    private void addRows(int number, int from, int to) {
        OpenFrame in = rows.frame(number);
        Frame frame = in.frame();
        int start = reader.load(in, from, to);
        for (int at = start, end = start + to - from; at < end; ) {
            long position = rows.firstPosition(number) + (from + at - start) / frame.unit();
            at = keys.read(frame.codec(), frame.isEven(), reader.bytes(), at, end);
            waiting.add(keys.hashes(), position, keys.places(), keys.count());
        }
    }
}
