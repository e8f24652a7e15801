package almanac.format.snapshot;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Rename;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * How a table's file came to be, as far as an upload that is under way or an undo must know.
 *
 * @param restoredAt the last restore, undo or drop
 * @param wholeAt the last of those or the last replace, be it a repeat
 * @param purges how many there have been, since a purge makes no version
 * @param purgedAt the version at the last of them
 * @param kept newest first. Some may have expired
 */
public record Lineage(
        long restoredAt,
        long wholeAt,
        long purges,
        long purgedAt,
        Tenure tenure,
        Trail trail,
        List<Kept> kept,
        Deliveries deliveries,
        ColumnHistory columns,
        Standing standing) {
    /** Of a base that tells nothing of it. No upload from before that base can be committed onto it. */
    static Lineage unknown(long version, long replacedAt) {
        return new Lineage(
                replacedAt,
                replacedAt,
                0,
                0,
                Tenure.at(version, 0),
                Trail.empty(0),
                List.of(),
                Deliveries.NONE,
                ColumnHistory.NONE,
                Standing.NONE);
    }

    /** After the making of a table. */
    public Lineage began(Tenure next) {
        return new Lineage(
                restoredAt,
                wholeAt,
                purges,
                purgedAt,
                next,
                Trail.empty(trail.merges()),
                kept,
                deliveries,
                columns,
                standing.with(List.of()));
    }

    /** After a replace that is no repeat. */
    public Lineage replaced(Tenure next) {
        return began(next).repeated(next.version(), List.of());
    }

    /** After a restore, an undo or a drop. */
    public Lineage restored(Tenure next) {
        return new Lineage(
                        next.version(),
                        next.version(),
                        purges,
                        purgedAt,
                        tenure,
                        trail,
                        kept,
                        deliveries,
                        columns,
                        standing)
                .began(next);
    }

    /** After a jump of versions. The tenure goes on and can be undone, but no upload from before can be committed. */
    Lineage jumped(long version) {
        return new Lineage(version, version, purges, purgedAt, tenure, trail, kept, deliveries, columns, standing);
    }

    public Lineage repeated(long version, List<Run> traces) {
        return new Lineage(
                restoredAt,
                version,
                purges,
                purgedAt,
                tenure,
                trail.and(traces, version, 0),
                kept,
                deliveries,
                columns,
                standing);
    }

    public Lineage merged(long version, List<Run> traces) {
        return with(trail.and(traces, version, 1));
    }

    public Lineage purged(long version) {
        return new Lineage(
                restoredAt,
                wholeAt,
                purges + 1,
                version,
                tenure,
                trail.forget(version),
                List.of(),
                deliveries,
                columns,
                standing);
    }

    /** Those that ended at a revision or later. */
    public List<Kept> keptSince(long revision) {
        return kept.stream().filter(each -> each.endRevision() >= revision).toList();
    }

    public Lineage keeping(List<Kept> versions) {
        return new Lineage(
                restoredAt, wholeAt, purges, purgedAt, tenure, trail, versions, deliveries, columns, standing);
    }

    /** The same tenure, with more known of it. */
    public Lineage with(Tenure known) {
        return new Lineage(restoredAt, wholeAt, purges, purgedAt, known, trail, kept, deliveries, columns, standing);
    }

    public Lineage with(Deliveries next) {
        return new Lineage(restoredAt, wholeAt, purges, purgedAt, tenure, trail, kept, next, columns, standing);
    }

    public Lineage with(ColumnHistory next) {
        return new Lineage(restoredAt, wholeAt, purges, purgedAt, tenure, trail, kept, deliveries, next, standing);
    }

    public Lineage with(Standing next) {
        return new Lineage(restoredAt, wholeAt, purges, purgedAt, tenure, trail, kept, deliveries, columns, next);
    }

    public Lineage with(Omissions next) {
        return with(trail.with(next));
    }

    Lineage with(Trail next) {
        return new Lineage(restoredAt, wholeAt, purges, purgedAt, tenure, next, kept, deliveries, columns, standing);
    }

    Lineage move(UnaryOperator<FileRef> move) {
        return with(trail.map(move))
                .with(standing.map(move))
                .keeping(kept.stream().map(each -> each.move(move)).toList());
    }

    void encode(Encoder out) {
        tenure.encode(out.number(restoredAt).number(wholeAt).number(purges).number(purgedAt));
        trail.encode(out);
        deliveries.encode(out.list(kept, Kept::encode));
        columns.encode(out);
        standing.encode(out);
    }

    static Lineage decode(Decoder in, int baseFormat) {
        long restoredAt = in.number();
        long wholeAt = in.number();
        long purges = in.number();
        long purgedAt = in.number();
        List<Rename> ofTenure = new ArrayList<>();
        Tenure tenure = baseFormat > 4 ? Tenure.decode(in) : Tenure.decodeFormat4(in, ofTenure);
        Trail trail = Trail.decode(in);
        return new Lineage(
                restoredAt,
                wholeAt,
                purges,
                purgedAt,
                tenure,
                trail,
                in.list(Kept::decode),
                Deliveries.decode(in),
                baseFormat > 6
                        ? ColumnHistory.decode(in)
                        : baseFormat > 4
                                ? FormerColumns.decode(in)
                                : FormerColumns.decodeFormat4(in, tenure.version(), ofTenure, trail.merges()),
                baseFormat > 5 ? Standing.decode(in) : Standing.NONE);
    }
}
