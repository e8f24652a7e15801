package almanac.checker.verify;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.checker.record.DataFile;
import almanac.checker.record.Entry;
import almanac.checker.record.Entry.Call;
import almanac.checker.record.Entry.Step;
import almanac.checker.record.Json;
import almanac.checker.record.Request;
import almanac.checker.record.Request.Edit;
import almanac.checker.record.Request.Edits;
import almanac.checker.record.Request.Intent;
import almanac.checker.record.Request.Lookup;
import almanac.checker.record.Request.Options;
import almanac.checker.record.Request.Route;
import almanac.checker.record.Request.Upload;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test goes on from a table whose one row was put at version 2, and doctors what a client hears next. */
class VerifierTest {
    private static final String KEY = DataFile.key(0);
    private static final Upload EMPTY_FILE = new Upload(DataFile.NONE, Options.NONE, false, Intent.COMMIT);

    private final List<Entry> record = new ArrayList<>(List.of(new Entry.Run("tenant", 1, 86_400)));
    private long nowMicros;

    @BeforeEach
    void putOneRow() {
        call("create", Step.WRITE, new Request.Create(), 200, "{'version':1}");
        call("first", Step.WRITE, put("x"), 200, "{'version':2}");
    }

    @Test
    void anHonestRecordBreaksNothing() {
        call("first", Step.WRITE, put("x"), 200, "{'version':2}");
        call("second", Step.WRITE, put("y"), 0, "{}");
        lookup(0, 3, "y");
        call("second", Step.WRITE, put("y"), 200, "{'version':3}");
        call("upload", Step.WRITE, EMPTY_FILE, 200, uploaded(4, 3, 0, 1));
        lookup(4, 4, "y");
        assertThat(broken()).isEmpty();
    }

    @Test
    void catchesAnEditThatAnUploadDropped() {
        call("upload", Step.WRITE, EMPTY_FILE, 200, uploaded(3, 2, 0, 1));
        call("", Step.READ, new Lookup(List.of(KEY), 0, Route.KEYS), 200, "{'version':3,'rows':[null]}");
        assertThat(broken()).containsExactly(Promise.EXACT_LOOKUPS);
    }

    @Test
    void catchesAnExportThatLacksASavedRow() {
        call("", Step.FINAL, new Request.Scan(null, false), 200, "{'version':2,'digest':{'rows':0,'sum':0}}");
        assertThat(Verifier.verify(record).broken()).containsExactly(Promise.SAVED);
    }

    @Test
    void catchesARetryThatCommitsAgain() {
        call("first", Step.WRITE, put("x"), 200, "{'version':3}");
        assertThat(broken()).containsExactly(Promise.ONE_OUTCOME);
    }

    @Test
    void catchesAReusedKeyThatIsAccepted() {
        call("first", Step.REUSE, put("y"), 200, "{'version':2}");
        assertThat(broken()).containsExactly(Promise.KEY_REUSE);
    }

    @Test
    void catchesAVersionThatNobodyWasGiven() {
        call("second", Step.WRITE, put("y"), 200, "{'version':4}");
        assertThat(broken()).containsExactly(Promise.ONE_HISTORY);
    }

    @Test
    void catchesAVersionThatIsHandedOutAgain() {
        call("second", Step.WRITE, Edits.of(new Edit("delete", DataFile.key(1), null)), 200, "{'version':2}");
        assertThat(broken()).containsExactly(Promise.REAL_TIME);
    }

    @Test
    void catchesARefusalWithoutCause() {
        call(
                "second",
                Step.WRITE,
                Edits.of(new Edit("patch", KEY, Map.of("a", "y"))),
                404,
                "{'error':{'code':'row_not_found'}}");
        assertThat(broken()).containsExactly(Promise.REFUSALS);
    }

    @Test
    void catchesAConditionThatWasIgnored() {
        call("second", Step.WRITE, new Edits(put("y").edits(), null, true), 200, "{'version':3}");
        assertThat(broken()).containsExactly(Promise.CONDITIONS);
    }

    @Test
    void catchesAnUploadThatCommitsOverEditsThatItWasToRefuse() {
        Upload upload = new Upload(DataFile.NONE, new Options(1L, null), false, Intent.COMMIT);
        call("upload", Step.WRITE, upload, 200, uploaded(3, 1, 1, 0));
        assertThat(broken()).containsExactly(Promise.UPLOAD_CONFLICTS);
    }

    @Test
    void catchesAnUploadThatMiscounts() {
        call("upload", Step.WRITE, EMPTY_FILE, 200, uploaded(3, 2, 0, 0));
        assertThat(broken()).containsExactly(Promise.UPLOAD_COUNTS);
    }

    @Test
    void catchesAnAcceptedUploadThatNeverEnds() {
        call("upload", Step.ACCEPT, EMPTY_FILE, 202, "{}");
        call("upload", Step.POLL, EMPTY_FILE, 200, "{'state':'building'}");
        assertThat(broken()).containsExactly(Promise.UPLOADS_END);
    }

    @Test
    void catchesACopyThatGoesBack() {
        call("second", Step.WRITE, put("y"), 200, "{'version':3}");
        lookup(0, 3, "y");
        lookup(0, 2, "x");
        assertThat(broken()).containsExactly(Promise.FORWARD);
    }

    @Test
    void catchesATokenThatIsIgnored() {
        lookup(3, 2, "x");
        assertThat(broken()).containsExactly(Promise.TOKENS);
    }

    @Test
    void catchesAnOldAnswerWithoutItsLabel() {
        call("second", Step.WRITE, put("y"), 200, "{'version':3}");
        nowMicros += 6_000_000;
        lookup(0, 2, "x");
        assertThat(broken()).containsExactly(Promise.HONEST_LABELS);
    }

    @Test
    void catchesChangesThatLeaveOutAnEdit() {
        call("", Step.READ, new Request.Changes(1), 200, "{'version':2,'changes':[]}");
        assertThat(broken()).containsExactly(Promise.EXACT_CHANGES);
    }

    /** These records stop short of the final export, whose absence is no part of the test. */
    private List<Promise> broken() {
        return Verifier.verify(record).broken().stream()
                .filter(promise -> promise != Promise.SAVED)
                .toList();
    }

    private static Edits put(String value) {
        return Edits.of(new Edit("put", KEY, Map.of("a", value)));
    }

    private static String uploaded(long version, long base, int rebased, int kept) {
        return "{'version':%d,'base':%d,'rows':0,'rebased_edits':%d,'kept_edits':%d,'overwritten_edits':0}"
                .formatted(version, base, rebased, kept);
    }

    private void lookup(long minVersion, long version, String value) {
        String reply = "{'version':%d,'stale':false,'copy':'serve-1','rows':[{'k':'%s','a':'%s','b':'','c':''}]}"
                .formatted(version, KEY, value);
        call("", Step.READ, new Lookup(List.of(KEY), minVersion, Route.KEYS), 200, reply);
    }

    private void call(String key, Step step, Request request, int status, String reply) {
        nowMicros += 10;
        Call call = new Call(
                "table",
                key,
                step,
                "serve-1",
                nowMicros,
                nowMicros + 5,
                status,
                request,
                Json.MAPPER.readTree(reply.replace('\'', '"')));
        record.add(Json.MAPPER.readValue(Json.MAPPER.writeValueAsString(call), Entry.class));
    }
}
