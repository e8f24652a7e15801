package almanac.client;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** A table or a tenant's list of tables, which one link at a time keeps current. It belongs to the local tables' thread, but for {@link #probe}. */
abstract class Followed {
    /** As {@code FOLLOW} takes it. */
    final String name;

    /**
     * Null unless its last lookup over the network waited in vain, though some node answered. What is here is then given at once, and
     * one lookup at a time, which sets this, tries the network again.
     */
    volatile @Nullable AtomicBoolean probe;

    /** When what is here was last known to be current. */
    volatile long currentAsOfMillis = LocalClock.NEVER;

    /** Null while it isn't followed. */
    @Nullable
    FollowLink link;

    /** Whether that link has brought it to a version, so that what the link says of freshness holds for it. */
    boolean isInStep;

    /** The nodes that another has sent it to. */
    List<String> holders = List.of();

    /** Whether it was erased because it may have been purged, so that a node which is behind mustn't bring it back. */
    boolean needsCurrentNode;

    /** How often it has been refused or moved since it was last fresh. */
    int attempts;

    /** It is neither followed nor moved before this. */
    long notBeforeMillis = LocalClock.NEVER;

    Followed(String name) {
        this.name = name;
    }

    /** The table by whose route it finds a node. */
    abstract TableName routeName();

    abstract RespCommand command();

    abstract void take(FollowFrame frame);

    /** Returns whether to try again, at this node or another. */
    abstract boolean refused(FollowFrame.Refusal refusal);

    /** A node says that it had all that was committed before that time. */
    abstract void noteCurrent(long asOfMillis);

    /** No more frames will come from its link. */
    void detached() {}
}
