package almanac.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import almanac.client.FakeHttpNode.Answer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Phaser;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

class TenantIdsTest {
    private static final String NEXT = "2".repeat(16);
    private static final Answer SAVED = Answer.ok("{'version': 5}");

    private volatile Supplier<Answer> ownTenant = () -> SAVED;

    /** An edit whose key is one of these gets that status once, whatever its id. */
    private final Set<String> failingKeys = new HashSet<>(Set.of("400", "429", "503"));

    @AutoClose
    private final FakeHttpNode node = new FakeHttpNode(this::answer);

    @AutoClose
    private final Almanac admin = connect("secret");

    private final Table table = admin.table("acme/prices");

    @Test
    void adminAsksOnceAndATenantsTokenNever() {
        try (Almanac own = connect("alm_" + "a".repeat(16) + "_" + "b".repeat(48))) {
            for (String key : List.of("a", "b", "c")) {
                table.delete(key);
                own.table("acme/prices").delete(key);
            }
        }

        assertThat(node.idQuestions).hasValue(1);
        assertThat(node.requests).hasSize(6);
    }

    @Test
    void writeWhoseReplyWasLostIsNotSentToTheNextTenant() {
        ownTenant = () -> {
            makeAgain();
            return Answer.error(503, "unavailable");
        };

        assertThat(unknown(() -> table.delete("a")).code()).isEqualTo("tenant_changed");
        assertThat(table.delete("a").version()).isEqualTo(5);
    }

    @Test
    void keyOfAnUnknownOutcomeTiesAnotherClientToo() {
        ownTenant = () -> Answer.error(507, "storage_full");
        WriteOptions retry = WriteOptions.DEFAULT.idempotencyKey(
                unknown(() -> table.delete("a")).idempotencyKey());
        makeAgain();

        try (Almanac later = connect("secret")) {
            assertThat(unknown(() -> later.table("acme/prices").delete("a", retry))
                            .code())
                    .isEqualTo("tenant_changed");
        }
    }

    @Test
    void callersOwnKeyIsTiedOnlyWhileItsOutcomeIsUnknown() {
        WriteOptions settled = WriteOptions.DEFAULT.idempotencyKey("settled");
        WriteOptions open = WriteOptions.DEFAULT.idempotencyKey("open");
        ownTenant = () -> Answer.error(507, "storage_full");
        unknown(() -> table.delete("a", settled));
        unknown(() -> table.delete("b", open));
        ownTenant = () -> SAVED;
        table.delete("a", settled);
        makeAgain();

        assertThat(table.delete("a", settled).version()).isEqualTo(5);
        assertThat(unknown(() -> table.delete("b", open)).code()).isEqualTo("tenant_changed");
    }

    @Test
    void oneOfManyEditsIsNeverRetriedInTheNextTenant() {
        ownTenant = () -> {
            makeAgain();
            return Answer.HANG_UP;
        };
        List<TableEdit> lost = List.of(TableEdit.of("acme/prices", Edit.delete("a")));

        assertThat(admin.edit(lost).get(0)).isInstanceOf(Outcome.Unknown.class);
        try (Almanac later = connect("secret")) {
            assertThat(later.edit(lost).get(0)).isInstanceOf(Outcome.Unknown.class);
        }
    }

    @Test
    void parsedEditIsTiedWhileItsOutcomeIsUnknownAndANewOneGoesToThePresentTenant() {
        String line = " {\"tenant\":\"acme\",\"table\":\"prices\",\"idempotency_key\":\"%s\"}";
        ownTenant = () -> Answer.error(507, "storage_full");
        assertThat(admin.edit(List.of(TableEdit.parse(line.formatted("open")))).get(0))
                .isInstanceOf(Outcome.Unknown.class);
        makeAgain();

        assertThat(admin.edit(List.of(TableEdit.parse(line.formatted("new")))).get(0))
                .isInstanceOf(Outcome.Committed.class);
        assertThat(admin.edit(List.of(TableEdit.parse(line.formatted("open")))).get(0))
                .isInstanceOf(Outcome.Unknown.class);
    }

    @Test
    void editThatFailsBeforeItsIdIsCheckedLeavesTheOthersFreeToGoToThePresentTenant() {
        for (String failing : List.of("400", "429", "503")) {
            node.tenantId = "1".repeat(16);
            try (Almanac client = connect("secret")) {
                client.table("acme/prices").delete("a");
                makeAgain();

                List<Outcome<Commit>> outcomes = client.edit(List.of(
                        TableEdit.of("acme/hosts", Edit.delete(failing)),
                        TableEdit.of("acme/prices", Edit.delete("b"))));

                assertThat(outcomes.get(0))
                        .isInstanceOf(failing.equals("400") ? Outcome.Refused.class : Outcome.Unknown.class);
                assertThat(outcomes.get(1)).isInstanceOf(Outcome.Committed.class);
            }
        }
    }

    @Test
    void idsOfManyTenantsAreAskedForSideBySide() {
        int tenants = 8;
        Phaser together = new Phaser(tenants);
        node.ignores = exchange -> {
            if (exchange.getRequestURI().getPath().endsWith("/id") && together.getPhase() == 0) {
                together.arriveAndAwaitAdvance();
            }
            return false;
        };
        ClientOptions patient = ClientOptions.DEFAULT.withPatience(Duration.ofMinutes(1));

        try (Almanac client = Almanac.connect(List.of(node.url()), "secret", patient)) {
            assertThat(client.edit(IntStream.range(0, 2 * tenants)
                            .mapToObj(edit -> TableEdit.of("t" + edit % tenants + "/prices", Edit.delete("a")))
                            .toList()))
                    .allMatch(Outcome.Committed.class::isInstance);
        } finally {
            together.forceTermination();
        }
        assertThat(node.idQuestions).hasValue(tenants);
        assertThat(JsonTree.parse(node.requests.get(0).body()).path("edits"))
                .allMatch(edit -> edit.path("tenant_id").asString("").equals(node.tenantId));
    }

    private void makeAgain() {
        node.tenantId = NEXT;
        ownTenant = () -> SAVED;
    }

    private Answer answer(FakeHttpNode.Request request) {
        if (!request.target().equals("/v1/edits")) {
            return answer(request.headers().getFirst(TenantIds.HEADER));
        }
        List<String> results = new ArrayList<>();
        for (JsonTree edit : JsonTree.parse(request.body()).path("edits")) {
            String key = edit.path("key").asString("");
            Answer own = failingKeys.remove(key)
                    ? Answer.error(Integer.parseInt(key), "early")
                    : answer(edit.path("tenant_id").asString(null));
            if (own.equals(Answer.HANG_UP)) {
                return own;
            }
            results.add("{'status':" + own.status() + "," + own.body().substring(1));
        }
        return Answer.ok("{'results':" + results + "}");
    }

    private Answer answer(String id) {
        return id == null || id.equals(node.tenantId)
                ? ownTenant.get()
                : new Answer(
                        412,
                        Json.tree(Map.of("error", Map.of("code", "tenant_changed", "tenant_id", NEXT)))
                                .toString(),
                        Map.of());
    }

    private Almanac connect(String token) {
        return Almanac.connect(List.of(node.url()), token);
    }

    private static OutcomeUnknownException unknown(Executable write) {
        return assertThrows(OutcomeUnknownException.class, write);
    }
}
