package almanac.checker.verify;

import almanac.checker.record.Digest;
import almanac.checker.record.Entry.Call;
import almanac.checker.record.Entry.Step;
import almanac.checker.record.Json;
import almanac.checker.record.Keying;
import almanac.checker.record.Request;
import almanac.checker.record.Request.Lookup;
import almanac.checker.record.Request.Route;
import almanac.checker.record.Request.Scan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Checks one table's reads against its history. */
final class Reads {
    private static final long FRESH_MICROS = 5_000_000;

    private final History history;
    private final Refusals refusals;
    private final Report report;
    private final Map<String, Timeline> copies = new HashMap<>();

    Reads(History history, Refusals refusals, Report report) {
        this.history = history;
        this.refusals = refusals;
        this.report = report;
    }

    static boolean answered(Call call) {
        return call.status() == 200 || call.code().equals("row_not_found");
    }

    void check(String table, List<Call> calls) {
        for (Call call : calls) {
            if (answered(call) && call.reply().has("copy")) {
                copy(call).add(call.endMicros(), call.version());
            }
        }
        List<Call> reads = calls.stream().filter(call -> call.key().isEmpty()).toList();
        for (Call read : reads) {
            if (read.request() instanceof Request.Revoked revoked) {
                checkRevoked(read, revoked.byMicros());
            } else if (read.request() instanceof Request.RevokedWrite) {
                report.check(Promise.REVOKED, read.status() == 401 || !read.settled(), read::toString);
            } else if (read.request() instanceof Request.Granted) {
                report.check(Promise.REFUSALS, answered(read) || !read.settled(), read::toString);
            } else if (!answered(read)) {
                checkFailure(read);
            } else if (read.request() instanceof Lookup lookup) {
                checkLookup(read, lookup);
            } else if (read.request() instanceof Scan scan) {
                checkScan(read, scan);
            } else if (read.request() instanceof Request.Info) {
                checkInfo(read);
            } else if (read.request() instanceof Request.Commits commits) {
                new Commits(history).check(read, commits.all(), report);
            } else if (read.request() instanceof Request.UploadEdits edits && history.reaches(edits.version())) {
                checkUploadEdits(read, edits.version());
            } else if (read.request() instanceof Request.HeldEdits held) {
                new HeldEdits(history).check(read, held.onlyClashes(), report);
            }
        }
        checkEnd(table, reads.stream().filter(read -> read.step() == Step.FINAL).toList());
    }

    private Timeline copy(Call read) {
        return copies.computeIfAbsent(read.reply().path("copy").asString(), _ -> new Timeline());
    }

    /** A node that is cut off may not know yet, but then it can't call its own copy current. */
    private void checkRevoked(Call read, long byMicros) {
        long dueMicros = read.startMicros() - FRESH_MICROS;
        if (!read.settled() || history.known.at(dueMicros) == 0 || byMicros > dueMicros) {
            return;
        }
        boolean mayNotKnow = byMicros > 0
                && (read.reply().path("stale").asBoolean(false)
                        || !read.reply().path("copy").asString("").equals(read.node()));
        report.check(Promise.REVOKED, read.status() == 401 || mayNotKnow, read::toString);
    }

    private void checkInfo(Call read) {
        long version = read.version();
        long known = history.known.before(read.startMicros());
        report.check(Promise.LATEST, version >= known, () -> "Version " + known + " was known before " + read);
        if (history.reaches(version)) {
            Set<String> columns = read.reply()
                    .path("columns")
                    .valueStream()
                    .map(JsonNode::asString)
                    .filter(column -> !column.equals(Keying.SECOND))
                    .collect(Collectors.toSet());
            long oldest = read.reply().path("oldest_version").asLong(1);
            long lastGone = history.model.exists(oldest - 1) ? oldest - 1 : oldest - 2;
            boolean right = history.model.exists(version)
                    && columns.equals(Set.copyOf(history.model.file(version).columns()))
                    && (lastGone <= 0 || refusals.expired(lastGone, read.endMicros()));
            report.check(Promise.LATEST, right, read::toString);
        }
    }

    private void checkUploadEdits(Call read, long version) {
        history.writes(version).stream()
                .filter(write -> write.request() instanceof Request.Upload)
                .forEach(write -> history.replacement(write).uploadReport().checkList(read, write, report));
    }

    private void checkLookup(Call read, Lookup lookup) {
        long version = read.version();
        report.saw("lookups answered: " + lookup.route());
        if (read.reply().path("local").asBoolean(false)) {
            report.saw("lookups answered from a local table"
                    + (read.reply().path("stale").asBoolean(false) ? ", stale" : ""));
        }
        if (lookup.minVersion() > 0) {
            report.check(Promise.TOKENS, version >= lookup.minVersion(), read::toString);
        }
        if (read.reply().has("copy")) {
            long earlier = copy(read).before(read.startMicros());
            report.check(
                    Promise.FORWARD,
                    version >= earlier,
                    () -> "It had answered from version " + earlier + " before " + read);
        }
        if (read.reply().path("stale").asBoolean(false)) {
            report.saw("lookups labelled stale");
        } else {
            long due = history.known.before(read.startMicros() - FRESH_MICROS);
            report.check(
                    Promise.HONEST_LABELS, version >= due, () -> "Version " + due + " was known 5 s before " + read);
        }
        if (history.reaches(version)) {
            List<@Nullable Map<String, String>> expected = new ArrayList<>();
            lookup.keys().forEach(key -> expected.add(history.model.row(Math.max(0, version), key)));
            List<@Nullable Map<String, String>> got = new ArrayList<>();
            Iterable<JsonNode> rows = lookup.route() == Route.ROW
                    ? List.of(read.reply().path("row"))
                    : read.reply().path("rows");
            rows.forEach(row -> got.add(Json.row(row)));
            boolean exact = version > 0 && history.model.exists(version) && expected.equals(got);
            report.check(Promise.EXACT_LOOKUPS, exact, () -> "Expected " + expected + " from " + read);
        }
    }

    private void checkScan(Call read, Scan scan) {
        long version = read.version();
        if (history.reaches(version)) {
            Digest expected = history.model.digest(Math.max(0, version));
            boolean asked = scan.version() == null
                    ? version >= history.known.before(read.startMicros())
                    : version == scan.version();
            boolean exact = asked
                    && history.model.exists(Math.max(0, version))
                    && expected.equals(Json.MAPPER.treeToValue(read.reply().path("digest"), Digest.class));
            report.check(
                    read.step() == Step.FINAL ? Promise.SAVED : Promise.EXACT_SCANS,
                    exact,
                    () -> "Expected " + expected + " from " + read);
        }
    }

    private void checkFailure(Call read) {
        if (read.code().equals("version_not_reached")
                && read.request() instanceof Lookup lookup
                && !lookup.route().throughLibrary()) {
            long reached = read.reply().at("/error/version").asLong(lookup.route() == Route.RESP ? 0 : Long.MAX_VALUE);
            report.check(Promise.TOKENS, reached < lookup.minVersion(), read::toString);
        }
        long last = history.possible.at(read.endMicros());
        if (!read.settled() || !history.reaches(last)) {
            return;
        }
        long first = history.known.before(read.startMicros());
        long micros = read.endMicros();
        Long asked = read.request() instanceof Scan scan ? scan.version() : null;
        boolean wasDropped = asked != null && asked >= history.firstVersion && !history.model.exists(asked);
        boolean justified = switch (read.code()) {
            case "table_not_found" -> refusals.missing(oldestBelieved(read), last) || wasDropped;
            case "version_expired" ->
                switch (read.request()) {
                    case Lookup lookup -> lookup.minVersion() > 0 && lookup.minVersion() < history.firstVersion;
                    case Scan _ -> wasDropped || refusals.expired(asked == null ? first : asked, micros);
                    case Request.HeldEdits _ -> refusals.expired(first, micros);
                    case Request.Changes changes -> history.commitExpired(changes.after() + 2, micros);
                    case Request.UploadEdits edits -> history.commitExpired(edits.version(), micros);
                    default -> false;
                };
            default -> false;
        };
        report.check(Promise.REFUSALS, justified, () -> "No cause up to version " + last + " for " + read);
    }

    /** Only a lookup without a token may be answered from what a node knows, and its label says how old that can be. */
    private long oldestBelieved(Call read) {
        boolean labelled = read.request() instanceof Lookup lookup
                && lookup.minVersion() == 0
                && read.reply().has("stale");
        long due = history.known.before(read.startMicros() - (labelled ? FRESH_MICROS : 0));
        // Tables are first made before any fault, so even a node that is cut off can only believe in a drop.
        return labelled && read.reply().path("stale").asBoolean(false) ? Math.min(1, due) : due;
    }

    private void checkEnd(String table, List<Call> finals) {
        boolean exported = finals.stream().anyMatch(read -> read.request() instanceof Scan && read.status() == 200);
        if (!exported) {
            report.couldNotCheck(Promise.SAVED, "Table " + table + " was not exported at the end");
        }
        long latest = history.known.at(Long.MAX_VALUE);
        finals.stream()
                .filter(read -> read.request() instanceof Request.Info && history.reaches(latest))
                .reduce((_, later) -> later)
                .ifPresent(read -> report.check(
                        Promise.LATEST,
                        read.reply().path("rows").asLong(-1)
                                == history.model.digest(latest).rows(),
                        () -> "The count of rows never became right: " + read));
        finals.stream()
                .filter(read -> read.request() instanceof Lookup)
                .collect(Collectors.toMap(
                        read -> List.of(read.node(), read.request()), read -> read, (_, later) -> later))
                .forEach((_, read) -> report.check(
                        Promise.CATCH_UP,
                        read.status() == 200
                                && read.version() == latest
                                && !read.reply().path("stale").asBoolean(false),
                        read::toString));
    }
}
