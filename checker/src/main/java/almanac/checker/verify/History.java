package almanac.checker.verify;

import almanac.checker.record.DataFile;
import almanac.checker.record.Entry.Call;
import almanac.checker.record.Json;
import almanac.checker.record.Keying;
import almanac.checker.record.Request;
import almanac.checker.record.Request.Edit;
import almanac.checker.record.Request.Edits;
import almanac.reference.Edited;
import almanac.reference.Merges;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Replays one table's acknowledged writes, version by version, into a model, and says when each version can have been current. */
final class History {

    final Model model;

    /** 0, or the version that a recovery jumped to. */
    final long firstVersion;

    /** Versions that some client had heard of: the table was at least there. */
    final Timeline known = new Timeline();

    /** Versions whose writes had all been sent: the table was at most there. */
    final Timeline possible = new Timeline();

    private final String table;
    private final Report report;
    private final Map<Long, List<Write>> commits;
    private final Map<Long, List<JsonNode>> changes = new HashMap<>();

    private final long historyMicros;
    private long lastVersion;
    private long lastSentMicros = Long.MIN_VALUE + 1;

    History(String table, Backup.Start start, List<Call> reads, long historySeconds, Report report) {
        historyMicros = historySeconds * 1_000_000;
        model = start.model();
        firstVersion = start.version();
        lastVersion = firstVersion;
        known.add(Long.MIN_VALUE, firstVersion);
        possible.add(Long.MIN_VALUE, firstVersion);
        this.table = table;
        this.report = report;
        commits = start.writes().stream()
                .filter(write -> !write.refused() && !write.dryRun())
                .collect(Collectors.groupingBy(Write::version));
        commits.forEach((version, commit) -> commit.forEach(write -> known.add(write.endMicros(), version)));
        for (Call read : reads) {
            known.add(read.endMicros(), read.version());
            if (read.request() instanceof Request.Changes page && read.status() == 200) {
                addChanges(page.after(), read);
            } else if (read.request() instanceof Request.Settle(int hours) && read.status() == 200) {
                model.setSettleHours(hours);
            }
        }
        commits.keySet().stream()
                .filter(version -> version < firstVersion)
                .forEach(version ->
                        report.check(Promise.NO_VERSION_TWICE, false, () -> "After a recovery: " + writes(version)));
        long newest = known.at(Long.MAX_VALUE);
        while (lastVersion < newest && replay(lastVersion + 1)) {
            lastVersion++;
            possible.add(lastSentMicros, lastVersion);
        }
        if (lastVersion < newest) {
            possible.add(lastSentMicros, Long.MAX_VALUE);
            report.remark(
                    "Table " + table + " could be checked only up to version " + lastVersion + " of " + newest + ".");
        }
    }

    /** Whether the model holds this version. It stops at the first commit that it can't explain. */
    boolean reaches(long version) {
        return version <= lastVersion;
    }

    List<Write> writes(long version) {
        return commits.getOrDefault(version, List.of());
    }

    /** Whether a commit may have left the history. It stays for the whole time, however many uploads follow it. */
    boolean commitExpired(long version, long micros) {
        return possible.at(micros - historyMicros) >= version;
    }

    /** Of an upload, a restore, an undo or a dry run. */
    Replacement replacement(Write write) {
        return new Replacement(model, write);
    }

    /** What the history calls a version's commit. */
    String kind(long version) {
        if (version == firstVersion) {
            return "recover";
        }
        Request request = writes(version).stream()
                .map(Write::request)
                .filter(each -> !(each instanceof Request.Create))
                .findFirst()
                .orElse(new Request.Create());
        return switch (request) {
            case Request.Drop _ -> "drop";
            case Request.Upload _ -> "replace";
            case Request.Restore _, Request.Undo _ -> "restore";
            default -> model.exists(version - 1) ? "edit" : "create";
        };
    }

    /** The edits of a key that a version committed. */
    List<Edit> edits(long version, String key) {
        return writes(version).stream()
                .flatMap(Write::edits)
                .filter(edit -> edit.key().equals(key))
                .toList();
    }

    private void addChanges(long after, Call page) {
        Map<Long, List<JsonNode>> listed = page.reply()
                .path("changes")
                .valueStream()
                .collect(Collectors.groupingBy(change -> change.path("version").asLong()));
        report.check(
                Promise.EXACT_CHANGES,
                after >= firstVersion - 1
                        && listed.keySet().stream().allMatch(each -> each > after && each <= page.version()),
                page::toString);
        for (long version = Math.max(after, firstVersion) + 1; version <= page.version(); version++) {
            List<JsonNode> now = listed.getOrDefault(version, List.of());
            List<JsonNode> earlier = changes.putIfAbsent(version, now);
            if (earlier != null && Stream.concat(earlier.stream(), now.stream()).noneMatch(History::isPartial)) {
                report.check(Promise.EXACT_CHANGES, earlier.equals(now), () -> earlier + " then " + now);
            }
        }
    }

    private boolean replay(long version) {
        List<Write> all = writes(version);
        // Making a table that exists commits nothing, and answers with the version that it has.
        List<Write> writes = all.stream()
                .filter(write -> !(write.request() instanceof Request.Create))
                .toList();
        boolean existed = model.exists(version - 1);
        boolean onlyEdits = writes.stream().allMatch(write -> write.request() instanceof Edits);
        boolean creates = !existed && onlyEdits && writes.size() < all.size();
        boolean explained = onlyEdits
                ? creates || existed && !writes.isEmpty()
                : writes.size() == 1 && (existed || !(writes.getFirst().request() instanceof Request.Drop));
        if (!report.check(
                Promise.ONE_HISTORY,
                explained,
                () -> "Version %d of %s, which %s, was acknowledged to %s. Its changes: %s"
                        .formatted(version, table, existed ? "existed" : "did not exist", all, changes.get(version)))) {
            return false;
        }
        writes.forEach(write -> lastSentMicros = Math.max(lastSentMicros, write.startMicros()));
        for (Write write : all) {
            long earlier = known.before(write.startMicros());
            boolean later = version > earlier || version == earlier && write.request() instanceof Request.Create;
            report.check(Promise.REAL_TIME, later, () -> "Version " + earlier + " was known before " + write);
            report.saw("committed: " + write.request().getClass().getSimpleName());
        }
        if (creates) {
            lastSentMicros = Math.max(
                    lastSentMicros,
                    all.stream().mapToLong(Write::startMicros).min().orElseThrow());
            model.setExists(version, true);
        }
        return onlyEdits ? replayEdits(version, writes) : replayWhole(writes.getFirst());
    }

    private boolean replayWhole(Write write) {
        long version = write.version();
        List<JsonNode> listed = changes.get(version);
        if (listed != null) {
            boolean same = listed.size() == 1
                    && listed.getFirst().path("op").asString().equals(kind(version));
            report.check(Promise.EXACT_CHANGES, same, () -> listed + " for " + write);
        }
        if (write.request() instanceof Request.Drop) {
            model.beginEra(version, LastFile.NONE, Merges.NONE, Model.Kind.RESTORE);
            model.setExists(version, false);
            model.columns.bringBack(version, 0);
            return true;
        }
        if (write.options().base() == null) {
            boolean current = write.base() >= known.before(write.startMicros())
                    && write.base() <= possible.at(write.openedMicros());
            report.check(Promise.REAL_TIME, current, () -> "The base was not current at the opening of " + write);
        }
        return replacement(write).apply(report);
    }

    private boolean replayEdits(long version, List<Write> writes) {
        Map<String, List<Edits>> byKey = new LinkedHashMap<>();
        for (Write write : writes) {
            Edits edits = (Edits) write.request();
            edits.edits().stream()
                    .map(Edit::key)
                    .distinct()
                    .forEach(key ->
                            byKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(edits));
        }
        if (writes.stream().anyMatch(write -> write.editsBeyond(DataFile.COLUMNS))
                && !report.check(
                        Promise.COLUMNS,
                        writes.stream()
                                .noneMatch(write ->
                                        write.editsBeyond(model.file(version).columns())),
                        () -> "There was no such column: " + writes)) {
            return false;
        }
        List<JsonNode> listed = changes.get(version);
        Map<String, JsonNode> shown = new HashMap<>();
        if (listed != null) {
            listed.stream()
                    .filter(change -> change.hasNonNull("key"))
                    .forEach(change -> shown.put(Keying.read(change.path("key").asString()), change));
            report.check(Promise.EXACT_CHANGES, shown.keySet().equals(byKey.keySet()), () -> listed + " for " + writes);
        }
        for (Map.Entry<String, List<Edits>> entry : byKey.entrySet()) {
            if (!replayKey(version, entry.getKey(), entry.getValue(), shown)) {
                return false;
            }
        }
        return true;
    }

    /** Where several orders are allowed, the changes say which was taken, and every other read must then agree. */
    private boolean replayKey(long version, String key, List<Edits> writes, Map<String, JsonNode> shown) {
        Edited before = model.edited(version - 1, key);
        List<Edited> results = EditOrder.results(model, version, key, writes);
        List<Edit> edits = edits(version, key);
        Supplier<String> context =
                () -> "Key %s of %s at version %d was %s before %s".formatted(key, table, version, before, writes);
        boolean conditional = writes.stream().anyMatch(write -> write.ifAbsent() || write.ifMatch() != null)
                || edits.stream().anyMatch(edit -> edit.op().equals("patch"));
        if (conditional && !report.check(Promise.CONDITIONS, !results.isEmpty(), context)) {
            return false;
        }
        if (writes.size() > 1) {
            report.saw("rows edited by several writes in one version");
        }
        JsonNode change = shown.get(key);
        List<Edited> fitting = results.stream()
                .filter(result -> change == null || shows(change, result))
                .toList();
        if (results.size() > 1 && !changes.containsKey(version)) {
            report.couldNotCheck(
                    Promise.EXACT_CHANGES, "The changes that give this order were never read. " + context.get());
        } else if (change != null || results.size() > 1) {
            report.check(
                    Promise.EXACT_CHANGES,
                    fitting.size() == 1,
                    () -> "The changes show " + change + ". " + context.get());
        }
        List<Edited> chosen = fitting.isEmpty() ? results : fitting;
        model.write(version, key, chosen.getFirst());
        return chosen.size() == 1;
    }

    /** Once a version's rows have expired, a patch may show only its cells, and a clear no row. */
    private static boolean shows(JsonNode change, Edited result) {
        Map<String, String> cells = Json.row(change.path("row"));
        Map<String, String> row = result.row();
        if (change.path("op").asString().equals("clear")) {
            return !result.isHeld();
        }
        return isPartial(change) && row != null && cells != null
                ? row.entrySet().containsAll(cells.entrySet())
                : Objects.equals(cells, row);
    }

    private static boolean isPartial(JsonNode change) {
        return Set.of("patch", "clear").contains(change.path("op").asString());
    }
}
