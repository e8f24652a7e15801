package almanac.engine.simulation;

import almanac.engine.catalog.Placement;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.TableName;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.RuleOptions;
import almanac.engine.protocol.UploadOptions;
import almanac.format.cells.Schema;
import almanac.format.rule.MergeStamp;
import almanac.format.rule.Terms;
import almanac.format.snapshot.Commit;
import almanac.format.snapshot.FileChanges;
import almanac.reference.FileSize;
import almanac.reference.Incoming;
import almanac.reference.LateUndo;
import almanac.reference.MergeMeeting;
import almanac.reference.Merges;
import almanac.reference.Place;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The one history of a table, as the model has it. */
final class Ledger {
    /**
     * The table after one request. Edits that share a version have a step each.
     *
     * @param sinceMillis the moment from which the age of this step counts
     * @param replaced null unless it is an upload or a restore
     */
    record Step(
            Model table,
            Commit.Kind kind,
            List<Edit> edits,
            Replaced replaced,
            ColumnIds ids,
            long atMillis,
            long sinceMillis,
            boolean isPurge) {
        Step(
                Model table,
                Commit.Kind kind,
                List<Edit> edits,
                Replaced replaced,
                ColumnIds ids,
                long atMillis,
                long sinceMillis) {
            this(table, kind, edits, replaced, ids, atMillis, sinceMillis, false);
        }

        boolean beginsTenure() {
            return !isPurge && (kind == Commit.Kind.DROP || (replaced != null && replaced.beginsTenure()));
        }
    }

    /** Why an upload can't commit, and what else it might be told. */
    record Verdict(Set<ErrorCode> must, Set<ErrorCode> may, Replaced replaced) {}

    final TableName name;

    /** As the pointer store has them. */
    Placement settings = Placement.DEFAULT;

    /** Each policy that the table has had, the present one last. */
    final List<EditPolicy> policies = new ArrayList<>(List.of(EditPolicy.UNSET));

    /** The last version at which the columns, their order or their spelling changed. */
    long columnsChangedAt;

    /** The step that the last purge made, or 0. */
    int purgedStep;

    long purgedAtMillis;

    /** Whether a purge has been asked for. One that fails may have ended its uploads in review. */
    boolean isBeingPurged;

    private final Cluster cluster;
    private final NavigableSet<Integer> purgedSteps = new TreeSet<>();
    private final List<Step> steps =
            new ArrayList<>(List.of(new Step(Model.NONE, Commit.Kind.DROP, List.of(), null, ColumnIds.NONE, 0, 0)));
    private final List<Integer> lastStepOfVersion = new ArrayList<>(List.of(0));

    final LastEdits lastEdits = new LastEdits();
    final MergeHours mergeHours = new MergeHours();

    /** As they are after each step. */
    private final List<Merges> mergesAt = new ArrayList<>(List.of(Merges.NONE));

    /** The versions that ended a tenure. */
    private final List<Long> replacements = new ArrayList<>();

    Ledger(Cluster cluster, TableName name) {
        this.cluster = cluster;
        this.name = name;
    }

    Model now() {
        return steps.getLast().table();
    }

    long nowMillis() {
        return cluster.world.nowMillis();
    }

    int lastStep() {
        return steps.size() - 1;
    }

    int lastStepOf(long version) {
        return lastStepOfVersion.get((int) version);
    }

    Model at(long version) {
        return stepOf(version).table();
    }

    Step stepOf(long version) {
        if (version > now().version()) {
            throw new AssertionError(name + " shows version " + version + ", which was never committed");
        }
        return steps.get(lastStepOf(version));
    }

    /** The steps at which the table may have shown a version. A purge adds one. */
    IntStream stepsOf(long version) {
        return IntStream.concat(
                        IntStream.of(lastStepOf(version)), purgedSteps.stream().mapToInt(step -> step - 1))
                .filter(step -> steps.get(step).table().version() == version);
    }

    /** Each state from a step until now. */
    Stream<Model> since(int step) {
        return steps.subList(step, steps.size()).stream().map(Step::table);
    }

    long versionAt(long millis) {
        return steps.get(stepAt(millis)).table().version();
    }

    int stepAt(long millis) {
        int step = lastStep();
        while (step > 0 && steps.get(step).atMillis() >= millis) {
            step--;
        }
        return step;
    }

    List<Edit> editsOf(long version) {
        return editsBetween(version - 1, lastStepOf(version));
    }

    void add(Step step) {
        long version = step.table().version();
        if (step.table().replacedAt() == version
                && now().exists()
                && (step.replaced() == null || step.replaced().beginsTenure())) {
            replacements.add(version);
        }
        Merges merges = step.kind() == Commit.Kind.COLUMNS
                ? mergesAt.getLast().renamed(columnsAt(lastStep()).renames(step.ids()))
                : step.table().exists() ? mergesAt.getLast() : Merges.NONE;
        if (step.kind() == Commit.Kind.DROP) {
            mergeHours.dropped(version, nowMillis());
        }
        steps.add(step);
        mergesAt.add(step.replaced() != null ? step.replaced().merging.after() : merges);
        if (version < lastStepOfVersion.size()) {
            lastStepOfVersion.removeLast();
        }
        lastStepOfVersion.add(lastStep());
    }

    /** A purge makes no version, but changes the file beneath the current one. */
    void purge(Model purged) {
        Step last = steps.getLast();
        mergesAt.add(mergesAt.getLast()
                .without(key ->
                        last.table().file().containsKey(key) && !purged.file().containsKey(key))
                .doubting(row -> row.cells() == null && mergeHours.mayHaveLapsed(row.version(), nowMillis())));
        steps.add(new Step(
                purged,
                last.kind(),
                List.of(),
                last.replaced(),
                last.ids(),
                last.atMillis(),
                last.sinceMillis(),
                true));
        purgedStep = lastStep();
        purgedAtMillis = nowMillis();
        purgedSteps.add(purgedStep);
        lastStepOfVersion.set((int) purged.version(), purgedStep);
    }

    Model lastPurged() {
        return steps.get(purgedStep).table();
    }

    /** Whether the promise to keep a version's rows has run out. */
    boolean mayHaveExpired(long version) {
        return mayHaveLeftHistory(version) && !isKept(version);
    }

    /** Whether it is just before one of the last replaces or drops, and is owed beyond the history. */
    boolean isKept(long version) {
        List<Long> later =
                replacements.stream().filter(ended -> ended > version).toList();
        return later.contains(version + 1)
                && later.size() <= cluster.settings.pastUploads()
                && version >= lastPurged().version()
                && cluster.world.nowMillis() - stepOf(version + 1).sinceMillis() < cluster.settings.undoMillis();
    }

    boolean mayHaveLeftHistory(long version) {
        if (version >= now().version()) {
            return false;
        }
        long after = at(version).exists() ? version : version - 1;
        return changesMayHaveExpired(version)
                || replacements.stream().filter(ended -> ended > after).count() > cluster.settings.pastUploads();
    }

    /** Whether the promise to keep the commit after a version has run out. */
    boolean changesMayHaveExpired(long after) {
        return after < lastPurged().version()
                || after < now().version()
                        && isOlderThanHistory(stepOf(after + 1).sinceMillis());
    }

    boolean mayHaveIdled(long sinceMillis) {
        return cluster.world.nowMillis() - sinceMillis >= cluster.settings.uploadIdleMillis();
    }

    boolean isOlderThanHistory(long sinceMillis) {
        return cluster.world.nowMillis() - sinceMillis >= cluster.settings.historyMillis();
    }

    /**
     * What the documented rules say of an upload or a restore that meets the table at a step. There are several verdicts if it
     * is in doubt whose hours were over, and the one that keeps the most merges is the first.
     */
    List<Verdict> judge(Ask ask, Ask.Opening opening, int step) {
        if (!ask.isReplace() || opening.base() > steps.get(step).table().version()) {
            return List.of(judge(ask, opening, step, 0));
        }
        LongStream versions = Stream.of(mergesAt.get(step), mergesAt.get(Math.min(lastStepOf(opening.base()), step)))
                .flatMapToLong(Merges::versions);
        return mergeHours.lapsedThrough(versions, ask, opening).stream()
                .map(lapsed -> judge(ask, opening, step, lapsed))
                .toList();
    }

    private Verdict judge(Ask ask, Ask.Opening opening, int step, long lapsedThrough) {
        long base = baseOf(ask, opening, step);
        Model table = steps.get(step).table();
        UploadOptions options = ask.options();
        Verdict verdict = new Verdict(EnumSet.noneOf(ErrorCode.class), EnumSet.noneOf(ErrorCode.class), null);
        if (base > table.version()) {
            verdict.must().add(ErrorCode.INVALID_BASE);
            return verdict;
        }
        if (options.ruleOptions().mode() == RuleOptions.Mode.EDITS) {
            return judgeAsEdits(ask, opening, step, verdict);
        }
        Meanwhile meanwhile = new Meanwhile(steps.subList(Math.min(lastStepOf(base), step) + 1, step + 1));
        boolean undoesRepeat =
                ask.isUndo() && stepOf(base).replaced() != null && stepOf(base).replaced().isRepeat;
        if (undoesRepeat || meanwhile.hasRivalOf(ask) || (ask.refuses() && table.version() > base)) {
            verdict.must().add(ErrorCode.CONFLICT);
        }
        if (!options.create() && !table.exists()) {
            verdict.must().add(ErrorCode.TABLE_NOT_FOUND);
        }
        if ((mayHaveLeftHistory(base)
                        && !(ask.isUndo() && isKept(base - 1) && !meanwhile.hasRivalOf(ask))
                        && (options.base() != null || !outlastsPurges(ask)))
                || (ask.intent instanceof Intent.Restore restore && mayHaveExpired(restore.version()))) {
            verdict.may().add(ErrorCode.VERSION_EXPIRED);
        }
        ColumnIds present = steps.get(step).ids();
        ColumnStory.Fit fit;
        Model incoming;
        try {
            fit = judgeColumns(ask, opening, base, step, verdict);
            incoming = incoming(ask, table);
        } catch (AlmanacException e) {
            verdict.must().add(e.code());
            verdict.may().addAll(flawsOf(ask, table));
            return verdict;
        }
        if (verdict.must().contains(ErrorCode.SCHEMA_MISMATCH) || verdict.must().contains(ErrorCode.CONFLICT)) {
            verdict.may()
                    .addAll(List.of(
                            ErrorCode.RULE_VIOLATION,
                            ErrorCode.SOURCE_CHANGED,
                            ErrorCode.TOO_FEW_ROWS,
                            ErrorCode.TOO_MANY_REMOVED));
            return verdict;
        }
        ColumnIds ids = fit.after();
        Map<String, String> renames = present.namesMeeting(ids);
        Map<String, String> ownNames = fit.own().namesIn(ids);
        table = table.renamed(renames);
        if (ask.intent instanceof Intent.Restore restore
                && at(restore.version()).exists()) {
            ColumnStory source = columnsAt(lastStepOf(restore.version()));
            ownNames = source.renames(ids);
            incoming = source.tableWith(ids).numbered(incoming.version());
        } else {
            incoming = incoming.inColumns(
                    ownNames,
                    ask.isMerge()
                            ? incoming.renamed(ownNames).names().stream()
                                    .filter(name -> !Place.isRemoved(name))
                                    .toList()
                            : ids.byName().keySet());
        }
        Merging merging = null;
        if (ask.isMerge()) {
            merging = merging(incoming, opening, step);
            incoming = Csv.merged(incoming.without(merging.superseded()), table);
            if (merging.hidden()
                    .carriedIn(name -> !Place.isRemoved(name))
                    .findAny()
                    .isPresent()) {
                verdict.must().add(ErrorCode.CONFLICT);
            }
        }
        Gates gates = new Gates(opening.policy());
        if (ask.intent instanceof Intent.Replace file && gates.refuse(file, rulesByHeader(fit.own(), opening, step))) {
            verdict.must().add(ErrorCode.RULE_VIOLATION);
        }
        if (ask.rule().ifSource() != null && !ask.rule().ifSource().equals(sourceAt(step))) {
            verdict.must().add(ErrorCode.SOURCE_CHANGED);
        }
        Model sent = incoming;
        long merges = ask.isMerge() || meanwhile.hasRivalOf(ask) ? 0 : meanwhile.merges();
        boolean lacksACell = ask.intent instanceof Intent.Restore restore
                && at(restore.version()).exists()
                && columnsAt(step).hadMergeWithout(fit.own(), base);
        if (merges > 0 && !ask.isReplace() && (lacksACell || !table.hasShapeOf(sent))) {
            verdict.must().add(ErrorCode.CONFLICT);
            return verdict;
        }
        boolean undoesMerge =
                ask.isUndo() && stepOf(base).replaced() != null && stepOf(base).replaced().isMerge;
        // Only the history tells whether the upload that made a table was a merge.
        boolean mayUndoMerge = undoesMerge || (ask.isUndo() && !at(base - 1).exists() && mayHaveLeftHistory(base));
        if (mayUndoMerge && meanwhile.hasMergeOvertakenAcross(base)) {
            (undoesMerge ? verdict.must() : verdict.may()).add(ErrorCode.CONFLICT);
        }
        if (mayUndoMerge
                && mayHaveLeftHistory(base)
                && mergesAt.get(step).carriedIn(_ -> true).findAny().isPresent()) {
            // Nothing then tells whether a carried cell is its own.
            verdict.may().add(ErrorCode.CONFLICT);
        }
        if (ask.isUndo()
                && meanwhile.hasUnrecordedMerge()
                && (mayUndoMerge || columnsAt(step).hasGainedAny())) {
            // It assumes the worst of them. MergeOmissionsTest has the undos that must pass all the same.
            verdict.may().add(ErrorCode.CONFLICT);
        }
        MergeMeeting.Terms terms = new MergeMeeting.Terms(base, lapsedThrough, ask.overwritesMerges(opening));
        Merges atBase = ask.isReplace()
                ? mergesAt.get(Math.min(lastStepOf(base), step))
                        .renamed(stepOf(base).ids().namesIn(ids))
                : Merges.NONE;
        if (ask.isReplace()) {
            MergeMeeting met =
                    new MergeMeeting(unendedAt(step).renamed(renames), sent.columns(), sent.file()::get, terms);
            Merges after = met.after()
                    .doubting(
                            row -> row.version() <= base && mergeHours.mayHaveLapsed(row.version(), opening.millis()));
            merging = new Merging(after, Merges.NONE, Merges.NONE, Set.of(), met);
            incoming = sent.withFile(met.kept(), met::row);
        } else {
            incoming = merges == 0 ? sent : meanwhile.into(sent, ids);
        }
        if (ask.intent instanceof Intent.Restore restore) {
            Merges later = meanwhile.merged(mergesAt.get(step), ids).notCarrying(version -> version <= base);
            merging = Merging.ofRestore(mergesWith(later, lastStepOf(restore.version()), ownNames));
        }
        if (ask.isUndo() && !meanwhile.hasRivalOf(ask)) {
            LateUndo undo = meanwhile.undo(base, sent, table, ids);
            List<String> older = sent.columns().stream()
                    .filter(name -> columnsAt(step).hadBy(base, ids.of(name)))
                    .toList();
            if (merges > 0 && undo.keepsCarriedCell(sent.file()::get, table.file()::get, older)) {
                verdict.must().add(ErrorCode.CONFLICT);
            }
            table = table.with(undo.present(sent.file()::get));
            incoming = incoming.with(undo.returning(sent.file()::get, sent.erased()::get, incoming.columns()));
        }
        if (ask.isMerge()) {
            table = meanwhile.withoutKeysEmptiedBeforeAReplace(table);
        }
        boolean isAsSent = merges > 0 && !ask.isUndo();
        Model previous = isAsSent
                ? at(base).inColumns(
                                stepOf(base).ids().namesIn(ids), ids.byName().keySet())
                : table;
        Replaced.Sizes sizes = new Replaced.Sizes(
                (ask.isReplace() ? sent : incoming).size().rows(),
                previous.size().rows(),
                merges);
        Replaced replaced = new Replaced(
                ask, opening.order(), table, incoming, present, ids, merging, sizes, base, way(ask, opening, incoming));
        MergeMeeting earlier = new MergeMeeting(atBase, sent.columns(), sent.file()::get, terms);
        Model asSent = sent.withFile(earlier.kept(), earlier::row);
        // With the cells of the columns that have come back since.
        Model wasAtBase = !ask.isReplace() || merges == 0
                ? steps.get(step).table()
                : at(base).exists() ? columnsAt(lastStepOf(base)).tableWith(present) : previous;
        replaced.differsAsSent = meanwhile
                .mergedKeys()
                .anyMatch(key ->
                        !Objects.equals(asSent.file().get(key), wasAtBase.file().get(key)));
        replaced.mayLackItsBase = mayHaveLeftHistory(base);
        replaced.purgedAt = purgedStep <= step ? lastPurged().version() : 0;
        Set<String> leftOut = terms.leftOut(atBase);
        Model guarded = ask.isReplace() ? sent.without(leftOut) : replaced.result();
        if (!options.allowEmpty()
                && !opening.policy().allowsShrink()
                && guarded.sizeAsSent()
                        .isTooSmallAfter(previous.without(leftOut).sizeAsSent())) {
            verdict.must().add(ErrorCode.TOO_FEW_ROWS);
        }
        if (ask.intent instanceof Intent.Replace
                && !Boolean.TRUE.equals(ask.rule().allowShrink())
                && gates.refuseRemovals(previous.without(leftOut), guarded)) {
            verdict.must().add(ErrorCode.TOO_MANY_REMOVED);
        }
        if (ask.isReplace()
                && !options.reviews()
                && !Boolean.TRUE.equals(ask.rule().allowLargeChange())
                && gates.refuseChanges(wasAtBase.without(leftOut), renames, guarded)) {
            verdict.must().add(ErrorCode.TOO_MANY_CHANGED);
        }
        if (replaced.meeting.mayConflict()) {
            (replaced.meeting.mustConflict() ? verdict.must() : verdict.may()).add(ErrorCode.CONFLICT);
        }
        return new Verdict(verdict.must(), verdict.may(), replaced);
    }

    /** A merge leaves alone each key that one which was opened after it has saved. */
    private Merging merging(Model merge, Ask.Opening opening, int step) {
        Set<String> superseded = steps.subList(0, step + 1).stream()
                .map(Step::replaced)
                .filter(other -> other != null && other.order > opening.order())
                .flatMap(other -> other.merging.saved().byKey().keySet().stream())
                .filter(merge.file()::containsKey)
                .collect(Collectors.toCollection(TreeSet::new));
        Merges saved = Merges.of(
                steps.get(step).table().version() + 1,
                merge.without(superseded).file().keySet(),
                Csv.merged(merge, Model.NONE).file()::get);
        Merges after = mergesWith(saved, step, Map.of());
        return opening.level() >= MergeStamp.CARRYING_LEVEL
                ? new Merging(after, saved, Merges.NONE, superseded, null)
                : new Merging(
                        after.then(saved),
                        saved,
                        after.without(key -> !saved.byKey().containsKey(key)),
                        superseded,
                        null);
    }

    /** Those at a step under other names, and later ones. One whose hours a file has found over leaves nothing to carry on. */
    private Merges mergesWith(Merges later, int step, Map<String, String> names) {
        Merges earlier = unendedAt(step);
        long version = steps.get(step).table().version();
        return earlier.without(key -> later.byKey().containsKey(key)
                        && mergeHours.hasEnded(earlier.byKey().get(key), version))
                .renamed(names)
                .carriedOnBy(later);
    }

    /** Without the carried cells whose hours a file has found over. */
    private Merges unendedAt(int step) {
        long at = steps.get(step).table().version();
        return mergesAt.get(step)
                .notCarrying(
                        version -> mergeHours.mayHaveLapsed(version, nowMillis()) && mergeHours.hasEnded(version, at));
    }

    /** The tag of the last upload that gave one. */
    String sourceAt(int step) {
        return steps.subList(0, step + 1).reversed().stream()
                .filter(each -> each.replaced() != null && each.replaced().source != null)
                .map(each -> each.replaced().source)
                .findFirst()
                .orElse("");
    }

    /** A merge counts as opened at a purge that it has outlasted, unless it would then end more edits. */
    private long baseOf(Ask ask, Ask.Opening opening, int step) {
        boolean moves = outlastsPurges(ask)
                && !ask.refuses()
                && ask.options().base() == null
                && !opening.overwrite()
                && opening.policy().effectiveOnClash() != Terms.OnClash.FILE;
        Integer purge = purgedSteps.floor(step);
        return moves && purge != null
                ? Math.max(opening.base(), steps.get(purge).table().version())
                : opening.base();
    }

    private static boolean outlastsPurges(Ask ask) {
        return ask.isMerge() && !ask.isDryRun();
    }

    /** What a file that is saved as edits does to the table at a step. */
    HandEdited handEdited(Ask ask, int step) {
        Model table = steps.get(step).table();
        Step base = stepOf(ask.options().base());
        Map<String, String> names = base.ids().namesIn(steps.get(step).ids());
        return new HandEdited(base.table().renamed(names), incoming(ask, table).renamed(names), table);
    }

    FileChanges changesOfExport(Ask ask) {
        Model base = at(ask.options().base());
        return Replaced.changes(base.rows(), incoming(ask, base).rows());
    }

    private Verdict judgeAsEdits(Ask ask, Ask.Opening opening, int step, Verdict verdict) {
        Model table = steps.get(step).table();
        Model base = at(opening.base());
        if (mayHaveLeftHistory(base.version())) {
            verdict.may().add(ErrorCode.VERSION_EXPIRED);
        }
        if (!table.exists() || !base.exists()) {
            verdict.must()
                    .add(
                            base.version() == 0 && table.exists()
                                    ? ErrorCode.VERSION_NOT_FOUND
                                    : ErrorCode.TABLE_NOT_FOUND);
        }
        if (Boolean.TRUE.equals(ask.options().refuse()) && table.version() > base.version()) {
            verdict.must().add(ErrorCode.CONFLICT);
        }
        Intent.Replace replace = (Intent.Replace) ask.intent;
        Set<String> header =
                replace.parts().getFirst().header().stream().map(Schema::fold).collect(Collectors.toSet());
        header.remove(replace.key());
        String key = stepOf(base.version()).ids().of(replace.key());
        if (!table.exists()
                || !steps.get(step).ids().of(table.key()).equals(key)
                || !replace.key().equals(base.key())
                || !header.equals(base.columns())) {
            verdict.must().addAll(List.of(ErrorCode.SCHEMA_MISMATCH, ErrorCode.CONFLICT));
        }
        // The names that a dropped table's columns had are no longer known.
        if (steps.subList(lastStepOf(base.version()), step + 1).stream()
                        .anyMatch(each -> each.kind() == Commit.Kind.DROP)
                && !base.names().equals(table.names())) {
            verdict.may().add(ErrorCode.SCHEMA_MISMATCH);
        }
        try {
            Model file = incoming(ask, table);
            if (!ask.options().allowEmpty()
                    && !opening.policy().allowsShrink()
                    && file.size().isTooSmallAfter(new FileSize(base.rows().size(), true))) {
                verdict.must().add(ErrorCode.TOO_FEW_ROWS);
            }
        } catch (AlmanacException e) {
            verdict.must().add(e.code());
            return verdict;
        }
        // After an upload, a missing row may be the upload's doing.
        boolean isReplaced = table.replacedAt() > base.version();
        if (isReplaced) {
            verdict.may().add(ErrorCode.CONFLICT);
        }
        HandEdited edited = handEdited(ask, step);
        if (edited.changesARemovedColumn
                || edited.reversesAnEdit
                || (isReplaced ? edited.isContestedInARow : edited.isContested)) {
            verdict.must().add(ErrorCode.CONFLICT);
        }
        return verdict;
    }

    ColumnStory columnsAt(int step) {
        return new ColumnStory(steps.subList(0, step + 1));
    }

    /** A line for each of the last steps. */
    String storyOf(String key) {
        return steps.subList(Math.max(0, steps.size() - 30), steps.size()).stream()
                .map(step -> "\n%d %s%s with %s: %s over %s"
                        .formatted(
                                step.table().version(),
                                step.kind(),
                                step.isPurge()
                                        ? " purged"
                                        : step.replaced() != null && step.replaced().isMerge ? " merged" : "",
                                step.ids().byName(),
                                step.table().rows().get(key),
                                step.table().file().get(key)))
                .collect(Collectors.joining());
    }

    /** A line for each of the last steps that changed the columns or the file. */
    String storyOfColumns() {
        List<String> lines = steps.stream()
                .filter(step -> step.kind() != Commit.Kind.EDIT)
                .map(step -> "\n%d %s at %d ms with %s"
                        .formatted(
                                step.table().version(),
                                step.kind(),
                                step.atMillis(),
                                step.ids().byName()))
                .toList();
        return String.join("", lines.subList(Math.max(0, lines.size() - 12), lines.size()));
    }

    /** Throws the refusal of a change of columns or its undo, if it has one at that step. */
    ColumnIds columnsAfter(Intent change, int step) {
        return change instanceof Intent.UndoColumns undo
                ? columnsAt(step).afterUndoing(undo.version(), merge -> surelyStands(merge, step))
                : columnsAt(step).after(((Intent.ChangeColumns) change).change());
    }

    private boolean surelyStands(long merge, int step) {
        return !mergeHours.mayHaveLapsed(merge, nowMillis())
                && !mergeHours.hasEnded(merge, steps.get(step).table().version());
    }

    boolean mayRefuse(Intent change, int step) {
        return change instanceof Intent.UndoColumns undo
                && undo.version() <= steps.get(step).table().version()
                && columnsAt(step).mayRefuseUndoing(undo.version(), this::mayHaveLeftHistory);
    }

    /** Those of the table that a write makes of the present one. */
    ColumnIds idsAfter(Ask ask, Model next, Replaced replaced) {
        ColumnIds last = steps.getLast().ids();
        if (replaced != null) {
            return replaced.isRepeat ? last : replaced.ids;
        }
        return switch (ask.intent) {
            case Intent.ChangeColumns _, Intent.UndoColumns _ -> columnsAfter(ask.intent, lastStep());
            case Intent.Create _, Intent.Drop _ -> ColumnIds.first(next);
            default -> last;
        };
    }

    /** For each of a header's names whose column the table still has, the name of its rule at the upload's opening. */
    private Map<String, String> rulesByHeader(ColumnIds header, Ask.Opening opening, int step) {
        Map<String, String> names = header.namesIn(stepOf(opening.version()).ids());
        names.keySet().removeIf(name -> !steps.get(step).ids().has(header.of(name)));
        return names;
    }

    /** What its rows may be refused for, whatever their columns. */
    private List<ErrorCode> flawsOf(Ask ask, Model table) {
        try {
            incoming(ask, table);
            return List.of();
        } catch (AlmanacException e) {
            return List.of(e.code());
        }
    }

    private Incoming.Way way(Ask ask, Ask.Opening opening, Model incoming) {
        if (ask.intent instanceof Intent.Restore) {
            return new Incoming.Restore(incoming.edited());
        }
        String onClash = opening.policy().effectiveOnClash().name().toLowerCase(Locale.ROOT);
        return new Incoming.Upload(
                Incoming.Earlier.of(opening.overwrite(), ask.options().base() != null, onClash),
                cluster.world.nowMillis(),
                (long) (opening.policy().effectiveSettleHours() * Scene.HOUR_MILLIS),
                ask.sender());
    }

    private ColumnStory.Fit judgeColumns(Ask ask, Ask.Opening opening, long base, int step, Verdict verdict) {
        Model table = steps.get(step).table();
        String key = table.exists() ? steps.get(step).ids().of(table.key()) : null;
        if (ask.intent instanceof Intent.Restore restore) {
            ColumnStory.Fit fit = columnsAt(step).ofVersion(restore.version(), base);
            Model source = at(Math.min(restore.version(), table.version()));
            if (table.exists()
                    && source.exists()
                    && !key.equals(fit.own().of(source.key()))
                    && table.version() > base) {
                verdict.must().add(ErrorCode.CONFLICT);
            }
            return fit;
        }
        ColumnStory.Fit fit = columnsAt(step).ofFile(ask, opening.openedAt(), opening.version());
        boolean hasKey = !table.exists() || key.equals(fit.own().of(((Intent.Replace) ask.intent).key()));
        if (!hasKey) {
            verdict.must().add(ErrorCode.CONFLICT);
        }
        if ((!ask.options().allowSchemaChange() || ask.isMerge()) && !(hasKey && fit.fits())) {
            verdict.must().add(ErrorCode.SCHEMA_MISMATCH);
        }
        if (fit.isAmbiguous() || fit.lacksReturned()) {
            verdict.must().add(ErrorCode.CONFLICT);
        }
        return fit;
    }

    private Model incoming(Ask ask, Model table) {
        if (ask.intent instanceof Intent.Replace replace) {
            return Csv.read(replace.parts(), replace.key(), replace.options());
        }
        Intent.Restore restore = (Intent.Restore) ask.intent;
        if (table.version() > 0 && restore.version() > table.version()) {
            throw ErrorCode.VERSION_NOT_FOUND.because("");
        }
        if (table.version() > 0 && at(restore.version()).exists()) {
            return at(restore.version());
        }
        if (restore.isUndo()) {
            return Model.of(table.key(), table.columns(), Map.of());
        }
        throw ErrorCode.TABLE_NOT_FOUND.because("");
    }

    private List<Edit> editsBetween(long version, int throughStep) {
        int from = Math.min(lastStepOf(version), throughStep);
        return steps.subList(from + 1, throughStep + 1).stream()
                .flatMap(step -> step.edits().stream())
                .toList();
    }
}
