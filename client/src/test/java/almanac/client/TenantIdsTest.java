package almanac.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import almanac.client.FakeHttpNode.Answer;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

class TenantIdsTest {
    private static final String NEXT = "2".repeat(16);
    private static final Answer SAVED = Answer.ok("{'version': 5}");

    private volatile Supplier<Answer> ownTenant = () -> SAVED;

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

    private void makeAgain() {
        node.tenantId = NEXT;
        ownTenant = () -> SAVED;
    }

    private Answer answer(FakeHttpNode.Request request) {
        if (!request.target().equals("/v1/edits")) {
            return answer(request.headers().getFirst(TenantIds.HEADER));
        }
        Answer own =
                answer(JsonTree.parse(request.body()).at("/edits/0/tenant_id").asString(null));
        return own.equals(Answer.HANG_UP)
                ? own
                : Answer.ok("{'results':[{'status':" + own.status() + ","
                        + own.body().substring(1) + "]}");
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
