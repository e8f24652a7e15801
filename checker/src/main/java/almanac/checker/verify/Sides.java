package almanac.checker.verify;

import almanac.checker.record.Entry.Call;
import almanac.checker.record.Entry.Fault;
import almanac.checker.record.Request;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Checks that lookups keep to their side. Each remote zone is one, and all other nodes are one. A side is known to have a copy if that has
 * just answered, no node is failing, and the table hasn't been dropped or moved meanwhile.
 *
 * @param remote the zone of each node that is in a remote one
 */
record Sides(Map<String, String> remote, List<Fault> faults) {
    private static final long LATELY_MICROS = 1_000_000;

    /** For a copy to be loaded again after a fault or a drop. */
    private static final long SETTLING_MICROS = 20_000_000;

    void check(List<Call> calls, Report report) {
        calls.stream()
                .collect(Collectors.groupingBy(Call::table))
                .values()
                .forEach(ofTable -> checkTable(ofTable, report));
    }

    private void checkTable(List<Call> calls, Report report) {
        List<Call> upsets = calls.stream()
                .filter(call -> call.request() instanceof Request.Drop || call.request() instanceof Request.Copies)
                .toList();
        List<Call> answers = calls.stream()
                .filter(call -> call.request() instanceof Request.Lookup lookup
                        && !isOfLibrary(lookup)
                        && call.status() == 200
                        && call.reply().has("copy"))
                .toList();
        Map<String, NavigableMap<Long, Long>> versionsBySide = new HashMap<>();
        answers.forEach(answer -> versionsBySide
                .computeIfAbsent(sideOfCopy(answer), _ -> new TreeMap<>())
                .put(answer.endMicros(), answer.version()));
        for (Call answer : answers) {
            String side = remote.getOrDefault(answer.node(), "");
            long start = answer.startMicros();
            long asked = ((Request.Lookup) answer.request()).minVersion();
            boolean hasCopy =
                    versionsBySide
                            .getOrDefault(side, new TreeMap<>())
                            .subMap(start - LATELY_MICROS, start)
                            .values()
                            .stream()
                            .anyMatch(version -> version >= asked);
            if (hasCopy
                    && upsets.stream().noneMatch(upset -> meets(answer, upset.startMicros(), upset.endMicros()))
                    && faults.stream()
                            .noneMatch(fault -> !fault.kind().equals(Outages.CUT_ZONE)
                                    && meets(answer, fault.startMicros(), fault.endMicros()))) {
                report.check(Promise.OWN_SIDE, sideOfCopy(answer).equals(side), answer::toString);
            }
        }
    }

    /** A client library chooses its node itself, and doesn't say which. */
    private static boolean isOfLibrary(Request.Lookup lookup) {
        return lookup.route().name().startsWith("CLIENT");
    }

    private String sideOfCopy(Call answer) {
        return remote.getOrDefault(answer.reply().path("copy").asString(), "");
    }

    private static boolean meets(Call call, long startMicros, long endMicros) {
        return call.endMicros() >= startMicros && call.startMicros() <= endMicros + SETTLING_MICROS;
    }
}
