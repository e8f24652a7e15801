package almanac.server.backup;

import almanac.engine.catalog.Family;
import almanac.engine.catalog.Identity;
import almanac.engine.core.Sha256;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The history that a backup holds. It orders backups without a clock: one is older than another only if the other holds
 * all of its history. Backups of two clusters, or of two forks of one, have no order.
 *
 * @param cluster null for a cluster of release 0.1.0, which had no identity
 * @param spans oldest first. The last is the backup's own
 */
public record Lineage(@Nullable String cluster, String line, List<Span> spans) {
    /** In a recovered cluster, that of the backup which it came from. */
    static final Family<Lineage> ORIGIN = Family.of("origin", Lineage.class);

    private static final String WITHOUT_IDENTITY = "admin-";

    /** A stretch of history without a fork, up to a revision. */
    public record Span(String branch, long through) {
        /** A recovery by release 0.1.0 kept the branch's name, and shows only by the jump of its revision. */
        private boolean includes(Span other) {
            return branch.equals(other.branch)
                    && through >= other.through
                    && !(branch.startsWith(WITHOUT_IDENTITY) && VersionJump.liesBetween(other.through, through));
        }
    }

    /** Release 0.1.0 told its clusters apart only by their admin tokens. This keeps a hash that serves nothing else. */
    static Lineage withoutIdentity(String adminToken, long revision) {
        String line = WITHOUT_IDENTITY + HexFormat.of().formatHex(Sha256.of("backup lineage/" + adminToken), 0, 8);
        return new Lineage(null, line, List.of(new Span(line, revision)));
    }

    static Lineage of(@Nullable Identity identity, @Nullable Lineage origin, String adminToken, long revision) {
        Lineage before = withoutIdentity(adminToken, revision);
        List<Span> spans = new ArrayList<>(origin == null ? List.of() : origin.spans());
        spans.addAll(before.spans());
        if (identity == null) {
            return new Lineage(null, before.line(), spans);
        }
        List<Identity.Era> eras = identity.eras();
        for (int era = 0; era < eras.size(); era++) {
            long through = era + 1 < eras.size() ? eras.get(era + 1).after() : revision;
            spans.add(new Span(identity.line() + "/" + eras.get(era).id(), through));
        }
        return new Lineage(identity.cluster(), identity.line(), spans);
    }

    /**
     * Whether it is of a cluster that release 0.1.0 recovered. All that were recovered from one backup have the same admin token
     * and tenants, and their revisions may lie as close as any one cluster's, so nothing says which of them this is.
     */
    boolean hasOwnerInDoubt() {
        return cluster == null && VersionJump.liesBetween(0, spans.getLast().through());
    }

    /** Whether this holds all of the other's history. */
    boolean includes(Lineage other) {
        Span end = other.spans.getLast();
        return other.hasOwnerInDoubt() ? spans.contains(end) : spans.stream().anyMatch(span -> span.includes(end));
    }

    /** The same, with no recovery between the two. */
    boolean follows(Lineage other) {
        return line.equals(other.line) && includes(other);
    }

    /** The same history, which is known to hold the earlier one's. */
    Lineage after(Lineage earlier) {
        return includes(earlier)
                ? this
                : new Lineage(
                        cluster,
                        line,
                        Stream.concat(earlier.spans.stream(), spans.stream()).toList());
    }
}
