package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.tenant.Grant;
import almanac.engine.tenant.TokenOrder;
import almanac.engine.tenant.Tokens;
import almanac.reference.KnownBug;
import org.junit.jupiter.api.Test;

/** A node is cut off from all others before a token is revoked. */
class MissedRevocationsTest {
    @Test
    @KnownBug("cut-off-node-answers-a-revoked-token, guards-known31")
    void tenantsTokenIsRefusedWithinHalfAMinute() {
        assertRefusedAfter(TABLE.tenant(), 30_000);
    }

    @Test
    @KnownBug("cut-off-node-answers-a-revoked-token")
    void tokenForAllTenantsIsRefusedAfterTheLease() {
        assertRefusedAfter(null, Scene.TOKEN_LEASE_MILLIS + 1000);
    }

    private static void assertRefusedAfter(String tenant, long millis) {
        Scene.small(scene -> {
            Tokens.Issued token = scene.call(engine ->
                    engine.tokens().issue(Grant.ADMIN, new TokenOrder(tenant, Grant.Access.READ), "key", "salt"));
            scene.outside.sleep(500);
            Machine cutOff = scene.cluster.machine("serve-1");
            scene.isolate(cutOff);

            scene.call(engine -> engine.tokens().revoke(Grant.ADMIN, tenant, token.id(), false));
            scene.outside.sleep(millis);

            assertThat(RevocationsTest.works(cutOff, token))
                    .as("the revoked token works")
                    .isFalse();
        });
    }
}
