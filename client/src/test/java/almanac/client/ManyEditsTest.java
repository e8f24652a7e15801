package almanac.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNullPointerException;

import almanac.client.FakeHttpNode.Answer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the client makes of the results of {@code POST /v1/edits}. */
@Timeout(120)
class ManyEditsTest {
    private static final String SAVED = "{'version':7}";

    private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();
    private final FakeHttpNode node = new FakeHttpNode(request -> answers.remove());
    private final Almanac almanac = Almanac.connect(
            List.of(node.url()), "secret", new ClientOptions(Duration.ofMinutes(1), Duration.ofMinutes(1)));

    @AfterEach
    void stop() {
        almanac.close();
        node.close();
    }

    @Test
    void onlyOpenEditsAreSentAgainInTheirOrderAndUnderTheirKeys() {
        answer(SAVED, error(429, "too_many_requests"), error(404, "row_not_found"), error(503, "unavailable"));
        answer(SAVED, SAVED);
        List<TableEdit> edits = edits("a/t", "a/t", "a/u", "a/t");

        assertThat(send(edits)).containsExactly("Committed", "Committed", "Refused", "Committed");

        assertThat(keysIn(1))
                .containsExactly(edits.get(1).idempotencyKey(), edits.get(3).idempotencyKey());
        assertThat(node.requests).allMatch(request -> request.key() == null);
    }

    @Test
    void editThatStaysOpenKeepsItsTablesLaterOnesFromBeingSent() {
        answer(Stream.concat(
                        Stream.of(error(507, "storage_full")),
                        Stream.generate(() -> SAVED).limit(999))
                .toArray(String[]::new));
        answer(SAVED);
        List<TableEdit> edits = edits(IntStream.range(0, 1002)
                .mapToObj(at -> at % 1000 == 0 ? "a/full" : "a/t")
                .toArray(String[]::new));

        assertThat(send(edits)).startsWith("Unknown", "Committed").endsWith("Unknown", "Committed");

        assertThat(keysIn(1)).containsExactly(edits.get(1001).idempotencyKey());
    }

    @Test
    void refusalOfTheWholeIsNoRefusalOfAnEditThatMayHaveBeenSaved() {
        answers.add(Answer.error(401, "unauthorized"));
        assertThat(send(edits("a/t"))).containsExactly("Refused");

        answers.addAll(List.of(Answer.HANG_UP, Answer.error(401, "unauthorized")));
        assertThat(send(edits("a/t"))).containsExactly("Unknown");

        answer(error(503, "unavailable"));
        answers.add(Answer.error(401, "unauthorized"));
        assertThat(send(edits("a/t"))).containsExactly("Unknown");

        answers.addAll(List.of(Answer.HANG_UP, Answer.error(413, "too_large")));
        assertThat(send(edits("a/t"))).containsExactly("Unknown");
    }

    @ParameterizedTest
    @CsvSource({"400, invalid_request", "413, too_large"})
    void editForWhichAWholeRequestIsRefusedFailsNoOther(int status, String code) {
        answers.add(Answer.error(status, code));
        answer(SAVED, SAVED);
        answers.addAll(List.of(Answer.error(status, code), Answer.error(status, code)));
        answer(SAVED);

        assertThat(send(edits("a/t", "a/t", "a/t", "a/t")))
                .containsExactly("Committed", "Committed", "Refused", "Committed");
    }

    @Test
    void retryWhoseJsonNoNodeTakesIsRefused() {
        answers.add(Answer.error(400, "invalid_request"));
        WriteOptions ownKey = WriteOptions.DEFAULT.idempotencyKey("1");

        assertThat(send(List.of(TableEdit.of(new TableName("a", "t"), Edit.delete("k"), ownKey))))
                .containsExactly("Refused");
    }

    @Test
    void retryThatIsTooLargeHoldsUpOnlyItsOwnTable() {
        answers.addAll(List.of(Answer.error(413, "too_large"), Answer.error(413, "too_large")));
        answer(SAVED);
        List<TableEdit> edits = new ArrayList<>(edits("a/t", "a/u"));
        edits.add(0, TableEdit.of(new TableName("a", "t"), Edit.delete("k"), WriteOptions.DEFAULT.idempotencyKey("1")));

        assertThat(send(edits)).containsExactly("Unknown", "Unknown", "Committed");

        assertThat(keysIn(2)).containsExactly(edits.get(2).idempotencyKey());
    }

    @Test
    void tableThatIsThrottledHoldsUpNoOther() {
        String throttled = "{'status':429,'error':{'code':'too_many_requests','retry_after_seconds':3600}}";
        answer(Stream.generate(() -> throttled).limit(1000).toArray(String[]::new));
        answer(SAVED);

        assertThat(send(edits(IntStream.range(0, 1002)
                        .mapToObj(at -> at <= 1000 ? "a/busy" : "b/t")
                        .toArray(String[]::new))))
                .endsWith("Unknown", "Committed");
    }

    @Test
    void conditionOrKeyThatIsNullIsRefused() {
        assertThatNullPointerException().isThrownBy(() -> WriteOptions.DEFAULT.ifMatch(null));
        assertThatNullPointerException().isThrownBy(() -> WriteOptions.DEFAULT.idempotencyKey(null));
    }

    @Test
    void editThatMayHaveBeenSentBeforeIsRefusedOnlyByWhatSpeaksForItsKey() {
        List<TableEdit> leftOpen = edits("a/t");
        answer(error(507, "storage_full"));
        assertThat(send(leftOpen)).containsExactly("Unknown");
        List<TableEdit> ofEarlierRun = List.of(
                TableEdit.parse("{'tenant':'a','table':'t','idempotency_key':'1'}".replace('\'', '"')),
                TableEdit.of(new TableName("a", "t"), Edit.delete("k"), WriteOptions.DEFAULT.idempotencyKey("2")));

        for (TableEdit edit : List.of(leftOpen.get(0), ofEarlierRun.get(0), ofEarlierRun.get(1))) {
            answers.add(Answer.error(401, "unauthorized"));
            assertThat(send(List.of(edit))).containsExactly("Unknown");
            answer(error(403, "forbidden"));
            assertThat(send(List.of(edit))).containsExactly("Unknown");
            answer(error(412, "row_changed"));
            assertThat(send(List.of(edit))).containsExactly("Refused");
        }
    }

    @Test
    void deletedTenantSaysNothingOfAnEditWhoseReplyWasLost() {
        answers.add(Answer.HANG_UP);
        answer(error(404, "tenant_not_found"), error(403, "forbidden"));

        assertThat(send(edits("a/t", "b/t"))).containsExactly("Unknown", "Refused");
    }

    private void answer(String... results) {
        answers.add(Answer.ok("{'results':[" + String.join(",", results) + "]}"));
    }

    private static String error(int status, String code) {
        return "{'status':" + status + ",'error':{'code':'" + code + "','message':'because'}}";
    }

    private static List<TableEdit> edits(String... tables) {
        return Stream.of(tables)
                .map(table -> TableEdit.of(table, Edit.delete("k")))
                .toList();
    }

    private List<String> send(List<TableEdit> edits) {
        return almanac.edit(edits).stream()
                .map(outcome -> outcome.getClass().getSimpleName())
                .toList();
    }

    private List<String> keysIn(int request) {
        return JsonTree.parse(node.requests.get(request).body())
                .required("edits")
                .valueStream()
                .map(edit -> edit.required("idempotency_key").asString())
                .toList();
    }
}
