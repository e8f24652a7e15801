package almanac.checker.nemesis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import almanac.checker.workload.Cluster;
import almanac.checker.workload.Cluster.Node;
import almanac.checker.workload.Http;
import almanac.checker.workload.Http.Message;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A new cluster on this machine, run with the commands that a user has. It signals only its own processes. */
public final class LocalCluster implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration EXIT_LIMIT = Duration.ofMinutes(1);

    private final Path folder;
    private final Path home;
    private final List<String> options;
    private final Http http;
    private final DiskErrors diskErrors;
    private final Volumes volumes = new Volumes(this);
    private final Map<Path, ProcessHandle> processes = new ConcurrentHashMap<>();
    private final @Nullable S3Relay s3;
    private final AtomicInteger commands = new AtomicInteger();
    private volatile Cluster cluster;
    private Path almanac;
    private int recoveries;

    public enum Layout {
        /** One process for each node of each role, as {@code up} makes by default. */
        SEPARATE,
        /** Three processes that each have every role, for a small machine. */
        COMBINED,
        /** Three zones, each with two store nodes and two serving nodes, in three processes. */
        ZONES,
        /** Three processes with every role, and three serving nodes in a remote zone, though at no distance. */
        REMOTE;

        /** As {@code cluster init} takes them. */
        private List<String> nodes() {
            return switch (this) {
                case SEPARATE -> List.of();
                case COMBINED -> Collections.nCopies(3, "127.0.0.1=pointer,store,commit,build,serve");
                case ZONES ->
                    Stream.of("a", "b", "c")
                            .flatMap(zone -> Stream.of("pointer,store,commit,build", "store,serve", "serve")
                                    .map(roles -> "127.0.0.1=" + roles + "@" + zone))
                            .toList();
                case REMOTE ->
                    Stream.of(
                                    COMBINED.nodes(),
                                    Collections.nCopies(3, "127.0.0.1=serve@far"),
                                    List.of("--set=remote_zones=far"))
                            .flatMap(List::stream)
                            .toList();
            };
        }
    }

    public LocalCluster(
            Path almanac, Path folder, Layout layout, List<String> options, @Nullable S3Relay s3, boolean failsDisks)
            throws IOException, InterruptedException {
        if (Files.exists(folder)) {
            throw new IOException(folder + " exists. The faults destroy data, so name a new folder.");
        }
        Files.createDirectories(folder.resolve("logs"));
        this.almanac = almanac;
        this.folder = folder;
        this.options = options;
        this.s3 = s3;
        home = folder.resolve("cluster");
        diskErrors = new DiskErrors(folder);
        if (failsDisks) {
            run(diskErrors.buildCommand());
        }
        if (layout != Layout.SEPARATE) {
            almanac(
                    List.of("cluster", "init", "--dir=" + home),
                    Stream.concat(layout.nodes().stream(), options.stream()).toList());
            for (Node member : Cluster.read(file()).withRole("pointer")) {
                format(member);
            }
        }
        try {
            almanac(List.of("up", "--dir=" + home), layout == Layout.SEPARATE ? options : List.of());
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

    /** Has that release run the commands and the nodes that start from now on, and returns the one before. */
    Path install(Path release) {
        Path before = almanac;
        almanac = release;
        return before;
    }

    /** 0 if the status doesn't say. */
    int level() {
        return status().json().path("level").asInt(0);
    }

    /** The highest level that any node speaks, or 0 if the status doesn't say. */
    int highestSpokenLevel() {
        return status().json()
                .path("nodes")
                .valueStream()
                .flatMap(node -> node.path("levels").valueStream())
                .mapToInt(level -> level.asInt(0))
                .max()
                .orElse(0);
    }

    Path backups() {
        return folder.resolve("backups");
    }

    DiskErrors diskErrors() {
        return diskErrors;
    }

    Volumes volumes() {
        return volumes;
    }

    Optional<S3Relay> s3() {
        return Optional.ofNullable(s3);
    }

    Command begin(String... words) throws IOException {
        return beginUnder(List.of(), words);
    }

    /** @param wrapper a command that runs the rest, such as {@code env} */
    Command beginUnder(List<String> wrapper, String... words) throws IOException {
        return launch(Stream.concat(wrapper.stream(), words(List.of(words), List.of("--dir=" + home)).stream())
                .toList());
    }

    /** Runs one of the operator's commands, which may start and stop nodes. */
    void operate(String... words) throws IOException, InterruptedException {
        try {
            begin(words).awaitSuccess();
        } finally {
            if (Files.exists(file())) {
                cluster = adopt();
            }
        }
    }

    /** Kills one of the operator's commands unless it has ended by then. The next command takes over what it started. */
    void interrupt(Duration after, String... words) throws IOException, InterruptedException {
        Command command = begin(words);
        if (!command.process().waitFor(after)) {
            command.kill();
        }
    }

    /**
     * Destroys the cluster, and makes one from the newest backup at the same addresses, which clients go on trusting.
     *
     * @param firstAttempt after how long to kill the command and run it again
     */
    void recover(@Nullable Duration firstAttempt) throws IOException, InterruptedException {
        kill(cluster.nodes());
        recoveries++;
        List<String> words = new ArrayList<>(List.of("recover", backups().toString()));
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
        String[] command = words.toArray(String[]::new);
        if (firstAttempt == null) {
            operate(command);
            return;
        }
        interrupt(firstAttempt, command);
        Command again = begin(command);
        // It must refuse if the first attempt had only the nodes left to start.
        if (!again.succeeds()) {
            System.out.println(again.broken("refused").getMessage());
        }
        operate("up");
    }

    /** Takes over the nodes that a command has started, and their logs. */
    private Cluster adopt() throws IOException {
        Cluster read = Cluster.read(file());
        for (Node node : read.nodes()) {
            Path log = node.folder().resolve("node.log");
            follow(node);
            if (Files.exists(log)) {
                Files.move(log, newLog(node));
            }
        }
        return read;
    }

    /** For faults during a command that restarts nodes. */
    void followProcesses() throws IOException {
        for (Node node : cluster.nodes()) {
            follow(node);
        }
    }

    /** A pid file may be old or damaged, so it counts only if that process names this cluster. */
    private void follow(Node node) throws IOException {
        String pid;
        try {
            pid = Files.readString(node.folder().resolve("pid"), ISO_8859_1).strip();
        } catch (NoSuchFileException _) {
            return;
        }
        if (pid.matches("[0-9]{1,9}")) {
            ProcessHandle.of(Long.parseLong(pid))
                    .filter(process -> process.info().commandLine().orElse("").contains(file().toString()))
                    .ifPresent(process -> processes.put(node.folder(), process));
        }
    }

    /** How many lines with that text the nodes with a role have logged, in all their runs. */
    long countLogLines(String role, String text) throws IOException {
        long count = 0;
        for (Node node : cluster.withRole(role)) {
            count += countLogLines(node, text);
        }
        return count;
    }

    long countLogLines(Node node, String text) throws IOException {
        long count = 0;
        try (DirectoryStream<Path> logs = Files.newDirectoryStream(folder.resolve("logs"), node.id() + ".*.log")) {
            for (Path log : logs) {
                count += Files.readAllLines(log, ISO_8859_1).stream()
                        .filter(line -> line.contains(text))
                        .count();
            }
        }
        return count;
    }

    /** Kept outside the node's folder, which some faults replace. */
    private Path newLog(Node node) {
        return folder.resolve("logs").resolve(node.id() + "." + System.currentTimeMillis() + ".log");
    }

    void format(Node node) throws IOException, InterruptedException {
        almanac(List.of("cluster", "format", "--cluster=" + file(), "--id=" + node.id()), List.of());
    }

    void force(Node node) throws IOException, InterruptedException {
        almanac(List.of("cluster", "force", "--cluster=" + file(), "--id=" + node.id()), List.of("--accept-data-loss"));
    }

    void start(Node node) throws IOException {
        start(node, file());
    }

    /** In a session of its own, as with {@code up}, so that the kernel gives it the same share of the CPU as before. */
    void start(Node node, Path config) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(
                        "setsid", almanac.toString(), "node", "--cluster=" + config, "--id=" + node.id())
                .redirectErrorStream(true)
                .redirectOutput(newLog(node).toFile());
        builder.environment().putAll(diskErrors.environment());
        processes.put(node.folder(), builder.start().toHandle());
    }

    void kill(List<Node> nodes) throws BrokenClusterException, InterruptedException {
        nodes.forEach(node -> process(node).destroyForcibly());
        for (Node node : nodes) {
            awaitExit(node);
        }
    }

    void awaitExit(Node node) throws BrokenClusterException, InterruptedException {
        long deadline = System.nanoTime() + EXIT_LIMIT.toNanos();
        while (isRunning(node)) {
            if (System.nanoTime() - deadline > 0) {
                throw new BrokenClusterException(node.id() + " doesn't stop");
            }
            Thread.sleep(10);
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
        signal(process(node), signal);
    }

    /** All at one moment. */
    void signal(List<Node> nodes, String signal) throws IOException, InterruptedException {
        String pids = nodes.stream().map(node -> " " + process(node).pid()).collect(Collectors.joining());
        run(List.of("bash", "-c", "kill -" + signal + pids));
    }

    void stutter(Node node, Duration time) throws IOException, InterruptedException {
        String script = "while ((SECONDS < $1)); do kill -STOP $0; sleep 0.2; kill -CONT $0; sleep 0.02; done";
        run(List.of("bash", "-c", script, Long.toString(process(node).pid()), Long.toString(time.toSeconds())));
    }

    /** What a reboot takes from stopped nodes: the notes in memory that link to their folders. */
    void forgetProofs(List<Node> nodes) throws IOException, InterruptedException {
        List<Path> folders = nodes.stream()
                .map(node -> node.folder().toAbsolutePath().normalize())
                .toList();
        Path memory = Path.of("/dev/shm/almanac-" + Files.getAttribute(folder, "unix:uid"));
        try (DirectoryStream<Path> all = Files.newDirectoryStream(memory, Files::isDirectory)) {
            for (Path proofs : all) {
                try {
                    if (folders.contains(Files.readSymbolicLink(proofs.resolve("folder")))) {
                        run(List.of("rm", "-rf", proofs.toString()));
                    }
                } catch (NoSuchFileException _) {
                    // Another cluster's, which has just come or gone.
                }
            }
        }
    }

    /** The process may end at any moment, so the signal may miss. */
    void signal(ProcessHandle process, String signal) throws IOException, InterruptedException {
        if (process.isAlive()) {
            launch(List.of("bash", "-c", "kill -" + signal + " " + process.pid()))
                    .succeeds();
        }
    }

    Optional<Node> pointerLeader() {
        JsonNode nodes = status().json().path("nodes");
        return cluster.nodes().stream()
                .filter(node -> nodes.valueStream()
                        .anyMatch(status -> status.path("id").asString().equals(node.id())
                                && status.at("/pointer/role").asString("").equals("leader")))
                .findFirst();
    }

    /** What the status says against losing a zone now. */
    List<String> risksOfLosing(String zone) {
        return status().json()
                .path("zones")
                .valueStream()
                .filter(each -> each.path("zone").asString().equals(zone))
                .findAny()
                .map(each ->
                        each.path("risks").valueStream().map(JsonNode::asString).toList())
                .orElse(List.of("The status doesn't name it."));
    }

    String membershipOf(Node node, Node asked) {
        return http.send(asked, askStatus(), TIMEOUT)
                .json()
                .path("nodes")
                .valueStream()
                .filter(status -> status.path("id").asString().equals(node.id()))
                .map(status -> status.path("membership").asString())
                .findAny()
                .orElse("");
    }

    boolean isReady(Node node) {
        return http.send(node, Message.of("GET", "/health"), TIMEOUT).status() == 200;
    }

    boolean pointersAreReady(List<Node> members) {
        JsonNode nodes =
                http.send(members.getFirst(), askStatus(), TIMEOUT).json().path("nodes");
        return members.stream()
                .allMatch(member -> nodes.valueStream()
                        .anyMatch(status -> status.path("id").asString().equals(member.id())
                                && status.at("/pointer/ready").asBoolean(false)));
    }

    Http.Reply health(Node node) {
        return http.send(node, Message.of("GET", "/health"), TIMEOUT);
    }

    /** A recovery changes the admin token. */
    private Message askStatus() {
        return Message.of("GET", "/v1/status").with("Authorization", "Bearer " + cluster.adminToken());
    }

    private Http.Reply status() {
        return http.send(cluster.nodes().getFirst(), askStatus(), TIMEOUT);
    }

    /** What keeps the cluster from bearing the next fault, if anything. */
    Optional<String> weakness(boolean withCopies) {
        for (Node node : cluster.nodes()) {
            Http.Reply health = health(node);
            if (health.status() != 200) {
                return Optional.of(node.id() + " is not ready: " + health);
            }
        }
        Http.Reply status = status();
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
        launch(command).awaitSuccess();
    }

    private Command launch(List<String> words) throws IOException {
        Path output = folder.resolve("logs/command-" + commands.incrementAndGet() + ".log");
        ProcessBuilder builder =
                new ProcessBuilder(words).redirectErrorStream(true).redirectOutput(output.toFile());
        // Or else this cluster would become the one that the user's own commands find.
        builder.environment().put("XDG_STATE_HOME", folder.resolve("state").toString());
        builder.environment().putAll(diskErrors.environment());
        return new Command(words, builder.start(), output);
    }

    /** Also ends a command that is under way, and the nodes that it has started. */
    @Override
    public void close() {
        ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
        processes.values().forEach(ProcessHandle::destroyForcibly);
        http.close();
        try {
            volumes.unmountAll();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
