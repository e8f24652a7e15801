package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.file;
import static almanac.engine.simulation.Scene.starting;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Recovered;
import almanac.engine.catalog.Transaction;
import almanac.engine.core.Caller;
import almanac.engine.core.EditPolicy;
import almanac.engine.protocol.Upload;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A committer decides nothing by a record that has changed since its mirror saw it. */
class LaggingMirrorTest {
    @Test
    void firstVersionLiesAboveARecoveryThatTheCommitterHasNotSeen() {
        Scene.small(scene -> {
            scene.auditor.stop();
            Network.Hold feed = holdCommittersFeed(scene);
            scene.call(engine -> {
                Catalog catalog = engine.node().catalog();
                return catalog.swap(new Transaction().replace(catalog.read(Recovered.FAMILY, ""), new Recovered(1000)));
            });
            CompletableFuture<Long> created = scene.start(
                    scene.auditor.ask(scene.ledger, new Intent.Create(Model.of("id", Set.of("a"), Map.of()))));
            scene.outside.sleep(300);
            feed.release();
            assertThat(scene.outside.await(created)).isEqualTo(1001);
        });
    }

    @Test
    void uploadFollowsASettingThatTheCommitterHasNotSeen() {
        Scene.small(scene -> {
            scene.replace("", file(1, "1"));
            scene.call(engine ->
                    engine.tables().configure(TABLE, new Caller("admin", "on"), null, true, EditPolicy.UNSET));
            scene.put("k0", "a=2");
            Network.Hold feed = holdCommittersFeed(scene);
            scene.call(engine ->
                    engine.tables().configure(TABLE, new Caller("admin", "off"), null, false, EditPolicy.UNSET));
            CompletableFuture<Long> upload = scene.start(scene.upload(TABLE, "", file(1, "1")));
            scene.outside.sleep(300);
            feed.release();
            scene.outside.await(upload);
            assertThat(scene.rows()).containsExactly("k0,2");
        });
    }

    @Test
    void aConditionOnSettingsIsNotDecidedByWhatTheCommitterHasSeen() {
        Scene.small(scene -> {
            scene.replace("", file(1, "1"));
            Network.Hold feed = holdCommittersFeed(scene);
            String tag = scene.call(engine ->
                            engine.tables().configure(TABLE, new Caller("admin", "on"), null, true, EditPolicy.UNSET))
                    .tag();
            CompletableFuture<Placement> changed = scene.front.serve(engine -> engine.tables()
                    .configure(TABLE, new Caller("admin", "one"), 1, null, EditPolicy.UNSET, '"' + tag + '"'));
            scene.outside.sleep(300);
            feed.release();
            assertThat(scene.outside.await(changed).copies()).isEqualTo(1);
        });
    }

    @Test
    void tableIsRestoredByACommitterThatHadNotSeenIt() {
        Scene.small(scene -> {
            scene.outside.sleep(1000);
            Machine first = scene.committer();
            Network.Hold feed = scene.network.holdReplies(starting("feed")
                    .and(message -> message.from().startsWith("commit")
                            && !message.from().equals(first.member.id())));
            scene.replace("", file(1, "1"));
            Network.Hold commit = scene.network.holdRequests(starting("Write")
                    .and(_ -> !scene.cluster.pointers.names(Upload.FAMILY).isEmpty()));
            CompletableFuture<Long> added =
                    scene.start(scene.auditor.ask(scene.ledger, new Intent.Restore(1, null, null, false)));
            scene.cluster.within(1000, "the commit is on its way", () -> commit.count() > 0);
            first.crash();
            commit.release();
            scene.outside.sleep(300);
            feed.release();

            assertThat(scene.outside.await(added)).isEqualTo(2);
        });
    }

    private static Network.Hold holdCommittersFeed(Scene scene) {
        scene.outside.sleep(1000);
        return scene.network.holdReplies(
                starting("feed").and(message -> message.from().startsWith("commit")));
    }
}
