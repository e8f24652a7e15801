package almanac.engine.members;

import almanac.engine.catalog.Membership;
import almanac.engine.catalog.Membership.Entry;
import almanac.engine.catalog.Membership.State;
import almanac.engine.core.Role;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Chooses the next change of the pointer service's voters: one more, or one fewer.
 *
 * @param voters those of the Raft log now, sorted
 */
record VoterPlan(Membership membership, List<String> voters, String leader, Survey survey, Policy policy) {
    /** The same voters if there is nothing to do, or nothing that can be done. */
    List<String> next() {
        List<String> spares = spares();
        int target = target();
        List<String> leaving = those(id -> !membership.isRemaining(id));
        int staying = voters.size() - leaving.size();

        // A dead voter goes before its successor comes. Until it has gone, a cold start would wait for it.
        List<String> dead = those(id -> leaving.contains(id)
                ? !survey.isUp(id)
                : survey.isOverdue(id) && (spares.isEmpty() ? mayShrink() : !wantsMore(staying, target, spares)));
        if (!dead.isEmpty() && voters.size() > Math.min(Membership.FEWEST - 1, target)) {
            return without(dead.getFirst());
        }
        if (wantsMore(staying, target, spares)) {
            return with(spares.getFirst());
        }
        if (!leaving.isEmpty()) {
            // A sound voter waits for its successor.
            return voters.size() > Math.min(Membership.FEWEST, target) ? without(leaving.getFirst()) : voters;
        }
        if (voters.size() > target) {
            return without(leastNeeded());
        }
        boolean spreadsBetter = !spares.isEmpty()
                && voters.size() == target
                && voters.stream().allMatch(survey::isUp)
                && votersBeside(spares.getFirst()) + 1 < votersBeside(leastNeeded());
        return spreadsBetter ? with(spares.getFirst()) : voters;
    }

    List<Wait> waits() {
        List<String> next = next();
        if (!next.equals(voters)) {
            return List.of(
                    new Wait(Wait.VOTERS, "The voters are changing from " + voters + " to " + next + ".", false));
        }
        Stream<String> stuck = those(id -> !membership.isRemaining(id) || survey.isOverdue(id)).stream();
        Stream<Wait> waits = Stream.concat(stuck, unreplaced())
                .map(id -> membership.isRemaining(id)
                        ? new Wait(
                                Wait.SPARES,
                                "No spare pointer node can replace " + id + ". Start it, or add one.",
                                true)
                        : new Wait(
                                id,
                                id + " keeps its vote, since too few other pointer nodes are running. Start them.",
                                true));
        return Stream.concat(waits, soleVoter()).toList();
    }

    private Stream<Wait> soleVoter() {
        return voters.size() == 1 && needsTwo()
                ? Stream.of(new Wait(
                        Wait.SPARES,
                        "Only %s votes, so the loss of its disk would lose saved writes. Start or add other pointer nodes."
                                .formatted(voters.getFirst()),
                        true))
                : Stream.of();
    }

    /**
     * Whether a dead voter goes even with no successor. Of three, the other two must sync each swap anyway. Once they are all
     * the voters, a reboot of either ends in a cold start of the two. Of five, fewer would hold each swap.
     */
    private boolean mayShrink() {
        return voters.size() == 3;
    }

    /** Those that have gone so. */
    private Stream<String> unreplaced() {
        return membership.remaining(Role.POINTER).stream()
                .map(Entry::id)
                .filter(id -> voters.size() == 2 && target() > 2 && !voters.contains(id) && !survey.isUp(id));
    }

    private int target() {
        int members = membership.remaining(Role.POINTER).size();
        return members == 2 && needsTwo() ? members : policy.votersAmong(members);
    }

    /** Two voters go on after no more losses than one, but they lose nothing with one disk. */
    private boolean needsTwo() {
        return membership.hasReplicated(Role.POINTER) && policy.voters() != 1;
    }

    /** An even number survives no more losses than the odd one below it, so it is only passed through, unless it is set. */
    private boolean wantsMore(int staying, int target, List<String> spares) {
        boolean oneIsEnough = staying % 2 == 0 || staying + 1 == target || (staying == 1 && needsTwo());
        return staying < target && spares.size() >= (oneIsEnough ? 1 : 2);
    }

    /** Those in the zone with the fewest voters come first. */
    private List<String> spares() {
        return membership.remaining(Role.POINTER).stream()
                .filter(node -> node.state() == State.STAYING)
                .map(Entry::id)
                .filter(id -> !voters.contains(id) && survey.isUp(id))
                .sorted(Comparator.comparingLong(this::votersBeside))
                .toList();
    }

    private String leastNeeded() {
        return Collections.max(
                voters,
                Comparator.comparing((String id) -> !survey.isUp(id))
                        .thenComparingLong(this::votersBeside)
                        .thenComparing(id -> !id.equals(leader))
                        .thenComparing(Comparator.naturalOrder()));
    }

    /** How many of the voters that stay are in the node's zone. */
    private long votersBeside(String id) {
        return those(voter -> membership.isRemaining(voter)
                        && membership.zoneOf(voter).equals(membership.zoneOf(id)))
                .size();
    }

    private List<String> with(String id) {
        return Stream.concat(voters.stream(), Stream.of(id)).sorted().toList();
    }

    private List<String> without(String id) {
        List<String> rest = those(voter -> !voter.equals(id));
        return rest.stream().filter(survey::isUp).count() > rest.size() / 2 ? rest : voters;
    }

    private List<String> those(Predicate<String> test) {
        return voters.stream().filter(test).toList();
    }
}
