package almanac.cli.bench;

import static almanac.cli.bench.Dataset.HOT;
import static almanac.cli.bench.KeyHistory.WHOLE_ROW;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The model works backward from a version. This plays the same writes forward, and keeps every version whole. */
class TableModelTest {
    private static final int ROWS = 200;
    private static final int KEYS = ROWS + 4;

    private record RacingEdit(int key, long row, long mask, long rowAfter) {}

    private final Dataset dataset = new Dataset(7, "test", new Dataset.Shape(1, 1, 1, ROWS, 1, 0));
    private final Findings findings = new Findings();
    private final TableModel model = new TableModel(dataset, HOT, findings);
    private final List<long[]> versions = new ArrayList<>();
    private final List<RacingEdit> racing = new ArrayList<>();
    private int file;
    private int base = -1;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void knowsEveryRecentVersionAndIsNeverWrongAboutAnOlderOne(long seed) {
        int steps = 3000;
        int stepsPerSecond = 10;
        play(new SplittableRandom(seed), steps, stepsPerSecond);

        int firstRecent = versions.size() - TableModel.MEMORY_SECONDS * stepsPerSecond / 2;
        for (int version = 1; version < versions.size(); version++) {
            for (int key = 0; key < KEYS; key++) {
                long expected = model.expected(key, version);
                if (expected != versions.get(version)[key]) {
                    assertThat(expected).as("key %d at %d", key, version).isEqualTo(TableModel.FORGOTTEN);
                    assertThat(version).isLessThan(firstRecent);
                }
            }
        }
        assertThat(findings.examples()).isEmpty();
    }

    @Test
    void forgetsOverwrittenEdits() {
        play(new SplittableRandom(4), 30_000, 1);
        assertThat(model.size()).isLessThan(10L * KEYS);
    }

    private void play(SplittableRandom random, int steps, int stepsPerSecond) {
        long[] first = new long[KEYS];
        Arrays.setAll(first, key -> dataset.fileRow(HOT, key, 0));
        versions.addAll(List.of(new long[0], first));
        model.uploadOpened();
        model.uploadCommitted(0, 1);
        for (int step = 0; step < steps; step++) {
            if (random.nextInt(40) > 0) {
                edit(random, step / stepsPerSecond);
            } else if (base < 0) {
                model.uploadOpened();
                base = versions.size() - 1;
                racing.clear();
            } else {
                commitUpload();
            }
        }
    }

    /** Half fall on the rows that come and go with the files. */
    private void edit(SplittableRandom random, int second) {
        int key = random.nextBoolean() ? random.nextInt(KEYS) : (ROWS + random.nextInt(6)) % KEYS;
        long[] rows = versions.getLast().clone();
        int kind = random.nextInt(5);
        long row = kind == 0 ? Row.ABSENT : Row.of(random.nextLong(), true);
        long mask = kind < 2 || rows[key] == Row.ABSENT ? WHOLE_ROW : kind == 2 ? Row.PRICE : Row.TEAM;
        assertThat(model.editSent(key)).isTrue();
        assertThat(model.seemsPresent(key)).isEqualTo(rows[key] != Row.ABSENT);
        rows[key] = Row.with(rows[key], mask, row);
        racing.add(new RacingEdit(key, row, mask, rows[key]));
        versions.add(rows);
        model.editCommitted(key, row, mask, versions.size() - 1, second);
    }

    private void commitUpload() {
        long[] rows = versions.get(base).clone();
        for (int key = 0; key < KEYS; key++) {
            long oldRow = dataset.fileRow(HOT, key, file);
            long newRow = dataset.fileRow(HOT, key, 1 - file);
            if (oldRow >= 0 && newRow >= 0 && rows[key] >= 0) {
                for (long column : new long[] {Row.PRICE, Row.TEAM, Row.NOTES}) {
                    if ((oldRow & column) != (newRow & column)) {
                        rows[key] = Row.with(rows[key], column, newRow);
                    }
                }
            } else if (oldRow != newRow) {
                rows[key] = newRow;
            }
        }
        for (RacingEdit edit : racing) {
            long under = rows[edit.key()];
            rows[edit.key()] = under == Row.ABSENT ? edit.rowAfter() : Row.with(under, edit.mask(), edit.row());
        }
        versions.add(rows);
        model.uploadCommitted(base, versions.size() - 1);
        file = 1 - file;
        base = -1;
    }
}
