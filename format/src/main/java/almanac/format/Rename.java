package almanac.format;

/** A column that takes another name, and keeps its edits. */
public record Rename(String from, String to) {
    public Rename reversed() {
        return new Rename(to, from);
    }
}
