package almanac.checker.verify;

import almanac.checker.record.Entry.Call;
import almanac.checker.record.Entry.Fault;
import almanac.checker.record.Request;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Counts the seconds, from each fault until the next, in which over one request in a hundred failed or was slow. They are
 * reported and not judged, since they depend on the machine.
 */
final class Delays {

    private static final long SECOND_MICROS = 1_000_000;
    private static final long EDIT_MICROS = 100_000;
    private static final long LOOKUP_MICROS = 5_000;

    private Delays() {}

    static void report(List<Fault> faults, List<Call> calls, Report report) {
        NavigableSet<Long> slowEdits = slowSeconds(
                calls.stream()
                        .filter(call -> call.request() instanceof Request.Edits)
                        .collect(Collectors.groupingBy(call -> List.of(call.table(), call.key())))
                        .values()
                        .stream(),
                EDIT_MICROS);
        // Only the client library goes round a node that is down.
        NavigableSet<Long> slowLookups = slowSeconds(
                calls.stream()
                        .filter(call -> call.request() instanceof Request.Lookup lookup
                                && lookup.minVersion() == 0
                                && lookup.route().throughLibrary()
                                && lookup.route() != Request.Route.CLIENT_LOCAL)
                        .map(List::of),
                LOOKUP_MICROS);
        long lastSecond = calls.stream().mapToLong(Call::startMicros).max().orElse(0) / SECOND_MICROS;
        List<Fault> inOrder = faults.stream()
                .sorted(Comparator.comparingLong(Fault::startMicros))
                .toList();
        for (int index = 0; index < inOrder.size(); index++) {
            Fault fault = inOrder.get(index);
            long from = fault.startMicros() / SECOND_MICROS;
            long until = Math.max(
                    from,
                    index + 1 < inOrder.size() ? inOrder.get(index + 1).startMicros() / SECOND_MICROS : lastSecond);
            report.remark("Of %d s from %s %s, edits were slow in %d and lookups in %d"
                    .formatted(
                            until - from,
                            fault.kind(),
                            fault.nodes(),
                            slowEdits.subSet(from, until).size(),
                            slowLookups.subSet(from, until).size()));
        }
    }

    /** Each request is given as its attempts, and counts in the second of its first. */
    private static NavigableSet<Long> slowSeconds(Stream<List<Call>> requests, long boundMicros) {
        Map<Long, Double> shares = requests.collect(Collectors.groupingBy(
                attempts -> startOf(attempts) / SECOND_MICROS,
                Collectors.averagingInt(attempts -> endsBy(attempts, startOf(attempts) + boundMicros) ? 0 : 1)));
        shares.values().removeIf(share -> share <= 0.01);
        return new TreeSet<>(shares.keySet());
    }

    private static long startOf(List<Call> attempts) {
        return attempts.stream().mapToLong(Call::startMicros).min().orElseThrow();
    }

    private static boolean endsBy(List<Call> attempts, long micros) {
        return attempts.stream().anyMatch(call -> call.settled() && call.endMicros() <= micros);
    }
}
