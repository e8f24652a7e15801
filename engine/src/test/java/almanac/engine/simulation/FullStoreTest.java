package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static almanac.engine.simulation.Scene.file;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Erasure;
import almanac.engine.catalog.Pointer;
import almanac.engine.core.Caller;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.TableName;
import almanac.engine.storage.ObjectNames;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What frees room in the store goes on when edits have filled it. */
class FullStoreTest {
    private static final long MINUTES = 10 * 60_000;

    @Test
    void dropAndPurgeFreeATablesFiles() {
        Scene.largeForADay(scene -> {
            fill(scene);
            scene.drop();
            purge(scene);

            awaitNoDataFiles(scene);
        });
    }

    @Test
    void purgeRewritesATableThatStays() {
        Scene.largeForADay(scene -> {
            List<String> before = fill(scene);
            purge(scene);

            scene.cluster.within(
                    MINUTES, "the old file is gone", () -> before.stream().noneMatch(scene.cluster.objects::isSaved));
            assertThat(scene.rows()).hasSize(19).contains("k1,2");
        });
    }

    @Test
    void tenantsDeletionEndsItsUploadAndFreesItsFiles() {
        Scene.largeForADay(scene -> {
            scene.call(engine -> {
                Scene.makeTenant(engine, TABLE.tenant());
                return true;
            });
            scene.replace("", file(20, "1"));
            scene.open("", file(20, "2"));
            stopPuts(scene);
            scene.call(engine -> {
                engine.tenantRemoval().delete(TABLE.tenant(), new Caller("", "delete"));
                return true;
            });

            awaitNoDataFiles(scene);
        });
    }

    @Test
    void quietTableLetsGoOfItsOldPacks() {
        Scene.large(scene -> {
            scene.replace("", file(2, "1"));
            scene.put("k0", "a=2");
            List<String> packs = scene.cluster.objects.names(ObjectNames.PACKS);
            stopPuts(scene);

            assertThat(packs).isNotEmpty();
            scene.cluster.within(
                    MINUTES, "the packs are gone", () -> packs.stream().noneMatch(scene.cluster.objects::isSaved));
            assertThat(scene.rows()).containsExactly("k0,2", "k1,1");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void purgeFreesTheRoomThatEditsTookInSharedPacks(boolean areJoined) {
        Scene.largeForADay(scene -> {
            scene.replace("", file(2, "1"));
            for (int edit = 0; edit < 20; edit++) {
                scene.put("k0", "a=" + "x".repeat(1000) + edit);
                if (edit % 5 == 0) {
                    scene.send(scene.upload(new TableName("other", "stock" + edit), "", "id,a", "k,1"));
                }
            }
            scene.outside.sleep(areJoined ? MINUTES : 0);
            stopPuts(scene);
            long before = packedBytes(scene);
            scene.drop();
            purge(scene);
            scene.outside.sleep(MINUTES);

            assertThat(packedBytes(scene)).isLessThan(before / 2);
            assertThat(scene.cluster
                            .pointers
                            .get(Erasure.FAMILY, TABLE.toString())
                            .isDone())
                    .isTrue();
            for (String table : scene.cluster.pointers.names(Pointer.FAMILY)) {
                assertThat(scene.cluster.objects.read(scene.cluster
                                .pointers
                                .get(Pointer.FAMILY, table)
                                .snapshot()))
                        .isNotEmpty();
            }
        });
    }

    private static long packedBytes(Scene scene) {
        return scene.cluster.objects.names("").stream()
                .filter(name -> name.startsWith(ObjectNames.PACKS) || name.startsWith(ObjectNames.SEGMENTS))
                .mapToLong(name -> roomOf(name, scene.cluster.objects.saved(name)))
                .sum();
    }

    /** The real store compresses such forms, as its {@code CompressingStoreTest} shows. Only long runs of zeros count as saved here. */
    private static int roomOf(String name, byte[] content) {
        return ObjectNames.tellsLength(name)
                ? new String(content, ISO_8859_1).replaceAll("\0{64,}", "").length()
                : content.length;
    }

    /** Returns the table's data files. */
    private static List<String> fill(Scene scene) {
        scene.replace("", file(20, "1"));
        scene.delete("k0");
        scene.put("k1", "a=2");
        stopPuts(scene);
        assertRefused(ErrorCode.STORAGE_FULL, () -> scene.put("k2", "a=2"));
        List<String> files = scene.cluster.objects.names("base/");
        assertThat(files).isNotEmpty();
        return files;
    }

    private static void stopPuts(Scene scene) {
        scene.auditor.stop();
        scene.cluster.objects.hasRoom = false;
        scene.cluster.objects.isFull = true;
    }

    private static void purge(Scene scene) {
        scene.call(engine -> engine.builder().purges().purge(TABLE, new Caller("", "purge")));
    }

    private static void awaitNoDataFiles(Scene scene) {
        scene.cluster.within(
                MINUTES,
                "its files are gone",
                () -> scene.cluster.objects.names("base/").isEmpty());
    }
}
