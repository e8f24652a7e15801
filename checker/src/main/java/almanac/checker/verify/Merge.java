package almanac.checker.verify;

import almanac.checker.record.Request;
import almanac.reference.Edited;
import almanac.reference.Incoming;
import almanac.reference.LateUndo;
import almanac.reference.Meeting;
import almanac.reference.MergeMeeting;
import almanac.reference.Merges;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An upload, a restore or an undo with some base, on top of some version, as the reference model needs it. */
final class Merge {
    private final Model model;
    private final Request request;
    private final long base;
    private final long before;

    /** The keys that a merge leaves alone. */
    private final Set<String> superseded;

    private @Nullable LastFile file;
    private @Nullable MergeMeeting mergesMet;

    Merge(Model model, Request request, long base, long before) {
        this(model, request, base, before, Set.of());
    }

    Merge(Model model, Request request, long base, long before, Set<String> superseded) {
        this.model = model;
        this.request = request;
        this.base = base;
        this.before = before;
        this.superseded = superseded;
    }

    Model model() {
        return model;
    }

    long base() {
        return base;
    }

    long before() {
        return before;
    }

    /** The file under the table afterwards. */
    LastFile file() {
        if (file == null && isReplace()) {
            file = ownFile().with(mergesMet().kept(), mergesMet()::row);
        } else if (file == null) {
            file = with(ownFile(), savedLater());
        }
        return file;
    }

    /** What a replace makes of the merges. Other uploads meet none. */
    MergeMeeting mergesMet() {
        if (mergesMet == null) {
            Merges met = isReplace() ? model.merges(before).renamed(renames()) : Merges.NONE;
            mergesMet = new MergeMeeting(met, columns(), ownFile()::row, terms());
        }
        return mergesMet;
    }

    /** The table's afterwards. */
    Merges merges() {
        if (request instanceof Request.Upload) {
            return isMerge() ? model.merges(before).then(saved()) : mergesMet().after();
        }
        return model.merges(source()).then(savedLater());
    }

    /** The rows of a merge. */
    Merges saved() {
        return request instanceof Request.Upload upload && isMerge()
                ? Merges.of(before + 1, upload.file().namedKeys(), upload.file()::row)
                        .without(superseded::contains)
                        .renamed(presentNames(upload))
                : Merges.NONE;
    }

    private Merges savedLater() {
        return laterMerges().stream()
                .map(version ->
                        Objects.requireNonNull(model.savedMerges.get(version)).rows())
                .reduce(Merges.NONE, Merges::then)
                .renamed(renames());
    }

    private static LastFile with(LastFile file, Merges merges) {
        return file.with(
                merges.byKey().keySet(),
                key -> Objects.requireNonNull(merges.byKey().get(key)).cells());
    }

    /** No run lasts as long as the default {@code merge_hours}. */
    private MergeMeeting.Terms terms() {
        boolean overwrites = request instanceof Request.Upload upload
                && (upload.overwriteEdits()
                        || upload.options().base() != null
                        || upload.more().containsKey("overwrite_merges"));
        return new MergeMeeting.Terms(base, 0, overwrites);
    }

    private boolean isReplace() {
        return request instanceof Request.Upload && !isMerge();
    }

    private List<String> columns() {
        return request instanceof Request.Upload upload
                ? upload.file().columns().stream()
                        .map(name -> presentNames(upload).getOrDefault(name, name))
                        .toList()
                : model.file(source()).columns();
    }

    /** A merge needs the table's columns, and an undo those of the merges that it takes in, and all their rows. */
    boolean hasUnfitMerge() {
        return (isMerge() || request instanceof Request.Undo && !laterMerges().isEmpty()) && changesColumns()
                || mergesAfterUndoneMerge()
                        .anyMatch(later -> later.base() < base && later.count("superseded_rows") > 0);
    }

    private Stream<Write> mergesAfterUndoneMerge() {
        return request instanceof Request.Undo && model.savedMerges.containsKey(base)
                ? laterMerges().stream()
                        .map(version -> Objects.requireNonNull(model.savedMerges.get(version))
                                .write())
                : Stream.empty();
    }

    boolean isMerge() {
        return request instanceof Request.Upload upload && upload.file().merges();
    }

    /** The versions of those that are put into its file. */
    List<Long> laterMerges() {
        return model.erasBetween(base, isMerge() ? base : before).entrySet().stream()
                .filter(era -> era.getValue() == Model.Kind.MERGE)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Whether something was committed after its base that it can't follow. */
    boolean hasRival() {
        return model.erasBetween(base, before).values().stream().anyMatch(kind -> switch (kind) {
            case MERGE -> request instanceof Request.Restore;
            case REPEAT -> !isMerge() && !(request instanceof Request.Undo);
            case REPLACE -> !isMerge();
            case RESTORE -> true;
        });
    }

    boolean undoesRepeat() {
        return request instanceof Request.Undo
                && model.erasBetween(base - 1, base).containsValue(Model.Kind.REPEAT);
    }

    /** The one that its own is counted against. */
    LastFile previousFile() {
        return model.file(laterMerges().isEmpty() ? before : base);
    }

    /** Without the rows of other merges that it takes in or keeps. */
    LastFile ownFile() {
        if (request instanceof Request.Upload upload) {
            return isMerge() ? with(model.file(before), saved()) : LastFile.of(upload.file());
        }
        return model.file(source());
    }

    /** The version that a restore or an undo brings back. */
    private long source() {
        return request instanceof Request.Restore restore ? restore.version() : base - 1;
    }

    /** A restore or an undo gives columns their old names back. */
    private Map<String, String> renames() {
        return request instanceof Request.Upload upload
                ? upload.renames()
                : model.columns.backTo(source(), model.file(source()).columns(), before, presentColumns());
    }

    private List<String> presentColumns() {
        return model.exists(before) ? model.file(before).columns() : List.of();
    }

    /** Tells the model what its commit does to the columns. */
    void noteColumns(long version) {
        if (request instanceof Request.Upload) {
            model.columns.replace(version, presentColumns(), renames(), columns());
        } else {
            model.columns.bringBack(version, source());
        }
    }

    /** A merge follows the renames that came while it was open. */
    private Map<String, String> presentNames(Request.Upload upload) {
        String extra = upload.file().extra();
        if (extra == null || !isMerge()) {
            return Map.of();
        }
        return Stream.concat(Stream.of(base), model.erasBetween(base, before).keySet().stream())
                .filter(version -> model.file(version).columns().contains(extra))
                .flatMap(version -> model.columns.follow(extra, version, before, presentColumns()).stream())
                .findFirst()
                .map(name -> Map.of(extra, name))
                .orElse(Map.of());
    }

    /** A run is far shorter than any {@code settle_hours} but 0, so all its uploads count as made at one moment. */
    Meeting meet() {
        Map<String, Edited> edits = model.edits(before);
        edits.replaceAll((_, edited) -> renames().isEmpty() ? edited : edited.renamed(renames()));
        LastFile file = file();
        if (request instanceof Request.Undo) {
            List<LateUndo.Later> since = model.mergesAndRepeatsBetween(base, before).stream()
                    .map(later -> new LateUndo.Later(later.saved(), later.before(), later.meeting(), renames()))
                    .toList();
            LateUndo undo = new LateUndo(base, model.edits(source()), since, edits);
            Incoming.Way back =
                    new Incoming.Restore(undo.returning(model.file(source())::row, _ -> null, file.columns()));
            return new Meeting(
                    undo.present(model.file(source())::row), new Incoming(file.columns(), file::row, base, back));
        }
        Predicate<String> named = isMerge() ? saved().byKey()::containsKey : _ -> true;
        Incoming.Way way = request instanceof Request.Upload upload
                ? new Incoming.Upload(
                        Incoming.Earlier.of(
                                upload.overwriteEdits(), upload.options().base() != null, upload.onClash()),
                        0,
                        model.settleMillis,
                        upload.isOfSecondSender() ? "second" : "first")
                : new Incoming.Restore(model.edits(source()));
        return new Meeting(
                edits,
                new Incoming(file.columns(), file::row, base, way),
                named,
                mergesMet().kept(),
                mergesMet()::sent);
    }

    @Nullable
    Map<String, String> result(Meeting meeting, String key) {
        Edited edited = meeting.edits().get(key);
        return edited == null ? file().row(key) : edited.row();
    }

    /** A key's row before the commit, in the new columns. One that is added is empty. */
    @Nullable
    Map<String, String> reshaped(String key) {
        Map<String, String> row =
                Edited.not(model.row(before, key)).renamed(renames()).row();
        if (row == null) {
            return null;
        }
        Map<String, String> reshaped = new HashMap<>();
        file().columns().forEach(column -> reshaped.put(column, row.getOrDefault(column, "")));
        return reshaped;
    }

    /** Renaming one is no change. */
    boolean changesColumns() {
        return model.exists(before)
                && !model.file(before).columns().stream()
                        .map(column -> renames().getOrDefault(column, column))
                        .toList()
                        .equals(columns());
    }

    /** A row of the table before it, under the names that it gives the columns. */
    @Nullable
    Map<String, String> renamed(@Nullable Map<String, String> row) {
        return Edited.not(row).renamed(renames()).row();
    }

    boolean renamesNoColumn() {
        return request instanceof Request.Upload
                && !model.file(before).columns().containsAll(renames().keySet());
    }

    /** Whether the guard against shrunk and cut files stops it. */
    boolean shrinks() {
        Set<String> leftOut = isReplace() ? terms().leftOut(model.merges(base)) : Set.of();
        return request instanceof Request.Upload upload
                && !upload.more().containsKey("allow_shrink")
                && model.size(ownFile().with(leftOut, _ -> null))
                        .isTooSmallAfter(model.size(previousFile().with(leftOut, _ -> null)));
    }

    boolean missesExpectedRows() {
        String expected =
                request instanceof Request.Upload upload ? upload.more().get("expect_rows") : null;
        return expected != null
                && Long.parseLong(expected) != model.size(ownFile()).rows();
    }
}
