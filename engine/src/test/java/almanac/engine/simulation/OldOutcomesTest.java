package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.file;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Transaction;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.Caller;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Request;
import almanac.engine.protocol.KeyedWrites;
import almanac.engine.protocol.Outcome;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadOptions;
import almanac.engine.protocol.UploadResult;
import almanac.engine.upload.UploadLog;
import org.junit.jupiter.api.Test;

/** Outcomes of earlier releases that their frozen archives lack. */
class OldOutcomesTest {
    private static final Caller CALLER = new Caller("", "before the upgrade");

    /** What 0.1.0 took an undo's fingerprint of. */
    private record Restore(long version, long undo, UploadOptions options) {}

    @Test
    void undoThatTheFirstReleaseSavedKeepsItsOutcome() {
        Scene.small(scene -> {
            UploadResult first = scene.replace("", file(2, "1"));
            UploadResult wrong = scene.replace("", file(2, "2"));
            UploadResult undo = scene.undone(wrong);
            Restore asked =
                    new Restore(first.version(), wrong.upload(), UploadOptions.ofRestore(wrong.version(), false));
            scene.call(engine -> {
                UploadLog log = engine.builder().log();
                Outcome end = requireNonNull(log.status(TABLE, undo.upload()).end());
                return new KeyedWrites(engine.node(), log.writes()::send)
                        .once(TABLE, Request.of(CALLER, asked), _ -> end);
            });

            assertThat(retry(scene, wrong).version()).isEqualTo(undo.version());
            Scene.assertRefused(ErrorCode.IDEMPOTENCY_KEY_REUSED, () -> retry(scene, first));
        });
    }

    @Test
    void replaceThatWasOpenedWithoutAnOriginTakesInALaterMerge() {
        Scene.small(scene -> {
            scene.auditor.stop();
            scene.replace("", file(2, "1"));
            Scene.OpenUpload open = scene.open("", file(3, "2"));
            scene.call(engine -> {
                Catalog catalog = engine.node().catalog();
                catalog.sync();
                Versioned<Upload> record = catalog.list(Upload.FAMILY, "").getFirst();
                return catalog.swap(
                        new Transaction().replace(record, record.get().startingFrom(null)));
            });
            scene.replace("mode=merge", "id,a", "k0,merged");

            assertThat(open.finish().previousRows()).isEqualTo(2);

            assertThat(scene.rows()).containsExactly("k0,merged", "k1,2", "k2,2");
        });
    }

    private static UploadResult retry(Scene scene, UploadResult upload) {
        return scene.call(engine -> engine.builder().uploads().undo(TABLE, CALLER, upload.upload()));
    }
}
