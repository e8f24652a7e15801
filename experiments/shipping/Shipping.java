package almanac.server.sort;

import almanac.engine.port.RowSorter.Duplicates;
import almanac.format.*;
import almanac.server.csv.Header;
import almanac.server.csv.HeaderSearch;
import almanac.server.csv.RowReader;
import almanac.server.csv.Slice;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;

/**
 * Ways to bring a table to one copy. Parsing, sorting and the files are the product's; links and the store's disk are
 * modelled as queues with a rate. Arguments: a file from `bench csv`, the MB/s of each link, and the MB/s of the disk.
 */
public class Shipping {
    static final KeyHash HASH = new KeyHash(7);
    static final int THREADS = 8, CHUNK_BYTES = 3 << 20;
    static final ThreadLocal<RunBuilder> BUILDERS = ThreadLocal.withInitial(RunBuilder::new);
    static final Lanes LANES = new Lanes(THREADS);
    static final ExecutorService POOL = Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());

    static double linkRate, diskRate;
    static RowReader.Columns columns;

    static final class Link {
        final double megabytesPerSecond;
        long freeNanos, bytes;

        Link(double megabytesPerSecond) {
            this.megabytesPerSecond = megabytesPerSecond;
        }

        void carry(long length) {
            long due;
            synchronized (this) {
                bytes += length;
                due = freeNanos = Math.max(freeNanos, System.nanoTime()) + (long) (length * 1e3 / megabytesPerSecond);
            }
            while (due > System.nanoTime()) LockSupport.parkNanos(due - System.nanoTime());
        }
    }

    /** A node's cores, and the runs that it holds. */
    static final class Machine {
        final Semaphore cores = new Semaphore(THREADS, true);
        final AtomicLong cpuNanos = new AtomicLong(), rows = new AtomicLong(), recordBytes = new AtomicLong();
        final SortMemory.Shelf shelf = new SortMemory(Budget.of(64L << 30, THREADS), Path.of("unused"), LANES.disk).newShelf();

        <T> T work(Callable<T> task) {
            cores.acquireUninterruptibly();
            long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            try {
                return task.call();
            } catch (Exception e) {
                throw new IllegalStateException(e);
            } finally {
                cpuNanos.addAndGet(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start);
                cores.release();
            }
        }

        void keep(MemoryRun run) {
            rows.addAndGet(Run.rows(run.index()[Run.SLOTS]));
            recordBytes.addAndGet(Run.bytes(run.index()[Run.SLOTS]));
            shelf.add(run);
            run.release();
        }

        PartitionSort sort() {
            SpilledRows spill = new SpilledRows(shelf, HASH, rows.get(), recordBytes.get(), 0, "");
            // Files are made on the caller's thread, so that its CPU time is counted.
            return new PartitionSort(List.of(spill), Duplicates.REFUSE, LANES, new FileTurns(1L << 40, THREADS, Runnable::run));
        }

        byte[] file(int partition) {
            return work(() -> sort().file(partition).join());
        }
    }

    public static void main(String[] arguments) throws Exception {
        byte[] csv = Files.readAllBytes(Path.of(arguments[0]));
        linkRate = Double.parseDouble(arguments[1]);
        diskRate = Double.parseDouble(arguments[2]);
        Header header = new HeaderSearch(null, 1).add(new Slice(csv, 0, 16 << 10), false);
        columns = RowReader.Columns.of(header, new Schema(header.names(), 0));
        byte[][] old = ship("warm-up", csv, null);
        byte[] nearlySame = changed(csv, 0.01), other = changed(csv, 15 / 16.0);
        for (String way : List.of("warm-up diff", "warm-up runs")) ship(way, other, old);
        byte[][] expected = ship("files", other, old);
        for (String way : List.of("runs and files", "runs only", "diff, 94% changed")) same(ship(way, other, old), expected);
        expected = ship("files", nearlySame, old);
        for (String way : List.of("diff, 1% changed", "diff, 1% changed, old files cached")) same(ship(way, nearlySame, old), expected);
    }

    /** Returns the copy's files. */
    static byte[][] ship(String way, byte[] csv, byte[][] old) throws Exception {
        double rate = way.startsWith("warm-up") ? 1e6 : linkRate;
        Link intoBuilder = new Link(rate), intoStore = new Link(rate), outOfStore = new Link(rate), disk = new Link(diskRate);
        Machine builder = new Machine(), store = new Machine(), copy = new Machine();
        boolean runs = way.contains("runs"), diff = way.contains("diff");
        long start = System.nanoTime();

        Future<?> oldFiles = POOL.submit(() -> each(diff && !way.contains("cached") ? old.length : 0, 2, file -> {
            for (int piece = 0; piece < 8; piece++) {
                outOfStore.carry(old[file].length / 8);
                intoBuilder.carry(old[file].length / 8);
            }
        }));
        each(Math.ceilDiv(csv.length, CHUNK_BYTES), 3 * THREADS, chunk -> {
            Slice text = new Slice(csv, lineAfter(csv, chunk * CHUNK_BYTES), lineAfter(csv, (chunk + 1) * CHUNK_BYTES));
            intoBuilder.carry(text.length());
            MemoryRun run = builder.work(() -> BUILDERS.get().build(List.of(text), columns, HASH, false).run());
            if (runs) {
                byte[] records = run.records().toArray(java.lang.foreign.ValueLayout.JAVA_BYTE);
                for (Link link : List.of(intoStore, disk, outOfStore)) link.carry(records.length + Run.INDEX_BYTES);
                copy.work(() -> {
                    copy.keep(new MemoryRun(records, run.index(), new int[0]));
                    return true;
                });
            }
            builder.keep(run);
        });
        oldFiles.get();

        byte[][] files = new byte[1 << builder.sort().partitionBits()][];
        Future<?> ownSort = POOL.submit(() -> each(runs ? files.length : 0, THREADS, file -> files[file] = copy.file(file)));
        each(way.equals("runs only") ? 0 : files.length, 2 * THREADS, file -> {
            byte[] fresh = builder.file(file);
            byte[] sent = diff ? builder.work(() -> difference(old[file], fresh)) : fresh;
            // A real link carries a file's pieces while the disk writes the ones before.
            for (int piece = 0; piece < 8; piece++) intoStore.carry(sent.length / 8);
            if (diff) store.work(() -> apply(old[file], sent));
            disk.carry(fresh.length);
            if (!runs) {
                outOfStore.carry(sent.length);
                files[file] = copy.work(() -> {
                    byte[] own = diff ? apply(old[file], sent) : sent.clone();
                    FileRef.inlineKeyed(fresh).verify(MemorySegment.ofArray(own));
                    return own;
                });
            }
        });
        ownSort.get();
        System.out.printf("%-36s %6.2f s; CPU s: builder %5.1f, store %4.1f, copy %4.1f; MB into the store %5d, out of it %5d%n", way,
                (System.nanoTime() - start) / 1e9, builder.cpuNanos.get() / 1e9, store.cpuNanos.get() / 1e9,
                copy.cpuNanos.get() / 1e9, intoStore.bytes / 1_000_000, outOfStore.bytes / 1_000_000);
        builder.shelf.close();
        copy.shelf.close();
        return files;
    }

    /** Walks a keyed file's records. */
    static final class Cursor {
        final byte[] file;
        int left, start, keyStart, keyLength, end;

        Cursor(byte[] file) {
            this.file = file;
            left = KeyedFile.of(file).layout().rows() + 1;
            end = KeyedFile.of(file).layout().recordsOffset();
            next();
        }

        void next() {
            start = end;
            if (--left > 0) read(file, end);
        }

        void read(byte[] source, int at) {
            Decoder lengths = new Decoder(source, at);
            keyLength = lengths.count();
            int valueLength = lengths.count();
            keyStart = lengths.position();
            end = keyStart + keyLength + valueLength;
        }

        long hash() {
            return HASH.of(file, keyStart, keyLength);
        }
    }

    /** Steps of: old records to keep, old records to drop, new records. */
    static byte[] difference(byte[] oldFile, byte[] freshFile) {
        Cursor old = new Cursor(oldFile), fresh = new Cursor(freshFile);
        Encoder out = new Encoder(1 << 20);
        out.number(freshFile[2]).number(fresh.left).number(freshFile.length - Integer.BYTES - fresh.start);
        for (int kept = 0, dropped = 0; ; ) {
            if (fresh.left > 0 && old.left > 0 && dropped == 0
                    && Arrays.equals(oldFile, old.start, old.end, freshFile, fresh.start, fresh.end)) {
                kept++;
                old.next();
                fresh.next();
            } else if (fresh.left > 0 && old.left > 0 && Long.compareUnsigned(old.hash(), fresh.hash()) <= 0) {
                dropped++;
                old.next();
            } else {
                out.number(kept).number(dropped).number(fresh.left > 0 ? 1 : 0);
                if (fresh.left <= 0) return out.toBytes();
                out.raw(freshFile, fresh.start, fresh.end - fresh.start);
                fresh.next();
                kept = dropped = 0;
            }
        }
    }

    static byte[] apply(byte[] oldFile, byte[] difference) {
        Decoder in = new Decoder(difference);
        KeyedFileWriter writer = new KeyedFileWriter(in.count(), false, in.count(), in.count());
        Cursor old = new Cursor(oldFile), added = new Cursor(oldFile);
        while (true) {
            for (int kept = in.count(); kept > 0; kept--, old.next()) writer.add(old.hash(), oldFile, old.start, old.end - old.start);
            for (int dropped = in.count(); dropped > 0; dropped--) old.next();
            if (!in.flag()) return writer.finish();
            added.read(difference, in.position());
            writer.add(HASH.of(difference, added.keyStart, added.keyLength), difference, in.position(), added.end - in.position());
            in = new Decoder(difference, added.end);
        }
    }

    /** Changes the last digit of the price in a share of the rows. */
    static byte[] changed(byte[] csv, double share) {
        byte[] changed = csv.clone();
        SplittableRandom random = new SplittableRandom(1);
        for (int line = lineAfter(csv, 0); line < csv.length; line += 27) {
            if (random.nextDouble() < share) changed[line + 18] ^= 1;
        }
        return changed;
    }

    static int lineAfter(byte[] csv, int at) {
        while (at < csv.length && csv[at] != '\n') at++;
        return Math.min(at + 1, csv.length);
    }

    static void same(byte[][] files, byte[][] expected) {
        if (!Arrays.deepEquals(files, expected)) throw new AssertionError("the copy's files differ");
    }

    static void each(int count, int atOnce, IntConsumer task) {
        AtomicLong next = new AtomicLong();
        CompletableFuture<?>[] workers = new CompletableFuture<?>[atOnce];
        Arrays.setAll(workers, _ -> CompletableFuture.runAsync(() -> {
            for (long index; (index = next.getAndIncrement()) < count; ) task.accept((int) index);
        }, POOL));
        CompletableFuture.allOf(workers).join();
    }
}
