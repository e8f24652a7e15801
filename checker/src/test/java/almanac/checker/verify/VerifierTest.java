package almanac.checker.verify;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.checker.record.DataFile;
import almanac.checker.record.Digest;
import almanac.checker.record.Entry;
import almanac.checker.record.Entry.Step;
import almanac.checker.record.Request;
import almanac.checker.record.Request.Edit;
import almanac.checker.record.Request.Edits;
import almanac.checker.record.Request.Intent;
import almanac.checker.record.Request.Lookup;
import almanac.checker.record.Request.Options;
import almanac.checker.record.Request.Route;
import almanac.checker.record.Request.Upload;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VerifierTest extends DoctoredRecord {
    private static final Upload OLD_BASE =
            new Upload(DataFile.NONE, new Options(1L, null), false, false, Intent.COMMIT, Map.of());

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
    void keepsEveryWrongAnswer() {
        for (int i = 0; i < 38; i++) {
            lookup(0, 2, "wrong-" + i);
        }
        beginFinalReads();
        assertThat(Verifier.verify(record).findings())
                .filteredOn(finding -> finding.kind() == Finding.Kind.WRONG)
                .hasSize(38)
                .last()
                .asString()
                .contains("wrong-37");
    }

    @Test
    void aRowThatAnOpenWriteMayExplainIsDoubtfulButGoingBackIsStillWrong() {
        call("second", Step.WRITE, put("y"), 0, "{}");
        call("third", Step.WRITE, put("z"), 200, "{'version':3}");
        lookup(0, 3, "y");
        lookup(0, 2, "x");
        beginFinalReads();
        assertThat(Verifier.verify(record).toString())
                .contains("BROKEN: WRONG [FORWARD, NODE_FORWARD], DOUBTFUL [EXACT_LOOKUPS], UNANSWERED [WRITES_END]");
    }

    private void beginFinalReads() {
        call("", Step.FINAL, new Request.Scan(null, false), 0, "{}");
    }

    @Test
    void anOpenWriteAndAnUnreadOrderFailTheRunButAreNotCalledWrong() {
        call("second", Step.WRITE, put("y"), 0, "{}");
        call("third", Step.WRITE, put("z"), 200, "{'version':3}");
        call("second", Step.WRITE, put("y"), 200, "{'version':3}");
        call("fourth", Step.WRITE, put("w"), 429, "{}");
        assertThat(Verifier.verify(record).toString())
                .endsWith("BROKEN: UNANSWERED [WRITES_END], UNCHECKED [SAVED, EXACT_CHANGES]");
    }

    @Test
    void catchesALocalClientThatIsSilentAtTheEnd() {
        call("", Step.FINAL, new Lookup(List.of(KEY), 2, Route.CLIENT_LOCAL), 0, "{}");
        String reply = "{'version':2,'stale':false,'rows':[{'k':'%s','a':'x','b':'','c':''}]}".formatted(KEY);
        call("", Step.FINAL, new Lookup(List.of(KEY), 2, Route.KEYS), 200, reply);
        assertThat(broken()).containsExactly(Promise.CATCH_UP);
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
        Upload upload = new Upload(DataFile.NONE, new Options(1L, null), false, false, Intent.COMMIT, Map.of());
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
        assertThat(broken()).containsExactly(Promise.FORWARD, Promise.NODE_FORWARD);
    }

    @Test
    void catchesANodeThatGoesBackToItsOwnCopyWithoutARestart() {
        call("second", Step.WRITE, put("y"), 200, "{'version':3}");
        lookupFrom("serve-2", 3, 3, "y");
        record.add(new Entry.Fault("kill", List.of("serve-1"), nowMicros, nowMicros + 1));
        lookup(0, 2, "x");
        assertThat(broken()).isEmpty();

        lookupFrom("serve-2", 3, 3, "y");
        record.add(new Entry.Fault("cut-off", List.of("serve-1"), nowMicros, nowMicros + 100));
        record.add(new Entry.Fault("kill", List.of("serve-2"), nowMicros, nowMicros + 100));
        lookup(0, 2, "x");
        assertThat(broken()).containsExactly(Promise.NODE_FORWARD);
    }

    @Test
    void catchesALookupThatLeavesASideWithACopy() {
        record.add(new Entry.Remote(Map.of("serve-1", "far")));
        lookupFrom("serve-2", 0, 2, "x");
        lookup(0, 2, "x");
        assertThat(broken()).isEmpty();

        lookupFrom("serve-2", 0, 2, "x");
        assertThat(broken()).containsExactly(Promise.OWN_SIDE);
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

    @Test
    void catchesAKeyThatAnUploadBoundAlthoughItWasCutShort() {
        call("upload", Step.CUT, OLD_BASE, 0, "{}");
        call("upload", Step.WRITE, OLD_BASE, 409, error("conflict"));
        call("upload", Step.REUSE, OLD_BASE, 409, error("conflict"));
        assertThat(broken()).containsExactly(Promise.KEY_REUSE);
    }

    @Test
    void aRefusalMayStandForAnyFileIfTheFirstTookTwoSeconds() {
        call("table", "upload", Step.WRITE, OLD_BASE, 409, error("conflict"), 2_000_000);
        call("upload", Step.REUSE, OLD_BASE, 409, error("conflict"));
        assertThat(broken()).isEmpty();
    }

    @Test
    void catchesHalfAFileThatIsTakenForAWholeOne() {
        call(
                "upload",
                Step.CUT,
                new Upload(DataFile.NONE, Options.NONE, false, false, Intent.GIVE_UP, Map.of()),
                200,
                "{}");
        assertThat(broken()).containsExactly(Promise.REFUSALS);
    }

    @Test
    void catchesAnAbortedUploadThatCommits() {
        call("upload", Step.ABORT, EMPTY_FILE, 200, "{'state':'aborted'}");
        call("upload", Step.POLL, EMPTY_FILE, 200, "{'state':'committed','result':" + uploaded(3, 2, 0, 1) + "}");
        assertThat(broken()).containsExactly(Promise.ONE_OUTCOME);
    }

    @Test
    void catchesALabelledDenialOfATableThatWasNeverDropped() {
        nowMicros += 6_000_000;
        String reply = "{'stale':true,'error':{'code':'table_not_found'}}";
        call("", Step.READ, new Lookup(List.of(KEY), 0, Route.KEYS), 404, reply);
        assertThat(broken()).containsExactly(Promise.REFUSALS);
    }

    @Test
    void catchesAPurgedRowThatComesBack() {
        record.add(new Entry.Probe(Entry.Topic.ERASURE, "A cleared row", "none", "none", nowMicros));
        assertThat(broken()).isEmpty();
        record.add(new Entry.Probe(Entry.Topic.ERASURE, "A cleared row", "none", "[0:, a, b, c]", nowMicros));
        assertThat(broken()).containsExactly(Promise.ERASED);
    }

    @Test
    void catchesALookupThatDeniesANewTable() {
        call("", Step.READ, new Lookup(List.of(KEY), 0, Route.KEYS), 404, error("table_not_found"));
        assertThat(broken()).containsExactly(Promise.REFUSALS);
    }

    @Test
    void catchesChangesThatExpireWithUploads() {
        for (long version = 3; version < 9; version++) {
            Upload upload = new Upload(
                    new DataFile(version, 0, null, false), Options.NONE, false, false, Intent.COMMIT, Map.of());
            call("upload" + version, Step.WRITE, upload, 200, uploaded(version, version - 1, 0, 1));
        }
        call("", Step.READ, new Request.Scan(2L, false), 410, error("version_expired"));
        assertThat(broken()).isEmpty();
        call("", Step.READ, new Request.Changes(1), 410, error("version_expired"));
        assertThat(broken()).containsExactly(Promise.REFUSALS);
    }

    @Test
    void catchesAHistoryThatEndsEarly() {
        String edit = "{'version':2,'kind':'edit','inserts':1,'deletes':0}";
        String create = "{'version':1,'kind':'create','inserts':0,'deletes':0}";
        call("", Step.READ, new Request.Commits(true), 200, "{'commits':[" + edit + "," + create + "]}");
        assertThat(broken()).isEmpty();
        call("", Step.READ, new Request.Commits(true), 200, "{'commits':[" + edit + "]}");
        assertThat(broken()).containsExactly(Promise.EXACT_HISTORY);
    }

    @Test
    void catchesAHistoryThatMiscounts() {
        call(
                "",
                Step.READ,
                new Request.Commits(false),
                200,
                "{'commits':[{'version':2,'kind':'edit','inserts':0,'deletes':1}]}");
        assertThat(broken()).containsExactly(Promise.EXACT_HISTORY);
    }

    @Test
    void catchesAListOfEditsWithTheWrongRow() {
        call("upload", Step.WRITE, EMPTY_FILE, 200, uploaded(3, 2, 0, 1));
        String list = "{'edits':[['kept','" + KEY + "'," + Digest.hash(row("x")) + ",%d]]}";
        call("", Step.READ, new Request.UploadEdits("id", 3), 200, list.formatted(Digest.hash(row("x"))));
        assertThat(broken()).isEmpty();
        call("", Step.READ, new Request.UploadEdits("id", 3), 200, list.formatted(Digest.hash(row("y"))));
        assertThat(broken()).containsExactly(Promise.UPLOAD_EDITS);
    }

    @Test
    void catchesADryRunThatHidesARemovedRow() {
        Upload dry = new Upload(DataFile.NONE, Options.NONE, true, false, Intent.DRY_RUN, Map.of());
        String reply =
                "{'version':2,'base':2,'rows':0,'previous_rows':0,'clashes':0,'rebased_edits':0,'kept_edits':0,'settled_edits':0,'kept_merged_rows':0,'overwritten_merged_rows':0,'superseded_rows':0,'overwritten_edits':1,'added':0,'changed':0,'removed':%d}";
        call("honest", Step.WRITE, dry, 200, reply.formatted(1));
        assertThat(broken()).isEmpty();
        call("doctored", Step.WRITE, dry, 200, reply.formatted(0));
        assertThat(broken()).containsExactly(Promise.DRY_RUNS);
    }

    @Test
    void catchesAColumnThatIsAddedUnasked() {
        call("upload", Step.WRITE, reshape(true, false), 200, uploaded(3, 2, 0, 1));
        assertThat(broken()).containsExactly(Promise.COLUMNS);
    }

    @Test
    void catchesAColumnThatIsRemovedWithAnEditInIt() {
        call("widen", Step.WRITE, reshape(true, true), 200, uploaded(3, 2, 0, 1));
        call("edit", Step.WRITE, Edits.of(new Edit("patch", KEY, Map.of("d", "e1"))), 200, "{'version':4}");
        call("honest", Step.WRITE, reshape(false, true), 409, error("conflict"));
        assertThat(broken()).isEmpty();
        call("doctored", Step.WRITE, reshape(false, true), 200, uploaded(5, 4, 0, 1));
        assertThat(broken()).containsExactly(Promise.COLUMNS);
    }

    @Test
    void catchesALookupThatIsTurnedAwayWhileACopyMoves() {
        long start = nowMicros;
        lookup(0, 2, "x");
        call("", Step.READ, new Lookup(List.of(KEY), 0, Route.KEYS), 503, error("unavailable"));
        record.add(new Entry.Fault("drain-serve", List.of("serve-2"), start, nowMicros));
        assertThat(broken()).containsExactly(Promise.LOOKUPS_GO_ON);
    }

    @ParameterizedTest
    @CsvSource({
        "remove-serve,serve-1,KEYS,true,false,true",
        "remove-serve,serve-2,KEYS,true,false,false",
        "remove-serve,serve-1,KEYS,false,false,false",
        "remove-serve,serve-1,KEYS,true,true,false",
        "remove-serve,serve-1,CLIENT_RESP,true,false,false",
        "drain-serve,serve-1,KEYS,true,false,false"
    })
    void onlyTheRemovedNodeMayTurnALookupAwayAndOnlyAsItStops(
            String fault, String node, Route route, boolean isStopping, boolean answersLater, boolean isAllowed) {
        long start = nowMicros;
        String reply = "{'error':{'code':'unavailable','stopping':%s}}".formatted(isStopping);
        call("", Step.READ, new Lookup(List.of(KEY), 0, route), 503, reply);
        if (answersLater) {
            lookup(0, 2, "x");
        }
        record.add(new Entry.Fault(fault, List.of(node), start, nowMicros));
        assertThat(broken().contains(Promise.LOOKUPS_GO_ON)).isEqualTo(!isAllowed);
    }

    @Test
    void onlyANodeThatIsBehindMayTakeATokenThatWasJustRevoked() {
        Request revoked = new Request.Revoked(nowMicros);
        nowMicros += 6_000_000;
        call("", Step.READ, revoked, 200, "{'version':2,'stale':true,'copy':'serve-1'}");
        assertThat(broken()).isEmpty();
        call("", Step.READ, revoked, 200, "{'version':2,'stale':false,'copy':'serve-1'}");
        assertThat(broken()).containsExactly(Promise.REVOKED);
    }

    @Test
    void catchesARevokedTokenWhoseWriteReachesTheCommit() {
        call("", Step.READ, new Request.RevokedWrite(), 401, error("unauthorized"));
        assertThat(broken()).isEmpty();
        call("", Step.READ, new Request.RevokedWrite(), 404, error("table_not_found"));
        assertThat(broken()).containsExactly(Promise.REVOKED);
    }

    @Test
    void catchesANewTokenThatIsRefused() {
        call("", Step.READ, new Request.Granted(), 401, error("unauthorized"));
        assertThat(broken()).containsExactly(Promise.REFUSALS);
    }

    @Test
    void anUploadInPartsMayBeClosedOnlyByAFullDisk() {
        long start = nowMicros;
        call("parts", Step.OPEN, EMPTY_FILE, 200, "{'upload':'u','base':2}");
        call("parts", Step.WRITE, EMPTY_FILE, 409, error("upload_closed"));
        assertThat(broken()).containsExactly(Promise.REFUSALS);
        record.add(new Entry.Fault("full-disk", List.of("serve-1"), start, nowMicros));
        assertThat(broken()).containsExactly(Promise.REFUSALS);
        record.add(new Entry.Fault("full-disk", List.of("build-1"), start, nowMicros));
        assertThat(broken()).isEmpty();
    }

    @Test
    void catchesAnInternalError() {
        call("", Step.READ, new Request.Info(), 500, error("internal"));
        assertThat(broken()).containsExactly(Promise.CLEAR_ERRORS);
    }

    @Test
    void onlyTheStoppingNodeMayTurnALookupAway() {
        long start = nowMicros;
        call("", Step.READ, new Lookup(List.of(KEY), 0, Route.KEYS), 503, error("unavailable"));
        record.add(new Entry.Fault("stop", List.of("serve-1"), start, nowMicros));
        assertThat(broken()).isEmpty();
        record.add(new Entry.Fault("stop", List.of("serve-2"), start, nowMicros));
        assertThat(broken()).containsExactly(Promise.PLANNED_STOPS);
    }

    @Test
    void catchesTheLibraryFailingALookupInARollingRestart() {
        long start = nowMicros;
        call("", Step.READ, new Lookup(List.of(KEY), 0, Route.CLIENT_RESP), 0, error("version_not_reached"));
        record.add(new Entry.Fault("rolling-restart", List.of("serve-1", "serve-2"), start, nowMicros));
        assertThat(broken()).containsExactly(Promise.PLANNED_STOPS);
    }

    @Test
    void catchesAnEditThatIsRefusedAsEarlyAsUploads() {
        long start = nowMicros;
        call("second", Step.WRITE, put("y"), 507, error("storage_full"));
        call("second", Step.WRITE, put("y"), 200, "{'version':3}");
        record.add(new Entry.Fault("filling-disks", List.of(), start, nowMicros));
        assertThat(broken()).containsExactly(Promise.EDITS_GO_ON);
    }

    private static Upload reshape(boolean wide, boolean allowed) {
        return new Upload(
                new DataFile(0, 0, wide ? "d" : null, false), Options.NONE, false, allowed, Intent.COMMIT, Map.of());
    }
}
