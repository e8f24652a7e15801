package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.file;
import static almanac.engine.simulation.Scene.starting;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.admit.Budget;
import almanac.engine.admit.Charge;
import almanac.engine.catalog.LastRead;
import almanac.engine.catalog.Placement;
import almanac.engine.core.Caller;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.Role;
import almanac.engine.core.TableName;
import almanac.engine.protocol.Edit;
import almanac.engine.tenant.Grant;
import almanac.engine.tenant.TokenOrder;
import almanac.engine.tenant.Tokens;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The {@link Listener} checks every version and every word on freshness. These pin what is sent, and when. */
class FollowersTest {
    private static final String NAME = TABLE.toString();

    @Test
    void followerGetsAllRowsOnceAndThenOnlyThoseThatChange() {
        Scene.nightly(scene -> {
            String[] lines = file(1000, "old");
            scene.replace("", lines);
            Listener follower = follower(scene, "serve-1");
            assertThat(follower.rowsSent).isEqualTo(1000);

            scene.patch("k1", "a=edited");
            scene.delete("k2");
            lines[10] = "k9,new";
            scene.replace("", lines);
            scene.replace("mode=merge", "id,a", "k20,merged");
            awaitCurrent(scene, follower);

            assertThat(follower.rowsSent).isEqualTo(1004);
            assertThat(follower.heard).containsOnlyOnce("table");
        });
    }

    @Test
    void newFollowerGoesAheadOfAnothersThousandsOfListsEvenForATableThatIsBehindThem() {
        Scene.small(scene -> {
            scene.replace("", file(10, "old"));
            scene.outside.sleep(500);
            Machine node = scene.cluster.machine("serve-1");
            Listener greedy = connected(scene, node);
            IntStream.range(0, 3000).forEach(tenant -> greedy.follow("stranger-" + tenant + "/*"));
            greedy.follow(NAME);
            Listener modest = connected(scene, node);

            modest.follow(NAME);

            scene.cluster.within(10_000, "it has the table", () -> modest.rowsSent == 10);
            assertThat(greedy.freshAtMillis).hasSizeLessThan(1500);
            scene.cluster.within(30_000, "the other has all", () -> greedy.freshAtMillis.size() == 3001);
        });
    }

    @Test
    void tableGoesAheadOfItsOwnFollowersThousandsOfUnknownTenants() {
        Scene.small(scene -> {
            scene.replace("", file(10, "old"));
            scene.outside.sleep(500);
            Machine node = scene.cluster.machine("serve-1");
            Listener enricher = connected(scene, node);
            IntStream.range(0, 3000).forEach(tenant -> enricher.follow("stranger-" + tenant + "/*"));

            enricher.follow(NAME);

            scene.cluster.within(30_000, "it has the table", () -> enricher.rowsSent == 10);
            assertThat(enricher.freshAtMillis.size())
                    .as("the lists that came first")
                    .isLessThan(1500);
        });
    }

    @Test
    void oneTenantsFollowsTakeAtMostTwoThirdsOfANodesBudget() {
        Scene.small(scene -> {
            Tokens.Issued token = RevocationsTest.issue(scene);
            Machine node = scene.cluster.machine("serve-1");
            node.engine.budget().resize(4 << 20);
            Listener greedy = new Listener(scene.auditor, scene.cluster.world);
            greedy.connect(node, node.engine.tokens().recognize(token.token()));

            IntStream.range(0, 3000).forEach(name -> greedy.follow("acme/none-" + name));

            long mostBytes = 0;
            for (int millis = 0; millis < 1000; millis++) {
                mostBytes = Math.max(mostBytes, node.engine.budget().usedBytes());
                scene.outside.sleep(1);
            }
            assertThat(mostBytes)
                    .as("the bytes that it holds")
                    .isLessThanOrEqualTo(node.engine.budget().bytes() * 2 / 3);
        });
    }

    @Test
    void tenantThatFollowsAllThatItMayStillHasRoomForALargeRequest() {
        Scene.small(scene -> {
            Tokens.Issued token = RevocationsTest.issue(scene);
            Machine node = scene.cluster.machine("serve-1");
            Budget budget = node.engine.budget();
            budget.resize(8 << 20);
            scene.network.holdRequests(starting("barrier"));
            Listener greedy = new Listener(scene.auditor, scene.cluster.world);
            greedy.connect(node, node.engine.tokens().recognize(token.token()));
            IntStream.range(0, 3000).forEach(name -> greedy.follow("acme/none-" + name));
            scene.cluster.within(500, "its share is full", () -> budget.usedBytes() > budget.bytes() * 0.49);

            try (Charge request = budget.open("acme")) {
                assertThat(request.tryAdd(1 << 20)).isTrue();
            }
        });
    }

    @Test
    void namesThatWaitForThePointerServiceHoldUpNoOtherFollower() {
        Scene.small(scene -> {
            scene.replace("", file(10, "old"));
            scene.outside.sleep(500);
            Machine node = scene.cluster.machine("serve-1");
            scene.network.holdRequests(starting("barrier"));
            Listener waiting = connected(scene, node);
            IntStream.range(0, 100).forEach(name -> waiting.follow("other/none-" + name));
            scene.outside.sleep(10);
            Listener modest = connected(scene, node);

            modest.follow(NAME);

            scene.cluster.within(500, "it has the table", () -> modest.rowsSent == 10);
        });
    }

    @Test
    void followerGoesOnFromItsVersionAtAnotherNode() {
        Scene.small(scene -> {
            scene.replace("", file(100, "old"));
            Listener follower = follower(scene, "serve-1");
            follower.disconnect();
            scene.put("k1", "a=1");
            scene.put("k1", "a=2");
            scene.delete("k2");

            follow(scene, follower, "serve-2");

            assertThat(follower.rowsSent).isEqualTo(102);
        });
    }

    @Test
    void purgeHasFollowersForgetTheTableWhetherTheyAreConnectedOrComeLater() {
        Scene.small(scene -> {
            scene.replace("", file(10, "old"));
            scene.delete("k2");
            Listener connected = follower(scene, "serve-1");
            Listener away = follower(scene, "serve-1");
            away.disconnect();

            scene.call(engine -> engine.builder().purges().purge(TABLE, new Caller("", "purge")));
            follow(scene, away, "serve-1");
            awaitCurrent(scene, connected);

            for (Listener follower : List.of(connected, away)) {
                assertThat(follower.heard).endsWith("forget", "table", "rows", "at");
            }
        });
    }

    @Test
    void tableThatIsMadeAgainIsNeverAChangeOfTheDroppedOne() {
        Scene.small(scene -> {
            scene.replace("", file(10, "old"));
            Listener connected = follower(scene, "serve-1");
            Listener away = follower(scene, "serve-1");
            away.disconnect();

            scene.drop();
            scene.cluster.within(1000, "it hears of the drop", connected.following::isEmpty);
            scene.replace("", file(10, "old"));
            follow(scene, away, "serve-1");

            assertThat(connected.heard.getLast()).startsWith("TABLE_NOT_FOUND " + NAME);
            assertThat(away.heard).endsWith("forget", "table", "rows", "at");
        });
    }

    @Test
    void versionThatTheTableNeverHadIsForgotten() {
        Scene.small(scene -> {
            scene.replace("", file(10, "old"));
            Listener follower = new Listener(scene.auditor, scene.cluster.world);
            follower.held(NAME).version = 99;

            follow(scene, follower, "serve-1");

            assertThat(follower.heard).containsExactly("forget", "table", "rows", "at");
        });
    }

    @Test
    void followerThatIsAheadOfItsNodeWaitsAndForgetsNothing() {
        Scene.small(scene -> {
            scene.replace("", file(10, "old"));
            Machine late = scene.cluster.machine("serve-2");
            scene.awaitCopy(late);
            scene.isolate(late);
            scene.put("k1", "a=new");
            Listener follower = follower(scene, "serve-1");
            follower.heard.clear();

            follower.connect(late, admin(late));
            follower.follow(NAME);
            scene.outside.sleep(10_000);
            assertThat(follower.heard).isEmpty();

            scene.reconnect(late);
            awaitCurrent(scene, follower);
            assertThat(follower.heard).containsExactly("from", "at");
        });
    }

    @Test
    void slowFollowerSkipsToTheNewestVersionAndHoldsUpNoOther() {
        Scene.small(scene -> {
            scene.replace("", file(10, "old"));
            Listener slow = follower(scene, "serve-1");
            Listener quick = follower(scene, "serve-1");
            slow.read(0);
            slow.heard.clear();
            IntStream.range(0, 50).forEach(edit -> scene.put("k1", "a=" + edit));
            awaitCurrent(scene, quick);
            scene.outside.sleep(12_000);
            assertThat(scene.cluster.machine("serve-1").followers().counts().cachedBytes())
                    .isZero();

            slow.read(Long.MAX_VALUE);
            awaitCurrent(scene, slow);

            assertThat(slow.heard).containsExactly("from", "rows", "at");
        });
    }

    @Test
    void slowLoadOutlastsEditsAndMergesButNoPurge() {
        Scene.nightly(scene -> {
            scene.replace("", file(1000, "old"));
            Machine node = scene.cluster.machine("serve-1");
            Listener follower = connected(scene, node);
            follower.follow(NAME);
            follower.read(20);
            scene.outside.sleep(1000);
            scene.put("k1", "a=new");
            scene.replace("mode=merge", "id,a", "k20,merged");
            follower.read(Long.MAX_VALUE);
            awaitCurrent(scene, follower);
            assertThat(follower.heard).containsOnlyOnce("table");

            follower.tables.clear();
            follower.follow(NAME);
            follower.read(20);
            scene.delete("k2");
            scene.call(engine -> engine.builder().purges().purge(TABLE, new Caller("", "purge")));
            scene.settle();
        });
    }

    @Test
    void followersThatStartTogetherShareTheReadsOfALargeTable() {
        Scene.nightly(scene -> {
            scene.replace("", file(1000, "old"));
            Machine node = scene.cluster.machine("serve-1");
            scene.awaitCopy(node);
            int[] reads = {0};
            scene.network.holdRequests(message -> {
                reads[0] += message.from().equals(node.id) && message.what().startsWith("get") ? 1 : 0;
                return false;
            });
            follower(scene, node.id).disconnect();
            int alone = reads[0];
            scene.outside.sleep(12_000);

            List<Listener> followers = IntStream.range(0, 20)
                    .mapToObj(_ -> new Listener(scene.auditor, scene.cluster.world))
                    .toList();
            for (Listener follower : followers) {
                follower.connect(node, admin(node));
                follower.follow(NAME);
            }
            followers.forEach(follower -> awaitCurrent(scene, follower));

            assertThat(alone).isPositive();
            assertThat(reads[0] - alone).isLessThan(2 * alone);
        });
    }

    @Test
    void tableThatOutgrowsTheLimitIsRefusedWithItsSize() {
        Scene.small(scene -> {
            scene.cluster.machine("serve-1").followMaxBytes = 2000;
            scene.replace("", file(10, "old"));
            Listener follower = follower(scene, "serve-1");

            scene.replace("", file(1000, "old"));
            scene.cluster.within(1000, "it is refused", follower.following::isEmpty);

            assertThat(follower.heard.getLast()).matches("TOO_LARGE " + NAME + " bytes=\\d+ .*follow_max_bytes.*");
        });
    }

    @Test
    void nodeThatGivesATableUpNamesItsHolders() {
        Scene.small(scene -> {
            scene.replace("", file(10, "old"));
            List<Listener> followers = scene.cluster.with(Role.SERVE).stream()
                    .map(node -> follower(scene, node.id))
                    .toList();

            scene.call(engine ->
                    engine.tables().configure(TABLE, new Caller("admin", "one copy"), 1, null, EditPolicy.UNSET));
            scene.cluster.within(
                    120_000,
                    "two are sent elsewhere",
                    () -> followers.stream()
                                    .filter(one -> one.following.isEmpty())
                                    .count()
                            == 2);

            String holder =
                    scene.cluster.pointers.get(Placement.FAMILY, NAME).holders().getFirst();
            assertThat(followers)
                    .filteredOn(one -> one.following.isEmpty())
                    .allSatisfy(one -> assertThat(one.heard.getLast())
                            .matches("UNAVAILABLE " + NAME + " holders=\\S*" + holder + ".*"));
        });
    }

    @Test
    void shardedTableIsFollowedAtANodeThatLacksShards() {
        Scene.wide(scene -> {
            ShardLookupsTest.load(scene, 2);
            Machine node = scene.cluster.machine("serve-1");
            assertThat(node.engine.copies().get(TABLE).view().isWhole()).isFalse();
            Listener follower = follower(scene, node.id);
            long sent = follower.rowsSent;

            IntStream.range(0, 20).forEach(row -> scene.put("k" + row, "a=new"));
            scene.replace("mode=merge", "id,a", "k30,merged", "k31,merged", "k32,first");
            awaitCurrent(scene, follower);

            assertThat(follower.rowsSent - sent).isEqualTo(22);
        });
    }

    @Test
    void idleTableGoesDormantWhileItIsFollowedAndStillCountsAsRead() {
        Scene.small(scene -> {
            Machine node = scene.cluster.machine("serve-1");
            node.mostAwake = 0;
            node.crash();
            node.start();
            scene.outside.sleep(2000);
            scene.replace("", file(10, "old"));
            Listener follower = follower(scene, node.id);
            scene.cluster.within(
                    10_000, "it is dormant", () -> node.engine.copies().dormantCount() == 1);
            awaitCurrent(scene, follower);
            scene.outside.sleep(70_000);
            long firstRead = scene.cluster.pointers.get(LastRead.FAMILY, NAME).millis();

            scene.passHours(1);
            scene.outside.sleep(70_000);
            assertThat(scene.cluster.pointers.get(LastRead.FAMILY, NAME).millis())
                    .isGreaterThan(firstRead);

            scene.put("k1", "a=new");
            awaitCurrent(scene, follower);
            assertThat(follower.rowsSent).isEqualTo(11);
        });
    }

    @Test
    void copyThatCanNotCatchUpMakesOnlyItsOwnTableStale() {
        Scene.small(scene -> {
            TableName other = new TableName("acme", "other");
            scene.replace("", file(10, "old"));
            scene.send(scene.upload(other, "", file(10, "old")));
            Listener follower = follower(scene, "serve-1");
            follower.follow(other.toString());
            scene.outside.sleep(1000);

            scene.network.holdRequests(
                    Scene.starting("get").and(message -> message.from().equals("serve-1")));
            scene.send(scene.edit(other, Edit.Op.PUT, "k1", "a=new"));
            scene.outside.sleep(8000);

            long now = scene.cluster.world.nowMillis();
            assertThat(follower.freshAtMillis.get(NAME)).isGreaterThan(now - 2000);
            assertThat(follower.freshAtMillis.get(other.toString())).isLessThan(now - 7000);
        });
    }

    @Test
    void tenantsListFollowsItsTablesAtANodeThatHoldsNoneOfThem() {
        Scene.wide(scene -> {
            scene.replace("", file(1, "old"));
            List<String> holders =
                    scene.cluster.pointers.get(Placement.FAMILY, NAME).holders();
            Machine node = scene.cluster.with(Role.SERVE).stream()
                    .filter(machine -> !holders.contains(machine.id))
                    .findAny()
                    .orElseThrow();
            Listener follower = connected(scene, node);
            follower.follow("acme/*");
            scene.cluster.within(1000, "it has the list", () -> follower.listed.equals(List.of("prices")));

            scene.send(scene.upload(new TableName("acme", "later"), "", file(1, "old")));
            scene.drop();

            scene.cluster.within(1000, "it has the next", () -> follower.listed.equals(List.of("later")));
        });
    }

    @Test
    void tokenFollowsOnlyItsOwnTenantAndOnlyUntilItIsRevoked() {
        Scene.small(scene -> {
            Listener follower = followerWithTenantsToken(scene);
            follower.follow("other/prices");
            follower.follow("other/*");
            assertThat(follower.heard.subList(3, 5)).allMatch(line -> line.startsWith("FORBIDDEN other/"));

            String id = scene.call(engine -> engine.tokens().list(_ -> true, null, 1))
                    .items()
                    .getFirst()
                    .grant()
                    .token();
            scene.call(engine -> engine.tokens().revoke(Grant.ADMIN, "acme", id, false));
            scene.put("k1", "a=secret");
            scene.outside.sleep(1000);

            assertThat(follower.heard).hasSize(6).last().asString().startsWith("UNAUTHORIZED *");
            assertThat(follower.isConnected()).isFalse();
        });
    }

    @Test
    void nodePastItsLeaseEndsATenantsFollowingWithoutCallingItsTokenRevoked() {
        Scene.small(scene -> {
            Listener follower = followerWithTenantsToken(scene);

            scene.isolate(scene.cluster.machine("serve-1"));
            scene.outside.sleep(Scene.TOKEN_LEASE_MILLIS + 2000);

            assertThat(follower.heard.getLast()).startsWith("UNAVAILABLE *");
        });
    }

    private static Listener followerWithTenantsToken(Scene scene) {
        Tokens.Issued token = scene.call(engine -> {
            Scene.makeTenant(engine, "acme");
            return engine.tokens().issue(Grant.ADMIN, new TokenOrder("acme", Grant.Access.READ), "key", "salt");
        });
        scene.replace("", file(10, "old"));
        scene.outside.sleep(500);
        Machine node = scene.cluster.machine("serve-1");
        Listener follower = new Listener(scene.auditor, scene.cluster.world);
        follower.connect(node, node.engine.tokens().recognize(token.token()));
        follower.follow(NAME);
        awaitCurrent(scene, follower);
        return follower;
    }

    static Listener follower(Scene scene, String node) {
        Listener follower = new Listener(scene.auditor, scene.cluster.world);
        follow(scene, follower, node);
        return follower;
    }

    private static void follow(Scene scene, Listener follower, String node) {
        Machine machine = scene.cluster.machine(node);
        scene.outside.sleep(500);
        follower.connect(machine, admin(machine));
        follower.follow(NAME);
        awaitCurrent(scene, follower);
    }

    private static Listener connected(Scene scene, Machine node) {
        Listener follower = new Listener(scene.auditor, scene.cluster.world);
        follower.connect(node, admin(node));
        return follower;
    }

    private static Grant admin(Machine machine) {
        return machine.engine.tokens().recognize("admin");
    }

    private static void awaitCurrent(Scene scene, Listener follower) {
        long now = scene.cluster.world.nowMillis();
        scene.cluster.within(10_000, "it is current", () -> follower.freshAtMillis.getOrDefault(NAME, 0L) > now);
    }
}
