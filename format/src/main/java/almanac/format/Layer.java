package almanac.format;

/** One set of files in a stack. The merge rule: of the layers that hold a key, the newest alone decides its row. */
public record Layer(Kind kind, FileSet files) {
    public enum Kind {
        /** Data files of an upload. A value is the row's cells. */
        BASE,
        /** A value is an {@link Entry}. */
        INSERTS,
        /** A value is an {@link Entry} without cells. */
        DELETES;

        /** Only a base goes without filters: it comes last, and most keys that get there are in it. */
        public boolean filtered() {
            return this != BASE;
        }
    }

    public FileLayout layoutOf(FileRef file) {
        return new FileLayout(files.partitionBits(), kind.filtered(), file.rows(), file.length(), file.salt());
    }
}
