package almanac.server.net;

import almanac.engine.core.Levels;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a node or a command tells every node that it calls: the levels that it speaks, less those that it knows the cluster to have
 * left. Two work together if they have one in common.
 */
public final class Versions {
    public static final String HEADER = "almanac-versions";

    /** Such as 0.2.0. */
    public static final String RELEASE =
            Objects.requireNonNullElse(Versions.class.getPackage().getImplementationVersion(), "(unpackaged)");

    private final Levels levels;
    private final String header;

    public Versions(Levels levels) {
        this.levels = levels;
        this.header = levels.text();
    }

    public Levels levels() {
        return levels;
    }

    public String header() {
        return header;
    }

    /** @param other its header. Release 0.1.0 sent none */
    public boolean workWith(@Nullable String other) {
        return header.equals(other) || levelsIn(other).filter(levels::overlaps).isPresent();
    }

    /** Why the two can't work together, and what to do. */
    public String mismatch(String who, @Nullable String other) {
        Levels theirs = levelsIn(other).orElse(null);
        if (theirs == null) {
            return who
                    + " runs release 0.3.0 or an earlier one, which can't work with this one. Stop all nodes, then start them all with the newer release";
        }
        return "%s speaks %s, and this process %s, so %s is too old or %s too new. Run a release that speaks the `level` in `almanac status`"
                .formatted(
                        who,
                        theirs,
                        levels,
                        theirs.highest() < levels.lowest() ? "that one" : "this one",
                        theirs.highest() < levels.lowest() ? "this one" : "that one");
    }

    private static Optional<Levels> levelsIn(@Nullable String header) {
        return Optional.ofNullable(header).flatMap(Levels::parse);
    }
}
