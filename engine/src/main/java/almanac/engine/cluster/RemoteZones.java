package almanac.engine.cluster;

import almanac.engine.core.Role;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The zones that are far away and only serve.
 *
 * @param copies how many holders each of them has of every table and shard
 */
public record RemoteZones(List<String> names, int copies) {
    public static final int DEFAULT_COPIES = 2;
    public static final RemoteZones NONE = new RemoteZones(List.of(), DEFAULT_COPIES);

    /** From names that are separated by commas. */
    public static RemoteZones parse(String names, int copies) {
        return new RemoteZones(
                Stream.of(names.split(","))
                        .map(String::strip)
                        .filter(name -> !name.isEmpty())
                        .distinct()
                        .sorted()
                        .toList(),
                copies);
    }

    public boolean has(String zone) {
        return names.contains(zone);
    }

    /**
     * Whether a node mirrors only the tables that it holds. One in a remote zone mirrors all, since in a cut nobody could tell it where
     * another table is.
     */
    public boolean followsShare(Member member) {
        return Member.followsShare(member.roles()) && !has(member.zone());
    }

    /** Why a cluster of these nodes can't have these remote zones, if it can't. */
    public Optional<String> objectionTo(List<Member> members) {
        for (Member member : members) {
            if (has(member.zone()) && !member.roles().equals(List.of(Role.SERVE))) {
                return Optional.of("remote_zones names " + member.zone() + ", where " + member.id()
                        + " has another role than serve. A remote zone only serves");
            }
        }
        return names.isEmpty()
                        || members.stream()
                                .anyMatch(member -> member.roles().contains(Role.SERVE) && !has(member.zone()))
                ? Optional.empty()
                : Optional.of("remote_zones leaves no serving node outside those zones. Add one, or name fewer zones");
    }
}
