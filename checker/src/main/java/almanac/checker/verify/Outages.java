package almanac.checker.verify;

import almanac.checker.record.Entry.Call;
import almanac.checker.record.Entry.Fault;
import almanac.checker.record.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** What went on during each fault. Stalls are reported and not judged, since they depend on the machine. */
final class Outages {
    private static final long TARGET_MICROS = 2_000_000;

    /** A table with fewer edits than this a second can't show a stall. */
    private static final long BUSY_EDITS = 2;

    /** With fewer lookups than this, all may have gone to nodes that were down. */
    private static final int ENOUGH_LOOKUPS = 20;

    private Outages() {}

    static void check(List<Fault> faults, List<Call> calls, Report report) {
        for (Fault fault : faults) {
            report.saw("faults");
            report.saw("faults: " + fault.kind());
            if (fault.kind().equals(Fault.POINTERS_DOWN) || fault.kind().equals(Fault.STORES_DOWN)) {
                checkLookups(fault, calls, report);
            }
        }
        reportStalls(faults, calls, report);
    }

    /** Looks at the second half of the outage, and at tables that exist and whose copies stay where they are. */
    private static void checkLookups(Fault fault, List<Call> calls, Report report) {
        long from = fault.startMicros() / 2 + fault.endMicros() / 2;
        Set<String> moving = calls.stream()
                .filter(call -> call.request() instanceof Request.Copies)
                .map(Call::table)
                .collect(Collectors.toSet());
        calls.stream()
                .filter(call -> call.request() instanceof Request.Lookup lookup && lookup.minVersion() == 0)
                .filter(call -> call.startMicros() > from
                        && call.endMicros() < fault.endMicros()
                        && !moving.contains(call.table()))
                .collect(Collectors.groupingBy(Call::table))
                .forEach((_, lookups) -> {
                    if (lookups.size() >= ENOUGH_LOOKUPS) {
                        report.check(
                                Promise.LOOKUPS_GO_ON,
                                lookups.stream().anyMatch(Reads::answered),
                                () -> fault + ": " + lookups.getLast());
                    }
                });
    }

    /** A stall is the longest time, overlapping a fault, in which some busy table had no edit answered. */
    private static void reportStalls(List<Fault> faults, List<Call> calls, Report report) {
        List<TreeSet<Long>> tables = calls.stream()
                .filter(call -> call.request() instanceof Request.Edits && call.settled())
                .collect(Collectors.groupingBy(Call::table, Collectors.toMap(Call::key, Call::endMicros, Math::min)))
                .values()
                .stream()
                .map(answers -> new TreeSet<>(answers.values()))
                .filter(times ->
                        times.size() > 10 && times.size() * 1_000_000L > BUSY_EDITS * (times.last() - times.first()))
                .toList();
        Map<String, List<Long>> stalls = new TreeMap<>();
        for (Fault fault : faults) {
            if (fault.nodes().size() == 1) {
                long stall = tables.stream()
                        .mapToLong(times -> longestGap(times, fault))
                        .max()
                        .orElse(0);
                String role = fault.nodes().getFirst().replaceFirst("-?[0-9]+$", "");
                stalls.computeIfAbsent(role, _ -> new ArrayList<>()).add(stall);
                if (stall > TARGET_MICROS) {
                    report.remark("Edits stalled for %.1f s: %s".formatted(stall / 1e6, fault));
                }
            }
        }
        stalls.forEach((role, micros) -> {
            micros.sort(Comparator.naturalOrder());
            report.remark("Stalls for single faults (%s): %d faults, median %.2f s, longest %.2f s, %d over 2 s"
                    .formatted(
                            role,
                            micros.size(),
                            micros.get(micros.size() / 2) / 1e6,
                            micros.getLast() / 1e6,
                            micros.stream()
                                    .filter(stall -> stall > TARGET_MICROS)
                                    .count()));
        });
    }

    private static long longestGap(NavigableSet<Long> times, Fault fault) {
        long longest = 0;
        long previous = fault.startMicros();
        for (long time : times.tailSet(previous, false)) {
            longest = Math.max(longest, time - previous);
            previous = time;
            if (time > fault.endMicros()) {
                break;
            }
        }
        return longest;
    }
}
