package almanac.format.keyed;

import static java.util.Objects.requireNonNull;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Span;
import almanac.format.cells.Key;
import almanac.format.cells.KeyHash;
import java.util.Arrays;
import java.util.List;

/** Walks one slice of a stack of layers in key order, showing for each key the newest layer's record. */
public final class MergeCursor {
    private final KeyHash keyHash;
    private final Slice slice;
    /** The inputs that have a record, sorted by it; of equal keys the newest layer's comes first. */
    private final Input[] inputs;

    private int live;
    private int layer;
    private final Input current = new Input(new Fragment(Layer.Kind.BASE, new byte[0]), 0);

    /** The file's record of the current key, if {@link #isInFile}. */
    private final Input inFile = new Input(current.fragment, 0);

    private boolean isInFile;

    /** The fragments come newest first. */
    public MergeCursor(List<Fragment> fragments, KeyHash keyHash, Slice slice) {
        this.keyHash = keyHash;
        this.slice = slice;
        this.inputs = new Input[fragments.size()];
        for (int age = 0; age < inputs.length; age++) {
            Input input = new Input(fragments.get(age), age);
            if (advance(input)) {
                inputs[live++] = input;
            }
        }
        Arrays.sort(inputs, 0, live, MergeCursor::order);
    }

    /** The layers come newest first, and the slice lies within one file of each. */
    public static MergeCursor of(List<OpenLayer> layers, KeyHash keyHash, Slice slice) {
        return new MergeCursor(
                layers.stream().map(layer -> layer.fragment(slice)).toList(), keyHash, slice);
    }

    /** All the rows that are left, each as its key and its cells. */
    public Records rows() {
        Encoder rows = new Encoder();
        while (nextRow()) {
            if (kind().isOfFile()) {
                rows.raw(bytes(), current.start, recordBytes());
            } else {
                Records.write(key().bytes(), cells(), rows);
            }
        }
        return Records.of(rows);
    }

    public boolean next() {
        if (live == 0) {
            return false;
        }
        current.copyFrom(inputs[0]);
        layer = inputs[0].age;
        isInFile = false;
        do {
            if (!isInFile && inputs[0].fragment.kind().isOfFile()) {
                isInFile = true;
                inFile.copyFrom(inputs[0]);
            }
            advanceFirst();
        } while (live > 0 && compareKeys(inputs[0], current) == 0);
        return true;
    }

    /** Like {@link #next}, but passes over keys that have no row. */
    public boolean nextRow() {
        while (next()) {
            if (hasRow()) {
                return true;
            }
        }
        return false;
    }

    public boolean hasRow() {
        return needsFile() ? isInFile && !inFile.fragment.kind().deletes() : !kind().deletes();
    }

    /** Whether the key has an entry that needs the file's row, and these layers have no say on that. */
    public boolean leavesRowToRowFiles() {
        return needsFile() && !isInFile;
    }

    private boolean needsFile() {
        return kind() == Layer.Kind.INSERTS && !EntryBytes.isWhole(bytes(), current.valueStart);
    }

    /** The stored cells of the row that {@link #nextRow} found. */
    public byte[] cells() {
        Value value = value();
        return requireNonNull(value.cellsOver(value.needsFile() ? inFile.value().bytes() : null));
    }

    public int recordBytes() {
        return current.end - current.start;
    }

    /** At least as many bytes as {@link #cells} has. */
    public int rowBytes() {
        return recordBytes() + (isInFile && !kind().isOfFile() ? inFile.end - inFile.start : 0);
    }

    public long hash() {
        return current.hash;
    }

    /** The position of the layer whose record it shows. */
    public int layer() {
        return layer;
    }

    public Layer.Kind kind() {
        return current.fragment.kind();
    }

    public Key key() {
        return new Key(current.hash, Arrays.copyOfRange(bytes(), current.keyStart, current.valueStart));
    }

    public Value value() {
        return current.value();
    }

    /** Sets a decoder on the value, which it needn't copy for that. */
    public Decoder valueIn(Decoder in) {
        return in.moveTo(bytes(), current.valueStart);
    }

    /** Adds the current key to a batch, and its value to that batch's values. */
    public void copyTo(KeyBatch keys, Values values) {
        copyValue(values, keys.count());
        copyTo(keys);
    }

    public void copyTo(KeyBatch keys) {
        keys.add(current.hash, bytes(), current.keyStart, current.valueStart - current.keyStart);
    }

    void copyValue(Values values, int index) {
        values.set(index, kind(), bytes(), current.valueStart, current.end - current.valueStart);
    }

    /** Negative if the current key comes before that one. */
    int compareTo(KeyBatch keys, int index) {
        return current.hash != keys.hash(index)
                ? Long.compareUnsigned(current.hash, keys.hash(index))
                : Arrays.compareUnsigned(
                        bytes(),
                        current.keyStart,
                        current.valueStart,
                        keys.array(),
                        keys.start(index),
                        keys.start(index + 1));
    }

    /** Negative if the current key comes before that one. */
    public int compareTo(Key key) {
        return current.hash != key.hash()
                ? Long.compareUnsigned(current.hash, key.hash())
                : Arrays.compareUnsigned(
                        bytes(), current.keyStart, current.valueStart, key.bytes(), 0, key.bytes().length);
    }

    /** The version of an edit's entry, or the revision of an outcome. */
    public long version() {
        return EntryBytes.versionAt(bytes(), current.valueStart);
    }

    void copyTo(KeyedFileBuffer file) {
        file.addRecord(current.hash, bytes(), current.start, recordBytes());
    }

    private byte[] bytes() {
        return current.fragment.bytes();
    }

    private void advanceFirst() {
        Input first = inputs[0];
        if (!advance(first)) {
            System.arraycopy(inputs, 1, inputs, 0, --live);
            return;
        }
        int place = 0;
        for (; place + 1 < live && order(inputs[place + 1], first) < 0; place++) {
            inputs[place] = inputs[place + 1];
        }
        inputs[place] = first;
    }

    private boolean advance(Input input) {
        byte[] bytes = input.fragment.bytes();
        while (input.end < bytes.length) {
            long key = KeyedFile.varint(bytes, input.end);
            long value = KeyedFile.varint(bytes, Span.start(key));
            int keyLength = Span.length(key);
            input.start = input.end;
            input.keyStart = Span.start(value);
            input.valueStart = input.keyStart + keyLength;
            input.end = input.valueStart + Span.length(value);
            input.hash = keyHash.of(bytes, input.keyStart, keyLength);
            if (slice.holds(input.hash)) {
                return true;
            }
        }
        return false;
    }

    private static int order(Input left, Input right) {
        int byKey = compareKeys(left, right);
        return byKey != 0 ? byKey : Integer.compare(left.age, right.age);
    }

    private static int compareKeys(Input left, Input right) {
        if (left.hash != right.hash) {
            return Long.compareUnsigned(left.hash, right.hash);
        }
        return Arrays.compareUnsigned(
                left.fragment.bytes(),
                left.keyStart,
                left.valueStart,
                right.fragment.bytes(),
                right.keyStart,
                right.valueStart);
    }

    private static final class Input {
        final int age;
        Fragment fragment;
        long hash;
        int start;
        int keyStart;
        int valueStart;
        int end;

        Input(Fragment fragment, int age) {
            this.fragment = fragment;
            this.age = age;
        }

        Value value() {
            return new Value(fragment.kind(), Arrays.copyOfRange(fragment.bytes(), valueStart, end));
        }

        void copyFrom(Input other) {
            fragment = other.fragment;
            hash = other.hash;
            start = other.start;
            keyStart = other.keyStart;
            valueStart = other.valueStart;
            end = other.end;
        }
    }
}
