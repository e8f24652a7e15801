package almanac.format.keyed;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Span;
import almanac.format.bytes.Tagged;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The optional fields of an {@link Entry}. They are those of the key's last edit, and go wherever that edit's version goes. All
 * else carries them as bytes, and a lookup passes over them.
 *
 * @param unseenRow of a deletion that followed another edit of its key in one commit: fingerprints of the row that it deleted, which no
 *     version has, and of its cells
 */
public record EntryTags(
        @Nullable Expiry expiry,
        @Nullable Author author,
        @Nullable List<Long> unseenRow) {
    public static final EntryTags NONE = new EntryTags(null, null, null);

    /** From this level on, a deletion may have an unseen row. */
    public static final int UNSEEN_ROW_LEVEL = 7;

    /** The first, so that a search for expiries reads nothing else. */
    private static final int EXPIRY_TAG = 1;

    private static final int AUTHOR_TAG = 2;
    private static final int UNSEEN_ROW_TAG = 3;
    private static final int LAST_TAG = UNSEEN_ROW_TAG;

    /**
     * When the key is to be cleared, if it still holds anything then.
     *
     * @param dueMillis in the cluster's steady time
     * @param wallMillis the same by the committer's clock, which is only shown
     * @param unlessFiled whether a file that has the key cancels it
     */
    public record Expiry(long dueMillis, long wallMillis, boolean unlessFiled) {
        private void encode(Encoder out) {
            out.number(dueMillis << 1 | (unlessFiled ? 1 : 0)).number(wallMillis);
        }

        private static Expiry decode(Decoder in) {
            long due = in.number();
            return new Expiry(due >>> 1, in.number(), (due & 1) != 0);
        }
    }

    /**
     * @param token the id of the writer's token
     * @param actor the person that it acted for, or empty
     */
    public record Author(long wallMillis, String token, String actor) {
        private static final HexFormat HEX = HexFormat.of();

        /** Every copy holds it for each edit, so an id of hexadecimal digits takes half its length. */
        private void encode(Encoder out) {
            boolean isHex = token.length() % 2 == 0;
            for (int at = 0; isHex && at < token.length(); at++) {
                isHex = HexFormat.isHexDigit(token.charAt(at)) && !Character.isUpperCase(token.charAt(at));
            }
            out.number(wallMillis << 1 | (isHex ? 1 : 0)).bytes(isHex ? HEX.parseHex(token) : token.getBytes(UTF_8));
            if (!actor.isEmpty()) {
                out.text(actor);
            }
        }

        private static Author decode(Decoder in) {
            long time = in.number();
            return new Author(
                    time >>> 1, (time & 1) != 0 ? HEX.formatHex(in.bytes()) : in.text(), in.hasMore() ? in.text() : "");
        }
    }

    public EntryTags withoutExpiry() {
        return new EntryTags(null, author, unseenRow);
    }

    public EntryTags onlyExpiry() {
        return new EntryTags(expiry, null, null);
    }

    public EntryTags withUnseenRow(List<Long> fingerprints) {
        return new EntryTags(expiry, author, fingerprints);
    }

    /** Empty if there are none. */
    public byte[] encode() {
        if (equals(NONE)) {
            return Entry.NO_TAGS;
        }
        Encoder out = new Encoder(48);
        new Tagged()
                .with(EXPIRY_TAG, expiry, Expiry::encode)
                .with(AUTHOR_TAG, author, Author::encode)
                .with(UNSEEN_ROW_TAG, unseenRow, (prints, to) -> to.list(prints, (print, each) -> each.number(print)))
                .encode(out);
        return out.toBytes();
    }

    public static EntryTags decode(byte[] stored) {
        if (stored.length == 0) {
            return NONE;
        }
        Tagged tagged = Tagged.decode(new Decoder(stored), LAST_TAG, "an entry");
        return new EntryTags(
                tagged.get(EXPIRY_TAG, Expiry::decode),
                tagged.get(AUTHOR_TAG, Author::decode),
                tagged.get(UNSEEN_ROW_TAG, from -> from.list(Decoder::number)));
    }

    /** Those of a stored entry. */
    public static EntryTags of(Value entry) {
        long span = EntryBytes.tagsAt(entry.bytes(), 0);
        return span == Span.ABSENT
                ? NONE
                : decode(Arrays.copyOfRange(entry.bytes(), Span.start(span), Span.start(span) + Span.length(span)));
    }

    /** That of a stored entry, without reading the rest. */
    public static @Nullable Expiry expiryAt(byte[] entry, int offset) {
        long span = EntryBytes.tagsAt(entry, offset);
        // The number of fields, the first one's tag and its length take a byte each.
        return span != Span.ABSENT && entry[Span.start(span) + 1] == EXPIRY_TAG
                ? Expiry.decode(new Decoder(entry, Span.start(span) + 3))
                : null;
    }
}
