package almanac.engine.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Level;
import almanac.engine.catalog.Membership;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Levels;
import almanac.engine.members.Checkup;
import almanac.engine.members.Enrolment;
import almanac.engine.members.Upgrades;
import almanac.engine.node.Node;
import almanac.engine.port.PointerStore;
import almanac.engine.port.StoreEpoch;
import almanac.engine.protocol.Upload;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * An operator who moves nodes between two releases in any order, and tries to raise the level whenever that might work, also just as a
 * node goes back. Nothing here refuses the older release's calls, so the engine is safe without the server's handshake.
 */
final class Upgrader {
    static final int OLD = Levels.OWN.lowest();
    static final int NEW = Levels.OWN.highest();
    private static final Levels OLDER = new Levels(OLD, OLD);
    private static final Levels NEWER = new Levels(OLD, NEW);

    private final Workload work;
    private final Cluster cluster;
    private final Map<String, Integer> uploadLevels = new HashMap<>();
    private long raisedAtRevision = Long.MAX_VALUE;

    /** Puts the members in the map, and restarts all nodes in the older release. */
    Upgrader(Workload work) {
        this.work = work;
        this.cluster = work.cluster;
        Membership members = new Membership(
                1,
                cluster.machines.stream().map(Upgrader::entry).toList(),
                List.of(),
                StoreEpoch.first(1, List.of(), List.of()),
                List.of());
        cluster.outside.await(cluster.machines.getFirst().serve(engine -> {
            Catalog catalog = engine.node().catalog();
            catalog.update(first -> first.replace(catalog.read(Membership.FAMILY, ""), members)
                    .replace(catalog.read(Level.FAMILY, ""), new Level(OLD)));
            return true;
        }));
        cluster.upgrader = this;
        cluster.pointers.watch(changes -> changes.forEach(this::changed));
        cluster.machines.forEach(machine -> install(machine, OLDER));
    }

    /** A node that objects to the level ends, and its operator starts it in the newer release. */
    void enrol(Machine machine, Node node) {
        node.catalog().speak(machine.levels);
        Enrolment.start(node, entry(machine), () -> new Checkup(0, null));
        Life life = machine.life;
        node.catalog().objection().thenAccept(reason -> {
            assertThat(reason).contains("too old");
            count("older release stopped");
            cluster.outside.after(1000 * work.dice.spread(1000), () -> {
                assertThat(node.catalog().revision())
                        .as("the older release's mirror")
                        .isLessThan(raisedAtRevision);
                machine.levels = NEWER;
                if (machine.life == life) {
                    install(machine, NEWER);
                }
            });
        });
    }

    void step() {
        List<Machine> older = cluster.machines.stream()
                .filter(each -> each.levels.equals(OLDER))
                .toList();
        if (!older.isEmpty() && work.dice.chance(0.85)) {
            install(work.dice.among(older), NEWER);
        } else if (work.dice.chance(0.3)) {
            install(work.dice.among(cluster.machines), OLDER);
        }
        if (older.size() < 3) {
            raise();
        }
        useNewFeature();
    }

    /** Once the faults have ended, nothing stands in the way. */
    void finish() {
        cluster.machines.stream().filter(each -> each.levels.equals(OLDER)).forEach(each -> install(each, NEWER));
        cluster.within(30_000, "the level is raised", this::raise);
        useNewFeature();
    }

    private void install(Machine machine, Levels release) {
        machine.levels = release;
        if (machine.life.isAlive()) {
            machine.crash();
            machine.start();
        }
    }

    private boolean raise() {
        Client.Reply<Level> reply = work.client.untilAnswered(
                "raise",
                cluster.machines,
                engine -> engine.node()
                        .await(engine.node().calls().send(engine.node().id(), new Upgrades.Raise(NEW), 5000)),
                _ -> {});
        if (reply.refusal() == null) {
            assertThat(reply.value().number()).isEqualTo(NEW).isEqualTo(level());
        } else {
            assertThat(reply.refusal()).isEqualTo(ErrorCode.UPGRADE_UNFINISHED);
        }
        return reply.refusal() == null;
    }

    /** However far its node's mirror lags, it is refused only if the level had not risen when it was sent. */
    private void useNewFeature() {
        int before = level();
        Client.Reply<Boolean> reply = work.client.untilAnswered(
                "feature",
                cluster.machines,
                engine -> {
                    Level.require(engine.node().catalog(), NEW, "This");
                    return true;
                },
                _ -> {});
        assertThat(reply.refusal() == null ? level() : before).isEqualTo(reply.refusal() == null ? NEW : OLD);
    }

    private void changed(PointerStore.Change change) {
        if (change.key().equals(Level.FAMILY.prefix())) {
            assertThat(raisedAtRevision).as("an earlier rise").isEqualTo(Long.MAX_VALUE);
            raisedAtRevision = change.generation();
            assertThat(cluster.machines)
                    .allSatisfy(each -> assertThat(cluster.pointers.get(Level.SPOKEN, each.id))
                            .isEqualTo(NEWER));
        } else if (change.key().startsWith(Level.SPOKEN.prefix())) {
            assertThat(Level.SPOKEN.decoder().apply(change.value()).list()).contains(level());
        } else if (change.key().startsWith(Upload.FAMILY.prefix())) {
            uploadChanged(change);
        }
    }

    private void uploadChanged(PointerStore.Change change) {
        if (change.value() == null) {
            Integer opened = uploadLevels.get(change.key());
            count(opened != null && opened < level() ? "upload across the rise" : "upload at level " + opened);
            return;
        }
        int level = Upload.FAMILY.decoder().apply(change.value()).level();
        assertThat(level)
                .as("the level of %s", change.key())
                .isLessThanOrEqualTo(level())
                .isEqualTo(uploadLevels.computeIfAbsent(change.key(), _ -> level));
    }

    private int level() {
        return cluster.pointers.get(Level.FAMILY, "").number();
    }

    private void count(String what) {
        work.client.tally.merge(what, 1, Integer::sum);
    }

    private static Membership.Entry entry(Machine machine) {
        return new Membership.Entry(machine.member, "", Membership.State.STAYING);
    }
}
