package almanac.engine.rebase;

import almanac.engine.storage.Damage;
import almanac.format.keyed.Run;
import almanac.format.rule.Presumptions;
import almanac.format.rule.RebaseRule;
import almanac.format.rule.Terms;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.Commit;
import almanac.format.snapshot.Snapshot;
import almanac.format.snapshot.Table;
import java.util.List;
import java.util.stream.Stream;

/**
 * What an upload makes of a table's edits up to a version. Its runs are listed oldest first.
 *
 * @param rounds how many have been done
 * @param seen runs of edits whose newest entry of each key is the one that those rounds met last
 * @param keepsRuns whether the table's runs stay, so that {@code edits} and {@code notes} have only what changes
 * @param presumed those of the next base, but for the agreement that begins with this upload
 */
public record Rebased(
        Terms terms,
        long through,
        int rounds,
        List<Run> seen,
        boolean keepsRuns,
        Presumptions presumed,
        List<Run> edits,
        List<Run> notes,
        Report report,
        Counts counts,
        Endings endings) {

    /** Rows, by {@link Fate}. */
    public record Counts(long rebased, long kept, long overwritten, long clashes, long settled) {
        public static final Counts ZERO = new Counts(0, 0, 0, 0, 0);

        Counts plus(Counts other) {
            return new Counts(
                    rebased + other.rebased,
                    kept + other.kept,
                    overwritten + other.overwritten,
                    clashes + other.clashes,
                    settled + other.settled);
        }
    }

    /** Before the first round. See {@link Report#mayStop}. */
    public static Rebased nothing(Terms terms, boolean reportMayStop) {
        List<Run> none = List.of();
        return new Rebased(
                terms,
                0,
                0,
                none,
                false,
                Presumptions.NONE,
                none,
                none,
                Report.empty(reportMayStop),
                Counts.ZERO,
                Endings.NONE);
    }

    /** The table's runs that have edits after {@link #through}. */
    public List<Run> unseen(Table table) {
        return table.snapshot().edits().stream()
                .filter(run -> run.newest() > through)
                .toList();
    }

    /** The edit layer once the replacement is committed onto a table that has no edits after {@link #through}. */
    public List<Run> editsOver(Table table, Replacement replacement) {
        return concat(keepsRuns ? table.snapshot().edits() : replacement.carried(), edits);
    }

    public Base.Live contentOf(Table table, Replacement replacement) {
        return new Base.Live(
                replacement.columns(),
                replacement.fileOver(table),
                concat(keepsRuns ? table.base().notes() : replacement.notes(), notes),
                seen.isEmpty() || terms.earlier() == Terms.Earlier.GIVE_WAY
                        ? replacement.presumed()
                        : presumedThrough(table.version(), replacement),
                table.base().uploadedMillis());
    }

    RebaseRule rule(Table table, Replacement replacement) {
        return new RebaseRule(
                table.columns(),
                replacement.columns(),
                replacement.leavesTraces(),
                terms,
                table.base().presumed(),
                presumedThrough(Long.MAX_VALUE, replacement));
    }

    /** With all its work to be done again. The rounds still count. */
    Rebased anew() {
        List<Run> none = List.of();
        return new Rebased(
                terms,
                0,
                rounds,
                none,
                false,
                Presumptions.NONE,
                none,
                none,
                Report.empty(report.mayStop()),
                Counts.ZERO,
                Endings.NONE);
    }

    Rebased countingAs(Rebased other) {
        return new Rebased(
                terms, through, rounds, seen, keepsRuns, presumed, edits, notes, report, other.counts, other.endings);
    }

    Rebased on(Terms later) {
        return new Rebased(later, through, rounds, seen, keepsRuns, presumed, edits, notes, report, counts, endings);
    }

    /** All that a partition needs of it. */
    Rebased withoutRuns(long storedBelow) {
        Report bare = new Report(List.of(), report.mayStop(), storedBelow);
        return new Rebased(
                terms, through, rounds, seen, keepsRuns, presumed, List.of(), List.of(), bare, counts, Endings.NONE);
    }

    /** As if the rounds had not seen the runs that are lost. */
    Rebased without(Damage.Loss loss) {
        List<Run> sound = seen.stream().filter(run -> !loss.hits(run)).toList();
        // What is lost ends, so the upload is no repeat.
        return new Rebased(
                terms,
                through,
                rounds,
                sound,
                keepsRuns,
                presumed,
                edits,
                notes,
                report,
                counts,
                endings.and(1, Commit.NO_CHANGE));
    }

    Rebased planned(boolean keeps, Presumptions next) {
        return new Rebased(terms, through, rounds, seen, keeps, next, edits, notes, report, counts, endings);
    }

    /** After a round on that table. */
    Rebased and(Table table, Run moreEdits, Run moreNotes, Report all, Counts more, Endings ended) {
        return new Rebased(
                terms,
                table.version(),
                rounds + 1,
                seenWith(table.snapshot()),
                keepsRuns,
                presumed,
                concat(edits, List.of(moreEdits)),
                concat(notes, List.of(moreNotes)),
                all,
                counts.plus(more),
                ended);
    }

    /**
     * A snapshot's runs are few, and its copies have them. They have all that was seen before, unless a merge of the oldest
     * has dropped cleared entries since.
     */
    private List<Run> seenWith(Snapshot snapshot) {
        List<Run> runs = snapshot.edits();
        int same = runs.isEmpty() ? -1 : seen.lastIndexOf(runs.getFirst());
        return concat(
                snapshot.purgedThrough() == 0 && !runs.isEmpty() ? List.of() : same < 0 ? seen : seen.subList(0, same),
                runs);
    }

    static List<Run> concat(List<Run> older, List<Run> newer) {
        return Stream.concat(older.stream(), newer.stream())
                .filter(run -> !run.isEmpty())
                .toList();
    }

    /** Only a file that may agree with every edit begins an agreement of all that it repeats. */
    private Presumptions presumedThrough(long version, Replacement replacement) {
        return replacement.merged() != null || terms.earlier() == Terms.Earlier.STAY_IF_REPEATED
                ? presumed
                : presumed.agreeingThrough(version, terms);
    }
}
