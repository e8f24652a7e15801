package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static almanac.engine.simulation.Scene.file;
import static almanac.engine.simulation.Scene.starting;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.ErrorCode;
import almanac.engine.core.TableName;
import almanac.engine.protocol.UploadResult;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SmallUploadsTest {
    private static final TableName OTHER = new TableName("other", "prices");

    @Test
    void smallFileTakesOneSwapAndKeepsEdits() {
        Scene.small(scene -> {
            scene.send(scene.upload(TABLE, "", file(2, "1")));
            scene.put("k2", "a=edited");
            List<String> sent = new ArrayList<>();
            scene.network.watch(message -> sent.add(message.what()));
            assertThat(scene.send(scene.upload(TABLE, "", file(2, "2")))).isEqualTo(3);
            assertThat(sent).filteredOn(what -> what.startsWith("swap")).hasSize(1);
            assertThat(scene.rows()).containsExactly("k0,2", "k1,2", "k2,edited");
            scene.settle();
        });
    }

    @Test
    void smallFileIsBuiltAgainIfTheColumnsMovedOnItsWay() {
        Scene.small(scene -> {
            Network.Hold late = scene.network.holdRequests(starting("Write"));
            CompletableFuture<Long> upload = scene.start(scene.upload(TABLE, "", "id,b,a", "k,late-b,late-a"));
            scene.cluster.within(1000, "the file is sent", () -> late.count() == 1);
            late.stop();
            scene.send(scene.upload(TABLE, "", "id,a,b", "k,1,1"));
            late.release();
            assertThat(scene.outside.await(upload)).isEqualTo(2);
            assertThat(scene.rows()).containsExactly("k,late-a,late-b");
        });
    }

    @Test
    void smallFileKeepsTheBaseOfATryThatWasCutShort() {
        Scene.small(scene -> {
            scene.send(scene.upload(TABLE, "", file(1, "1")));
            Ask ask = scene.upload(TABLE, "overwrite_edits=true", file(1, "2"));
            Csv csv = ((Intent.Replace) ask.intent).parts().getFirst();
            assertRefused(
                    ErrorCode.REQUEST_TIMEOUT,
                    () -> scene.call(engine -> Scene.replace(engine, ask, csv.body(scene.outside, 0, true))));
            scene.put("k0", "a=edited");
            UploadResult result = scene.call(engine -> Scene.replace(engine, ask, csv.body(scene.outside, 0, false)));
            assertThat(result.base()).isEqualTo(1);
            assertThat(scene.rows()).containsExactly("k0,edited");
        });
    }

    @Test
    void stormWaitsForSlowCommittersAndAnotherTenantGoesAheadOfIt() {
        Scene.small(scene -> {
            scene.send(scene.upload(TABLE, "", file(1, "1")));
            Network.Hold slow = scene.network.holdRequests(starting("Write"));
            List<CompletableFuture<Long>> storm = IntStream.range(0, 400)
                    .mapToObj(index -> scene.start(scene.upload(new TableName("acme", "t" + index), "", file(1, "1"))))
                    .toList();
            scene.outside.sleep(100);
            CompletableFuture<Long> other = scene.start(scene.upload(OTHER, "", file(1, "1")));
            scene.outside.sleep(100);
            assertThat(slow.count()).isBetween(1, 130);
            slow.release();
            // Only the next few get through.
            AtomicInteger later = new AtomicInteger();
            Network.Hold rest = scene.network.holdRequests(starting("Write").and(_ -> later.incrementAndGet() > 100));
            scene.cluster.within(1000, "the other tenant's upload is done", other::isDone);
            assertThat(storm).filteredOn(upload -> !upload.isDone()).hasSizeGreaterThan(100);
            rest.release();
            scene.outside.await(other);
            storm.forEach(scene.outside::await);
        });
    }

    @Test
    void smallUploadDoesNotWaitForALargeOnesFiles() {
        Scene.small(scene -> {
            Network.Hold saving = scene.network.holdRequests(starting("put base/"));
            CompletableFuture<Long> large = scene.start(scene.upload(TABLE, "", file(300, "1".repeat(1000))));
            scene.cluster.within(1000, "its files are being saved", () -> saving.count() > 0);
            assertThat(scene.send(scene.upload(new TableName("acme", "small"), "", file(1, "1"))))
                    .isEqualTo(1);
            assertThat(large).isNotDone();
            saving.release();
            assertThat(scene.outside.await(large)).isEqualTo(1);
        });
    }
}
