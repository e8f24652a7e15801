package almanac.server.pointer;

import almanac.server.pointer.Report.Phase;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The reports of the members that answered one poll, and the rules of recovery that rest on them.
 *
 * @param formerVoters while the voters are changing, those from before, whose majority is needed too; otherwise empty
 */
record Census(Report self, List<Report> others, List<String> formerVoters) {
    private static final Comparator<Report> MOST_ADVANCED =
            Comparator.comparing(Report::position, Position.ORDER).thenComparing(Report::id, Comparator.reverseOrder());
    private static final Comparator<Report> NEXT_FOUNDER =
            Comparator.comparingLong(Report::turn).reversed().thenComparing(MOST_ADVANCED);

    Optional<Report> leader() {
        return all().filter(Report::leads).reduce((first, second) -> second.outranks(first) ? second : first);
    }

    /** The leader, if this member is one of its voters or is meant to become one. */
    Optional<Report> welcomingLeader() {
        return leader().filter(leader -> leader.voters().contains(self.id())
                || (leader.voters().size() > 1 && leader.listed().contains(self.id())));
    }

    /**
     * Whether this is the only voter, and more members are listed and answer. It then stops for a cold start, whose empty
     * disks make the era leap. Restored with its old cluster.json, it founds groups alone, which must never outrank theirs.
     */
    boolean soleVoterHasCompany() {
        return self.voters().equals(List.of(self.id())) && alike().size() > 1 && absent().isEmpty();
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

    /** Whether all members wait (a majority, if forced), one of them has a log, and it is this one's turn. */
    boolean selfShouldFound() {
        List<Report> alike = alike();
        return self.listed().contains(self.id())
                && alike.size()
                        >= (isForced() ? majority(self.listed()) : self.listed().size())
                && alike.stream().allMatch(member -> member.phase() == Phase.WAITING)
                && mostAdvanced().position().isAfter(Position.NONE)
                && alike.stream().allMatch(member -> NEXT_FOUNDER.compare(self, member) >= 0);
    }

    /** The member whose log a cold start goes on from, whoever founds the group. */
    Report mostAdvanced() {
        return alike().stream().max(MOST_ADVANCED).orElse(self);
    }

    /** The turn that comes after everyone's. */
    long lastTurn() {
        return all().mapToLong(Report::turn).max().orElseThrow() + 1;
    }

    /**
     * Whether this member's group can never have a quorum again, so that it should stop and take part in a cold start.
     * An absent member may only be cut off, and counts as lost only when the operator says so, or has unlisted it.
     */
    boolean groupIsLost() {
        return electorates()
                .anyMatch(voters -> voters.stream().filter(this::mayStillVote).count() < majority(voters));
    }

    /** Whether a cold start among these members is known to lack some of the logs that a swap may have been in. */
    boolean mayLoseSwaps() {
        return !absent().isEmpty()
                || alike().stream()
                                .filter(member -> member.position().isAfter(Position.NONE))
                                .count()
                        < majority(self.listed());
    }

    /** Whether a cold start would have to wait for a member that is away. */
    boolean barsColdStart() {
        return !absent().isEmpty() && !isForced();
    }

    boolean nobodyHasData() {
        return all().allMatch(member ->
                member.phase() == Phase.WAITING && member.position().equals(Position.NONE));
    }

    /** Whether this member votes, and enough others that answer run in its group to elect a leader and commit. */
    boolean selfIsInRunningQuorum() {
        return self.voters().contains(self.id())
                && electorates()
                        .allMatch(voters -> all().filter(member -> member.runs(groupId())
                                                && voters.contains(member.id())
                                                && member.voters().contains(member.id()))
                                        .count()
                                >= majority(voters));
    }

    /** Whether a majority would stay ready without this member. */
    boolean othersHoldQuorum() {
        return electorates()
                .allMatch(voters -> others.stream()
                                .filter(other -> other.ready() && voters.contains(other.id()))
                                .count()
                        >= majority(voters));
    }

    /**
     * For a leader, the voters one step nearer to cluster.json, once every member listed there has the same list and
     * runs in this group. One step at a time, any two majorities meet, on which joins and cold starts rest.
     */
    Optional<List<String>> nextVoters() {
        List<String> voters = self.voters();
        List<String> listed = self.listed();
        if (voters.equals(listed)
                || !formerVoters.isEmpty()
                || !listed.contains(self.id())
                || !absent().isEmpty()
                || !alike().stream().allMatch(member -> member.runs(groupId()))) {
            return Optional.empty();
        }
        Optional<String> newcomer =
                listed.stream().filter(id -> !voters.contains(id)).findFirst();
        if (newcomer.isPresent()) {
            return Optional.of(Stream.concat(voters.stream(), newcomer.stream()).toList());
        }
        String leaver =
                voters.stream().filter(id -> !listed.contains(id)).findFirst().orElseThrow();
        return Optional.of(voters.stream().filter(id -> !id.equals(leaver)).toList());
    }

    /** Whether the others have all taken this member out of cluster.json. Its own file may be older. */
    boolean selfIsUnlisted() {
        return !others.isEmpty()
                && others.stream().noneMatch(other -> other.listed().contains(self.id()));
    }

    /** Who should lead in place of this member. */
    Optional<String> successor() {
        return others.stream()
                .filter(other -> other.ready() && other.listed().contains(other.id()))
                .map(Report::id)
                .filter(self.voters()::contains)
                .findFirst();
    }

    List<String> runningUnready() {
        return others.stream()
                .filter(other -> other.runs(groupId()) && !other.ready())
                .map(Report::id)
                .toList();
    }

    /** The listed members that didn't answer, or have another list. */
    List<String> absent() {
        List<String> present = alike().stream().map(Report::id).toList();
        return self.listed().stream().filter(id -> !present.contains(id)).toList();
    }

    List<Long> tickets() {
        return alike().stream()
                .filter(member -> !member.equals(self))
                .map(Report::ticket)
                .toList();
    }

    /** Only members with the same list found a group together, since the majorities of two lists need not meet. */
    private List<Report> alike() {
        return all().filter(member ->
                        member.listed().equals(self.listed()) && self.listed().contains(member.id()))
                .toList();
    }

    private boolean mayStillVote(String id) {
        return all().filter(member -> member.id().equals(id))
                .findAny()
                // Ratis has a newcomer refuse all votes until a leader has told it that it is in.
                .map(member -> !hasLeftGroup(member)
                        && (member.phase() != Phase.RUNNING || member.voters().contains(id)))
                .orElseGet(() -> !isForced() && self.listed().contains(id));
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

    boolean isForced() {
        return alike().stream().anyMatch(Report::forced);
    }

    private long groupId() {
        return self.position().groupId();
    }

    private Stream<List<String>> electorates() {
        return Stream.of(self.voters(), formerVoters).filter(voters -> !voters.isEmpty());
    }

    private static int majority(List<String> voters) {
        return voters.size() / 2 + 1;
    }

    private Stream<Report> all() {
        return Stream.concat(Stream.of(self), others.stream());
    }
}
