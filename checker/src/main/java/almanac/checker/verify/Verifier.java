package almanac.checker.verify;

import almanac.checker.record.Entry;
import almanac.checker.record.Entry.Call;
import almanac.checker.record.Entry.Fault;
import almanac.checker.record.Entry.Recovery;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Checks a record against every promise. Tables promise nothing about each other, so each is checked alone. */
public final class Verifier {
    private Verifier() {}

    public static Report verify(List<? extends Entry> record) {
        Report report = new Report();
        long historySeconds = only(Entry.Run.class, record).getFirst().historySeconds();
        List<Call> calls = only(Call.class, record);
        calls.stream()
                .collect(Collectors.groupingBy(Call::table, TreeMap::new, Collectors.toList()))
                .forEach((table, own) -> verifyTable(table, own, historySeconds, report));
        for (Call call : calls) {
            if (call.status() >= 500 || call.status() == 429) {
                report.saw("replies: " + call.status() + " " + call.code());
            }
        }
        only(Recovery.class, record)
                .forEach(recovery -> report.check(Promise.RECOVERY, recovery.whole(), recovery::toString));
        Outages.check(only(Fault.class, record), calls, report);
        return report;
    }

    private static void verifyTable(String table, List<Call> calls, long historySeconds, Report report) {
        List<Call> reads = calls.stream().filter(call -> call.key().isEmpty()).toList();
        List<Write> writes = calls.stream()
                .filter(call -> !call.key().isEmpty())
                .collect(Collectors.groupingBy(Call::key))
                .values()
                .stream()
                .flatMap(attempts -> Write.of(attempts, report).stream())
                .sorted(Comparator.comparingLong(Write::endMicros))
                .toList();
        History history = new History(table, writes, reads, report);
        Refusals refusals = new Refusals(history, historySeconds);
        writes.stream().filter(Write::refused).forEach(write -> refusals.check(write, report));
        new Reads(history, refusals, report).check(table, calls);
    }

    private static <T> List<T> only(Class<T> type, List<? extends Entry> record) {
        return record.stream().filter(type::isInstance).map(type::cast).toList();
    }
}
