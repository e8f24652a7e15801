package almanac.checker.nemesis;

import almanac.checker.workload.Cluster;
import almanac.checker.workload.Cluster.Node;
import almanac.checker.workload.Http;
import almanac.checker.workload.Http.Message;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** A new cluster on this machine, run with the commands that a user has. It signals only its own processes. */
public final class LocalCluster implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final Path almanac;
    private final Cluster cluster;
    private final Http http;
    private final Map<Node, ProcessHandle> processes = new ConcurrentHashMap<>();

    public enum Layout {
        /** One process for each node of each role, as {@code up} makes by default. */
        SEPARATE,
        /** Three processes that each have every role, for a small machine. */
        COMBINED
    }

    public LocalCluster(Path almanac, Path folder, Layout layout, List<String> options)
            throws IOException, InterruptedException {
        if (Files.exists(folder)) {
            throw new IOException(folder + " exists. The faults destroy data, so name a new folder.");
        }
        this.almanac = almanac;
        String dir = "--dir=" + folder;
        if (layout == Layout.COMBINED) {
            String node = "127.0.0.1=pointer,store,commit,build,serve";
            almanac(List.of("cluster", "init", dir, node, node, node), options);
            for (Node member : Cluster.read(folder.resolve("cluster.json")).nodes()) {
                almanac(
                        List.of(
                                "cluster",
                                "format",
                                "--cluster=" + folder.resolve("cluster.json"),
                                "--id=" + member.id()),
                        List.of());
            }
        }
        try {
            almanac(List.of("up", dir), layout == Layout.COMBINED ? List.of() : options);
        } catch (IOException e) {
            almanac(List.of("down", dir), List.of());
            throw e;
        }
        cluster = Cluster.read(folder.resolve("cluster.json"));
        http = new Http(cluster.adminToken());
        for (Node node : cluster.nodes()) {
            long pid = Long.parseLong(
                    Files.readString(node.folder().resolve("pid")).strip());
            processes.put(node, ProcessHandle.of(pid).orElseThrow());
            Files.move(node.folder().resolve("node.log"), log(node));
        }
    }

    public Cluster cluster() {
        return cluster;
    }

    /** Kept outside the node's folder, which some faults replace. */
    private Path log(Node node) {
        return cluster.file().resolveSibling(node.id() + ".log");
    }

    /** In a session of its own, as with {@code up}, so that the kernel gives it the same share of the CPU as before. */
    void start(Node node) throws IOException {
        Process process = new ProcessBuilder(
                        "setsid",
                        almanac.toString(),
                        "node",
                        "--cluster",
                        cluster.file().toString(),
                        "--id",
                        node.id())
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(log(node).toFile()))
                .start();
        processes.put(node, process.toHandle());
    }

    void kill(List<Node> nodes) throws InterruptedException {
        nodes.forEach(node -> process(node).destroyForcibly());
        for (Node node : nodes) {
            while (isRunning(node)) {
                Thread.sleep(10);
            }
        }
    }

    /** A process that nobody has reaped counts as alive, so this asks for its threads, which hold its lock. */
    boolean isRunning(Node node) {
        ProcessHandle process = process(node);
        String[] threads =
                Path.of("/proc", Long.toString(process.pid()), "task").toFile().list();
        return process.isAlive()
                && threads != null
                && (threads.length > 1 || process.info().command().isPresent());
    }

    void signal(Node node, String signal) throws IOException, InterruptedException {
        if (isRunning(node)) {
            run(List.of("bash", "-c", "kill -" + signal + " " + process(node).pid()));
        }
    }

    /** What keeps the cluster from bearing the next fault, if anything. */
    Optional<String> weakness() {
        for (Node node : cluster.nodes()) {
            Http.Reply health = http.send(node, Message.of("GET", "/health"), TIMEOUT);
            if (health.status() != 200) {
                return Optional.of(node.id() + " is not ready: " + health);
            }
        }
        Http.Reply status = http.send(cluster.nodes().getFirst(), Message.of("GET", "/v1/status"), TIMEOUT);
        JsonNode nodes = status.json().path("nodes");
        boolean safe = !nodes.isEmpty() && nodes.valueStream().allMatch(LocalCluster::holdsNothingAlone);
        return safe ? Optional.empty() : Optional.of("Not safe to stop: " + status);
    }

    /** A table with one copy makes its serving node unsafe to stop, but a copy is never the only one to hold a change. */
    private static boolean holdsNothingAlone(JsonNode node) {
        return node.path("safe_to_stop").asBoolean(false)
                || node.path("roles")
                                .valueStream()
                                .allMatch(role -> role.asString().equals("serve"))
                        && node.has("roles");
    }

    private ProcessHandle process(Node node) {
        return Objects.requireNonNull(processes.get(node));
    }

    private void almanac(List<String> command, List<String> options) throws IOException, InterruptedException {
        run(Stream.of(List.of(almanac.toString()), command, options)
                .flatMap(List::stream)
                .toList());
    }

    static void run(List<String> command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = String.join("\n", process.inputReader().readAllLines());
        if (process.waitFor() != 0) {
            throw new IOException(String.join(" ", command) + " failed:\n" + output);
        }
    }

    @Override
    public void close() {
        processes.values().forEach(ProcessHandle::destroyForcibly);
        http.close();
    }
}
