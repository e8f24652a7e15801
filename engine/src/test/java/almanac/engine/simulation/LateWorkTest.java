package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.SHORT_HISTORY_MILLIS;
import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static almanac.engine.simulation.Scene.file;
import static almanac.engine.simulation.Scene.starting;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.port.Body;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadResult;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Work that goes on after the cleaner has given it up must neither commit nor be called refused. */
class LateWorkTest {
    @Test
    void copyOfAnEditThatOutlastsItsOutcomeIsNotAppliedAgain() {
        Scene.large(scene -> {
            scene.replace("", file(1, "1"));
            Ask edit = scene.edit(TABLE, Edit.Op.PUT, "k0", "a=2");
            Network.Hold copy = scene.network.holdRequests(starting("Write"));
            scene.start(edit);
            scene.cluster.within(1000, "the copy is on its way", () -> copy.count() > 0);
            copy.stop();
            scene.send(edit);
            scene.put("k0", "a=3");
            expireOutcomes(scene);
            copy.release();
            scene.outside.sleep(1000);
            assertThat(scene.rows()).contains("k0,3");
        });
    }

    @Test
    void uploadThatWasForgottenDuringAPauseIsNotRefused() {
        Scene.large(scene -> {
            scene.replace("", file(1, "1"));
            Machine paused = builderOffDuty(scene);
            Ask ask = scene.upload(TABLE, "", file(1, "2"));
            Queue<byte[]> pieces = new ArrayDeque<>(List.of("id,a\nk0,2\n".getBytes(UTF_8)));
            Body stalling = () ->
                    pieces.isEmpty() ? new CompletableFuture<>() : CompletableFuture.completedFuture(pieces.remove());
            CompletableFuture<UploadResult> reply = paused.serve(engine -> Scene.replace(engine, ask, stalling));
            scene.cluster.within(1000, "it has opened", () -> !ask.openings.isEmpty());
            // With no old news on its way, its mirror is current when it learns of the abort.
            Network.Hold feed = scene.network.holdRequests(from(paused, "feed"));
            scene.outside.sleep(1000);
            paused.life.pause(72 * Scene.HOUR_MILLIS + 30_000);
            feed.stop();
            scene.front = scene.cluster.machine("serve-1");
            scene.cluster.within(
                    20_000,
                    "it is aborted",
                    () -> scene.cluster.pointers.names(Upload.FAMILY).isEmpty());
            expireOutcomes(scene);
            assertRefused(ErrorCode.UNAVAILABLE, () -> scene.outside.await(reply));
            assertThat(reply.exceptionNow()).hasMessageContaining("aborted, or taken over");
        });
    }

    @Test
    void restoreWhosePinLandsAfterItsFilesAreGoneIsRefused() {
        Scene.large(scene -> {
            List<String> old = replaceTwice(scene);
            scene.outside.sleep(SHORT_HISTORY_MILLIS - 1000);
            Network.Hold pin = scene.network.holdRequests(from(scene.front, "swap claim/"));
            CompletableFuture<Long> restore = startRestore(scene);
            awaitDeletion(scene, old);
            assertThat(restore).isNotDone();
            pin.release();
            assertRefused(ErrorCode.VERSION_EXPIRED, () -> scene.outside.await(restore));
            assertThat(scene.rows()).hasSize(20).allMatch(row -> row.endsWith(",2"));
        });
    }

    @Test
    void restoreThatHasLostItsPinCommitsNothing() {
        Scene.large(scene -> {
            List<String> old = replaceTwice(scene);
            Machine restoring = scene.front;
            Network.Hold pin = scene.network.holdRequests(from(restoring, "swap claim/"));
            startRestore(scene);
            scene.cluster.within(1000, "it has opened", () -> pin.count() > 0);
            Network.Hold commit = scene.network.holdRequests(from(restoring, "Write"));
            pin.release();
            scene.cluster.within(1000, "it asks for the commit", () -> commit.count() > 0);
            restoring.crash();
            // The cleaner closes the pin, but its abort of the upload doesn't get through.
            scene.network.holdRequests(starting("Write"));
            awaitDeletion(scene, old);
            assertThat(scene.cluster.pointers.names(Upload.FAMILY)).hasSize(1);
            commit.release();
            scene.outside.sleep(1000);
            assertThat(scene.ledger.now().version()).isEqualTo(2);
        });
    }

    @Test
    void mergeWhoseOutputWasCleanedAwayIsNotCommitted() {
        Scene.large(scene -> {
            scene.replace("", file(1, "1"));
            scene.outside.sleep(500);
            List<String> earlier = scene.cluster.objects.names("run/");
            scene.front = scene.cluster.machine("serve-1");
            Predicate<Network.Message> buildersWrite =
                    starting("Write").and(message -> message.from().startsWith("build"));
            Network.Hold commit = scene.network.holdRequests(buildersWrite);
            IntStream.range(0, 3).forEach(index -> scene.put("x" + index, "a=1"));
            scene.outside.sleep(500);
            List<String> output = scene.cluster.objects.names("run/").stream()
                    .filter(run -> !earlier.contains(run))
                    .toList();
            assertThat(output).isNotEmpty();
            commit.stop();
            // Nothing else merges or moves those runs meanwhile.
            scene.network.holdRequests(buildersWrite.or(starting("Merge")));
            for (Machine builder : scene.cluster.with(Role.BUILD)) {
                builder.crash();
                builder.start();
            }
            awaitDeletion(scene, output);
            commit.release();
            scene.outside.sleep(1000);
            scene.front = scene.cluster.machine("commit-1");
            assertThat(scene.rows()).containsExactly("k0,1", "x0,1", "x1,1", "x2,1");
        });
    }

    /** An outcome goes with the first write after its time. */
    private static void expireOutcomes(Scene scene) {
        scene.passHours(72);
        scene.put("other", "a=1");
    }

    /** Returns the first file's objects, and sends later requests to a builder that doesn't clean. */
    private static List<String> replaceTwice(Scene scene) {
        scene.replace("", file(20, "1"));
        List<String> first = scene.cluster.objects.names("base/");
        scene.replace("", file(20, "2"));
        scene.front = builderOffDuty(scene);
        return first;
    }

    private static CompletableFuture<Long> startRestore(Scene scene) {
        return scene.start(scene.auditor.ask(scene.ledger, new Intent.Restore(1, null, null, false)));
    }

    private static Machine builderOffDuty(Scene scene) {
        scene.outside.sleep(500);
        return scene.cluster.machine(scene.front
                .engine
                .node()
                .members()
                .ranked(Role.BUILD, "cleaner")
                .getLast());
    }

    private static void awaitDeletion(Scene scene, List<String> objects) {
        scene.cluster.within(
                120_000,
                "the objects are deleted",
                () -> Collections.disjoint(scene.cluster.objects.names(""), objects));
    }

    private static Predicate<Network.Message> from(Machine machine, String what) {
        return starting(what).and(message -> message.from().equals(machine.id));
    }
}
