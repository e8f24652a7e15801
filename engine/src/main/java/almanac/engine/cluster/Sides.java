package almanac.engine.cluster;

import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * How far apart the nodes are. Each remote zone is a <em>side</em>, and all other zones together are one. Each side has its own holders
 * of every table. This steers work and nothing else: nodes may disagree without harm. Any thread.
 */
public final class Sides {
    /** The side of the nodes that commit, build and store. Any other has the name of its zone. */
    public static final String HOME = "";

    /** From this node to another, the nearest first. */
    public enum Distance {
        SAME_ZONE,
        SAME_SIDE,
        OTHER_SIDE
    }

    private final String self;
    private final RemoteZones remote;
    private final UnaryOperator<String> zoneOf;

    public Sides(String self, RemoteZones remote, UnaryOperator<String> zoneOf) {
        this.self = self;
        this.remote = remote;
        this.zoneOf = zoneOf;
    }

    /** Home first. */
    public List<String> all() {
        return Stream.concat(Stream.of(HOME), remote.names().stream()).toList();
    }

    public List<String> remoteOnes() {
        return remote.names();
    }

    public String of(String node) {
        String zone = zoneOf.apply(node);
        return remote.has(zone) ? zone : HOME;
    }

    public boolean isRemote(String node) {
        return remote.has(zoneOf.apply(node));
    }

    /** Whether this node is in a remote zone. */
    public boolean isRemote() {
        return isRemote(self);
    }

    public boolean isOnOwnSide(String node) {
        return of(node).equals(of(self));
    }

    public Predicate<String> isOn(String side) {
        return node -> of(node).equals(side);
    }

    /** How many holders a side should have of a table that is set to so many copies. */
    public int copiesOn(String side, int copies) {
        return side.equals(HOME) ? copies : remote.copies();
    }

    public Distance distanceTo(String node) {
        if (zoneOf.apply(node).equals(zoneOf.apply(self))) {
            return Distance.SAME_ZONE;
        }
        return isOnOwnSide(node) ? Distance.SAME_SIDE : Distance.OTHER_SIDE;
    }

    public Comparator<String> nearFirst() {
        return Comparator.comparing(this::distanceTo);
    }
}
