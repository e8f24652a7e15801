package almanac.sync;

import almanac.client.RefusedException;
import almanac.client.Table;
import almanac.client.TableInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What all processes remember of a source. The table keeps it: a commit sets it to its tag, and a pass that learns more replaces it
 * without making a version. It is read before the source, and each change is refused if another process has since changed more than
 * its bases.
 */
final class Note {
    /** No tag has one. */
    private static final String BEFORE_SIGHTING = "\t";

    private static final String BEFORE_BASE = "\tbases ";
    private static final Pattern BASE = Pattern.compile("b([0-9a-f]{32})=(\\d{1,18})");
    private static final int MAX_TRIES = 10;
    private static final int MAX_CHARS = 1024;

    /** @param lastCommit the random word of its tag, or empty before the first. Only a commit changes it, and {@link #keepSent} */
    private record Head(String lastCommit, Stamp sent, String sighting) {}

    /** Bytes that no pass has committed yet were at the source when the table was at this version. Later writes are newer than they. */
    private record Base(String bytes, long version) {}

    /** @param bases newest first. They last until a commit, since any other bytes may be only an error page */
    private record Content(Head head, List<Base> bases) {
        static Content parse(String text, String address) {
            String[] all = text.split(BEFORE_BASE, 2);
            String[] both = all[0].split(BEFORE_SIGHTING, 2);
            return new Content(
                    new Head(text.split(" ", 2)[0], Stamp.in(both[0], address), both.length == 2 ? both[1] : ""),
                    BASE.matcher(all.length == 2 ? all[1] : "")
                            .results()
                            .map(base -> new Base(base.group(1), Long.parseLong(base.group(2))))
                            .toList());
        }

        String text(String address) {
            return head.sent.tag(head.lastCommit, address)
                    + BEFORE_SIGHTING
                    + head.sighting
                    + (bases.isEmpty() ? "" : BEFORE_BASE)
                    + bases.stream()
                            .map(base -> "b" + base.bytes + "=" + base.version)
                            .collect(Collectors.joining(" "));
        }

        /** It keeps the first and the last ones, since a file that comes back is most likely from before an outage, or recent. */
        Content fitted(String address) {
            if (bases.size() < 2 || text(address).length() <= MAX_CHARS) {
                return this;
            }
            List<Base> fewer = new ArrayList<>(bases);
            fewer.remove(bases.size() / 2);
            return new Content(head, fewer).fitted(address);
        }
    }

    private final Table table;
    private final String address;

    /** Without a table, nothing can be kept. */
    private final boolean hasTable;

    private final String life;

    /** The table's version when this note was read, or that of its drop. */
    private final long readAt;

    /** Those that this pass has found or noted. Any other is of a pass that may have seen the source later. */
    private final Set<Base> own = new HashSet<>();

    /** Those that this pass has noted of its own look. */
    private final Set<Base> written = new HashSet<>();

    private String text;
    private Content content;

    /** Asks the cluster. */
    Note(Table table, String address) {
        this.table = table;
        this.address = address;
        TableInfo info = null;
        long droppedAt = 0;
        try {
            info = table.info();
        } catch (RefusedException refused) {
            if (!refused.code().equals("table_not_found")) {
                throw refused;
            }
            droppedAt = refused.problem().detail("dropped_at").asLong(0);
        }
        readAt = info == null ? droppedAt : info.version();
        hasTable = info != null;
        life = info == null ? "" : Long.toString(info.json().path("columns_tag").asLong(info.version()));
        text = info == null ? "" : info.syncNote();
        content = Content.parse(text, address);
        own.addAll(content.bases);
    }

    boolean hasTable() {
        return hasTable;
    }

    /** Differs once the table has been dropped or made. So it does with new columns or a restore, and below level 7 with any version. */
    String life() {
        return life;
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

    /** The source holds what was sent, so no earlier file of it awaits a commit. One that is on its way finds another first word. */
    void keepSent(Stamp sent) {
        Long committed = lastCommitAfter();
        boolean mayBeOnItsWay = content.bases.stream().anyMatch(own::contains);
        change(
                new Head(
                        mayBeOnItsWay && committed != null ? newWord(committed) : content.head.lastCommit,
                        sent,
                        sighting()),
                noted -> noted.stream().filter(base -> !own.contains(base)).toList());
    }

    /** Never the same twice, so that files A, B and A are three uploads. */
    String newTag(Stamp stamp) {
        return stamp.tag(newWord(readAt), address);
    }

    /** The cluster knows a sync's tag by its UUID, so that holds the version. */
    private static String newWord(long version) {
        return new UUID(UUID.randomUUID().getMostSignificantBits(), version).toString();
    }

    /** A version from just before a sync's last commit. It is 0 if the tag doesn't say, and null if no sync has committed. */
    @Nullable
    Long lastCommitAfter() {
        if (content.head.lastCommit.isEmpty()) {
            return null;
        }
        // Earlier releases wrote a wholly random UUID, whose second half is negative.
        return Math.max(0, UUID.fromString(content.head.lastCommit).getLeastSignificantBits());
    }

    boolean hasBaseOf(Stamp stamp) {
        return baseOf(Digests.of(stamp.digest()), content.bases) != null;
    }

    /**
     * Notes that the source had these bytes at that version, unless another pass has.
     *
     * @param isOwnLook false if that was an earlier pass's finding
     * @return the version at which another pass saw them, or else null
     */
    @Nullable
    Long keepBase(Stamp stamp, long version, boolean isOwnLook) {
        Base seen = new Base(Digests.of(stamp.digest()), version);
        change(content.head, noted -> {
            Base earlier = baseOf(seen.bytes, noted);
            if (earlier != null && earlier.version <= version) {
                return noted;
            }
            if (isOwnLook) {
                written.add(seen);
            }
            return Stream.concat(Stream.of(seen), noted.stream().filter(other -> !other.equals(earlier)))
                    .toList();
        });
        Base kept = baseOf(seen.bytes, content.bases);
        if (kept == null) {
            return null;
        }
        own.add(kept);
        return written.contains(kept) ? null : kept.version;
    }

    private static @Nullable Base baseOf(String bytes, List<Base> bases) {
        return bases.stream().filter(base -> base.bytes.equals(bytes)).findAny().orElse(null);
    }

    /** Makes the next pass take a base of its own. */
    void forgetBase() {
        keepSent(sent());
    }

    private void change(Head head, UnaryOperator<List<Base>> bases) {
        for (int tries = 1; hasTable; tries++) {
            Content next = new Content(head, bases.apply(content.bases)).fitted(address);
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
}
