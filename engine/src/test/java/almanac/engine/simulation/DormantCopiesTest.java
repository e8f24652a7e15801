package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.file;
import static almanac.engine.simulation.Scene.starting;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import almanac.engine.core.Caller;
import almanac.engine.core.TableName;
import almanac.engine.lookup.Answer;
import almanac.engine.lookup.Lookups;
import almanac.engine.task.Tasks;
import almanac.format.cells.Keys;
import java.util.List;
import org.junit.jupiter.api.Test;

class DormantCopiesTest {
    private static final TableName OTHER = new TableName("acme", "other");

    @Test
    void dormantCopyAnswersWithItsEditsThoughNoOtherNodeCanBeReached() {
        Scene.small(scene -> {
            Machine node = withDormantCopy(scene);
            scene.isolate(node);
            scene.outside.sleep(6000);

            Answer answer = lookUp(scene, node, TABLE, 0);

            assertThat(answer.copy()).isEqualTo(node.id);
            assertThat(answer.version()).isEqualTo(3);
            assertThat(answer.stale()).isTrue();
            assertThat(answer.rows().cells(0)).containsExactly("old");
            assertThat(answer.rows().cells(1)).containsExactly("secret");
            assertThat(answer.rows().found(2)).isFalse();
            assertThat(node.engine.copies().dormantCount()).isZero();
        });
    }

    @Test
    void copyThatIsOnlyReadIsWrittenOnce() {
        Scene.small(scene -> {
            Machine node = withDormantCopy(scene);
            List<Long> slots = List.copyOf(node.disk.shelved.keySet());
            lookUp(scene, node, TABLE, 0);
            assertThat(node.engine.copies().dormantCount()).isZero();
            awaitDormant(scene, node, 1);

            assertThat(node.disk.shelved.keySet()).hasSize(1).containsExactlyElementsOf(slots);
        });
    }

    @Test
    void editWakesItSoThatItIsNeverDormantBehindItsPointer() {
        Scene.small(scene -> {
            Machine node = withDormantCopy(scene);
            scene.put("k0", "a=new");
            scene.awaitCopy(node);
            awaitDormant(scene, node, 1);

            Answer answer = lookUp(scene, node, TABLE, 0);
            assertThat(answer.stale()).isFalse();
            assertThat(answer.rows().cells(0)).containsExactly("new");
        });
    }

    @Test
    void copyThatCanNotCatchUpStaysAwakeAndSaysSo() {
        Scene.small(scene -> {
            Machine node = withDormantCopy(scene);
            scene.network.holdRequests(
                    starting("get").and(message -> message.from().equals(node.id)));
            scene.put("k0", "a=new");
            scene.outside.sleep(20_000);

            assertThat(node.engine.copies().dormantCount()).isZero();
            assertThat(Scene.copy(node, "k0").stale()).isTrue();
        });
    }

    @Test
    void purgeAndDropTakeItsRowsFromTheDisk() {
        Scene.small(scene -> {
            Machine node = withDormantCopy(scene);
            scene.delete("k1");
            scene.outside.sleep(10_000);
            assertThat(shelved(node)).contains("old");
            scene.auditor.stop();
            scene.call(engine -> engine.builder().purges().purge(TABLE, new Caller("", "purge")));
            scene.outside.sleep(10_000);
            assertThat(shelved(node)).contains("old").doesNotContain("secret");

            scene.drop();
            scene.outside.sleep(1000);
            assertThat(node.disk.shelved).isEmpty();
            assertThat(node.engine.copies().count()).isZero();
            assertThat(node.engine.copies().floors().of(TABLE).version()).isGreaterThanOrEqualTo(4);
        });
    }

    @Test
    void copyThatSleptThroughTheDeletionOfItsTenantShowsTheNextOneNothing() {
        Scene.small(scene -> {
            Machine node = withDormantCopy(scene);
            scene.auditor.stop();
            scene.isolate(node);
            scene.call(engine -> {
                engine.tenantRemoval().delete(TABLE.tenant(), new Caller("", "delete"));
                Scene.makeTenant(engine, TABLE.tenant());
                return true;
            });
            scene.replace("", file(3, "new"));
            scene.network.holdRequests(
                    starting("get").and(message -> message.from().equals(node.id)));
            scene.reconnect(node);
            scene.outside.sleep(5000);

            assertThat(node.engine.copies().dormantCount()).isZero();
            assertThat(Scene.copy(node, "k0")).isNull();
        });
    }

    @Test
    void copyThatTheDiskHasLostIsLoadedFromTheStore() {
        Scene.small(scene -> {
            Machine node = withDormantCopy(scene);
            node.disk.losesShelved = true;
            scene.cluster.world.hasDamage = true;
            assertThat(lookUp(scene, node, TABLE, 3).rows().cells(1)).containsExactly("secret");
            scene.awaitCopy(node);
        });
    }

    @Test
    void busyCopyStaysAwakeAndARestartPutsTheOthersAwayAtOnce() {
        Scene.small(scene -> {
            Machine node = withDormantCopy(scene);
            scene.send(scene.upload(OTHER, "", file(3, "other")));
            for (int second = 0; second < 20; second++) {
                lookUp(scene, node, OTHER, 1);
                assertThat(node.engine.copies().dormantCount()).isEqualTo(1);
                scene.outside.sleep(1000);
            }
            node.crash();
            node.start();
            scene.cluster.within(
                    2500, "both are dormant", () -> node.engine.copies().dormantCount() == 2);
            scene.cluster.within(1000, "it is ready", node.engine::isReady);
            assertThat(lookUp(scene, node, OTHER, 0).rows().cells(0)).containsExactly("other");
        });
    }

    @Test
    void restartKeepsADormantCopyWithoutTheStore() {
        Scene.small(scene -> {
            Machine node = withDormantCopy(scene);
            node.crash();
            scene.network.holdRequests(
                    starting("get").and(message -> message.from().equals(node.id)));
            node.start();
            scene.cluster.within(5000, "it is ready", node.engine::isReady);

            assertThat(node.engine.copies().dormantCount()).isOne();
            Answer answer = lookUp(scene, node, TABLE, 0);
            assertThat(answer.copy()).isEqualTo(node.id);
            assertThat(answer.stale()).isFalse();
            assertThat(answer.rows().cells(1)).containsExactly("secret");
        });
    }

    @Test
    void restartErasesADormantCopyWhoseTableChangedMeanwhile() {
        Scene.small(scene -> {
            Machine node = withDormantCopy(scene);
            node.crash();
            scene.drop();
            scene.replace("", file(3, "new"));
            node.start();
            awaitDormant(scene, node, 1);

            assertThat(shelved(node)).doesNotContain("secret");
            assertThat(lookUp(scene, node, TABLE, 0).rows().cells(1)).containsExactly("new");
        });
    }

    @Test
    void copyThatAPowerCutLeftTwiceIsKeptOnce() {
        Scene.small(scene -> {
            Machine node = withDormantCopy(scene);
            node.crash();
            node.disk.shelved.put(1000L, node.disk.shelved.firstEntry().getValue());
            node.start();
            awaitDormant(scene, node, 1);

            assertThat(node.disk.shelved).hasSize(1);
        });
    }

    @Test
    void copyOfWhichAPowerCutLeftOnlyTheLabelIsLoadedWhileTheStoreIsUp() {
        Scene.small(scene -> {
            Machine node = withDormantCopy(scene);
            node.crash();
            node.start();
            node.disk.lostSlots.addAll(node.disk.shelved.keySet());
            scene.cluster.world.hasDamage = true;
            scene.cluster.within(5000, "it is ready", node.engine::isReady);
            scene.outside.sleep(20_000);

            scene.isolate(node);

            assertThatCode(() -> lookUp(scene, node, TABLE, 0))
                    .as("a lookup in an outage")
                    .doesNotThrowAnyException();
        });
    }

    @Test
    void restartMakesCopiesOnlyAsFastAsItLoadsThem() {
        Scene.small(scene -> {
            Machine node = withDormantCopy(scene);
            int tables = 600;
            restartWithoutTheStore(scene, node, tables);

            assertThat(node.engine.copies().count()).isLessThan(tables / 2);
        });
    }

    @Test
    void restartBeginsWithTheTablesInShards() {
        Scene.nightly(scene -> {
            ShardLookupsTest.load(scene, 3);
            Machine node = scene.cluster.machine("serve-1");
            int tables = 600;
            restartWithoutTheStore(scene, node, tables);

            assertThat(node.engine.copies().count()).isLessThan(tables);
            assertThat(node.engine.copies().get(TABLE)).isNotNull();
        });
    }

    /** With so many more tables, whose names come first. */
    private static void restartWithoutTheStore(Scene scene, Machine node, int tables) {
        scene.auditor.stop();
        Tasks.forEach(
                scene.outside,
                tables,
                20,
                table -> scene.send(scene.upload(new TableName("acme", "a" + table), "", file(1, "new"))));
        node.crash();
        node.disk.shelved.clear();
        scene.network.holdRequests(starting("get").and(message -> message.from().equals(node.id)));
        node.start();
        scene.cluster.within(5000, "it begins", () -> node.engine.copies().count() > 0);
        scene.outside.sleep(100);
    }

    private static Machine withDormantCopy(Scene scene) {
        Machine node = scene.cluster.machine("serve-1");
        node.mostAwake = 0;
        node.crash();
        node.start();
        scene.call(engine -> {
            Scene.makeTenant(engine, TABLE.tenant());
            return true;
        });
        scene.outside.sleep(2000);
        scene.replace("", file(3, "old"));
        scene.patch("k1", "a=secret");
        scene.delete("k2");
        scene.awaitCopy(node);
        awaitDormant(scene, node, 1);
        assertThat(Scene.copy(node, "k0")).isNull();
        return node;
    }

    private static void awaitDormant(Scene scene, Machine node, int count) {
        scene.cluster.within(10_000, "it is dormant", () -> node.engine.copies().dormantCount() == count);
    }

    private static String shelved(Machine node) {
        return node.disk.shelved.values().stream()
                .map(bytes -> new String(bytes, ISO_8859_1))
                .toList()
                .toString();
    }

    private static Answer lookUp(Scene scene, Machine node, TableName table, long version) {
        Lookups.Lookup lookup = new Lookups.Lookup(table, Keys.of(List.of("k0", "k1", "k2")), version, 0);
        return scene.outside.await(node.serve(engine -> Readers.lookUp(engine, lookup)));
    }
}
