package almanac.format.snapshot;

import static java.util.Objects.requireNonNull;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Tagged;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A table at one moment: a {@link Base}, the runs of edits on top of it, and the outcomes of its writes. Runs are listed
 * oldest first. Transitions are pure; the files that they bring in may still be inline.
 *
 * @param base the file that holds the {@link Base}
 * @param purgedThrough the version of the last purge, or {@code forgottenThrough} if that is later
 * @param forgottenThrough the newest version that cleared a key whose entry is gone, or 0
 * @param links ways back into the history, newest first
 */
public record Snapshot(
        long version,
        long seed,
        FileRef base,
        List<Run> edits,
        List<Run> outcomes,
        long purgedThrough,
        long forgottenThrough,
        Commit commit,
        List<Link> links,
        HistoryBytes historyBytes) {
    private static final int FORMAT_VERSION = 4;

    private static final int LEFTOVERS_TAG = 1;
    private static final int LINGERING_TAG = 2;

    /** Of its {@link Tagged} fields. */
    private static final int LAST_TAG = LINGERING_TAG;

    private static final int LINK_STRIDE_BITS = 5;
    private static final int TOP_LINK_LEVEL = 4;

    /** The last snapshot of an earlier version, and the {@link Commit#revision} of the commit that followed it. */
    public record Link(long version, FileRef snapshot, long endRevision) {}

    /** One whose edits have added nothing to the history. */
    public Snapshot(
            long version,
            long seed,
            FileRef base,
            List<Run> edits,
            List<Run> outcomes,
            long purgedThrough,
            long forgottenThrough,
            Commit commit,
            List<Link> links) {
        this(version, seed, base, edits, outcomes, purgedThrough, forgottenThrough, commit, links, HistoryBytes.NONE);
    }

    /** A name that has never been a table. */
    public static Snapshot none(long seed) {
        Commit none = new Commit(Commit.Kind.DROP, 0, 0, List.of(), 0, 0, Commit.NO_CHANGE);
        return new Snapshot(0, seed, Base.NONE.encode(), List.of(), List.of(), 0, 0, none, List.of());
    }

    /** The next version, with the commit's change as its newest run. {@code stored} is where this snapshot is. */
    public Snapshot edit(@Nullable FileRef stored, Commit next) {
        return advance(stored, next, base, append(edits, next.change()));
    }

    /** The next version, with another base and only the given edits on top of it. */
    public Snapshot replace(@Nullable FileRef stored, Commit next, FileRef newBase, List<Run> newEdits) {
        return advance(stored, next, newBase, List.copyOf(newEdits));
    }

    /** The same snapshot under a later version, for the jump that follows a recovery. */
    public Snapshot numbered(long later) {
        return new Snapshot(
                later, seed, base, edits, outcomes, purgedThrough, forgottenThrough, commit, links, historyBytes);
    }

    /** The same rows with adjacent runs of edits or outcomes merged. Unchanged unless all the inputs are still there. */
    public Snapshot compact(List<Run> inputs, Run output, long newestDropped) {
        List<Run> newEdits = Run.substitute(edits, inputs, output);
        long forgotten = newEdits.equals(edits) ? 0 : newestDropped;
        return new Snapshot(
                version,
                seed,
                base,
                newEdits,
                Run.substitute(outcomes, inputs, output),
                Math.max(purgedThrough, forgotten),
                Math.max(forgottenThrough, forgotten),
                commit,
                links,
                historyBytes);
    }

    /** The same version in other files, with no way back. Its commit has no change, and a revision that has always expired. */
    public Snapshot purged(FileRef newBase, List<Run> newEdits, List<Run> newOutcomes, long newestDropped) {
        Commit bare = new Commit(
                commit.kind(),
                -1,
                commit.wallMillis(),
                commit.tokens(),
                commit.upload(),
                commit.rows(),
                commit.fileChanges(),
                Commit.NO_CHANGE,
                "",
                commit.details());
        return new Snapshot(
                version,
                seed,
                newBase,
                newEdits,
                newOutcomes,
                version,
                Math.max(forgottenThrough, newestDropped),
                bare,
                List.of());
    }

    /** Adds a run of outcomes, and forgets the runs in which all are from before a revision. */
    public Snapshot remember(Run newOutcomes, long expiredBefore) {
        List<Run> kept = new ArrayList<>(outcomes.size() + 1);
        for (int index = 0; index < outcomes.size(); index++) {
            if (outcomes.get(index).newest() >= expiredBefore) {
                kept.add(outcomes.get(index));
            }
        }
        if (!newOutcomes.isEmpty()) {
            kept.add(newOutcomes);
        }
        return new Snapshot(
                version, seed, base, edits, kept, purgedThrough, forgottenThrough, commit, links, historyBytes);
    }

    /** The same snapshot with files at other addresses. Outcomes move first, so that what copies need lies together. */
    public Snapshot move(FileRef newBase, UnaryOperator<FileRef> outcomeFiles, UnaryOperator<FileRef> editFiles) {
        List<Run> newOutcomes = map(outcomes, outcomeFiles);
        return new Snapshot(
                version,
                seed,
                newBase,
                map(edits, editFiles),
                newOutcomes,
                purgedThrough,
                forgottenThrough,
                commit,
                links,
                historyBytes);
    }

    /** The same snapshot with the files of its commit at other addresses. */
    public Snapshot moveChange(UnaryOperator<FileRef> move) {
        return new Snapshot(
                version,
                seed,
                base,
                edits,
                outcomes,
                purgedThrough,
                forgottenThrough,
                commit.map(move),
                links,
                historyBytes);
    }

    public Snapshot withHistoryBytes(HistoryBytes bytes) {
        return new Snapshot(
                version, seed, base, edits, outcomes, purgedThrough, forgottenThrough, commit, links, bytes);
    }

    /** The files that this snapshot needs, apart from those that its base lists. */
    public List<FileRef> files() {
        List<FileRef> files = new ArrayList<>();
        files.add(base);
        edits.forEach(run -> files.addAll(run.files()));
        outcomes.forEach(run -> files.addAll(run.files()));
        return files;
    }

    public FileRef encode() {
        Encoder out = new Encoder(512).number(FORMAT_VERSION).number(version).number(seed);
        new Tagged()
                .with(LEFTOVERS_TAG, historyBytes.leftovers(), List.of(), HistoryBytes::encodeSpans)
                .with(LINGERING_TAG, historyBytes.lingering(), List.of(), HistoryBytes::encodeSpans)
                .encode(out);
        base.encode(out);
        out.list(edits, Run::encode)
                .list(outcomes, Run::encode)
                .number(purgedThrough)
                .number(forgottenThrough);
        commit.encode(out);
        out.list(links, (link, to) -> {
            link.snapshot().encode(to.number(link.version()));
            to.number(link.endRevision());
        });
        historyBytes.encode(out);
        return FileRef.seal(out);
    }

    /** What a snapshot's file begins with, which is all that its rows depend on. */
    public record Start(long version, long seed, FileRef base, List<Run> edits) {
        public static Start decode(byte[] file) {
            return Head.decode(new Decoder(file), formatOf(file)).start;
        }
    }

    private record Head(Start start, Tagged tagged) {
        static Head decode(Decoder in, int format) {
            long version = in.expectFormat(format, "a snapshot").number();
            long seed = in.number();
            Tagged tagged = format > 3 ? Tagged.decode(in, LAST_TAG, "a snapshot") : new Tagged();
            return new Head(new Start(version, seed, FileRef.decode(in), in.list(Run::decode)), tagged);
        }
    }

    private static int formatOf(byte[] file) {
        return Math.clamp(file[0], 1, FORMAT_VERSION);
    }

    public static Snapshot decode(byte[] file) {
        int format = formatOf(file);
        Decoder in = new Decoder(file);
        Head head = Head.decode(in, format);
        Start start = head.start;
        List<Run> outcomes = in.list(Run::decode);
        long purgedThrough = in.number();
        return new Snapshot(
                start.version,
                start.seed,
                start.base,
                start.edits,
                outcomes,
                purgedThrough,
                format > 2 ? in.number() : purgedThrough,
                Commit.decode(in, format),
                in.list(from -> new Link(from.number(), FileRef.decode(from), from.number())),
                new HistoryBytes(
                        format == 1 ? List.of() : HistoryBytes.decodeSpans(in),
                        head.tagged.get(LEFTOVERS_TAG, List.of(), HistoryBytes::decodeSpans),
                        head.tagged.get(LINGERING_TAG, List.of(), HistoryBytes::decodeSpans)));
    }

    /** Links go to the previous version and to the last multiple of each power of 32, so any version is few reads away. */
    private Snapshot advance(@Nullable FileRef stored, Commit next, FileRef newBase, List<Run> newEdits) {
        List<Link> newLinks = new ArrayList<>();
        if (version > 0) {
            newLinks.add(new Link(version, requireNonNull(stored), next.revision()));
            for (Link link : links) {
                if (level(link.version()) > level(version)) {
                    newLinks.add(link);
                }
            }
        }
        return new Snapshot(
                version + 1,
                seed,
                newBase,
                newEdits,
                outcomes,
                purgedThrough,
                forgottenThrough,
                next,
                newLinks,
                historyBytes);
    }

    private static int level(long version) {
        return Math.min(TOP_LINK_LEVEL, Long.numberOfTrailingZeros(version) / LINK_STRIDE_BITS);
    }

    private static List<Run> append(List<Run> runs, Run run) {
        List<Run> result = new ArrayList<>(runs.size() + 1);
        result.addAll(runs);
        if (!run.isEmpty()) {
            result.add(run);
        }
        return result;
    }

    @SuppressWarnings("ReferenceEquality") // A run of which no file moves comes back as it is.
    private static List<Run> map(List<Run> runs, UnaryOperator<FileRef> move) {
        List<Run> moved = runs;
        for (int index = 0; index < runs.size(); index++) {
            Run run = runs.get(index).map(move);
            if (run != runs.get(index)) {
                moved = moved == runs ? new ArrayList<>(runs) : moved;
                moved.set(index, run);
            }
        }
        return moved;
    }
}
