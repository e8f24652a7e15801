package almanac.format.rule;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.format.cells.Columns;
import almanac.format.cells.Row;
import almanac.format.cells.Schema;
import almanac.format.keyed.Entry;
import almanac.format.keyed.FileSet;
import almanac.format.keyed.Layer;
import almanac.format.keyed.Run;
import almanac.format.keyed.Value;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The file had 12, version 2 patched it to 9, and version 3 is undone. */
class ReplayTest {
    private static final long UNDONE = 3;
    private static final String WIDE = "x".repeat(200_000);
    private static final byte[] SETTLED_BY_OLD_MERGE = {0, 0, 1, 1, 1 << 3 | 2 | 4, 2, 0};

    private final Map<Long, Value> pieces = new HashMap<>();
    private Trace trace = Trace.NONE;
    private long version = UNDONE;

    @Test
    void seriesOfLikeMergesTakesNoMoreRoomAsItGrows() {
        for (int merge = 0; merge < 1000; merge++) {
            merge("13", "", merge == 0);
        }

        assertThat(trace.log().steps()).hasSize(4);
        assertThat(priceAfterUndo("13")).isEqualTo("9");
    }

    @Test
    void longLogStaysSmallAndLosesNoEditThatItsMergesClashedWith() {
        for (int merge = 0; merge < 30; merge++) {
            merge("13", WIDE + merge, merge == 0);
        }

        assertThat(trace.encode().bytes()).hasSizeLessThan(7 * WIDE.length());
        assertThat(priceAfterUndo("13")).isEqualTo("9");
    }

    @Test
    void editThatMergesTookOverInAPieceStaysSettled() {
        for (int merge = 0; merge < 30; merge++) {
            merge(merge < 10 ? "12" : merge == 10 ? "9" : "13", WIDE + merge, merge == 11);
        }

        assertThat(priceAfterUndo("13")).isEqualTo("13");
    }

    @Test
    void oneOddMergeInAPieceCostsNoEdit() {
        for (int merge = 0; merge < 30; merge++) {
            merge(merge == 10 ? "9" : "13", WIDE + merge, merge == 11);
        }

        assertThat(priceAfterUndo("13")).isEqualTo("9");
    }

    @Test
    void editWhoseAgreementReachesIntoAPieceComesBack() {
        for (int merge = 0; merge < 30; merge++) {
            merge(merge <= 10 ? "9" : "12", WIDE + merge, merge == 10);
        }

        assertThat(priceAfterUndo("12")).isEqualTo("9");
    }

    @Test
    void editThatTheMergesInAPieceWouldOnlyHaveClashedWithComesBack() {
        for (int merge = 0; merge < 30; merge++) {
            merge(merge < 10 ? "12" : "13", WIDE + merge, merge == 10);
        }

        assertThat(priceAfterUndo("13")).isEqualTo("9");
    }

    @Test
    void editThatAMergeOfAnEarlierReleaseSettledStaysSo() {
        trace = stored(new Value(Layer.Kind.INSERTS, SETTLED_BY_OLD_MERGE), ++version);
        merge("14", "", false);

        assertThat(priceAfterUndo("14")).isEqualTo("14");
    }

    @Test
    void editWhoseAgreementReachesIntoAGapComesBack() {
        merge("9", "", false);
        trace = trace.then(stored(new Value(Layer.Kind.INSERTS, SETTLED_BY_OLD_MERGE), ++version));

        assertThat(priceAfterUndo("12")).isEqualTo("9");
    }

    /** The undone file had 9, and the only merge, of version 4, has 13. */
    @Test
    void undoIsUnsureOfAnEditOnlyIfItMetAMergeOfAnEarlierRelease() {
        merge("13", "", true);
        assertThat(replayed(null).isUnsure()).isFalse();

        trace = stored(new Value(Layer.Kind.INSERTS, SETTLED_BY_OLD_MERGE), version);
        assertThat(replayed(null).isUnsure()).isTrue();
    }

    private void merge(String price, String note, boolean settles) {
        List<Trace.Ended> ended =
                settles ? List.of(new Trace.Ended(0, 2, Long.MAX_VALUE, false, true, true)) : List.of();
        Value own = Trace.ofMerge(terms(version), Row.of(List.of(price, note)).encode(), ended);
        version++;
        trace = stored(
                trace.then(stored(own, version))
                        .cut(256 << 10, piece -> pieces.put(piece.mergedAt(), piece.encode()))
                        .encode(),
                version);
    }

    private String priceAfterUndo(String lastPrice) {
        Row last = Row.of(List.of(lastPrice, ""));
        return replayed(last).result().entry().entry(2, last).over(last).texts().getFirst();
    }

    private Replay.OfKey replayed(Row merged) {
        Entry patched = Entry.clear(0, 2).patch(2, Map.of(0, "9".getBytes(UTF_8)));
        Columns columns = Columns.of(new Schema(List.of("id", "price", "note"), 0));
        Replay.OfKey replay = new Replay(columns, Presumptions.NONE, terms(UNDONE), columns, _ -> List.of())
                .begin(
                        new Replay.State(patched.encode(), null, Row.of(List.of("12", ""))),
                        new Replay.Present(Entry.clear(0, 2), null, Presumptions.NONE, trace, merged));
        while (replay.awaited() != null) {
            replay.take(stored(pieces.get(replay.awaited().version()), version));
        }
        return replay;
    }

    private static Terms terms(long base) {
        return new Terms(base, Terms.Earlier.STAND, Terms.OnClash.EDIT, 1_000_000 + base % 3, 10 * base, 1);
    }

    private static Trace stored(Value value, long newest) {
        return Trace.decode(value, new Run(FileSet.EMPTY, FileSet.EMPTY, newest));
    }
}
