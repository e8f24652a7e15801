package almanac.engine.cluster;

import almanac.engine.Role;
import java.util.List;

/** A node and what it does. */
public record Member(String id, List<Role> roles) {}
