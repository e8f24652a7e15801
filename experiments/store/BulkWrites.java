import static java.nio.file.StandardOpenOption.*;

import com.sun.nio.file.ExtendedOpenOption;
import java.lang.foreign.*;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * Ways to write 3 GiB as 32 MiB files from 16 threads, beside a small append and sync every 2 ms, timed from when it
 * was due. Usage: java [-Dprefilled=true] BulkWrites.java DIR MODE..., where a mode is
 * buffered|range|direct:SLICE_KIB:SLICES_IN_FLIGHT. "range" paces with sync_file_range, which skips the disk's flush.
 * With prefilled, the small writes go into blocks that exist already
 */
public class BulkWrites {
    static final int FILES = 96, FILE_BYTES = 32 << 20;

    static final MethodHandle OPEN = libc("open", ValueLayout.ADDRESS, ValueLayout.JAVA_INT), CLOSE = libc("close", ValueLayout.JAVA_INT),
            SYNC_RANGE = libc("sync_file_range", ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT);

    static MethodHandle libc(String name, MemoryLayout... arguments) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(ValueLayout.JAVA_INT, arguments));
    }

    public static void main(String[] args) throws Exception {
        Path dir = Files.createDirectories(Path.of(args[0]));
        for (String mode : Arrays.copyOfRange(args, 1, args.length)) {
            run(dir, mode);
            for (int i = 0; i < FILES; i++) Files.delete(dir.resolve("f" + i));
            Thread.sleep(1000);
        }
    }

    static void run(Path dir, String mode) throws Exception {
        String[] parts = mode.split(":");
        boolean direct = parts[0].equals("direct");
        int slice = Integer.parseInt(parts[1]) << 10;
        Semaphore inFlight = new Semaphore(Integer.parseInt(parts[2]), true);
        ByteBuffer data = Arena.ofAuto().allocate(slice, 4096).asByteBuffer();
        while (data.hasRemaining()) data.putLong(ThreadLocalRandom.current().nextLong());
        AtomicBoolean stop = new AtomicBoolean();
        Files.write(dir.resolve("probe"), new byte[0]);
        try (FileChannel log = FileChannel.open(dir.resolve("probe"), WRITE)) {
            for (int i = 0; Boolean.getBoolean("prefilled") && i < 4096; i++) log.write(ByteBuffer.allocate(4096));
            log.force(true);
        }
        FutureTask<List<Long>> probe = new FutureTask<>(() -> {
            List<Long> took = new ArrayList<>();
            try (FileChannel log = FileChannel.open(dir.resolve("probe"), CREATE, WRITE, DELETE_ON_CLOSE)) {
                for (long due = System.nanoTime(); !stop.get(); ) {
                    LockSupport.parkNanos(due - System.nanoTime());
                    long began = Math.max(due, System.nanoTime());
                    log.write(ByteBuffer.allocate(4096));
                    log.force(false);
                    for (long now = System.nanoTime(); due <= began; due += 2_000_000) took.add(now - due);
                }
            }
            return took;
        });
        new Thread(probe).start();
        long cpu = cpuMillis(), start = System.nanoTime();
        try (ExecutorService pool = Executors.newFixedThreadPool(16)) {
            for (int i = 0; i < FILES; i++) {
                Path path = dir.resolve("f" + i);
                pool.submit(() -> {
                    try (FileChannel file = direct
                            ? FileChannel.open(path, CREATE, WRITE, ExtendedOpenOption.DIRECT)
                            : FileChannel.open(path, CREATE, WRITE)) {
                        int descriptor = (int) OPEN.invoke(Arena.ofAuto().allocateFrom(path.toString()), 1);
                        for (int at = 0; at < FILE_BYTES; at += slice) {
                            if (!direct) file.write(data.slice(0, slice));
                            inFlight.acquire();
                            if (direct) file.write(data.slice(0, slice));
                            else if (parts[0].equals("range")) SYNC_RANGE.invoke(descriptor, (long) at, (long) slice, 7);
                            else file.force(false);
                            inFlight.release();
                        }
                        file.force(false);
                        CLOSE.invoke(descriptor);
                    } catch (Throwable e) {
                        e.printStackTrace();
                    }
                    return null;
                });
            }
        }
        double seconds = (System.nanoTime() - start) / 1e9;
        stop.set(true);
        List<Long> took = probe.get().stream().sorted().toList();
        System.out.printf("%-18s %5.0f MB/s | small sync p50 %.1f p99 %.1f max %.1f ms | CPU %d ms%n", mode,
                (double) FILES * FILE_BYTES / 1e6 / seconds, took.get(took.size() / 2) / 1e6,
                took.get(took.size() * 99 / 100) / 1e6, took.getLast() / 1e6, cpuMillis() - cpu);
    }

    static long cpuMillis() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
    }
}
