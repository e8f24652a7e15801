package almanac.checker.verify;

import almanac.checker.record.DataFile;
import almanac.checker.record.Digest;
import almanac.checker.record.Entry.Call;
import almanac.reference.Edited;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import tools.jackson.databind.JsonNode;

/** Checks the replies of {@code GET T/edits}. */
record HeldEdits(History history) {
    private record Line(String key, long rowHash, long fileRowHash, Set<String> columns, boolean clash, long version) {}

    /** The listing names no version, so it may be of any that can have been current during the request. */
    void check(Call read, boolean onlyClashes, Report report) {
        List<Line> listed =
                read.reply().path("edits").valueStream().map(HeldEdits::line).toList();
        long first = Math.max(
                history.known.before(read.startMicros()),
                listed.stream().mapToLong(Line::version).max().orElse(0));
        long last = history.possible.at(read.endMicros());
        if (history.reaches(last)) {
            report.check(
                    Promise.HELD_EDITS,
                    LongStream.rangeClosed(first, last)
                            .anyMatch(version ->
                                    differences(version, onlyClashes, listed).isEmpty()),
                    () -> "Versions %d to %d of %s don't fit. The first: %s"
                            .formatted(first, last, read.table(), differences(first, onlyClashes, listed)));
        }
    }

    private List<String> differences(long version, boolean onlyClashes, List<Line> listed) {
        List<String> differences = new ArrayList<>();
        Map<String, Edited> missing = history.model.edits(version);
        missing.values().removeIf(edited -> !edited.isHeld() || onlyClashes && !edited.clashes());
        for (Line line : listed) {
            Edited edited = missing.remove(line.key());
            if (edited == null || !line.equals(line(version, line.key(), edited))) {
                differences.add(line + " for " + history.model.edited(version, line.key()));
            }
        }
        missing.forEach((key, edited) -> differences.add("no " + key + " for " + edited));
        return differences;
    }

    private static Line line(JsonNode edit) {
        return new Line(
                edit.path(0).asString(),
                edit.path(1).asLong(),
                edit.path(2).asLong(),
                edit.path(3).valueStream().map(JsonNode::asString).collect(Collectors.toSet()),
                edit.path(4).asBoolean(),
                edit.path(5).asLong());
    }

    private Line line(long version, String key, Edited edited) {
        Set<String> columns = edited.columns();
        columns.remove(DataFile.KEY_COLUMN);
        return new Line(
                key,
                Digest.hash(edited.row()),
                Digest.hash(history.model.file(version).row(key)),
                columns,
                edited.clashes(),
                edited.editedAt());
    }
}
