package almanac.bench;

import static almanac.bench.Dataset.HOT;
import static almanac.bench.KeyHistory.WHOLE_ROW;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Plants each kind of wrong answer, beside the right one. */
class CheckerTest {
    private static final int KEY = 500;
    private static final long EDITED = Row.of(12345, false);

    private final Dataset dataset = new Dataset(1, "test", new Dataset.Shape(1, 1, 1, 1000, RowText.NARROW, 0));
    private final List<String> kept = new ArrayList<>();
    private final Model model = new Model(dataset, List.of("serve-1", "serve-2"), new Findings(kept::add));
    private final TableModel table = model.table(HOT);
    private final Checker checker = new Checker(model);
    private final long oldRow = dataset.fileRow(HOT, KEY, 0);
    private final long newRow = dataset.fileRow(HOT, KEY, 1);

    @BeforeEach
    void uploadTheFirstFile() {
        assertThat(newRow).isNotEqualTo(oldRow);
        table.uploadOpened();
        table.uploadCommitted(0, 1);
    }

    @Test
    void nilOfAnMgetMustBeRightAtSomeVersionSinceTheLastSeen() {
        put(Row.ABSENT, 2);
        put(EDITED, 3);
        answer(0, 0, 1, oldRow);
        assertThat(violationsAfterNil()).isZero();
        answer(0, 0, 3, EDITED);
        assertThat(violationsAfterNil()).isOne();
    }

    @Test
    void nilOfAnMgetWaitsForTheEditInFlight() {
        answer(0, 0, 1, oldRow);
        table.editSent(KEY);
        assertThat(violationsAfterNil()).isZero();
        table.editCommitted(KEY, EDITED, KeyHistory.WHOLE_ROW, 2, 0);
        catchUp();
        assertThat(model.findings.violations()).isOne();
    }

    @Test
    void aLostEditIsCaught() {
        put(EDITED, 2);
        assertThat(violationsAfter(1, oldRow)).isZero();
        assertThat(violationsAfter(2, EDITED)).isZero();
        assertThat(violationsAfter(2, oldRow)).isOne();
    }

    @Test
    void anEditShownBeforeItsVersionIsCaught() {
        put(EDITED, 2);
        assertThat(violationsAfter(1, EDITED)).isOne();
    }

    @Test
    void aRacingDeleteThatTheUploadErasedIsCaught() {
        table.uploadOpened();
        put(Row.ABSENT, 2);
        table.uploadCommitted(1, 3);
        assertThat(violationsAfter(3, Row.ABSENT)).isZero();
        assertThat(violationsAfter(3, newRow)).isOne();
    }

    @Test
    void theOldFileUnderTheNewVersionIsCaughtOnceTheUploadIsAcknowledged() {
        table.uploadOpened();
        assertThat(violationsAfter(2, newRow)).isZero();
        assertThat(violationsAfter(2, oldRow)).isZero();
        table.uploadCommitted(1, 2);
        catchUp();
        assertThat(model.findings.violations()).isOne();
    }

    @Test
    void anAnswerWaitsForAnEditThatSharesAnAcknowledgedVersion() {
        table.editSent(KEY);
        table.editSent(KEY + 1);
        table.editCommitted(KEY + 1, EDITED, WHOLE_ROW, 2, 0);
        assertThat(violationsAfter(2, EDITED)).isZero();
        assertThat(violationsAfter(2, oldRow)).isZero();
        table.editCommitted(KEY, EDITED, WHOLE_ROW, 2, 0);
        catchUp();
        assertThat(kept).singleElement().asString().contains("gave " + Row.describe(oldRow));
    }

    @Test
    void aVersionThatWasNeverAcknowledgedIsCaughtAtTheEnd() {
        assertThat(violationsAfter(2, oldRow)).isZero();
        model.checkVersions(HOT);
        assertThat(model.findings.violations()).isOne();
    }

    @Test
    void aWriteThatCommittedTwiceIsCaughtByTheGapItLeaves() {
        put(EDITED, 3);
        model.checkVersions(HOT);
        assertThat(model.findings.violations()).isOne();
    }

    @Test
    void oneCopyMayTrailAnotherButNeverItself() {
        put(EDITED, 2);
        answer(0, 0, 2, EDITED);
        answer(1, 0, 1, oldRow);
        assertThat(model.findings.violations()).isZero();
        answer(0, 0, 1, oldRow);
        assertThat(model.findings.violations()).isOne();
    }

    @Test
    void anAnswerBelowItsTokenIsCaught() {
        put(EDITED, 2);
        answer(0, 2, 1, oldRow);
        assertThat(model.findings.violations()).isOne();
    }

    @Test
    void aPatchThatFindsNoRowWhereThereIsOneIsCaught() {
        table.editSent(KEY);
        table.editRefused(KEY, true);
        assertThat(model.findings.violations()).isOne();
    }

    @Test
    void aPatchMayFindNoRowBetweenTwoUploadsThatBothOvertakeItsReply() {
        int onlyInTheFirstFile = 0;
        table.editSent(onlyInTheFirstFile);
        table.editSent(KEY);
        for (int version = 2; version <= 3; version++) {
            table.uploadOpened();
            table.uploadCommitted(version - 1, version);
        }
        table.editRefused(onlyInTheFirstFile, true);
        assertThat(kept).isEmpty();
        table.editRefused(KEY, true);
        assertThat(kept).hasSize(1);
    }

    @Test
    void everyWrongAnswerIsKeptHoweverManyRequestsWentUnansweredBefore() {
        put(EDITED, 2);
        for (int i = 0; i < 50; i++) {
            model.findings.add(Findings.Kind.UNANSWERED, () -> "an edit got 429");
        }
        for (int i = 0; i < 38; i++) {
            answer(0, 0, 2, oldRow);
        }
        assertThat(model.findings.violations()).isEqualTo(38);
        assertThat(model.findings.examples(Findings.Kind.WRONG)).isNotEmpty();
        assertThat(kept)
                .hasSize(88)
                .filteredOn(line -> line.startsWith("WRONG "))
                .hasSize(38);
    }

    @Test
    void anAbandonedEditExplainsOneVersionAndNoMore() {
        table.editSent(KEY + 1);
        table.editAbandoned(KEY + 1);
        put(EDITED, 3);
        model.checkVersions(HOT);
        assertThat(kept).isEmpty();
        put(EDITED, 5);
        model.checkVersions(HOT);
        assertThat(kept).singleElement().asString().contains("no write has version 4");
    }

    @Test
    void anAbandonedEditExplainsNoVersionFromBeforeItWasSent() {
        put(EDITED, 3);
        table.editSent(KEY + 1);
        table.editAbandoned(KEY + 1);
        model.checkVersions(HOT);
        assertThat(model.findings.violations()).isOne();
    }

    @Test
    void anAbandonedEditHoldsUpTheCheckOfNoOtherKey() {
        table.editSent(KEY + 1);
        table.editSent(KEY);
        checker.check(new Lookup(HOT, 0, new int[] {KEY + 1}, 0, 0, _ -> {}), 2, new long[] {EDITED});
        answer(0, 0, 2, oldRow);
        table.editAbandoned(KEY + 1);
        table.editCommitted(KEY, EDITED, WHOLE_ROW, 2, 0);
        catchUp();
        assertThat(model.findings.violations()).isOne();
        assertThat(model.findings.uncheckedKeys()).isOne();
    }

    @Test
    void answersDoNotPileUpBehindOneLateAcknowledgement() {
        table.editSent(KEY + 1);
        table.editSent(KEY);
        checker.check(new Lookup(HOT, 0, new int[] {KEY + 1}, 0, 0, _ -> {}), 2, new long[] {Row.ABSENT});
        for (int i = 0; i < Checker.SWEEP_EVERY; i++) {
            answer(0, 0, 2, i == 7 ? oldRow : EDITED);
        }
        table.editCommitted(KEY, EDITED, WHOLE_ROW, 2, 0);
        catchUp();
        assertThat(kept).hasSize(1);
        table.editCommitted(KEY + 1, EDITED, WHOLE_ROW, 2, 0);
        catchUp();
        assertThat(kept).hasSize(2);
    }

    @Test
    void denyingATableThatWasAnsweredFromIsWrongAndARefusalIsNot() {
        Lookup lookup = new Lookup(HOT, 0, new int[] {KEY}, 0, 1, _ -> {});
        checker.checkError(lookup, "unavailable");
        assertThat(kept).isEmpty();
        checker.checkError(lookup, "table_not_found");
        assertThat(model.findings.violations()).isOne();
    }

    private void catchUp() {
        while (checker.catchUp()) {}
    }

    private void put(long row, long version) {
        assertThat(table.editSent(KEY)).isTrue();
        table.editCommitted(KEY, row, WHOLE_ROW, version, 0);
    }

    private long violationsAfter(long version, long row) {
        answer(0, 0, version, row);
        catchUp();
        return model.findings.violations();
    }

    private long violationsAfterNil() {
        checker.checkLabelled(
                new Lookup(HOT, 0, new int[] {KEY}, 0, model.seenVersion(HOT, 0), _ -> {}), 0, Row.ABSENT);
        catchUp();
        return model.findings.violations();
    }

    private void answer(int copy, long minVersion, long version, long row) {
        Lookup lookup = new Lookup(HOT, copy, new int[] {KEY}, minVersion, model.seenVersion(HOT, copy), _ -> {});
        checker.check(lookup, version, new long[] {row});
    }
}
