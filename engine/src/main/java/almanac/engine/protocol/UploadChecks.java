package almanac.engine.protocol;

import static java.util.Objects.requireNonNull;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import almanac.engine.core.TableName;
import almanac.engine.history.History;
import almanac.engine.rebase.LeftOut;
import almanac.engine.rebase.Merged;
import almanac.engine.rebase.Replacement;
import almanac.engine.rebase.UnfitMerges;
import almanac.format.snapshot.FileChanges;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Lineage;
import almanac.format.snapshot.Table;
import java.util.Objects;

/** The refusals that follow from an upload's base, its guards and what was committed since. Builders run them early, and the committer last. */
public final class UploadChecks {
    private final Upload upload;
    private final UploadPlan plan;
    private final UploadOptions options;
    private final long base;
    private final TableName table;
    private final EditPolicy policy;
    private final UploadColumns columns;

    UploadChecks(Upload upload) {
        this.upload = upload;
        this.plan = upload.plan();
        this.options = upload.options();
        this.base = upload.base();
        this.table = upload.table();
        this.policy = upload.policy();
        this.columns = upload.columns();
    }

    /** Throws the refusal, if there is one, of the upload's base at its opening. */
    public void checkOpening(Table current, History history) {
        if (base > current.version()) {
            throw ErrorCode.INVALID_BASE.because("The base " + base + " is above the table's version, "
                    + current.version() + ". Give the version that the file was made from.");
        }
        boolean isKept = isUndo() && base == current.lineage().tenure().version() && history.keepsUndo(current);
        if (options.base() != null && !isKept && Math.max(1, base) < history.oldestVersion(current)) {
            throw expired();
        }
        check(current);
        if (!options.create()) {
            requireTable(current);
        }
    }

    public boolean mayOpen(Table current, History history) {
        try {
            checkOpening(current, history);
            return true;
        } catch (AlmanacException e) {
            if (!e.code().isRefusal()) {
                throw e;
            }
            return false;
        }
    }

    /** Throws the refusal, if there is one, that follows from what was committed after the base. */
    public void check(Table current) {
        if (plan instanceof UploadPlan.AsEdits) {
            requireTable(current);
        }
        requireSource(current);
        requireNoConflict(current);
        if (base < current.snapshot().purgedThrough() && !upload.outlastsPurges()) {
            throw expired();
        }
        if (upload.origin() == null && Objects.equals(options.ruleOptions().firstSeenAt(), base)) {
            throw expired();
        }
        if (takesLaterMerges(current)
                && (upload.origin() == null || base < current.lineage().trail().forgottenThrough())) {
            throw expired();
        }
    }

    /** No later commit takes this refusal back. */
    public void requireNoConflict(Table current) {
        requireNoRival(current);
        if (options.refuses() && current.version() > base) {
            throw conflict(
                    current,
                    "The table was changed after the base " + base
                            + ". Start again from the current version, or keep those changes with on_conflict=rebase.");
        }
    }

    /** How many are put into its file. */
    long laterMerges(Table current) {
        return current.lineage().trail().merges() - originIn(current).merges();
    }

    /** The file that its own is set against. For a merge that is the one which it is put into. */
    Origin originIn(Table current) {
        return takesLaterMerges(current) ? requireNonNull(upload.origin()) : Origin.of(current.base(), 0);
    }

    /** The last commit of the kinds that it can't be committed after, if they follow its base. */
    long rivalAt(Table current) {
        Lineage lineage = current.lineage();
        return switch (plan) {
            case UploadPlan.Replace _ -> lineage.wholeAt();
            case UploadPlan.Merge _ -> lineage.restoredAt();
            case UploadPlan.Restore restore ->
                restore.isUndo() ? lineage.tenure().version() : current.base().replacedAt();
            case UploadPlan.AsEdits _ -> 0;
        };
    }

    private boolean isUndo() {
        return plan instanceof UploadPlan.Restore restore && restore.isUndo();
    }

    private boolean takesLaterMerges(Table current) {
        return (plan instanceof UploadPlan.Replace || isUndo())
                && current.base().replacedAt() > base;
    }

    private void requireSource(Table current) {
        String wanted = options.ruleOptions().ifSource();
        String source = current.deliveries().source();
        if (wanted != null
                && !current.deliveries().meets(wanted, options.ruleOptions().source())) {
            AlmanacException refusal = ErrorCode.SOURCE_CHANGED.because(
                    "The table has "
                            + (source.isEmpty() ? "no source" : "the source " + Problem.quote(source))
                            + ", which is not the one that if_source names. Get the table again, and see whether the file is still to be sent.");
            throw source.isEmpty() ? refusal : refusal.with("source", source);
        }
    }

    private void requireNoRival(Table current) {

        if (rivalAt(current) > base) {
            throw conflict(
                    current,
                    "The table was replaced, restored or dropped at version " + rivalAt(current) + ", after the base "
                            + base + ". Start again from the current version.");
        }
    }

    private void requireTable(Table current) {
        if (!current.exists()) {
            throw table.notFound();
        }
    }

    /** As {@link #check(Table)}, and for the columns of what is to replace the table's file. */
    public void check(Table current, Replacement replacement) {
        check(current);
        if (plan instanceof UploadPlan.Restore) {
            columns.checkReturning(current, replacement.columns());
        }
    }

    /** Throws the refusal of a guard, for a replacement that is up to date with that table. */
    public void checkGuards(Table current, Replacement replacement) {
        Merged merged = replacement.merged();
        FileLayer file = replacement.file();
        FileGuards.checkExpected(
                options.ruleOptions().expectRows(), merged != null ? merged.keys() : replacement.rowsSent());
        // Its guards leave out the keys of the merges that it keeps, so they wait until it has met those.
        if (plan instanceof UploadPlan.Replace
                && upload.mergeTerms().keepsAny()
                && current.standing().meetsFiles()
                && replacement.overlaid().through() == 0) {
            return;
        }
        LeftOut leftOut = replacement.overlaid().merges().leftOut();
        if (guardsShrink()) {
            Origin previous = originIn(current);
            FileGuards.checkShrink(
                    previous.rowsAsSent() - leftOut.previous(),
                    previous.endsWithLineBreak(),
                    replacement.rowsSent() + file.erasedRows() - leftOut.sent(),
                    file.endsWithLineBreak(),
                    merged != null);
        }
        FileChanges changes = replacement.knownChanges();
        // After later merges a replace's changes are not against its base. Its builder has counted those.
        if (guardsRemovals(current) && changes != null && !takesLaterMerges(current)) {
            checkRemoved(current, changes.removed(), leftOut);
        }
    }

    /** How many keys it may take out of the file that it is set against. */
    public long mostRemoved(Table current, LeftOut leftOut) {
        return FileGuards.most(originIn(current).rows() - leftOut.previous(), policy.effectiveMaxRemovedPercent());
    }

    public void checkRemoved(Table current, long removed, LeftOut leftOut) {
        FileGuards.checkRemoved(
                removed, originIn(current).rows() - leftOut.previous(), policy.effectiveMaxRemovedPercent());
    }

    /** Whether {@code max_changed_percent} holds it. Its builder counts for that, since no later commit changes the verdict. */
    public boolean guardsChanges(Table current, LeftOut leftOut) {
        return plan instanceof UploadPlan.Replace
                && policy.changeLimit() != null
                && originIn(current).rows() > leftOut.previous();
    }

    /** How many rows it may add, change and remove together, if that guard holds it. */
    public long mostChanged(Table current, LeftOut leftOut) {
        return FileGuards.most(originIn(current).rows() - leftOut.previous(), requireNonNull(policy.changeLimit()));
    }

    public void checkChanged(Table current, FileChanges changes, LeftOut leftOut) {
        FileGuards.checkChanged(
                changes, originIn(current).rows() - leftOut.previous(), requireNonNull(policy.changeLimit()));
    }

    /** Throws if an undo must put later merges into a file with other columns than theirs, which are the table's. */
    void requireFitOfMerges(Table current) {
        Origin origin = upload.origin();
        if (origin != null && isUndo() && takesLaterMerges(current) && laterMerges(current) > 0) {
            throw misfit(
                    current,
                    "have the columns " + Problem.quote(current.schema().columns()));
        }
    }

    AlmanacException misfit(Table current, String why) {
        return UnfitMerges.refusal(current, base, why);
    }

    /** For a file that was exported with so many rows, and now lacks some of them. */
    void checkRows(long exportedRows, long removed, FileLayer file) {
        FileGuards.checkExpected(options.ruleOptions().expectRows(), file.rows());
        if (guardsShrink()) {
            FileGuards.checkShrink(exportedRows, true, file.rowsAsSent(), file.endsWithLineBreak(), false);
        }
        FileGuards.checkRemoved(removed, exportedRows, policy.effectiveMaxRemovedPercent());
    }

    /** Whether its file may be committed only once its changes have been counted. */
    public boolean guardsRemovals(Table current) {
        return (plan instanceof UploadPlan.Replace || plan instanceof UploadPlan.Merge)
                && current.exists()
                && policy.effectiveMaxRemovedPercent() < EditPolicy.ANY_PERCENT;
    }

    private boolean guardsShrink() {
        return !policy.allowsShrink() && !options.allowEmpty();
    }

    static AlmanacException conflict(Table current, String message) {
        return ErrorCode.CONFLICT.because(message).with("version", current.version());
    }

    public AlmanacException expired() {
        return ErrorCode.VERSION_EXPIRED.because(
                "The base " + base + " is older than the table's history. Start again from the current version.");
    }
}
