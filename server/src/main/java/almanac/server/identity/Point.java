package almanac.server.identity;

import almanac.engine.catalog.Identity;
import almanac.engine.catalog.Identity.Era;
import almanac.engine.core.Cbor;
import almanac.engine.port.PointerStore.Changes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A moment in a cluster's history. */
public record Point(Identity identity, long revision) {
    /** What a map is to a point that somebody has seen. */
    public enum Verdict {
        /** It has all that led to the point, or the operator has given that up. */
        LEADS_ON,
        /** It lacks swaps that were committed on the way to the point. */
        BEHIND,
        /** The point is on a branch that left the map's history. */
        FORKED,
        FOREIGN
    }

    /** Of a whole map. Null if that was only just formatted, or is from before maps had an identity. */
    public static @Nullable Point of(Changes map) {
        Identity identity = Identity.FAMILY.find(map, "");
        return identity == null ? null : new Point(identity, map.revision());
    }

    public static Point read(byte[] bytes) {
        return Cbor.decode(bytes, 0, Point.class);
    }

    public byte[] toBytes() {
        return Cbor.encode(this);
    }

    /** Every map that has run has one. */
    public Era era() {
        return identity.eras().getLast();
    }

    /** Changes with a forced start or a recovery. Only after those can a map name objects that were deleted before. */
    public long branch() {
        return identity.eras().reversed().stream()
                .filter(Era::forced)
                .mapToLong(Era::id)
                .findFirst()
                .orElse(identity.line().hashCode());
    }

    public Point at(long otherRevision) {
        return new Point(identity, otherRevision);
    }

    public boolean sharesEra(Point other) {
        return era().id() == other.era().id();
    }

    /** Whether a witness that holds {@code seen} should hold this in its place. */
    public boolean supersedes(@Nullable Point seen) {
        return seen == null || (!equals(seen) && judge(seen) == Verdict.LEADS_ON);
    }

    /** For a map that is running, of which this may be a somewhat old view. */
    public Verdict judgeRunning(Point seen) {
        return sharesEra(seen) ? Verdict.LEADS_ON : judge(seen);
    }

    /** For a map that ends here. */
    public Verdict judge(Point seen) {
        List<Era> eras = identity.eras();
        if (!identity.isOfLine(seen.identity)) {
            return Verdict.FOREIGN;
        }
        if (eras.stream()
                .anyMatch(era -> era.forced() && era.number() > seen.era().number())) {
            return Verdict.LEADS_ON;
        }
        for (Era shared : seen.identity.eras().reversed()) {
            if (eras.contains(shared)) {
                return judgeFrom(shared, seen);
            }
        }
        if (eras.isEmpty() || era().number() < seen.identity.eras().getFirst().number()) {
            return Verdict.BEHIND;
        }
        return identity.hasForgotten(seen.era()) ? Verdict.LEADS_ON : Verdict.FORKED;
    }

    /** Of two histories that part, the one that left their last common era earlier has dropped the other's swaps. */
    private Verdict judgeFrom(Era shared, Point seen) {
        long lead = endOf(shared) - seen.endOf(shared);
        if (lead >= 0 && shared.equals(seen.era())) {
            return Verdict.LEADS_ON;
        }
        return lead < 0 || (lead == 0 && revision < seen.revision) ? Verdict.BEHIND : Verdict.FORKED;
    }

    private long endOf(Era era) {
        int next = identity.eras().indexOf(era) + 1;
        return next == identity.eras().size()
                ? revision
                : identity.eras().get(next).after();
    }

    @Override
    public String toString() {
        return "cluster %s, line %s, era %d, revision %d"
                .formatted(
                        identity.cluster(), identity.line(), identity.eras().isEmpty() ? 0 : era().number(), revision);
    }
}
