package almanac.server.pointer;

import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.identity.Inquest;
import almanac.server.identity.Witness;
import almanac.server.net.PeerNetwork;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Runs a group's members as processes of their own, which can be killed and frozen. */
final class MemberProcesses implements AutoCloseable {
    private final PointerGroup group;
    private final List<String> javaOptions;
    private final MemberCalls calls;
    private final Map<Integer, Process> processes = new HashMap<>();

    MemberProcesses(PointerGroup group, String... javaOptions) {
        this.group = group;
        this.javaOptions = List.of(javaOptions);
        this.calls = new MemberCalls(group.network);
    }

    /** One member, which ends with the process that started it. */
    public static void main(String[] arguments) throws IOException {
        ClusterConfig cluster = ClusterConfig.read(Path.of(arguments[0]));
        PointerService.start(
                cluster,
                cluster.node(arguments[1]),
                new PeerNetwork(cluster.secret()),
                new Witness(cluster.folderOf(cluster.node(arguments[1]))),
                (_, _, _) -> Inquest.Findings.NONE);
        System.in.readAllBytes();
        Runtime.getRuntime().halt(0);
    }

    /** Starts those that aren't running. */
    void startAll() throws IOException {
        for (int member = 0; member < group.cluster.nodes().size(); member++) {
            start(member);
        }
    }

    void start(int member) throws IOException {
        if (!processes.containsKey(member)) {
            processes.put(member, launch(group.node(member)));
        }
    }

    /** As after {@link #limitFileBytes}, from its first write on. */
    void startWithAFullDisk(int member) throws IOException {
        processes.put(member, launch(group.node(member), "prlimit", "--fsize=1:"));
    }

    void awaitReady() {
        PointerGroup.await(
                "every member is ready",
                () -> reports().stream().filter(Report::ready).count() == processes.size());
    }

    int leader() {
        int[] leader = {-1};
        PointerGroup.await("a member leads", () -> {
            Optional<Report> report = reports().stream().filter(Report::leads).findAny();
            report.ifPresent(found -> leader[0] = Integer.parseInt(found.id().substring(1)));
            return report.isPresent();
        });
        return leader[0];
    }

    List<Report> reports() {
        return group.cluster.nodes().stream().map(calls::report).toList().stream()
                .map(CompletableFuture::join)
                .filter(Objects::nonNull)
                .toList();
    }

    void kill(int... members) {
        List<Process> killed = new ArrayList<>();
        for (int member : members) {
            killed.add(processes.remove(member).destroyForcibly());
        }
        killed.forEach(process -> process.onExit().join());
    }

    /** Kills them, and leaves them no proof. */
    void reboot(int... members) throws IOException {
        kill(members);
        for (int member : members) {
            group.proofs(member).forget();
        }
    }

    void freeze(int member) throws IOException {
        run("kill -STOP " + process(member).pid());
    }

    void thaw(int member) throws IOException {
        run("kill -CONT " + process(member).pid());
    }

    /** With a small limit, the member's writes fail as they do on a full disk. */
    void limitFileBytes(int member, String limit) throws IOException {
        run("prlimit --pid " + process(member).pid() + " --fsize=" + limit + ":");
    }

    Process process(int member) {
        return processes.get(member);
    }

    private Process launch(NodeConfig node, String... wrapper) throws IOException {
        List<String> command = new ArrayList<>(List.of(wrapper));
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(javaOptions);
        command.addAll(List.of(
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                System.getProperty("java.class.path"),
                MemberProcesses.class.getName(),
                group.cluster.folder().resolve(ClusterConfig.FILE).toString(),
                node.id()));
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(
                        group.cluster.folder().resolve(node.id() + ".log").toFile()))
                .start();
    }

    private static void run(String command) throws IOException {
        if (new ProcessBuilder("sh", "-c", command).start().onExit().join().exitValue() != 0) {
            throw new IOException(command + " failed");
        }
    }

    @Override
    public void close() {
        kill(processes.keySet().stream().mapToInt(member -> member).toArray());
        calls.close();
    }
}
