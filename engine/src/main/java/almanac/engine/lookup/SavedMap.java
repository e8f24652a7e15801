package almanac.engine.lookup;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Ids;
import almanac.engine.port.MappedFiles;
import almanac.engine.port.PointerStore.Change;
import almanac.engine.port.PointerStore.Changes;
import almanac.engine.port.Scheduler;
import almanac.format.bytes.CorruptFileException;
import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Output;
import almanac.format.cells.KeyHash;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A remote node's mirror on its disk, for the time of a cut, when its next process could borrow none. Only the {@link Watermark} has the
 * file's random name, so no old disk has such a file. It is deleted once the feed speaks again, since no purge would reach it. Tasks only.
 */
final class SavedMap {
    private static final int FORMAT_VERSION = 2;
    private static final long SILENCE_MILLIS = 1000;
    private static final int PAGE_RECORDS = 1000;

    private final Scheduler scheduler;
    private final Catalog catalog;
    private final MappedFiles disk;

    /** Of the file that this process has open, or 0. */
    private long number;

    private long revision;

    SavedMap(Scheduler scheduler, Catalog catalog, MappedFiles disk) {
        this.scheduler = scheduler;
        this.catalog = catalog;
        this.disk = disk;
    }

    /** Saves the mirror, or deletes what was saved, if that is due. */
    void update(Watermark watermark) {
        if (catalog.hasSynced() && catalog.silentMillis() < SILENCE_MILLIS) {
            watermark.noteSavedMap(0);
            hold(0);
        } else if (number == 0 || watermark.savedMap() != number || revision != catalog.revision()) {
            Changes map =
                    new Changes(catalog.revision(), true, catalog.share(null).toList());
            long next = scheduler.random() | 1;
            var _ = scheduler.await(disk.make(nameOf(next), 0, output -> write(map, output)));
            watermark.noteSavedMap(next);
            revision = map.revision();
            hold(next);
        }
    }

    /** Null unless the last process left one, and the disk has it. */
    @Nullable
    Changes read(Watermark left) {
        hold(0);
        MemorySegment file = left.savedMap() == 0
                ? null
                : scheduler.await(disk.find(nameOf(left.savedMap())).exceptionally(_ -> null));
        if (file == null) {
            return null;
        }
        hold(left.savedMap());
        return scheduler.computed(() -> decode(file.toArray(ValueLayout.JAVA_BYTE)));
    }

    private void hold(long next) {
        if (number != 0) {
            disk.release(nameOf(number));
        }
        number = next;
    }

    private static String nameOf(long number) {
        return "map/" + Ids.text(number);
    }

    /** Each page has a checksum, since only the ends of a file that an earlier process left are checked. */
    private static void write(Changes map, Output output) {
        writePage(new Encoder().number(FORMAT_VERSION).number(map.revision()), output);
        List<Change> records = map.changes();
        for (int from = 0; from < records.size(); from += PAGE_RECORDS) {
            writePage(
                    Watermark.write(
                            records.subList(from, Math.min(records.size(), from + PAGE_RECORDS)), new Encoder()),
                    output);
        }
    }

    private static void writePage(Encoder page, Output output) {
        byte[] bytes = page.toBytes();
        Encoder sealed = new Encoder().bytes(bytes).number(checksumOf(bytes));
        output.write(sealed.array(), sealed.size());
    }

    private static Changes decode(byte[] file) {
        Decoder in = new Decoder(file);
        Decoder head = readPage(in).expectFormat(FORMAT_VERSION, "a saved map");
        long revision = head.number();
        List<Change> records = new ArrayList<>();
        while (in.hasMore()) {
            records.addAll(Watermark.read(readPage(in)));
        }
        return new Changes(revision, true, records);
    }

    private static Decoder readPage(Decoder in) {
        byte[] bytes = in.bytes();
        if (in.number() != checksumOf(bytes)) {
            throw new CorruptFileException("a page of the saved map fails its checksum");
        }
        return new Decoder(bytes);
    }

    private static long checksumOf(byte[] bytes) {
        return new KeyHash(0).of(bytes) >>> 1;
    }
}
