package almanac.server.pointer;

import almanac.server.pointer.Report.Phase;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The reports of the members that answered one poll, and the rules of recovery that rest on them. */
record Census(Report self, List<Report> others) {
    private static final Comparator<Report> MOST_ADVANCED =
            Comparator.comparing(Report::position, Position.ORDER).thenComparing(Report::id, Comparator.reverseOrder());

    Optional<Report> leader() {
        return all().filter(Report::leads).reduce((first, second) -> second.outranks(first) ? second : first);
    }

    /** The founder of a new group that counted this member in. */
    Optional<Report> inviter() {
        return others.stream()
                .filter(other -> other.invited().contains(self.ticket()))
                .findAny();
    }

    /** The member of this one's group that has applied the most, if that is more than this one has. */
    Optional<Report> furthestAhead() {
        return others.stream()
                .filter(other -> other.runs(groupId()) && other.position().isAfter(self.position()))
                .max(MOST_ADVANCED);
    }

    /** Whether all members wait (a majority, if forced), and this one has the most advanced log among them. */
    boolean selfShouldFound() {
        return others.size() + 1 >= (isForced() ? majority() : self.voters().size())
                && all().allMatch(member -> member.phase() == Phase.WAITING)
                && self.position().isAfter(Position.NONE)
                && others.stream().allMatch(other -> MOST_ADVANCED.compare(self, other) > 0);
    }

    /**
     * Whether this member's group can never have a quorum again, so that it should stop and take part in a cold start.
     * An absent member may only be cut off, and counts as lost only when the operator says so.
     */
    boolean groupIsLost() {
        long lost = others.stream().filter(this::hasLeftGroup).count() + (isForced() ? absent().size() : 0);
        return self.voters().size() - lost < majority();
    }

    /** Whether a cold start among these members is known to lack some of the logs that a swap may have been in. */
    boolean mayLoseSwaps() {
        return !absent().isEmpty()
                || all().filter(member -> member.position().isAfter(Position.NONE))
                                .count()
                        < majority();
    }

    boolean nobodyHasData() {
        return all().allMatch(member ->
                member.phase() == Phase.WAITING && member.position().equals(Position.NONE));
    }

    /** Whether a majority would stay ready without this member. */
    boolean othersHoldQuorum() {
        return others.stream().filter(Report::ready).count() >= majority();
    }

    List<String> runningUnready() {
        return others.stream()
                .filter(other -> other.runs(groupId()) && !other.ready())
                .map(Report::id)
                .toList();
    }

    List<String> absent() {
        List<String> present = all().map(Report::id).toList();
        return self.voters().stream().filter(id -> !present.contains(id)).toList();
    }

    List<Long> tickets() {
        return others.stream().map(Report::ticket).toList();
    }

    private boolean hasLeftGroup(Report member) {
        return switch (member.phase()) {
            case BUSY -> false;
            case RUNNING -> !member.runs(groupId());
            case WAITING ->
                all().noneMatch(founder ->
                        founder.runs(groupId()) && founder.invited().contains(member.ticket()));
        };
    }

    private boolean isForced() {
        return all().anyMatch(Report::forced);
    }

    private long groupId() {
        return self.position().groupId();
    }

    private int majority() {
        return self.voters().size() / 2 + 1;
    }

    private Stream<Report> all() {
        return Stream.concat(Stream.of(self), others.stream());
    }
}
