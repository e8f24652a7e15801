package almanac.checker.verify;

import almanac.checker.record.Entry;
import almanac.checker.record.Entry.Call;
import almanac.checker.record.Entry.Fault;
import almanac.checker.record.Entry.Recovered;
import almanac.checker.record.Entry.Recovery;
import almanac.checker.record.Request.Intent;
import almanac.checker.verify.Backup.Start;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks a record against every promise. Outside a backup, tables promise nothing about each other, so each is checked
 * alone, from one recovery to the next.
 */
public final class Verifier {
    private final Report report = new Report();
    private final long historySeconds;
    private final List<Fault> fullDisks;
    private final Map<String, Table> tables = new HashMap<>();

    /** A table as one cluster left it. */
    private record Table(History history, Map<String, Write> writes) {}

    private Verifier(long historySeconds, List<Fault> fullDisks) {
        this.fullDisks = fullDisks;
        this.historySeconds = historySeconds;
    }

    public static Report verify(List<? extends Entry> record) {
        Verifier verifier = new Verifier(
                only(Entry.Run.class, record).getFirst().historySeconds(),
                only(Fault.class, record).stream().filter(Outages::fillsDisk).toList());
        Report report = verifier.report;
        List<Call> calls = only(Call.class, record);
        List<Recovered> recoveries = only(Recovered.class, record);
        for (int life = 0; life <= recoveries.size(); life++) {
            Recovered origin = life == 0 ? null : recoveries.get(life - 1);
            long from = origin == null ? Long.MIN_VALUE : origin.lostMicros();
            long until = life == recoveries.size()
                    ? Long.MAX_VALUE
                    : recoveries.get(life).lostMicros();
            verifier.verifyCluster(
                    origin,
                    only(Fault.class, record),
                    calls.stream()
                            .filter(call -> call.startMicros() >= from && call.startMicros() < until)
                            .toList());
        }
        for (Call call : calls) {
            if (call.status() >= 500 || call.status() == 429) {
                report.check(Promise.CLEAR_ERRORS, call.status() != 500, call::toString);
                report.saw("replies: " + call.status() + " " + call.code());
            }
        }
        only(Recovery.class, record)
                .forEach(recovery -> report.check(Promise.RECOVERY, recovery.whole(), recovery::toString));
        only(Entry.Probe.class, record)
                .forEach(probe ->
                        report.check(Promise.of(probe.topic()), probe.expected().equals(probe.got()), probe::toString));
        only(Entry.Missed.class, record)
                .forEach(missed -> report.saw("missed: " + missed.kind() + ", since " + missed.reason()));
        Outages.check(only(Fault.class, record), calls, report);
        only(Entry.Remote.class, record).stream()
                .filter(remote -> !remote.zones().isEmpty())
                .forEach(remote -> new Sides(remote.zones(), only(Fault.class, record)).check(calls, report));
        return report;
    }

    private void verifyCluster(@Nullable Recovered origin, List<Fault> faults, List<Call> calls) {
        Backup backup = origin == null ? null : new Backup(origin, calls, report);
        calls.stream()
                .collect(Collectors.groupingBy(Call::table, TreeMap::new, Collectors.toList()))
                .forEach((name, own) -> {
                    List<Write> writes = writes(own);
                    int earlierFindings = report.findings().size();
                    Table lost = tables.remove(name);
                    Optional<Start> start = backup == null
                            ? Optional.of(new Start(new Model(), 0, writes, List.of()))
                            : Optional.ofNullable(lost)
                                    .flatMap(table -> backup.start(
                                            table.history(),
                                            table.writes(),
                                            own,
                                            writes,
                                            guess -> misfit(name, own, guess)));
                    start.ifPresentOrElse(
                            found -> tables.put(name, verifyTable(name, own, found)),
                            () -> report.remark("Table " + name + " could not be checked after " + origin + "."));
                    if (mayLackWrites(own, writes)) {
                        report.doubtAfter(earlierFindings);
                    }
                });
        new NodeVersions(faults).check(calls, report);
        if (backup != null) {
            backup.checkOneMoment();
        }
    }

    private int misfit(String name, List<Call> calls, Start start) {
        Verifier trial = new Verifier(historySeconds, fullDisks);
        trial.verifyTable(name, calls, start);
        return trial.report.broken().size();
    }

    private List<Write> writes(List<Call> calls) {
        return calls.stream()
                .filter(call -> !call.key().isEmpty())
                .collect(Collectors.groupingBy(Call::key))
                .values()
                .stream()
                .flatMap(attempts -> Write.of(attempts, report).stream())
                .sorted(Comparator.comparingLong(Write::endMicros))
                .toList();
    }

    private Table verifyTable(String name, List<Call> calls, Start start) {
        List<Call> reads = calls.stream().filter(call -> call.key().isEmpty()).toList();
        History history = new History(name, start, reads, historySeconds, report);
        Refusals refusals = new Refusals(history, fullDisks);
        for (Write write : start.writes()) {
            if (write.refused()) {
                refusals.check(write, report);
            } else if (write.dryRun() && history.reaches(write.version())) {
                history.replacement(write).checkDryRun(report);
            }
        }
        checkReviews(calls, history);
        new Reads(history, refusals, report).check(name, calls);
        return new Table(
                history,
                Stream.concat(start.kept().stream(), start.writes().stream())
                        .collect(Collectors.toMap(Write::name, write -> write)));
    }

    private void checkReviews(List<Call> calls, History history) {
        Map<String, Call> openings = new HashMap<>();
        calls.stream()
                .filter(call -> call.step() == Entry.Step.OPEN
                        && Write.isInReview(call.reply())
                        && history.reaches(call.version()))
                .forEach(call -> openings.put(call.key(), call));
        openings.values()
                .forEach(call -> history.replacement(Write.inReview(call, call.version()))
                        .checkDryRun(report));
        for (Call look : calls) {
            Call opening = openings.get(look.key());
            if (look.step() == Entry.Step.LOOK
                    && look.status() == 200
                    && opening != null
                    && history.reaches(look.version())) {
                report.check(
                        Promise.REVIEWS, look.version() >= history.known.before(look.startMicros()), look::toString);
                history.replacement(Write.inReview(opening, look.version())).checkLookup(look, report);
            }
        }
    }

    /** An attempt is recorded when it ends. All have ended once the final reads begin. */
    private static boolean mayLackWrites(List<Call> calls, List<Write> writes) {
        Set<String> ended = writes.stream().map(Write::name).collect(Collectors.toSet());
        return calls.stream().noneMatch(call -> call.step() == Entry.Step.FINAL)
                || calls.stream()
                        .filter(call -> !call.key().isEmpty() && Write.intent(call) != Intent.GIVE_UP)
                        .anyMatch(call -> !ended.contains(Write.name(call)));
    }

    private static <T> List<T> only(Class<T> type, List<? extends Entry> record) {
        return record.stream().filter(type::isInstance).map(type::cast).toList();
    }
}
