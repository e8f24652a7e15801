package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;

import almanac.engine.Engine;
import almanac.engine.Tables;
import almanac.engine.catalog.Placement;
import almanac.engine.core.Caller;
import almanac.engine.core.ColumnRule;
import almanac.engine.core.ColumnRules;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.Encoding;
import almanac.engine.core.Role;
import almanac.engine.port.Body;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.ManyEdits;
import almanac.engine.protocol.Outcome;
import almanac.engine.protocol.UploadOptions;
import almanac.engine.protocol.UploadResult;
import almanac.engine.rebase.MergedRows;
import almanac.format.cells.ColumnChange;
import almanac.format.rule.Terms;
import almanac.format.snapshot.Tenure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A random history of one table. It follows only from its own dice and from the replies, so twins get the same one. */
final class TwinStory {
    /** Counts the replaces with a clash that the cluster's setting decided. */
    static final String DEFAULT_CLASHES = "clashes by default";

    private static final int STEPS = 60;
    private static final int BUSY_KEYS = 10;

    private record Operation(int weight, Runnable play) {}

    private final List<Operation> operations = List.of(
            new Operation(30, this::edit),
            new Operation(3, this::editMany),
            new Operation(22, this::replace),
            new Operation(4, this::changeColumns),
            new Operation(2, this::rename),
            new Operation(9, this::changeColumnsAtOnce),
            new Operation(3, this::shrink),
            new Operation(14, this::merge),
            new Operation(8, this::repeat),
            new Operation(10, this::commitOpenUpload),
            new Operation(3, this::undoTenure),
            new Operation(6, this::returnExport),
            new Operation(8, this::undo),
            new Operation(4, this::restore),
            new Operation(4, this::configure),
            new Operation(4, this::passTime),
            new Operation(4, this::retry),
            new Operation(2, this::purge),
            new Operation(1, this::drop),
            new Operation(1, this::create));

    private final Twin twin;
    private final Dice dice;
    private final TwinReads reads;

    /** The first few get most of the changes. The others make a file much like the last. */
    private final List<String> keys;

    private final List<TwinFile> files = new ArrayList<>();
    private final List<UploadResult> uploads = new ArrayList<>();
    private final List<UploadResult> columnChanges = new ArrayList<>();
    private final List<Long> versionsAtWaits = new ArrayList<>();

    /** Each commits an upload whose parts were sent some steps ago. */
    private final List<Runnable> open = new ArrayList<>();

    private TwinFile table = TwinFile.EMPTY;
    private boolean mayHaveOwnOnClash;

    TwinStory(Twin twin, Dice dice) {
        this.twin = twin;
        this.dice = dice;
        keys = IntStream.range(0, dice.oneOf(BUSY_KEYS, 60, 160))
                .mapToObj(StoryKeys.current()::key)
                .toList();
        reads = new TwinReads(twin, dice, keys);
        files.add(table.changed(keys, 1, dice));
    }

    void play(Runnable beforeStep) {
        List<Runnable> weighted = operations.stream()
                .flatMap(operation -> Collections.nCopies(operation.weight(), operation.play()).stream())
                .toList();
        Export export = null;
        for (int step = 0; step < STEPS; step++) {
            beforeStep.run();
            if (export == null && dice.chance(0.5)) {
                replace();
            } else {
                dice.among(weighted).run();
            }
            export = reads.afterStep();
            table = export == null ? TwinFile.EMPTY : TwinFile.of(export);
            if (!uploads.isEmpty() && dice.chance(0.1)) {
                reads.report(recent(uploads));
            }
        }
    }

    private void edit() {
        save(Stream.generate(() -> anyEdit(keys.get(dice.below(BUSY_KEYS)), 0.04))
                .limit(dice.spread(8))
                .toList());
    }

    private void editMany() {
        save(keys.stream()
                .filter(_ -> dice.chance(0.5))
                .map(key -> anyEdit(key, 0))
                .toList());
    }

    private void replace() {
        TwinFile like = dice.oneOf(files.getLast(), files.getLast(), recent(files), table);
        send(changed(like.under(table.header())), "");
    }

    private void repeat() {
        upload(
                "replace",
                files.getLast().under(table.header()),
                option(0.2, "on_clash=file") + option(0.2, "overwrite_merges=true") + option(0.5, "duplicates=last"));
    }

    private void commitOpenUpload() {
        if (!open.isEmpty()) {
            open.remove(dice.below(open.size())).run();
        }
    }

    /** Its upload's outcome may have expired. */
    private void undoTenure() {
        Tenure tenure = reads.tenure;
        if (tenure != null && tenure.upload() != 0) {
            while (dice.chance(0.5)) {
                dice.<Runnable>oneOf(this::merge, this::merge, this::repeat).run();
            }
            commit(
                    "late-undo of version " + tenure.version(),
                    (engine, caller) -> engine.builder().uploads().undo(TABLE, caller, tenure.upload()));
        }
    }

    private void changeColumns() {
        List<String> header = new ArrayList<>(dice.shuffled(TwinFile.COLUMNS).subList(0, dice.oneOf(1, 2, 3, 4)));
        header.replaceAll(name -> dice.chance(0.2) ? name.toUpperCase(Locale.ROOT) : name);
        header.add(dice.below(header.size() + 1), TwinFile.KEY);
        send(changed(files.getLast().under(header)), option(0.9, "allow_schema_change=true"));
    }

    /** Or takes such a change back. */
    private void changeColumnsAtOnce() {
        UploadResult result;
        if (!columnChanges.isEmpty() && dice.chance(0.35)) {
            UploadResult undone = recent(columnChanges);
            result = twin.write(
                    "columns back from version " + undone.version(),
                    (engine, caller) -> engine.builder().uploads().undo(TABLE, caller, undone.upload()),
                    TwinStory::shown);
        } else {
            ColumnChange change = ColumnChanger.anyChange(dice, null, table.cellNames());
            result = twin.write(
                    "columns " + change,
                    (engine, caller) -> engine.builder().uploads().changeColumns(TABLE, caller, change),
                    TwinStory::shown);
        }
        Stream.ofNullable(result).forEach(columnChanges::add);
    }

    private void rename() {
        String from = dice.among(table.cellNames().isEmpty() ? TwinFile.COLUMNS : table.cellNames());
        String to = dice.among(TwinFile.COLUMNS);
        List<String> header = table.header().stream()
                .map(name -> name.equals(from) ? to : name)
                .distinct()
                .toList();
        send(changed(files.getLast().under(header)), "&rename=" + from + ":" + to);
    }

    private void shrink() {
        double share = dice.oneOf(0.0, 0.3, 0.6);
        TwinFile file = files.getLast().under(table.header()).only(_ -> dice.chance(share));
        upload("replace", file, anyOptions() + option(0.5, "allow_empty=true") + option(0.3, "allow_shrink=true"));
    }

    private void merge() {
        double share = dice.oneOf(0.0, 0.0, 0.4);
        TwinFile named = changed(dice.oneOf(files.getLast(), table))
                .only(key -> dice.chance(keys.indexOf(key) < BUSY_KEYS ? 0.5 : share));
        boolean deletes = dice.chance(0.5);
        List<String> header = Stream.concat(
                        table.header().stream(), Stream.of(Csv.DELETE_COLUMN).filter(_ -> deletes))
                .toList();
        upload(
                "merge",
                named.under(header),
                anyOptions() + "&mode=merge" + (deletes ? "&delete_column=" + Csv.DELETE_COLUMN : ""));
    }

    private void returnExport() {
        long version = reads.anyVersion();
        Export export = reads.export(version);
        if (export != null) {
            upload(
                    "as_edits",
                    changed(TwinFile.of(export)),
                    "&mode=edits&base=" + version + option(0.1, "dry_run=true"));
        }
    }

    private void undo() {
        if (!uploads.isEmpty()) {
            UploadResult undone = dice.chance(0.6) ? uploads.getLast() : recent(uploads);
            commit(
                    "undo of version " + undone.version(),
                    (engine, caller) -> engine.builder().uploads().undo(TABLE, caller, undone.upload()));
        }
    }

    private void restore() {
        long version = reads.anyVersion();
        Long base = dice.chance(0.3) ? reads.anyVersion() : null;
        Boolean refuse = dice.chance(0.7) ? false : null;
        commit(
                "restore of version " + version + " from base " + base + ", refusing " + refuse,
                (engine, caller) -> engine.builder().uploads().restore(TABLE, caller, version, base, refuse));
    }

    private void configure() {
        EditPolicy policy = new EditPolicy(
                dice.chance(0.2) ? dice.oneOf(Terms.OnClash.EDIT, Terms.OnClash.FILE) : null,
                Twin.STEP_HOURS * dice.oneOf(0.0, 0.0, 0.5, 1.5),
                null,
                dice.oneOf(100.0, 100.0, 100.0, 40.0, 5.0),
                anyRules(),
                dice.oneOf(EditPolicy.NEVER, anyExpiry()),
                Twin.STEP_HOURS * dice.oneOf(0.0, 0.5, 1.5, 2.5),
                dice.oneOf(EditPolicy.ANY_CHANGE, EditPolicy.ANY_CHANGE, EditPolicy.ANY_CHANGE, 8.0, 50.0));
        mayHaveOwnOnClash |= policy.onClash() != null;
        twin.write(
                "configure " + policy,
                (engine, caller) -> engine.tables().configure(TABLE, caller, null, null, policy),
                Placement::policy);
    }

    private ColumnRules anyRules() {
        ColumnRule rule = dice.chance(0.5)
                ? new ColumnRule(true, null, null, null, null, null)
                : new ColumnRule(false, null, null, null, null, 2L);
        return new ColumnRules(dice.chance(0.2) ? Map.of(dice.among(TwinFile.COLUMNS), rule) : Map.of());
    }

    private void passTime() {
        while (!open.isEmpty()) {
            commitOpenUpload();
            reads.afterStep();
        }
        twin.passTime();
        versionsAtWaits.addFirst(reads.version);
        if (versionsAtWaits.size() > Twin.STEPS_KEPT) {
            // Past its window, an outcome goes whenever its run is next merged.
            Stream.of(uploads, columnChanges)
                    .forEach(all -> all.removeIf(upload -> upload.version() <= versionsAtWaits.get(Twin.STEPS_KEPT)));
        }
    }

    private void retry() {
        if (!twin.retries.isEmpty()) {
            dice.among(twin.retries).run();
        }
    }

    private void purge() {
        twin.awaitAbandonedTries();
        twin.write("purge", (engine, caller) -> engine.builder().purges().purge(TABLE, caller), version -> version);
    }

    private void drop() {
        twin.write("drop", (engine, caller) -> engine.tables().drop(TABLE, caller), version -> version);
    }

    private void create() {
        StoryKeys kind = StoryKeys.current();
        List<String> columns = kind.columns(TwinFile.EMPTY.header());
        twin.write(
                "create",
                (engine, caller) -> engine.tables().create(TABLE, caller, kind.ofNewTable(TwinFile.KEY), columns),
                version -> version);
    }

    private Edit anyEdit(String key, double conditions) {
        Edit.Op drawn =
                dice.oneOf(Edit.Op.PUT, Edit.Op.PATCH, Edit.Op.PATCH, Edit.Op.DELETE, Edit.Op.DELETE, Edit.Op.CLEAR);
        Edit.Op op = drawn == Edit.Op.PATCH && !table.rows().containsKey(key) ? Edit.Op.PUT : drawn;
        Map<String, String> cells = new TreeMap<>();
        if (op == Edit.Op.PUT || op == Edit.Op.PATCH) {
            table.cellNames().stream()
                    .filter(_ -> dice.chance(0.7))
                    .forEach(column -> cells.put(column, TwinFile.anyValue(dice)));
        }
        Long unchangedSince = dice.chance(conditions) ? reads.anyVersion() : null;
        return new Edit(
                op,
                key,
                cells,
                null,
                op == Edit.Op.PUT && dice.chance(conditions),
                unchangedSince,
                op != Edit.Op.CLEAR && (op != Edit.Op.PATCH || cells.isEmpty()) && dice.chance(0.2)
                        ? anyExpiry()
                        : null,
                false);
    }

    /** It ends between two steps of the time. */
    private Long anyExpiry() {
        return Twin.STEP_HOURS * 3600L * dice.oneOf(1, 1, 3) / 2;
    }

    private void save(List<Edit> edits) {
        String what = edits.stream()
                .map(edit -> edit.op() + " " + edit.key() + edit.row() + (edit.ifAbsent() ? " if absent" : "")
                        + (edit.expiresIn() == null ? "" : " for " + edit.expiresIn() + " s")
                        + (edit.unchangedSince() == null ? "" : " if unchanged since " + edit.unchangedSince()))
                .collect(Collectors.joining(", ", "edit ", ""));
        if (edits.size() % 3 == 2) {
            twin.write("each " + what, (engine, caller) -> saveEach(engine, caller, edits), results -> results);
        } else {
            twin.write(what, (engine, caller) -> Scene.edit(engine, TABLE, caller, edits), Tables.Edited::version);
        }
    }

    private static List<String> saveEach(Engine engine, Caller caller, List<Edit> edits) {
        ManyEdits many = engine.tables().manyEdits();
        for (int index = 0; index < edits.size(); index++) {
            many.add(TABLE, caller.keyedBy(caller.idempotencyKey() + "." + index), edits.get(index));
        }
        return Scene.decided(many).stream().map(Scene::shown).toList();
    }

    private TwinFile changed(TwinFile file) {
        return file.changed(keys.subList(0, BUSY_KEYS), dice.oneOf(0.0, 0.2, 0.6), dice)
                .changed(keys, dice.oneOf(0.0, 0.0, 0.05, 0.15, 0.8), dice);
    }

    private void send(TwinFile file, String query) {
        files.add(file);
        upload("replace", file, anyOptions() + option(0.2, "overwrite_merges=true") + query);
    }

    private String anyOptions() {
        return option(0.3, "on_clash=" + dice.oneOf("file", "file", "edit", "refuse"))
                + option(0.15, "base=" + reads.anyVersion())
                + option(0.3, "on_conflict=" + dice.oneOf("rebase", "rebase", "refuse"))
                + option(0.07, "overwrite_edits=true")
                + option(0.07, "dry_run=true")
                + option(0.6, "duplicates=" + dice.oneOf("first", "last"))
                + option(0.2, "source=" + dice.oneOf("a", "b"))
                + option(0.07, "if_source=" + dice.oneOf("", "a", "b"))
                + option(0.05, "create=false");
    }

    private String option(double chance, String option) {
        return dice.chance(chance) ? "&" + option : "";
    }

    /** In one request, or in parts with edits meanwhile. */
    private void upload(String kind, TwinFile file, String chosen) {
        String query = "key=" + TwinFile.KEY + chosen
                + option(kind.equals("replace") && !chosen.contains("dry_run") ? 0.25 : 0, "review=true")
                + option(0.2, "allow_large_change=true")
                + option(0.05, "expect_rows=" + (file.rows().size() + dice.below(2)));
        UploadOptions options = Scene.options(query);
        Csv whole = new Csv(file.header(), file.lines(dice), dice.chance(0.02), dice.chance(0.05));
        String what = query + " " + whole.text().lines().toList();
        if (dice.chance(0.6)) {
            twin.isFileFlawed = whole.ragged();
            commit(
                    kind + " " + what,
                    (engine, caller) ->
                            engine.builder().uploads().replace(TABLE, caller, options, body(whole), Encoding.PLAIN));
            return;
        }
        Outcome.Opened opened = twin.write(
                "open " + what,
                (engine, caller) -> engine.builder().parts().open(TABLE, caller, options),
                Outcome.Opened::base);
        if (opened != null) {
            sendInParts(opened.upload(), whole, kind.equals("merge"));
        }
    }

    private void sendInParts(long upload, Csv whole, boolean isMerge) {
        int parts = dice.oneOf(1, 1, 2, 3);
        int rows = whole.rows().size();
        for (int number : dice.shuffled(IntStream.rangeClosed(1, parts).boxed().toList())) {
            Csv part = new Csv(
                    whole.header(),
                    whole.rows().subList(rows * (number - 1) / parts, rows * number / parts),
                    whole.ragged(),
                    whole.unended());
            twin.isFileFlawed = whole.ragged();
            twin.write(
                    "part " + number,
                    (engine, caller) ->
                            engine.builder().parts().putPart(TABLE, caller, upload, number, body(part), Encoding.PLAIN),
                    count -> count);
            if (dice.chance(0.4)) {
                edit();
            }
        }
        if (dice.chance(0.15)) {
            changeColumnsAtOnce();
        }
        if (dice.chance(isMerge ? 0.7 : 0.25)) {
            upload(
                    "merge",
                    changed(table).only(key -> keys.indexOf(key) < (isMerge ? BUSY_KEYS : 3)),
                    "&mode=merge&duplicates=last");
        }
        if (dice.chance(0.5) && open.size() < 3) {
            open.add(() -> commitParts(upload, parts));
        } else {
            commitParts(upload, parts);
        }
    }

    private void commitParts(long upload, int parts) {
        if (!commit(
                "commit", (engine, caller) -> engine.builder().parts().commitAndWait(TABLE, caller, upload, parts))) {
            twin.write(
                    "abort",
                    (engine, caller) -> engine.builder().parts().abort(TABLE, caller, upload),
                    Outcome.Ended::state);
        }
    }

    /** Returns whether it had a result. */
    private boolean commit(String what, BiFunction<Engine, Caller, UploadResult> request) {
        UploadResult result = twin.write(what, request, TwinStory::shown);
        if (result != null) {
            twin.transcript.read("the changes against the previous file", result.changes());
            reads.report(result);
            if (result.rebasedMerges() > 0) {
                twin.client.tally.merge("merges in " + what.split(" ", -1)[0], 1, Integer::sum);
            }
            MergedRows merged = result.mergedRows();
            Map.of("kept", merged.kept(), "overwritten", merged.overwritten(), "superseded", merged.superseded())
                    .forEach((kind, rows) -> {
                        if (rows > 0) {
                            twin.client.tally.merge(kind + " merged rows", 1, Integer::sum);
                        }
                    });
            if (result.first() != null) {
                twin.client.tally.merge("repeats", 1, Integer::sum);
            }
            if (result.inReview()) {
                review(result.upload());
            } else if (result.preview() == null) {
                uploads.add(result);
                if (what.startsWith("replace")
                        && !what.contains("on_clash")
                        && !mayHaveOwnOnClash
                        && result.edits().clashes() > 0) {
                    twin.client.tally.merge(DEFAULT_CLASHES, 1, Integer::sum);
                }
            }
        }
        return result != null;
    }

    /** Decides on an upload in review, at once or some steps later. */
    private void review(long upload) {
        Runnable decide = () -> {
            lookAt(upload);
            if (dice.chance(0.85)) {
                commit("approve", (engine, caller) -> engine.builder().reviews().approve(TABLE, caller, upload));
            } else {
                twin.write(
                        "reject",
                        (engine, caller) -> engine.builder().parts().abort(TABLE, caller, upload),
                        Outcome.Ended::state);
            }
        };
        while (dice.chance(0.5)) {
            lookAt(upload);
            dice.<Runnable>oneOf(this::edit, this::edit, this::merge).run();
        }
        if (dice.chance(0.4) && open.size() < 3) {
            open.add(decide);
        } else {
            decide.run();
        }
    }

    private void lookAt(long upload) {
        List<Machine> builders = twin.cluster.with(Role.BUILD);
        twin.read(
                "review-lookup",
                builders,
                engine -> Readers.charged(
                        engine, charge -> engine.builder().reviews().lookup(TABLE, "", upload, keys, charge)),
                found -> found.rows().stream().map(Model::fold).toList());
        twin.read(
                "review-export",
                builders,
                engine -> {
                    Export export = new Export(twin.cluster.outside, 0);
                    export.readReview(engine, TABLE, upload);
                    return export;
                },
                Scene::lines);
    }

    private static Object shown(UploadResult result) {
        return Arrays.asList(
                result.version(),
                result.base(),
                result.created(),
                result.rows(),
                result.previousRows(),
                result.schema().columns(),
                result.edits(),
                result.rebasedMerges(),
                result.mergedRows(),
                result.first() != null,
                result.withoutSamples().preview());
    }

    private Body body(Csv file) {
        return file.body(twin.cluster.outside, twin.cluster.world.dice.oneOf(0, 30), false);
    }

    private <T> T recent(List<T> all) {
        return all.get(all.size() - (int) dice.spread(all.size() + 1L));
    }
}
