package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.file;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.ErrorCode;
import almanac.engine.port.Troubles;
import almanac.engine.task.Tasks;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TroublesTest {
    @Test
    void loopOutlivesAnErrorAndShowsWhileItFails() {
        World.run(1, life -> {
            AtomicInteger steps = new AtomicInteger();
            Tasks.repeat(life, "loop", 1000, () -> {
                if (steps.incrementAndGet() <= 20) {
                    throw new WarningsFail.Planted();
                }
            });
            life.sleep(Troubles.LASTING_MILLIS / 2);
            assertThat(life.troubles().lasting()).isEmpty();
            life.sleep(Troubles.LASTING_MILLIS);
            assertThat(life.troubles().lasting())
                    .extracting(Troubles.Trouble::work)
                    .containsExactly("loop");
            life.sleep(Troubles.LASTING_MILLIS);
            assertThat(life.troubles().lasting()).isEmpty();
            assertThat(life.troubles().failures()).isEqualTo(20);
        });
    }

    @Test
    void tableTakesWritesAfterAnErrorInItsCommit() {
        Scene.small(scene -> {
            scene.replace("", file(1, "1"));
            AtomicInteger errors = new AtomicInteger();
            scene.network.watch(message -> {
                if (message.what().startsWith("put pack/") && errors.getAndIncrement() == 0) {
                    throw new WarningsFail.Planted();
                }
            });
            Scene.assertRefused(ErrorCode.INTERNAL, () -> scene.put("k0", "a=2"));
            scene.put("k0", "a=3");
            assertThat(scene.rows()).containsExactly("k0,3");
        });
    }

    @Test
    void storeThatTakesNoEditsShowsOnTheCommitters() {
        Scene.small(scene -> {
            scene.replace("", file(1, "1"));
            Machine committer = scene.committer();
            scene.network.holdRequests(Scene.starting("put pack/"));
            IntStream.range(0, 3).forEach(_ -> Tasks.attempt("edit", () -> scene.put("k0", "a=2")));
            assertThat(committer.life.troubles().lasting())
                    .extracting(Troubles.Trouble::work)
                    .contains("save edits");
        });
    }

    @Test
    void removedNodeIsNoLongerPingedUntilItComesBack() {
        Scene.small(scene -> {
            AtomicInteger pings = new AtomicInteger();
            scene.outside.sleep(1000);
            scene.call(engine -> {
                engine.node().members().replace(Cluster.MEMBERS.subList(0, Cluster.MEMBERS.size() - 1));
                return true;
            });
            scene.network.watch(message ->
                    pings.addAndGet(message.equals(new Network.Message(scene.front.id, "serve-3", "Ping")) ? 1 : 0));
            scene.outside.sleep(10_000);
            assertThat(pings).hasValue(0);

            scene.call(engine -> {
                engine.node().members().replace(Cluster.MEMBERS);
                return true;
            });
            scene.cluster.within(
                    2000,
                    "it counts as live",
                    () -> scene.front.engine.node().members().isLive("serve-3"));
        });
    }

    @Test
    void subjectsAreBoundedAndLapseAndTheirErrorsStayOnOneLine() {
        AtomicLong clock = new AtomicLong();
        Troubles troubles = new Troubles(clock::get);
        for (long millis : new long[] {0, Troubles.LASTING_MILLIS}) {
            clock.set(millis);
            IntStream.range(0, 5000)
                    .forEach(table -> troubles.failed("load", table, ErrorCode.UNAVAILABLE.because("a\nb")));
        }
        assertThat(troubles.lasting())
                .hasSize(1001)
                .allMatch(trouble -> trouble.error().equals("unavailable: a b"));
        clock.addAndGet(600_000);
        assertThat(troubles.lasting()).isEmpty();
    }
}
