package almanac.format.rule;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The merges that have named a key whose edits an undo may bring back, so that those edits can meet them again.
 *
 * <pre>
 * the number of steps; for each its age, and 0 for a gap; or else 1, its terms, and whether a row follows
 * </pre>
 *
 * @param steps oldest first
 */
public record MergeLog(List<Step> steps) {
    static final MergeLog EMPTY = new MergeLog(List.of());

    /** A long log keeps so much at each of its ends. */
    private static final int END_BYTES = 512 << 10;

    /** About what a step takes beside its row. */
    private static final int STEP_BYTES = 24;

    /** A series of like merges keeps so many at each end, since any one of them may be undone. */
    private static final int END_STEPS = 2;

    public sealed interface Step {
        long version();
    }

    /** Stands for merges up to that version which aren't listed. */
    record Gap(long version) implements Step {}

    /** @param cells as they are stored, or null if it removed the row. Nobody changes them */
    public record Merge(long version, Terms terms, byte @Nullable [] cells) implements Step {
        /** With empty cells for the columns that have been added since. */
        public @Nullable Row row(int cellCount) {
            return cells == null ? null : Row.decode(Arrays.copyOf(cells, cells.length + cellCount), cellCount);
        }

        /** Whether it was opened after that one, has its row and options, and settles all that it would. */
        private boolean repeats(Step earlier) {
            return earlier instanceof Merge other
                    && terms.base() >= other.version
                    && terms.earlier() == other.terms.earlier()
                    && terms.onClash() == other.terms.onClash()
                    && terms.nowMillis() - terms.settleMillis() >= other.terms.nowMillis() - other.terms.settleMillis()
                    && Arrays.equals(cells, other.cells);
        }
    }

    /** Those after a version, up to the first gap. */
    public List<Merge> unbrokenAfter(long version) {
        return after(version).steps.stream()
                .takeWhile(Merge.class::isInstance)
                .map(Merge.class::cast)
                .toList();
    }

    MergeLog after(long version) {
        return new MergeLog(
                steps.stream().filter(step -> step.version() > version).toList());
    }

    /** Each round of a merge may have logged it. */
    MergeLog then(MergeLog later) {
        if (steps.isEmpty() || later.steps.isEmpty()) {
            return steps.isEmpty() ? later : this;
        }
        List<Step> all = new ArrayList<>(steps);
        for (Step step : later.steps) {
            if (all.getLast().version() == step.version() || (all.getLast() instanceof Gap && step instanceof Gap)) {
                all.removeLast();
            }
            all.add(step);
            if (endsInLongSeries(all)) {
                all.remove(all.size() - END_STEPS - 1);
            }
        }
        int from = fitting(all);
        int to = all.size() - fitting(all.reversed());
        if (from < to) {
            Gap gap = new Gap(all.get(to - 1).version());
            all.subList(from, to).clear();
            all.add(from, gap);
        }
        return new MergeLog(List.copyOf(all));
    }

    void encode(Encoder out, long newest) {
        out.list(steps, (step, to) -> {
            to.number(newest - step.version()).flag(step instanceof Merge);
            if (step instanceof Merge merge) {
                merge.terms.encode(to);
                to.flag(merge.cells != null);
                if (merge.cells != null) {
                    to.bytes(merge.cells);
                }
            }
        });
    }

    static MergeLog decode(Decoder in, long newest) {
        return new MergeLog(in.list(from -> {
            long version = newest - from.number();
            return from.flag()
                    ? new Merge(version, Terms.decode(from), from.flag() ? from.bytes() : null)
                    : new Gap(version);
        }));
    }

    private static boolean endsInLongSeries(List<Step> all) {
        return all.size() > 2 * END_STEPS
                && IntStream.range(all.size() - 2 * END_STEPS, all.size())
                        .allMatch(index -> all.get(index) instanceof Merge merge && merge.repeats(all.get(index - 1)));
    }

    /** How many of the first steps are kept. */
    private static int fitting(List<Step> all) {
        int count = 0;
        for (long bytes = 0; count < all.size() && (bytes < END_BYTES || count < END_STEPS); count++) {
            bytes += STEP_BYTES
                    + (all.get(count) instanceof Merge merge && merge.cells != null ? merge.cells.length : 0);
        }
        return count;
    }
}
