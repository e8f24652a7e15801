package almanac.engine.commit;

import almanac.engine.catalog.Horizon;
import almanac.engine.catalog.Level;
import almanac.engine.catalog.SteadyClock;
import almanac.engine.history.History;
import almanac.engine.node.Node;
import almanac.engine.protocol.OpenedAt;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadPlan;
import almanac.engine.rebase.MergeTerms;
import almanac.engine.rebase.Merged;
import almanac.engine.rebase.MetMerges;
import almanac.engine.rebase.Prepared;
import almanac.engine.rebase.Replacement;
import almanac.format.keyed.Run;
import almanac.format.rule.MergeStamp;
import almanac.format.rule.Terms;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.Deliveries;
import almanac.format.snapshot.Lineage;
import almanac.format.snapshot.Lines;
import almanac.format.snapshot.Omissions;
import almanac.format.snapshot.Standing;
import almanac.format.snapshot.Table;
import almanac.format.snapshot.Tenure;
import java.util.List;
import java.util.stream.Stream;

/** Gives an upload's base its place in the table's {@link Lineage}. */
record Succession(Node node, History history, Draft draft, Upload upload, Prepared work) {
    private static final int OMISSIONS_LEVEL = 7;

    Base baseWith(Base.Live content) {
        Merged merged = work.replacement().merged();
        if (merged != null && !content.file().differences().contains(merged.named())) {
            // The file was stored whole after all.
            draft.leaveBehind(merged.named().bytes());
        }
        return next(content).with(deliveries()).with(standing());
    }

    private Deliveries deliveries() {
        Table table = work.table();
        if (upload.plan() instanceof UploadPlan.Restore) {
            return table.lineage().deliveries();
        }
        String source = upload.options().ruleOptions().source();
        Deliveries next =
                source == null ? table.deliveries() : table.deliveries().from(source);
        return upload.plan().replacesFile() ? next.replacedAt(node.scheduler().wallMillis()) : next;
    }

    private Standing standing() {
        Table table = work.table();
        Replacement replacement = work.replacement();
        Standing was = table.standing();
        Merged merged = replacement.merged();
        MetMerges met = replacement.overlaid().merges();
        ReturningMerges returning = new ReturningMerges(node, history, table);
        if (merged != null) {
            SteadyClock.Reading now = node.clock().read();
            // So that no merge lapses early, its hours begin at the latest that the time may be.
            return (upload.level() >= Lines.LEVEL ? returning.onALine(draft.nextVersion()) : was)
                    .merged(merged.stamps(), now.millis() + now.doubtMillis(), merged.opening());
        }
        if (upload.plan() instanceof UploadPlan.Restore) {
            return returning
                    .afterRestore(upload.restored(), met.restored(), draft.nextVersion())
                    .and(met.stamps());
        }
        MergeTerms terms = upload.mergeTerms();
        if (met.givesUp()) {
            return was.with(was.after(terms.baseMillis())).endedThrough(terms.baseMillis());
        }
        Standing next = was.and(met.stamps()).endedThrough(terms.lapsedMillis());
        return next.runs().isEmpty() || next.meetsFiles() || keepsOrder(next) ? next : next.with(List.of());
    }

    /** Whether a merge that was opened before the last of these may yet be committed. */
    private boolean keepsOrder(Standing standing) {
        node.catalog().awaitRevision(draft.generation());
        return standing.lastOpening() > OpenedAt.earliestOrder(node.catalog(), draft.name());
    }

    private Base next(Base.Live content) {
        Table table = work.table();
        long version = draft.nextVersion();
        Lineage was = table.lineage();
        Merged merged = work.replacement().merged();
        // The rounds' traces come last, since they have the terms on which the edits were met.
        List<Run> traces = Stream.concat(
                        Stream.ofNullable(merged).map(Merged::traces), work.rebased().endings().traces().stream())
                .toList();
        if (merged != null && !table.exists()) {
            return draft.nextBase(content)
                    .with(recording(merged, was.began(tenure(version, 1)).merged(version, traces)));
        }
        long expiredBefore = Horizon.of(node.catalog()).history().expiredBefore();

        if (merged != null || work.isRepeat()) {
            return table.base()
                    .carryOn(version, draft.revision(), content, expiredBefore)
                    .with(
                            merged != null
                                    ? recording(merged, was.merged(version, traces))
                                    : was.repeated(version, traces));
        }
        Lineage next = upload.plan() instanceof UploadPlan.Restore
                ? was.restored(tenure(version, 0))
                : was.replaced(tenure(version, 0));
        return draft.nextBase(content).with(next).keeping(history.keptAfter(table, draft.revision()), table.base());
    }

    /** A record that has begun must go on, even if this node has yet to learn of the level. */
    private Lineage recording(Merged merged, Lineage lineage) {
        if (upload.level() < MergeStamp.CARRYING_LEVEL && !merged.keptCells().isEmpty()) {
            // Its stamps don't say which cells it has carried on, so an undo must assume the worst.
            return lineage.with(Omissions.NONE);
        }
        Omissions was = lineage.trail().omissions();
        if (was.equals(Omissions.NONE) && Level.of(node.catalog()) < OMISSIONS_LEVEL) {
            return lineage;
        }
        long version = draft.nextVersion();
        Omissions next = was.lacking(version, work.replacement().columns().idsOfCells(merged.keptCells()));
        Table table = work.table();
        if (work.replacement().columns().projection().removesAny()
                && work.rebased().endings().unsettled() > 0) {
            next = next.endingHiddenEdit(version);
        } else if (was.equals(Omissions.NONE)
                && table.lineage().trail().merges() > table.lineage().tenure().merges()) {
            next = next.endingHiddenEdit(table.base().version());
        }
        return lineage.with(
                merged.superseded() == 0
                        ? next
                        : next.overtaken(work.rebased().terms().base(), version));
    }

    private Tenure tenure(long version, int ownMerges) {
        Table table = work.table();
        Terms terms = work.rebased().terms();
        boolean endsAll = work.replacement().merged() == null
                && (terms.earlier() == Terms.Earlier.END || terms.earlier() == Terms.Earlier.GIVE_WAY);
        return new Tenure(
                version,
                upload.id(),
                draft.revision(),
                node.scheduler().wallMillis(),
                !table.exists(),
                table.lineage().trail().merges() + ownMerges,
                endsAll ? terms.base() : 0);
    }
}
