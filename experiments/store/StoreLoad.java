import static almanac.engine.port.ObjectStore.Lane.*;

import almanac.engine.Role;
import almanac.engine.port.ObjectStore;
import almanac.server.config.*;
import almanac.server.net.PeerNetwork;
import almanac.server.store.*;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;

/**
 * Drives real store nodes, a process each, with the product's traffic, and checks every byte of the gets. Compile it
 * against the server. Usage: StoreLoad DIR NODES FIRST_PORT STEP... A step is name=value (a setting, before the rest),
 * packs:GETS_A_PUT, cold, bulk:FILES (24 MiB each, beside packs), or stop[:FILES], resume, kill or wipe (the last node, under packs).
 */
public class StoreLoad {
    static final PeerNetwork NETWORK = new PeerNetwork("secret");
    static final byte[] PACK = random(8192);
    static final AtomicInteger NAMES = new AtomicInteger();
    static final List<Process> NODES = new CopyOnWriteArrayList<>();
    static ClusterConfig cluster;
    static ObjectStore store;

    public static void main(String[] args) throws Exception {
        if (args[0].equals("node")) {
            cluster = ClusterConfig.read(Path.of(args[1]));
            StoreService service = StoreService.start(cluster, cluster.node(args[2]), NETWORK);
            while (!service.isReady()) Thread.sleep(10);
            System.out.println(service.status());
            System.in.read();
            System.exit(0);
        }
        List<NodeConfig> nodes = new ArrayList<>();
        for (int i = 0, port = Integer.parseInt(args[2]); i < Integer.parseInt(args[1]); i++, port += 2) {
            nodes.add(new NodeConfig("s" + i, List.of(Role.STORE), URI.create("http://127.0.0.1:1"), "s" + i, null, port, port + 1, null, null));
        }
        Map<String, String> settings = new HashMap<>();
        for (String arg : args) if (arg.contains("=")) settings.put(arg.split("=")[0], arg.split("=")[1]);
        cluster = new ClusterConfig(Path.of(args[0]), nodes, settings);
        cluster.write();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> NODES.forEach(Process::destroyForcibly)));
        try {
            for (NodeConfig node : nodes) NODES.add(spawn(node));
            for (Process node : NODES) node.inputReader().readLine();
            store = new ReplicatedObjectStore(cluster, NETWORK);
            for (String step : Arrays.copyOfRange(args, 3, args.length)) if (!step.contains("=")) run(step);
        } catch (Exception e) {
            e.printStackTrace();
        }
        System.exit(0);
    }

    static void run(String step) throws Exception {
        int number = step.contains(":") ? Integer.parseInt(step.split(":")[1]) : 8;
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        long client = cpu(ProcessHandle.current()), node = cpu(NODES.getFirst().toHandle()), garbage = threads.getTotalThreadAllocatedBytes();
        Process last = NODES.getLast();
        String result = switch (step.split(":")[0]) {
            case "packs" -> packs(number, () -> pause(8));
            case "cold" -> cold();
            case "bulk" -> packs(8, () -> bulk(number));
            case "stop" -> packs(8, () -> pause(1) + signal("-STOP", last) + pause(6) + (step.contains(":") ? bulk(number) : ""));
            case "resume" -> packs(8, () -> signal("-CONT", last) + pause(5));
            case "kill" -> packs(8, () -> pause(1) + signal("-KILL", last) + pause(3) + restart());
            case "wipe" -> packs(8, () -> {
                signal("-KILL", last);
                new ProcessBuilder("rm", "-r", cluster.folderOf(cluster.nodes().getLast()).toString()).start().waitFor();
                return restart();
            });
            default -> throw new IllegalArgumentException(step);
        };
        System.out.printf("%-9s %s | CPU client %d, first node %d ms | client garbage %d MB%n", step, result,
                cpu(ProcessHandle.current()) - client, cpu(NODES.getFirst().toHandle()) - node, threads.getTotalThreadAllocatedBytes() - garbage >> 20);
    }

    /** 1,500 puts a second, timed from when each was due, each followed by gets, for as long as the other work lasts. */
    static String packs(int gets, Callable<String> beside) throws Exception {
        FutureTask<String> other = new FutureTask<>(beside);
        new Thread(other).start();
        Queue<Long> puts = new ConcurrentLinkedQueue<>(), reads = new ConcurrentLinkedQueue<>();
        AtomicInteger errors = new AtomicInteger(), open = new AtomicInteger();
        for (long next = System.nanoTime(); !other.isDone(); next += 1_000_000_000L / 1500) {
            long due = next;
            LockSupport.parkNanos(due - System.nanoTime());
            String name = "pack/" + NAMES.getAndIncrement();
            open.incrementAndGet();
            store.put(name, PACK, PROMPT).thenApply(saved -> System.nanoTime()).thenComposeAsync(now -> {
                puts.add(now - due);
                CompletableFuture<?>[] all = new CompletableFuture<?>[gets];
                Arrays.setAll(all, i -> checkedGet(name, i * 80).thenRun(() -> reads.add(System.nanoTime() - now)));
                return CompletableFuture.allOf(all);
            }).whenComplete((done, failure) -> {
                if (failure != null && errors.getAndIncrement() == 0) System.out.println(failure);
                open.decrementAndGet();
            });
        }
        while (open.get() > 0) Thread.sleep(10);
        return other.get() + "put " + summary(puts) + " | get " + summary(reads) + " | errors " + errors;
    }

    static String cold() {
        long start = System.nanoTime();
        CompletableFuture<?>[] all = new CompletableFuture<?>[500_000];
        Arrays.setAll(all, i -> checkedGet("pack/" + i % NAMES.get(), i % 7000).handle((done, failure) -> failure));
        long errors = Arrays.stream(all).filter(get -> get.join() != null).count();
        return "500,000 gets at once in %d ms, errors %d".formatted((System.nanoTime() - start) / 1_000_000, errors);
    }

    static String bulk(int files) throws Exception {
        byte[] content = random(24 << 20);
        List<ObjectStore> readers = READERS.computeIfAbsent(0, key -> List.of(
                new ReplicatedObjectStore(cluster, NETWORK), new ReplicatedObjectStore(cluster, NETWORK), new ReplicatedObjectStore(cluster, NETWORK)));
        Semaphore inFlight = new Semaphore(16);
        List<CompletableFuture<?>> streams = new ArrayList<>();
        List<String> names = new ArrayList<>();
        long start = System.nanoTime();
        for (int i = 0; i < files; i++) {
            inFlight.acquire();
            String name = "base/" + start + "-" + i;
            names.add(name);
            CompletableFuture<Void> put = store.put(name, content, BULK).whenComplete((done, failure) -> inFlight.release());
            readers.forEach(reader -> streams.add(put.thenCompose(done -> reader.stream(name, content.length, (position, piece) -> {}))));
        }
        streams.forEach(CompletableFuture::join);
        double seconds = (System.nanoTime() - start) / 1e9;
        store.delete(names).join();
        return "%.0f MB/s put, and 3 times that streamed | ".formatted(files * (double) content.length / 1e6 / seconds);
    }

    static final Map<Integer, List<ObjectStore>> READERS = new HashMap<>();

    static CompletableFuture<Void> checkedGet(String name, int offset) {
        return store.get(name, offset, 1024, PROMPT).thenAccept(bytes -> {
            if (!Arrays.equals(bytes, 0, 1024, PACK, offset, offset + 1024)) throw new AssertionError("wrong bytes");
        });
    }

    static String restart() throws Exception {
        long start = System.nanoTime();
        NODES.set(NODES.size() - 1, spawn(cluster.nodes().getLast()));
        String status = NODES.getLast().inputReader().readLine();
        return "ready in %d ms %s | ".formatted((System.nanoTime() - start) / 1_000_000, status);
    }

    static Process spawn(NodeConfig node) throws Exception {
        return new ProcessBuilder(ProcessHandle.current().info().command().orElseThrow(), "-XX:+UseZGC", "-Xmx2g",
                        "--enable-native-access=ALL-UNNAMED", "-cp", System.getProperty("java.class.path"), "StoreLoad", "node",
                        cluster.folder().resolve(ClusterConfig.FILE).toString(), node.id())
                .redirectError(ProcessBuilder.Redirect.INHERIT).start();
    }

    static String signal(String signal, Process process) throws Exception {
        new ProcessBuilder("bash", "-c", "kill " + signal + " " + process.pid()).start().waitFor();
        return "";
    }

    static String pause(int seconds) throws Exception {
        Thread.sleep(seconds * 1000L);
        return "";
    }

    static String summary(Queue<Long> nanos) {
        List<Long> sorted = nanos.stream().sorted().toList();
        return "p50 %.1f p99 %.1f max %.0f ms".formatted(sorted.get(sorted.size() / 2) / 1e6, sorted.get(sorted.size() * 99 / 100) / 1e6, sorted.getLast() / 1e6);
    }

    static long cpu(ProcessHandle process) {
        return process.info().totalCpuDuration().orElseThrow().toMillis();
    }

    static byte[] random(int length) {
        byte[] bytes = new byte[length];
        new Random(1).nextBytes(bytes);
        return bytes;
    }
}
