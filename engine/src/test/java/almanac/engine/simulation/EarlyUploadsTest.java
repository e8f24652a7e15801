package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.Caller;
import almanac.engine.core.ErrorCode;
import almanac.engine.port.Body;
import almanac.engine.protocol.UploadResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Uploads in one request that began before their table was made. */
class EarlyUploadsTest {
    @Test
    void tableKeepsTheSpellingAndOrderOfItsColumns() {
        Scene.small(scene -> {
            scene.auditor.stop();
            Ask ask = scene.upload(TABLE, "", "id,name,price", "k,nut,1");
            Body body = ((Intent.Replace) ask.intent).parts().getFirst().body(scene.outside, 0, false);
            CompletableFuture<byte[]> end = new CompletableFuture<>();
            Body stalling = () -> body.next()
                    .thenCompose(piece -> piece.length == 0 ? end : CompletableFuture.completedFuture(piece));
            CompletableFuture<UploadResult> early = scene.front.serve(engine -> Scene.replace(engine, ask, stalling));
            scene.outside.sleep(500);
            create(scene, "id", "Price", "Name");
            end.complete(new byte[0]);

            assertRefused(ErrorCode.UNAVAILABLE, () -> scene.outside.await(early));
            scene.send(ask);

            assertThat(scene.outside.await(scene.export(null, 0)).schema.columns())
                    .containsExactly("id", "Price", "Name");
            assertThat(scene.rows()).containsExactly("k,1,nut");
        });
    }

    @Test
    void refusalThatRestedOnTheKeyColumnStaysTheOutcome() {
        Scene.small(scene -> {
            scene.auditor.stop();
            Ask ask = scene.upload(TABLE, "", "host,port", "web,80", "web,443");
            assertRefused(ErrorCode.DUPLICATE_KEY, () -> scene.send(ask));
            create(scene, "port", "host");

            assertRefused(ErrorCode.DUPLICATE_KEY, () -> scene.send(ask));

            assertThat(scene.rows()).isEmpty();
        });
    }

    /** Its key is the first column. */
    private static void create(Scene scene, String... columns) {
        scene.call(engine -> engine.tables()
                .create(TABLE, new Caller("", "create"), StoryKeys.PLAIN.ofNewTable(columns[0]), List.of(columns)));
    }
}
