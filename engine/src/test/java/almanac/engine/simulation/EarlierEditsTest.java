package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import almanac.engine.core.Caller;
import almanac.engine.core.ErrorCode;
import almanac.engine.history.Reads;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.UploadResult;
import almanac.reference.Count;
import almanac.reference.KnownBug;
import almanac.reference.RuleCase;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rule for edits from before an upload. {@code -Dsimulation.histories=5000} plays more random histories. */
class EarlierEditsTest {
    private static final List<String> KEYS = List.of("k0", "k1", "k2", "k3", "k4", "k5");
    private static final List<String> VALUES = List.of("", "1", "2");

    static Stream<RuleCase> workedHistories() {
        return RuleCase.all().stream().filter(history -> !history.merges());
    }

    @ParameterizedTest
    @MethodSource("workedHistories")
    void workedHistoryEndsAsItSays(RuleCase history) {
        Scene.small(scene -> history.play(new ScriptedTable(scene)));
        Scene.largeForADay(scene -> history.play(new ScriptedTable(scene)));
    }

    @Test
    void oneOddFileCostsNoEditHoweverOftenItIsSent() {
        assertAll(IntStream.range(0, Integer.getInteger("simulation.histories", 20))
                .mapToObj(seed -> () -> {
                    Consumer<Scene> story =
                            scene -> sendOddFile(new ScriptedTable(scene), new Random(seed), "history " + seed);
                    if (seed % 2 == 0) {
                        Scene.small(story);
                    } else {
                        Scene.largeForADay(story);
                    }
                }));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "put odd put odd",
                "put odd putDuringOdd",
                "put returned put odd",
                "put odd put odd put odd",
                "put odd put returned odd",
                "put odd put returned returned purge odd",
                "put odd put returned put odd",
                "put odd cut delete undo put odd",
                "put odd cut delete undo purge put odd",
                "put odd delete put odd wait",
                "put odd put purge odd",
                "put odd clear purge put odd"
            })
    void oddFileCostsNoEditThatIsSavedAgainBetweenItsSendings(String steps) {
        Scene.small(scene -> {
            List<String> keys = List.of("added", "changed");
            String[] usual = {"id,a", "changed,usual"};
            String[] odd = {"id,a", "added,saved", "changed,saved"};
            Runnable put = () -> keys.forEach(key -> scene.put(key, "a=saved"));
            UploadResult last = scene.replace("", usual);
            for (String step : steps.split(" ")) {
                switch (step) {
                    case "put" -> put.run();
                    case "odd" -> scene.replace("", odd);
                    case "cut" -> last = scene.replace("", "id,a", "other,1");
                    case "undo" -> scene.undo(last);
                    case "returned" ->
                        scene.replace("base=" + scene.ledger.now().version(), odd);
                    case "delete" -> keys.forEach(scene::delete);
                    case "clear" -> keys.forEach(key -> scene.send(scene.edit(TABLE, Edit.Op.CLEAR, key)));
                    case "purge" ->
                        scene.call(engine -> engine.builder().purges().purge(TABLE, new Caller("", "purge")));
                    case "wait" -> scene.passHours(24);
                    default -> {
                        Scene.OpenUpload upload = scene.open("", odd);
                        put.run();
                        upload.finish();
                    }
                }
            }

            scene.replace("", usual);

            assertThat(scene.rows()).containsExactly("added,saved", "changed,saved");
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void editThatIsSavedAgainClashesWithTheOldValueHoweverManyExportsCameBack(int exports) {
        Scene.small(scene -> {
            String[] usual = {"id,a", "changed,usual"};
            String[] agreeing = {"id,a", "added,saved", "changed,saved"};
            Runnable save = () -> List.of("added", "changed").forEach(key -> scene.put(key, "a=saved"));
            scene.replace("", usual);
            save.run();
            scene.replace("", agreeing);
            save.run();
            for (int export = 0; export < exports; export++) {
                scene.replace("base=" + scene.ledger.now().version(), agreeing);
            }

            assertThat(scene.replace("on_clash=file", usual).edits().clashes()).isEqualTo(2);
            assertThat(scene.rows()).containsExactly("changed,usual");
        });
    }

    /** Nothing tells this from a source that changed, was repeated by an edit, and has moved on. */
    @Test
    void editThatFirstRepeatsAnOddFileIsCountedWhenTheUsualFileSettlesIt() {
        Scene.small(scene -> {
            String[] usual = {"id,a", "changed,usual", "same,saved"};
            String[] odd = {"id,a", "added,saved", "changed,saved", "same,saved"};
            scene.replace("", usual);
            scene.replace("", odd);
            List.of("added", "changed", "same").forEach(key -> scene.put(key, "a=saved"));
            scene.replace("", odd);

            UploadResult settling = scene.replace("", usual);

            assertThat(settling.edits().settled()).isEqualTo(2);
            scene.undo(settling);
            assertThat(scene.rows()).containsExactly("added,saved", "changed,saved", "same,saved");
        });
    }

    @Test
    @KnownBug("edit-that-repeats-an-odd-file")
    void oddFileCostsNoEditThatFirstRepeatsItBetweenItsSendings() {
        Scene.small(scene -> {
            scene.replace("", "id,a", "k,usual");
            scene.replace("", "id,a", "k,saved");
            scene.put("k", "a=saved");
            scene.replace("", "id,a", "k,saved");

            scene.replace("", "id,a", "k,usual");

            assertThat(scene.rows()).containsExactly("k,saved");
        });
    }

    @Test
    void hoursBeyondAnyClockSettleNothing() {
        Scene.small(scene -> {
            scene.replace("", "id,a", "x,1");
            new ScriptedTable(scene).setSettleHours(1e30);
            scene.patch("x", "a=2");
            Stream.of("x,2", "x,2", "x,1").forEach(row -> scene.replace("", "id,a", row));
            assertThat(scene.rows()).containsExactly("x,2");
        });
    }

    @Test
    void clockThatJumpsSettlesNothing() {
        Scene.small(scene -> {
            scene.replace("", "id,a", "x,1");
            scene.patch("x", "a=2");
            scene.replace("", "id,a", "x,2");
            scene.cluster.machines.forEach(machine -> machine.life.wallOffsetMillis += Scene.DAY_MILLIS);
            scene.replace("", "id,a", "x,2");
            scene.replace("", "id,a", "x,1");
            assertThat(scene.rows()).containsExactly("x,2");
        });
    }

    @Test
    void undoBringsBackAnEditedCellThatALaterPutCouldNotWrite() {
        Scene.small(scene -> {
            scene.replace("", "id,a,b", "x,1,1");
            scene.patch("x", "b=before");
            UploadResult narrowing = scene.replace("overwrite_edits=true&allow_schema_change=true", "id,a", "x,1");
            scene.put("x", "a=after");
            scene.undo(narrowing);
            assertThat(scene.rows()).containsExactly("x,after,before");
        });
    }

    @Test
    void undoTakesARenameBackWhateverTheFileMadeOfBothNames() {
        Map.of("id,c", "x,2", "id,a,c", "x,2,2", "id,a,b,c", "x,2,2,2")
                .forEach((header, row) -> Scene.small(scene -> {
                    scene.replace("", "id,a,c", "x,1,1");
                    UploadResult renaming = scene.replace("rename=a:b&allow_schema_change=true", header, row);
                    scene.patch("x", "c=after");
                    scene.undo(renaming);
                    assertThat(scene.rows()).containsExactly("x,1,after");
                }));
    }

    @Test
    void patchStaysWholeWhenAnUndoBringsBackItsRowsDeletion() {
        Scene.small(scene -> {
            scene.replace("", "id,a,b", "x,1,1");
            scene.delete("x");
            UploadResult overwriting = scene.replace("overwrite_edits=true", "id,a,b", "x,2,2");
            scene.patch("x", "a=after");
            scene.undo(overwriting);
            assertThat(scene.rows()).containsExactly("x,after,2");
            scene.replace("", "id,a,b", "x,1,3");
            assertThat(scene.rows()).containsExactly("x,after,3");
        });
    }

    @Test
    void refusalOfARenameHoldsForItsKey() {
        Scene.small(scene -> {
            scene.replace("", "id,a", "x,1");
            Ask ask = scene.upload(TABLE, "rename=b:c", "id,c", "x,1");
            assertRefused(ErrorCode.UNKNOWN_COLUMN, () -> scene.send(ask));
            scene.replace("rename=a:b", "id,b", "x,1");
            assertRefused(ErrorCode.UNKNOWN_COLUMN, () -> scene.send(ask));
        });
    }

    private static void sendOddFile(ScriptedTable table, Random random, String name) {
        table.upload(anyFile(random), Map.of(), List.of());
        int settleHours = List.of(0, 3, 12).get(random.nextInt(3));
        table.setSettleHours(settleHours);
        makePast(table, random);
        List<String> usual = random.nextBoolean() ? anyFile(random) : table.lines();
        table.upload(usual, Map.of(), anyEdits(random, List.of()));
        for (int batch = 0; batch < 4; batch++) {
            edit(table, random);
        }
        List<Reads.HeldEdit> held = table.held(false);
        List<String> odd = random.nextBoolean() ? anyFile(random) : table.lines();
        int hoursLeft = settleHours;
        do {
            assertThat(table.upload(odd, Map.of(), List.of()).counts()).as(name).containsEntry(Count.OVERWRITTEN, 0L);
            int hours = random.nextInt(4);
            table.waitHours(hours);
            hoursLeft -= hours;
        } while (hoursLeft > 0 && random.nextInt(4) > 0);
        assertThat(table.upload(usual, Map.of(), List.of()).counts()).as(name).containsEntry(Count.OVERWRITTEN, 0L);

        Map<String, List<String>> rows = rows(table);
        for (Reads.HeldEdit edit : held) {
            List<String> row = rows.get(edit.key());
            assertThat(row == null).as("%s: whether %s has no row", name, edit).isEqualTo(edit.row() == null);
            edit.columns()
                    .forEach(column -> assertThat(row.get(column.equals("a") ? 1 : 2))
                            .as("%s: %s of %s", name, column, edit)
                            .isEqualTo(edit.row().get(column)));
        }
    }

    /** Leaves agreements and clashes of all ages. */
    private static void makePast(ScriptedTable table, Random random) {
        for (int step = random.nextInt(8); step > 0; step--) {
            edit(table, random);
            Map<String, String> options = random.nextInt(4) > 0
                    ? Map.of()
                    : random.nextBoolean() ? Map.of("on_clash", "file") : Map.of("base", "" + table.version());
            table.upload(random.nextBoolean() ? anyFile(random) : table.lines(), options, List.of());
            table.waitHours(random.nextInt(3));
        }
    }

    private static void edit(ScriptedTable table, Random random) {
        List<RuleCase.Edit> edits = anyEdits(random, rows(table).keySet());
        if (!edits.isEmpty()) {
            table.edit(edits);
        }
    }

    private static List<RuleCase.Edit> anyEdits(Random random, Collection<String> patchable) {
        return KEYS.stream()
                .filter(_ -> random.nextInt(4) == 0)
                .map(key -> switch (random.nextInt(patchable.contains(key) ? 9 : 5)) {
                    case 0 -> new RuleCase.Edit("clear", key, null);
                    case 1, 2 -> new RuleCase.Edit("delete", key, null);
                    case 3, 4 -> new RuleCase.Edit("put", key, Map.of("a", anyValue(random), "b", anyValue(random)));
                    default ->
                        new RuleCase.Edit("patch", key, Map.of(random.nextBoolean() ? "a" : "b", anyValue(random)));
                })
                .toList();
    }

    /** Each has a row that is never edited, so that no file or export is empty. */
    private static List<String> anyFile(Random random) {
        Stream<String> rows = KEYS.stream()
                .filter(_ -> random.nextInt(3) > 0)
                .map(key -> key + "," + anyValue(random) + "," + anyValue(random));
        return Stream.concat(Stream.of("id,a,b", "always,1,1"), rows).toList();
    }

    private static String anyValue(Random random) {
        return VALUES.get(random.nextInt(VALUES.size()));
    }

    private static Map<String, List<String>> rows(ScriptedTable table) {
        return table.lines().stream()
                .skip(1)
                .map(line -> List.of(line.split(",", -1)))
                .collect(Collectors.toMap(List::getFirst, row -> row));
    }
}
