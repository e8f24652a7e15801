package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static almanac.engine.simulation.Scene.file;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.ErrorCode;
import almanac.engine.core.TableName;
import almanac.engine.lookup.Answer;
import almanac.engine.lookup.Lookups;
import almanac.engine.tenant.Grant;
import almanac.engine.tenant.TokenOrder;
import almanac.engine.tenant.Tokens;
import almanac.format.cells.Keys;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A serving node that starts while it can't reach the pointer service. */
class StrandedNodesTest {
    @Test
    void forwardsToTheCopiesThatLivedOnWithTheirLabel() {
        Scene.small(scene -> {
            scene.replace("", file(1, "1"));
            long version = scene.put("k0", "a=2");
            scene.outside.sleep(1000);
            scene.cluster.machines.forEach(machine -> scene.network.cut(machine.id, Network.POINTER));
            Machine stranded = restartWithoutTheMap(scene);
            scene.outside.sleep(5000);

            Answer answer = lookUp(scene, stranded, TABLE, version);
            assertThat(answer.version()).isEqualTo(version);
            assertThat(answer.stale()).isTrue();
            assertThat(stranded.engine.isReady()).isFalse();
            TableName absent = new TableName(TABLE.tenant(), "absent");
            assertRefused(ErrorCode.UNAVAILABLE, () -> lookUp(scene, stranded, absent, 0));
        });
    }

    @Test
    void takesATokenOnOthersWordUntilItIsRevoked() {
        Scene.small(scene -> {
            Tokens.Issued token = scene.call(engine -> engine.tokens()
                    .issue(Grant.ADMIN, new TokenOrder(TABLE.tenant(), Grant.Access.READ), "key", "salt"));
            Machine stranded = restartWithoutTheMap(scene);
            Grant grant = authenticate(scene, stranded, token.token());
            assertThat(grant.tenant()).isEqualTo(TABLE.tenant());
            String forged = token.token().substring(0, token.token().length() - 8) + "00000000";
            assertRefused(ErrorCode.UNAVAILABLE, () -> authenticate(scene, stranded, forged));

            // It misses the announcement, and must ask.
            scene.isolate(stranded);
            RevocationsTest.revoke(scene, token);
            scene.reconnect(stranded);
            scene.network.cut(stranded.id, Network.POINTER);

            scene.cluster.within(
                    2000, "it hears of it", () -> !stranded.engine.tokens().stillHolds(grant));
            assertThat(stranded.engine.isReady()).isFalse();
        });
    }

    private static Machine restartWithoutTheMap(Scene scene) {
        Machine machine = scene.cluster.machine("serve-1");
        machine.crash();
        scene.network.cut(machine.id, Network.POINTER);
        machine.start();
        scene.outside.sleep(2500);
        return machine;
    }

    private static Grant authenticate(Scene scene, Machine node, String token) {
        return scene.outside.await(node.serve(engine -> engine.elders().authenticate(token)));
    }

    private static Answer lookUp(Scene scene, Machine node, TableName table, long token) {
        Lookups.Lookup lookup = new Lookups.Lookup(table, Keys.of(List.of("k0")), token, 1000);
        return scene.outside.await(node.serve(engine -> Readers.lookUp(engine, lookup)));
    }
}
