package almanac.bench;

import static java.util.Objects.requireNonNull;

import almanac.cli.cluster.LocalCluster;
import almanac.engine.core.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Takes one node away at a time under the load, brings it back, and times the slowest edit all through. */
@Command(
        name = "failover",
        sortOptions = false,
        mixinStandardHelpOptions = true,
        description = "Kill and freeze a node of each role under load, and time how long any edit waits.")
final class FailoverBenchmark extends UnderLoad {
    private static final double TARGET_SECONDS = 1;
    private static final double CALM_SECONDS = 0.25;
    private static final int MOST_SECONDS_TO_CALM = 30;

    @SuppressWarnings("IdentifierName")
    enum Fault {
        kill,
        freeze,
        slow
    }

    /** A leader and a follower are pointer nodes. */
    @SuppressWarnings("IdentifierName")
    enum Victim {
        leader,
        follower,
        store,
        commit,
        build,
        serve
    }

    @Option(
            names = "--faults",
            split = ",",
            paramLabel = "FAULT",
            defaultValue = "kill,freeze",
            description =
                    "SIGKILL and a restart, SIGSTOP and SIGCONT, or slow to run for 5 ms in each 50. Default: ${DEFAULT-VALUE}.")
    List<Fault> faults = List.of();

    @Option(
            names = "--victims",
            split = ",",
            paramLabel = "NODE",
            defaultValue = "leader,follower,store,commit,build,serve",
            description = "Whom each fault meets, in turn. Default: ${DEFAULT-VALUE}.")
    List<Victim> victims = List.of();

    @Option(
            names = "--outage",
            paramLabel = "SECONDS",
            converter = Count.Positive.class,
            description = "How long a node stays away. Default: ${DEFAULT-VALUE}.")
    int outageSeconds = 5;

    @Option(
            names = "--settle",
            paramLabel = "SECONDS",
            converter = Count.Positive.class,
            description = "The least time between a node's being ready and the next fault. Default: ${DEFAULT-VALUE}.")
    int settleSeconds = 5;

    @Option(
            names = "--during-replace",
            description =
                    "Strike a third of the way into a replace, and time that too. It is sent by the Java client, or with --cli.")
    boolean duringReplace;

    private double unharmedSeconds;
    private double worstSlowdown = Double.NaN;
    private final Map<String, Double> longestWaits = new LinkedHashMap<>();
    private @Nullable LocalCluster nodes;

    FailoverBenchmark() {
        super(10_000_000, 0);
        cluster.stores = 3;
        cluster.committers = 2;
        cluster.builders = 2;
        load.hedged = true;
    }

    @Override
    Dataset.Shape plan() {
        requireOwnCluster();
        require(
                cluster.stores >= 3 && cluster.committers >= 2 && cluster.builders >= 2 && cluster.serving >= 2,
                "each role needs a stand-in: at least 3 store nodes, and 2 of the others");
        require(load.copies != 1 && load.edits > 0, "this needs edits, and more than one copy of each table");
        require(
                !duringReplace || !(data.curl || data.parts > 0 || data.paceSeconds > 0),
                "--during-replace sends with the Java client, or with --cli");
        data.client |= duringReplace && !data.cli;
        return super.plan();
    }

    @Override
    boolean hasLatencyGuards() {
        return false;
    }

    @Override
    void measure(Run run, Testbed testbed, Report report) throws IOException, InterruptedException {
        nodes = testbed.ownCluster();
        super.measure(run, testbed, report);
    }

    @Override
    void prepare(Run run, Report report) throws IOException, InterruptedException {
        if (duringReplace) {
            run.writeHotFile(1);
        }
    }

    @Override
    void work(Run run, Timings timings, Report report) throws IOException, InterruptedException {
        HttpNodes control = run.nodes(run.loops.create("status"), Role.BUILD, "status");
        if (duringReplace) {
            // The first is slow, in processes that are new.
            run.replaceHotTable();
            unharmedSeconds = run.replaceHotTable().live();
            report.line("no fault", "replaced in %.2f s", unharmedSeconds);
        }
        report.line("no fault", "longest wait %.2f s", timings.takeLongestEditSeconds());
        for (Fault fault : faults) {
            for (Victim victim : victims) {
                strike(fault, victim, choose(victim, run, control), run, timings, report);
            }
        }
    }

    private void strike(Fault fault, Victim victim, String id, Run run, Timings timings, Report report)
            throws IOException, InterruptedException {
        LocalCluster local = requireNonNull(nodes);
        FutureTask<Run.Replace> replacing = new FutureTask<>(run::replaceHotTable);
        if (duringReplace) {
            Thread.ofPlatform().name("bench-replace").daemon().start(replacing);
            Thread.sleep(Duration.ofMillis((long) (unharmedSeconds * 1000 / 3)));
        }
        // As the client library does, lookups go to the other copies meanwhile.
        run.placement.avoid(id);
        if (fault == Fault.slow) {
            signal(
                    id,
                    "for turn in $(seq " + 20 * outageSeconds
                            + "); do kill -STOP $0; sleep 0.045; kill -CONT $0; sleep 0.004; done");
        } else {
            signal(id, fault == Fault.kill ? "kill -KILL $0" : "kill -STOP $0");
            Thread.sleep(Duration.ofSeconds(outageSeconds));
        }
        if (duringReplace) {
            double seconds = resultOf(replacing).live();
            worstSlowdown = Double.isNaN(worstSlowdown)
                    ? seconds / unharmedSeconds
                    : Math.max(worstSlowdown, seconds / unharmedSeconds);
            report.line(fault.name(), "%-8s %-9s replaced in %.2f s", victim, id, seconds);
        }
        double away = timings.takeLongestEditSeconds();

        long returnNanos = System.nanoTime();
        if (fault == Fault.freeze) {
            signal(id, "kill -CONT $0");
        }
        local.start(id);
        double readySeconds = secondsSince(returnNanos);
        run.placement.avoidNone();
        double back = settle(timings);

        longestWaits.merge(fault + "_" + victim, Math.max(away, back), Math::max);
        report.line(
                fault.name(),
                "%-8s %-9s longest wait %.2f s while away, %.2f s after; ready in %.1f s",
                victim,
                id,
                away,
                back,
                readySeconds);
        report.errors("meanwhile", run.model.findings);
    }

    private static Run.Replace resultOf(FutureTask<Run.Replace> replacing) throws InterruptedException {
        try {
            return replacing.get();
        } catch (ExecutionException e) {
            throw BenchException.from(e.getCause() == null ? e : e.getCause());
        }
    }

    /** Goes on until edits are quick again, so that a backlog counts against the fault that made it. */
    private double settle(Timings timings) throws InterruptedException {
        double longest = 0;
        for (int second = 1; second <= settleSeconds + MOST_SECONDS_TO_CALM; second++) {
            Thread.sleep(Duration.ofSeconds(1));
            double latest = timings.takeLongestEditSeconds();
            longest = Math.max(longest, latest);
            if (second >= settleSeconds && latest < CALM_SECONDS) {
                break;
            }
        }
        return longest;
    }

    private static String choose(Victim victim, Run run, HttpNodes control) {
        if (victim != Victim.leader && victim != Victim.follower) {
            Role role = Role.valueOf(victim.name().toUpperCase(Locale.ROOT));
            return run.cluster.with(role).getFirst().id();
        }
        return control.call(Request.get("/v1/status"))
                .json()
                .path("nodes")
                .valueStream()
                .filter(node -> node.path("pointer").path("role").asString("").equals(victim.name()))
                .map(node -> node.path("id").asString())
                .findFirst()
                .orElseThrow(() -> new BenchException("no pointer node says it is a " + victim));
    }

    /** Java itself can't send SIGSTOP. The script gets the process's id as $0. */
    private void signal(String id, String script) throws IOException, InterruptedException {
        long process = requireNonNull(nodes)
                .process(id)
                .orElseThrow(() -> new BenchException(id + " has stopped by itself"))
                .pid();
        if (new ProcessBuilder("sh", "-c", script, Long.toString(process))
                        .start()
                        .waitFor()
                != 0) {
            throw new BenchException("could not send a signal to " + id);
        }
    }

    /** The headline is over the whole run, so it includes an edit that outlasted its fault's turn. */
    @Override
    void conclude(Timings timings, Report report) {
        double longest = Math.max(
                        timings.total(Series.ACKNOWLEDGED_REPLACED).max(),
                        timings.total(Series.ACKNOWLEDGED_OTHERS).max())
                / 1e3;
        report.line(
                longest <= TARGET_SECONDS ? "target" : "MISSED",
                "the longest that any edit waited: %.2f s, against %.0f",
                longest,
                TARGET_SECONDS);
        longestWaits.forEach((fault, seconds) -> report.figure(fault + "_seconds", seconds));
        report.figure("worst_replace_slowdown", worstSlowdown);
        report.figure("longest_edit_wait_seconds", longest);
    }
}
