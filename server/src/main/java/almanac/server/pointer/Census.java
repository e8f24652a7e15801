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

    /** Whether that leader can commit a barrier while this member is out. */
    boolean hasQuorum(Report leader) {
        return others.stream()
                        .filter(other -> other.runs(leader.position().groupId())
                                && !other.stalled()
                                && leader.voters().contains(other.id()))
                        .count()
                >= majority(leader.voters());
    }

    /** Whether a member is busy, or has a word that didn't come in time. */
    boolean mayYetHearMoreThan(List<Word> words) {
        return others.stream()
                .anyMatch(other -> other.phase() == Phase.BUSY
                        || (other.phase() != Phase.WAITING
                                && words.stream().noneMatch(word -> word.id().equals(other.id()))));
    }

    /** Whether a leader that is not behind this member has no vote for it. */
    boolean selfIsSpare() {
        return leader().filter(leader ->
                        !leader.listed().contains(self.id()) && !self.position().isAfter(leader.position()))
                .isPresent();
    }

    /**
     * Whether this is the only voter, and more are wanted and answer. It then stops for a cold start that makes the era
     * leap. Restored from before that, it founds groups alone, which must never outrank theirs.
     */
    boolean soleVoterHasCompany() {
        return self.voters().equals(List.of(self.id()))
                && formerVoters.isEmpty()
                && present().size() > 1
                && absent().isEmpty();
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

    /** Whether all that the most advanced log names wait (half of its voters, if forced), and it is this one's turn. */
    boolean selfShouldFound() {
        Report source = mostAdvanced();
        List<Report> founders = founders();
        return source.phase() == Phase.WAITING
                && source.position().isAfter(Position.NONE)
                && (isForced() ? 2 * founders.size() >= source.voters().size() : absent().isEmpty())
                && present().stream().allMatch(member -> member.phase() == Phase.WAITING)
                && founders.contains(self)
                && founders.stream().allMatch(member -> NEXT_FOUNDER.compare(self, member) >= 0);
    }

    /** Those of the most advanced log. Half of them meet each of its majorities, but are none, and so go on alone. */
    List<String> firstVoters() {
        List<String> voters = mostAdvanced().voters();
        return founders().size() >= majority(voters)
                ? voters
                : founders().stream().map(Report::id).sorted().toList();
    }

    private List<Report> founders() {
        List<String> voters = mostAdvanced().voters();
        return all().filter(member -> voters.contains(member.id())).toList();
    }

    /** The member whose log a cold start goes on from, whoever founds the group. */
    Report mostAdvanced() {
        return all().filter(member -> member.position().isAfter(Position.NONE))
                .max(MOST_ADVANCED)
                .orElse(self);
    }

    /** The turn that comes after everyone's. */
    long lastTurn() {
        return all().mapToLong(Report::turn).max().orElseThrow() + 1;
    }

    /**
     * Whether this member's group can never have a quorum again, so that it should stop and take part in a cold start.
     * An absent member may only be cut off, and counts as lost only when the operator says so.
     */
    boolean groupIsLost() {
        return electorates()
                .anyMatch(voters -> voters.stream().filter(this::mayStillVote).count() < majority(voters));
    }

    /** Whether a cold start among these members is known to lack some of the logs that a swap may have been in. */
    boolean mayLoseSwaps() {
        return !absent().isEmpty()
                || founders().stream()
                                .filter(member -> member.position().isAfter(Position.NONE))
                                .count()
                        < majority(mostAdvanced().voters());
    }

    /** Whether so many of those voters have no log that they could have committed swaps alone. */
    boolean lacksAMajorityOf(List<String> voters) {
        long holders = present().stream()
                .filter(member ->
                        voters.contains(member.id()) && member.position().isAfter(Position.NONE))
                .count();
        return voters.size() - holders >= majority(voters);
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

    /** Whether this member could come back from a reboot with no proof: by a cold start of all, or by joining the others. */
    boolean canSpareSelf() {
        return othersHoldQuorum()
                || (absent().isEmpty()
                        && present().stream()
                                .noneMatch(member ->
                                        !member.equals(self) && (member.phase() == Phase.BUSY || member.stalled())));
    }

    /** Whether a majority would stay ready without this member. */
    boolean othersHoldQuorum() {
        return electorates()
                .allMatch(voters -> others.stream()
                                .filter(other -> other.ready() && !other.stalled() && voters.contains(other.id()))
                                .count()
                        >= majority(voters));
    }

    /**
     * For a leader, the voters one step nearer to those wanted, if a majority of them runs in this group. One step at a
     * time, any two majorities meet, on which joins and cold starts rest.
     */
    Optional<List<String>> nextVoters(List<String> wanted) {
        List<String> voters = self.voters();
        if (voters.equals(wanted) || !formerVoters.isEmpty()) {
            return Optional.empty();
        }
        List<String> running =
                all().filter(member -> member.runs(groupId())).map(Report::id).toList();
        Optional<List<String>> next = voters.containsAll(wanted)
                ? voters.stream()
                        .filter(id -> !wanted.contains(id) && !id.equals(self.id()))
                        .min(Comparator.comparing(running::contains))
                        .map(leaver ->
                                voters.stream().filter(id -> !id.equals(leaver)).toList())
                : wanted.stream()
                        .filter(id -> !voters.contains(id) && running.contains(id))
                        .findFirst()
                        .map(newcomer -> Stream.concat(voters.stream(), Stream.of(newcomer))
                                .toList());
        return next.filter(ids -> ids.stream().filter(running::contains).count() >= majority(ids));
    }

    /** Who should lead in place of this member. */
    Optional<Report> successor(List<String> wanted) {
        return others.stream()
                .filter(other -> other.ready()
                        && wanted.contains(other.id())
                        && self.voters().contains(other.id()))
                .min(Comparator.comparing(Report::slow));
    }

    Optional<Report> fellowVoter() {
        return others.stream()
                .filter(other -> other.runs(groupId())
                        && !other.stalled()
                        && self.voters().contains(other.id()))
                .findFirst();
    }

    boolean hasPromptSuccessor(List<String> wanted) {
        return successor(wanted).filter(other -> !other.slow()).isPresent();
    }

    /** The listed members that didn't answer. */
    List<String> absent() {
        List<String> present = present().stream().map(Report::id).toList();
        return listed().stream().filter(id -> !present.contains(id)).toList();
    }

    List<Long> tickets() {
        return founders().stream()
                .filter(member -> !member.equals(self))
                .map(Report::ticket)
                .toList();
    }

    /** Out of a group, the most advanced log says who counts: an earlier one may lack a change of the voters. */
    private List<String> listed() {
        return (self.phase() == Phase.RUNNING ? self : mostAdvanced()).listed();
    }

    private List<Report> present() {
        List<String> listed = listed();
        return all().filter(member -> listed.contains(member.id())).toList();
    }

    private boolean mayStillVote(String id) {
        return all().filter(member -> member.id().equals(id))
                .findAny()
                // Ratis has a newcomer refuse all votes until a leader has told it that it is in.
                .map(member -> !hasLeftGroup(member)
                        && (member.phase() != Phase.RUNNING || member.voters().contains(id)))
                .orElseGet(() -> !isForced());
    }

    private boolean hasLeftGroup(Report member) {
        return switch (member.phase()) {
            case BUSY -> false;
            case RETURNING -> member.position().groupId() != groupId();
            case RUNNING -> !member.runs(groupId());
            case WAITING ->
                all().noneMatch(founder ->
                        founder.runs(groupId()) && founder.invited().contains(member.ticket()));
        };
    }

    boolean isForced() {
        return present().stream().anyMatch(Report::forced);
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
