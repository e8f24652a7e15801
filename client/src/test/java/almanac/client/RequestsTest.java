package almanac.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import almanac.client.FakeHttpNode.Answer;
import almanac.client.FakeHttpNode.Request;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RequestsTest {
    private static final String TABLE = "/v1/tenants/acme/tables/prices";

    private final Queue<Answer> answers = new LinkedBlockingQueue<>();
    private final FakeHttpNode node =
            new FakeHttpNode(request -> Objects.requireNonNullElse(answers.poll(), Answer.ok("{'version': 7}")));
    private final Almanac almanac = Almanac.connect(
            List.of(URI.create(node.url() + "/")), "secret", ClientOptions.DEFAULT.withPatience(Duration.ofMinutes(1)));
    private final Table table = almanac.table("acme/prices");

    @AfterEach
    void stop() {
        node.close();
    }

    private Request last() {
        return node.requests.get(node.requests.size() - 1);
    }

    @Test
    void nothingThatAProxyCouldRewriteGoesIntoAPath() {
        table.delete("a/b c+é?#%");
        table.delete("..");
        assertThat(node.requests)
                .extracting(Request::target)
                .containsExactly(TABLE + "/row?key=a%2Fb%20c%2B%C3%A9%3F%23%25", TABLE + "/row?key=..");
        assertThatThrownBy(() -> almanac.revokeToken("acme", "../tables/prices"))
                .isInstanceOf(RefusedException.class);
        assertThatThrownBy(() -> table.upload("..").abort()).isInstanceOf(RefusedException.class);
        assertThat(node.requests).hasSize(2);
        assertThatThrownBy(() -> table.delete("")).isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void editsCarryTheirConditionAndToken() {
        table.patch(
                "a",
                Map.of("z", "007", "b", ""),
                WriteOptions.DEFAULT.ifMatch("\"5\"").idempotencyKey("mine"));
        assertThat(last().line()).isEqualTo("PATCH " + TABLE + "/rows/a {\"b\":\"\",\"z\":\"007\"}");
        assertThat(last().headers())
                .containsEntry("If-match", List.of("\"5\""))
                .containsEntry("Authorization", List.of("Bearer secret"));
        assertThat(last().key()).isEqualTo("mine");
    }

    @Test
    void ownTokenThatARecoveryLostIsForgottenAndACallersIsRefused() {
        table.delete("a");
        answers.add(Answer.error(410, "version_expired"));
        answers.add(Answer.ok("{'version': 1800000000000000, 'row': {}}"));
        assertThat(table.get("a").version()).isEqualTo(1_800_000_000_000_000L);
        assertThat(last().target()).endsWith("/rows/a");

        answers.add(Answer.error(410, "version_expired"));
        assertThatThrownBy(() -> table.get("a", 7)).isInstanceOf(RefusedException.class);
        assertThat(last().target()).endsWith("?min_version=7");
    }

    @Test
    void readsCarryTheNewestVersionWrittenOrRead() {
        table.edit(List.of(Edit.delete("a")));
        answers.add(new Answer(
                404,
                "{\"error\":{\"code\":\"row_not_found\"},\"version\":9,\"stale\":false,\"copy\":\"s\"}",
                Map.of()));
        assertThat(almanac.table("acme/prices").get("a").row()).isEmpty();
        assertThat(last().target()).endsWith("?min_version=7");

        answers.add(
                Answer.ok("{'results': [{'version': 11, 'rows': [null]}, {'error': {'code': 'table_not_found'}}]}"));
        List<LookupReply> replies = almanac.lookup(
                List.of(new Query(table.name(), List.of("a")), new Query(TableName.parse("acme/none"), List.of("a"))));
        assertThat(last().body()).contains("\"min_version\":9", "\"min_version\":0");
        assertThat(replies.get(1).error()).map(Problem::code).contains("table_not_found");

        table.lookup(List.of("a"));
        assertThat(last().body()).contains("\"min_version\":11");
    }

    @Test
    void readsCarryTheVersionThatAConflictShowed() {
        answers.add(new Answer(409, "{\"error\":{\"code\":\"conflict\",\"version\":12}}", Map.of()));
        assertThatThrownBy(() -> table.replace(Csv.of("x"))).isInstanceOf(RefusedException.class);

        table.lookup(List.of("a"));
        assertThat(last().body()).contains("\"min_version\":12");
    }

    @Test
    void uploadOptionsBecomeTheQuery() {
        table.replace(
                Csv.of("x").gzipped(),
                UploadOptions.DEFAULT
                        .base(4)
                        .delimiter("\t")
                        .keyColumn("a&b")
                        .onConflict(UploadOptions.OnConflict.REBASE));
        assertThat(last().target()).isEqualTo(TABLE + "/replace?base=4&delimiter=%09&key=a%26b&on_conflict=rebase");
        assertThat(last().headers().getFirst("Content-Encoding")).isEqualTo("gzip");
    }

    @Test
    void pagesAreFollowedToTheEnd() {
        answers.add(Answer.ok("{'commits': [{'version': 3}, {'version': 2}], 'next_cursor': 'c+1'}"));
        answers.add(Answer.ok("{'commits': [{'version': 1}], 'next_cursor': null}"));
        assertThat(table.history(Paging.first(2)).all().map(HistoryEntry::version))
                .containsExactly(3L, 2L, 1L);
        assertThat(last().target()).isEqualTo(TABLE + "/history?limit=2&cursor=c%2B1");
    }

    @Test
    void awaitedUploadEndsInItsResultOrItsRefusal() throws InterruptedException {
        answers.add(Answer.ok("{'state': 'building'}"));
        answers.add(Answer.ok("{'state': 'committed', 'result': {'version': 5, 'kept_edits': 2}}"));
        List<String> states = new ArrayList<>();
        assertThat(table.upload("u").await(status -> states.add(status.state())).keptEdits())
                .isEqualTo(2);
        assertThat(states).containsExactly("building", "committed");

        answers.add(Answer.ok("{'state': 'refused', 'error': {'code': 'invalid_csv', 'line': 12}}"));
        RefusedException refused = catchThrowableOfType(
                RefusedException.class, () -> table.upload("u").await(status -> {}));
        assertThat(refused.problem().detail("line").asInt()).isEqualTo(12);
    }

    @Test
    void secretsStayOutOfMessages() {
        answers.add(Answer.ok("{'id': 't1', 'token': 'hush'}"));
        assertThat(almanac.createToken("acme", Token.Access.READ).toString()).doesNotContain("hush");
        assertThatThrownBy(() -> Almanac.connect(node.url().toString(), "hush\n"))
                .hasMessageNotContaining("hush");
    }
}
