package almanac.engine.members;

import almanac.engine.cluster.Member;
import almanac.engine.cluster.Zones;
import java.util.List;

/**
 * What the operator has set for the {@link Reconciler}.
 *
 * @param voters how many pointer nodes vote, or 0 for the largest odd number up to five
 * @param replaceAfterMillis a pointer or store node that is away for so long is replaced. With 0, none is
 */
public record Policy(int voters, long replaceAfterMillis) {
    /** With so many, one can restart beside one that is lost. */
    public static final int AMPLE_VOTERS = 5;

    int votersAmong(int pointerNodes) {
        return voters > 0 ? Math.min(voters, pointerNodes) : Math.min(AMPLE_VOTERS, (pointerNodes - 1) / 2 * 2 + 1);
    }

    /** Of a new cluster: spread over the zones, and sorted. */
    public List<String> firstVoters(List<Member> pointerNodes) {
        return Zones.spread(pointerNodes, Member::zone).stream()
                .limit(votersAmong(pointerNodes.size()))
                .map(Member::id)
                .sorted()
                .toList();
    }
}
