package almanac.engine.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.CellCheck;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limits;
import almanac.engine.core.Problem;
import almanac.engine.protocol.Edit;
import almanac.format.cells.Columns;
import almanac.format.cells.KeyKind;
import almanac.format.cells.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks an edit against a table's columns and key, and gives the cells that it writes. */
final class EditedRow {
    private EditedRow() {}

    /** By their positions in a stored row. Throws the edit's refusal, if there is one. */
    static Map<Integer, byte[]> cellsOf(Edit edit, Columns columns) {
        Schema schema = columns.schema();
        Map<Integer, byte[]> cells = new HashMap<>();
        edit.row().forEach((name, value) -> {
            int column = Schema.indexOf(schema.columns(), name);
            if (column < 0) {
                throw ErrorCode.UNKNOWN_COLUMN.because("The table has no column " + Problem.quote(name)
                        + ". Its columns are " + Problem.quote(schema.columns())
                        + ". Add the column first.");
            }
            if (column == schema.keyIndex()) {
                if (!value.equals(edit.key())) {
                    throw otherKey(name);
                }
            } else if (cells.put(columns.storedCellOf(column), value.getBytes(UTF_8)) != null) {
                throw ErrorCode.INVALID_REQUEST.because("The row names column " + Problem.quote(name) + " twice.");
            }
        });
        if (schema.kind() != null) {
            spellKey(edit, columns, schema.kind(), cells);
        }
        return cells;
    }

    /** Throws unless all cells of a put, or a patch's own, pass the table's rules. */
    static void check(Edit edit, Map<Integer, byte[]> cells, Columns columns, List<CellCheck> checks) {
        for (CellCheck check : checks) {
            boolean isKey = check.column == columns.schema().keyIndex();
            byte[] cell = isKey ? null : cells.get(columns.storedCellOf(check.column));
            if (cell != null) {
                check.require(edit.key(), cell);
            } else if (edit.op() == Edit.Op.PUT) {
                check.require(edit.key(), isKey ? edit.key().getBytes(UTF_8) : new byte[0]);
            }
        }
    }

    /** A put spells the key as its row does, or else as it was addressed. An exact key has no spelling for a patch to hold. */
    private static void spellKey(Edit edit, Columns columns, KeyKind kind, Map<Integer, byte[]> cells) {
        List<String> spelling = new ArrayList<>(kind.cellsOf(edit.key()));
        byte[] stored = checked(kind.stored(spelling), edit, kind);
        for (int index = 0; index < spelling.size(); index++) {
            int column = kind.columns().get(index);
            int cell = columns.storedCellOf(column);
            byte[] named = cells.get(cell);
            if (named != null) {
                spelling.set(index, new String(named, UTF_8));
                if (!Arrays.equals(stored, kind.stored(spelling))) {
                    throw otherKey(columns.schema().columns().get(column));
                }
                if (edit.op() == Edit.Op.PATCH && kind.match() == KeyKind.Match.EXACT) {
                    cells.remove(cell);
                }
            } else if (edit.op() == Edit.Op.PUT) {
                cells.put(cell, spelling.get(index).getBytes(UTF_8));
            }
        }
    }

    private static byte[] checked(byte @Nullable [] stored, Edit edit, KeyKind kind) {
        if (stored == null) {
            throw ErrorCode.INVALID_REQUEST.because(
                    "A key of this table must be " + kind.demand() + ", and " + Problem.quote(edit.key()) + " is not.");
        }
        if (stored.length > Limits.KEY_BYTES) {
            throw ErrorCode.TOO_LARGE.because("A key has at most " + Limits.KEY_BYTES + " bytes.");
        }
        return stored;
    }

    private static AlmanacException otherKey(String column) {
        return ErrorCode.INVALID_REQUEST.because("The row's " + Problem.quote(column)
                + " differs from its key. To rename a row, put the new key and delete the old.");
    }
}
