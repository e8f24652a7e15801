package almanac.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** How a client behind a load balancer learns whether its write is still with a node. */
class InHandTest extends ApiContract {
    @Test
    void anyNodeTellsOfAWriteUntilItIsAnsweredAndOnlyToItsToken() throws IOException {
        Http asker = via("serve-2").with("Idempotency-Key", "mine");
        Http stranger = via("serve-2").as(token("write")).with("Idempotency-Key", "mine");
        assertThat(isInHand(asker)).isFalse();
        assertThat(isInHand(stranger)).isFalse();
        try (Wire wire = Wire.request(
                http,
                "POST " + table + "/replace",
                "Idempotency-Key: mine",
                "Expect: 100-continue",
                "Content-Length: " + PRICES.length())) {
            assertThat(wire.reply().status()).isEqualTo(100);
            assertThat(isInHand(asker)).isTrue();
            assertThat(isInHand(stranger)).isFalse();
            assertThat(isInHand(http.with("Idempotency-Key", "another"))).isFalse();
            wire.send(PRICES).reply().ok();
        }
        assertThat(isInHand(asker)).isFalse();
    }

    private static boolean isInHand(Http asker) {
        return asker.get("/v1/in-hand").ok().required("in_hand").asBoolean();
    }
}
