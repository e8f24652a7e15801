package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static almanac.engine.simulation.Scene.file;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.catalog.Ids;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.Caller;
import almanac.engine.core.Encoding;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.KeyChoice;
import almanac.engine.core.Role;
import almanac.engine.core.TableName;
import almanac.engine.lookup.Lookups;
import almanac.engine.node.Node;
import almanac.engine.port.Body;
import almanac.engine.port.PointerStore;
import almanac.engine.port.Troubles;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.Operation;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.Writes;
import almanac.engine.rebase.Rebased;
import almanac.engine.rebase.Replacement;
import almanac.engine.tenant.Tenant;
import almanac.format.cells.Keys;
import almanac.format.keyed.FileRef;
import almanac.format.snapshot.Snapshot;
import almanac.format.snapshot.Table;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The store loses a file of a table, and all nodes restart with empty disks, so that none remembers it. */
class DamagedTablesTest {
    private static final TableName OTHER = new TableName("other", "stock");
    private static final Caller CAREFUL = new Caller("", "mend");
    private static final Caller ABANDONING = CAREFUL.abandoningHistory(true);

    enum Lost {
        SNAPSHOT,
        DATA_FILES,
        EDITS,
        OUTCOMES
    }

    @ParameterizedTest
    @EnumSource
    void damagedTableCanBeDroppedAndMadeAgain(Lost lost) {
        afterLosing(lost, scene -> {
            assertThat(drop(scene, ABANDONING)).isEqualTo(3);
            assertThat(scene.replace("", file(1, "9")).version()).isEqualTo(4);
            assertSound(scene, "k0,9");
        });
    }

    @ParameterizedTest
    @EnumSource
    void damagedTableIsReplacedOnlyByAnUploadThatGivesUpItsEdits(Lost lost) {
        afterLosing(lost, scene -> {
            assertThatThrownBy(() -> scene.replace("", file(1, "8")))
                    .hasMessageContainingAll("table_damaged", "overwrite_edits=true");
            assertThat(version(scene)).isEqualTo(2);

            overwriteInParts(scene, ABANDONING);
            assertSound(scene, "k0,9");
        });
    }

    @ParameterizedTest
    @EnumSource
    void damagedTableIsReplacedInOneRequest(Lost lost) {
        afterLosing(lost, scene -> {
            upload(scene, ABANDONING, "overwrite_edits=true");
            assertSound(scene, "k0,9");
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"SNAPSHOT", "DATA_FILES", "EDITS"})
    void lookupsSayThatTheTableIsDamagedUntilItIsReplaced(Lost lost) {
        afterLosing(lost, scene -> {
            for (Machine machine :
                    List.of(scene.front, scene.cluster.with(Role.SERVE).getFirst())) {
                assertRefused(ErrorCode.TABLE_DAMAGED, () -> lookUp(scene, machine, 0));
                assertRefused(ErrorCode.TABLE_DAMAGED, () -> lookUp(scene, machine, 2));
            }

            long version = overwriteInParts(scene, ABANDONING);
            assertThat(lookUp(scene, scene.front, version)).isEqualTo(version);
        });
    }

    @Test
    void lookupsAreOnlyUnavailableWhileASoundCopyIsOutOfReach() {
        Scene.large(scene -> {
            scene.replace("", file(20, "1"));
            scene.outside.sleep(1000);
            scene.auditor.stop();
            Node node = scene.front.engine.node();
            List<FileRef> files =
                    scene.call(_ -> node.table(TABLE).base().file().files());
            Machine sound =
                    scene.cluster.machine(node.placement(TABLE).holders().getFirst());
            scene.isolate(sound);
            files.forEach(scene.cluster.objects::lose);
            for (Machine server : scene.cluster.with(Role.SERVE)) {
                if (!server.equals(sound)) {
                    server.crash();
                    server.files.clear();
                    server.start();
                }
            }
            scene.outside.sleep(10_000);

            assertRefused(ErrorCode.UNAVAILABLE, () -> lookUp(scene, scene.front, 0));
            scene.reconnect(sound);
            scene.outside.sleep(3000);
            assertThat(lookUp(scene, scene.front, 0)).isEqualTo(1);
        });
    }

    @Test
    void loadedCopyGoesOnAnsweringAndNeverReachesAVersionWhoseFilesAreLost() {
        Scene.large(scene -> {
            scene.replace("", file(20, "1"));
            scene.outside.sleep(1000);
            scene.auditor.stop();
            scene.cluster.with(Role.SERVE).forEach(scene::isolate);
            long lost = scene.replace("", file(20, "2")).version();
            Node node = scene.front.engine.node();
            scene.call(_ -> node.table(TABLE).base().file().files()).forEach(scene.cluster.objects::lose);
            scene.cluster.with(Role.SERVE).forEach(scene::reconnect);
            scene.outside.sleep(10_000);

            assertThat(lookUp(scene, scene.front, 0)).isEqualTo(1);
            assertRefused(ErrorCode.VERSION_NOT_REACHED, () -> lookUp(scene, scene.front, lost));

            long mended = scene.replace("overwrite_edits=true", file(1, "9")).version();
            scene.outside.sleep(3000);
            assertThat(lookUp(scene, scene.front, lost)).isEqualTo(mended);
        });
    }

    private static long lookUp(Scene scene, Machine machine, long minVersion) {
        Lookups.Lookup lookup = new Lookups.Lookup(TABLE, Keys.of(List.of("k0")), minVersion, Lookups.MAX_WAIT_MILLIS);
        return scene.outside
                .await(machine.serve(engine -> Readers.lookUp(engine, lookup)))
                .version();
    }

    @Test
    void editsDuringTheReplaceOfADamagedTableAreRebased() {
        afterLosing(Lost.EDITS, scene -> {
            CompletableFuture<Long> upload = scene.start(scene.upload(TABLE, "overwrite_edits=true", file(20, "9")));
            int puts = 0;
            while (!upload.isDone()) {
                scene.put("k0", "a=" + ++puts);
            }

            scene.outside.await(upload);
            assertThat(scene.rows()).hasSize(20).contains("k0," + puts);
        });
    }

    @Test
    void sameFileAgainMendsLostDataFiles() {
        afterLosing(Lost.DATA_FILES, scene -> {
            scene.replace("overwrite_edits=true", file(20, "1"));
            assertNothingLost(scene);
        });
    }

    @Test
    void sameFileAgainMendsDataFilesThatOnlyCopiesStillHold() {
        Scene.large(scene -> {
            scene.replace("", file(20, "1"));
            scene.put("k0", "a=2");
            scene.replace("", file(20, "1"));
            scene.auditor.stop();
            scene.call(engine -> engine.node().table(TABLE).base().file().files())
                    .forEach(scene.cluster.objects::lose);

            scene.replace("overwrite_edits=true", file(20, "1"));
            assertNothingLost(scene);
        });
    }

    @Test
    void dryRunAndRestoreDoNotDropATableWhoseSnapshotIsLost() {
        afterLosing(Lost.SNAPSHOT, scene -> {
            assertRefused(
                    ErrorCode.TABLE_DAMAGED, () -> scene.replace("overwrite_edits=true&dry_run=true", file(1, "9")));
            assertRefused(ErrorCode.TABLE_DAMAGED, () -> scene.restore(1));
            assertRefused(ErrorCode.TABLE_DAMAGED, () -> scene.put("k0", "a=5"));
            assertRefused(ErrorCode.TABLE_DAMAGED, scene::rows);
            assertThat(version(scene)).isEqualTo(2);
        });
    }

    @Test
    void tableWhoseMergesCanNeverCatchUpCanBeDropped() {
        Scene.large(scene -> {
            scene.replace("", file(1, "1"));
            scene.auditor.stop();
            Network.Hold merges = scene.network.holdRequests(Scene.starting("Merge"));
            for (int row = 0;
                    scene.outside.awaitDone(scene.start(scene.edit(TABLE, Edit.Op.PUT, "k" + row, "a=2")), 1000); ) {
                row++;
            }
            scene.outside.sleep(100);
            Snapshot snapshot = scene.call(engine -> engine.node().table(TABLE).snapshot());
            assertThat(Math.max(snapshot.edits().size(), snapshot.outcomes().size()))
                    .isEqualTo(49);
            scene.cluster.machines.forEach(Machine::crash);
            Stream.concat(snapshot.edits().stream(), snapshot.outcomes().stream())
                    .forEach(run -> run.files().forEach(scene.cluster.objects::lose));
            merges.stop();
            restart(scene);

            assertThat(drop(scene, ABANDONING)).isEqualTo(snapshot.version() + 1);
        });
    }

    @Test
    void cleanerGoesOnBesideATableThatItCannotReadAndSparesItsFiles() {
        afterLosing(Lost.SNAPSHOT, scene -> {
            List<String> spared = scene.cluster.objects.names("base/");
            scene.send(scene.upload(OTHER, "", file(20, "1")));
            List<String> replaced = scene.cluster.objects.names("base/").stream()
                    .filter(name -> !spared.contains(name))
                    .toList();
            scene.outside.sleep(3000);
            scene.send(scene.upload(OTHER, "", file(20, "2")));
            scene.outside.sleep(2 * Troubles.LASTING_MILLIS);

            assertThat(scene.cluster.objects.names("base/")).containsAll(spared).doesNotContainAnyElementsOf(replaced);
            assertThat(scene.cluster.with(Role.BUILD).stream()
                            .flatMap(builder -> builder.life.troubles().lasting().stream()))
                    .anyMatch(trouble -> trouble.subject().equals(TABLE.toString()));
            assertThat(scene.cluster.with(Role.SERVE))
                    .allSatisfy(server -> assertThat(server.life.troubles().lasting())
                            .extracting(Troubles.Trouble::subject)
                            .containsExactly(TABLE.toString()));
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"upkeep", "edit", "retry", "close", "commit"})
    void droppedTableKeepsItsOutcomesThroughReadErrorsThatPass(String meanwhile) {
        Scene.largeForADay(scene -> {
            scene.replace("", file(20, "1"));
            Ask edit = scene.edit(TABLE, Edit.Op.PUT, "k0", "a=2");
            long version = scene.send(edit);
            long upload = meanwhile.equals("close") ? openUpload(scene) : 0;
            Operation commit = meanwhile.equals("commit") ? commitOf(scene, openUpload(scene)) : null;
            scene.drop();
            scene.outside.sleep(100);
            scene.auditor.stop();
            scene.cluster.machines.forEach(Machine::crash);
            scene.cluster.objects.isUnreadable = true;
            restart(scene);

            assertRefused(ErrorCode.TABLE_DAMAGED, () -> {
                switch (meanwhile) {
                    case "upkeep" ->
                        scene.call(engine ->
                                new Writes(engine.node()).send(TABLE, new Operation.Relocate(Long.MAX_VALUE)));
                    case "close" -> scene.call(engine -> engine.builder().log().abort(TABLE, upload));
                    case "commit" -> scene.call(engine -> new Writes(engine.node()).send(TABLE, commit));
                    case "edit" -> scene.put("k1", "a=3");
                    default -> scene.send(edit);
                }
            });

            scene.cluster.objects.isUnreadable = false;
            assertThat(scene.send(edit)).isEqualTo(version);
            scene.restore(version);
            assertThat(scene.rows()).hasSize(20).contains("k0,2");
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"drop", "overwrite", "parts", "dropped, drop", "dropped, upload", "dropped, create"})
    void noWriteGivesUpHistoryOrOutcomesUnasked(String write) {
        Scene.largeForADay(scene -> {
            scene.replace("", file(20, "1"));
            Ask edit = scene.edit(TABLE, Edit.Op.PUT, "k0", "a=2");
            long version = scene.send(edit);
            if (write.startsWith("dropped")) {
                scene.drop();
            }
            scene.outside.sleep(100);
            scene.auditor.stop();
            scene.cluster.machines.forEach(Machine::crash);
            scene.cluster.objects.isUnreadable = true;
            restart(scene);

            assertThatThrownBy(() -> {
                        switch (write) {
                            case "overwrite" -> upload(scene, CAREFUL, "overwrite_edits=true");
                            case "parts" -> overwriteInParts(scene, CAREFUL);
                            case "dropped, upload" -> upload(scene, CAREFUL, "");
                            case "dropped, create" ->
                                scene.call(engine -> engine.tables()
                                        .create(TABLE, CAREFUL, new KeyChoice(null, null), List.of("id")));
                            default -> drop(scene, CAREFUL);
                        }
                    })
                    .hasMessageContainingAll("history_unreadable", "abandon_history=true");
            scene.cluster.objects.isUnreadable = false;

            assertThat(scene.send(edit)).isEqualTo(version);
            scene.restore(1);
            assertThat(scene.rows()).hasSize(20).contains("k0,1");
        });
    }

    @ParameterizedTest
    @EnumSource
    void dropNeedsLeaveOnlyIfItGivesSomethingUp(Lost lost) {
        afterLosing(lost, scene -> {
            if (lost == Lost.SNAPSHOT || lost == Lost.OUTCOMES) {
                assertRefused(ErrorCode.HISTORY_UNREADABLE, () -> drop(scene, CAREFUL));
            } else {
                assertThat(drop(scene, CAREFUL)).isEqualTo(3);
            }

            assertThat(drop(scene, ABANDONING)).isEqualTo(3);
        });
    }

    @Test
    void lateWipeGivesUpNothingOfATenantThatIsNotBeingDeleted() {
        afterLosing(Lost.OUTCOMES, scene -> {
            Operation late = new Operation.Wipe(new PointerStore.Condition(Tenant.FAMILY.key(TABLE.tenant()), 1));

            scene.outside.awaitDone(scene.front.serve(engine -> new Writes(engine.node()).send(TABLE, late)), 20_000);

            assertRefused(ErrorCode.HISTORY_UNREADABLE, () -> drop(scene, CAREFUL));
        });
    }

    @Test
    void droppedTableWhoseSnapshotIsLostCanBeMadeAgain() {
        Scene.large(scene -> {
            scene.replace("", file(20, "1"));
            scene.drop();
            scene.outside.sleep(100);
            scene.auditor.stop();
            FileRef snapshot = scene.front.engine.node().pointer(TABLE).get().snapshot();
            scene.cluster.machines.forEach(Machine::crash);
            scene.cluster.objects.lose(snapshot);
            restart(scene);

            assertRefused(ErrorCode.HISTORY_UNREADABLE, () -> upload(scene, CAREFUL, ""));
            upload(scene, ABANDONING, "");
            assertSound(scene, "k0,9");
        });
    }

    @Test
    void tenantCanBeDeletedWhoseDroppedTableIsLostAndHasAnUpload() {
        Scene.largeForADay(scene -> {
            scene.call(engine -> {
                Scene.makeTenant(engine, TABLE.tenant());
                return true;
            });
            scene.replace("", file(20, "1"));
            openUpload(scene);
            scene.drop();
            scene.outside.sleep(100);
            scene.auditor.stop();
            FileRef snapshot = scene.front.engine.node().pointer(TABLE).get().snapshot();
            scene.cluster.machines.forEach(Machine::crash);
            scene.cluster.objects.lose(snapshot);
            restart(scene);

            scene.call(engine -> {
                engine.tenantRemoval().delete(TABLE.tenant(), new Caller("", "delete"));
                return true;
            });
            assertThat(scene.cluster.pointers.get(Tenant.FAMILY, TABLE.tenant()).state())
                    .isEqualTo(Tenant.State.DELETED);
        });
    }

    private static long drop(Scene scene, Caller caller) {
        return scene.call(engine -> engine.tables().drop(TABLE, caller));
    }

    private static void upload(Scene scene, Caller caller, String query) {
        Ask ask = scene.upload(TABLE, query, file(1, "9"));
        Body body = ((Intent.Replace) ask.intent).parts().getFirst().body(scene.outside, 0, false);
        scene.call(engine -> engine.builder().uploads().replace(TABLE, caller, ask.options(), body, Encoding.PLAIN));
    }

    private static long overwriteInParts(Scene scene, Caller caller) {
        return scene.open(caller, scene.upload(TABLE, "overwrite_edits=true", file(1, "9")))
                .finish()
                .version();
    }

    /** What a builder sends once it has built the upload's file, here the table's own again. */
    private static Operation commitOf(Scene scene, long id) {
        return scene.call(engine -> {
            Node node = engine.node();
            node.catalog().awaitUntil(() -> node.catalog().get(Upload.FAMILY, Ids.text(id)) != null, 1000);
            node.catalog().sync();
            Versioned<Upload> record = node.catalog().read(Upload.FAMILY, Ids.text(id));
            Table table = node.table(TABLE);
            return new Operation.CommitUpload(
                    record.get(),
                    List.of(record.unchanged()),
                    table.snapshot().base(),
                    Replacement.of(table.columns(), table.base().file()),
                    Rebased.nothing(record.get().terms(node.clock().read()), false),
                    null);
        });
    }

    private static long openUpload(Scene scene) {
        Ask ask = scene.upload(TABLE, "", file(1, "7"));
        return scene.call(engine -> engine.builder().parts().open(TABLE, ask.caller, ask.options()))
                .upload();
    }

    private static void afterLosing(Lost lost, Consumer<Scene> script) {
        Scene.large(scene -> {
            scene.replace("", file(20, "1"));
            scene.put("k0", "a=2");
            scene.outside.sleep(100);
            scene.auditor.stop();
            Node node = scene.front.engine.node();
            Table table = scene.call(_ -> node.table(TABLE));
            List<FileRef> files = switch (lost) {
                case SNAPSHOT -> List.of(node.pointer(TABLE).get().snapshot());
                case DATA_FILES -> table.base().file().files();
                case EDITS -> table.snapshot().edits().getLast().files();
                case OUTCOMES -> table.snapshot().outcomes().getLast().files();
            };
            scene.cluster.machines.forEach(Machine::crash);
            files.forEach(scene.cluster.objects::lose);
            restart(scene);
            script.accept(scene);
        });
    }

    private static void restart(Scene scene) {
        for (Machine machine : scene.cluster.machines) {
            machine.files.clear();
            machine.start();
        }
        scene.cluster.within(
                10_000,
                "all nodes are ready",
                () -> scene.cluster.machines.stream().allMatch(machine -> machine.engine.isReady()));
    }

    private static long version(Scene scene) {
        return scene.cluster.pointers.get(Pointer.FAMILY, TABLE.toString()).version();
    }

    private static void assertSound(Scene scene, String row) {
        assertThat(scene.rows()).containsExactly(row);
        long version = scene.put("new", "a=1");
        scene.cluster.within(
                5000,
                "the copies catch up",
                () -> scene.cluster.with(Role.SERVE).stream()
                        .map(server -> Scene.copy(server, "new"))
                        .allMatch(answer -> answer != null && answer.version() == version));
        assertNothingLost(scene);
    }

    private static void assertNothingLost(Scene scene) {
        assertThat(scene.<Object>call(engine -> engine.node().damage().survey(TABLE) == null))
                .isEqualTo(true);
    }
}
