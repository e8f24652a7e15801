package almanac.checker.verify;

import almanac.checker.record.Digest;
import almanac.checker.record.Entry.Call;
import almanac.checker.record.Entry.Recovered;
import almanac.checker.record.Entry.Step;
import almanac.checker.record.Json;
import almanac.checker.record.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/** Finds which version of each table a recovered cluster began with, and checks that a backup may hold it. */
final class Backup {
    /** A conflict names its base only in its message. */
    private static final Pattern BASE = Pattern.compile("after the base ([0-9]+)");

    private final Recovered recovered;
    private final Report report;
    private final long jump;
    private long earliestMicros = Long.MIN_VALUE;
    private long latestMicros = Long.MAX_VALUE;

    /**
     * How a table starts again.
     *
     * @param writes those that are the recovered cluster's own
     * @param kept the lost cluster's, whose outcomes the backup held
     */
    record Start(Model model, long version, List<Write> writes, List<Write> kept) {}

    /** @param calls all that went to the recovered cluster */
    Backup(Recovered recovered, List<Call> calls, Report report) {
        this.recovered = recovered;
        this.report = report;
        jump = calls.stream()
                .filter(call -> call.step() == Step.RECOVERED)
                .mapToLong(Call::version)
                .max()
                .orElse(0);
    }

    /**
     * Empty if the table is at no version that the backup could hold.
     *
     * @param misfit how many promises the recovered table went on to break, given a start
     */
    Optional<Start> start(
            History lost,
            Map<String, Write> lostWrites,
            List<Call> calls,
            List<Write> writes,
            ToIntFunction<Start> misfit) {
        Call export = calls.stream()
                .filter(call -> call.step() == Step.RECOVERED)
                .toList()
                .getLast();
        long newest = lost.known.at(Long.MAX_VALUE);
        report.check(
                Promise.NO_VERSION_TWICE, jump > newest, () -> "Version " + newest + " was given out before " + export);
        long first = lost.known.before(recovered.backupStartMicros());
        long last = lost.possible.at(recovered.backupEndMicros());
        if (!lost.reaches(last)) {
            return Optional.empty();
        }
        long[] versions = LongStream.rangeClosed(first, last)
                .filter(version -> shows(export, lost.model, version))
                .toArray();
        if (!report.check(
                Promise.BACKUP_HOLDS,
                versions.length > 0,
                () -> "It is none of versions " + first + " to " + last + ": " + export)) {
            return Optional.empty();
        }
        // Of versions with the same rows, the outcomes that came back tell which it is. So may a later upload, since
        // the
        // deletion of an absent row changes no row and yet is an edit.
        long held = writes.stream()
                .filter(write -> !write.refused() && write.version() < jump)
                .mapToLong(Write::version)
                .max()
                .orElse(0);
        long highest = versions[versions.length - 1];
        long version = LongStream.of(versions)
                .filter(each -> each >= held)
                .boxed()
                .min(Comparator.comparingInt(
                        each -> misfit.applyAsInt(start(lost.model, each, lostWrites, writes, new Report()))))
                .orElse(highest);
        checkTokens(calls, lost.firstVersion, versions[0], highest);
        earliestMicros = Math.max(earliestMicros, lost.possible.reached(version));
        latestMicros = Math.min(latestMicros, lost.known.reached(highest + 1));
        return Optional.of(start(lost.model, version, lostWrites, writes, report));
    }

    /** The backup holds the lost cluster's versions from {@code oldest} to one between {@code least} and {@code most}. */
    private void checkTokens(List<Call> calls, long oldest, long least, long most) {
        for (Call call : calls) {
            if (call.request() instanceof Request.Lookup lookup && call.settled() && lookup.minVersion() < jump) {
                boolean refused = call.code().equals("version_expired");
                if (lookup.minVersion() > most) {
                    report.saw("lookups for a write that a recovery lost");
                    report.check(Promise.TOKENS, refused, () -> "The backup ends by version " + most + ": " + call);
                } else if (lookup.minVersion() >= oldest && lookup.minVersion() <= least) {
                    report.check(Promise.TOKENS, !refused, () -> "The backup has version " + least + ": " + call);
                }
            }
        }
    }

    private static boolean shows(Call export, Model model, long version) {
        return model.exists(version)
                ? export.status() == 200
                        && model.digest(version)
                                .equals(Json.MAPPER.treeToValue(export.reply().path("digest"), Digest.class))
                : export.code().equals("table_not_found");
    }

    private Start start(Model lost, long version, Map<String, Write> lostWrites, List<Write> writes, Report report) {
        List<Write> own = new ArrayList<>();
        List<Write> kept = new ArrayList<>();
        for (Write write : writes) {
            Write earlier = lostWrites.get(write.name());
            if (earlier == null) {
                own.add(write);
            } else if (holds(earlier, write, version)) {
                report.check(Promise.BACKUP_HOLDS, earlier.agreesWith(write), () -> earlier + " then " + write);
                kept.add(earlier);
            } else if (keptItsBase(earlier, write, version)) {
                report.saw("uploads whose base a backup held, refused");
                kept.add(write);
            } else if (report.check(
                    Promise.NO_VERSION_TWICE,
                    write.refused() || write.version() > jump,
                    () -> "The backup ends at version " + version + ", but: " + write)) {
                report.saw("writes that a backup lacked, made anew");
                own.add(write);
            }
        }
        return new Start(lost.recovered(version, jump), jump, own, kept);
    }

    /** A refusal that was made during the backup may be in it or not. */
    private boolean holds(Write earlier, Write again, long version) {
        if (!earlier.refused()) {
            return earlier.version() <= version || earlier.endMicros() < recovered.backupStartMicros();
        }
        return earlier.endMicros() < recovered.backupStartMicros()
                || earlier.startMicros() < recovered.backupEndMicros() && earlier.agreesWith(again);
    }

    /** The retry of an upload that was under way during the backup keeps its base, which the recovery came after. */
    private boolean keptItsBase(Write earlier, Write again, long version) {
        Matcher base = BASE.matcher(again.result().path("message").asString(""));
        return earlier.request() instanceof Request.Upload
                && earlier.startMicros() < recovered.backupEndMicros()
                && again.code().equals("conflict")
                && base.find()
                && Long.parseLong(base.group(1)) <= version;
    }

    /** No table may hold a write that was sent after one that another table lacks was answered. */
    void checkOneMoment() {
        report.check(
                Promise.BACKUP_HOLDS,
                earliestMicros <= latestMicros,
                () -> "It holds a write sent at %d, and lacks one answered at %d: %s"
                        .formatted(earliestMicros, latestMicros, recovered));
    }
}
