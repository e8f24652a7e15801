package almanac.format.keyed;

/** One set of files in a stack. The merge rule: of the edits' layers that hold a key the newest decides, and it is laid over the file's row. */
public record Layer(Kind kind, FileSet files) {
    public enum Kind {
        /** Data files of an upload. A value is the row's cells. */
        BASE,
        /** Rows that a later file changed or added. A value is the row's cells. */
        CHANGED,
        /** Rows that a later file lacks. A value is empty. */
        REMOVED,
        /** A value is an {@link Entry}. */
        INSERTS,
        /** A value is an {@link Entry} without cells. */
        DELETES;

        /** Whether it is a part of the file, and not of the edits. */
        public boolean isOfFile() {
            return this != INSERTS && this != DELETES;
        }

        /** Whether a key that it holds has no row. */
        public boolean deletes() {
            return this == DELETES || this == REMOVED;
        }

        /** Only a base goes without filters: it comes last, and most keys that get there are in it. */
        public boolean filtered() {
            return this != BASE;
        }
    }

    public FileLayout layoutOf(FileRef file) {
        return new FileLayout(files.partitionBits(), kind.filtered(), file.rows(), file.length(), file.salt());
    }
}
