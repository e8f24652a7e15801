package almanac.engine.cluster;

import almanac.engine.core.Role;
import java.util.List;

/**
 * A node and what it does.
 *
 * @param zone nodes of one zone may fail together. It is empty for those that have none
 */
public record Member(String id, List<Role> roles, String zone) {
    public Member(String id, List<Role> roles) {
        this(id, roles, "");
    }

    /** Whether a node with these roles mirrors only the tables that it holds. Any other mirrors the whole map, as does one in a remote zone. */
    public static boolean followsShare(List<Role> roles) {
        return roles.stream().allMatch(role -> role == Role.SERVE || role == Role.STORE);
    }
}
