package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static almanac.engine.simulation.Scene.file;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.Tables;
import almanac.engine.core.Caller;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.format.keyed.FileRef;
import almanac.format.snapshot.FileLayer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A file in shards is stored as any other, and each node fetches and reads only its own part of it. */
class ShardedFileTest {
    @Test
    void aNumberOfShardsTakesEffectAtTheNextReplaceEvenOfTheSameFile() {
        Scene.nightly(scene -> {
            scene.replace("", file(1000, "first"));
            setShards(scene, 8, 2);
            assertThat(fileOf(scene).shards()).isEqualTo(1);
            // Its model knows no shards, and would call this file a repeat.
            scene.auditor.stop();

            scene.replace("", file(1000, "first"));

            assertThat(fileOf(scene).shards()).isEqualTo(8);
            assertThat(fileOf(scene).differences()).isEmpty();
        });
    }

    @Test
    void rowsAreCountedAndVerifiedAcrossShards() {
        Scene.nightly(scene -> {
            createInShards(scene, 8, 2);
            scene.replace("", file(1000, "first"));
            scene.patch("k1", "a=patched");
            scene.delete("k2");
            scene.put("new", "a=put");
            assertThat(scene.call(engine -> engine.tables().describe(TABLE)).rows())
                    .isEqualTo(1000);
            List<Tables.CopyCheck> copies =
                    scene.call(engine -> engine.tables().inspect(TABLE)).copies();
            assertThat(copies)
                    .hasSize(3)
                    .allMatch(copy -> Boolean.TRUE.equals(copy.matches()))
                    .anyMatch(copy -> !copy.whole());
            assertThat(copies.stream().mapToLong(Tables.CopyCheck::rows).sum()).isEqualTo(2000);
            scene.settle();
        });
    }

    @Test
    void holdersStageExcerptsAndNoBuilderOpensTheFile() {
        Scene.nightly(scene -> {
            createInShards(scene, 8, 1);

            scene.replace("", file(1000, "first"));
            scene.patch("k1", "a=patched");

            for (Machine machine : scene.cluster.with(Role.SERVE)) {
                assertThat(machine.files.keySet())
                        .noneMatch(name -> name.startsWith("base/"))
                        .anyMatch(name -> name.startsWith("excerpt/"));
            }
            assertThat(scene.front.files).isEmpty();
            scene.settle();
        });
    }

    @Test
    void theHoldersOfEachShardFindItsDuplicates() {
        Scene.nightly(scene -> {
            createInShards(scene, 8, 1);
            String[] twice = Stream.concat(
                            Stream.of(file(1000, "first")),
                            Stream.of(file(100, "last")).skip(1))
                    .toArray(String[]::new);

            assertRefused(ErrorCode.DUPLICATE_KEY, () -> scene.replace("", twice));
            assertThat(scene.replace("duplicates=last", twice).rows()).isEqualTo(1000);

            assertThat(scene.rows()).filteredOn(row -> row.contains("last")).hasSize(100);
            assertThat(scene.front.files).isEmpty();
            scene.settle();
        });
    }

    @Test
    void withEveryHolderLostAPatchWaitsOnlyForItsOwnPartOfTheIndex() {
        Scene.nightly(scene -> {
            createInShards(scene, 64, 3);
            scene.replace("", file(1000, "first"));
            scene.cluster.with(Role.SERVE).forEach(Machine::crash);
            scene.outside.sleep(3000);

            long wholeBytes = fileOf(scene).rowSet().files().stream()
                    .mapToLong(FileRef::length)
                    .sum();
            scene.cluster.with(Role.BUILD).forEach(machine -> machine.disk.capacityBytes = wholeBytes + 4000);

            scene.patch("k1", "a=patched");

            assertThat(indexFilesOnBuilders(scene)).isLessThanOrEqualTo(1);
            scene.cluster.with(Role.BUILD).forEach(machine -> machine.disk.capacityBytes = Integer.MAX_VALUE);
            scene.patch("k2", "a=patched");
            scene.outside.sleep(500);
            assertThat(indexFilesOnBuilders(scene)).as("the rest follows").isGreaterThanOrEqualTo(64);
            scene.cluster.with(Role.SERVE).forEach(Machine::start);
            scene.settle();
        });
    }

    private static long indexFilesOnBuilders(Scene scene) {
        return scene.cluster.with(Role.BUILD).stream()
                .flatMap(machine -> machine.files.keySet().stream())
                .filter(name -> name.startsWith("index/"))
                .count();
    }

    static void createInShards(Scene scene, int shards, int copies) {
        scene.replace("", file(1, "small"));
        setShards(scene, shards, copies);
    }

    static FileLayer fileOf(Scene scene) {
        return scene.call(engine -> {
            engine.node().catalog().sync();
            return engine.node().table(TABLE).base().file();
        });
    }

    static void setShards(Scene scene, int shards, int copies) {
        scene.call(engine -> engine.tables()
                .configure(
                        TABLE, new Caller("", "shards-" + shards), copies, shards, null, EditPolicy.UNSET, List.of()));
    }
}
