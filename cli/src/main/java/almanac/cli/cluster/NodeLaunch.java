package almanac.cli.cluster;

import almanac.engine.core.Role;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.node.ClassArchive;
import almanac.server.node.NodeMain;
import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The one place that decides a node's command line: its JVM's options, by role and by the size of the machine. */
public record NodeLaunch(int cores, long memoryMegabytes, Map<String, String> environment) {
    /** More than a committer's heap reaches in a storm of uploads. */
    private static final long TOUCHED_MEGABYTES = 2048;

    private static final Pattern COLLECTOR = Pattern.compile("-XX:\\+(Use(Serial|Parallel|G1|Z|Shenandoah|Epsilon)GC)");

    private static final List<String> EVERY_NODE = List.of(
            // The engine's tasks are virtual threads, with a carrier for each scheduler. Failing that, all share one.
            "--add-opens=java.base/java.lang=ALL-UNNAMED",
            "--add-exports=java.base/jdk.internal.vm=ALL-UNNAMED",
            "-Djdk.virtualThreadScheduler.parallelism=1",
            "-Djdk.virtualThreadScheduler.maxPoolSize=1",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:-DumpReplayDataOnError",
            // The counters' mapped file can stall a safepoint for as long as a busy disk takes to write it back.
            "-XX:+PerfDisableSharedMem",
            // The C library keeps what the collector and the compilers have freed, which creeps up by hundreds of MB.
            "-XX:TrimNativeHeapInterval=30000",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow");

    /**
     * For nodes that pass requests through deep libraries, and have no loops over rows. It halves the optimizing compiler's work,
     * both after a start and after an outage, whose rare branches have much code compiled anew. But it costs a committer a
     * tenth of its peak, so it is on only where the compilers must compete for cores. See journal/start-up.md.
     */
    private static final List<String> LESS_INLINING = List.of("-XX:FreqInlineSize=50", "-XX:InlineSmallCode=700");

    private static final int FEW_CORES = 4;

    /**
     * As many as Java starts on so few cores, for a node whose share of a larger machine is no more. Linux divides a session's time among
     * its threads, so after a start ten compilers would leave little to the two threads that load the copies. See journal/power-cut.md.
     */
    private static final String FEW_COMPILERS = "-XX:CICompilerCount=3";

    public static NodeLaunch onThisMachine() {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        return new NodeLaunch(system.getAvailableProcessors(), system.getTotalMemorySize() >> 20, System.getenv());
    }

    public List<String> command(ClusterConfig cluster, NodeConfig node) {
        List<String> command = new ArrayList<>();

        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        List<String> options = jvmOptions(cluster, node);
        command.addAll(ClassArchive.options(cluster.folderOf(node), absoluteClassPath(), options));
        command.addAll(options);
        command.addAll(List.of("-cp", absoluteClassPath(), NodeMain.class.getName()));
        command.add(
                cluster.folder().resolve(ClusterConfig.FILE).toAbsolutePath().toString());
        command.add(node.id());
        return command;
    }

    List<String> jvmOptions(ClusterConfig cluster, NodeConfig node) {
        List<String> added = addedOptions(node);
        List<String> options = new ArrayList<>(EVERY_NODE);
        if (mayCrashInEscapeAnalysis(Runtime.version())) {
            options.add("-XX:-DoEscapeAnalysis");
        }
        if (!node.has(Role.SERVE) && !node.has(Role.BUILD) && cores < 2 * neighbours(cluster, node)) {
            options.addAll(LESS_INLINING);
        }
        if (!node.has(Role.BUILD) && cores > FEW_CORES && cores <= FEW_CORES * neighbours(cluster, node)) {
            options.add(FEW_COMPILERS);
        }
        long heapMegabytes = heapMegabytes(node, neighbours(cluster, node));
        options.add("-Xmx" + heapMegabytes + "m");
        options.add("-XX:MaxDirectMemorySize=" + Math.max(heapMegabytes, 1024) + "m");
        options.add("-XX:ErrorFile=" + cluster.folderOf(node).toAbsolutePath().resolve("crash-%p.log"));
        // The JVM refuses two collectors, so only the last one named stays on. It reads the machine's defaults, then
        // ours, then the operator's for Almanac, and then _JAVA_OPTIONS.
        collectorsIn(variable("JAVA_TOOL_OPTIONS") + " " + variable("JDK_JAVA_OPTIONS"))
                .forEach(collector -> options.add("-XX:-" + collector));
        if (collectorsIn(String.join(" ", added) + " " + variable("_JAVA_OPTIONS"))
                .isEmpty()) {
            options.addAll(tuning(node, isCrowded(cluster, node)));
        }
        // On a virtual machine, the thread that grows the heap can stand still for 100 to 500 ms. On one machine
        // only serving nodes touch theirs, and less of it, since all its nodes take that memory together.
        boolean sizedByOperator = added.stream().anyMatch(option -> option.matches("-Xm[sx].*|-XX:\\w+HeapSize=.*"));
        boolean touches = cluster.spansHosts() || node.has(Role.SERVE);
        if (touches && !isCrowded(cluster, node) && !sizedByOperator) {
            long touched = cluster.spansHosts() ? heapMegabytes / 2 : heapMegabytes / 4;
            options.add("-Xms" + Math.min(touched, TOUCHED_MEGABYTES) + "m");
            options.add("-XX:+AlwaysPreTouch");
        }
        options.addAll(added);
        return options;
    }

    private static List<String> collectorsIn(String options) {
        return COLLECTOR.matcher(options).results().map(found -> found.group(1)).toList();
    }

    private String variable(String name) {
        return environment.getOrDefault(name, "");
    }

    /** JDK-8376104 ends the process while it splits the memory of an object that doesn't escape. */
    static boolean mayCrashInEscapeAnalysis(Runtime.Version java) {
        return (java.feature() == 25 && java.update() < 4) || (java.feature() == 26 && java.update() < 2);
    }

    private boolean isCrowded(ClusterConfig cluster, NodeConfig node) {
        return cores <= 4 && neighbours(cluster, node) > cores;
    }

    private static long neighbours(ClusterConfig cluster, NodeConfig node) {
        return cluster.nodes().stream()
                .filter(other -> other.host().equals(node.host()))
                .count();
    }

    /** Copies live in the page cache, so heaps leave most of the memory to it. */
    private long heapMegabytes(NodeConfig node, long neighbours) {
        return node.has(Role.BUILD)
                ? Math.clamp(memoryMegabytes / 4, 512, 32 << 10)
                : Math.clamp(memoryMegabytes / Math.max(4, 2 * neighbours), 256, 8 << 10);
    }

    private List<String> tuning(NodeConfig node, boolean crowded) {
        if (crowded) {
            // With more nodes than cores, a concurrent collector's threads would only take turns with the work, and
            // so many optimizing compilers would more than double the time to start.
            return List.of("-XX:+UseSerialGC", "-Xms48m", "-XX:TieredStopAtLevel=1");
        }
        // An upload makes gigabytes of garbage a second, and goes faster in memory that has been touched before. Any
        // other node collects as its HeapGoal asks.
        return onlyBuilds(node)
                ? List.of(
                        "-XX:+UseZGC",
                        "-Xms128m",
                        "-XX:ZCollectionIntervalMinor=0.5",
                        "-XX:ZCollectionIntervalMajor=300")
                : List.of("-XX:+UseZGC", "-Xms128m", "-XX:-ZProactive", "-XX:ZCollectionIntervalMajor=60");
    }

    private List<String> addedOptions(NodeConfig node) {
        StringBuilder text = new StringBuilder(variable("ALMANAC_JAVA_OPTIONS"));
        for (Role role : node.roles()) {
            text.append(' ').append(variable("ALMANAC_" + role.name() + "_JAVA_OPTIONS"));
        }
        return Arrays.stream(text.toString().split("\\s+"))
                .filter(option -> !option.isEmpty())
                .toList();
    }

    private static boolean onlyBuilds(NodeConfig node) {
        return node.roles().equals(List.of(Role.BUILD));
    }

    private static String absoluteClassPath() {
        return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }
}
