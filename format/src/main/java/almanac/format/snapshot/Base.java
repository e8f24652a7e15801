package almanac.format.snapshot;

import almanac.format.bytes.Address;
import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Tagged;
import almanac.format.cells.Columns;
import almanac.format.cells.Rename;
import almanac.format.cells.Schema;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.FileSet;
import almanac.format.keyed.Run;
import almanac.format.rule.Notes;
import almanac.format.rule.Presumptions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a snapshot that edits leave alone: the columns, the last file, and what uploads have shown of the edits.
 *
 * @param version the commit that made this base
 * @param replacedAt the last upload, restore or drop
 * @param past the bases before this one that history keeps, newest first
 * @param oldestVersion versions before this one lost their base
 */
public record Base(
        long version, long replacedAt, Content content, List<Past> past, long oldestVersion, Lineage lineage) {
    public static final Base NONE = new Base(0, 0, new Dropped(new byte[0]), List.of(), 0);
    static final int FORMAT_VERSION = 7;

    private static final int LINEAGE_TAG = 1;
    private static final int SYNC_NOTE_TAG = 2;
    private static final int OMISSIONS_TAG = 3;
    private static final int LINES_TAG = 4;

    /** Of its {@link Tagged} fields, which include those of its content. */
    private static final int LAST_TAG = LINES_TAG;

    /** The history keeps so many files that folds and merges have written anew. Every base lists them. */
    private static final int MOST_PAST = 1000;

    /** One whose lineage begins with it. */
    public Base(long version, long replacedAt, Content content, List<Past> past, long oldestVersion) {
        this(version, replacedAt, content, past, oldestVersion, Lineage.unknown(version, replacedAt));
    }

    /**
     * An earlier base: its first version, the uploads that own its objects, and the revision that ended it. The files that a
     * fold has replaced are listed in the same way, under the version of their base.
     *
     * @param tenure the first version of its {@link Tenure}
     * @param beforeFold the file that held the base until that fold
     * @param bytes of its file, or 0 if an earlier release listed it
     */
    public record Past(
            long tenure,
            long version,
            List<Long> owners,
            long endRevision,
            @Nullable FileRef beforeFold,
            long bytes) {

        private void encode(Encoder out) {
            out.number(version)
                    .number(version - tenure)
                    .list(owners, (owner, to) -> to.number(owner))
                    .number(endRevision)
                    .flag(beforeFold != null);
            if (beforeFold != null) {
                beforeFold.encode(out);
            }
            out.number(bytes);
        }

        private static Past decode(Decoder in, int format) {
            long version = in.number();
            return new Past(
                    version - (format > 3 ? in.number() : 0),
                    version,
                    in.list(Decoder::number),
                    in.number(),
                    in.flag() ? FileRef.decode(in) : null,
                    format > 4 ? in.number() : 0);
        }
    }

    /**
     * The room that its {@link Past} bases still take.
     *
     * @param fileBytes of the last file of each earlier tenure
     * @param rewrittenBytes of those that folds and merges have written anew
     */
    public record Earlier(long fileBytes, long rewrittenBytes) {}

    public sealed interface Content {}

    /**
     * @param notes runs of {@link Notes}, oldest first
     * @param uploadedMillis when the last file was committed, or 0. A restore leaves it as it is
     * @param presumed what holds of the places that have no notes
     */
    public record Live(Columns columns, FileLayer file, List<Run> notes, Presumptions presumed, long uploadedMillis)
            implements Content {
        public static Live empty(Schema schema) {
            return of(Columns.of(schema), FileLayer.EMPTY);
        }

        /** Of a table whose edits no upload has met. */
        public static Live of(Columns columns, FileLayer file) {
            return new Live(columns, file, List.of(), Presumptions.NONE, 0);
        }

        /** The same content in other files. */
        public Live with(FileLayer sameFile, List<Run> sameNotes) {
            return new Live(columns, sameFile, sameNotes, presumed, uploadedMillis);
        }

        /** The same stored rows and notes. */
        public Live with(Columns others) {
            return new Live(others, file, notes, presumed, uploadedMillis);
        }

        public Live uploadedAt(long millis) {
            return new Live(columns, file, notes, presumed, millis);
        }
    }

    /** There is no such table, or no longer. {@code settings} are those that it had, for a restore. */
    public record Dropped(byte[] settings) implements Content {}

    /** Null if there is no such table. */
    public @Nullable Schema schema() {
        return content instanceof Live live ? live.columns().schema() : null;
    }

    /** Null if there is no such table. */
    public @Nullable Columns columns() {
        return content instanceof Live live ? live.columns() : null;
    }

    public FileLayer file() {
        return content instanceof Live live ? live.file() : FileLayer.EMPTY;
    }

    public List<Run> notes() {
        return content instanceof Live live ? live.notes() : List.of();
    }

    public long uploadedMillis() {
        return content instanceof Live live ? live.uploadedMillis() : 0;
    }

    public Presumptions presumed() {
        return content instanceof Live live ? live.presumed() : Presumptions.NONE;
    }

    /** The revision at which this base was last folded, or 0. */
    public long foldedAt() {
        return past.stream()
                .filter(earlier -> earlier.version() == version)
                .mapToLong(Past::endRevision)
                .max()
                .orElse(0);
    }

    /** Given the horizons of the history, and of the versions that are kept beyond it. */
    public Earlier earlier(long expiredBefore, long keptSince) {
        Set<Long> tenures = new HashSet<>(Set.of(lineage.tenure().version()));
        long fileBytes = 0;
        long rewrittenBytes = 0;
        for (Past base : past) {
            boolean isLast = tenures.add(base.tenure());
            if (base.endRevision() >= expiredBefore
                    || lineage.keptSince(keptSince).stream()
                            .anyMatch(kept -> kept.endRevision() == base.endRevision())) {
                fileBytes += isLast ? base.bytes() : 0;
                rewrittenBytes += isLast ? 0 : base.bytes();
            }
        }
        return new Earlier(fileBytes, rewrittenBytes);
    }

    /** Every file that it names, but for those of its {@link Kept} versions. */
    public List<FileRef> files() {
        List<FileRef> files = new ArrayList<>(file().files());
        notes().forEach(run -> files.addAll(run.files()));
        lineage.trail().runs().forEach(run -> files.addAll(run.files()));
        lineage.standing().runs().forEach(run -> files.addAll(run.files()));
        return files;
    }

    /** The uploads that wrote its data files. */
    public List<Long> owners() {
        return file().files().stream()
                .map(file -> file.address() instanceof Address.Stored stored && stored.kind() == Address.Kind.BASE
                        ? stored.owner()
                        : 0L)
                .filter(owner -> owner != 0)
                .distinct()
                .toList();
    }

    /** The base of a table that is made empty at a version. */
    public Base create(long atVersion, Schema columns) {
        return new Base(
                atVersion,
                replacedAt,
                Live.empty(columns),
                past,
                oldestFrom(atVersion),
                lineage.began(tenureAt(atVersion)).with(Deliveries.NONE));
    }

    /**
     * The first base of the next {@link Tenure}, with the lineage of a drop. It remembers {@code keep} earlier tenures. An empty
     * base needs nothing kept, so it displaces none.
     */
    public Base replace(long atVersion, long revision, Content next, int keep) {
        List<Past> earlier = new ArrayList<>(past);
        if (!file().files().isEmpty()) {
            earlier.addFirst(ended(revision, null));
        }
        long oldest = oldestFrom(atVersion);
        while (earlier.stream().mapToLong(Past::tenure).distinct().count() > keep) {
            long dropped = earlier.getLast().tenure();
            earlier.removeIf(base -> base.tenure() == dropped);
            oldest = Math.max(
                    oldest, earlier.isEmpty() ? atVersion : earlier.getLast().tenure());
        }
        Lineage after = lineage.restored(tenureAt(atVersion)).keeping(List.of());
        return new Base(atVersion, atVersion, next, List.copyOf(earlier), oldest, after);
    }

    /** The base after a merge or a repeat, which displaces no tenure. Its lineage is still this one's. */
    public Base carryOn(long atVersion, long revision, Live next, long expiredBefore) {
        List<Past> earlier = pastSince(expiredBefore);
        boolean isRewritten =
                !next.file().keyed().equals(file().keyed()) || !next.file().sharesRowFilesWith(file());
        if (isRewritten && !owners().isEmpty()) {
            earlier.addFirst(ended(revision, null));
        }
        return new Base(atVersion, atVersion, next, List.copyOf(earlier), oldestVersion, lineage);
    }

    /** The same content and history at a much later version. */
    public Base jump(long atVersion) {
        return new Base(atVersion, atVersion, content, past, oldestVersion, lineage.jumped(atVersion));
    }

    /** False while the history has as many rewritten files as it may. Differences must then stay as they are. */
    public boolean mayBeRewritten(long expiredBefore) {
        return past.stream().filter(base -> base.endRevision() >= expiredBefore).count() < MOST_PAST;
    }

    /** With those versions kept. Their bases, which the one before this lists, stay listed even if a drop has displaced them. */
    public Base keeping(List<Kept> versions, Base before) {
        Stream<Past> theirs = before.past.stream()
                .filter(base -> versions.stream().anyMatch(kept -> kept.endRevision() == base.endRevision()));
        List<Past> all = Stream.concat(past.stream(), theirs).distinct().toList();
        return new Base(version, replacedAt, content, all, oldestVersion, lineage.keeping(versions));
    }

    /** The same, holding that object for its columns, which equals its own. */
    public Base sharing(Schema equal) {
        Live own = (Live) content;
        return with(own.with(own.columns().sharing(equal)));
    }

    public Base with(Lineage next) {
        return new Base(version, replacedAt, content, past, oldestVersion, next);
    }

    public Base with(Standing next) {
        return with(lineage.with(next));
    }

    public Base with(ColumnHistory next) {
        return with(lineage.with(next));
    }

    public Base with(Live same) {
        return new Base(version, replacedAt, same, past, oldestVersion, lineage);
    }

    public Base with(Deliveries next) {
        return with(lineage.with(next));
    }

    /** For a copy that is only read. It names no trail, and keeps no versions. A backup needs its deliveries, and a restore its merges. */
    public Base withoutLineage() {
        List<Past> folds =
                past.stream().filter(earlier -> earlier.version() == version).toList();
        return new Base(version, replacedAt, content, folds, oldestVersion)
                .with(lineage.deliveries())
                .with(lineage.standing())
                .with(lineage.columns().onlyFormerAt(version));
    }

    /** For one whose lineage begins with it. The count tells a table that was never replaced from one of an earlier release. */
    public Base countingMergesOf(Base earlier) {
        long merges = earlier.lineage.trail().merges();
        return with(lineage.with(Trail.empty(merges)).with(Tenure.at(version, merges)));
    }

    private Tenure tenureAt(long atVersion) {
        return Tenure.at(atVersion, lineage.trail().merges());
    }

    private Past ended(long revision, @Nullable FileRef beforeFold) {
        return new Past(lineage.tenure().version(), version, owners(), revision, beforeFold, file().bytes());
    }

    /** Those of earlier tenures stay, to be counted. */
    private List<Past> pastSince(long expiredBefore) {
        List<Past> earlier = new ArrayList<>(past);
        earlier.removeIf(base -> base.tenure() == lineage.tenure().version() && base.endRevision() < expiredBefore);
        return earlier;
    }

    /** A name's history begins with its first base, which after a recovery is not at version 1. */
    private long oldestFrom(long nextVersion) {
        return version == 0 ? nextVersion : oldestVersion;
    }

    /**
     * The same rows with adjacent differences, notes, traces or stamps merged. Unchanged unless all the inputs are still there.
     *
     * @param needlessThrough the version up to which a merge of traces has left them out
     */
    public Base compact(List<Run> inputs, Run output, long needlessThrough) {
        if (!(content instanceof Live live)) {
            return this;
        }
        Standing standing = lineage.standing();
        FileLayer file = file().withDifferences(Run.substitute(file().differences(), inputs, output));
        return new Base(
                version,
                replacedAt,
                live.with(file, Run.substitute(notes(), inputs, output)),
                past,
                oldestVersion,
                lineage.with(lineage.trail().compact(inputs, output, needlessThrough))
                        .with(standing.with(Run.substitute(standing.runs(), inputs, output))));
    }

    /**
     * The same rows after a fold at that revision. Unchanged unless its file is {@code input}, or that with more differences.
     * This base's earlier versions still name the old files, so those stay while the history has them.
     *
     * @param stored where this base is
     */
    public Base fold(FileRef stored, FileLayer input, FileLayer output, long revision, long expiredBefore) {
        FileLayer file = file().fold(input, output);
        if (!(content instanceof Live live) || file.equals(file())) {
            return this;
        }
        List<Past> earlier = pastSince(expiredBefore);
        earlier.addFirst(ended(revision, stored));
        return new Base(
                version, replacedAt, live.with(file, live.notes()), List.copyOf(earlier), oldestVersion, lineage);
    }

    /** The same base with files at other addresses. Notes and the lineage move first, so that what copies need lies together. */
    public Base move(UnaryOperator<FileRef> noteFiles, UnaryOperator<FileRef> dataFiles) {
        if (!(content instanceof Live live)) {
            return with(lineage.move(noteFiles));
        }
        List<Run> notes = live.notes().stream().map(run -> run.map(noteFiles)).toList();
        Lineage movedLineage = lineage.move(noteFiles);
        Live moved = live.with(live.file().map(dataFiles), notes);
        return new Base(version, replacedAt, moved, past, oldestVersion, movedLineage);
    }

    public FileRef encode() {
        Encoder out = new Encoder().number(FORMAT_VERSION).number(version).number(replacedAt);
        new Tagged()
                .with(LINEAGE_TAG, lineage, Lineage.unknown(version, replacedAt), Lineage::encode)
                .with(SYNC_NOTE_TAG, lineage.deliveries().noteBesideTag(), (note, to) -> to.text(note))
                .with(OMISSIONS_TAG, lineage.trail().omissions(), Omissions.NONE, Omissions::encode)
                .with(LINES_TAG, lineage.standing().lines(), Lines::encode)
                .encode(out);
        switch (content) {
            case Dropped(byte[] settings) -> out.flag(false).bytes(settings);
            case Live live -> {
                live.columns().encode(out.flag(true));
                live.file().encode(out);
                live.presumed().encode(out.list(live.notes(), Run::encode));

                out.number(live.uploadedMillis());
            }
        }
        out.list(past, Past::encode).number(oldestVersion);
        return FileRef.seal(out);
    }

    public static Base decode(byte[] stored) {
        if (stored[0] == 1) {
            return decodeFormat1(new Decoder(stored, 1));
        }
        int format = Math.clamp(stored[0], 2, FORMAT_VERSION);
        Decoder in = new Decoder(stored).expectFormat(format, "a base");
        long version = in.number();
        long replacedAt = in.number();
        Tagged tagged = format > 3 ? Tagged.decode(in, LAST_TAG, "a base") : new Tagged();
        Content content;
        Lineage unknown = Lineage.unknown(version, replacedAt);
        if (in.flag()) {
            Columns columns = format > 6 ? Columns.decode(in) : Columns.of(Schema.decode(in));
            FileLayer file = FileLayer.decode(in, format);
            List<Run> notes = in.list(Run::decode);
            Presumptions presumed = Presumptions.decode(in, format > 5);
            unknown = format > 6 ? unknown : unknown.with(FormerColumns.of(version, in.list(Rename::decode)));
            content = new Live(columns, file, notes, presumed, in.number());
        } else {
            content = new Dropped(in.bytes());
        }
        Lineage lineage = tagged.get(LINEAGE_TAG, unknown, from -> Lineage.decode(from, format))
                .with(tagged.get(OMISSIONS_TAG, Omissions.NONE, Omissions::decode));
        lineage = lineage.with(lineage.standing().with(tagged.get(LINES_TAG, Lines.NONE, Lines::decode)));
        String syncNote = tagged.get(SYNC_NOTE_TAG, Decoder::text);
        if (syncNote != null) {
            lineage = lineage.with(lineage.deliveries().noting(syncNote));
        }
        return new Base(version, replacedAt, content, in.list(from -> Past.decode(from, format)), in.number(), lineage);
    }

    private static Base decodeFormat1(Decoder in) {
        long version = in.number();
        long replacedAt = in.number();
        Schema schema = in.flag() ? Schema.decode(in) : null;
        FileLayer file = FileLayer.keyed(FileSet.decode(in), false);
        return new Base(
                version,
                replacedAt,
                schema == null ? NONE.content() : Live.of(Columns.of(schema), file),
                in.list(from -> {
                    long began = from.number();
                    return new Past(
                            began,
                            began,
                            Stream.of(from.number()).filter(owner -> owner != 0).toList(),
                            from.number(),
                            null,
                            0);
                }),
                in.number());
    }
}
