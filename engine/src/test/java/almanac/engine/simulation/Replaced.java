package almanac.engine.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.protocol.UploadResult;
import almanac.engine.rebase.Preview;
import almanac.engine.rebase.Rebased;
import almanac.format.snapshot.Commit;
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

    final Merging merging;

    final boolean isMerge;

    /** The place of its opening among all. */
    final long order;

    /** The tag that it gives the table, or null. */
    final String source;

    final Model before;
    final Model incoming;

    /** The table's from its commit on. */
    final ColumnIds ids;

    /** The keys that meet their edits. */
    final Predicate<String> named;

    /** The {@link Auditor} sets it at the commit. */
    boolean isRepeat;

    /** Whether it is a merge from before level 7, of which nothing says what it went without. */
    boolean isUnrecorded;

    /** A purge at this version, which it outlasted, may have dropped the entries of cleared keys. */
    long purgedAt;

    /** Whether the file, with what it keeps from up to its base, is not the one at its base in the keys that were merged since. */
    boolean differsAsSent;

    /** Then nothing need be left to show that. */
    boolean mayLackItsBase;

    private final Incoming terms;
    private final Sizes sizes;
    private final ColumnIds idsBefore;

    /** What the reply says of the file, and how many merges were put into it. */
    record Sizes(long rows, long previousRows, long merges) {}

    /** @param before with its columns renamed */
    Replaced(
            Ask ask,
            long order,
            Model before,
            Model incoming,
            ColumnIds idsBefore,
            ColumnIds ids,
            Merging merging,
            Sizes sizes,
            long base,
            Incoming.Way way) {
        this.order = order;
        this.merging = merging;
        this.isMerge = ask.isMerge();
        this.source = ask.rule().source();
        this.sizes = sizes;
        this.idsBefore = idsBefore;
        this.ids = ids;
        this.before = before;
        this.incoming = incoming;
        this.named = isMerge ? merging.saved().byKey()::containsKey : _ -> true;
        terms = new Incoming(incoming.columns(), incoming.file()::get, base, way);
        meeting = new Meeting(before.edited(), terms, named, merging.kept(), merging::sent);
    }

    long base() {
        return terms.base();
    }

    boolean beginsTenure() {
        return !isMerge && !isRepeat;
    }

    /** A file that only later merges make the table's is none. */
    boolean allowsRepeat(boolean isOne) {
        boolean repeats = !isMerge
                && ids.byName().equals(idsBefore.byName())
                && terms.way() instanceof Incoming.Upload
                && before.hasShapeOf(incoming)
                && before.file().equals(incoming.file())
                && before.erased().isEmpty()
                && !meeting.endsAnEdit();
        return isOne == (repeats && !(sizes.merges() > 0 && differsAsSent))
                || (!isOne && sizes.merges() > 0 && mayLackItsBase)
                // The first file in the columns that a change has left is a new one.
                || (!isOne && !(idsBefore.isAsSent() && ids.isAsSent()));
    }

    void checkRepeat(boolean isOne) {
        assertThat(allowsRepeat(isOne)).as("%s as a repeat, of %s", isOne, this).isTrue();
        isRepeat = isOne;
    }

    void tally(Map<String, Integer> met) {
        met.merge("kept merged rows", merging.kept().size(), Integer::sum);
        met.merge("overwritten merged rows", merging.overwritten().size(), Integer::sum);
        met.merge("superseded rows", merging.superseded().size(), Integer::sum);
    }

    Model result() {
        Map<String, Edited> edited = new TreeMap<>(beginsTenure() ? meeting.edits() : meeting.editsAndEnded());
        if (beginsTenure() && terms.way() instanceof Incoming.Upload) {
            edited.replaceAll((_, held) -> held.withoutRemovedColumns());
        }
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

    void check(Commit commit) {
        assertThat(commit.rows()).as("the rows in the history").isEqualTo(sizes.rows());
    }

    void check(UploadResult result) {
        assertThat(List.of(
                        result.created(), result.rows(), result.previousRows(), result.rebasedMerges(), result.base()))
                .as("created, rows, previous rows, merges and base")
                .isEqualTo(List.of(!before.exists(), sizes.rows(), sizes.previousRows(), sizes.merges(), terms.base()));
        assertThat(result.unsure()).as("the keys that an undo is unsure of").isNull();
        if (result.changes() != null) {

            assertThat(result.changes())
                    .as("against the previous file")
                    .isEqualTo(changes(before.file(), incoming.file()));
        }
        merging.check(result.mergedRows());
        Map<Count, Long> counts = counts(result.edits());
        long forgotten = meeting.counted(Count.REBASED).stream()
                .map(before.edited()::get)
                .filter(key -> !key.isHeld() && key.editedAt() <= purgedAt)
                .count();
        long uncounted = Math.clamp(
                meeting.counted(Count.REBASED).size() - result.edits().rebased(), 0, forgotten);
        for (Count count : Count.values()) {
            assertThat(meeting.allows(count, counts.get(count) + (count == Count.REBASED ? uncounted : 0)))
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
        return "%s was %s over %s, and met %s at base %d by %s. Its merge is then %s%s"
                .formatted(
                        key,
                        before.edited().get(key),
                        before.file().get(key),
                        incoming.file().get(key),
                        terms.base(),
                        terms.way() instanceof Incoming.Restore
                                ? "restoring " + incoming.edited().get(key)
                                : terms.way(),
                        merging.after().byKey().get(key),
                        merging.kept().contains(key) ? ", which is kept" : "");
    }

    @Override
    public String toString() {
        return meeting + ":\n"
                + before.edited().keySet().stream().map(this::explain).collect(Collectors.joining("\n"));
    }
}
