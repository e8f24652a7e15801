package almanac.sync;

import almanac.client.AlmanacClientException;
import almanac.client.RefusedException;
import almanac.client.Table;
import almanac.client.UploadResult;
import almanac.sync.Pass.Result;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one table current. All that it must remember is in the table's {@link Note}. That is read before the source,
 * and the upload commits only if the table still has it. So whoever commits has read the source after the last commit, however many
 * run or are killed. One thread at a time.
 */
final class Feed {
    /** A try ends early if another process has brought the table forward, or if a file was replaced just then. */
    private static final int MAX_TRIES = 5;

    /** The table's rules or settings may change, so a refused file is sent again, but not at every pass. */
    private static final Duration REFUSAL_LASTS = Duration.ofHours(1);

    /** The table has moved on since the base. */
    private static final Set<String> LOST_RACES = Set.of("source_changed", "conflict", "version_expired");

    private static final Set<String> PASSING_REFUSALS = Set.of(
            "upload_closed",
            "unauthorized",
            "forbidden",
            "table_not_found",
            "tenant_not_found",
            "digest_mismatch",
            "file_changed",
            "file_unreadable");

    private record Refusal(Stamp stamp, String message, long atNanos) {}

    private final Source source;
    private final Origin origin;
    private final Table table;
    private final Spool spool;
    private final Labels labels;
    private final String address;
    private @Nullable Refusal refusal;

    /** False for the rest of a pass once a node of release 0.4.0, which knows no ages, has refused its condition. */
    private boolean tellsAge;

    Feed(Source source, Origin origin, Table table, Spool spool, Labels labels) {
        this.source = source;
        this.origin = origin;
        this.table = table;
        this.spool = spool;
        this.labels = labels;
        address = Digests.of(source.identity());
    }

    Duration every() {
        return source.every();
    }

    Pass pass(Watch watch) throws InterruptedException {
        tellsAge = true;
        for (int tries = 1; ; tries++) {
            try (Spool.Batch files = spool.new Batch()) {
                return attempt(watch, files);
            } catch (Origin.Unsettled unsettled) {
                if (source.isPrefix() || source.quiet() != null) {
                    return ended(Result.WAITING, messageOf(unsettled));
                }
                if (tries == MAX_TRIES) {
                    return ended(
                            Result.WAITING,
                            "the source keeps changing. If each reading of it is whole, set quiet_seconds to 0");
                }
            } catch (AlmanacClientException failure) {
                if (!LOST_RACES.contains(failure.code()) || tries == MAX_TRIES) {
                    return ended(Result.FAILED, messageOf(failure));
                }
            } catch (IOException | RuntimeException failure) {
                // Whatever one source's server does must not stop the others.
                return ended(Result.FAILED, messageOf(failure));
            }
        }
    }

    private Pass attempt(Watch watch, Spool.Batch files) throws IOException, InterruptedException {
        Note note = new Note(table, address);
        if (refusal != null && System.nanoTime() - refusal.atNanos >= REFUSAL_LASTS.toNanos()) {
            refusal = null;
        }
        Delivery delivery = new Delivery(table, source, labels, note);
        Origin.Sight sight =
                origin.look((refusal == null ? note.sent() : refusal.stamp).hint(), note, delivery::fixBase, files);
        if (sight == null) {
            if (refusal == null) {
                note.forgetBase();
            }
            return nothingNew();
        }
        Stamp glimpsed = sight.stamp();
        if (glimpsed != null) {
            if (recognises(glimpsed, note)) {
                return nothingNew();
            }
            delivery.bindBase(glimpsed);
        }
        watch.awaitStill(source, sight);
        Origin.Found found = sight.read(files);
        return recognises(found.stamp(), note) ? nothingNew() : send(delivery, found, sight.age(), note);
    }

    /** Whether these bytes were sent or refused last. If so it keeps their new hint, so that they aren't read at every pass. */
    private boolean recognises(Stamp stamp, Note note) {
        if (stamp.hasBytesOf(note.sent())) {
            note.keepSent(stamp);
            refusal = null;
            return true;
        }
        refusal = refusal != null && stamp.hasBytesOf(refusal.stamp)
                ? new Refusal(stamp, refusal.message, refusal.atNanos)
                : null;
        return refusal != null;
    }

    private Pass nothingNew() {
        return refusal == null
                ? ended(Result.UNCHANGED, "the source is unchanged")
                : ended(Result.FAILED, refusal.message);
    }

    private Pass send(Delivery delivery, Origin.Found found, Duration age, Note note) throws IOException {
        delivery.bindBase(found.stamp());
        try {
            if (found.stamp().hasFilesOf(note.sent()) && !delivery.dependsOnOrder(found)) {
                note.keepSent(found.stamp());
                return nothingNew();
            }
            UploadResult result = delivery.send(found, note.newTag(found.stamp()), tellsAge ? age : Duration.ZERO);
            return ended(Result.UPLOADED, describe(result));
        } catch (RefusedException e) {
            if (isLasting(e)) {
                refusal = new Refusal(found.stamp(), delivery.explain(e, found), System.nanoTime());
                return ended(Result.FAILED, refusal.message);
            }
            if (LOST_RACES.contains(e.code())
                    && new Note(table, address).condition().equals(note.condition())) {
                if (e.code().equals("source_changed")) {
                    // The note is the same, so it was the age that didn't match.
                    tellsAge = false;
                    throw e;
                }
                // No other sync has won. A new try would hide that the file goes over a person's.
                if (!delivery.isOvertaken(e)) {
                    return ended(Result.FAILED, messageOf(e));
                }
                refusal = new Refusal(found.stamp(), delivery.explainOvertaken(e), System.nanoTime());
                return ended(Result.FAILED, refusal.message);
            }
            throw e;
        }
    }

    /** Whether the same file would be refused again. */
    static boolean isLasting(RefusedException refused) {
        return !LOST_RACES.contains(refused.code()) && !PASSING_REFUSALS.contains(refused.code());
    }

    private Pass ended(Result result, String message) {
        return new Pass(source.table(), result, message);
    }

    private static String messageOf(Exception cause) {
        return Objects.requireNonNullElse(
                cause.getMessage(),
                "the source can't be reached (" + cause.getClass().getSimpleName() + ")");
    }

    private static String describe(UploadResult result) {
        String text = "upload " + result.upload() + " made version " + result.version();
        if (result.keptMergedRows() > 0) {
            text += "; merged rows kept: " + result.keptMergedRows()
                    + " (the option overwrite_merges lets later files win)";
        }
        if (result.overwrittenMergedRows() > 0) {
            text += "; merged rows overwritten: " + result.overwrittenMergedRows();
        }
        return result.supersededRows() > 0 ? text + "; rows left to later merges: " + result.supersededRows() : text;
    }
}
