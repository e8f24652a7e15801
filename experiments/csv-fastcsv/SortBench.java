import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.port.Body;
import almanac.engine.port.RowSorter;
import almanac.format.KeyHash;
import almanac.format.Schema;
import almanac.server.sort.ParallelRowSorter;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;

/** Times CSV to keyed files. Arguments: scratch folder, threads, rows, narrow|quoted|accents|wide, parts, rounds. */
public class SortBench {
    static final LongAdder GENERATOR_NANOS = new LongAdder();

    public static void main(String[] arguments) throws Exception {
        long rows = Long.parseLong(arguments[2]);
        int parts = Integer.parseInt(arguments[4]);
        String format = switch (arguments[3]) {
            case "quoted" -> "\"%012d\",\"%d.45\",\"team42\"\r\n";
            case "accents" -> "%012d,%d.45,équip\n";
            case "wide" -> "%012d,%d.45" + ",some text,42,a longer piece of text here".repeat(16) + "\n";
            default -> "%012d,%d.45,team42\n";
        };
        Template template = new Template(format, rows / parts);
        long memory = Runtime.getRuntime().maxMemory() / 2;
        try (var sorter = new ParallelRowSorter(Path.of(arguments[0]), Integer.parseInt(arguments[1]), memory)) {
            for (int round = Integer.parseInt(arguments[5]); round > 0; round--) {
                run(sorter, template, rows / parts, parts);
            }
        }
    }

    static void run(ParallelRowSorter sorter, Template template, long rowsEach, int parts) throws Exception {
        long start = System.nanoTime();
        double startCpu = cpuSeconds();
        List<CompletableFuture<RowSorter.Spill>> reading = new ArrayList<>();
        Semaphore open = new Semaphore(16);
        for (int part = 0; part < parts; part++) {
            open.acquire();
            reading.add(sorter.open(template.body(part * rowsEach, rowsEach), new RowSorter.Dialect(false, null, null), part + 1)
                    .thenCompose(source -> source.spill(new Schema(source.header(), 0), new KeyHash(7)))
                    .whenComplete((_, _) -> open.release()));
        }
        List<RowSorter.Spill> spills = reading.stream().map(CompletableFuture::join).toList();
        long parsed = System.nanoTime();
        double parsedCpu = cpuSeconds();
        RowSorter.Sort sort = sorter.sort(spills, RowSorter.Duplicates.REFUSE);
        Semaphore turns = new Semaphore(sort.parallelism());
        List<CompletableFuture<Integer>> files = new ArrayList<>();
        for (int partition = 0; partition < 1 << sort.partitionBits(); partition++) {
            turns.acquire();
            files.add(sort.file(partition).thenApply(file -> file.length).whenComplete((_, _) -> turns.release()));
        }
        long written = files.stream().mapToLong(CompletableFuture::join).sum();
        System.out.printf("%.2f GB: parse %.2f s (%.1f CPU), sort %.2f s (%.1f CPU); %d files of %d MB, %d at once; %d scratch files%n",
                spills.stream().mapToLong(RowSorter.Spill::bytes).sum() / 1e9, (parsed - start) / 1e9, parsedCpu - startCpu,
                (System.nanoTime() - parsed) / 1e9, cpuSeconds() - parsedCpu, files.size(), written / files.size() >> 20,
                sort.parallelism(), sorter.scratchFilesWritten());
        spills.forEach(RowSorter.Spill::close);
    }

    /** Of the process, less what making the CSV took. */
    static double cpuSeconds() {
        return (ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() - GENERATOR_NANOS.sum()) / 1e9;
    }

    /** One piece of CSV. Each copy gets its own first six digits, so that all keys differ. */
    static final class Template {
        static final java.util.concurrent.ExecutorService MAKERS = Executors.newFixedThreadPool(6, Thread.ofPlatform().daemon().factory());
        final byte[] header;
        final byte[] piece;
        final int rowBytes;
        final int keyOffset;
        final int rows;

        Template(String format, long mostRows) {
            rowBytes = format.formatted(0, 100).getBytes(UTF_8).length;
            keyOffset = format.indexOf('%');
            rows = (int) Math.min(mostRows, (4 << 20) / rowBytes);
            StringBuilder text = new StringBuilder();
            for (int row = 0; row < rows; row++) {
                text.append(format.formatted(row, 100 + row % 900));
            }
            piece = text.toString().getBytes(UTF_8);
            StringBuilder names = new StringBuilder("key");
            for (int column = 1; column < format.split(",").length; column++) {
                names.append(",c").append(column);
            }
            header = (names + "\n").getBytes(UTF_8);
        }

        Body body(long firstRow, long count) {
            var ahead = new java.util.ArrayDeque<CompletableFuture<byte[]>>(List.of(CompletableFuture.completedFuture(header)));
            long[] made = {0};
            return () -> {
                for (; made[0] < count && ahead.size() < (firstRow == 0 ? 6 : 2); made[0] += rows) {
                    long first = made[0];
                    ahead.add(CompletableFuture.supplyAsync(() -> copy(firstRow + first, (int) Math.min(rows, count - first)), MAKERS));
                }
                return ahead.isEmpty() ? CompletableFuture.completedFuture(new byte[0]) : ahead.remove();
            };
        }

        byte[] copy(long firstRow, int count) {
            long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            byte[] prefix = Long.toString(firstRow + (1L << 30), 36).getBytes(UTF_8);
            byte[] copy = Arrays.copyOf(piece, count * rowBytes);
            for (int at = keyOffset; at < copy.length; at += rowBytes) {
                System.arraycopy(prefix, prefix.length - 6, copy, at, 6);
            }
            GENERATOR_NANOS.add(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start);
            return copy;
        }
    }
}
