package almanac.checker.nemesis;

import almanac.checker.workload.Cluster;
import almanac.checker.workload.Cluster.Node;
import almanac.checker.workload.Http;
import almanac.checker.workload.Http.Message;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** A new cluster on this machine, run with the commands that a user has. It signals only its own processes. */
public final class LocalCluster implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration COMMAND_LIMIT = Duration.ofMinutes(10);

    private final Path almanac;
    private final Path folder;
    private final Path home;
    private final List<String> options;
    private final Http http;
    private final Map<Path, ProcessHandle> processes = new ConcurrentHashMap<>();
    private volatile Cluster cluster;
    private int recoveries;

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
        Files.createDirectories(folder.resolve("logs"));
        this.almanac = almanac;
        this.folder = folder;
        this.options = options;
        home = folder.resolve("cluster");
        if (layout == Layout.COMBINED) {
            String node = "127.0.0.1=pointer,store,commit,build,serve";
            almanac(List.of("cluster", "init", "--dir=" + home, node, node, node), options);
            for (Node member : Cluster.read(file()).nodes()) {
                almanac(List.of("cluster", "format", "--cluster=" + file(), "--id=" + member.id()), List.of());
            }
        }
        try {
            almanac(List.of("up", "--dir=" + home), layout == Layout.COMBINED ? List.of() : options);
        } catch (IOException e) {
            almanac(List.of("down", "--dir=" + home), List.of());
            throw e;
        }
        cluster = adopt();
        http = new Http(cluster, cluster.adminToken());
    }

    /** The nodes as the last command left them. */
    public Cluster cluster() {
        return cluster;
    }

    private Path file() {
        return home.resolve("cluster.json");
    }

    String backups() {
        return folder.resolve("backups").toString();
    }

    Node oneOf(Random random, String... roles) {
        List<List<Node>> groups = Stream.of(roles)
                .map(cluster::withRole)
                .filter(group -> !group.isEmpty())
                .toList();
        List<Node> nodes = groups.get(random.nextInt(groups.size()));
        return nodes.get(random.nextInt(nodes.size()));
    }

    /** Runs one of the operator's commands, which may start and stop nodes. */
    void operate(String... words) throws IOException, InterruptedException {
        try {
            almanac(List.of(words), List.of("--dir=" + home));
        } finally {
            if (Files.exists(file())) {
                cluster = adopt();
            }
        }
    }

    /** Kills one of the operator's commands unless it has ended by then. The next command takes over what it started. */
    void interrupt(Duration after, String... words) throws IOException, InterruptedException {
        Process process = launch(words(List.of(words), List.of("--dir=" + home)));
        if (!process.waitFor(after)) {
            process.destroyForcibly().waitFor();
        }
    }

    /** Destroys the cluster, and makes one from the newest backup at the same addresses, which clients go on trusting. */
    void recover() throws IOException, InterruptedException {
        kill(cluster.nodes());
        recoveries++;
        List<String> words = new ArrayList<>(List.of("recover", backups()));
        options.forEach(option -> words.add(option.contains("s3_bucket=") ? option + "-" + recoveries : option));
        if (options.contains("--tls")) {
            Path kept = folder.resolve("tls");
            if (!Files.exists(kept)) {
                Files.move(home.resolve("tls"), kept);
            }
            words.add("--set=tls_ca=" + kept.resolve("ca.pem"));
            words.add("--set=tls_certificate=" + kept.resolve("hosts/127.0.0.1.pem"));
            words.add("--set=tls_key=" + kept.resolve("hosts/127.0.0.1.key"));
        }
        run(List.of("rm", "-r", home.toString()));
        operate(words.toArray(String[]::new));
    }

    /** Takes over the nodes that a command has started, which are those with a log in their folder. */
    private Cluster adopt() throws IOException {
        Cluster read = Cluster.read(file());
        for (Node node : read.nodes()) {
            Path log = node.folder().resolve("node.log");
            Path pid = node.folder().resolve("pid");
            if (Files.exists(log) && Files.exists(pid)) {
                ProcessHandle.of(Long.parseLong(Files.readString(pid).strip()))
                        .ifPresent(process -> processes.put(node.folder(), process));
                Files.move(log, newLog(node));
            }
        }
        return read;
    }

    /** Kept outside the node's folder, which some faults replace. */
    private Path newLog(Node node) {
        return folder.resolve("logs").resolve(node.id() + "." + System.currentTimeMillis() + ".log");
    }

    /** In a session of its own, as with {@code up}, so that the kernel gives it the same share of the CPU as before. */
    void start(Node node) throws IOException {
        Process process = new ProcessBuilder(
                        "setsid", almanac.toString(), "node", "--cluster=" + file(), "--id=" + node.id())
                .redirectErrorStream(true)
                .redirectOutput(newLog(node).toFile())
                .start();
        processes.put(node.folder(), process.toHandle());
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
    Optional<String> weakness(boolean withCopies) {
        for (Node node : cluster.nodes()) {
            Http.Reply health = http.send(node, Message.of("GET", "/health"), TIMEOUT);
            if (health.status() != 200) {
                return Optional.of(node.id() + " is not ready: " + health);
            }
        }
        Http.Reply status = http.send(cluster.nodes().getFirst(), Message.of("GET", "/v1/status"), TIMEOUT);
        JsonNode nodes = status.json().path("nodes");
        if (nodes.isEmpty()) {
            return Optional.of("No status: " + status);
        }
        return nodes.valueStream()
                .filter(node -> !node.path("safe_to_stop").asBoolean(false) && (withCopies || !onlyServes(node)))
                .findFirst()
                .map(node -> "Not safe to stop: " + node + " of " + nodes);
    }

    /** A table with one copy makes its serving node unsafe to stop, but a copy is never the only one to hold a change. */
    private static boolean onlyServes(JsonNode node) {
        return node.path("roles").size() == 1 && node.at("/roles/0").asString().equals("serve");
    }

    private ProcessHandle process(Node node) {
        return Objects.requireNonNull(processes.get(node.folder()));
    }

    private void almanac(List<String> command, List<String> more) throws IOException, InterruptedException {
        run(words(command, more));
    }

    private List<String> words(List<String> command, List<String> more) {
        return Stream.of(List.of(almanac.toString()), command, more)
                .flatMap(List::stream)
                .toList();
    }

    void run(List<String> command) throws IOException, InterruptedException {
        Process process = launch(command);
        if (!process.waitFor(COMMAND_LIMIT) || process.exitValue() != 0) {
            process.destroyForcibly();
            throw new BrokenClusterException(String.join(" ", command) + " failed:\n" + Files.readString(output()));
        }
    }

    private Process launch(List<String> command) throws IOException {
        ProcessBuilder builder =
                new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(output().toFile());
        // Or else this cluster would become the one that the user's own commands find.
        builder.environment().put("XDG_STATE_HOME", folder.resolve("state").toString());
        return builder.start();
    }

    private Path output() {
        return folder.resolve("logs/command.log");
    }

    /** Also ends a command that is under way, and the nodes that it has started. */
    @Override
    public void close() {
        ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
        processes.values().forEach(ProcessHandle::destroyForcibly);
        http.close();
    }
}
