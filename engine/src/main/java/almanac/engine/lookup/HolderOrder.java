package almanac.engine.lookup;

import almanac.engine.cluster.Members;
import almanac.engine.core.TableName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Which holders a lookup asks, and how long each has before the next is asked too. An answer from afar is ahead of the copies nearby, and
 * this node may never go back behind it. So one such answer would send its later lookups afar too, and fail them in a cut. A version therefore
 * waits longer before it leaves its zone, and never leaves a side that has a copy. Any thread.
 */
record HolderOrder(Members members, boolean hasToken) {
    /** A copy that has been silent for this long may be frozen or behind, so the next is asked as well. */
    static final long HEAD_START_MILLIS = 250;

    /** Leaves half of a lookup's time to the copies that are farther away. */
    static final long NEAR_MILLIS = Lookups.MAX_WAIT_MILLIS / 2;

    /** Live ones first, and those by side, pace and zone. Among the rest each node has its favourite. */
    List<String> of(List<String> others, TableName table, String self) {
        List<String> holders = new ArrayList<>(others);
        Collections.rotate(holders, self.hashCode());
        holders.sort(Comparator.comparing((String holder) -> !members.isLive(holder))
                .thenComparing(this::isOnOtherSide)
                .thenComparing(members::isSlow)
                .thenComparing(members.sides().nearFirst())
                .thenComparing(members.fitFirst(table.hashCode())));
        return holders;
    }

    /** The place of a holder that is to come after the others of this side. */
    int endOfSide(List<String> holders) {
        int place = 0;
        while (place < holders.size() && !isOnOtherSide(holders.get(place))) {
            place++;
        }
        return place;
    }

    boolean isFarther(String holder, String than) {
        return members.sides().nearFirst().compare(holder, than) > 0;
    }

    boolean isOnOtherSide(String holder) {
        return !members.sides().isOnOwnSide(holder);
    }

    long headStartMillis(String holder, String next) {
        return isFarther(next, holder) && (hasToken || isOnOtherSide(next)) ? NEAR_MILLIS : HEAD_START_MILLIS;
    }
}
