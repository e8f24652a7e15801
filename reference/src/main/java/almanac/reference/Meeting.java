package almanac.reference;

import almanac.reference.Incoming.Earlier;
import almanac.reference.Incoming.Restore;
import almanac.reference.Incoming.Upload;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/** What an upload, a restore or an undo makes of a table's edits. All other keys follow its file. */
public final class Meeting {
    private final Incoming incoming;
    private final Map<String, Edited> edits = new TreeMap<>();
    private final Map<String, Edited> all = new TreeMap<>();
    private final Map<Count, Set<String>> counted = new EnumMap<>(Count.class);
    private final Map<Count, Set<String>> open = new EnumMap<>(Count.class);
    private boolean endsAnEdit;
    private boolean losesValue;
    private boolean mayLoseValue;

    /** @param before the edited keys just before the commit, with columns under the names that they are to have */
    public Meeting(Map<String, Edited> before, Incoming incoming) {
        this(before, incoming, _ -> true);
    }

    /** For a merge, whose file is the previous one with its rows put in. Only the keys that it names meet their edits. */
    public Meeting(Map<String, Edited> before, Incoming incoming, Predicate<String> named) {
        this(before, incoming, named, Set.of(), incoming.file());
    }

    /**
     * @param kept the keys in which a merge makes a replace's rows differ from its file, so that its sender has not sent them
     * @param sent its file as it was sent
     */
    public Meeting(
            Map<String, Edited> before,
            Incoming incoming,
            Predicate<String> named,
            Set<String> kept,
            Incoming.Rows sent) {
        this.incoming = incoming;
        if (incoming.way() instanceof Restore(Map<String, Edited> restored)) {
            edits.putAll(restored);
        }
        before.forEach((key, edited) -> {
            if (!named.test(key)) {
                edits.put(key, edited);
                return;
            }
            KeyMeeting meeting = new KeyMeeting(key, edited, incoming, kept.contains(key), sent.row(key));
            edits.put(key, meeting.result);
            meeting.counts.forEach(count -> keys(counted, count).add(key));
            meeting.openCounts.removeAll(meeting.counts);
            meeting.openCounts.forEach(count -> keys(open, count).add(key));
            endsAnEdit |= meeting.endsAnEdit;
            losesValue |= meeting.losesValue;
            mayLoseValue |= meeting.mayLoseValue;
        });
        all.putAll(edits);
        edits.values().removeIf(edited -> !edited.isHeld() && edited.met().isEmpty());
    }

    /** The keys that are held afterwards, and cleared ones that no upload has met yet. */
    public Map<String, Edited> edits() {
        return Collections.unmodifiableMap(edits);
    }

    /** With the keys that hold nothing any more. An upload or an undo with an earlier base still counts their edits. */
    public Map<String, Edited> editsAndEnded() {
        return Collections.unmodifiableMap(all);
    }

    Incoming incoming() {
        return incoming;
    }

    /** The keys that the reply must count. */
    public Set<String> counted(Count count) {
        return counted.getOrDefault(count, Set.of());
    }

    /** Further keys that it may count. */
    public Set<String> mayCount(Count count) {
        return open.getOrDefault(count, Set.of());
    }

    public boolean allows(Count count, long replied) {
        long extra = replied - counted(count).size();
        return extra >= 0 && extra <= mayCount(count).size();
    }

    /** Whether {@code on_clash=refuse} stops it. */
    public boolean refusesClash() {
        return incoming.way() instanceof Upload upload
                && upload.earlier() == Earlier.CLASH_REFUSES
                && !counted(Count.CLASHED).isEmpty();
    }

    /** Whether the edits call for 409 {@code conflict}. */
    public boolean mustConflict() {
        return losesValue || refusesClash();
    }

    /** Other than by settling it. */
    public boolean endsAnEdit() {
        return endsAnEdit;
    }

    public boolean mayConflict() {
        return mayLoseValue || refusesClash();
    }

    @Override
    public String toString() {
        return "counts " + counted + " and may count " + open;
    }

    private static Set<String> keys(Map<Count, Set<String>> byCount, Count count) {
        return byCount.computeIfAbsent(count, _ -> new TreeSet<>());
    }
}
