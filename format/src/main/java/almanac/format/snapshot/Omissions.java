package almanac.format.snapshot;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the merges of a {@link Trail} went without: columns that they lacked, and rows that other merges had superseded. An undo must know
 * both, and a {@link almanac.format.rule.MergeStamp} doesn't last as long. Only level 7 writes this, so the first merges may be unrecorded.
 *
 * @param lacks oldest first. The merges before the first of them are unrecorded
 * @param overtaken oldest first, and without overlaps
 * @param hiddenEditEndedAt no merge after this version has ended an edit of a removed column. It outlasts the traces, as the undo of a
 *     removal does
 */
public record Omissions(List<Lack> lacks, List<Overtaken> overtaken, long hiddenEditEndedAt) {
    public static final Omissions NONE = new Omissions(List.of(), List.of(), 0);

    /** Beyond so many lacks and columns in all, the oldest merges become unrecorded. */
    private static final int MOST_LACKS = 1024;

    /** Beyond so many, the oldest two count as one. */
    private static final int MOST_OVERTAKEN = 256;

    /** The merges from that version on, up to the next lack, came without the columns that have these ids. */
    public record Lack(long since, List<Long> columns) {}

    /** A merge between those two versions may have superseded rows of another, which was open across it. */
    public record Overtaken(long after, long before) {}

    /** The version from which on all merges are recorded. */
    public long recordedSince() {
        return lacks.isEmpty() ? Long.MAX_VALUE : lacks.getFirst().since;
    }

    /** The ids of the columns that the merge of that version came without. Null if it is unrecorded. */
    public @Nullable List<Long> lackedAt(long version) {
        for (Lack lack : lacks.reversed()) {
            if (lack.since <= version) {
                return lack.columns;
            }
        }
        return null;
    }

    /** Whether the merge of that version may have superseded rows of a recorded one. */
    public boolean mayHaveSuperseded(long version) {
        return overtaken.stream().anyMatch(span -> span.after < version && version < span.before);
    }

    /** After a merge that came without those columns. */
    public Omissions lacking(long version, List<Long> columns) {
        if (columns.equals(lackedAt(version))) {
            return this;
        }
        List<Lack> all = new ArrayList<>(lacks);
        all.add(new Lack(version, columns));
        int count = all.stream().mapToInt(lack -> 1 + lack.columns.size()).sum();
        while (count > MOST_LACKS && all.size() > 1) {
            count -= 1 + all.removeFirst().columns.size();
        }
        return new Omissions(List.copyOf(all), overtaken, hiddenEditEndedAt);
    }

    /** After a merge with that base and version has left out superseded rows. */
    public Omissions overtaken(long base, long version) {
        List<Overtaken> all = new ArrayList<>(overtaken);
        long after = base;
        while (!all.isEmpty() && all.getLast().before > after) {
            after = Math.min(after, all.removeLast().after);
        }
        all.add(new Overtaken(after, version));
        if (all.size() > MOST_OVERTAKEN) {
            long first = all.removeFirst().after;
            all.set(0, new Overtaken(first, all.getFirst().before));
        }
        return new Omissions(lacks, List.copyOf(all), hiddenEditEndedAt);
    }

    /** Whether a merge after that version, if there is one, may have ended an edit of a removed column. */
    public boolean mayHaveEndedHiddenEditAfter(long version) {
        return lacks.isEmpty() || hiddenEditEndedAt > version;
    }

    /** After merges up to that version may have done so. */
    public Omissions endingHiddenEdit(long version) {
        return new Omissions(lacks, overtaken, version);
    }

    /** For a trail whose merges up to a version no undo can meet. */
    Omissions forget(long through) {
        int past = (int) lacks.stream().filter(lack -> lack.since <= through).count();
        return new Omissions(
                List.copyOf(lacks.subList(Math.max(0, past - 1), lacks.size())),
                overtaken.stream().filter(span -> span.before > through).toList(),
                hiddenEditEndedAt);
    }

    void encode(Encoder out) {
        out.list(lacks, (lack, to) -> to.number(lack.since).list(lack.columns, (id, ids) -> ids.number(id)))
                .list(overtaken, (span, to) -> to.number(span.after).number(span.before))
                .number(hiddenEditEndedAt);
    }

    static Omissions decode(Decoder in) {
        return new Omissions(
                in.list(from -> new Lack(from.number(), from.list(Decoder::number))),
                in.list(from -> new Overtaken(from.number(), from.number())),
                in.number());
    }
}
