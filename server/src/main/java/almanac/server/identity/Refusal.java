package almanac.server.identity;

import org.jspecify.annotations.Nullable;

/** Something that only the operator can put right. The message names the cause and the cure. */
public sealed class Refusal extends RuntimeException {
    private static final long serialVersionUID = 1L;

    /** This process can't work at the cluster's level, however long it waits. */
    public static final class OfRelease extends Refusal {
        private static final long serialVersionUID = 1L;

        public OfRelease(String message) {
            super(message);
        }
    }

    public Refusal(String message) {
        super(message, null, false, false);
    }

    /** The store that a running node has worked with is no longer there. */
    public static Refusal ofLostMark(String holder) {
        return new Refusal(
                "This cluster's mark is gone from %s, as when volumes aren't mounted or a bucket is emptied. Put back the disks that belong together. If only the mark was deleted, restart a committer"
                        .formatted(holder));
    }

    /** {@code holder} has seen a point from which the map doesn't lead on. */
    public static Refusal of(@Nullable Point map, String holder, Point seen) {
        if (map == null) {
            return new Refusal(
                    "The pointer nodes' map is newly formatted, or older than release 0.2.0, but %s belongs to %s. Put that cluster's pointer disks back. For a new cluster, use empty folders, and an s3_prefix of its own"
                            .formatted(holder, seen));
        }
        String form = switch (map.judge(seen)) {
            case FOREIGN ->
                "The pointer nodes' map is of %s, but %s belongs to %s. Put the right disk back, or give this cluster an empty folder or an s3_prefix of its own";
            case BEHIND, LEADS_ON ->
                "The pointer nodes' map (%s) is older than what %s has seen (%s). Start them with their latest disks and the current cluster.json. If those disks are lost, recover a backup, or give up the later writes with `almanac cluster force`";
            case FORKED ->
                "The pointer nodes' map (%s) is on another branch of history than %s (%s). Give every node the same cluster.json, and empty the folders of those that followed the wrong pointer nodes";
        };
        return new Refusal(form.formatted(map, holder, seen));
    }
}
