package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static almanac.engine.simulation.Scene.file;
import static almanac.engine.simulation.Scene.starting;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.admit.Charge;
import almanac.engine.copy.Head;
import almanac.engine.copy.KeyCounts;
import almanac.engine.core.Caller;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Settings;
import almanac.engine.history.Reads;
import almanac.engine.lookup.Answer;
import almanac.engine.lookup.Lookups;
import almanac.engine.tenant.Grant;
import almanac.engine.tenant.TokenOrder;
import almanac.engine.usage.UsageLine;
import almanac.engine.usage.UsageListing;
import almanac.engine.usage.Use;
import almanac.format.cells.Keys;
import almanac.reference.KnownBug;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A name is used again, or given up, while a copy of what had it is behind. */
class FormerTablesTest {
    private static final String TENANT = TABLE.tenant();

    @Test
    void copyThatMissedTheDeletionOfItsTenantShowsTheNextOneNothing() {
        Scene.largeForADay(scene -> {
            Machine away = withOldRows(scene);
            scene.isolate(away);
            String token = makeTenantAgain(scene);
            scene.replace("", file(40, "new"));
            Network.Hold downloads = holdDownloads(scene, away);
            scene.reconnect(away);
            awaitToken(scene, away, token);

            assertThat(Scene.copy(away, "k0")).isNull();
            assertThat(lookUp(scene, away).rows().cells(0)).containsExactly("new");
            downloads.release();
            awaitValue(scene, away, "new");
        });
    }

    @Test
    void nodeThatMissedTheDeletionOfATenantIsNamedAndRefusesItsTokensAfterTheLease() {
        Scene.largeForADay(scene -> {
            Machine away = withOldRows(scene);
            String token = scene.call(engine -> engine.tokens()
                    .issue(Grant.ADMIN, new TokenOrder(TENANT, Grant.Access.READ), "old", "salt")
                    .token());
            awaitToken(scene, away, token);
            Supplier<List<String>> delete =
                    () -> scene.call(engine -> engine.tenantRemoval().delete(TENANT, new Caller("", "delete")));
            scene.isolate(away);

            assertThat(delete.get()).containsExactly(away.id);
            scene.outside.sleep(Scene.TOKEN_LEASE_MILLIS);
            assertThat(away.engine.tokens().recognize(token)).isNull();
            assertThat(delete.get()).containsExactly(away.id);

            scene.reconnect(away);
            assertThat(delete.get()).isEmpty();
        });
    }

    /** The admin and tokens for all tenants have no lease, so they reach the copy. */
    @Test
    @KnownBug("rows-of-a-deleted-tenant")
    void nodeThatMissedTheDeletionOfATenantShowsItsRowsToNobodyAfterTheLease() {
        Scene.largeForADay(scene -> {
            Machine away = withOldRows(scene);
            scene.isolate(away);

            scene.call(engine -> engine.tenantRemoval().delete(TENANT, new Caller("", "delete")));
            scene.outside.sleep(Scene.TOKEN_LEASE_MILLIS + 1000);

            assertThat(away.engine.tokens().recognize("admin") != null && Scene.copy(away, "k0") != null)
                    .as("the admin is answered from the deleted tenant's copy")
                    .isFalse();
        });
    }

    @Test
    void loadThatOutlastsItsTenantIsNeverShown() {
        Scene.largeForADay(scene -> {
            Machine slow = withOldRows(scene);
            Network.Hold oldFiles = holdDownloads(scene, slow);
            scene.replace("", file(50, "old too"));
            scene.outside.sleep(100);
            oldFiles.stop();
            String token = makeTenantAgain(scene);
            scene.replace("", file(40, "new"));
            awaitToken(scene, slow, token);

            oldFiles.release();
            awaitValue(scene, slow, "new");
        });
    }

    @Test
    void holderThatMissedTheDeletionOfItsTenantAnswersNoNodeThatKnowsOfIt() {
        Scene.largeForADay(scene -> {
            Machine behind = withOldRows(scene);
            scene.network.cut(behind.id, Network.POINTER);
            scene.network.cut(Network.POINTER, behind.id);
            makeTenantAgain(scene);
            scene.replace("", file(40, "new"));
            scene.cluster.machine("serve-2").crash();
            scene.cluster.machine("serve-3").crash();

            assertRefused(ErrorCode.UNAVAILABLE, () -> lookUp(scene, scene.front));
        });
    }

    @Test
    void nodeThatMissedTheDeletionOfATenantGetsNoRowsOfTheNextOne() {
        Scene.largeForADay(scene -> {
            withOldRows(scene);
            Machine behind = scene.cluster.machine("build-2");
            assertThat(lookUp(scene, behind).rows().cells(0)).containsExactly("old");
            scene.network.holdReplies(
                    starting("feed").and(message -> message.from().equals(behind.id)));
            makeTenantAgain(scene);
            scene.send(scene.upload(TABLE, "", file(1, "new")));
            scene.outside.sleep(1000);

            assertRefused(ErrorCode.UNAVAILABLE, () -> lookUp(scene, behind));
        });
    }

    @Test
    void historyOfATenantThatIsMadeAgainStartsWithItsOwnCommits() {
        Scene.largeForADay(scene -> {
            withOldRows(scene);
            scene.drop();
            makeTenantAgain(scene);
            assertRefused(ErrorCode.TABLE_NOT_FOUND, () -> versionsInHistory(scene));

            long version = scene.replace("", file(40, "new")).version();
            assertThat(versionsInHistory(scene)).containsExactly(version);
        });
    }

    @Test
    void usageOfATenantThatIsMadeAgainHasNoneOfTheLastOnesKeysOrTables() {
        Scene.largeForADay(scene -> {
            Machine holder = withOldRows(scene);
            assertThat(Scene.copy(holder, "k0")).isNotNull();
            makeTenantAgain(scene);
            scene.outside.sleep(5000);

            assertThat(usageByTable(scene)).extracting(UsageLine::table).isEmpty();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lookupAndUploadThatAreUnderWayCountForNoLaterTenant(boolean missesTheDeletion) {
        Scene.largeForADay(scene -> {
            Machine holder = withOldRows(scene);
            Head head = holder.engine.copies().get(TABLE).head();
            Runnable endUpload = holder.engine.usage().countUpload(TABLE, () -> 100);
            if (missesTheDeletion) {
                scene.isolate(holder);
            }
            String token = makeTenantAgain(scene);
            scene.replace("", file(40, "new"));
            scene.reconnect(holder);
            awaitToken(scene, holder, token);

            KeyCounts.add(head, 0, 7);
            endUpload.run();
            scene.outside.sleep(5000);

            assertThat(usageByTable(scene)).allMatch(line -> line.of(Use.KEYS) + line.of(Use.UPLOAD_BYTES) == 0);
            awaitValue(scene, holder, "new");
            assertThat(usageByTable(scene)).anyMatch(line -> line.of(Use.KEYS) > 0);
        });
    }

    private static List<UsageLine> usageByTable(Scene scene) {
        return scene.call(engine -> {
            try (Charge charge = engine.budget().open(TENANT)) {
                return engine.usageListing()
                        .list(new UsageListing.Question(Grant.ADMIN, true, 5, Use.KEYS), null, 10, charge)
                        .page()
                        .items();
            }
        });
    }

    @Test
    void copyThatIsLoadingEndsWithItsTable() {
        Scene.largeForADay(scene -> {
            Machine slow = withOldRows(scene);
            holdDownloads(scene, slow);
            scene.replace("", file(50, "next"));
            scene.drop();
            Lookups.Lookup withToken = new Lookups.Lookup(TABLE, Keys.of(List.of("k0")), 3, 0);
            scene.outside.await(slow.serve(engine -> {
                engine.node().catalog().sync();
                return true;
            }));

            assertThat(Scene.copy(slow, "k0")).isNull();
            assertRefused(
                    ErrorCode.TABLE_NOT_FOUND,
                    () -> scene.outside.await(slow.serve(engine -> Readers.lookUp(engine, withToken))));
        });
    }

    @Test
    void copyFindsEveryRowOfATableThatWasSalvagedUnderAnotherSeed() {
        Scene.large(scene -> {
            Machine away = withOldRows(scene);
            scene.isolate(away);
            scene.cluster.objects.lose(
                    scene.call(engine -> engine.node().pointer(TABLE).get().snapshot()));
            scene.cluster.settings = withAnotherSeed(scene.cluster.settings);
            List<Machine> others = scene.cluster.machines.stream()
                    .filter(machine -> !machine.equals(away))
                    .toList();
            others.forEach(Machine::crash);
            others.forEach(Machine::start);
            scene.outside.sleep(3000);
            Ask overwrite = scene.upload(TABLE, "overwrite_edits=true", file(40, "new"));
            long version = scene.open(overwrite.caller.abandoningHistory(true), overwrite)
                    .finish()
                    .version();
            scene.reconnect(away);

            Keys all = Keys.of(IntStream.range(0, 40).mapToObj(row -> "k" + row).toList());
            scene.cluster.within(
                    10_000, "it catches up", () -> Asking.atOnce(away.engine, TABLE, all, version) != null);
            Answer answer = Asking.atOnce(away.engine, TABLE, all, version);
            assertThat(IntStream.range(0, 40)).allMatch(answer.rows()::found);
        });
    }

    /** Returns a holder. */
    private static Machine withOldRows(Scene scene) {
        Machine holder = scene.cluster.machine("serve-1");
        scene.call(engine -> {
            Scene.makeTenant(engine, TENANT);
            return true;
        });
        scene.replace("", file(40, "old"));
        scene.awaitCopy(holder);
        scene.auditor.stop();
        return holder;
    }

    /** Returns a token of the new one. */
    private static String makeTenantAgain(Scene scene) {
        return scene.call(engine -> {
            engine.tenantRemoval().delete(TENANT, new Caller("", "delete"));
            Scene.makeTenant(engine, TENANT);
            return engine.tokens()
                    .issue(Grant.ADMIN, new TokenOrder(TENANT, Grant.Access.READ), "token", "salt")
                    .token();
        });
    }

    private static Network.Hold holdDownloads(Scene scene, Machine machine) {
        return scene.network.holdRequests(
                starting("stream").and(message -> message.from().equals(machine.id)));
    }

    private static void awaitToken(Scene scene, Machine machine, String token) {
        scene.cluster.within(
                10_000, "it knows the token", () -> machine.engine.tokens().recognize(token) != null);
    }

    /** Until then the copy must have no answer at all. */
    private static void awaitValue(Scene scene, Machine machine, String value) {
        scene.cluster.within(60_000, "the copy answers", () -> Scene.copy(machine, "k0") != null);
        assertThat(Scene.copy(machine, "k0").rows().cells(0)).containsExactly(value);
    }

    private static Answer lookUp(Scene scene, Machine machine) {
        Lookups.Lookup lookup = new Lookups.Lookup(TABLE, Keys.of(List.of("k0")), 0, 2000);
        return scene.outside.await(machine.serve(engine -> Readers.lookUp(engine, lookup)));
    }

    private static List<Long> versionsInHistory(Scene scene) {
        return scene.call(engine -> {
            try (Charge charge = engine.budget().open(TENANT)) {
                return engine.reads().commits(TABLE, null, 10, charge).items().stream()
                        .map(Reads.Committed::version)
                        .toList();
            }
        });
    }

    private static Settings withAnotherSeed(Settings was) {
        return new Settings(
                was.seed() + 1,
                was.historyMillis(),
                was.undoMillis(),
                was.idempotencyMillis(),
                was.uploadIdleMillis(),
                was.pastUploads(),
                was.cacheBytes(),
                was.sizes(),
                was.tenantLimits(),
                was.defaultCopies(),
                was.defaultShards(),
                was.defaultOnClash(),
                was.tokenLeaseMillis());
    }
}
