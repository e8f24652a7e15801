package almanac.engine.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Claims;
import almanac.engine.catalog.Deadlines;
import almanac.engine.catalog.Erasure;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Pointer;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Levels;
import almanac.engine.core.Request;
import almanac.engine.core.Role;
import almanac.engine.core.TableName;
import almanac.engine.history.Remnant;
import almanac.engine.port.PointerStore;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.Outcome;
import almanac.engine.protocol.Remembered;
import almanac.engine.protocol.RuleOptions;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadOptions;
import almanac.format.bytes.Address;
import almanac.format.bytes.Decoder;
import almanac.format.cells.Cells;
import almanac.format.cells.Columns;
import almanac.format.cells.Key;
import almanac.format.cells.Schema;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Fragment;
import almanac.format.keyed.KeyedFile;
import almanac.format.keyed.Layer;
import almanac.format.keyed.MergeCursor;
import almanac.format.keyed.Run;
import almanac.format.keyed.Slice;
import almanac.format.keyed.Value;
import almanac.format.rows.RowFile;
import almanac.format.rule.MergeStamp;
import almanac.format.rule.Notes;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.Commit;
import almanac.format.snapshot.Lineage;
import almanac.format.snapshot.Lines;
import almanac.format.snapshot.Snapshot;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Watches each swap as it applies. It takes from the engine only the order of the commits, enters each in its table's
 * ledger, and compares what is saved with the model. It also watches that no deletion takes a file that is still owed.
 */
final class Auditor {
    /** Writes wait beyond so many runs. */
    private static final int MAX_RUNS = 48;

    /** However many uploads and drops overtake the writes that wait. */
    private static final int MOST_RUNS_EVER = MAX_RUNS + 10;

    /** A snapshot that a pointer named, with every file that reading its rows takes. */
    record Saved(Ledger ledger, Table table, List<FileRef> files) {}

    private final Cluster cluster;
    private final Map<TableName, Ledger> ledgers = new LinkedHashMap<>();
    private final Map<String, Ask> asks = new HashMap<>();
    private final Map<Long, Upload> opened = new HashMap<>();
    private final Map<Long, Long> orders = new HashMap<>();
    private final Map<TableName, Saved> current = new LinkedHashMap<>();

    /** The last snapshot of each version that history must still keep, by its own file. */
    private final Map<FileRef, Saved> retained = new LinkedHashMap<>();

    private final Map<String, Saved> pinned = new TreeMap<>();

    /** The revision of each table's last purge. */
    private final Map<String, Long> purges = new HashMap<>();

    private final Map<TableName, Long> mostRuns = new HashMap<>();
    private final MergedRuns mergedRuns;
    private boolean stopped;

    /** Of row files: how many commits have left differences over them, and how many have folded some. */
    int differences;

    int folds;

    /** How often commits met other uploads, in each way. */
    final Map<String, Integer> met = new TreeMap<>();

    Auditor(Cluster cluster) {
        this.cluster = cluster;
        this.mergedRuns = new MergedRuns(cluster.objects);
        cluster.pointers.watch(changes -> changes.forEach(this::changed));
        cluster.objects.afterEachDeletion(this::checkNothingOwedIsGone);
    }

    /** For a script that destroys files, or makes versions jump as only a recovery does. */
    void stop() {
        stopped = true;
    }

    boolean hasStopped() {
        return stopped;
    }

    List<Ledger> ledgers() {
        return List.copyOf(ledgers.values());
    }

    Ledger ledger(TableName name) {
        return ledgers.computeIfAbsent(name, _ -> new Ledger(cluster, name));
    }

    Collection<Saved> current() {
        return current.values();
    }

    /** Gives the name of each new write's token. */
    Supplier<String> sender = () -> "nightly";

    Ask ask(Ledger ledger, Intent intent) {
        return ask(ledger, new Ask.Binding("key-" + asks.size(), sinceMillis(), ledger.lastStep()), intent);
    }

    Ask ask(Ledger ledger, Ask.Binding binding, Intent intent) {
        Ask ask = new Ask(ledger, binding, intent, "ask-" + asks.size(), sender.get(), cluster.world.nowMillis());
        asks.put(ask.caller.token(), ask);
        return ask;
    }

    /** Ages are told by revisions, so a window starts when the committer that is most behind was last up to date. */
    long sinceMillis() {
        return cluster.with(Role.COMMIT).stream()
                .filter(machine -> machine.life.isAlive()
                        && machine.engine.node().catalog().hasSynced())
                .mapToLong(machine -> cluster.pointers.currentUntilMillis(
                        machine.engine.node().catalog().revision()))
                .min()
                .orElse(cluster.world.nowMillis());
    }

    boolean isRemembered(Ask.Binding binding) {
        return cluster.world.nowMillis() - binding.sinceMillis < cluster.settings.idempotencyMillis();
    }

    /** Notes a key's outcome, which must be the only one. */
    void settle(Ask ask, String outcome) {
        Ask.Binding binding = ask.binding;
        if (binding.outcome != null && !binding.outcome.equals(outcome) && isRemembered(binding)) {
            throw new AssertionError("first " + binding.outcome + ", then " + outcome + " for " + ask);
        }
        binding.outcome = outcome;
    }

    private void changed(PointerStore.Change change) {
        if (stopped) {
            return;
        }
        String name = change.key().substring(change.key().indexOf('/') + 1);
        if (change.key().startsWith(Pointer.FAMILY.prefix()) && change.value() == null) {
            assertThat(ledger(TableName.parse(name)).now().version())
                    .as("the version of %s, which is forgotten", name)
                    .isZero();
            assertThat(current).as("the names with objects").doesNotContainKey(TableName.parse(name));
        } else if (change.key().startsWith(Pointer.FAMILY.prefix())) {
            moved(ledger(TableName.parse(name)), cluster.pointers.get(Pointer.FAMILY, name));
        } else if (change.key().startsWith(Upload.FAMILY.prefix()) && change.value() != null) {
            Upload upload = cluster.pointers.get(Upload.FAMILY, name);
            open(upload);
            asks.get(upload.request().token()).attempts =
                    upload.progress().attempts().size();
        } else if (change.key().startsWith(Placement.FAMILY.prefix())) {
            Ledger ledger = ledger(TableName.parse(name));
            Placement settings = cluster.pointers.get(Placement.FAMILY, name);
            ledger.settings = Objects.requireNonNullElse(settings, Placement.DEFAULT);
            ledger.policies.add(ledger.settings.policy());
            ledger.mergeHours.set(settings == null ? null : settings.policy(), cluster.world.nowMillis());
        } else if (change.key().startsWith(Erasure.FAMILY.prefix()) && change.value() != null) {
            long revision = cluster.pointers.get(Erasure.FAMILY, name).revision();
            if (!Objects.equals(purges.put(name, revision), revision)) {
                purged(ledger(TableName.parse(name)), cluster.pointers.get(Pointer.FAMILY, name));
            }
        } else if (change.key().startsWith(Claims.Claim.FAMILY.prefix())) {
            Claims.Claim claim = cluster.pointers.get(Claims.Claim.FAMILY, name);
            forgetExpired();
            pinned.compute(name, (_, _) -> claim == null ? null : retained.get(claim.pinned()));
        }
    }

    private void open(Upload upload) {
        if (opened.putIfAbsent(upload.id(), upload) != null) {
            return;
        }
        Ask ask = asks.get(upload.request().token());
        Ask.Binding binding = ask.binding;
        UploadOptions options = ask.options();
        if (options.base() != null) {
            assertThat(upload.base()).as("the base of %s", ask).isEqualTo(options.base());
        } else if (binding.base == null || upload.resumable()) {
            assertThat(upload.base())
                    .as("the base of %s", ask)
                    .isEqualTo(ask.ledger.now().version());
        } else if (isRemembered(binding)) {
            assertThat(upload.base()).as("the base of a retry of %s", ask).isEqualTo(binding.base);
        }
        if (upload.resumable()) {
            settle(ask, "upload " + upload.id());
        } else if (binding.base == null && !options.dryRun()) {
            binding.base = upload.base();
        }
        long now = ask.ledger.now().version();
        long openedAt =
                upload.origin() == null ? now : upload.origin().opening().first();
        assertThat(openedAt)
                .as("the version at the opening of %s", ask)
                .isBetween(upload.resumable() ? now : ask.ledger.versionAt(binding.sinceMillis), now);
        ask.openings.add(ask.opening(upload.id(), upload.base(), openedAt, orderOf(upload, ask), upload.level()));
    }

    /** A retry keeps the place of its first try. Once its key may be forgotten, the engine's own order says whether it is one. */
    private long orderOf(Upload upload, Ask ask) {
        Ask.Binding binding = ask.binding;
        long own = opened.size();
        long told = upload.origin() == null
                ? own
                : orders.computeIfAbsent(upload.openedAt().order(), _ -> own);
        if (upload.resumable() || ask.isDryRun()) {
            return own;
        }
        binding.order = Objects.requireNonNullElse(binding.order, own);
        return isRemembered(binding) ? binding.order : told;
    }

    /** A small file's upload never has a record. Its base is in its outcome. */
    private Upload openedByItsCommit(Table table) {
        Commit commit = table.snapshot().commit();
        Ask ask = asks.get(commit.tokens().getFirst());
        Key key = Remembered.keyOfUpload(table.hash(), commit.upload());
        Layer newest =
                Run.layers(List.of(table.snapshot().outcomes().getLast())).getFirst();
        byte[] saved = KeyedFile.of(cluster.objects.read(newest.files().files().getFirst()))
                .get(key.hash(), key.bytes());
        Outcome.Ended end = (Outcome.Ended)
                Remembered.decode(new Value(newest.kind(), saved)).outcome();
        UploadOptions options = ask.options();
        return new Upload(
                commit.upload(),
                ask.table(),
                Upload.Kind.ONE_REQUEST,
                Request.of(ask.caller, options),
                options,
                false,
                EditPolicy.UNSET,
                end.base(),
                null,
                null,
                null,
                Upload.Progress.open(""),
                0,
                Levels.OWN.highest());
    }

    private void moved(Ledger ledger, Pointer pointer) {
        if (pointer.snapshot().address() instanceof Address.Inline) {
            forgotten(ledger, pointer);
            return;
        }
        Table table = tableAt(pointer.snapshot());
        Snapshot snapshot = table.snapshot();
        List<FileRef> files = new ArrayList<>(List.of(pointer.snapshot(), snapshot.base()));
        snapshot.edits().forEach(run -> files.addAll(run.files()));
        snapshot.edits().forEach(mergedRuns::remember);
        files.addAll(table.base().files());
        Saved before = current.put(ledger.name, new Saved(ledger, table, files));
        retained.put(pointer.snapshot(), current.get(ledger.name));
        if (snapshot.version() != ledger.now().version()) {
            assertThat(snapshot.version()).isEqualTo(ledger.now().version() + 1);
            Commit commit = snapshot.commit();
            if (commit.kind() == Commit.Kind.REPLACE && !opened.containsKey(commit.upload())) {
                open(openedByItsCommit(table));
            }
            // An upload's second token is its approver's.
            commit.tokens().stream()
                    .limit(commit.kind() == Commit.Kind.REPLACE ? 1 : Long.MAX_VALUE)
                    .forEach(token -> commit(asks.get(token), table));
            if (commit.kind() == Commit.Kind.EXPIRY) {
                expire(ledger, table);
            }
            differences += commit.fileChanges() != null
                            && !table.base().file().rowSet().isEmpty()
                            && !table.base().file().differences().isEmpty()
                    ? 1
                    : 0;
            checkSpelling(ledger, before == null ? null : before.table().base().schema(), table);
        } else if (before != null) {
            retained.remove(before.files().getFirst());
            folds += before.table()
                            .base()
                            .file()
                            .rowSet()
                            .equals(table.base().file().rowSet())
                    ? 0
                    : 1;
        }
        Model model = ledger.now();
        assertThat(List.of(pointer.version(), pointer.exists())).isEqualTo(List.of(model.version(), model.exists()));
        if (before != null) {
            checkRuns(ledger, before.table(), table);
        }
        if (table.exists()) {
            model.checkSchema(table.schema());
            assertThat(table.deliveries().source()).isEqualTo(ledger.sourceAt(ledger.lastStep()));
            checkRows(ledger, rowsOf(table, table.layers()));
        }
    }

    /** Past the limit only drops add runs, and the ends of the uploads that were open, and the two batches that each committer may have in hand. */
    private void checkRuns(Ledger ledger, Table before, Table table) {
        if (runsOf(before) <= MAX_RUNS) {
            long open = cluster.pointers.names(Upload.FAMILY).stream()
                    .filter(id ->
                            cluster.pointers.get(Upload.FAMILY, id).table().equals(ledger.name))
                    .count();
            mostRuns.put(
                    ledger.name,
                    MAX_RUNS + 1 + open + 2L * cluster.with(Role.COMMIT).size());
        } else if (before.exists() && !table.exists()) {
            mostRuns.merge(ledger.name, 1L, Long::sum);
        }
        assertThat((long) runsOf(table))
                .as("the runs of edits or outcomes")
                .isLessThanOrEqualTo(Math.min(MOST_RUNS_EVER, mostRuns.get(ledger.name)));
    }

    private static int runsOf(Table table) {
        return Math.max(
                table.snapshot().edits().size(), table.snapshot().outcomes().size());
    }

    private Table tableAt(FileRef stored) {
        Snapshot snapshot = Snapshot.decode(cluster.objects.read(stored));
        return new Table(snapshot, Base.decode(cluster.objects.read(snapshot.base())));
    }

    /** Which rows a purge erases depends on when it began, so that is taken from what it saved. Its client judges it. */
    private void purged(Ledger ledger, Pointer pointer) {
        Table table = tableAt(pointer.snapshot());
        Set<String> staying = rowsOf(table, table.base().file().layers()).keySet();
        if (table.exists() && table.projection().removesAny()) {
            met.merge("purged columns", 1, Integer::sum);
            rowsOf(
                    table,
                    table.layers(),
                    cells -> assertThat(cells)
                            .as("a purged row")
                            .isEqualTo(Cells.resized(
                                    table.projection().erased(cells),
                                    Cells.decode(cells).size())));
        }
        ledger.purge(ledger.now().purge(staying, key -> notesErasedRow(table, key)));
        // A purge cuts off exports.
        pinned.values().removeIf(saved -> saved.ledger() == ledger);
    }

    private boolean notesErasedRow(Table table, String text) {
        Key key = Key.of(table.hash(), text.getBytes(UTF_8));
        return Run.layers(table.base().notes()).stream()
                .map(layer -> layer.files().fileFor(key.hash()))
                .filter(file -> file.rows() > 0)
                .map(file -> KeyedFile.of(cluster.objects.read(file)).get(key.hash(), key.bytes()))
                .anyMatch(notes -> notes != null
                        && Notes.areOfErasedRow(
                                new Value(Layer.Kind.INSERTS, notes),
                                table.columns().storedCells()));
    }

    private static void checkRows(Ledger ledger, Map<String, Map<String, String>> saved) {
        Model model = ledger.now();
        Replaced replaced = ledger.stepOf(model.version()).replaced();
        Stream.concat(saved.keySet().stream(), model.rows().keySet().stream())
                .filter(key -> !Objects.equals(saved.get(key), model.rows().get(key)))
                .forEach(key -> {
                    throw new AssertionError("%s of %s at version %d is saved as %s, not as %s: %s%s"
                            .formatted(
                                    key,
                                    ledger.name,
                                    model.version(),
                                    saved.get(key),
                                    model.rows().get(key),
                                    replaced == null ? model.edited().get(key) : replaced.explain(key),
                                    ledger.storyOf(key)));
                });
    }

    /** A dropped table whose history has expired keeps its version, and no file. */
    private void forgotten(Ledger ledger, Pointer pointer) {
        assertThat(List.of(pointer.version(), pointer.exists()))
                .isEqualTo(List.of(ledger.now().version(), false));
        assertThat(ledger.now().exists()).isFalse();
        assertThat(pointer.version() == 0 || ledger.mayHaveExpired(pointer.version() - 1))
                .as("the last version of %s has expired", ledger.name)
                .isTrue();
        retained.remove(current.remove(ledger.name).files().getFirst());
    }

    /** An upload leaves the order and spelling of the columns, unless it began before there was a table. */
    private void checkSpelling(Ledger ledger, Schema before, Table table) {
        Commit commit = table.snapshot().commit();
        if (!Objects.equals(before, table.base().schema())
                || table.lineage().columns().changedAt() == table.version()) {
            ledger.columnsChangedAt = table.version();
        }
        if (commit.kind() == Commit.Kind.REPLACE
                && !followsAChange(table)
                && ledger.at(opened.get(commit.upload()).base()).exists()) {
            List<String> columns = table.schema().columns();
            Map<String, String> renames = asks.get(commit.tokens().getFirst()).renames();
            List<String> staying = before.columns().stream()
                    .map(column -> renames.getOrDefault(Schema.fold(column), column))
                    .filter(column -> Schema.indexOf(columns, column) >= 0)
                    .toList();
            assertThat(columns.subList(0, staying.size())).isEqualTo(staying);
        }
    }

    private void commit(Ask ask, Table saved) {
        Snapshot snapshot = saved.snapshot();
        Ledger ledger = ask.ledger;
        Model now = ledger.now();
        Commit commit = snapshot.commit();
        cluster.world.note("audit", "version " + snapshot.version() + " is " + ask.caller.token());
        ledger.mergeHours.saw(saved.version(), saved.standing());
        Replaced replaced = null;
        List<Batch.Step> steps = ask.intent instanceof Batch batch ? batch.steps() : List.of();
        Model next;
        try {
            next = switch (ask.intent) {
                case Batch batch
                when new Gates(ledger.settings.policy()).refuse(batch, now) ->
                    throw ErrorCode.RULE_VIOLATION.because("");
                case Batch batch -> now.edit(snapshot.version(), batch.steps());
                case Intent.ChangeColumns _, Intent.UndoColumns _ -> {
                    boolean bringsBack = ask.intent instanceof Intent.UndoColumns
                            && !commit.details().columns().added().isEmpty();
                    met.merge(bringsBack ? "column brought back" : "columns changed", 1, Integer::sum);
                    yield ledger.columnsAt(ledger.lastStep())
                            .tableWith(ledger.columnsAfter(ask.intent, ledger.lastStep()));
                }
                case Intent.Create(Model shape) -> now.exists() ? null : now.create(shape);
                case Intent.Drop _ -> now.exists() ? now.drop() : null;
                case Intent.Replace replace
                when replace.options().ruleOptions().mode() == RuleOptions.Mode.EDITS -> {
                    meetAsEdits(ask);
                    steps = ledger.handEdited(ask, ledger.lastStep()).steps;
                    yield now.edit(snapshot.version(), steps);
                }
                case Intent.Replace _, Intent.Restore _ -> {
                    replaced = meet(ask, saved);
                    replaced.check(commit);
                    replaced.checkRepeat(isRepeat(saved));
                    replaced.tally(met);
                    if (ask.isMerge()) {
                        replaced.isUnrecorded =
                                saved.lineage().trail().omissions().lackedAt(saved.version()) == null;
                        assertThat(replaced.isUnrecorded
                                        && opened.get(commit.upload()).level() >= MergeStamp.CARRYING_LEVEL)
                                .as("whether %s is unrecorded at a level that records", ask)
                                .isFalse();
                        ledger.mergeHours.merged(
                                saved.version(),
                                opened.get(commit.upload()).level() >= Lines.LEVEL,
                                ask.madeMillis,
                                cluster.world.nowMillis());
                    } else if (ask.intent instanceof Intent.Restore restore) {
                        ledger.mergeHours.restored(
                                restore.version(), replaced.merging.after().versions(), cluster.world.nowMillis());
                    }
                    if (now.replacedAt() > opened.get(commit.upload()).base()) {
                        met.merge(
                                (ask.isMerge() ? "merge" : ask.isUndo() ? "undo" : "replace") + " over uploads",
                                1,
                                Integer::sum);
                    }
                    if (followsAChange(saved)) {
                        met.merge("upload over a column", 1, Integer::sum);
                    }
                    met.merge("repeats", replaced.isRepeat ? 1 : 0, Integer::sum);
                    yield replaced.result();
                }
            };
        } catch (AlmanacException e) {
            throw new AssertionError("committed, though " + e.code() + " was due: " + ask, e);
        }
        assertThat(next).as("what %s should have made", ask).isNotNull();
        boolean isInParts = commit.kind() == Commit.Kind.EDIT
                ? ask.openings.stream().anyMatch(open -> ("upload " + open.upload()).equals(ask.binding.outcome))
                : ("upload " + commit.upload()).equals(ask.binding.outcome);
        if (!isInParts && isRemembered(ask.binding)) {
            settle(ask, "version " + snapshot.version());
        }
        ask.commits.add(snapshot.version());
        List<Edit> edits = steps.stream().map(Batch.Step::edit).toList();
        ledger.lastEdits.add(snapshot.version(), ask, edits);

        long since =
                Math.max(ask.binding.sinceMillis, ledger.stepOf(now.version()).sinceMillis());
        ledger.add(new Ledger.Step(
                next,
                commit.kind(),
                edits,
                replaced,
                ledger.idsAfter(ask, next, replaced).spelledAs(saved),
                cluster.world.nowMillis(),
                since));
    }

    /** Once its pointer says that no deadline is left. */
    void checkNothingExpires(Saved saved) {
        List<Fragment> fragments = Run.layers(saved.table().snapshot().edits()).stream()
                .flatMap(layer -> layer.files().files().stream()
                        .map(file -> new Fragment(
                                layer.kind(),
                                KeyedFile.of(cluster.objects.read(file)).records(0, -1))))
                .toList();
        boolean hasNone = cluster.pointers
                        .get(Pointer.FAMILY, saved.ledger().name.toString())
                        .deadlines()
                        .nextMillis()
                == Deadlines.NEVER;
        for (MergeCursor at = new MergeCursor(fragments, saved.table().hash(), Slice.ALL); hasNone && at.next(); ) {
            assertThat(at.value().dueMillis())
                    .as("the deadline of %s", at.key().text())
                    .isEqualTo(Deadlines.NEVER);
        }
    }

    /** Which of the keys that are due go first is the engine's choice. */
    private void expire(Ledger ledger, Table saved) {
        Commit commit = saved.snapshot().commit();
        List<Batch.Step> clears = new ArrayList<>();
        MergeCursor at = new MergeCursor(
                List.of(new Fragment(
                        Layer.Kind.INSERTS,
                        KeyedFile.of(cluster.objects.read(
                                        commit.change().inserts().files().getFirst()))
                                .records(0, -1))),
                saved.hash(),
                Slice.ALL);
        while (at.next()) {
            ledger.lastEdits.checkDue(ledger.now(), at.key().text(), cluster.world.nowMillis());
            clears.add(new Batch.Step(Edit.of(Edit.Op.CLEAR, at.key().text(), Map.of()), null));
        }
        met.merge("expiries", clears.size(), Integer::sum);
        ledger.add(new Ledger.Step(
                ledger.now().edit(saved.version(), clears),
                commit.kind(),
                new Batch(clears).edits(),
                null,
                ledger.stepOf(ledger.now().version()).ids(),
                cluster.world.nowMillis(),
                ledger.stepOf(ledger.now().version()).sinceMillis()));
    }

    /** An edit's commit doesn't name its upload, so any of the request's will do. */
    private static void meetAsEdits(Ask ask) {
        assertThat(ask.isDryRun()).as("a dry run commits").isFalse();
        assertThat(ask.openings)
                .as("what stands against the commit of %s", ask)
                .anySatisfy(opening -> assertThat(ask.ledger
                                .judge(ask, opening, ask.ledger.lastStep())
                                .getFirst()
                                .must())
                        .isEmpty());
    }

    private static boolean isRepeat(Table saved) {
        Lineage lineage = saved.lineage();
        return lineage.wholeAt() == saved.version() && lineage.tenure().version() < saved.version();
    }

    /** Whether the columns were changed while the upload that made this version was open, or after its base. */
    private boolean followsAChange(Table saved) {
        Upload upload = opened.get(saved.snapshot().commit().upload());
        return saved.lineage().columns().stepsAfter(upload.base()).stream()
                .anyMatch(step -> step.version() < saved.version());
    }

    private static Map<String, String> shown(Table table, byte[] stored) {
        Columns columns = table.columns();
        List<String> cells = Cells.decode(stored);
        assertThat(cells.size())
                .as("the cells of a stored row")
                .isBetween(columns.storedCells() - columns.addedCells(), columns.storedCells());
        List<Long> ids = columns.cellIds();
        return Model.row(
                table.schema(),
                columns.plain().cellIds().stream()
                        .map(ids::indexOf)
                        .map(cell -> cell < cells.size() ? cells.get(cell) : "")
                        .toList());
    }

    /** Where it is in doubt whose hours were over, the saved file tells. */
    private Replaced meet(Ask ask, Table saved) {
        long upload = saved.snapshot().commit().upload();
        Ask.Opening opening = ask.openings.stream()
                .filter(open -> open.upload() == upload)
                .findFirst()
                .orElseThrow();
        List<Ledger.Verdict> verdicts = ask.ledger.judge(ask, opening, ask.ledger.lastStep());
        Map<String, Map<String, String>> file =
                verdicts.size() == 1 ? null : rowsOf(saved, saved.base().file().layers());
        Ledger.Verdict verdict = verdicts.stream()
                .filter(each -> each.must().isEmpty()
                        && each.replaced().incoming.file().equals(file)
                        && each.replaced().allowsRepeat(isRepeat(saved)))
                .findFirst()
                .orElse(verdicts.getFirst());
        assertThat(ask.isDryRun()).as("a dry run commits").isFalse();
        assertThat(verdict.must())
                .as("what stands against the commit of %s", ask)
                .isEmpty();
        return verdict.replaced();
    }

    /** Reads each file whole and lays the layers over each other, so that it shares no merging with the engine. */
    private Map<String, Map<String, String>> rowsOf(Table table, List<Layer> layers) {
        return rowsOf(table, layers, _ -> {});
    }

    /** Shows each stored row on the way, those too that others hide. */
    private Map<String, Map<String, String>> rowsOf(Table table, List<Layer> layers, Consumer<byte[]> stored) {
        Map<String, Map<String, String>> rows = new TreeMap<>();
        Map<String, byte[]> fileRows = new TreeMap<>();
        for (FileRef file : table.base().file().rowSet().files()) {
            RowFile.read(file, cluster.objects.read(file), at -> {
                while (at.next()) {
                    fileRows.put(new String(at.key(), UTF_8), at.value());
                    stored.accept(at.value());
                }
            });
        }
        fileRows.forEach((key, cells) -> rows.put(key, shown(table, cells)));
        for (Layer layer : layers.reversed()) {
            for (FileRef file : layer.files().files()) {
                byte[] bytes = cluster.objects.read(file);
                Decoder records = new Decoder(bytes, layer.layoutOf(file).recordsOffset());
                for (int row = 0; row < file.rows(); row++) {
                    int keyLength = records.count();
                    int valueLength = records.count();
                    int end = records.position() + keyLength + valueLength;
                    String key = new String(bytes, records.position(), keyLength, UTF_8);
                    byte[] cells = new Value(layer.kind(), Arrays.copyOfRange(bytes, end - valueLength, end))
                            .cellsOver(fileRows.get(key));
                    Stream.ofNullable(cells).forEach(stored);
                    if (layer.kind().isOfFile()) {
                        fileRows.put(key, cells);
                    }
                    rows.compute(key, (_, _) -> cells == null ? null : shown(table, cells));
                    records = new Decoder(bytes, end);
                }
            }
        }
        return rows;
    }

    private void forgetExpired() {
        retained.values()
                .removeIf(
                        saved -> saved.ledger().mayHaveLeftHistory(saved.table().version()));
    }

    private void checkNothingOwedIsGone() {
        if (stopped) {
            return;
        }
        forgetExpired();
        Set<FileRef> owed = new HashSet<>();
        retained.values().forEach(saved -> owed.addAll(saved.files()));
        pinned.values().forEach(saved -> owed.addAll(saved.files()));
        // Only earlier versions may do with remnants. A pin that rebuilds a run is checked by what is read through it.
        owed.removeAll(mergedRuns.standIns(
                retained.values().stream().flatMap(saved -> saved.table().snapshot().edits().stream())));
        pinned.values()
                .forEach(saved -> saved.table().snapshot().edits().stream()
                        .filter(run ->
                                !Remnant.objectsOf(run).isEmpty() && cluster.objects.isSaved(Remnant.nameFor(run)))
                        .forEach(run -> run.files().forEach(owed::remove)));
        current.values().forEach(saved -> owed.addAll(saved.table().snapshot().files()));
        for (Saved saved : current.values()) {
            saved.table().lineage().kept().stream()
                    .filter(kept -> saved.ledger().isKept(kept.version()))
                    .map(kept -> Snapshot.decode(cluster.objects.read(kept.snapshot())))
                    .forEach(kept -> {
                        owed.addAll(Base.decode(kept.base().inlineBytes()).files());
                        kept.edits().forEach(run -> owed.addAll(run.files()));
                    });
        }
        owed.forEach(cluster.objects::read);
    }
}
