package almanac.engine.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.rewrite.Rebased;
import almanac.engine.upload.Preview;
import almanac.engine.upload.UploadResult;
import almanac.format.FileChanges;
import almanac.reference.Count;
import almanac.reference.Edited;
import almanac.reference.Incoming;
import almanac.reference.Meeting;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** What an upload or a restore makes of a table, by the reference model. */
final class Replaced {
    /** If no deletion was forgotten, and if all were that might have been. */
    final Meeting remembering;

    final Meeting forgetting;

    private final Model before;
    private final Model incoming;
    private final Incoming terms;
    private final Predicate<String> named;
    private final Set<String> forgettable = new TreeSet<>();

    /**
     * @param before with its columns renamed
     * @param named the keys that meet their edits
     */
    Replaced(
            Model before,
            Model incoming,
            Predicate<String> named,
            long base,
            Incoming.Way way,
            Predicate<Edited> mayBeForgotten) {
        this.before = before;
        this.incoming = incoming;
        this.named = named;
        terms = new Incoming(incoming.columns(), incoming.file()::get, base, way);
        before.edited().forEach((key, edited) -> {
            if (named.test(key) && edited.editedAt() <= base && mayBeForgotten.test(edited)) {
                forgettable.add(key);
            }
        });
        remembering = meet(_ -> false);
        forgetting = meet(_ -> true);
    }

    /** @param present whether a key has a row afterwards, which tells whether its old deletion was forgotten */
    Model result(Predicate<String> present) {
        Map<String, Edited> edited = meet(present).edits();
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
                version);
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
            assertThat(counts.get(count))
                    .as("%s, of %s", count, this)
                    .isBetween(
                            (long) forgetting.counted(count).size(),
                            (long) remembering.counted(count).size()
                                    + remembering.mayCount(count).size());
        }
    }

    /** Of a dry run. */
    void check(Preview preview) {
        Map<String, Map<String, String>> after = result(_ -> false).rows();
        FileChanges expected = changes(before.rows(), after);
        assertThat(List.of(preview.changed(), preview.removed()))
                .as("changed and removed, of %s", this)
                .isEqualTo(List.of(expected.changed(), expected.removed()));
        assertThat(preview.added())
                .as("added")
                .isBetween(
                        expected.added(),
                        expected.added() + result(_ -> true).rows().size() - after.size());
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
                counts.overwritten());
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
        return remembering + ":\n"
                + before.edited().keySet().stream().map(this::explain).collect(Collectors.joining("\n"));
    }

    private Meeting meet(Predicate<String> forgotten) {
        Map<String, Edited> edited = new TreeMap<>(before.edited());
        forgettable.stream().filter(forgotten).forEach(edited::remove);
        return new Meeting(edited, terms, named);
    }
}
