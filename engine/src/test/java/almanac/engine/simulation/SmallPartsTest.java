package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.Caller;
import almanac.engine.port.Encoding;
import almanac.engine.upload.UploadResult;
import almanac.format.FileRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An upload in many small parts costs the cluster little more than its rows do. */
class SmallPartsTest {
    @Test
    void smallPartsAreJoinedBeforeAnyCopyFetchesThem() {
        Scene.nightly(scene -> {
            scene.replace("", "id,a", "k,first");
            List<Csv> parts = IntStream.range(0, 81)
                    .mapToObj(part -> part(part, part == 40 ? 100 : 3))
                    .toList();
            List<Network.Message> stagings = watch(scene, "Stage");
            long id = open(scene, parts);
            IntStream.range(0, parts.size())
                    .forEach(
                            index -> scene.outside.await(put(scene, "part " + index, id, index + 1, parts.get(index))));
            assertThat(commit(scene, id, parts.size()).rows()).isEqualTo(340);

            List<FileRef> files = scene.auditor
                    .current()
                    .iterator()
                    .next()
                    .table()
                    .base()
                    .file()
                    .rowSet()
                    .files();
            assertThat(files).hasSizeBetween(3, 6);
            assertThat(stagings).isNotEmpty().hasSizeLessThan(20);
            assertThat(scene.rows()).hasSize(340);
            scene.settle();
        });
    }

    private static List<Network.Message> watch(Scene scene, String what) {
        List<Network.Message> seen = new ArrayList<>();
        scene.network.watch(message -> {
            if (message.what().startsWith(what)) {
                seen.add(message);
            }
        });
        return seen;
    }

    private static Csv part(int number, int rows) {
        return new Csv(
                List.of("id", "a"),
                IntStream.range(0, rows)
                        .mapToObj(row -> Map.of("id", "k" + number + "-" + row, "a", "a value that fills the file"))
                        .toList(),
                false);
    }

    private static long open(Scene scene, List<Csv> parts) {
        Ask ask = scene.auditor.ask(
                scene.ledger, new Intent.Replace(scene.upload(TABLE, "", "id,a").options(), "id", parts));
        return scene.call(engine -> engine.builder().parts().open(TABLE, ask.caller, ask.options()))
                .upload();
    }

    private static CompletableFuture<Long> put(Scene scene, String key, long id, int number, Csv part) {
        return scene.front.serve(engine -> engine.builder()
                .parts()
                .putPart(TABLE, new Caller("", key), id, number, part.body(scene.outside, 0, false), Encoding.PLAIN));
    }

    private static UploadResult commit(Scene scene, long id, int parts) {
        return scene.call(engine -> engine.builder().parts().commitAndWait(TABLE, new Caller("", "commit"), id, parts));
    }
}
