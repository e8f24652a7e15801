package almanac.server.csv;

/** A range of an array that nobody changes. */
public record Slice(byte[] array, int from, int to) {
    static final Slice EMPTY = of(new byte[0]);

    public static Slice of(byte[] array) {
        return new Slice(array, 0, array.length);
    }

    public int length() {
        return to - from;
    }

    Slice first(int bytes) {
        return new Slice(array, from, from + Math.min(bytes, length()));
    }

    Slice after(int bytes) {
        return bytes == length() ? EMPTY : new Slice(array, from + bytes, to);
    }
}
