package almanac.engine.port;

import java.util.ArrayList;
import java.util.List;

/**
 * The lines on which rows start, counted from row 0. Most rows take one line, so only those that don't follow on the next
 * are listed, and only so many.
 *
 * @param rows how many rows from the first on have known lines
 */
public record LineNumbers(List<Jump> jumps, long rows) {
    public static final LineNumbers NONE = new LineNumbers(List.of(), 0);

    public record Jump(long row, long line) {}

    /** 0 if it isn't known. */
    public long lineOf(long row) {
        long line = 0;
        for (int index = 0;
                row < rows && index < jumps.size() && jumps.get(index).row() <= row;
                index++) {
            line = jumps.get(index).line() + row - jumps.get(index).row();
        }
        return line;
    }

    public LineNumbers plusLines(long lines) {
        return new LineNumbers(
                jumps.stream()
                        .map(jump -> new Jump(jump.row(), jump.line() + lines))
                        .toList(),
                rows);
    }

    /** With the rows that come after the first {@code rowsBefore}, as far as {@code maxJumps} go. */
    public LineNumbers then(long rowsBefore, LineNumbers next, int maxJumps) {
        if (rows < rowsBefore) {
            return this;
        }
        List<Jump> all = new ArrayList<>(jumps);
        for (Jump jump : next.jumps) {
            Jump moved = new Jump(rowsBefore + jump.row(), jump.line());
            if (all.isEmpty()
                    || moved.line() - moved.row()
                            != all.getLast().line() - all.getLast().row()) {
                if (all.size() == maxJumps) {
                    return new LineNumbers(all, moved.row());
                }
                all.add(moved);
            }
        }
        return new LineNumbers(all, rowsBefore + next.rows);
    }
}
