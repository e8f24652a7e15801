package almanac.format.rule;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The merges that have named a key whose edits an undo may bring back, so that those edits can meet them again.
 *
 * <pre>
 * the number of steps; for each its age, and 0 for a gap, 2 for a piece; or else 1, its terms, and whether a row follows
 * </pre>
 *
 * @param steps oldest first
 */
public record MergeLog(List<Step> steps) {
    static final MergeLog EMPTY = new MergeLog(List.of());

    private static final int GAP = 0;
    private static final int MERGE = 1;
    private static final int PIECE = 2;

    /** About what a step takes beside its row. */
    private static final int STEP_BYTES = 24;

    /** A series of like merges keeps so many at each end, since any one of them may be undone. */
    private static final int END_STEPS = 2;

    public sealed interface Step {
        long version();
    }

    /** Stands for merges up to that version which weren't logged, since the key had no edits or an earlier release saved them. */
    record Gap(long version) implements Step {}

    /** Stands for the merges after the step before, up to that version. They are stored apart, so that no log outgrows memory. */
    public record Piece(long version) implements Step {}

    /** @param cells as they are stored, or null if it removed the row. Nobody changes them */
    public record Merge(long version, Terms terms, byte @Nullable [] cells) implements Step {
        /** With empty cells for the columns that have been added since. */
        public @Nullable Row row(int cellCount) {
            return Row.decode(cells, cellCount);
        }

        private int bytes() {
            return STEP_BYTES + (cells == null ? 0 : cells.length);
        }

        /** Whether it was opened after that one, has its row, sender and options, and settles all that it would. */
        private boolean repeats(Step earlier) {
            return earlier instanceof Merge other
                    && terms.base() >= other.version
                    && terms.earlier() == other.terms.earlier()
                    && terms.sender() == other.terms.sender()
                    && terms.onClash() == other.terms.onClash()
                    && terms.nowMillis() - terms.settleMillis() >= other.terms.nowMillis() - other.terms.settleMillis()
                    && Arrays.equals(cells, other.cells);
        }
    }

    public boolean hasPieces() {
        return steps.stream().anyMatch(Piece.class::isInstance);
    }

    /** Those after a version, up to the first gap. */
    List<Step> unbrokenAfter(long version) {
        return after(version).steps.stream()
                .takeWhile(step -> !(step instanceof Gap))
                .toList();
    }

    MergeLog after(long version) {
        return new MergeLog(
                steps.stream().filter(step -> step.version() > version).toList());
    }

    /** With a gap for the last merge, if that is missing here and a later log doesn't begin with it. */
    MergeLog withGapFor(long mergedAt, MergeLog later) {
        boolean isMissing = mergedAt > (steps.isEmpty() ? 0 : steps.getLast().version());
        return isMissing && (later.steps.isEmpty() || later.steps.getFirst().version() > mergedAt)
                ? then(new MergeLog(List.of(new Gap(mergedAt))))
                : this;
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
        return new MergeLog(List.copyOf(all));
    }

    /**
     * With pieces of about so many bytes in place of its merges, unless they have fewer. The first and the last step stay, since
     * a neighbouring run may have logged the same merge.
     *
     * @param pieces is given the merges of each new piece
     */
    MergeLog cut(int pieceBytes, Consumer<MergeLog> pieces) {
        List<Step> inner = steps.size() > 2 ? steps.subList(1, steps.size() - 1) : List.of();
        if (inner.stream()
                        .mapToLong(step -> step instanceof Merge merge ? merge.bytes() : 0)
                        .sum()
                <= pieceBytes) {
            return this;
        }
        List<Step> left = new ArrayList<>(List.of(steps.getFirst()));
        for (int from = 0; from < inner.size(); ) {
            int to = from;
            for (long bytes = 0;
                    bytes < pieceBytes && to < inner.size() && inner.get(to) instanceof Merge merge;
                    to++) {
                bytes += merge.bytes();
            }
            if (to == from) {
                left.add(inner.get(from++));
            } else {
                pieces.accept(new MergeLog(inner.subList(from, to)));
                left.add(new Piece(inner.get(to - 1).version()));
                from = to;
            }
        }
        left.add(steps.getLast());
        return new MergeLog(List.copyOf(left));
    }

    void encode(Encoder out, long newest) {
        out.list(steps, (step, to) -> {
            to.number(newest - step.version())
                    .number(step instanceof Merge ? MERGE : step instanceof Piece ? PIECE : GAP);
            if (step instanceof Merge merge) {
                merge.terms.encode(to);
                to.flag(merge.cells != null);
                if (merge.cells != null) {
                    to.bytes(merge.cells);
                }
            }
        });
    }

    static MergeLog decode(Decoder in, long newest, boolean hasSenders) {
        return new MergeLog(in.list(from -> {
            long version = newest - from.number();
            return switch (from.count()) {
                case MERGE -> new Merge(version, Terms.decode(from, hasSenders), from.flag() ? from.bytes() : null);
                case PIECE -> new Piece(version);
                default -> new Gap(version);
            };
        }));
    }

    private static boolean endsInLongSeries(List<Step> all) {
        return all.size() > 2 * END_STEPS
                && IntStream.range(all.size() - 2 * END_STEPS, all.size())
                        .allMatch(index -> all.get(index) instanceof Merge merge && merge.repeats(all.get(index - 1)));
    }
}
