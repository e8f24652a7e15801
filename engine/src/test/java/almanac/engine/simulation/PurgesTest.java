package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.Caller;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.Operation;
import almanac.engine.protocol.Outcome;
import almanac.engine.protocol.Purged;
import almanac.engine.protocol.UploadResult;
import almanac.engine.protocol.Writes;
import almanac.engine.tenant.Grant;
import almanac.engine.tenant.TokenOrder;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The history is a day long here, so whatever leaves the store within minutes was erased. */
class PurgesTest {
    private static final TableName OTHER = new TableName("other", "prices");

    @ParameterizedTest
    @ValueSource(ints = {0, 4, 400})
    void deletedRowsLeaveTheStoreAndOtherTablesKeepTheirHistory(int rows) {
        Scene.largeForADay(scene -> {
            scene.auditor.stop();
            scene.send(scene.upload(OTHER, "", "k,a", "k0,first"));
            scene.replace("", file(rows, "gone,secret-1"));
            scene.patch("gone", "a=secret-2");
            scene.replace("", file(rows, "gone,secret-3"));
            scene.replace("dry_run=true", file(rows, "gone,secret-4", "new,secret-5"));
            for (int edit = 0; edit < 40; edit++) {
                scene.start(scene.edit(OTHER, Edit.Op.PUT, "k0", "a=" + edit));
                scene.put("put" + edit, "a=secret-6");
            }
            IntStream.range(0, 40).forEach(edit -> scene.delete("put" + edit));
            scene.put("kept", "a=1");
            long version = scene.delete("gone");
            List<String> before = scene.rows();
            assertThat(List.of("secret-2", "secret-4", "secret-6")).allMatch(stored(scene)::contains);

            assertThat(purge(scene, "purge")).isEqualTo(version);

            assertRefused(ErrorCode.VERSION_EXPIRED, () -> scene.restore(version - 1));
            assertRefused(
                    ErrorCode.VERSION_EXPIRED,
                    () -> scene.call(engine -> engine.reads()
                            .changes(TABLE, version - 1, 10, 0, engine.budget().open("test"))));
            scene.send(scene.edit(TABLE, Edit.Op.CLEAR, "gone"));
            awaitErased(scene, "secret-");
            restartAll(scene);
            assertThat(scene.rows()).isEqualTo(before);
            assertThat(purge(scene, "purge")).as("a retry").isEqualTo(version);
            assertThat(Scene.lines(scene.outside.await(scene.export(version, 0))))
                    .isEqualTo(before);
            scene.call(engine -> engine.builder().uploads().restore(OTHER, new Caller("", "back"), 1, null, null));
        });
    }

    @Test
    void deletionStillStandsAgainstAFileThatKeepsTheRow() {
        Scene.largeForADay(scene -> {
            scene.auditor.stop();
            scene.replace("", file(4, "gone,1"));
            scene.delete("gone");
            purge(scene, "first");
            purge(scene, "second");

            UploadResult result = scene.replace("on_clash=file", file(4, "gone,1"));

            assertThat(result.edits().clashes()).isZero();
            assertThat(scene.rows()).noneMatch(row -> row.contains("gone"));
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"delete", "put", "put delete purge", "clear delete", "clear age put", "put purge"})
    void editAfterAPurgeStandsAgainstTheUnchangedFile(String steps) {
        Scene.large(scene -> {
            scene.auditor.stop();
            scene.replace("", file(4, "gone,secret"));
            scene.delete("gone");
            purge(scene, "first");
            for (String step : steps.split(" ")) {
                switch (step) {
                    case "put" -> scene.put("gone", "a=anonymous");
                    case "delete" -> scene.delete("gone");
                    case "clear" -> clear(scene, "gone");
                    case "age" -> LastingDeletionsTest.ageAndMerge(scene);
                    default -> purge(scene, "second");
                }
            }
            List<String> before = scene.rows();

            UploadResult result = scene.replace("on_clash=file", file(4, "gone,secret"));

            assertThat(result.edits().clashes()).isZero();
            assertThat(scene.rows()).isEqualTo(before);
        });
    }

    @Test
    void exportAfterAPurgeCostsNoPut() {
        Scene.largeForADay(scene -> {
            scene.auditor.stop();
            scene.replace("", file(4, "gone,secret"));
            scene.delete("gone");
            purge(scene, "purge");
            scene.put("gone", "a=anonymous");

            scene.replace("", file(4, "gone,anonymous"));
            scene.replace("", file(4, "gone,secret"));

            assertThat(scene.rows()).contains("gone,anonymous");
        });
    }

    @Test
    void erasedRowCountsForNoFileButTheNext() {
        Scene.large(scene -> {
            scene.auditor.stop();
            scene.replace("", file(4, "gone,secret"));
            scene.delete("gone");
            purge(scene, "purge");
            clear(scene, "gone");
            LastingDeletionsTest.ageAndMerge(scene);
            scene.replace("", file(4));
            scene.put("gone", "a=anonymous");

            assertThat(scene.replace("", file(4, "gone,secret")).edits().clashes())
                    .isOne();
        });
    }

    @Test
    void valueThatAFileNoLongerHasLeavesTheStore() {
        Scene.largeForADay(scene -> {
            scene.auditor.stop();
            scene.replace("", file(4, "agreed,secret-1", "overtaken,secret-2"));
            scene.patch("agreed", "a=redacted");
            scene.patch("overtaken", "a=redacted");
            scene.replace("", file(4, "agreed,redacted", "overtaken,redacted"));
            scene.patch("overtaken", "a=newer");

            purge(scene, "purge");

            awaitErased(scene, "secret-");
        });
    }

    @Test
    void clearAndAnotherPurgeEraseTheKeyToo() {
        Scene.largeForADay(scene -> {
            scene.auditor.stop();
            scene.replace("", file(4, "secret-key,1"));
            scene.delete("secret-key");
            purge(scene, "first");
            clear(scene, "secret-key");

            purge(scene, "second");

            awaitErased(scene, "secret-");
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 400})
    void rowsThatAreBroughtBackDuringAPurgeStay(int rows) {
        Scene.largeForADay(scene -> {
            scene.auditor.stop();
            scene.replace("", wide(file(rows, "gone,secret", "cleared,1", "patched,2")));
            List.of("gone", "cleared", "patched").forEach(scene::delete);

            List<String> before = purgeDuring(scene, () -> {
                clear(scene, "cleared");
                clear(scene, "patched");
                scene.patch("patched", "a=3");
            });

            assertThat(scene.rows()).isEqualTo(before).contains("cleared,1,b", "patched,3,b");
            awaitErased(scene, "secret");
            restartAll(scene);
            assertThat(scene.rows()).isEqualTo(before);
            assertThat(scene.replace("", wide(file(rows))).previousRows()).isEqualTo(rows + 3);
        });
    }

    @Test
    void purgeEndsAmidDeletionsAndItsVersionCoversOnlyRowsThatItErased() {
        Scene.largeForADay(scene -> {
            scene.auditor.stop();
            scene.replace("", file(400));
            Map<String, Long> deleted = new TreeMap<>(Map.of("k0", scene.delete("k0")));
            Network.Hold hold = scene.network.holdRequests(
                    Scene.starting("Write").and(message -> message.from().equals("build-2")));
            CompletableFuture<Outcome.Erased> purged = scene.cluster
                    .machine("build-2")
                    .serve(engine -> engine.builder().purges().purge(TABLE, new Caller("", "purge")));
            while (!purged.isDone()) {
                String key = "k" + deleted.size();
                deleted.put(key, scene.delete(key));
                if (deleted.size() == 30) {
                    hold.release();
                }
            }
            long version = scene.outside.await(purged).through();

            deleted.values().removeIf(at -> at > version);
            deleted.keySet().forEach(key -> clear(scene, key));

            assertThat(deleted).containsKey("k0");
            assertThat(scene.rows()).noneMatch(row -> deleted.containsKey(row.split(",", 2)[0]));
        });
    }

    @Test
    void rowStaysWhoseClearIsMergedAwayDuringAPurge() {
        Scene.large(scene -> {
            scene.auditor.stop();
            scene.replace("", file(4, "cleared,1"));
            scene.delete("cleared");

            List<String> before = purgeDuring(scene, () -> {
                clear(scene, "cleared");
                LastingDeletionsTest.ageAndMerge(scene);
            });

            assertThat(scene.rows()).isEqualTo(before).contains("cleared,1");
        });
    }

    @Test
    void runsThatTheCleanerOnlyMovedAreNotWrittenAgainByTheNextRound() {
        Scene.small(scene -> {
            scene.replace("", file(4, "gone,1"));
            scene.delete("gone");
            scene.call(engine -> {
                Node node = engine.node();
                node.catalog().sync();
                Table before = node.table(TABLE);
                Purged round = Purged.NOTHING.advance(node, TABLE, before, null);

                new Writes(node).send(TABLE, new Operation.Relocate(Long.MAX_VALUE));

                node.catalog().sync();
                Table moved = node.table(TABLE);
                assertThat(moved.snapshot().edits())
                        .isNotEqualTo(before.snapshot().edits());
                return assertThat(round.bytesBehind(moved.snapshot())).isZero();
            });
        });
    }

    @Test
    void editsDuringAPurgeAreKeptAndKeepTheirKeys() {
        Scene.largeForADay(scene -> {
            scene.auditor.stop();
            scene.replace("", file(400, "gone,secret-1"));
            scene.put("gone", "a=secret-2");
            scene.delete("gone");
            int rows = scene.rows().size();
            Network.Hold hold = scene.network.holdRequests(
                    Scene.starting("Write").and(message -> message.from().equals("build-2")));
            CompletableFuture<Outcome.Erased> purged = scene.cluster
                    .machine("build-2")
                    .serve(engine -> engine.builder().purges().purge(TABLE, new Caller("", "purge")));
            List<Ask> asks = new ArrayList<>();
            List<Long> versions = new ArrayList<>();
            while (!purged.isDone()) {
                asks.add(scene.edit(TABLE, Edit.Op.PUT, "during" + asks.size(), "a=1"));
                versions.add(scene.send(asks.getLast()));
                if (asks.size() == 30) {
                    hold.release();
                }
            }

            assertThat(scene.outside.await(purged).oldestVersion()).isGreaterThan(versions.get(28));
            awaitErased(scene, "secret-");
            restartAll(scene);
            assertThat(scene.rows()).hasSize(rows + asks.size());
            assertThat(asks.stream().map(scene::send)).isEqualTo(versions);
        });
    }

    @Test
    void purgeIsRefusedWhileAnUploadIsOpen() {
        Scene.largeForADay(scene -> {
            scene.replace("", file(4));
            Scene.OpenUpload upload = scene.open("", file(5));

            assertRefused(ErrorCode.CONFLICT, () -> purge(scene, "purge"));

            assertThat(upload.finish().rows()).isEqualTo(6);
        });
    }

    @Test
    void deletedTenantLeavesNothingAndStartsEmptyAtLaterVersions() {
        Scene.largeForADay(scene -> {
            scene.auditor.stop();
            String tenant = TABLE.tenant();
            String token = scene.call(engine -> {
                Scene.makeTenant(engine, tenant);
                return engine.tokens()
                        .issue(Grant.ADMIN, new TokenOrder(tenant, Grant.Access.WRITE), "token", "salt")
                        .token();
            });
            scene.send(scene.upload(OTHER, "", "k,a", "k0,spared"));
            scene.replace("", file(400, "gone,secret-1"));
            Ask edit = scene.edit(TABLE, Edit.Op.PUT, "gone", "a=secret-2");
            long version = scene.send(edit);
            scene.open("", file(5));

            delete(scene, "first");

            assertRefused(
                    ErrorCode.UNAUTHORIZED,
                    () -> scene.call(engine -> engine.tokens().authenticate(token)));
            assertRefused(ErrorCode.TENANT_NOT_FOUND, () -> scene.replace("", file(4)));
            awaitErased(scene, "secret-");
            assertThat(stored(scene).contains("spared")).isTrue();
            scene.call(engine -> {
                Scene.makeTenant(engine, tenant);
                return true;
            });
            assertRefused(ErrorCode.VERSION_EXPIRED, () -> scene.restore(version));
            assertThat(scene.replace("", file(0)).version()).isGreaterThan(version + 1);
            assertThat(scene.send(edit)).as("its key is free again").isGreaterThan(version + 2);
            delete(scene, "first");
            assertThat(scene.rows()).as("after a late retry").anyMatch(row -> row.contains("gone"));
        });
    }

    @Test
    void deletionThatWasCutShortIsFinished() {
        Scene.largeForADay(scene -> {
            scene.auditor.stop();
            scene.replace("", file(4, "gone,secret-1"));
            scene.call(engine -> {
                Scene.makeTenant(engine, TABLE.tenant());
                engine.tenants().beginDeleting(TABLE.tenant(), new Caller("", "delete"));
                return true;
            });

            awaitErased(scene, "secret-");

            assertRefused(ErrorCode.TABLE_NOT_FOUND, scene::rows);
        });
    }

    private static long purge(Scene scene, String key) {
        return scene.call(engine -> engine.builder().purges().purge(TABLE, new Caller("", key)))
                .through();
    }

    /** Makes edits once a purge has written the table anew. Returns the rows just before it commits. */
    private static List<String> purgeDuring(Scene scene, Runnable edits) {
        Network.Hold hold = scene.network.holdRequests(
                message -> message.from().equals("build-2") && message.what().startsWith("Write"));
        CompletableFuture<Outcome.Erased> purged = scene.cluster
                .machine("build-2")
                .serve(engine -> engine.builder().purges().purge(TABLE, new Caller("", "purge")));
        scene.cluster.within(60_000, "the purge is ready", () -> hold.count() > 0);
        edits.run();
        List<String> rows = scene.rows();
        hold.release();
        scene.outside.await(purged);
        return rows;
    }

    private static void clear(Scene scene, String key) {
        scene.send(scene.edit(TABLE, Edit.Op.CLEAR, key));
    }

    /** With one more column. */
    private static String[] wide(String[] file) {
        return Stream.of(file).map(line -> line + ",b").toArray(String[]::new);
    }

    private static void delete(Scene scene, String key) {
        scene.call(engine -> {
            engine.tenantRemoval().delete(TABLE.tenant(), new Caller("", key));
            return true;
        });
    }

    private static String[] file(int rows, String... more) {
        return Stream.of(
                        Stream.of("k,a", "always,1"),
                        IntStream.range(0, rows).mapToObj(row -> "k" + row + "," + row),
                        Stream.of(more))
                .flatMap(lines -> lines)
                .toArray(String[]::new);
    }

    private static void awaitErased(Scene scene, String text) {
        for (int minute = 0; minute < 10 && stored(scene).contains(text); minute++) {
            scene.outside.sleep(60_000);
        }
        assertThat(stored(scene).contains(text)).as("the store has " + text).isFalse();
    }

    /** So that nothing is answered from a cache. */
    private static void restartAll(Scene scene) {
        scene.cluster.machines.forEach(Machine::crash);
        scene.cluster.machines.forEach(Machine::start);
        scene.outside.sleep(5000);
    }

    /** Every byte of the store. */
    private static String stored(Scene scene) {
        Node node = scene.front.engine.node();
        return scene.call(_ -> {
            StringBuilder all = new StringBuilder();
            for (String after = ""; ; ) {
                List<ObjectStore.Listed> page = node.await(node.store().list("", after, 1000));
                if (page.isEmpty()) {
                    return all.toString();
                }
                for (ObjectStore.Listed object : page) {
                    all.append(new String(
                            node.await(node.store()
                                    .get(object.name(), 0, (int) object.length(), ObjectStore.Lane.BULK)
                                    .exceptionally(_ -> new byte[0])),
                            ISO_8859_1));
                    after = object.name();
                }
            }
        });
    }
}
