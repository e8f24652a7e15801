package almanac.engine.tenant;

import almanac.engine.catalog.Family;
import java.util.List;

/**
 * Who may use up what is left of a tenant's quotas: see {@link Allowances}. Deleting the record is safe at any time.
 *
 * @param shares into how many equal shares that room is divided
 * @param takers an id for each share that a committer has taken
 */
public record Room(int shares, List<Long> takers) {
    public static final Family<Room> FAMILY = Family.of("room/", Room.class);
}
