package almanac.server.pointer;

import almanac.engine.core.ErrorCode;
import almanac.server.config.NodeConfig;
import io.vertx.core.Future;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * One wait for every voter to have applied what the leader has applied now. Unless a member says that it is stalled, it has
 * applied only entries that its own log has synced, so their disks then hold as much. On the event loop of the calls.
 */
final class Laggards {
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long PAUSE_MILLIS = 100;
    private static final int MOST_WAYS = 2;

    private final Contacts contacts;
    private final MemberCalls calls;
    private final long startNanos = System.nanoTime();

    Laggards(Contacts contacts, MemberCalls calls) {
        this.contacts = contacts;
        this.calls = calls;
    }

    Future<?> awaitNone() {
        return reportsOf(contacts.all()).compose(reports -> {
            Report leader = reports.stream()
                    .filter(report -> report.leads() && reports.stream().noneMatch(other -> other.outranks(report)))
                    .findAny()
                    .orElseThrow(() -> ErrorCode.UNAVAILABLE.because("The pointer service has no leader."));
            return awaitLevelWith(leader, reports);
        });
    }

    /** One that is out of the group counts as behind, since its log may end in entries that were never committed. */
    private Future<?> awaitLevelWith(Report leader, List<Report> reports) {
        Position target = leader.position();
        List<String> behind = leader.listed().stream()
                .filter(id -> reports.stream()
                        .noneMatch(report -> report.id().equals(id)
                                && report.runs(target.groupId())
                                && !report.stalled()
                                && !target.isAfter(report.position())))
                .toList();
        if (behind.isEmpty()) {
            return Future.succeededFuture();
        }
        if (System.nanoTime() - startNanos > PATIENCE_NANOS) {
            return Future.failedFuture(
                    ErrorCode.UNAVAILABLE.because(
                            "The pointer nodes " + behind
                                    + " are away or behind, and a forced start from one would need the old files. Start, replace or remove them."));
        }
        return calls.context()
                .owner()
                .timer(PAUSE_MILLIS)
                .compose(_ -> reportsOf(behind.stream()
                        .map(contacts::find)
                        .flatMap(Optional::stream)
                        .toList()))
                .compose(later -> {
                    List<Report> all = new ArrayList<>(reports);
                    all.addAll(later);
                    return awaitLevelWith(leader, all);
                });
    }

    /** Those of the members that don't say that their disks have nothing from before that revision. Asking sets them about it. */
    Future<List<String>> withLogsThrough(long revision, List<String> members) {
        List<Future<byte[]>> answers = members.stream()
                .map(id -> contacts.find(id)
                        .map(member -> ask(member, Wire.FORGET + "?through=" + revision))
                        .orElseGet(() -> Future.failedFuture("its address is unknown")))
                .toList();
        return Future.join(answers)
                .transform(_ -> Future.succeededFuture(IntStream.range(0, members.size())
                        .filter(index -> answers.get(index).failed())
                        .mapToObj(members::get)
                        .toList()));
    }

    /** Of those that answer this node or, past a cut link, another member. */
    private Future<List<Report>> reportsOf(List<NodeConfig> members) {
        List<Future<Report>> answers = members.stream().map(this::reportOf).toList();
        return Future.join(answers)
                .transform(_ -> Future.succeededFuture(answers.stream()
                        .filter(Future::succeeded)
                        .map(Future::result)
                        .toList()));
    }

    private Future<Report> reportOf(NodeConfig member) {
        return ask(member, Wire.REPORT).map(Report::read);
    }

    private Future<byte[]> ask(NodeConfig member, String uri) {
        Future<byte[]> answer = calls.post(member, uri, MemberCalls.EMPTY, MemberCalls.ANSWER_MILLIS);
        List<NodeConfig> ways = contacts.all().stream()
                .filter(way -> !way.equals(member))
                .limit(MOST_WAYS)
                .toList();
        for (NodeConfig way : ways) {
            answer = answer.recover(
                    _ -> calls.postThrough(way, member, uri, MemberCalls.EMPTY, MemberCalls.ANSWER_MILLIS));
        }
        return answer;
    }
}
