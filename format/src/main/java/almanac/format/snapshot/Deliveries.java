package almanac.format.snapshot;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How a table's feed is doing. No undo, restore or purge takes it back.
 *
 * @param source the tag of the last upload that had one, or empty
 * @param syncNote all that {@code almanac sync} remembers: its last tag, or what it has noted since. Nobody else's tag replaces it
 * @param replacedMillis when the last replace was committed, or 0
 * @param refusedMillis when a file was last refused, or 0
 */
public record Deliveries(String source, String syncNote, long replacedMillis, long refusedMillis) {
    public static final Deliveries NONE = new Deliveries("", "", 0, 0);

    /** As every release's sync writes them: a UUID, a digest of the source's address, and more. */
    private static final Pattern TAG_OF_SYNC = Pattern.compile("[0-9a-f-]{36} [0-9a-f]{32} [0-9a-f]{32}[ :].*");

    /** A sync's {@code if_source}: the first word of its note, and maybe {@link #firstSeenAt} and {@link #ageSeconds}. */
    private static final Pattern CONDITION_OF_SYNC =
            Pattern.compile("sync_note:(\\S*)(?: (\\d{1,18}))?(?: age=(\\d{1,12}))?");

    /**
     * Whether an upload with that tag finds its {@code if_source}. A sync names the first word of its note instead of the table's tag,
     * which others may change, and change back.
     */
    public boolean meets(String wanted, @Nullable String tag) {
        MatchResult ofSync = conditionOfSync(wanted, tag);
        return ofSync != null ? syncNote.split(" ", 2)[0].equals(ofSync.group(1)) : wanted.equals(source);
    }

    /** For a sync's upload, the version at which an earlier pass saw the same file. Otherwise null. */
    public static @Nullable Long firstSeenAt(@Nullable String wanted, @Nullable String tag) {
        MatchResult ofSync = conditionOfSync(wanted, tag);
        String version = ofSync == null ? null : ofSync.group(2);
        return version == null ? null : Long.valueOf(version);
    }

    /** For a sync's upload, how old its file was when the pass saw it. Otherwise 0. */
    public static long ageSeconds(@Nullable String wanted, @Nullable String tag) {
        MatchResult ofSync = conditionOfSync(wanted, tag);
        String age = ofSync == null ? null : ofSync.group(3);
        return age == null ? 0 : Long.parseLong(age);
    }

    private static @Nullable MatchResult conditionOfSync(@Nullable String wanted, @Nullable String tag) {
        if (wanted == null || tag == null || !TAG_OF_SYNC.matcher(tag).matches()) {
            return null;
        }
        Matcher condition = CONDITION_OF_SYNC.matcher(wanted);
        return condition.matches() ? condition : null;
    }

    public Deliveries from(String tag) {
        return new Deliveries(tag, TAG_OF_SYNC.matcher(tag).matches() ? tag : syncNote, replacedMillis, refusedMillis);
    }

    public Deliveries noting(String note) {
        return new Deliveries(source, note, replacedMillis, refusedMillis);
    }

    public Deliveries replacedAt(long millis) {
        return new Deliveries(source, syncNote, millis, refusedMillis);
    }

    public Deliveries refusedAt(long millis) {
        return new Deliveries(source, syncNote, replacedMillis, millis);
    }

    /** Null if {@link #decode} finds the note by itself. */
    @Nullable
    String noteBesideTag() {
        return syncNote.equals(NONE.from(source).syncNote) ? null : syncNote;
    }

    void encode(Encoder out) {
        out.text(source).number(replacedMillis).number(refusedMillis);
    }

    static Deliveries decode(Decoder in) {
        return NONE.from(in.text()).replacedAt(in.number()).refusedAt(in.number());
    }
}
