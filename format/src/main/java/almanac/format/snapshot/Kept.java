package almanac.format.snapshot;

import almanac.format.bytes.Address;
import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.keyed.FileRef;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The last version of a {@link Tenure}, which outlasts the history.
 *
 * @param endRevision of the commit that followed it
 * @param snapshot has its base inside it, and neither outcomes nor links
 */
public record Kept(long version, long endRevision, FileRef snapshot) {
    public static Kept of(Table table, long endRevision) {
        Snapshot was = table.snapshot();
        Base base = table.base().withoutLineage();
        Commit none = new Commit(was.commit().kind(), -1, was.commit().wallMillis(), List.of(), 0, 0, Commit.NO_CHANGE);
        Snapshot bare = new Snapshot(
                was.version(),
                was.seed(),
                base.encode(),
                was.edits(),
                List.of(),
                was.purgedThrough(),
                was.forgottenThrough(),
                none,
                List.of());
        return new Kept(was.version(), endRevision, bare.encode());
    }

    /** Only while its snapshot is inline do that and its files move. */
    public Kept move(UnaryOperator<FileRef> move) {
        if (!(snapshot.address() instanceof Address.Inline)) {
            return this;
        }
        Snapshot bare = Snapshot.decode(snapshot.inlineBytes());
        Base base = Base.decode(bare.base().inlineBytes()).move(move, move);
        return new Kept(
                version,
                endRevision,
                move.apply(bare.move(base.encode(), move, move).encode()));
    }

    void encode(Encoder out) {
        snapshot.encode(out.number(version).number(endRevision));
    }

    static Kept decode(Decoder in) {
        return new Kept(in.number(), in.number(), FileRef.decode(in));
    }
}
