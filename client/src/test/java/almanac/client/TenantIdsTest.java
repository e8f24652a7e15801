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

    private void makeAgain() {
        node.tenantId = NEXT;
        ownTenant = () -> SAVED;
    }

    private Answer answer(FakeHttpNode.Request request) {
        String id = request.headers().getFirst(TenantIds.HEADER);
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
