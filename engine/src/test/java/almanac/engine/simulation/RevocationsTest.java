package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static almanac.engine.simulation.Scene.file;
import static almanac.engine.simulation.Scene.starting;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Transaction;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Caller;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limit;
import almanac.engine.protocol.Edit;
import almanac.engine.tenant.Grant;
import almanac.engine.tenant.Token;
import almanac.engine.tenant.TokenOrder;
import almanac.engine.tenant.Tokens;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RevocationsTest {
    private static final List<Edit> PATCH = List.of(Edit.of(Edit.Op.PATCH, "k0", Map.of("a", "2")));

    @Test
    void writeThatGotPastItsNodesCheckIsRefusedAtTheCommit() {
        Scene.small(scene -> {
            scene.replace("", file(1, "1"));
            Tokens.Issued token = issue(scene);
            revoke(scene, token);

            Caller caller = new Caller(token.id(), "key");
            assertRefused(ErrorCode.UNAUTHORIZED, () -> scene.call(engine -> Scene.edit(engine, TABLE, caller, PATCH)));
            assertRefused(
                    ErrorCode.UNAUTHORIZED,
                    () -> scene.call(engine -> engine.tables().drop(TABLE, caller)));
            assertThat(scene.rows()).containsExactly("k0,1");
        });
    }

    @Test
    void swapThatIsOvertakenByARevocationFails() {
        Scene.small(scene -> {
            scene.replace("", file(1, "1"));
            Tokens.Issued token = issue(scene);
            Network.Hold swap = scene.network.holdRequests(starting("swap table/"));
            CompletableFuture<?> edit =
                    scene.front.serve(engine -> Scene.edit(engine, TABLE, new Caller(token.id(), "key"), PATCH));
            scene.cluster.within(1000, "the swap is sent", () -> swap.count() > 0);
            revoke(scene, token);
            swap.release();

            assertRefused(ErrorCode.UNAUTHORIZED, () -> scene.outside.await(edit));
            assertThat(scene.rows()).containsExactly("k0,1");
        });
    }

    @Test
    void adminsSwapThatIsOvertakenByARotationFails() {
        Scene.small(scene -> {
            scene.replace("", file(1, "1"));
            Grant admin = scene.front.engine.tokens().recognize("admin");
            Caller caller = new Caller(admin.token(), "key").provenBy(admin.credential());
            Network.Hold swap = scene.network.holdRequests(starting("swap table/"));
            CompletableFuture<?> edit = scene.front.serve(engine -> Scene.edit(engine, TABLE, caller, PATCH));
            scene.cluster.within(1000, "the swap is sent", () -> swap.count() > 0);
            replaceTheAdminToken(scene);
            swap.release();

            assertRefused(ErrorCode.UNAUTHORIZED, () -> scene.outside.await(edit));
            assertRefused(
                    ErrorCode.UNAUTHORIZED,
                    () -> scene.call(engine -> {
                        engine.tenants().create("late", caller, false);
                        return true;
                    }));
            assertThat(scene.rows()).containsExactly("k0,1");
        });
    }

    @Test
    void partWithoutAKeyThatIsOvertakenByARevocationIsNotSaved() {
        Scene.small(scene -> {
            Csv part = SmallPartsTest.part(0, 3);
            long id = SmallPartsTest.open(scene, List.of(part));
            Tokens.Issued token = issue(scene);
            Network.Hold swap = scene.network.holdRequests(starting("swap part/"));
            CompletableFuture<Long> put =
                    SmallPartsTest.put(scene, new Caller(token.id(), "given", false), id, 1, part);
            scene.cluster.within(1000, "the swap is sent", () -> swap.count() > 0);
            revoke(scene, token);
            swap.release();

            assertRefused(ErrorCode.UNAUTHORIZED, () -> scene.outside.await(put));
            assertThat(scene.call(engine -> engine.builder().log().status(TABLE, id))
                            .parts())
                    .isEmpty();
        });
    }

    @Test
    void uploadIsRefusedIfTheTokenThatCommittedItIsRevokedWhileItBuilds() {
        Scene.large(scene -> {
            scene.replace("", file(1, "1"));
            Csv part = SmallPartsTest.part(0, 300);
            long id = SmallPartsTest.open(scene, List.of(part));
            scene.outside.await(SmallPartsTest.put(scene, new Caller("", "part"), id, 1, part));
            Tokens.Issued token = issue(scene);
            Network.Hold build = scene.network.holdRequests(starting("probe base/"));
            CompletableFuture<?> commit = scene.front.serve(
                    engine -> engine.builder().parts().commitAndWait(TABLE, new Caller(token.id(), "commit"), id, 1));
            scene.cluster.within(5000, "the upload is being built", () -> build.count() > 0);
            revoke(scene, token);
            build.release();

            assertRefused(ErrorCode.UNAUTHORIZED, () -> scene.outside.await(commit));
            assertThat(scene.rows()).containsExactly("k0,1");
        });
    }

    @Test
    void changeOfLimitsThatIsOvertakenByItsTenantsDeletionIsRefused() {
        Scene.small(scene -> {
            scene.call(engine -> {
                Scene.makeTenant(engine, TABLE.tenant());
                return true;
            });
            Network.Hold swap = scene.network.holdRequests(starting("swap limits/"));
            CompletableFuture<?> change = scene.front.serve(engine -> {
                engine.tenants().require(TABLE.tenant());
                engine.limits().change(TABLE.tenant(), new Caller("", "limits"), Map.of(Limit.TABLES, 1L), Set.of());
                return true;
            });
            scene.cluster.within(1000, "the swap is sent", () -> swap.count() > 0);
            scene.call(engine -> {
                engine.tenants().beginDeleting(TABLE.tenant(), new Caller("", "delete"));
                return true;
            });
            swap.release();

            assertRefused(ErrorCode.TENANT_NOT_FOUND, () -> scene.outside.await(change));
        });
    }

    @Test
    void nodeThatLostThePointerServiceRefusesATokenAsSoonAsItIsRevoked() {
        Scene.small(scene -> {
            Tokens.Issued token = issue(scene);
            Machine cutOff = scene.cluster.machine("serve-1");
            Grant grant = cutOff.engine.tokens().recognize(token.token());
            scene.network.cut(cutOff.id, Network.POINTER);
            scene.network.cut(Network.POINTER, cutOff.id);
            revoke(scene, token);

            assertThat(cutOff.engine.tokens().recognize(token.token())).isNull();
            assertThat(cutOff.engine.tokens().stillHolds(grant)).isFalse();
        });
    }

    @Test
    void revocationReachesNodesThatMissedItThroughAnyChainOfPeers() {
        Scene.small(scene -> {
            Tokens.Issued token = issue(scene);
            Machine near = scene.cluster.machine("serve-1");
            Machine far = scene.cluster.machine("serve-2");
            scene.isolate(near);
            scene.isolate(far);
            revoke(scene, token);
            scene.outside.sleep(10_000);
            assertThat(far.engine.tokens().recognize(token.token())).isNotNull();

            for (String other : List.of("serve-3", far.id)) {
                scene.network.mend(near.id, other);
                scene.network.mend(other, near.id);
            }
            scene.cluster.within(
                    1000, "the far node hears", () -> far.engine.tokens().recognize(token.token()) == null);
        });
    }

    @ParameterizedTest
    @CsvSource({"serve-1, false", "serve-1, true", "commit-1, false", "commit-1, true"})
    void nodeThatHasConfirmedARevocationKeepsItAcrossARestartAmongNodesThatMissedIt(String id, boolean isInItsMirror) {
        Scene.small(scene -> {
            Tokens.Issued token = issue(scene);
            Machine asked = scene.cluster.machine(id);
            Machine behind = leaveBehind(scene);
            if (!isInItsMirror) {
                scene.network.cut(id, Network.POINTER);
                scene.outside.sleep(1000);
            }
            assertThat(revoke(scene, token)).containsExactly(behind.id);
            scene.outside.sleep(1000);

            asked.crash();
            scene.isolate(asked);
            link(scene, asked.id, behind.id);
            link(scene, Network.STORE, behind.id);
            asked.start();
            scene.outside.sleep(10_000);

            assertIsTurnedAway(scene, asked, token);
        });
    }

    @Test
    void nodeThatHasRebootedTakesNoTokenOnTheWordOfOneThatMissedItsRevocation() {
        Scene.small(scene -> {
            Tokens.Issued token = issue(scene);
            Machine asked = scene.cluster.machine("commit-1");
            Machine behind = leaveBehind(scene);
            revoke(scene, token);

            asked.crash();
            asked.proof = new FakeProof();
            scene.network.cut(asked.id, Network.POINTER);
            link(scene, asked.id, behind.id);
            asked.start();
            scene.outside.sleep(2500);

            assertIsTurnedAway(scene, asked, token);
        });
    }

    private static void assertIsTurnedAway(Scene scene, Machine asked, Tokens.Issued token) {
        assertThatThrownBy(() -> scene.outside.await(
                        asked.serve(engine -> engine.elders().authenticate(token.token()))))
                .isInstanceOf(AlmanacException.class);
    }

    /** A node with the whole map, which hears of nothing from now on. */
    private static Machine leaveBehind(Scene scene) {
        Machine behind = scene.cluster.machine("build-2");
        scene.isolate(behind);
        scene.outside.sleep(1000);
        return behind;
    }

    private static void link(Scene scene, String one, String other) {
        scene.network.mend(one, other);
        scene.network.mend(other, one);
    }

    @Test
    void nodesThatAreCutOffTogetherAreNamedAndRefuseTenantsTokensAfterTheLease() {
        Scene.small(scene -> {
            Tokens.Issued token = issue(scene);
            Tokens.Issued unrevoked = make(scene, Grant.ADMIN, "unrevoked", null);
            Tokens.Issued enriching = scene.call(engine ->
                    engine.tokens().issue(Grant.ADMIN, new TokenOrder(null, Grant.Access.READ), "all", "salt"));
            scene.outside.sleep(500);
            Machine one = scene.cluster.machine("serve-1");
            Machine other = scene.cluster.machine("serve-2");
            Tokens tokens = one.engine.tokens();
            Grant connected = tokens.recognize(token.token());
            scene.isolate(one);
            scene.isolate(other);
            scene.network.mend(one.id, other.id);
            scene.network.mend(other.id, one.id);

            assertThat(revoke(scene, token)).containsExactly(one.id, other.id);
            scene.outside.sleep(Scene.TOKEN_LEASE_MILLIS * 8 / 10);
            assertThat(works(one, unrevoked)).isTrue();
            scene.outside.sleep(Scene.TOKEN_LEASE_MILLIS * 2 / 10);

            assertThat(List.of(one, other)).noneMatch(machine -> works(machine, token));
            assertRefused(ErrorCode.UNAVAILABLE, () -> tokens.requireStillHolds(connected));
            assertRefused(
                    ErrorCode.UNAVAILABLE,
                    () -> scene.outside.await(
                            one.serve(engine -> engine.elders().authenticate(token.token()))));
            tokens.requireStillHolds(tokens.recognize(enriching.token()));
            tokens.requireStillHolds(tokens.recognize("admin"));

            scene.reconnect(one);
            scene.reconnect(other);
            assertThat(revoke(scene, token)).isEmpty();
            assertRefused(ErrorCode.UNAUTHORIZED, () -> tokens.requireStillHolds(connected));
        });
    }

    @Test
    void idleNodesKeepTheirLeaseAndRegainItAfterAnOutage() {
        Scene.small(scene -> {
            Tokens.Issued token = issue(scene);
            List<Machine> all = scene.cluster.machines;
            scene.outside.sleep(Scene.TOKEN_LEASE_MILLIS + 1000);
            assertThat(all).allMatch(machine -> works(machine, token));

            all.forEach(machine -> scene.network.cut(machine.id, Network.POINTER));
            scene.outside.sleep(Scene.TOKEN_LEASE_MILLIS + 1000);
            assertThat(all).noneMatch(machine -> works(machine, token));

            all.forEach(machine -> scene.network.mend(machine.id, Network.POINTER));
            scene.cluster.within(
                    10_000, "all take it again", () -> all.stream().allMatch(machine -> works(machine, token)));
        });
    }

    @Test
    void managersTokensEndWithItUnlessTheyAreKept() {
        Scene.small(scene -> {
            Tokens.Issued admins = issue(scene);
            Grant manager = manager(scene);
            Tokens.Issued made = make(scene, manager, "key", null);

            revoke(scene, manager.token(), true);
            revoke(scene, manager.token(), true);
            scene.outside.sleep(5000);
            assertThat(scene.cluster.machines).allMatch(machine -> works(machine, made));

            revoke(scene, manager.token(), false);
            assertThat(scene.cluster.machines).noneMatch(machine -> works(machine, made));
            assertRefused(
                    ErrorCode.UNAUTHORIZED,
                    () -> scene.call(engine -> Scene.edit(engine, TABLE, new Caller(made.id(), "key"), PATCH)));
            assertThat(works(scene.front, admins)).isTrue();
        });
    }

    @Test
    void managersTokensEndThoughTheNodeThatRevokedItDies() {
        Scene.small(scene -> {
            Grant manager = manager(scene);
            Tokens.Issued made = make(scene, manager, "key", null);
            Network.Hold swap = scene.network.holdRequests(starting("swap token/" + made.id()));
            var _ = scene.front.serve(
                    engine -> engine.tokens().revoke(Grant.ADMIN, TABLE.tenant(), manager.token(), false));
            scene.cluster.within(1000, "the second swap is sent", () -> swap.count() > 0);
            scene.front.crash();
            swap.stop();
            assertThat(works(scene.cluster.machine("serve-1"), made)).isTrue();

            scene.cluster.within(5000, "it is revoked", () -> !works(scene.cluster.machine("serve-1"), made));
        });
    }

    @Test
    void tokensOfAManagerThatAnEarlierReleaseRevokedStayUntilItIsRevokedAgain() {
        Scene.small(scene -> {
            Grant manager = manager(scene);
            Tokens.Issued made = make(scene, manager, "key", null);
            Token asItWasStored = new Token(manager, new byte[0], true, "", null, 1L, false, null, 2L, null);
            scene.call(engine -> {
                Catalog catalog = engine.node().catalog();
                return catalog.swap(
                        new Transaction().replace(catalog.read(Token.FAMILY, manager.token()), asItWasStored));
            });

            revoke(scene, manager.token(), true);
            scene.outside.sleep(5000);
            assertThat(scene.cluster.machines).allMatch(machine -> works(machine, made));

            revoke(scene, manager.token(), false);

            assertThat(scene.cluster.machines).noneMatch(machine -> works(machine, made));
        });
    }

    @Test
    void retryOfIssuingAfterARotationIsToldWhichTokenItMade() {
        Scene.small(scene -> {
            Tokens.Issued token = issue(scene);
            scene.front.engine.tokens().useAdminTokens(List.of("rotated"));

            assertRefused(ErrorCode.CONFLICT, () -> issue(scene));
            assertThatThrownBy(() -> issue(scene)).hasMessageContainingAll(token.id(), "admin token");
        });
    }

    @Test
    void managerThatIsRevokedMakesAndRevokesNoTokenWhateverItsNodeBelieved() {
        Scene.small(scene -> {
            Tokens.Issued other = issue(scene);
            Grant manager = manager(scene);
            revoke(scene, new Tokens.Issued(manager.token(), ""));

            assertRefused(ErrorCode.UNAUTHORIZED, () -> make(scene, manager, "key", null));
            assertRefused(
                    ErrorCode.UNAUTHORIZED,
                    () -> scene.call(engine -> {
                        engine.tokens().revoke(manager, TABLE.tenant(), other.id(), false);
                        return true;
                    }));
        });
    }

    @Test
    void tenantsOwnTokensAreBoundedAndThoseThatEndedLongAgoGiveWay() {
        Scene.small(scene -> {
            Grant manager = manager(scene);
            Tokens.Issued first = make(scene, manager, "first", null);
            Grant connected = scene.call(engine -> engine.tokens().authenticate(first.token()));
            revoke(scene, first);
            for (int made = 1; made < 1000; made++) {
                make(scene, manager, "key" + made, made == 1 ? Long.valueOf(60) : null);
            }
            assertRefused(ErrorCode.STORAGE_FULL, () -> make(scene, manager, "next", null));

            scene.passHours(25);
            make(scene, manager, "next", null);
            make(scene, manager, "after", null);
            assertRefused(ErrorCode.STORAGE_FULL, () -> make(scene, manager, "last", null));
            boolean holds = scene.call(engine -> engine.tokens().stillHolds(connected));
            assertThat(holds).isFalse();
        });
    }

    @Test
    void nodeThatMissedARotationRefusesTheOldAdminToken() {
        Scene.small(scene -> {
            Tokens tokens = scene.cluster.machine("serve-1").engine.tokens();
            Grant connected = tokens.recognize("admin");

            replaceTheAdminToken(scene);
            scene.outside.sleep(1000);

            assertThat(tokens.recognize("admin")).isNull();
            assertThat(tokens.stillHolds(connected)).isFalse();
        });
    }

    static void replaceTheAdminToken(Scene scene) {
        Token replaced = Token.ofReplacedAdmin("admin");
        scene.call(engine -> {
            Catalog catalog = engine.node().catalog();
            return catalog.swap(new Transaction()
                    .replace(catalog.read(Token.FAMILY, replaced.grant().credential()), replaced));
        });
    }

    private static Grant manager(Scene scene) {
        TokenOrder order = new TokenOrder(TABLE.tenant(), Grant.Access.MANAGE);
        return scene.call(engine -> engine.tokens()
                .authenticate(engine.tokens()
                        .issue(Grant.ADMIN, order, "manager", "salt")
                        .token()));
    }

    private static Tokens.Issued make(Scene scene, Grant maker, String key, Long seconds) {
        TokenOrder order = new TokenOrder(TABLE.tenant(), Grant.Access.READ, null, null, seconds);
        return scene.call(engine -> engine.tokens().issue(maker, order, key, "salt"));
    }

    static Tokens.Issued issue(Scene scene) {
        Tokens.Issued token = scene.call(engine ->
                engine.tokens().issue(Grant.ADMIN, new TokenOrder(TABLE.tenant(), Grant.Access.WRITE), "key", "salt"));
        scene.outside.sleep(500);
        return token;
    }

    /** Returns the nodes that didn't confirm it. */
    static List<String> revoke(Scene scene, Tokens.Issued token) {
        return revoke(scene, token.id(), /* keepIssued= */ false);
    }

    private static List<String> revoke(Scene scene, String id, boolean keepIssued) {
        return scene.call(engine -> engine.tokens().revoke(Grant.ADMIN, TABLE.tenant(), id, keepIssued));
    }

    static boolean works(Machine machine, Tokens.Issued token) {
        return machine.engine.tokens().recognize(token.token()) != null;
    }
}
