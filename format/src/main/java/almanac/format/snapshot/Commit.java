package almanac.format.snapshot;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Tagged;
import almanac.format.cells.ColumnChange;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.FileSet;
import almanac.format.keyed.Run;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What made a version.
 *
 * @param revision the pointer store had reached at least this revision before the commit; history expires by it
 * @param tokens the ids of the tokens that wrote
 * @param upload the upload or restore, or 0
 * @param rows the rows of an upload's file
 * @param fileChanges null unless that file was stored as a difference
 * @param change the entries that edits wrote. Its files are kept only as long as the history reaches this commit
 * @param actor the person that its token acted for, or empty. Edits have theirs in their entries
 * @param details null unless an upload replaced the base, and for a commit of release 0.3.0 or an earlier one
 */
public record Commit(
        Kind kind,
        long revision,
        long wallMillis,
        List<String> tokens,
        long upload,
        long rows,
        @Nullable FileChanges fileChanges,
        Run change,
        String actor,
        @Nullable Details details) {
    public static final Run NO_CHANGE = new Run(FileSet.EMPTY, FileSet.EMPTY, 0);

    private static final int ACTOR_TAG = 1;
    private static final int DETAILS_TAG = 2;

    /** Of its {@link Tagged} fields. */
    private static final int LAST_TAG = DETAILS_TAG;

    public enum Kind {
        CREATE,
        EDIT,
        REPLACE,
        RESTORE,
        DROP,
        RECOVER,
        /** Clears keys whose edits have expired. */
        EXPIRY,
        /** Adds, removes or renames columns, and changes no stored row. */
        COLUMNS;

        /** Whether its change is a run of entries, and its base stays. */
        public boolean isOfEdits() {
            return this == EDIT || this == EXPIRY;
        }
    }

    /** What an upload is for. It is stored by position, so a new constant goes last. */
    public enum Action {
        REPLACE,
        MERGE,
        AS_EDITS,
        RESTORE,
        UNDO,
        COLUMNS
    }

    /**
     * What the history tells beyond the kind, in which a merge is a replace and an undo a restore.
     *
     * @param restoredVersion the one that a restore or an undo went back to, or 0
     */
    public record Details(Action action, long restoredVersion, ColumnChange columns) {
        @SuppressWarnings("EnumOrdinal")
        private void encode(Encoder out) {
            columns.encode(out.number(action.ordinal()).number(restoredVersion));
        }

        @SuppressWarnings("EnumOrdinal")
        private static Details decode(Decoder in) {
            return new Details(Action.values()[in.count()], in.number(), ColumnChange.decode(in));
        }
    }

    public Commit(
            Kind kind,
            long revision,
            long wallMillis,
            List<String> tokens,
            long upload,
            long rows,
            @Nullable FileChanges fileChanges,
            Run change) {
        this(kind, revision, wallMillis, tokens, upload, rows, fileChanges, change, "", null);
    }

    public Commit(Kind kind, long revision, long wallMillis, List<String> tokens, long upload, long rows, Run change) {
        this(kind, revision, wallMillis, tokens, upload, rows, null, change);
    }

    Commit map(UnaryOperator<FileRef> move) {
        return new Commit(
                kind, revision, wallMillis, tokens, upload, rows, fileChanges, change.map(move), actor, details);
    }

    void encode(Encoder out) {
        new Tagged()
                .with(ACTOR_TAG, actor, "", (text, to) -> to.text(text))
                .with(DETAILS_TAG, details, Details::encode)
                .encode(out);
        out.number(kind.ordinal()).number(revision).number(wallMillis);
        out.list(tokens, (token, to) -> to.text(token)).number(upload).number(rows);
        out.flag(fileChanges != null);
        if (fileChanges != null) {
            out.number(fileChanges.added()).number(fileChanges.changed()).number(fileChanges.removed());
        }
        change.encode(out);
    }

    static Commit decode(Decoder in, int snapshotFormat) {
        Tagged tagged = snapshotFormat > 3 ? Tagged.decode(in, LAST_TAG, "a commit") : new Tagged();
        return new Commit(
                Kind.values()[in.count()],
                in.number(),
                in.number(),
                in.list(Decoder::text),
                in.number(),
                in.number(),
                snapshotFormat > 1 && in.flag() ? new FileChanges(in.number(), in.number(), in.number()) : null,
                Run.decode(in),
                tagged.get(ACTOR_TAG, "", Decoder::text),
                tagged.get(DETAILS_TAG, Details::decode));
    }
}
