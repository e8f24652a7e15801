package almanac.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.Limits;
import almanac.engine.access.Grant;
import org.junit.jupiter.api.Test;

class CapacityTest {
    private static final int CHUNK_BYTES = 64 << 10;
    private static final Grant ACME = new Grant("a", "acme", Grant.Access.WRITE);
    private static final Grant OTHER = new Grant("b", "other", Grant.Access.WRITE);

    private final Capacity capacity = new Capacity(null, 1000);

    @Test
    void oneTenantsBodiesLeaveRoomForAnothers() {
        long held = fill(ACME);
        assertThat(held).isGreaterThanOrEqualTo(Limits.JSON_BYTES);
        assertThat(fill(OTHER)).isBetween(held / 2 - CHUNK_BYTES, held / 2 + CHUNK_BYTES);
        assertThat(capacity.tryHoldBody(ACME, 1)).isFalse();
        capacity.releaseBody(ACME, held);
        assertThat(capacity.tryHoldBody(ACME, CHUNK_BYTES)).isTrue();
    }

    private long fill(Grant grant) {
        long held = 0;
        while (capacity.tryHoldBody(grant, CHUNK_BYTES)) {
            held += CHUNK_BYTES;
        }
        return held;
    }
}
