package almanac.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.reference.KnownBug;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** What was sent to a deleted tenant, or measured of it, must not reach the next of its name. */
class RemadeTenantsTest extends ApiContract {
    @Test
    void retriedChangeOfLimitsSparesTheNextTenant() {
        Http keyed = admin.with("Idempotency-Key", "limits");
        keyed.patch(tenant, "{'tables':1}").ok();
        makeAgain();

        assertThat(keyed.patch(tenant, "{'tables':1}").ok().required("tables").asLong())
                .isGreaterThan(1);
    }

    @Test
    void nextTenantHasNoneOfTheUseThatWasMeasured() {
        for (int each = 0; each < 200; each++) {
            http.put(table + each, "{'key':'k','columns':['k']}").ok();
        }
        while (used().required("tables").asLong() < 200) {
            http.get(table + 0).ok();
        }
        makeAgain();

        assertThat(used().required("tables").asLong()).isZero();
    }

    @Test
    void retriedDeletionThatFoundNoTenantSparesOneMadeSince() {
        String later = tenant + "-later";
        Http keyed = admin.with("Idempotency-Key", "delete");
        assertThat(keyed.delete(later).status()).isEqualTo(404);
        admin.put(later, "").ok();

        assertThat(keyed.delete(later).status()).isEqualTo(404);
        admin.get(later).ok();
    }

    @Test
    void retriedMakingBringsNoDeletedTenantBack() {
        Http keyed = admin.with("Idempotency-Key", "make");
        keyed.put(tenant, "").ok();
        admin.delete(tenant).ok();

        keyed.put(tenant, "").ok();
        assertThat(admin.get(tenant).status()).isEqualTo(404);
        assertThat(keyed.delete(tenant).status()).isEqualTo(422);
    }

    @Test
    @KnownBug("core3-6")
    void adminsRetriedUploadIsNotSavedAgainInTheNextTenant() {
        Http keyed = admin.with("Idempotency-Key", "upload");
        JsonNode first = keyed.post(table + "/replace", PRICES).ok();
        makeAgain();

        assertThat(keyed.post(table + "/replace", PRICES).ok().required("version"))
                .isEqualTo(first.required("version"));
    }

    private JsonNode used() {
        return admin.get(tenant).ok().required("used");
    }

    private void makeAgain() {
        admin.delete(tenant).ok();
        admin.put(tenant, "").ok();
    }
}
