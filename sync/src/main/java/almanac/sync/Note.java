package almanac.sync;

import almanac.client.RefusedException;
import almanac.client.Table;
import almanac.client.TableInfo;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What all processes remember of a source. The table keeps it: a commit sets it to its tag, and a pass that learns more replaces it
 * without making a version. It is read before the source, and each change is refused if another process has since changed more than
 * its base.
 */
final class Note {
    /** No tag has one. */
    private static final String BEFORE_SIGHTING = "\t";

    private static final String BEFORE_BASE = "\tbases ";
    private static final Pattern BASE = Pattern.compile("b([0-9a-f]{32})=(\\d{1,18})");
    private static final int MAX_TRIES = 10;

    /** @param lastCommit the random word of its tag, or empty before the first. Only a commit changes it */
    private record Head(String lastCommit, Stamp sent, String sighting) {}

    /** Bytes that no pass has committed yet were at the source when the table was at this version. Later writes are newer than they. */
    private record Base(String bytes, long version) {}

    private record Content(Head head, @Nullable Base base) {
        static Content parse(String text, String address) {
            String[] all = text.split(BEFORE_BASE, 2);
            String[] both = all[0].split(BEFORE_SIGHTING, 2);
            Matcher base = BASE.matcher(all.length == 2 ? all[1] : "");
            return new Content(
                    new Head(text.split(" ", 2)[0], Stamp.in(both[0], address), both.length == 2 ? both[1] : ""),
                    base.find() ? new Base(base.group(1), Long.parseLong(base.group(2))) : null);
        }

        String text(String address) {
            return head.sent.tag(head.lastCommit, address)
                    + BEFORE_SIGHTING
                    + head.sighting
                    + (base == null ? "" : BEFORE_BASE + "b" + base.bytes + "=" + base.version);
        }
    }

    private interface BaseChange {
        @Nullable
        Base of(@Nullable Base noted);
    }

    private final Table table;
    private final String address;

    /** Without a table, nothing can be kept. */
    private final boolean hasTable;

    /** The one that this pass has found or noted. Any other is of a pass that may have seen the source later. */
    private @Nullable Base own;

    /** The last that this pass has noted itself. */
    private @Nullable Base written;

    private String text;
    private Content content;

    /** Asks the cluster. */
    Note(Table table, String address) {
        this.table = table;
        this.address = address;
        TableInfo info = infoOf(table);
        hasTable = info != null;
        text = info == null ? "" : info.syncNote();
        content = Content.parse(text, address);
        own = content.base;
    }

    boolean hasTable() {
        return hasTable;
    }

    /** The {@code if_source} that holds until a sync commits. */
    String condition() {
        return "sync_note:" + content.head.lastCommit;
    }

    /** Of the last file that was sent, with the hint under which its bytes were last read. */
    Stamp sent() {
        return content.head.sent;
    }

    /** What the {@link Origin} must remember of a look, whether or not that led to a commit. */
    String sighting() {
        return content.head.sighting;
    }

    /** Asks the cluster. */
    long presentVersion() {
        return hasTable ? table.info().version() : 0;
    }

    void keepSighting(String sighting) {
        change(new Head(content.head.lastCommit, sent(), sighting), noted -> noted);
    }

    /** The source holds what was sent, so no earlier file of it awaits a commit. */
    void keepSent(Stamp sent) {
        change(new Head(content.head.lastCommit, sent, sighting()), noted -> Objects.equals(noted, own) ? null : noted);
    }

    /**
     * Notes that the source had these bytes at that version, unless another pass has.
     *
     * @return the version at which that other pass saw them, or else null
     */
    @Nullable
    Long keepBase(Stamp stamp, long version) {
        Base seen = new Base(Digests.of(stamp.digest()), version);
        change(content.head, noted -> {
            boolean isNoted = noted != null && noted.bytes.equals(seen.bytes) && noted.version <= version;
            written = isNoted ? written : seen;
            return isNoted ? noted : seen;
        });
        own = content.base;
        return own == null || own.equals(written) ? null : own.version;
    }

    /** Makes the next pass take a base of its own. */
    void forgetBase() {
        keepSent(sent());
    }

    private void change(Head head, BaseChange base) {
        for (int tries = 1; hasTable; tries++) {
            Content next = new Content(head, base.of(content.base));
            try {
                if (!next.equals(content)) {
                    table.noteSync(text, next.text(address));
                    text = next.text(address);
                    content = next;
                }
                return;
            } catch (RefusedException refused) {
                if (!refused.code().equals("source_changed") || tries == MAX_TRIES || !takesInNewBase()) {
                    throw refused;
                }
            }
        }
    }

    /** False if more than that has changed. */
    private boolean takesInNewBase() {
        Note now = new Note(table, address);
        if (!now.content.head.equals(content.head)) {
            return false;
        }
        text = now.text;
        content = now.content;
        return true;
    }

    private static @Nullable TableInfo infoOf(Table table) {
        try {
            return table.info();
        } catch (RefusedException refused) {
            if (refused.code().equals("table_not_found")) {
                return null;
            }
            throw refused;
        }
    }
}
