package almanac.cli.cluster;

import almanac.client.Authorities;
import almanac.engine.catalog.Membership;
import almanac.engine.core.Role;
import almanac.server.config.ClusterConfig;
import almanac.server.config.ClusterException;
import almanac.server.config.ClusterFiles;
import almanac.server.config.NodeConfig;
import almanac.server.config.Ports;
import almanac.server.config.SavedMembers;
import almanac.server.config.TlsFiles;
import almanac.server.config.Unfinished;
import almanac.server.node.NodeFolder;
import almanac.server.pointer.PointerService;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * A cluster on this machine, one process a node. The processes outlive this one. Failures that an operator can mend are
 * {@link ClusterException}s.
 */
public final class LocalCluster {
    private static final Duration READY_TIMEOUT = Duration.ofMinutes(3);

    /** For a node's hand-over, which follows its notice. */
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);

    private static final Duration PORTS_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration KILL_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration LOOK_INTERVAL = Duration.ofSeconds(1);
    private static final int LOOKS_AT_A_REFUSAL = 4;

    private final ClusterConfig config;

    /** Processes started here, which are known even before they have claimed their folders. */
    private final Map<String, Process> started;

    private boolean retired;

    private LocalCluster(ClusterConfig config) {
        this(config, new ConcurrentHashMap<>());
    }

    private LocalCluster(ClusterConfig config, Map<String, Process> started) {
        this.config = config;
        this.started = started;
    }

    public static boolean exists(Path dir) {
        return Files.exists(dir.resolve(ClusterConfig.FILE));
    }

    /** Makes a new cluster's files, and starts nothing. */
    public static LocalCluster create(Path dir, Layout layout) throws IOException {
        LocalCluster cluster = createUnformatted(dir, layout);
        cluster.config.with(Role.POINTER).forEach(node -> PointerService.format(cluster.config, node));
        return cluster;
    }

    /** The same without a map, which a recovery brings. */
    public static LocalCluster createUnformatted(Path dir, Layout layout) throws IOException {
        layout.nodes().forEach(Ports::requireFree);
        return new LocalCluster(ClusterFiles.create(dir, layout.nodes(), layout.settings()));
    }

    public static LocalCluster open(Path dir) {
        if (!exists(dir)) {
            throw new ClusterException("there is no cluster in " + dir + "; name its folder with --dir");
        }
        return new LocalCluster(ClusterFiles.read(dir.resolve(ClusterConfig.FILE)));
    }

    public ClusterConfig config() {
        return config;
    }

    /** The folder's cluster.json as it is now. */
    ClusterConfig readFile() {
        return ClusterFiles.read(config.folder().resolve(ClusterConfig.FILE));
    }

    /** Takes a node that has left the cluster out of cluster.json. It may be the last seed, so the members that the file lacks are added, unless they are leaving too. */
    void forget(String id, @Nullable Membership members) throws IOException {
        ClusterConfig file = readFile();
        ClusterConfig next = file;
        for (NodeConfig member : file.under(members).nodes()) {
            if (file.named(List.of(member.id())).isEmpty() && members != null && members.isRemaining(member.id())) {
                next = next.plus(member);
            }
        }
        if (!file.without(id).equals(file)) {
            next.without(id).write();
        }
    }

    /** The same processes, under a changed cluster.json. */
    LocalCluster with(ClusterConfig changed) {
        return new LocalCluster(changed, started);
    }

    /** Waits for other commands that start nodes, and keeps them waiting until the result is closed. */
    FileChannel takeTurn() throws IOException {
        FileChannel turn = FileChannel.open(
                config.folder().resolve("up.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        turn.lock();
        return turn;
    }

    /** Starts the nodes that are not running, waits until all are ready, and returns how many it started. */
    public int up() throws IOException, InterruptedException {
        try (FileChannel _ = takeTurn()) {
            Unfinished.requireRenewed(config);
            List<NodeConfig> stopped = requireFreePorts();
            for (NodeConfig node : stopped) {
                launch(node);
            }
            awaitReady(config.ownNodes());
            return stopped.size();
        }
    }

    /** Refuses unless the nodes that are not running could listen, and returns those. */
    public List<NodeConfig> requireFreePorts() throws IOException {
        List<NodeConfig> stopped = new ArrayList<>();
        for (NodeConfig node : config.ownNodes()) {
            if (process(node).isEmpty()) {
                Ports.requireFree(node);
                stopped.add(node);
            }
        }
        return stopped;
    }

    /** Stops every node, by force if it takes long, and returns how many were running. The data stays. */
    public int down() throws IOException, InterruptedException {
        return stop(config.ownNodes());
    }

    /** The same for some nodes. */
    public int stop(List<NodeConfig> nodes) throws IOException, InterruptedException {
        int running = 0;
        for (NodeConfig node : nodes) {
            Optional<ProcessHandle> process = process(node);
            process.ifPresent(ProcessHandle::destroy);
            running += process.isPresent() ? 1 : 0;
        }
        long deadlineNanos =
                System.nanoTime() + STOP_TIMEOUT.plus(config.stopNotice()).toNanos();
        for (NodeConfig node : nodes) {
            if (!awaitExit(node, deadlineNanos)) {
                kill(node);
            }
        }
        return running;
    }

    /** Kills every node, and lets no thread start another through this object. For a shutdown hook. */
    public void retire() throws IOException, InterruptedException {
        synchronized (this) {
            retired = true;
        }
        killAll();
    }

    /** Ends all nodes at once with SIGKILL, and waits until they are gone. */
    public void killAll() throws IOException, InterruptedException {
        for (NodeConfig node : config.ownNodes()) {
            process(node).ifPresent(ProcessHandle::destroyForcibly);
        }
        for (NodeConfig node : config.ownNodes()) {
            kill(node.id());
        }
    }

    /** Starts one node unless it is running, and waits until it is ready. If it needs others too, use {@link #up}. */
    public void start(String id) throws IOException, InterruptedException {
        NodeConfig node = config.node(id);
        if (process(node).isEmpty()) {
            launch(node);
        }
        awaitReady(List.of(node));
    }

    /** Starts one node unless it is running, and doesn't wait for it. */
    public void launch(String id) throws IOException {
        NodeConfig node = config.node(id);
        if (process(node).isEmpty()) {
            Ports.requireFree(node);
            launch(node);
        }
    }

    /** Whether this folder starts nodes, and all on this machine's loopback address. */
    public boolean isOnThisMachine() {
        return config.ownHosts().equals(List.of(Ports.LOOPBACK));
    }

    /** Ends one node with SIGKILL, as a crash would, and waits until it is gone. */
    public void kill(String id) throws IOException, InterruptedException {
        kill(config.node(id));
    }

    private void kill(NodeConfig node) throws IOException, InterruptedException {
        process(node).ifPresent(ProcessHandle::destroyForcibly);
        if (!awaitExit(node, System.nanoTime() + KILL_TIMEOUT.toNanos())) {
            throw new ClusterException(node.id() + " is still running after SIGKILL; look for a stuck disk");
        }
    }

    /** Whether it is known that no node is running. Nodes on other machines may be. */
    public boolean isDown() throws IOException {
        if (!isOnThisMachine()) {
            return false;
        }
        for (NodeConfig node : config.nodes()) {
            if (node.runsElsewhere() ? Ports.isListening(node) : process(node).isPresent()) {
                return false;
            }
        }
        return true;
    }

    /** The node's process, if it is running. */
    public Optional<ProcessHandle> process(String id) throws IOException {
        return process(config.node(id));
    }

    private Optional<ProcessHandle> process(NodeConfig node) throws IOException {
        Process child = started.get(node.id());
        if (child != null && child.isAlive()) {
            return Optional.of(child.toHandle());
        }
        return NodeFolder.of(config, node).owner().stream().boxed().findFirst().flatMap(ProcessHandle::of);
    }

    private synchronized void launch(NodeConfig node) throws IOException {
        if (retired) {
            throw new ClusterException("the cluster is being stopped");
        }
        // In a session of its own, the node gets no signal from the terminal.
        List<String> command = new ArrayList<>(List.of("setsid"));
        command.addAll(NodeLaunch.onThisMachine().command(config, node));
        Process process = new ProcessBuilder(command)
                .directory(config.folder().toFile())
                .redirectInput(new File("/dev/null"))
                .redirectOutput(Redirect.appendTo(
                        NodeFolder.of(config, node).prepareLog().toFile()))
                .redirectErrorStream(true)
                .start();
        started.put(node.id(), process);
    }

    private void awaitReady(List<NodeConfig> awaited) throws IOException, InterruptedException {
        List<NodeConfig> nodes = new ArrayList<>(awaited);
        long deadlineNanos = System.nanoTime() + READY_TIMEOUT.toNanos();
        SSLSocketFactory tls = config.usesTls()
                ? Authorities.in(TlsFiles.authoritiesOf(config)).getSocketFactory()
                : null;
        List<NodeConfig> waiting = new ArrayList<>(nodes);
        Map<NodeConfig, Integer> refusals = new HashMap<>();
        long lookedNanos = System.nanoTime();
        while (true) {
            // A node that was ready may die too, and be the reason that others never are.
            for (NodeConfig node : nodes) {
                requireRunning(node);
            }
            while (!waiting.isEmpty() && Health.of(waiting.getFirst(), tls).ready()) {
                waiting.removeFirst();
            }
            if (waiting.isEmpty()) {
                return;
            }
            if (System.nanoTime() - lookedNanos > LOOK_INTERVAL.toNanos()) {
                for (NodeConfig node : List.copyOf(waiting)) {
                    Health health = Health.of(node, tls);
                    requireWilling(node, health, refusals);
                    // Its removal outlasted the command that began it.
                    if (health.isRetired()) {
                        stop(List.of(node));
                        forget(node.id(), SavedMembers.of(config, node).read());
                        nodes.remove(node);
                        waiting.remove(node);
                    }
                }
                lookedNanos = System.nanoTime();
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                NodeConfig first = waiting.getFirst();
                waiting.removeIf(node -> Health.of(node, tls).ready());
                throw new ClusterException("still not ready after %d s, and left running: %s. %s"
                        .formatted(
                                READY_TIMEOUT.toSeconds(),
                                String.join(
                                        ", ",
                                        waiting.stream().map(NodeConfig::id).toList()),
                                NodeFolder.of(config, first).logTail()));
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    void requireRunning(NodeConfig node) throws IOException {
        if (process(node).isEmpty()) {
            Process child = started.get(node.id());
            throw new ClusterException("%s stopped%s while starting. The other nodes are left running. %s"
                    .formatted(
                            node.id(),
                            child == null ? "" : " with exit code " + child.exitValue(),
                            NodeFolder.of(config, node).logTail()));
        }
    }

    /** A node that has been mended takes a few seconds to say so, hence the count. */
    private static void requireWilling(NodeConfig node, Health health, Map<NodeConfig, Integer> refusals) {
        if (health.refusal() == null) {
            refusals.remove(node);
        } else if (refusals.merge(node, 1, Integer::sum) >= LOOKS_AT_A_REFUSAL) {
            throw new ClusterException(
                    node.id() + " refuses to work, and the nodes are left running. " + health.refusal());
        }
    }

    private boolean awaitExit(NodeConfig node, long deadlineNanos) throws IOException, InterruptedException {
        while (process(node).isPresent()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                return false;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        // A dying process lets go of its folder's lock before its ports. Past this wait, they are another program's.
        long portsDeadlineNanos = System.nanoTime() + PORTS_TIMEOUT.toNanos();
        while (node.host().equals(Ports.LOOPBACK)
                && !Ports.areFree(node)
                && System.nanoTime() - portsDeadlineNanos < 0) {
            Thread.sleep(POLL_INTERVAL);
        }
        return true;
    }
}
