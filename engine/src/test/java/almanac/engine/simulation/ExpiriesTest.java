package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.file;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.Caller;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.core.TableName;
import almanac.engine.history.Reads;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.UploadResult;
import almanac.format.snapshot.Commit;
import almanac.reference.Seeds;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExpiriesTest {
    private static final long SECONDS = 100;
    private static final long PAST_MILLIS = 1000 * SECONDS + 5000;

    @Test
    void overrideFallsBackToTheFileAndALaterEditCancels() {
        Scene.small(scene -> {
            scene.replace("", file(3, "1"));
            Stream.of("k0", "k1", "new").forEach(key -> expiring(scene, Edit.Op.PUT, key));
            expiring(scene, Edit.Op.DELETE, "k2");
            scene.patch("k1", "a=3");

            scene.outside.sleep(1000 * SECONDS - 1000);
            assertThat(scene.rows()).containsExactly("k0,2", "k1,3", "new,2");
            scene.outside.sleep(6000);
            assertThat(scene.rows()).containsExactly("k0,1", "k1,3", "k2,1");
            assertThat(scene.snapshot().commit().kind()).isEqualTo(Commit.Kind.EXPIRY);
        });
    }

    @Test
    void editThatComesDuringASweepKeepsItsRowAndItsOwnDeadline() {
        Scene.small(scene -> {
            scene.replace("", file(1, "1"));
            expiring(scene, Edit.Op.PUT, "k0");
            Network.Hold clear = scene.network.holdRequests(Scene.starting("Write"));
            scene.cluster.within(PAST_MILLIS, "the sweep has found it", () -> clear.count() > 0);
            clear.stop();

            expiring(scene, Edit.Op.PUT, "k0");
            clear.release();
            scene.outside.sleep(5000);

            assertThat(scene.rows()).containsExactly("k0,2");
            scene.outside.sleep(PAST_MILLIS);
            assertThat(scene.rows()).containsExactly("k0,1");
        });
    }

    /** Holding the other tenant's commits stands for sweeps of millions of keys, which take minutes. */
    @Test
    void editExpiresWithinAMinuteBesideAnotherTenantsLongSweeps() {
        Scene.small(scene -> {
            scene.auditor.stop();
            scene.cluster.machine("build-2").crash();
            scene.replace("", file(1, "1"));
            List<Edit> put =
                    List.of(Edit.of(Edit.Op.PUT, "k0", Map.of("a", "2")).expiringIn(SECONDS - 10));
            for (int table = 0; table < 200; table++) {
                TableName name = new TableName("other", "t" + table);
                scene.send(scene.upload(name, "", file(1, "1")));
                scene.call(engine -> Scene.edit(engine, name, new Caller("", "put"), put));
            }
            expiring(scene, Edit.Op.PUT, "k0");
            scene.network.holdRequests(Scene.starting("swap table/other/"));

            scene.outside.sleep(1000 * SECONDS + 60_000);

            assertThat(scene.rows()).containsExactly("k0,1");
        });
    }

    /** Each commit is held for 3 s, so these keys take as long as some millions do. */
    @Test
    void editsExpireWithinAMinuteHoweverManyOfATableAreDue() {
        List<String> rows = new ArrayList<>();
        Scene.small(scene -> {
            scene.auditor.stop();
            scene.replace("", file(1, "1"));
            for (int batch = 0; batch < 12; batch++) {
                Caller caller = new Caller("", "batch" + batch);
                List<Edit> puts = IntStream.range(0, 10_000)
                        .mapToObj(row -> Edit.of(Edit.Op.PUT, caller.idempotencyKey() + "-" + row, Map.of())
                                .expiringIn(SECONDS))
                        .toList();
                scene.call(engine -> Scene.edit(engine, TABLE, caller, puts));
            }
            for (int seconds = 0; seconds < SECONDS + 60; seconds += 3) {
                Network.Hold commits = scene.network.holdRequests(Scene.starting("Write"));
                scene.outside.sleep(3000);
                commits.release();
            }
            scene.network.holdRequests(Scene.starting("Write"));
            rows.addAll(scene.rows());
        });

        assertThat(rows.size()).isOne();
    }

    /** The sweeps of the short-lived keys leave out the older runs, until a deadline in those comes or an undo brings one back. */
    @Test
    void oldDeadlinesAreKeptWhileSweepsReadOnlyTheNewerEdits() {
        Scene.largeForADay(scene -> {
            scene.replace("", file(1, "1"));
            expiring(scene, "old", 100);
            expiring(scene, "back", 40);
            UploadResult wrong = scene.replace("mode=merge&overwrite_edits=true", "id,a", "back,3");
            IntStream.range(0, 200).forEach(key -> scene.put("standing" + key, "a=2"));
            Supplier<List<String>> others = () -> scene.rows().stream()
                    .filter(row -> !row.startsWith("standing"))
                    .toList();
            Runnable sweep = () -> {
                expiring(scene, "short", 1);
                scene.outside.sleep(12_000);
            };

            IntStream.range(0, 4).forEach(_ -> sweep.run());
            assertThat(others.get()).containsExactly("back,3", "k0,1", "old,2");
            scene.undo(wrong);
            IntStream.range(0, 2).forEach(_ -> sweep.run());
            assertThat(others.get()).containsExactly("k0,1", "old,2");
            scene.outside.sleep(60_000);
            assertThat(others.get()).containsExactly("k0,1");
        });
    }

    @Test
    void outageOfThePointerServiceCountsTowardNoExpiry() {
        Scene.small(scene -> {
            scene.replace("", file(1, "1"));
            expiring(scene, Edit.Op.PUT, "k0");
            scene.cluster.machines.forEach(machine -> scene.network.cut(machine.id, Network.POINTER));
            scene.outside.sleep(PAST_MILLIS);
            scene.cluster.machines.forEach(scene::reconnect);

            scene.outside.sleep(1000 * SECONDS - 10_000);
            assertThat(scene.rows()).containsExactly("k0,2");
            scene.outside.sleep(30_000);
            assertThat(scene.rows()).containsExactly("k0,1");
        });
    }

    private static void expiring(Scene scene, String key, long seconds) {
        Edit put = Edit.of(Edit.Op.PUT, key, Map.of("a", "2")).expiringIn(seconds);
        scene.send(scene.auditor.ask(scene.ledger, new Batch(List.of(new Batch.Step(put, null)))));
    }

    /** A committer that restarts knows only the time that the cleaner last stored, so it is behind the sweep. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void editThatIsRenewedAtARestartedCommitterLastsItsTimeAndThenExpires(int thirdsOfARound) {
        Scene.small(scene -> {
            long renewalSeconds = 6;
            scene.replace("", file(1, "1"));
            scene.outside.sleep(thirdsOfARound * scene.cluster.settings.cleaningMillis() / 3);
            expiring(scene, Edit.Op.PUT, "k0");
            Network.Hold clear = scene.network.holdRequests(Scene.starting("Write"));
            scene.cluster.within(PAST_MILLIS, "the sweep has found it", () -> clear.count() > 0);
            clear.stop();
            for (Machine machine : scene.cluster.machines) {
                if (machine.role == Role.COMMIT) {
                    machine.crash();
                    machine.start();
                }
            }

            long endMillis = scene.cluster.world.nowMillis() + 1000 * renewalSeconds;
            expiring(scene, Edit.Op.PUT, "k0", renewalSeconds);
            clear.release();
            scene.outside.sleep(endMillis - 500 - scene.cluster.world.nowMillis());

            assertThat(scene.rows()).containsExactly("k0,2");
            scene.outside.sleep(10_000);
            assertThat(scene.rows()).containsExactly("k0,1");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deadlineEndsAndReturnsWithItsEdit(boolean byUndo) {
        Scene.small(scene -> {
            scene.replace("", file(1, "1"));
            long edited = expiring(scene, Edit.Op.PUT, "k0");
            UploadResult overwrite = scene.replace("overwrite_edits=true", file(1, "3"));
            scene.outside.sleep(PAST_MILLIS);
            assertThat(scene.ledger.now().version()).isEqualTo(overwrite.version());

            long back = byUndo ? scene.undo(overwrite) : scene.restore(edited);

            assertThat(scene.ledger.at(back).rows().get("k0")).containsEntry("a", "2");
            scene.outside.sleep(5000);
            assertThat(scene.rows()).containsExactly("k0,1");
        });
    }

    @Test
    void editThatRepeatsSettledComesBackWithItsDeadline() {
        Scene.small(scene -> {
            scene.replace("", file(1, "1"));
            configure(scene, new EditPolicy(null, 0.0, null));
            UploadResult wrong = scene.replace("", file(1, "2"));
            expiring(scene, Edit.Op.PUT, "k0");
            IntStream.range(0, 3).forEach(_ -> scene.replace("", file(1, "2")));
            assertThat(held(scene)).isEmpty();

            scene.undo(wrong);

            assertThat(scene.rows()).containsExactly("k0,2");
            scene.outside.sleep(PAST_MILLIS);
            assertThat(scene.rows()).containsExactly("k0,1");
        });
    }

    @Test
    void onlyDeletionsOfKeysThatNoFileHasExpireByDefault() {
        Scene.small(scene -> {
            scene.replace("", "id,a", "filed,1", "erased,1");
            scene.delete("erased");
            purge(scene);
            configure(scene, new EditPolicy(null, null, null, null, null, SECONDS, null, null));
            Stream.of("filed", "erased", "later", "merged", "short").forEach(scene::delete);
            scene.replace("mode=merge", "id,a", "merged,1");
            assertThat(held(scene))
                    .filteredOn(edit -> edit.tags().expiry() != null)
                    .map(Reads.HeldEdit::key)
                    .containsExactlyInAnyOrder("later", "short");
            scene.replace("", "id,a", "filed,1", "erased,1", "later,1", "merged,1");

            scene.outside.sleep(PAST_MILLIS);

            assertThat(scene.rows()).isEmpty();
            assertThat(held(scene))
                    .map(Reads.HeldEdit::key)
                    .containsExactlyInAnyOrder("filed", "erased", "later", "merged");
        });
    }

    @ParameterizedTest
    @CsvSource({"true, 1", "true, 2", "false, 1", "false, 2"})
    void fileCancelsTheExpiryOfADeletionWhoseKeyAMergeKeepsOut(boolean isMergeEarlier, String value) {
        Scene.small(scene -> {
            scene.replace("", "id,a", "stays,1", "filed,1", "unfiled,1");
            configure(scene, new EditPolicy(null, null, null, null, null, SECONDS, null, null));
            long base = scene.ledger.now().version();
            scene.replace("mode=merge&delete_column=gone", "id,a,gone", "filed,,true", "unfiled,,true");
            Stream.of("filed", "unfiled").forEach(scene::delete);

            String options = isMergeEarlier ? "" : "on_conflict=rebase&base=" + base;
            scene.replace(options, "id,a", "stays," + value, "filed," + value);
            scene.outside.sleep(PAST_MILLIS);

            assertThat(held(scene)).map(Reads.HeldEdit::key).containsExactly("filed");
        });
    }

    @Test
    void inAnyHistoryExactlyTheDeletionsExpireWhoseKeysNoFileHasHadSince() {
        Seeds.fixed(0, 0)
                .andFresh(1)
                .play(seed -> Scene.small(scene -> {
                    scene.replace("", "id,a", "stays,1");
                    configure(scene, new EditPolicy(null, null, null, null, null, SECONDS, null, null));
                    Set<String> due = deleteAmongUploads(scene, new Dice(seed));
                    List<String> lasting = held(scene).stream()
                            .map(Reads.HeldEdit::key)
                            .filter(key -> !due.contains(key))
                            .toList();

                    scene.outside.sleep(PAST_MILLIS);

                    assertThat(held(scene)).map(Reads.HeldEdit::key).containsExactlyInAnyOrderElementsOf(lasting);
                }));
    }

    /** Returns the keys whose deletions are to expire. Each upload has so few of the keys that some stay so. */
    private static Set<String> deleteAmongUploads(Scene scene, Dice dice) {
        List<String> keys = IntStream.range(0, 30).mapToObj(key -> "k" + key).toList();
        Set<String> due = new HashSet<>();
        long replaced = scene.ledger.now().version();
        for (String deleted : keys) {
            if (!scene.ledger.now().file().containsKey(deleted)) {
                due.add(deleted);
            }
            scene.delete(deleted);
            if (dice.chance(0.5)) {
                continue;
            }
            List<String> named = keys.stream().filter(_ -> dice.chance(0.2)).toList();
            boolean isMerge = dice.chance(0.5);
            List<String> lines = new ArrayList<>(isMerge ? List.of("id,a,gone") : List.of("id,a", "stays,1"));
            for (String key : named) {
                boolean isRemoval = isMerge && dice.chance(0.7);
                lines.add(key + "," + dice.below(2) + (isMerge ? "," + isRemoval : ""));
                if (!isRemoval) {
                    due.remove(key);
                }
            }
            long base = replaced + dice.below((int) (scene.ledger.now().version() - replaced) + 1);
            String options =
                    isMerge ? "mode=merge&delete_column=gone" : dice.oneOf("", "on_conflict=rebase&base=" + base);
            long version = scene.replace("allow_empty=true&" + options, lines.toArray(String[]::new))
                    .version();
            replaced = isMerge ? replaced : version;
        }
        return due;
    }

    @Test
    void purgeCancelsTheExpiryOfADeletionWhoseRowItErasesAndTakesItsAuthor() {
        Scene.small(scene -> {
            scene.replace("", file(2, "1"));
            expiring(scene, Edit.Op.DELETE, "k0");
            expiring(scene, Edit.Op.DELETE, "unfiled");
            expiring(scene, Edit.Op.PUT, "k1");

            purge(scene);
            assertThat(held(scene))
                    .filteredOn(edit -> edit.tags().author() != null)
                    .map(Reads.HeldEdit::key)
                    .containsExactly("k1");
            scene.outside.sleep(PAST_MILLIS);
            scene.replace("", file(2, "1"));

            assertThat(scene.rows()).containsExactly("k1,1");
            assertThat(held(scene)).map(Reads.HeldEdit::key).containsExactly("k0");
        });
    }

    @Test
    void tableOfShortLivedKeysStopsGrowing() {
        Scene.large(scene -> {
            scene.replace("", file(1, "1"));
            configure(scene, new EditPolicy(null, null, null, null, null, 1L, null, null));
            for (int key = 0; key < 150; key++) {
                scene.put("short" + key, "a=1");
                scene.delete("short" + key);
                scene.outside.sleep(1000);
            }

            assertThat(scene.snapshot().edits().stream()
                            .mapToLong(
                                    run -> run.inserts().rows() + run.deletes().rows())
                            .sum())
                    .isLessThan(50);
        });
    }

    @Test
    void changesOfOneKeyAreFoundWithoutReadingEveryCommit() {
        Scene.small(scene -> {
            scene.replace("", file(2, "1"));
            scene.auditor.stop();
            for (int edit = 0; edit < 900; edit++) {
                scene.put(edit % 3 == 0 ? "often" : edit % 300 == 1 ? "seldom" : "k0", "a=" + edit);
            }

            Reads.Changes seldom = changes(scene, 1, "seldom");
            assertThat(seldom.changes()).map(Reads.Change::version).containsExactly(3L, 303L, 603L);
            assertThat(seldom.more()).isFalse();
            Reads.Changes first = changes(scene, 1, "often");
            assertThat(first.more()).isTrue();
            assertThat(first.changes().size()
                            + changes(scene, first.through(), "often").changes().size())
                    .isEqualTo(300);
        });
    }

    @Test
    void changesOfOneKeyStartWhereTheHistoryDoes() {
        Scene.large(scene -> {
            scene.replace("", file(2, "1"));
            long old = scene.put("k0", "a=2");
            assertThat(startOfChanges(scene)).isZero();

            scene.outside.sleep(2 * Scene.SHORT_HISTORY_MILLIS);
            long recent = scene.put("k0", "a=3");
            scene.put("k1", "a=3");

            assertThat(startOfChanges(scene)).isEqualTo(old);
            assertThat(changes(scene, old, "k0").changes())
                    .map(Reads.Change::version)
                    .containsExactly(recent);
            Scene.assertRefused(ErrorCode.VERSION_EXPIRED, () -> changes(scene, old - 1, "k0"));
        });
    }

    private static long startOfChanges(Scene scene) {
        return scene.call(engine -> engine.reads().startOfChanges(TABLE));
    }

    private static Reads.Changes changes(Scene scene, long after, String key) {
        return scene.call(engine ->
                Readers.charged(engine, charge -> engine.reads().changes(TABLE, after, key, 1000, 0, charge)));
    }

    private static long expiring(Scene scene, Edit.Op op, String key) {
        return expiring(scene, op, key, SECONDS);
    }

    private static long expiring(Scene scene, Edit.Op op, String key, long seconds) {
        Edit edit = Edit.of(op, key, op == Edit.Op.PUT ? Map.of("a", "2") : Map.of())
                .expiringIn(seconds);
        return scene.send(scene.auditor.ask(scene.ledger, new Batch(List.of(new Batch.Step(edit, null)))));
    }

    private static void configure(Scene scene, EditPolicy policy) {
        scene.call(engine -> engine.tables().configure(TABLE, new Caller("", "configure"), null, null, policy));
    }

    private static void purge(Scene scene) {
        scene.call(engine -> engine.builder().purges().purge(TABLE, new Caller("", "purge")));
    }

    private static List<Reads.HeldEdit> held(Scene scene) {
        return scene.call(engine -> HeldEdits.read(engine, TABLE, false, 100));
    }
}
