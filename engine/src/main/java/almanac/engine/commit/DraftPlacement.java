package almanac.engine.commit;

import almanac.engine.catalog.Exports;
import almanac.engine.catalog.LastRead;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.ColumnRules;
import almanac.engine.core.RangeAnswer;
import almanac.engine.node.Node;
import almanac.engine.protocol.Origin;
import almanac.engine.protocol.Upload;
import almanac.engine.tenant.Crowding;
import almanac.format.cells.Schema;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.ColumnHistory;
import almanac.format.snapshot.Table;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A table's settings and holders, as a part of a draft's swap. */
record DraftPlacement(Node node, Draft draft) {
    /** Gives the table holders if it has none, so that an upload can be staged on them. */
    void giveHolders() {
        change(UnaryOperator.identity());
    }

    /**
     * The same, in the swap that brings in a file with so many shards.
     *
     * @param rules the table's from now on, or null if they stay
     * @param schema the file's
     */
    void showFile(int shards, @Nullable ColumnRules rules, Upload upload, Schema schema) {
        change(placement -> showing(withRules(answered(placement, upload, schema), rules), shards));
    }

    /** A merge says only how its own rows write their ranges, unless those are the table's first. */
    private Placement answered(Placement placement, Upload upload, Schema schema) {
        RangeAnswer ranges = upload.options().rangesOf(schema);
        Table table = draft.table();
        boolean isWhole =
                upload.plan().replacesFile() || table.lineage().tenure().version() == table.version();
        if (ranges == null || !isWhole) {
            return backAt(placement, upload.restored());
        }
        ColumnHistory columns = table.lineage().columns();
        Origin.Opening opening =
                upload.origin() == null ? null : upload.origin().opening();
        // The column that it names may have another name by now.
        boolean wereChangedMeanwhile = opening != null
                && columns.stepsAfter(opening.first()).stream().anyMatch(step -> step.version() < table.version());
        return placement.remembering(
                wereChangedMeanwhile ? null : ranges.after(placement.ranges(), table.version(), columns.changedAt()));
    }

    /** An answer about ranges that is taken back with its file may be what was wrong with it, so the next file is asked again. */
    private static Placement backAt(Placement placement, @Nullable Long restored) {
        RangeAnswer answer = placement.ranges();
        return restored != null && answer != null && answer.since() > restored
                ? placement.remembering(null)
                : placement;
    }

    /** Null leaves them as they are. */
    void setRules(@Nullable ColumnRules rules) {
        change(placement -> withRules(placement, rules));
    }

    static Placement withRules(Placement was, @Nullable ColumnRules rules) {
        return rules == null
                ? was
                : was.withSettings(
                        was.copies(), was.overwriteEdits(), was.policy().with(rules));
    }

    /** For a swap that rewrites the table's file. That changes its shards only if it gains or loses its row files. */
    void showRewritten(Base was, Base now) {
        if (now.file().shards() != was.file().shards()) {
            change(placement -> showing(placement, now.file().shards()));
        }
    }

    /** Those in the table's settings, or in the settings that it had when it was dropped. */
    ColumnRules rules() {
        // They may have come with this node's own swap.
        node.catalog().awaitRevision(draft.generation());
        Placement own = draft.table().base().content() instanceof Base.Dropped(byte[] had) && had.length > 0
                ? Placement.FAMILY.decoder().apply(had)
                : settings();
        return own.policy().effectiveRules();
    }

    /** Gives a dropped table the settings back that it had. */
    void bringBack(Base.Dropped dropped, int shards, @Nullable ColumnRules rules, @Nullable Long restored) {
        Placement had = withRules(backAt(Placement.FAMILY.decoder().apply(dropped.settings()), restored), rules);
        Versioned<Placement> record = record();
        Placement held = had.heldAs(node.placement(draft.name()).allShardings());
        draft.transaction().replace(record, showing(placed(held), shards));
    }

    /** For settings that may ask for more copies. The balancer adds the rest, on nodes that have room. */
    Placement withMoreHolders(Placement next) {
        return !next.shardings().isEmpty()
                ? next
                : next.heldBy(placed(next).holders().stream()
                        .filter(holder -> next.holders().contains(holder) || !Crowding.isFull(node, holder))
                        .toList());
    }

    private void change(UnaryOperator<Placement> change) {
        Versioned<Placement> record = record();
        Placement next = change.apply(
                record.value() != null
                        ? record.get()
                        : placed(Placement.of(node.settings().defaultCopies())
                                .withShards(node.settings().defaultShards())));
        if (next.equals(record.value())) {
            draft.transaction().require(record.unchanged());
        } else {
            draft.transaction().replace(record, next);
        }
    }

    private Placement placed(Placement placement) {
        return placement.on(node.members(), node.catalog(), draft.name());
    }

    private Placement showing(Placement placement, int shards) {
        return placement.showing(shards, node.members(), node.catalog(), draft.name());
    }

    void remove() {
        draft.transaction()
                .replace(record(), null)
                .delete(LastRead.FAMILY, draft.name().toString())
                .delete(Exports.FAMILY, draft.name().toString());
    }

    /** Makes the swap depend on them, since the mirror may be behind. */
    Placement settings() {
        draft.transaction().require(record().unchanged());
        return node.placement(draft.name());
    }

    Versioned<Placement> record() {
        if (!node.catalog().has(Placement.FAMILY.key(draft.name().toString()))) {
            // It may have come with this node's own swap, which the mirror doesn't show yet.
            node.catalog().awaitRevision(draft.generation());
        }
        return node.catalog().read(Placement.FAMILY, draft.name().toString());
    }
}
