package almanac.checker.record;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a client asked for. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Request {
    record Create() implements Request {}

    record Drop() implements Request {}

    /** One edit or a batch. Only a single edit has a condition. */
    record Edits(List<Edit> edits, @Nullable Seen ifMatch, boolean ifAbsent) implements Request {
        public static Edits of(Edit... edits) {
            return new Edits(List.of(edits), null, false);
        }
    }

    /** @param more its other options, as in a query */
    record Upload(
            DataFile file,
            Options options,
            boolean overwriteEdits,
            boolean allowSchemaChange,
            Intent intent,
            Map<String, String> more)
            implements Request {
        /** A third of the files are sent with a second token, so that agreements meet other senders' files. */
        public boolean isOfSecondSender() {
            return Math.floorMod(file.seed() + file.night(), 3) == 2;
        }

        public String onClash() {
            return more.getOrDefault("on_clash", "edit");
        }

        public Map<String, String> renames() {
            String rename = more.get("rename");
            return rename == null ? Map.of() : Map.of(rename.split(":")[0], rename.split(":")[1]);
        }
    }

    record Restore(long version, Options options) implements Request {}

    /** Takes back the upload that was committed as {@code version}. */
    record Undo(String upload, long version) implements Request {}

    record Copies(int copies) implements Request {}

    record Shards(int shards, int copies) implements Request {}

    record Settle(int hours) implements Request {}

    record Lookup(List<String> keys, long minVersion, Route route) implements Request {}

    /** An export, or all pages of rows. The reply holds only the version, a count and a digest. */
    record Scan(@Nullable Long version, boolean paged) implements Request {}

    record Changes(long after) implements Request {}

    /** The newest pages of the history, or all of them. */
    record Commits(boolean all) implements Request {}

    /** All pages of the edits that an upload met. The reply holds hashes in place of rows. */
    record UploadEdits(String upload, long version) implements Request {}

    /** All pages of the held edits. The reply holds hashes in place of rows. */
    record HeldEdits(boolean onlyClashes) implements Request {}

    record Info() implements Request {}

    /** A lookup with a token that has just been made. */
    record Granted() implements Request {}

    /** A lookup with a token that was revoked by then, or before the load began if that is 0. */
    record Revoked(long byMicros) implements Request {}

    /** An edit of a table that never exists, with a token whose revocation had been answered. */
    record RevokedWrite() implements Request {}

    record Edit(String op, String key, @Nullable Map<String, String> row) {}

    /** A row as it was read, with its ETag. */
    record Seen(String etag, long version, Map<String, String> row) {}

    record Options(@Nullable Long base, @Nullable String onConflict) {
        public static final Options NONE = new Options(null, null);

        public boolean refusesEdits() {
            return onConflict == null ? base != null : onConflict.equals("refuse");
        }
    }

    /** Only the first two may lead to a version. */
    enum Intent {
        COMMIT,
        ABORT_AFTER_COMMIT,
        DRY_RUN,
        BROKEN_FILE,
        GIVE_UP
    }

    enum Route {
        ROW,
        KEYS,
        TABLES,
        RESP,
        CLIENT_HTTP,
        CLIENT_RESP,
        /** Through a client of its own, which keeps the tables local, and otherwise fails fast. */
        CLIENT_LOCAL;

        public boolean throughLibrary() {
            return this == CLIENT_HTTP || this == CLIENT_RESP || this == CLIENT_LOCAL;
        }
    }
}
