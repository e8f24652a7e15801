package almanac.sync;

import almanac.client.RefusedException;
import almanac.client.Table;
import almanac.client.TableInfo;
import org.jspecify.annotations.Nullable;

/**
 * What all processes remember of a source. The table keeps it: a commit sets it to its tag, and a pass that learns more replaces it
 * without making a version. It is read before the source, and each change is refused if another process has made one since.
 */
final class Note {
    /** No tag has one. */
    private static final String BEFORE_SIGHTING = "\t";

    private final Table table;
    private final String address;

    /** Null if there is no table, which can then keep nothing. */
    private final @Nullable TableInfo info;

    private String text;
    private Stamp sent;
    private String sighting;

    /** Asks the cluster. */
    Note(Table table, String address) {
        this.table = table;
        this.address = address;
        info = infoOf(table);
        text = info == null ? "" : info.syncNote();
        String[] both = text.split(BEFORE_SIGHTING, 2);
        sent = Stamp.in(both[0], address);
        sighting = both.length == 2 ? both[1] : "";
    }

    /** The {@code if_source} that holds until a sync commits. */
    String condition() {
        return "sync_note:" + lastCommit();
    }

    /** The random word of its tag, or empty before the first. Only a commit changes it. */
    private String lastCommit() {
        return text.split(" ", 2)[0];
    }

    /** Of the last file that was sent, with the hint under which its bytes were last read. */
    Stamp sent() {
        return sent;
    }

    /** What the {@link Origin} must remember of a look, whether or not that led to a commit. */
    String sighting() {
        return sighting;
    }

    void keep(Stamp nextSent, String nextSighting) {
        if (info != null && !(nextSent.equals(sent) && nextSighting.equals(sighting))) {
            String next = nextSent.tag(lastCommit(), address) + BEFORE_SIGHTING + nextSighting;
            table.noteSync(text, next);
            text = next;
            sent = nextSent;
            sighting = nextSighting;
        }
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
