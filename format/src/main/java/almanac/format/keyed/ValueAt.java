package almanac.format.keyed;

import static java.util.Objects.requireNonNull;

import almanac.format.cells.Row;
import almanac.format.cells.Rows;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A window on a {@link Value} that lies in a larger array, or on none. It is moved from key to key. One thread. */
public final class ValueAt {
    private static final byte[] NO_BYTES = new byte[0];

    private Layer.@Nullable Kind kind;
    public byte[] bytes = NO_BYTES;
    public int from;
    public int to;

    public static ValueAt of(@Nullable Value value) {
        ValueAt at = new ValueAt();
        if (value != null) {
            at.moveTo(value.kind(), value.bytes(), 0, value.bytes().length);
        }
        return at;
    }

    /** To one of a file's rows, or to none if it wasn't found. */
    public void moveTo(Rows rows, int index) {
        moveTo(rows.found(index) ? Layer.Kind.BASE : null, rows.bytes(), rows.start(index), rows.end(index));
    }

    public void moveTo(ValueAt other) {
        moveTo(other.kind, other.bytes, other.from, other.to);
    }

    public void moveTo(Layer.@Nullable Kind itsKind, byte[] array, int start, int end) {
        kind = itsKind;
        bytes = array;
        from = start;
        to = end;
    }

    public boolean exists() {
        return kind != null;
    }

    /** For a value of a file: whether the key has a row there. */
    public boolean isRow() {
        return kind != null && !kind.deletes();
    }

    public Layer.Kind kind() {
        return requireNonNull(kind);
    }

    public int length() {
        return kind == null ? 0 : to - from;
    }

    public Value toValue() {
        return new Value(kind(), Arrays.copyOfRange(bytes, from, to));
    }

    public @Nullable Row toRow(int cellCount) {
        return isRow() ? Row.decode(bytes, from, to, cellCount) : null;
    }

    public boolean hasBytesOf(ValueAt other) {
        return Arrays.equals(bytes, from, to, other.bytes, other.from, other.to);
    }
}
