package almanac.engine.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Membership;
import almanac.engine.catalog.Transaction;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Cbor;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.members.Policy;
import almanac.engine.members.Reconciler;
import almanac.engine.members.Requests;
import almanac.engine.members.Wait;
import almanac.engine.port.StoreEpoch;
import almanac.reference.KnownBug;
import almanac.reference.Seeds;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No removal leaves the data on one disk, unless it is forced, and the status then says so. */
class RemovalsTest {
    private static final long LONG_MILLIS = 2 * Fleet.REPLACE_AFTER_MILLIS;

    @Test
    void replacedVoterOfThreeIsRemovedOnlyByForceAndBothOthersStillVote() {
        play((_, fleet) -> {
            fleet.crash("pointer-3");
            fleet.pass(LONG_MILLIS);
            assertRefused(fleet, "pointer-3");

            force(fleet, "pointer-3");
            assertThat(fleet.voters).containsExactly("pointer-1", "pointer-2");
            assertThat(waits(fleet)).isEmpty();
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"store", "pointer"})
    void nodeThatNeverRanIsNoSuccessor(String role) {
        play((_, fleet) -> {
            fleet.register(role + "-4");
            fleet.register(role + "-5");
            assertRefused(fleet, role + "-1");
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"store", "pointer"})
    void leaverWaitsForASuccessorThatDiesAfterTheRequest(String role) {
        play((_, fleet) -> {
            fleet.isLeaderless = true;
            fleet.add(role + "-4");
            fleet.pass(3000);
            fleet.request(new Requests.Remove(role + "-1", false, false));
            fleet.crash(role + "-4");
            fleet.pass(5000);
            fleet.isLeaderless = false;
            fleet.pass(LONG_MILLIS);

            assertThat(Stream.concat(fleet.voters.stream(), fleet.listed().stream()))
                    .contains(role + "-1");
            assertThat(waits(fleet)).anyMatch(text -> text.contains("Start"));

            fleet.start(role + "-4");
            fleet.await("it is retired", () -> fleet.membership().retired().contains(role + "-1"));
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"store", "pointer"})
    void lastOfThreeIsNeverCalledWell(String role) {
        play((_, fleet) -> {
            force(fleet, role + "-3");
            force(fleet, role + "-2");
            assertThat(waits(fleet)).singleElement().asString().contains("Only " + role + "-1");
        });
    }

    @Test
    @KnownBug("two-lost-nodes")
    void twoDeadStoreNodesOfFiveCanBeRemoved() {
        play((_, fleet) -> {
            fleet.add("store-4");
            fleet.add("store-5");
            fleet.await(
                    "all have their shares",
                    () -> fleet.listed().size() == 5
                            && fleet.membership().stores().isSettled());
            fleet.crash("store-1", "store-2");

            fleet.request(new Requests.Remove("store-1", false, false));
            fleet.request(new Requests.Remove("store-2", false, false));

            fleet.await("both are retired", () -> fleet.membership().retired().size() == 2);
        });
    }

    /** The members as format 4 stored them. */
    record Earlier(
            long epoch, List<Membership.Entry> nodes, List<String> voters, StoreEpoch stores, List<String> retired) {}

    @Test
    void removalOfAServingNodeByAnEarlierReleaseSaysNothingOfTheVoters() {
        play((_, fleet) -> {
            Membership now = fleet.membership().without("pointer-3");
            Earlier stored =
                    new Earlier(now.epoch(), now.nodes(), List.of("pointer-1"), now.stores(), List.of("serve-9"));

            Membership opened = Membership.FAMILY.decoder().apply(Cbor.encode(stored));

            assertThat(opened.hasReplicated(Role.POINTER)).isFalse();
        });
    }

    @Test
    void soleVoterThatIsAskedForIsWellWhateverAnEarlierReleaseRemoved() {
        Scene.largeForADay(scene -> {
            Fleet fleet = new Fleet(
                    scene, new Policy(1, Fleet.REPLACE_AFTER_MILLIS), List.of("pointer-1", "pointer-2", "store-1"));
            Membership now = fleet.membership();
            upgradeFrom(
                    new Earlier(now.epoch() + 1, now.nodes(), fleet.voters, now.stores(), List.of("node-9")), scene);
            scene.outside.sleep(10_000);

            assertThat(waits(fleet)).isEmpty();
        });
    }

    private static void upgradeFrom(Earlier stored, Scene scene) {
        Membership left = Membership.FAMILY.decoder().apply(Cbor.encode(stored));
        scene.call(engine -> engine.node()
                .catalog()
                .swap(new Transaction().replace(engine.node().catalog().read(Membership.FAMILY, ""), left)));
    }

    @Test
    void soleVoterThatAnEarlierReleaseLeftGetsItsSpareBack() {
        play((scene, fleet) -> {
            fleet.crash("pointer-3");
            Membership now = fleet.membership().without("pointer-3");
            fleet.voters = List.of("pointer-1");
            upgradeFrom(new Earlier(now.epoch(), now.nodes(), fleet.voters, now.stores(), now.retired()), scene);

            fleet.await("both vote", () -> fleet.voters.size() == 2);
        });
    }

    @Test
    void withoutForceOnlyALostVoterTakesARoleBelowThree() {
        Seeds.fixed(0, 5).andFresh(2).play(seed -> play((scene, fleet) -> new Story(scene, fleet, seed).play()));
    }

    private static final class Story {
        private static final int STEPS = 25;

        private final Fleet fleet;
        private final Dice dice;
        private final Set<String> haveCrashed = new TreeSet<>();
        private final Set<String> flaws = new TreeSet<>();
        private List<String> voters;
        private int added = 3;

        Story(Scene scene, Fleet fleet, long seed) {
            this.fleet = fleet;
            this.dice = new Dice(seed);
            this.voters = fleet.voters;
            scene.cluster.pointers.watch(_ -> check(fleet.membership()));
        }

        void play() {
            for (int step = 0; step < STEPS; step++) {
                step(dice.oneOf("pointer", "store"));
                fleet.term++;
                fleet.pass(dice.chance(0.1) ? LONG_MILLIS : 500L * dice.below(8));
            }
            fleet.keepers.keySet().stream().filter(id -> !runs(id)).forEach(fleet::start);
            fleet.await(
                    "all removals have ended",
                    () -> fleet.voters.size() >= 3
                            && fleet.membership().nodes().stream().noneMatch(Membership.Entry::isLeaving));
            assertThat(flaws).isEmpty();
        }

        private void step(String role) {
            String id = dice.among(fleet.membership().nodes().stream()
                    .map(Membership.Entry::id)
                    .filter(each -> each.startsWith(role))
                    .toList());
            switch (dice.below(7)) {
                case 0 -> fleet.add(role + "-" + ++added);
                case 1 -> fleet.register(role + "-" + ++added);
                case 2, 3 -> crashOrStart(id);
                default -> {
                    try {
                        fleet.request(new Requests.Remove(id, false, false));
                    } catch (AlmanacException refusal) {
                        assertThat(refusal.code()).isEqualTo(ErrorCode.CONFLICT);
                    }
                }
            }
        }

        /** The voters keep a majority, or nobody could be asked. */
        private void crashOrStart(String id) {
            if (!runs(id)) {
                fleet.start(id);
            } else if (Stream.of(fleet.voters, voters)
                    .allMatch(each -> each.stream()
                                    .filter(voter -> runs(voter) && !voter.equals(id))
                                    .count()
                            > each.size() / 2)) {
                haveCrashed.add(id);
                fleet.crash(id);
            }
        }

        private boolean runs(String id) {
            return fleet.keepers.get(id).life.isAlive();
        }

        private void check(Membership now) {
            boolean dropsASoundVoter =
                    voters.stream().anyMatch(id -> !now.voters().contains(id) && !haveCrashed.contains(id));
            if (now.stores().list().size() < 3 || now.voters().size() < (dropsASoundVoter ? 3 : 2)) {
                flaws.add(now.voters() + " after " + voters + ", and "
                        + now.stores().list());
            }
            voters = now.voters();
        }
    }

    private static void assertRefused(Fleet fleet, String id) {
        Scene.assertRefused(ErrorCode.CONFLICT, () -> fleet.request(new Requests.Remove(id, false, false)));
    }

    private static void force(Fleet fleet, String id) {
        fleet.request(new Requests.Remove(id, false, true));
        fleet.await(id + " is retired", () -> fleet.membership().retired().contains(id));
        fleet.pass(10_000);
    }

    private static List<String> waits(Fleet fleet) {
        return fleet.request(new Reconciler.AskOutlook()).waits().stream()
                .map(Wait::text)
                .toList();
    }

    private static void play(BiConsumer<Scene, Fleet> script) {
        Scene.largeForADay(scene -> script.accept(
                scene,
                new Fleet(
                        scene,
                        new Policy(0, Fleet.REPLACE_AFTER_MILLIS),
                        List.of("pointer-1", "pointer-2", "pointer-3", "store-1", "store-2", "store-3"))));
    }
}
