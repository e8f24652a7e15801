import static java.nio.file.StandardOpenOption.*;

import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;

/**
 * Ways to make small objects durable: 1,500 a second of 8 KB on a schedule, timed from when each was due, with the
 * oldest 6,000 deleted at once every 4 s. Usage: java SmallWrites.java DIR file|recycle|log|prefilled
 */
public class SmallWrites {
    static final int RATE = 1500, BYTES = 8192, WAVE = 6000, TOTAL = 3 * WAVE, PER_LOG = 3000;

    public static void main(String[] args) throws Exception {
        Path dir = Files.createDirectories(Path.of(args[0]));
        String mode = args[1];
        boolean log = mode.equals("log") || mode.equals("prefilled");
        long[] due = new long[TOTAL], took = new long[TOTAL];
        FileChannel folder = FileChannel.open(dir);
        Queue<Path> spare = new ConcurrentLinkedQueue<>();
        BlockingQueue<Integer> queue = new LinkedBlockingQueue<>();
        CountDownLatch done = new CountDownLatch(TOTAL);
        for (int file = 0; mode.equals("prefilled") && file < TOTAL / PER_LOG; file++) {
            Files.write(dir.resolve("o" + file), new byte[PER_LOG * BYTES], CREATE, SYNC);
        }
        for (int t = 0; t < (log ? 1 : 32); t++) {
            Thread.ofPlatform().daemon().start(() -> {
                try {
                    FileChannel current = null;
                    while (true) {
                        List<Integer> group = new ArrayList<>(List.of(queue.take()));
                        int first = group.getFirst();
                        if (log) {
                            queue.drainTo(group, PER_LOG - 1 - first % PER_LOG);
                            if (first % PER_LOG == 0) {
                                if (current != null) current.close();
                                current = FileChannel.open(dir.resolve("o" + first / PER_LOG), CREATE, WRITE);
                                folder.force(true);
                            }
                            current.write(ByteBuffer.allocate(BYTES * group.size()), (long) first % PER_LOG * BYTES);
                            current.force(false);
                        } else {
                            Path path = dir.resolve("o" + first), old = spare.poll();
                            if (old != null) Files.move(old, path);
                            try (FileChannel file = FileChannel.open(path, CREATE, WRITE)) {
                                file.write(ByteBuffer.allocate(BYTES));
                                file.force(false);
                            }
                            folder.force(true);
                        }
                        for (int i : group) {
                            took[i] = System.nanoTime() - due[i];
                            done.countDown();
                        }
                    }
                } catch (Exception e) {
                    throw new IllegalStateException(e);
                }
            });
        }
        long cpu = cpuMillis(), start = System.nanoTime();
        for (int i = 0; i < TOTAL; i++) {
            due[i] = start + i * 1_000_000_000L / RATE;
            LockSupport.parkNanos(due[i] - System.nanoTime());
            queue.add(i);
            if (i > WAVE && i % WAVE == RATE / 2) {
                int from = (i / WAVE - 1) * WAVE, step = log ? PER_LOG : 1;
                Thread.ofPlatform().start(() -> {
                    for (int old = from; old < from + WAVE; old += step) {
                        Path path = dir.resolve("o" + old / step);
                        if (mode.equals("recycle")) spare.add(path);
                        else path.toFile().delete();
                    }
                });
            }
        }
        done.await();
        System.out.printf("%-9s before deletes %s | after %s | CPU %d ms%n", mode,
                summary(Arrays.copyOfRange(took, RATE, WAVE)), summary(Arrays.copyOfRange(took, WAVE, TOTAL)), cpuMillis() - cpu);
    }

    static String summary(long[] nanos) {
        Arrays.sort(nanos);
        return "p50 %.2f p99 %.2f ms".formatted(nanos[nanos.length / 2] / 1e6, nanos[nanos.length * 99 / 100] / 1e6);
    }

    static long cpuMillis() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
    }
}
