package almanac.checker.verify;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.checker.record.DataFile;
import almanac.checker.record.Digest;
import almanac.checker.record.Entry.Call;
import almanac.checker.record.Entry.Step;
import almanac.checker.record.Json;
import almanac.checker.record.Request;
import almanac.checker.record.Request.Intent;
import almanac.checker.record.Request.Options;
import almanac.checker.record.Request.Upload;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EarlierEditsTest extends DoctoredRecord {
    /** The first of the files that have the edited row. */
    private static final DataFile CLASHING = IntStream.range(1, 10)
            .mapToObj(seed -> new DataFile(seed, 1, null, false))
            .filter(file -> file.row(KEY) != null)
            .findFirst()
            .orElseThrow();

    /** It doesn't name the edited row. */
    private static final DataFile MERGE = new DataFile(1, 200, null, false).asMerge();

    @Test
    void catchesAFileThatWinsAClashUnasked() {
        call("upload", Step.WRITE, upload(CLASHING, Map.of()), 200, reply(3, CLASHING, DataFile.NONE, 0, 1, 1));
        assertThat(broken()).containsExactly(Promise.UPLOAD_COUNTS);
    }

    @Test
    void catchesAClashThatIsNotRefused() {
        Upload refusing = upload(CLASHING, Map.of("on_clash", "refuse"));
        call("honest", Step.WRITE, refusing, 409, error("conflict"));
        assertThat(broken()).isEmpty();
        call("doctored", Step.WRITE, refusing, 200, reply(3, CLASHING, DataFile.NONE, 1, 1, 0));
        assertThat(broken()).containsExactly(Promise.UPLOAD_CONFLICTS);
    }

    @Test
    void catchesAListThatHidesAClash() {
        call("upload", Step.WRITE, upload(CLASHING, Map.of()), 200, reply(3, CLASHING, DataFile.NONE, 1, 1, 0));
        String list = "{'edits':[['%s',%d,%d,['a','b','c'],true,2]]}"
                .formatted(KEY, Digest.hash(row("x")), Digest.hash(CLASHING.row(KEY)));
        call("", Step.READ, new Request.HeldEdits(true), 200, list);
        assertThat(broken()).isEmpty();
        call("", Step.READ, new Request.HeldEdits(true), 200, "{'edits':[]}");
        assertThat(broken()).containsExactly(Promise.HELD_EDITS);
    }

    @Test
    void catchesAShrunkFileThatCommits() {
        DataFile whole = new DataFile(CLASHING.seed(), 200, null, false);
        call("whole", Step.WRITE, upload(whole, Map.of()), 200, reply(3, whole, DataFile.NONE, 1, 1, 0));
        call("honest", Step.WRITE, upload(CLASHING, Map.of()), 409, error("too_few_rows"));
        assertThat(broken()).isEmpty();
        call("doctored", Step.WRITE, upload(CLASHING, Map.of()), 200, reply(4, CLASHING, whole, 1, 1, 0));
        assertThat(broken()).containsExactly(Promise.WHOLE_FILES);
    }

    @Test
    void catchesAMergeThatCountsAnEditOfAnotherKey() {
        commitMerge();
        lookup(0, 3, "x");
        assertThat(broken()).isEmpty();
        String again = compared(reply(4, MERGE, MERGE, 1, 0, 0), DataFile.NONE);
        call("doctored", Step.WRITE, upload(MERGE, Map.of()), 200, again);
        assertThat(broken()).containsExactly(Promise.UPLOAD_COUNTS);
    }

    @Test
    void catchesAFileThatDropsAnEarlierMerge() {
        commitMerge();
        long rows = MERGE.digest().rows();
        String kept =
                reply(4, DataFile.NONE, MERGE, 1, 0, 0).replace("'kept_merged_rows':0", "'kept_merged_rows':" + rows);
        call("honest", Step.WRITE, EMPTY_FILE, 200, kept);
        assertThat(broken()).isEmpty();
        String dropped = reply(5, DataFile.NONE, MERGE, 1, 0, 0)
                .replace("'overwritten_merged_rows':0", "'overwritten_merged_rows':" + rows);
        call("doctored", Step.WRITE, EMPTY_FILE, 200, dropped);
        assertThat(broken()).containsExactly(Promise.UPLOAD_COUNTS);
    }

    @Test
    void catchesAMergeThatGivesWayToAnEarlierOne() {
        commitMerge();
        String again = compared(reply(4, MERGE, MERGE, 0, 0, 0), DataFile.NONE)
                .replace(
                        "'superseded_rows':0",
                        "'superseded_rows':" + MERGE.namedKeys().size());
        call("doctored", Step.WRITE, upload(MERGE, Map.of()), 200, again);
        assertThat(broken()).containsExactly(Promise.UPLOAD_COUNTS);
    }

    @Test
    void catchesAnUndoThatIsRefusedOnlyBecauseMergesOverlapped() {
        commitMerge();
        Upload empty = upload(DataFile.NONE.asMerge(), Map.of());
        String overlapping =
                compared(reply(4, MERGE, MERGE, 0, 0, 0), DataFile.NONE).replace("'base':3", "'base':2");
        Call first = (Call) record.getLast();
        record.add(new Call(
                "table",
                "overlapping",
                Step.WRITE,
                "serve-1",
                first.startMicros(),
                first.endMicros(),
                0,
                empty,
                Json.MAPPER.createObjectNode()));
        call("overlapping", Step.WRITE, empty, 200, overlapping);
        assertThat(broken()).isEmpty();
        call("doctored", Step.WRITE, new Request.Undo("merge", 3), 409, error("conflict"));
        assertThat(broken()).containsExactly(Promise.REFUSALS);
    }

    @Test
    void catchesAWrongCountOfADifference() {
        String reply = compared(reply(3, CLASHING, DataFile.NONE, 1, 1, 0), CLASHING);
        call("honest", Step.WRITE, upload(CLASHING, Map.of()), 200, reply);
        assertThat(broken()).isEmpty();
        String again = compared(reply(4, CLASHING, CLASHING, 1, 1, 0), CLASHING);
        call("doctored", Step.WRITE, upload(CLASHING, Map.of()), 200, again);
        assertThat(broken()).containsExactly(Promise.UPLOAD_COUNTS);
    }

    private void commitMerge() {
        call(
                "merge",
                Step.WRITE,
                upload(MERGE, Map.of()),
                200,
                compared(reply(3, MERGE, DataFile.NONE, 0, 0, 0), MERGE));
    }

    private static String compared(String reply, DataFile added) {
        return reply.replace("}", ",'added':" + added.digest().rows() + ",'changed':0,'removed':0}");
    }

    private static Upload upload(DataFile file, Map<String, String> options) {
        return new Upload(file, Options.NONE, false, false, Intent.COMMIT, options);
    }

    private static String reply(
            long version, DataFile file, DataFile previous, int kept, int clashes, int overwritten) {
        return "{'version':%d,'base':%d,'rows':%d,'previous_rows':%d,'rebased_edits':0,'kept_edits':%d,'clashes':%d,'settled_edits':0,'kept_merged_rows':0,'overwritten_merged_rows':0,'superseded_rows':0,'overwritten_edits':%d}"
                .formatted(
                        version,
                        version - 1,
                        file.digest().rows(),
                        previous.digest().rows(),
                        kept,
                        clashes,
                        overwritten);
    }
}
