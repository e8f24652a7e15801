package almanac.cli.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.client.Almanac;
import almanac.client.OutcomeUnknownException;
import almanac.client.Table;
import almanac.client.WriteOptions;
import almanac.reference.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** What was sent to a deleted tenant, or measured of it, must not reach the next of its name. */
class RemadeTenantsTest extends ApiContract {
    private static final String REUSE = "?reuse_name=true";

    @Test
    void deletedNameRestsSoThatNoRetryIsSavedAgain() {
        Http making = admin.with("Idempotency-Key", "make sure");
        Http upload = admin.with("Idempotency-Key", "upload");
        making.put(tenant, "").ok();
        upload.post(table + "/replace", PRICES).ok();
        admin.delete(tenant).ok();

        assertThat(making.put(tenant, "")
                        .fails(409, "conflict")
                        .required("message")
                        .asString())
                .contains("reuse_name=true");
        upload.post(table + "/replace", PRICES).fails(404, "tenant_not_found");

        admin.put(tenant + REUSE, "").ok();
        admin.put(tenant, "").ok();
    }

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
        keyed.put(tenant + REUSE, "").ok();
        admin.delete(tenant).ok();

        keyed.put(tenant + REUSE, "").ok();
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
    void retriedMakingThatFoundItsTenantBringsNoDeletedOneBack() {
        Http keyed = tiedTo(tenant).with("Idempotency-Key", "make");
        keyed.put(tenant, "").ok();
        admin.delete(tenant).ok();

        keyed.put(tenant, "").fails(412, "tenant_changed");

        assertThat(admin.get(tenant).status()).isEqualTo(404);
    }

    @Test
    void makingAndDeletionAreRetriedUnderTheIdThatTheyEnded() {
        Http deletion = tiedTo(tenant).with("Idempotency-Key", "delete");
        deletion.delete(tenant).ok();
        Http making = tiedTo(tenant).with("Idempotency-Key", "make");
        making.put(tenant + REUSE, "").ok();

        deletion.delete(tenant).ok();
        making.put(tenant + REUSE, "").ok();

        admin.get(tenant).ok();
    }

    @Test
    void changeOfLimitsThatFoundNoTenantIsRefusedAgain() {
        String later = tenant + "-later";
        Http keyed = tiedTo(later).with("Idempotency-Key", "limits");
        keyed.patch(later, "{'tables':1}").fails(404, "tenant_not_found");
        admin.put(later, "").ok();

        keyed.patch(later, "{'tables':1}").fails(412, "tenant_changed");
    }

    @Test
    @KnownBug("admins-retry-in-the-next-tenant")
    void adminsRetryWithoutAnIdIsNotSavedInATenantThatReusesTheName() {
        Http keyed = admin.with("Idempotency-Key", "upload");
        keyed.post(table + "/replace", PRICES).ok();
        makeAgain();

        assertThat(keyed.post(table + "/replace", PRICES).status()).isNotEqualTo(200);
    }

    @Test
    void adminsRetriedUploadIsNotSavedAgainInTheNextTenant() {
        Http keyed = tiedTo(tenant).with("Idempotency-Key", "upload");
        keyed.post(table + "/replace", PRICES).ok();
        makeAgain();

        keyed.post(table + "/replace", PRICES).fails(412, "tenant_changed");

        admin.get(table).fails(404, "table_not_found");
        tiedTo(tenant)
                .with("Idempotency-Key", "upload")
                .post(table + "/replace", PRICES)
                .ok();
    }

    @Test
    void noKindOfWriteReachesTheNextTenant() {
        Http late = tiedTo(tenant);
        makeAgain();
        List<String> tried = new ArrayList<>();

        admin.get("/openapi.json")
                .ok()
                .required("paths")
                .forEachEntry((path, item) -> item.forEachEntry((method, operation) -> {
                    // A making that finds a tenant writes nothing.
                    if (operation.path("parameters").toString().contains("Almanac-Tenant-Id")
                            && !operation.required("operationId").asString().equals("createTenant")) {
                        String target = path.replace("{tenant}", tenantName).replaceAll("\\{\\w+}", "1");
                        late.with("Almanac-Confirm", target.substring(target.lastIndexOf('/') + 1))
                                .send(method.toUpperCase(Locale.ROOT), target, new byte[0])
                                .fails(412, "tenant_changed");
                        tried.add(operation.required("operationId").asString());
                    }
                }));

        assertThat(tried).contains("putRow", "replace", "purge", "createToken", "deleteTenant");
        admin.with("Almanac-Tenant-Id", "acme").delete(tenant).fails(400, "invalid_request");
    }

    @Test
    void clientFollowsItsTenantWithNewWritesButNotWithAKeyThatItMadeEarlier() {
        try (Almanac almanac = Almanac.connect(List.of(admin.node()), admin.token())) {
            Table prices = almanac.table(tenantName, "prices");
            WriteOptions early = WriteOptions.DEFAULT.idempotencyKey(prices.newIdempotencyKey());
            prices.create("old", List.of("old"), early);
            makeAgain();

            prices.create("new", List.of("new"));
            prices.drop();

            assertThatThrownBy(() -> prices.create("old", List.of("old"), early))
                    .isInstanceOfSatisfying(
                            OutcomeUnknownException.class,
                            unknown -> assertThat(unknown.code()).isEqualTo("tenant_changed"));
            admin.get(table).fails(404, "table_not_found");
        }
    }

    private Http tiedTo(String tenantPath) {
        return admin.with(
                "Almanac-Tenant-Id",
                admin.get(tenantPath + "/id").ok().required("tenant_id").asString());
    }

    private JsonNode used() {
        return admin.get(tenant).ok().required("used");
    }

    private void makeAgain() {
        admin.delete(tenant).ok();
        admin.put(tenant + REUSE, "").ok();
    }
}
