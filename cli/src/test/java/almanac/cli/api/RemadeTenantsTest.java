package almanac.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.reference.KnownBug;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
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
        for (int job = 0; job < 110; job++) {
            admin.with("Idempotency-Key", "job " + job).put(later, "").ok();
        }

        assertThat(keyed.delete(later).status()).isEqualTo(404);
        admin.get(later).ok();
    }

    @Test
    void retriedMakingBringsNoDeletedTenantBack() {
        admin.delete(tenant).ok();
        Http keyed = admin.with("Idempotency-Key", "make");
        keyed.put(tenant, "").ok();
        admin.delete(tenant).ok();

        keyed.put(tenant, "").ok();
        assertThat(admin.get(tenant).status()).isEqualTo(404);
        assertThat(keyed.delete(tenant).status()).isEqualTo(422);
    }

    @Test
    void jobsThatMakeSureOfTheirTenantAtOnceAllSucceed() {
        try (ExecutorService jobs = Executors.newFixedThreadPool(40)) {
            List<CompletableFuture<Integer>> statuses = IntStream.range(0, 200)
                    .mapToObj(job -> CompletableFuture.supplyAsync(
                            () -> admin.with("Idempotency-Key", "job " + job)
                                    .put(tenant, "")
                                    .status(),
                            jobs))
                    .toList();

            assertThat(statuses).map(CompletableFuture::join).containsOnly(200);
        }
    }

    @Test
    @KnownBug("core3-6")
    void retriedMakingThatFoundItsTenantBringsNoDeletedOneBack() {
        Http keyed = admin.with("Idempotency-Key", "make");
        keyed.put(tenant, "").ok();
        admin.delete(tenant).ok();

        keyed.put(tenant, "").ok();
        assertThat(admin.get(tenant).status()).isEqualTo(404);
    }

    @Test
    @KnownBug("try9-2")
    void changeOfLimitsThatFoundNoTenantIsRefusedAgain() {
        String later = tenant + "-later";
        Http keyed = admin.with("Idempotency-Key", "limits");
        keyed.patch(later, "{'tables':1}");
        admin.put(later, "").ok();

        assertThat(keyed.patch(later, "{'tables':1}").status()).isEqualTo(404);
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
