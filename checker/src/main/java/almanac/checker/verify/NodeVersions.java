package almanac.checker.verify;

import almanac.checker.record.Entry.Call;
import almanac.checker.record.Entry.Fault;
import almanac.checker.record.Request.Lookup;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks that one run of a serving node never answers from an older version than before, whichever copy it asks. */
final class NodeVersions {
    /** Any other fault may restart the nodes that it names, at any moment of it. */
    private static final String KEEPS_PROCESSES = "pause|long-pause|pause-at-commit|stream-pause|slow|drain-.*"
            + "|damage-copy|stream-damage-copy|isolate|cut-off|deaf|mute|cut-link|no-.*|lone-leader|split|loss"
            + "|slow-link|full-disk|filling-disks|clock-jump";

    private record Run(String node, String table, long restartsBefore) {}

    private final List<Fault> restarts;
    private final Map<Run, Timeline> versions = new HashMap<>();

    NodeVersions(List<Fault> faults) {
        restarts = faults.stream()
                .filter(fault -> !fault.kind().matches(KEEPS_PROCESSES))
                .toList();
    }

    void check(List<Call> calls, Report report) {
        Set<String> serving = calls.stream()
                .map(call -> call.reply().path("copy").asString(""))
                .collect(Collectors.toSet());
        List<Call> reads = calls.stream()
                .filter(call -> call.request() instanceof Lookup lookup
                        && !lookup.route().throughLibrary())
                .filter(read -> Reads.answered(read) && serving.contains(read.node()) && !meetsRestart(read))
                .toList();
        reads.forEach(read -> runOf(read).add(read.endMicros(), read.version()));
        for (Call read : reads) {
            long earlier = runOf(read).before(read.startMicros());
            report.check(
                    Promise.NODE_FORWARD,
                    read.version() >= earlier,
                    () -> "It had answered from version " + earlier + " before " + read);
        }
    }

    private boolean meetsRestart(Call read) {
        return restarts.stream()
                .anyMatch(fault -> fault.nodes().contains(read.node())
                        && fault.startMicros() <= read.endMicros()
                        && fault.endMicros() >= read.startMicros());
    }

    private Timeline runOf(Call read) {
        long before = restarts.stream()
                .filter(fault -> fault.nodes().contains(read.node()) && fault.endMicros() < read.startMicros())
                .count();
        return versions.computeIfAbsent(new Run(read.node(), read.table(), before), _ -> new Timeline());
    }
}
