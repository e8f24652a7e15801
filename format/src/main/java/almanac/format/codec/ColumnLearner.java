package almanac.format.codec;

import almanac.format.bytes.Buffer;
import almanac.format.bytes.Words;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Chooses the {@link Column} that packs a sample best, by trying each. */
final class ColumnLearner {
    /** What a cell in the tail is charged beyond its bytes, since it takes several times as long to pack and to read. */
    private static final int TAIL_PENALTY_BITS = 16;

    /** The same for a cell in the head, which takes several times as long as a {@link Blank} one. */
    private static final int HEAD_PENALTY_BITS = 3;

    /** Symbols seldom leave less of a text than one part in so many. They aren't learnt where even that would lose. */
    private static final int BEST_TEXT_RATIO = 4;

    /** Less text than this doesn't pay for a table of symbols. */
    private static final int LEAST_TEXT_BYTES = 2 << 10;

    private static final int MAX_DICTIONARY_BYTES = 64 << 10;

    /** A row's key, and its cell of the column. */
    record Example(byte[] key, byte[] cell) {}

    /** A form, and the cells that it leaves to the tails. */
    private record Trial(Form form, List<byte[]> misfits, long misfitBytes) {}

    private final List<byte[]> cells;
    private final Chunk sample;

    /** The examples are of distinct rows, in no order. */
    ColumnLearner(List<Example> examples) {
        cells = examples.stream().map(Example::cell).toList();
        Buffer text = new Buffer(0);
        int[] bounds = new int[4 * examples.size()];
        int at = 0;
        for (Example example : examples) {
            for (byte[] field : List.of(example.key(), example.cell())) {
                System.arraycopy(field, 0, text.reach(text.size + field.length), text.size, field.length);
                bounds[at++] = text.size;
                text.size += field.length;
                bounds[at++] = text.size;
            }
        }
        sample = new Chunk(text.reach(text.size + Chunk.SLACK_BYTES), bounds, 2, examples.size());
    }

    /** Whether that form holds nearly all of the sample, in well under its bytes. */
    boolean isFittedBy(Form form) {
        return attempt(form).misfits().size() <= cells.size() / 64
                && (long) form.bits() * cells.size()
                        < Byte.SIZE * attempt(Dictionary.EMPTY).misfitBytes() * 3 / 4;
    }

    /** What the sample takes in that column. */
    long packedBytes(Column column) {
        return (long) column.form().bits() * cells.size() / Byte.SIZE + tailBytes(column);
    }

    Column best(boolean isKey) {
        List<Form> forms = new ArrayList<>();
        Pattern pattern = PatternLearner.learn(cells);
        if (pattern != null) {
            forms.add(pattern);
        }
        if (!isKey) {
            forms.add(new Blank());
            forms.add(new SameAsKey());
            forms.addAll(dictionaries());
        }
        forms.add(Dictionary.EMPTY);
        List<Trial> trials = forms.stream().map(this::attempt).toList();
        Trial hoped = cheapest(trials, 1.0 / BEST_TEXT_RATIO);
        Column column = withSymbols(hoped);
        Trial chosen = cheapest(trials, textShare(column, hoped));
        return chosen.form().equals(hoped.form()) ? column : withSymbols(chosen);
    }

    /** For each width of code, that of the commonest cells. One that came only once says nothing of the other rows.
     * They are sorted, so that files with the same cells get the same codec, and can be compared as bytes. */
    private List<Dictionary> dictionaries() {
        Map<ByteBuffer, Integer> counts = new LinkedHashMap<>();
        cells.forEach(cell -> counts.merge(ByteBuffer.wrap(cell), 1, Integer::sum));
        List<byte[]> common = counts.entrySet().stream()
                .filter(entry -> entry.getValue() > 1 && entry.getKey().capacity() <= Dictionary.MAX_CELL_BYTES)
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .map(entry -> entry.getKey().array())
                .toList();
        int most = 0;
        for (int bytes = 0; most < common.size() && bytes < MAX_DICTIONARY_BYTES; most++) {
            bytes += 1 + common.get(most).length;
        }
        List<Dictionary> each = new ArrayList<>();
        for (int bits = 1; bits <= Math.min(Words.width(most), Dictionary.MAX_CODE_BITS); bits++) {
            each.add(new Dictionary(common.stream()
                    .limit(Math.min(most, (1 << bits) - 1))
                    .sorted(Arrays::compareUnsigned)
                    .toList()));
        }
        return each;
    }

    private Trial attempt(Form form) {
        List<byte[]> misfits = new ArrayList<>();
        forEachBatch(form, batch -> {
            for (int row = 0; row < batch.rows; row++) {
                if (batch.codes[row] == 0) {
                    misfits.add(cells.get(batch.firstRow + row));
                }
            }
        });
        return new Trial(
                form, misfits, misfits.stream().mapToLong(cell -> cell.length).sum());
    }

    /** If tails keep that share of their cells' bytes. */
    private Trial cheapest(List<Trial> trials, double textShare) {
        return trials.stream()
                .min(Comparator.comparingDouble(trial -> (double) chargedBits(trial.form()) * cells.size()
                        + trial.misfits().size() * (Byte.SIZE + TAIL_PENALTY_BITS)
                        + trial.misfitBytes() * Byte.SIZE * textShare))
                .orElseThrow();
    }

    private static int chargedBits(Form form) {
        return form.bits() + (form instanceof Blank ? 0 : HEAD_PENALTY_BITS);
    }

    /** Without symbols, unless they save a quarter: coding a byte takes longer than sending it. */
    private Column withSymbols(Trial trial) {
        if (trial.misfitBytes() >= LEAST_TEXT_BYTES) {
            Column column = new Column(trial.form(), SymbolLearner.learn(trial.misfits()));
            if (textShare(column, trial) < 0.75) {
                return column;
            }
        }
        return new Column(trial.form(), Symbols.NONE);
    }

    private double textShare(Column column, Trial trial) {
        return (tailBytes(column) - trial.misfits().size() + 1.0) / (trial.misfitBytes() + 1);
    }

    private long tailBytes(Column column) {
        Tails tails = new Tails();
        long[] packed = {0};
        forEachBatch(column.form(), batch -> {
            tails.clear();
            packed[0] += tails.add(batch, column.symbols());
        });
        return packed[0];
    }

    private void forEachBatch(Form form, Consumer<Batch> packed) {
        Batch batch = new Batch(sample, new Codec(List.of(new Column(form, Symbols.NONE))));
        for (int first = 0; first < sample.rows(); first += batch.rows) {
            batch.moveTo(first);
            batch.take(1);
            form.pack(batch, 0);
            packed.accept(batch);
        }
    }
}
