package almanac.engine.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.protocol.UploadResult;
import almanac.engine.rebase.Preview;
import almanac.engine.rebase.Rebased;
import almanac.format.snapshot.FileChanges;
import almanac.reference.Count;
import almanac.reference.Edited;
import almanac.reference.Incoming;
import almanac.reference.Meeting;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** What an upload or a restore makes of a table, by the reference model. */
final class Replaced {
    final Meeting meeting;

    private final Model before;
    private final Model incoming;
    private final Incoming terms;
    private final Predicate<String> named;

    /**
     * @param before with its columns renamed
     * @param named the keys that meet their edits
     */
    Replaced(Model before, Model incoming, Predicate<String> named, long base, Incoming.Way way) {
        this.before = before;
        this.incoming = incoming;
        this.named = named;
        terms = new Incoming(incoming.columns(), incoming.file()::get, base, way);
        meeting = new Meeting(before.edited(), terms, named);
    }

    Model result() {
        Map<String, Edited> edited = new TreeMap<>(meeting.edits());
        // A restore brings back erased rows as they were, and a merge leaves those of the keys that it doesn't name.
        incoming.erased()
                .forEach((key, row) -> edited.computeIfPresent(key, (_, held) -> held.madeOver(row, terms.base())));
        Map<String, Map<String, String>> erased = new TreeMap<>(before.erased());
        erased.keySet().removeIf(named);
        erased.putAll(incoming.erased());
        Map<String, Map<String, String>> rows = new TreeMap<>(incoming.file());
        edited.forEach((key, held) -> rows.compute(key, (_, _) -> held.row()));
        long version = before.version() + 1;
        return new Model(
                version,
                incoming.key(),
                incoming.columns(),
                rows,
                incoming.file(),
                incoming.endsLines(),
                edited,
                version,
                erased);
    }

    void check(UploadResult result) {
        assertThat(List.of(result.created(), result.rows(), result.previousRows()))
                .as("created, rows and previous rows")
                .isEqualTo(List.of(
                        !before.exists(), incoming.size().rows(), before.size().rows()));
        if (result.changes() != null) {
            assertThat(result.changes())
                    .as("against the previous file")
                    .isEqualTo(changes(before.file(), incoming.file()));
        }
        Map<Count, Long> counts = counts(result.edits());
        for (Count count : Count.values()) {
            assertThat(meeting.allows(count, counts.get(count)))
                    .as("%d for %s, of %s", counts.get(count), count, this)
                    .isTrue();
        }
    }

    /** Of a dry run. */
    void check(Preview preview) {
        assertThat(new FileChanges(preview.added(), preview.changed(), preview.removed()))
                .as("the changes, of %s", this)
                .isEqualTo(changes(before.rows(), result().rows()));
    }

    static FileChanges changes(Map<String, Map<String, String>> was, Map<String, Map<String, String>> after) {
        long added =
                after.keySet().stream().filter(key -> !was.containsKey(key)).count();
        long changed = after.keySet().stream()
                .filter(key -> was.containsKey(key) && !was.get(key).equals(after.get(key)))
                .count();
        return new FileChanges(added, changed, was.size() + added - after.size());
    }

    static Map<Count, Long> counts(Rebased.Counts counts) {
        return Map.of(
                Count.REBASED,
                counts.rebased(),
                Count.KEPT,
                counts.kept(),
                Count.CLASHED,
                counts.clashes(),
                Count.OVERWRITTEN,
                counts.overwritten(),
                Count.SETTLED,
                counts.settled());
    }

    /** All that decides one key. */
    String explain(String key) {
        return "%s was %s over %s, and met %s at base %d by %s"
                .formatted(
                        key,
                        before.edited().get(key),
                        before.file().get(key),
                        incoming.file().get(key),
                        terms.base(),
                        terms.way() instanceof Incoming.Restore
                                ? "restoring " + incoming.edited().get(key)
                                : terms.way());
    }

    @Override
    public String toString() {
        return meeting + ":\n"
                + before.edited().keySet().stream().map(this::explain).collect(Collectors.joining("\n"));
    }
}
