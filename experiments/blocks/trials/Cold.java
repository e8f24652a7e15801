package almanac.format.block;

import almanac.format.Keys;
import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.*;
import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;

/** Cold SHAPE MEGABYTES FILE: lookups of 20 keys from a disk, past the page cache, in turn with 20 bare reads. */
final class Cold {
    private static final int PAGE = 4096, KEYS = 20;
    private static final ExecutorService READERS = Executors.newFixedThreadPool(KEYS, Thread.ofPlatform().daemon().factory());
    private static final MemorySegment ROOM = Arena.global().allocate(64 << 20, PAGE);
    private static final List<Read> READS = new ArrayList<>();
    private static FileChannel file;
    private static long used;

    private record Read(long from, long to, CompletableFuture<MemorySegment> bytes) {}

    private record OnDisk(long origin) implements Source {
        public int expect(long offset, int length) {
            long from = origin + offset & -PAGE, to = origin + offset + length + PAGE - 1 & -PAGE;
            MemorySegment room = ROOM.asSlice((used += to - from) - (to - from), to - from);
            READS.add(new Read(from, to, CompletableFuture.supplyAsync(() -> {
                try {
                    file.read(room.asByteBuffer(), from);
                    return room;
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }, READERS)));
            return 0;
        }

        public void copy(long offset, byte[] target, int at, int length) {
            for (int next = 0; ; next++) {
                if (next == READS.size()) expect(offset, length);
                Read read = READS.get(next);
                if (read.from <= origin + offset && origin + offset + length <= read.to) {
                    MemorySegment.copy(read.bytes.join(), ValueLayout.JAVA_BYTE, origin + offset - read.from, target, at, length);
                    return;
                }
            }
        }
    }

    public static void main(String[] args) throws Exception {
        long bytes = Long.parseLong(args[1]) * 1_000_000;
        Sliced table = new Sliced(bytes);
        List<Bench.Probe> present = Bench.load(new Input(args[0], bytes), bytes, List.of(table)).subList(0, 60_000);
        table.index();
        List<OnDisk> sections, indexes;
        try (FileChannel out = FileChannel.open(Path.of(args[2]), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            sections = write(table.sources, out);
            indexes = write(table.indexes, out);
            out.force(true);
        }
        file = FileChannel.open(Path.of(args[2]), StandardOpenOption.READ, StandardOpenOption.DELETE_ON_CLOSE, ExtendedOpenOption.DIRECT);
        long start = System.nanoTime();
        Shard shard = new Shard(Bench.HASH, Slices.ALL, table.sections, sections);
        System.out.printf("%s: opened %d MB in %.1f ms, by %d reads of %d KB in all%n", args[0], file.size() >> 20, (System.nanoTime() - start) / 1e6, READS.size(), used >> 10);
        Finder warm = new Finder(shard, table.indexes), cold = new Finder(shard, indexes);
        Bench.verify(keys -> { READS.clear(); used = 0; return cold.find(keys); }, present.subList(0, 5000));
        List<Keys> there = Bench.batches(present, KEYS), missing = Bench.batches(Bench.absent(present), KEYS);
        int half = there.size() / 2;
        SplittableRandom random = new SplittableRandom(3);
        Map<String, java.util.function.IntConsumer> cases = new LinkedHashMap<>();
        cases.put("bare", _ -> {
            for (int read = 0; read < KEYS; read++) new OnDisk(0).expect(random.nextLong(table.storedBytes), 1);
            READS.forEach(read -> read.bytes.join());
        });
        cases.put("present, index in memory", turn -> warm.find(there.get(turn)));
        cases.put("absent, index in memory", turn -> warm.find(missing.get(turn)));
        cases.put("present, index on disk", turn -> cold.find(there.get(half + turn)));
        cases.put("absent, index on disk", turn -> cold.find(missing.get(half + turn)));
        Map<String, List<long[]>> runs = new LinkedHashMap<>();
        for (int turn = 0; turn < half; turn++) for (String name : cases.keySet()) {
            READS.clear();
            used = 0;
            start = System.nanoTime();
            cases.get(name).accept(turn);
            runs.computeIfAbsent(name, _ -> new ArrayList<>()).add(new long[] {System.nanoTime() - start, READS.size(), used});
        }
        runs.forEach((name, all) -> {
            long[] times = all.stream().mapToLong(run -> run[0] / 1000).sorted().toArray();
            System.out.printf("  %-26s %.3f reads and %4d bytes a key; median %d us, p99 %d%n", name, all.stream().mapToLong(run -> run[1]).sum() / (double) (half * KEYS),
                    all.stream().mapToLong(run -> run[2]).sum() / (half * KEYS), times[half / 2], times[half * 99 / 100]);
        });
    }

    private static List<OnDisk> write(List<Source.InMemory> sources, FileChannel out) throws IOException {
        List<OnDisk> written = new ArrayList<>();
        for (Source.InMemory source : sources) {
            written.add(new OnDisk(out.position()));
            for (var bytes = source.bytes().asByteBuffer(); bytes.hasRemaining(); ) out.write(bytes);
        }
        return written;
    }
}
