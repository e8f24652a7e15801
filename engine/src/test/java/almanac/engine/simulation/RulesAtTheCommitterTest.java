package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static almanac.engine.simulation.Scene.file;

import almanac.engine.core.Caller;
import almanac.engine.core.ColumnRule;
import almanac.engine.core.ColumnRules;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.ErrorCode;
import almanac.engine.protocol.Edit;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RulesAtTheCommitterTest {
    @Test
    void editAfterTheReplyMeetsTheRulesThoughItsCommittersMirrorIsBehind() {
        Scene.small(scene -> {
            scene.replace("", file(1, "1"));
            scene.put("k0", "a=x");
            scene.outside.sleep(1000);
            String committer = scene.committer().id;
            Network.Hold feed = scene.network.holdReplies(message ->
                    message.from().equals(committer) && message.what().equals("feed"));
            ColumnRules rules = new ColumnRules(
                    Map.of("a", new ColumnRule(false, ColumnRule.Type.INTEGER, null, null, null, null)));
            scene.call(engine -> engine.tables()
                    .configure(TABLE, new Caller("", "rules"), null, null, EditPolicy.UNSET.with(rules)));

            CompletableFuture<Long> edit = scene.start(scene.edit(TABLE, Edit.Op.PUT, "k0", "a=y"));
            scene.outside.sleep(500);
            feed.release();

            assertRefused(ErrorCode.RULE_VIOLATION, () -> scene.outside.await(edit));
        });
    }
}
