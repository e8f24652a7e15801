package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.Engine;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Caller;
import almanac.engine.core.ColumnRule;
import almanac.engine.core.ColumnRules;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.port.Body;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.UploadResult;
import almanac.format.cells.ColumnChange;
import almanac.reference.Seeds;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Dense histories of a few keys on a calm cluster, in which merges, replaces, repeats, undos, edits, changes of columns and new rules overlap
 * at every step of their work. The {@link Auditor} checks each commit against the model, and this checks the replies and the held edits.
 */
class FeedHistoriesTest {
    private static final int KEYS = 4;

    @Test
    void uploadsThatOverlapFollowTheModel() {
        Map<String, Integer> met = new TreeMap<>();
        List<Consumer<Consumer<Scene>>> stages =
                List.of(Scene::small, Scene::aged, Scene::largeForADay, Scene::nightly);
        Seeds.fixed(0, 7)
                .andFresh(4)
                .playUntilMet(
                        met,
                        seed -> stages.get((int) (seed % 4)).accept(scene -> {
                            new Feeds(scene, new Dice(seed), seed % 2 == 0 ? 0 : 120).play();
                            scene.auditor.met.forEach((what, count) -> met.merge(what, count, Integer::sum));
                        }),
                        "merge over uploads",
                        "replace over uploads",
                        "undo over uploads",
                        "upload over a column",
                        "column brought back",
                        "rule_violation",
                        "source_changed",
                        "too_many_removed");
    }

    @Test
    void soDoUploadsThatStayOpenAcrossChangesOfColumnsAndUndos() {
        Map<String, Integer> met = new TreeMap<>();
        Seeds.fixed(0, 7)
                .andFresh(4)
                .playUntilMet(
                        met,
                        seed -> Scene.small(scene -> {
                            new Feeds(scene, new Dice(seed), 0).playWithOpenUploads();
                            scene.auditor.met.forEach((what, count) -> met.merge(what, count, Integer::sum));
                        }),
                        "undo over uploads",
                        "upload over a column",
                        "superseded rows",
                        "unfit_merges");
    }

    @Test
    void soDoMergesThatTakeRowsOutWhileAColumnIsRemoved() {
        Map<String, Integer> met = new TreeMap<>();
        Seeds.fixed(0, 5)
                .andFresh(2)
                .playUntilMet(
                        met,
                        seed -> Scene.small(scene -> {
                            new Feeds(scene, new Dice(seed), 0).playWithRemovedColumns();
                            scene.auditor.met.forEach((what, count) -> met.merge(what, count, Integer::sum));
                        }),
                        "column brought back",
                        "edit of a removed column lost");
    }

    @Test
    void soDoCellsThatMergesCarryOnWhileAColumnIsRemoved() {
        Map<String, Integer> met = new TreeMap<>();
        Seeds.fixed(0, 1)
                .andFresh(2)
                .playUntilMet(
                        met,
                        seed -> Scene.largeForADay(scene -> {
                            new Feeds(scene, new Dice(seed), seed % 2 == 0 ? 0 : 120).playWithCarriedCells(() -> {});
                            scene.auditor.met.forEach((what, count) -> met.merge(what, count, Integer::sum));
                        }),
                        "column brought back",
                        "kept merged rows",
                        "overwritten merged rows");
    }

    @Test
    void soTheyDoBeforeAndAcrossARiseOfTheLevel() {
        Map<String, Integer> met = new TreeMap<>();
        Seeds.fixed(0, 1)
                .andFresh(2)
                .playUntilMet(
                        met,
                        seed -> Scene.atLevel(Upgrader.OLD, scene -> {
                            Dice dice = new Dice(seed);
                            AtomicInteger roundsLeft = new AtomicInteger(2 + dice.below(8));
                            new Feeds(scene, dice, 0).playWithCarriedCells(() -> {
                                if (roundsLeft.decrementAndGet() == 0) {
                                    scene.cluster.pointers.startAt(Upgrader.NEW);
                                    scene.outside.sleep(1000);
                                }
                            });
                            scene.auditor.met.forEach((what, count) -> met.merge(what, count, Integer::sum));
                        }),
                        "column brought back",
                        "merges given up for a column",
                        "kept merged rows");
    }

    @Test
    void soDoMergesThatARestoreBringsBackFromADroppedTable() {
        Map<String, Integer> met = new TreeMap<>();
        Seeds.fixed(0, 0)
                .andFresh(1)
                .playUntilMet(
                        met,
                        seed -> Scene.small(scene -> {
                            new Feeds(scene, new Dice(seed), 0).playWithDrops();
                            scene.auditor.met.forEach((what, count) -> met.merge(what, count, Integer::sum));
                        }),
                        "kept merged rows",
                        "overwritten merged rows");
    }

    private static final class Feeds {
        final Scene scene;
        final Dice dice;
        final ScriptedTable table;
        final Replies replies;

        /** Rows that never change, so that a file is stored as a difference. */
        final int stillRows;

        final List<UploadResult> uploads = new ArrayList<>();
        final ColumnChanger changer;
        UploadResult lastNewFile;

        /** The commits of the uploads that are open. */
        final List<Runnable> open = new ArrayList<>();

        boolean staysOpen;

        /** The model doesn't know what a drop does to a table's source tag. */
        boolean givesSources = true;

        Feeds(Scene scene, Dice dice, int stillRows) {
            this.scene = scene;
            this.dice = dice;
            this.stillRows = stillRows;
            table = new ScriptedTable(scene);
            replies = new Replies(scene.auditor);
            changer = new ColumnChanger(dice);
        }

        void play() {
            replace(1);
            table.setSettleHours(0);
            for (int step = 0; step < 50; step++) {
                IntStream.range(0, dice.oneOf(1, 1, 2, 4))
                        .mapToObj(_ -> scene.outside.spawn(() -> {
                            scene.outside.sleep(dice.spread(60));
                            write();
                            return true;
                        }))
                        .toList()
                        .forEach(scene.outside::await);
                table.held(false);
                if (dice.chance(0.04)) {
                    scene.outside.sleep(Scene.SHORT_HISTORY_MILLIS + 1500);
                }
            }
            // By chance, only one story in ten would meet the guard.
            setGates(twoKeysPercent(), new ColumnRules(Map.of()));
            for (int keys : List.of(KEYS, KEYS - 2, KEYS, KEYS - 3)) {
                replace(index -> index < keys ? Map.of() : null);
            }
        }

        void playWithOpenUploads() {
            replace(1);
            table.setSettleHours(0);
            for (int round = 0; round < 12; round++) {
                sometimes(this::changeColumns, this::merge, this::changeColumns);
                staysOpen = true;
                sometimes(this::merge, this::merge, () -> replace(0.3));
                staysOpen = false;
                sometimes(this::changeColumns, this::changeColumns, () -> replace(0.7), this::edit, this::edit);
                dice.<Runnable>oneOf(() -> replace(0.7), () -> replace(0.7), this::merge)
                        .run();
                UploadResult wrong = uploads.getLast();
                sometimes(this::edit);
                dice.shuffled(open).forEach(Runnable::run);
                open.clear();
                dice.<Runnable>oneOf(this::merge, this::merge, this::changeColumns, this::edit)
                        .run();
                sometimes(() -> undo(wrong), () -> replace(0.3));
            }
        }

        void playWithRemovedColumns() {
            replace(1);
            table.setSettleHours(0);
            for (int round = 0; round < 8; round++) {
                sometimes(this::merge, this::edit, this::edit, this::edit, this::edit);
                List<String> removed = List.of(dice.among(columns()));
                UploadResult removal =
                        change(new Intent.ChangeColumns(new ColumnChange(List.of(), removed, List.of())));
                Intent undo = new Intent.UndoColumns(removal.version(), removal.upload());
                sometimes(this::merge, this::edit, this::takeOut, this::takeOut, this::edit, this::merge);
                if (dice.chance(0.1)) {
                    scene.outside.sleep(Scene.SHORT_HISTORY_MILLIS + 1500);
                }
                if (change(undo) == null) {
                    scene.auditor.met.merge("edit of a removed column lost", 1, Integer::sum);
                    IntStream.range(0, KEYS).forEach(key -> scene.send(scene.edit(TABLE, Edit.Op.CLEAR, "k" + key)));
                    if (change(undo) == null) {
                        change(new Intent.ChangeColumns(ColumnChange.adding(removed)));
                    }
                }
                table.held(false);
            }
        }

        private void takeOut() {
            upload(
                    anyOptions() + "&mode=merge&delete_column=gone",
                    List.of(header() + ",gone", "k" + dice.below(KEYS) + cells(Map.of()) + ",1"));
        }

        void playWithCarriedCells(Runnable whileRemoved) {
            replace(1);
            for (int round = 0; round < 12; round++) {
                sometimes(this::merge, this::merge, this::merge, this::endMergesOrEdit, this::merge);
                UploadResult wrong = uploads.getLast();
                staysOpen = true;
                dice.<Runnable>oneOf(this::merge, () -> replace(0.7), this::edit)
                        .run();
                staysOpen = false;
                List<String> removed = List.of(dice.among(columns()));
                UploadResult removal =
                        change(new Intent.ChangeColumns(new ColumnChange(List.of(), removed, List.of())));
                sometimes(this::merge, this::merge, this::merge);
                staysOpen = true;
                sometimes(this::merge);
                staysOpen = false;
                whileRemoved.run();
                if (dice.chance(0.3)) {
                    commitOpenUploads();
                }
                Intent undo = new Intent.UndoColumns(removal.version(), removal.upload());
                if (change(undo) == null) {
                    endMerges();
                    if (change(undo) == null) {
                        change(new Intent.ChangeColumns(ColumnChange.adding(removed)));
                    } else {
                        scene.auditor.met.merge("merges given up for a column", 1, Integer::sum);
                    }
                }
                commitOpenUploads();
                dice.<Runnable>oneOf(() -> undo(wrong), this::edit).run();
                sometimes(() -> replace(0.7), () -> replace(0.7));
            }
        }

        void playWithDrops() {
            givesSources = false;
            replace(1);
            Runnable setHours = () -> MergeOmissionsTest.setMergeHours(scene, dice.oneOf(0, 12));
            for (int round = 0; round < 8; round++) {
                sometimes(setHours, this::merge, this::merge, this::edit, this::merge);
                long last = scene.ledger.now().version();
                scene.drop();
                if (dice.chance(0.8)) {
                    scene.replace("", header(), "k0" + cells(Map.of()));
                    sometimes(
                            () -> dice.oneOf(setHours, this::merge, this::edit).run(), this::merge);
                }
                scene.restore(last);
                sometimes(() -> replace(0.7), this::edit, () -> replace(0.7));
            }
        }

        private void commitOpenUploads() {
            open.forEach(Runnable::run);
            open.clear();
        }

        private void endMergesOrEdit() {
            dice.<Runnable>oneOf(this::endMerges, this::edit).run();
        }

        private void endMerges() {
            MergeOmissionsTest.setMergeHours(scene, 0);
            MergeOmissionsTest.setMergeHours(scene, 12);
        }

        private void sometimes(Runnable... steps) {
            for (Runnable step : steps) {
                if (dice.chance(0.7)) {
                    step.run();
                    table.held(false);
                }
            }
        }

        private void write() {
            switch (dice.below(18)) {
                case 0 -> replace(0.5);
                case 1, 2, 3 -> replace(0);
                case 4, 5, 6, 7 -> merge();
                case 8 ->
                    undo(
                            dice.chance(0.7)
                                    ? lastNewFile
                                    : uploads.get(uploads.size() - (int) dice.spread(uploads.size() + 1L)));
                case 9 -> dice.<Runnable>oneOf(this::setGates, this::edit).run();
                case 10, 11 -> changeColumns();
                default -> edit();
            }
        }

        /** The key keeps its name. */
        private void changeColumns() {
            Model now = scene.ledger.now();
            change(changer.next(Model.of(null, now.columns(), Map.of())));
        }

        /** Null if it is refused. */
        private UploadResult change(Intent intent) {
            Ask ask = scene.auditor.ask(scene.ledger, intent);
            AtomicReference<UploadResult> committed = new AtomicReference<>();
            unlessRefused(ask, () -> {
                UploadResult result = scene.call(engine -> Scene.changeColumns(engine, ask));
                replies.committed(ask, result.version());
                changer.note(result);
                committed.set(result);
            });
            return committed.get();
        }

        private void setGates() {
            ColumnRule rule = new ColumnRule(dice.chance(0.5), null, null, null, List.of("1", "2"), null);
            ColumnRules rules = new ColumnRules(
                    dice.chance(0.5) && !columns().isEmpty() ? Map.of(dice.among(columns()), rule) : Map.of());
            setGates(dice.oneOf(100.0, twoKeysPercent()), rules);
        }

        private double twoKeysPercent() {
            return 200.0 / (stillRows + KEYS + 1);
        }

        private void setGates(double maxRemovedPercent, ColumnRules rules) {
            EditPolicy policy = new EditPolicy(null, null, null, maxRemovedPercent, rules, null, null, null);
            Caller caller = new Caller("admin", "gates " + dice.below(1 << 30));
            int step = scene.ledger.lastStep();
            try {
                scene.call(engine -> engine.tables().configure(TABLE, caller, null, null, policy));
            } catch (AlmanacException e) {
                assertThat(e.code()).isEqualTo(ErrorCode.UNKNOWN_COLUMN);
                assertThat(scene.ledger.since(step))
                        .as("the tables since, of which one lacks the rule's column")
                        .anyMatch(then ->
                                !then.columns().containsAll(rules.byColumn().keySet()));
            }
        }

        private List<String> columns() {
            return scene.ledger.now().exists() ? List.copyOf(scene.ledger.now().columns()) : List.of("a", "b");
        }

        private String header() {
            return columns().stream().map(column -> "," + column).collect(Collectors.joining("", "id", ""));
        }

        private String cells(Map<String, String> row) {
            return columns().stream()
                    .map(column -> "," + row.getOrDefault(column, ""))
                    .collect(Collectors.joining());
        }

        private void edit() {
            String key = "k" + dice.below(KEYS);
            Edit.Op op = dice.oneOf(
                    Edit.Op.PUT,
                    Edit.Op.PUT,
                    Edit.Op.PATCH,
                    Edit.Op.PATCH,
                    Edit.Op.PATCH,
                    Edit.Op.DELETE,
                    Edit.Op.CLEAR);
            String[] cells = switch (op) {
                case PUT ->
                    columns().stream()
                            .limit(2)
                            .map(column -> column + "=" + anyValue())
                            .toArray(String[]::new);
                case PATCH ->
                    dice.shuffled(columns()).stream()
                            .limit(1)
                            .map(column -> column + "=" + anyValue())
                            .toArray(String[]::new);
                default -> new String[0];
            };
            Ask ask = scene.edit(TABLE, op, key, cells);
            unlessRefused(ask, () -> scene.send(ask));
        }

        private void replace(double change) {
            replace(index -> dice.chance(change)
                    ? anyRow("k" + index)
                    : scene.ledger.now().file().get("k" + index));
        }

        private void replace(IntFunction<Map<String, String>> rowOrNull) {
            List<String> lines = new ArrayList<>(List.of(header()));
            IntStream.range(0, stillRows)
                    .forEach(row -> lines.add(
                            "still".repeat(8) + row + ",1".repeat(columns().size())));
            for (int index = 0; index < KEYS; index++) {
                Map<String, String> row = rowOrNull.apply(index);
                if (row != null) {
                    lines.add("k" + index + cells(row));
                }
            }
            upload(anyOptions(), lines);
        }

        private void merge() {
            List<String> lines = new ArrayList<>(List.of(header() + ",gone"));
            IntStream.range(0, KEYS)
                    .filter(_ -> dice.chance(staysOpen ? 0.6 : 0.3))
                    .mapToObj(index -> "k" + index)
                    .forEach(key -> {
                        Map<String, String> row = anyRow(key);
                        lines.add(key + (row == null ? cells(Map.of()) + ",1" : cells(row) + ",0"));
                    });
            upload(anyOptions() + "&mode=merge&delete_column=gone", lines);
        }

        private void upload(String query, List<String> lines) {
            Ask ask = scene.upload(TABLE, query, lines.toArray(String[]::new));
            if (staysOpen) {
                unlessRefused(ask, () -> {
                    Scene.OpenUpload upload = scene.open(ask.caller, ask);
                    open.add(() -> commit(ask, () -> upload.finish()));
                });
                return;
            }
            Body body = ((Intent.Replace) ask.intent).parts().getFirst().body(scene.outside, dice.oneOf(0, 30), false);
            commit(ask, engine -> Scene.replace(engine, ask, body));
        }

        private void undo(UploadResult upload) {
            Ask ask = scene.auditor.ask(
                    scene.ledger, new Intent.Restore(upload.version() - 1, upload.version(), false, true));
            commit(ask, engine -> engine.builder().uploads().undo(TABLE, ask.caller, upload.upload()));
        }

        private void commit(Ask ask, Function<Engine, UploadResult> request) {
            commit(
                    ask,
                    () -> scene.outside.await(
                            dice.among(scene.cluster.with(Role.BUILD)).serve(request)));
        }

        private void commit(Ask ask, Supplier<UploadResult> request) {
            unlessRefused(ask, () -> {
                UploadResult result = request.get();
                replies.uploaded(ask, result);
                uploads.add(result);
                lastNewFile = ask.isMerge() || result.first() != null ? lastNewFile : result;
            });
        }

        private void unlessRefused(Ask ask, Runnable write) {
            try {
                write.run();
            } catch (AlmanacException e) {
                replies.checkJustified(ask, e.code());
                scene.auditor.met.merge(
                        e.problem().details().containsKey("unfit_merges")
                                ? "unfit_merges"
                                : e.code().code(),
                        1,
                        Integer::sum);
            }
        }

        private String anyOptions() {
            long recent = Math.max(0, scene.ledger.now().version() - dice.below(6));
            return "allow_empty=true"
                    + (givesSources && dice.chance(0.3) ? "&source=" + dice.oneOf("s", "t") : "")
                    + (dice.chance(0.1) && !uploads.isEmpty() ? "&if_source=" + dice.oneOf("s", "t") : "")
                    + (dice.chance(0.75)
                            ? ""
                            : dice.oneOf(
                                    "&on_clash=file", "&overwrite_edits=true", "&on_conflict=rebase&base=" + recent));
        }

        /** Often the table's, so that the file agrees with its edits. Null for none. */
        private Map<String, String> anyRow(String key) {
            return dice.chance(0.5)
                    ? scene.ledger.now().rows().get(key)
                    : dice.chance(0.2)
                            ? null
                            : columns().stream().collect(Collectors.toMap(column -> column, _ -> anyValue()));
        }

        private String anyValue() {
            return dice.oneOf("1", "1", "2", "3");
        }
    }
}
