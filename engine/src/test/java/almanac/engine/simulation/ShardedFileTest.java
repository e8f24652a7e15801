package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static almanac.engine.simulation.Scene.file;
import static almanac.engine.simulation.Scene.starting;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.Tables;
import almanac.engine.catalog.Ids;
import almanac.engine.catalog.Sharding;
import almanac.engine.cluster.Member;
import almanac.engine.cluster.RemoteZones;
import almanac.engine.core.Caller;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.Operation;
import almanac.engine.protocol.UploadResult;
import almanac.engine.rebase.Preview;
import almanac.format.keyed.FileRef;
import almanac.format.rows.RowSet;
import almanac.format.snapshot.FileChanges;
import almanac.format.snapshot.FileLayer;
import almanac.reference.KnownBug;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A file in shards is stored as any other, and each node fetches and reads only its own part of it. */
class ShardedFileTest {
    @Test
    void aNumberOfShardsTakesEffectAtTheNextReplaceEvenIfThatIsARepeat() {
        Scene.nightly(scene -> {
            scene.replace("", file(1000, "right"));
            UploadResult first = scene.replace("", file(1000, "first"));
            scene.patch("k1", "a=patched");
            setShards(scene, 8, 2);
            assertThat(fileOf(scene).shards()).isEqualTo(1);

            assertThat(scene.replace("", file(1000, "first")).first()).isEqualTo(first.upload());

            assertThat(fileOf(scene).shards()).isEqualTo(8);
            assertThat(fileOf(scene).differences()).isEmpty();
            scene.undo(first);
            assertThat(scene.rows()).hasSize(1000).contains("k0,right", "k1,patched");
            scene.settle();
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
                    .anyMatch(copy -> !copy.stripes().isAll());
            assertThat(copies.stream().mapToLong(Tables.CopyCheck::rows).sum()).isEqualTo(2000);
            scene.settle();
        });
    }

    @Test
    void inspectionOfABusyTableAsksAllCopiesAtOnce() {
        Scene.nightly(scene -> {
            scene.auditor.stop();
            createInShards(scene, 1, 3);
            scene.replace("", file(1000, "first"));
            Network.Hold slow = scene.network.holdReplies(Scene.starting("Count-rows"));

            CompletableFuture<Tables.Inspection> inspection =
                    scene.front.serve(engine -> engine.tables().inspect(TABLE));
            scene.outside.sleep(500);
            long before = scene.put("k1", "a=later") - 1;
            assertThat(slow.count()).isEqualTo(3);
            slow.release();

            assertThat(scene.outside.await(inspection).copies())
                    .hasSize(3)
                    .allMatch(copy -> copy.version() == before && Boolean.TRUE.equals(copy.matches()));
        });
    }

    @Test
    @KnownBug("power-cut-damages-dormant-copies")
    void inspectionReadsTheFileOnceThoughItsCopiesDifferByAnEdit() {
        Scene.nightly(scene -> {
            scene.auditor.stop();
            createInShards(scene, 1, 3);
            scene.replace("", file(1000, "first"));
            scene.outside.sleep(60_000);
            List<Network.Message> reads = new ArrayList<>();
            scene.network.watch(message -> {
                if (message.what().startsWith("get base/")) {
                    reads.add(message);
                }
            });
            scene.call(engine -> engine.tables().inspect(TABLE));
            int ofOneScan = reads.size();
            reads.clear();
            String late = scene.cluster.with(Role.SERVE).getFirst().id;
            Network.Hold slow = scene.network.holdRequests(
                    Scene.starting("Count-rows").and(message -> message.to().equals(late)));

            CompletableFuture<Tables.Inspection> inspection =
                    scene.front.serve(engine -> engine.tables().inspect(TABLE));
            scene.outside.sleep(500);
            scene.put("k1", "a=later");
            scene.outside.sleep(500);
            slow.release();
            scene.outside.await(inspection);

            assertThat(reads.size()).isEqualTo(ofOneScan);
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
    void ofAZonesHoldersWithOneShareOnlyOneIsSentToTheStore() {
        List<Member> inOneZone = Cluster.MEMBERS.stream()
                .map(member -> new Member(member.id(), member.roles(), "a"))
                .toList();
        Scene.distant(inOneZone, RemoteZones.NONE, scene -> {
            createInShards(scene, 2, 2);
            scene.replace("", file(1000, "first"));

            Sharding sharding = scene.call(engine -> engine.node().holders().sharding(TABLE, 2));
            long followers = sharding.holders().size()
                    - sharding.holders().stream()
                            .map(sharding::shardsOf)
                            .distinct()
                            .count();
            assertThat(followers).isPositive();
            assertThat(scene.cluster.with(Role.SERVE).stream()
                            .mapToLong(machine -> machine.disk.neighboursAsked)
                            .sum())
                    .isEqualTo(followers * fileOf(scene).rowSet().files().size());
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
    void withEveryHolderLostManyPatchesGoOnBeforeTheRestIsOpen() {
        Scene.nightly(scene -> {
            loseEveryHolderAndStallTheOpening(scene);

            List<CompletableFuture<Long>> patches = IntStream.range(0, 40)
                    .mapToObj(row -> scene.start(scene.edit(TABLE, Edit.Op.PATCH, "k" + row, "a=patched")))
                    .toList();

            assertThat(patches)
                    .allSatisfy(patch -> assertThat(scene.outside.await(patch)).isPositive());
            assertRefused(ErrorCode.ROW_NOT_FOUND, () -> scene.patch("absent", "a=patched"));
        });
    }

    @Test
    @KnownBug("reads-15")
    void withEveryHolderLostPatchesAllOverTheTableGoOnBeforeItIsOpen() {
        Scene.nightly(scene -> {
            loseEveryHolderAndStallTheOpening(scene);
            List<Batch.Step> patches = IntStream.range(0, 500)
                    .mapToObj(row -> new Batch.Step(Edit.of(Edit.Op.PATCH, "k" + row, Map.of("a", "patched")), null))
                    .toList();

            assertThat(scene.send(scene.auditor.ask(scene.ledger, new Batch(patches))))
                    .isPositive();
        });
    }

    @Test
    void withEveryHolderLostAPatchWaitsOnlyForItsOwnStripe() {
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

    @Test
    void nightlyFilesAreComparedAtTheHoldersAndFoldedWithNoIndexOnABuilder() {
        Scene.nightly(scene -> {
            createInShards(scene, 8, 1);
            scene.replace(
                    "duplicates=last",
                    Stream.concat(Stream.of(night(0)), Stream.of("k900,twice")).toArray(String[]::new));
            RowSet first = fileOf(scene).rowSet();
            List<String> opened = new ArrayList<>();
            scene.cluster.with(Role.BUILD).forEach(machine -> machine.disk.onLoad = opened::add);

            UploadResult result = scene.replace("", night(1));

            assertThat(result.changes()).isEqualTo(new FileChanges(10, 11, 10));
            assertThat(fileOf(scene).rowSet()).isEqualTo(first);
            for (int night = 2; night < 9; night++) {
                assertThat(scene.replace("", night(night)).changes()).isEqualTo(new FileChanges(10, 20, 10));
                scene.outside.sleep(3000);
            }
            assertThat(fileOf(scene).rowSet()).as("the file has been folded").isNotEqualTo(first);
            assertThat(fileOf(scene).shards()).isEqualTo(8);
            assertThat(opened).isNotEmpty().allMatch(name -> name.startsWith("run/"));
            scene.settle();
        });
    }

    @Test
    void aNightlyFileArrivesWholeWhileNoHolderOfAShardCompares() {
        Scene.nightly(scene -> {
            createInShards(scene, 8, 1);
            scene.replace("", night(0));
            Machine silent = scene.cluster.machine("serve-1");
            scene.network.holdRequests(
                    starting("Compare").and(message -> message.to().equals(silent.id)));

            scene.replace("", night(1));

            assertThat(fileOf(scene).differences()).isEmpty();
            assertThat(scene.rows())
                    .hasSize(1000)
                    .filteredOn(row -> row.contains("night"))
                    .hasSize(10);
            scene.settle();
        });
    }

    @Test
    void aFoldKeepsTheNumberOfShardsUnlessThatIsLeftToTheCluster() {
        Scene.nightly(scene -> {
            createInShards(scene, 8, 2);
            scene.replace("", night(0));
            scene.auditor.stop();
            setShards(scene, 2, 2);
            scene.delete("k500");
            scene.call(engine -> engine.builder().purges().purge(TABLE, new Caller("", "first")));
            assertThat(fileOf(scene).shards()).isEqualTo(8);
            setShards(scene, Operation.Configure.AUTO_SHARDS, 2);

            scene.delete("k501");
            scene.call(engine -> engine.builder().purges().purge(TABLE, new Caller("", "second")));

            assertThat(fileOf(scene).shards()).isEqualTo(1);
            assertThat(scene.call(engine -> engine.node().holders().sharding(TABLE, 1))
                            .holders())
                    .hasSizeGreaterThanOrEqualTo(2);
            assertThat(scene.rows()).hasSize(998);
        });
    }

    @Test
    void aDryRunOpensBothFilesAFewShardsAtATime() {
        Scene.nightly(scene -> {
            createInShards(scene, 8, 1);
            scene.replace("", file(3000, "first"));
            Set<String> shares = new HashSet<>();
            scene.front.disk.onLoad =
                    name -> shares.add(name.startsWith("excerpt/") ? name.substring(name.lastIndexOf('/')) : "");

            Preview preview = scene.replace("dry_run=true", file(2900, "next")).preview();

            assertThat(List.of(preview.added(), preview.changed(), preview.removed()))
                    .containsExactly(0L, 2900L, 100L);
            assertThat(shares).hasSizeGreaterThan(2);
            scene.settle();
        });
    }

    /** Each night ten rows go, ten come, and another ten have that night's value. */
    private static String[] night(int night) {
        return Stream.concat(
                        Stream.of("id,a"),
                        IntStream.range(10 * night, 1000 + 10 * night)
                                .mapToObj(row -> "k" + row + ","
                                        + (night > 0 && row / 10 == 50 + night ? "night" + night : "as-ever")))
                .toArray(String[]::new);
    }

    private static void loseEveryHolderAndStallTheOpening(Scene scene) {
        createInShards(scene, 4, 3);
        scene.replace("", file(1000, "first"));
        scene.cluster.with(Role.SERVE).forEach(Machine::crash);
        scene.outside.sleep(3000);
        String index = "index/" + Ids.text(fileOf(scene).rowSet().id());
        scene.cluster.with(Role.BUILD).forEach(machine -> machine.disk.isStuck = name -> name.startsWith(index));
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
                        TABLE,
                        new Caller("", "shards-" + shards),
                        copies,
                        shards,
                        null,
                        EditPolicy.UNSET,
                        List.of(),
                        null));
    }
}
