package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.core.Caller;
import almanac.engine.core.ColumnRule;
import almanac.engine.core.ColumnRules;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.Encoding;
import almanac.engine.core.ErrorCode;
import almanac.engine.port.Body;
import almanac.engine.protocol.UploadResult;
import almanac.format.cells.ColumnChange;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uploads, edits, rules, restores and undos across renamed and added columns. {@link ColumnHistoriesTest} mixes these at random. */
class ColumnChangesTest {
    private static final ColumnRule NUMBER = new ColumnRule(false, ColumnRule.Type.NUMBER, null, null, null, null);
    private static final ColumnRule REQUIRED = new ColumnRule(true, null, null, null, null, null);

    private static final String CHANGING = "allow_schema_change=true";

    @Test
    void fileThatArrivesWhileOneOfItsNewColumnsIsAddedKeepsEachCellInItsColumn() {
        play(scene -> {
            scene.replace("", "id,name", "jug,Jug");
            Ask ask = scene.upload(TABLE, CHANGING, "id,name,cost,price", "jug,Jug,cost,price");
            Body file = ((Intent.Replace) ask.intent).parts().getFirst().body(scene.outside, 0, false);
            CompletableFuture<Boolean> added = new CompletableFuture<>();
            Body stalling = () -> file.next()
                    .thenCompose(bytes ->
                            bytes.length > 0 ? CompletableFuture.completedFuture(bytes) : added.thenApply(_ -> bytes));
            CompletableFuture<UploadResult> sent = scene.front.serve(engine -> Scene.replace(engine, ask, stalling));
            scene.outside.sleep(1000);
            add(scene, "price", "owner");
            added.complete(true);
            scene.outside.await(sent);

            assertThat(rows(scene))
                    .containsExactly(Map.of("id", "jug", "name", "Jug", "cost", "cost", "price", "price", "owner", ""));
        });
    }

    @Test
    void undoOfARestoreTakesItsRenamesBack() {
        play(scene -> {
            scene.replace("", "id,price", "jug,10");
            setRule(scene, "price", NUMBER);
            scene.replace(CHANGING + "&rename=price:net", "id,net,price", "jug,10,12");
            UploadResult restored = restore(scene, 1, null);
            scene.patch("jug", "price=9");

            scene.undo(restored);

            assertThat(rows(scene)).containsExactly(Map.of("id", "jug", "net", "9", "price", "12"));
            assertThat(rules(scene)).isEqualTo(Map.of("net", NUMBER));
        });
    }

    @Test
    void editsThatARestoreRebasesFollowTheirColumn() {
        play(scene -> {
            scene.replace("", "id,a,b", "k,1,2");
            scene.replace("rename=a:b,b:a", "id,b,a", "k,1,2");
            scene.patch("k", "b=mine");

            restore(scene, 1, 2L);

            assertThat(rows(scene)).containsExactly(Map.of("id", "k", "a", "mine", "b", "2"));
        });
    }

    @Test
    void exportThatIsSavedAsEditsFollowsARestoreThatSwapsItsColumns() {
        play(scene -> {
            scene.replace("", "id,a,b", "k,1,1");
            scene.replace("rename=a:b,b:a", "id,b,a", "k,1,1");
            restore(scene, 1, null);

            scene.replace("mode=edits&base=2", "id,b,a", "k,mine,1");
            assertThat(rows(scene)).containsExactly(Map.of("id", "k", "a", "mine", "b", "1"));
        });
    }

    @Test
    void uploadThatIsOpenedAfterAColumnMustHaveItWhateverItsBase() {
        play(scene -> {
            scene.replace("", "id,price", "jug,10");
            add(scene, "owner");

            for (String mode : List.of("&mode=merge", "")) {
                assertRefused(
                        ErrorCode.SCHEMA_MISMATCH,
                        () -> scene.replace("base=1&on_conflict=rebase" + mode, "id,price", "jug,11"));
            }
        });
    }

    @Test
    void uploadThatWasOpenMayLackAColumnThoughThatIsRequiredByNow() {
        play(scene -> {
            scene.replace("", "id,price", "jug,10");
            Scene.OpenUpload open = scene.open("base=1&on_conflict=rebase", "id,price", "jug,11");
            add(scene, "owner");
            setRule(scene, "owner", REQUIRED);

            open.finish();

            assertThat(rows(scene)).containsExactly(Map.of("id", "jug", "price", "11", "owner", ""));
        });
    }

    @Test
    void soItMayIfARuleThatRestedRequiresIt() {
        play(scene -> {
            scene.replace("", "id,price,owner", "jug,10,red");
            setRule(scene, "owner", REQUIRED);
            scene.replace(CHANGING, "id,price", "jug,10");
            Scene.OpenUpload open = scene.open(CHANGING, "id,price", "jug,11");
            add(scene, "owner");

            open.finish();

            assertThat(rows(scene)).containsExactly(Map.of("id", "jug", "price", "11", "owner", ""));
        });
    }

    @Test
    void openMergeFollowsARenameThroughLaterFiles() {
        play(scene -> {
            scene.replace("", "id,price", "jug,10");
            setRule(scene, "price", NUMBER);
            Scene.OpenUpload merge = scene.open("mode=merge", "id,net", "mug,oops");
            scene.replace("rename=price:net", "id,net", "jug,10");
            scene.replace("", "id,net", "jug,11");

            assertRefused(ErrorCode.RULE_VIOLATION, merge::finish);
        });
    }

    @Test
    void rowsThatWereSavedBeforeASwapFollowTheirColumnsAsTheRulesDo() {
        play(scene -> {
            scene.replace("", "id,a,b", "k,1,2");
            setRule(scene, "a", NUMBER);
            long merge = openWith(scene, "mode=merge", "id,a,b", "k,1,text");
            scene.replace("rename=a:b,b:a", "id,b,a", "k,1,2");

            commit(scene, merge);
            assertThat(rows(scene)).containsExactly(Map.of("id", "k", "b", "1", "a", "text"));
            assertThat(rules(scene)).isEqualTo(Map.of("b", NUMBER));
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void undoLeavesNoCellOfItsFileInAColumnThatALaterMergeLacked(boolean mergesDuringTheUndo) {
        play(scene -> {
            scene.replace("", "id,a", "j,1", "k,1");
            long harmless = openWith(scene, "mode=merge", "id,a", "j,merged");
            long merge = openWith(scene, "mode=merge", "id,a", "k,merged");
            change(scene, new ColumnChange(List.of("b"), List.of(), List.of()));
            scene.replace("", "id,a,b", "j,1,good", "k,1,good");
            UploadResult bad = scene.replace("", "id,a,b", "j,1,good", "k,1,bad");
            commit(scene, harmless);
            if (!mergesDuringTheUndo) {
                commit(scene, merge);
            }

            // Its first write opens it, and its second commits it.
            int[] writes = {0};
            Network.Hold hold = scene.network.holdRequests(
                    message -> mergesDuringTheUndo && message.what().startsWith("Write") && ++writes[0] == 2);
            Caller caller = caller(scene);
            CompletableFuture<UploadResult> undo =
                    scene.front.serve(engine -> engine.builder().uploads().undo(TABLE, caller, bad.upload()));
            if (mergesDuringTheUndo) {
                scene.cluster.within(1000, "the undo is built", () -> writes[0] >= 2);
                commit(scene, merge);
            }
            hold.release();

            assertThatThrownBy(() -> scene.outside.await(undo)).hasMessageContaining("came without the column 'b'");
        });
    }

    @Test
    void purgeLeavesNoUndoThatCouldKeepACarriedCell() {
        play(scene -> {
            long merge = openMergeBeforeColumnB(scene);
            UploadResult bad = scene.replace("", "id,a,b", "k,1,bad");
            commit(scene, merge);
            scene.call(engine -> engine.builder().purges().purge(TABLE, caller(scene)));

            assertRefused(ErrorCode.VERSION_EXPIRED, () -> scene.undo(bad));
        });
    }

    @Test
    void undoTakesInAMergeThatLackedAColumnInWhichItsFileChangedNothing() {
        play(scene -> {
            scene.replace("", "id,a", "j,1", "k,1");
            long merge = openWith(scene, "mode=merge", "id,a", "j,merged");
            change(scene, new ColumnChange(List.of("b"), List.of(), List.of()));
            scene.replace("", "id,a,b", "j,1,good", "k,1,good");
            UploadResult bad = scene.replace("", "id,a,b", "j,1,good", "k,1,bad");
            commit(scene, merge);

            scene.undo(bad);
            assertThat(rows(scene))
                    .containsExactlyInAnyOrder(
                            Map.of("id", "j", "a", "merged", "b", "good"), Map.of("id", "k", "a", "1", "b", "good"));
        });
    }

    @Test
    void restoreTakesBackAnyNumberOfRenames() {
        play(scene -> {
            List<Integer> all = IntStream.range(0, 300).boxed().toList();
            String row = "k" + ",1".repeat(all.size());
            scene.replace("", "id," + all.stream().map(each -> "a" + each).collect(Collectors.joining(",")), row);
            setRule(scene, "a0", NUMBER);
            for (String step : List.of("a%1$d:b%1$d", "b%1$d:c%1$d")) {
                String renames = all.stream().map(step::formatted).collect(Collectors.joining(","));
                scene.replace("rename=" + renames, "id," + renames.replaceAll("\\w+:", ""), row);
            }

            restore(scene, 1, null);

            assertThat(rules(scene)).isEqualTo(Map.of("a0", NUMBER));
        });
    }

    @Test
    void changeThatTheTableHasForgottenIsNotUndoneLikeAFile() {
        play(scene -> {
            scene.replace("", "id,a", "k,1");
            UploadResult first = add(scene, "b");
            List<String> names =
                    IntStream.range(0, 256).mapToObj(each -> "c" + each).toList();
            for (int round = 0; round < 2; round++) {
                change(scene, ColumnChange.adding(names));
                change(scene, new ColumnChange(List.of(), names, List.of()));
            }

            assertRefused(ErrorCode.VERSION_EXPIRED, () -> scene.undo(first));
            scene.drop();
            assertRefused(ErrorCode.TABLE_NOT_FOUND, () -> scene.undo(first));
            scene.replace("", "id,a", "k,1");
            assertRefused(ErrorCode.CONFLICT, () -> scene.undo(first));
        });
    }

    @Test
    void undoKeepsAnAddedColumnThatHasTakenAnOldName() {
        play(scene -> {
            scene.replace("", "id,a", "k,1");
            UploadResult renaming = scene.replace("rename=a:b", "id,b", "k,2");
            add(scene, "a");
            scene.patch("k", "a=mine");

            scene.undo(renaming);

            assertThat(rows(scene)).containsExactly(Map.of("id", "k", "a", "1", "a (added since)", "mine"));
        });
    }

    @Test
    void removedColumnComesBackWithItsRuleThoughAnotherHadTakenItsName() {
        play(scene -> {
            scene.replace("", "id,a,b", "k,1,2");
            setRule(scene, "a", REQUIRED);
            setRule(scene, "b", NUMBER);
            scene.replace(CHANGING, "id,a", "k,1");
            scene.replace("rename=a:b", "id,b", "k,1");

            restore(scene, 1, null);

            assertThat(rules(scene)).isEqualTo(Map.of("a", REQUIRED, "b", NUMBER));
        });
    }

    @Test
    void undoBringsBackAnEditOfAColumnBesideTheOneThatHasTakenItsName() {
        play(scene -> {
            scene.replace("", "id,price,owner", "jug,10,file");
            scene.patch("jug", "owner=mine");
            UploadResult wrong = scene.replace(CHANGING + "&on_clash=file", "id,price", "jug,10");
            scene.put("jug", "price=9");
            add(scene, "owner");

            scene.undo(wrong);

            assertThat(rows(scene))
                    .containsExactly(Map.of("id", "jug", "price", "9", "owner", "mine", "owner (added since)", ""));
        });
    }

    @Test
    void mergeFromBeforeAColumnWasAddedAgainDoesNotFitTheFileThatHadIt() {
        play(scene -> {
            scene.replace("", "id,price,owner", "jug,10,file");
            UploadResult wrong = scene.replace(CHANGING, "id,price", "jug,10");
            scene.replace("mode=merge", "id,price", "jug,11");
            add(scene, "owner");

            assertRefused(ErrorCode.CONFLICT, () -> scene.undo(wrong));
        });
    }

    private static void play(Consumer<Scene> script) {
        Scene.small(scene -> {
            scene.auditor.stop();
            script.accept(scene);
        });
    }

    /** The column is added once the merge is open, and a file then fills it. */
    static long openMergeBeforeColumnB(Scene scene) {
        scene.replace("", "id,a", "k,1");
        long merge = openWith(scene, "mode=merge", "id,a", "k,merged");
        add(scene, "b");
        scene.replace("", "id,a,b", "k,1,good");
        return merge;
    }

    private static List<Map<String, String>> rows(Scene scene) {
        return scene.outside.await(scene.export(null, 0)).rows;
    }

    private static UploadResult restore(Scene scene, long version, Long base) {
        return scene.call(engine -> engine.builder().uploads().restore(TABLE, caller(scene), version, base, false));
    }

    static UploadResult add(Scene scene, String... columns) {
        return change(scene, ColumnChange.adding(List.of(columns)));
    }

    static UploadResult change(Scene scene, ColumnChange change) {
        return scene.call(engine -> engine.builder().uploads().changeColumns(TABLE, caller(scene), change));
    }

    static Map<String, ColumnRule> rules(Scene scene) {
        return scene.call(engine -> {
            engine.node().catalog().sync();
            return engine.node().placement(TABLE).policy().effectiveRules().byColumn();
        });
    }

    static void setRule(Scene scene, String column, ColumnRule rule) {
        Map<String, ColumnRule> all = new TreeMap<>(rules(scene));
        all.put(column, rule);
        scene.call(engine -> engine.tables()
                .configure(TABLE, caller(scene), null, null, EditPolicy.UNSET.with(new ColumnRules(all))));
    }

    /** Opens an upload, and saves its only part. */
    static long openWith(Scene scene, String query, String... lines) {
        long upload = open(scene, query);
        putOnlyPart(scene, upload, lines);
        return upload;
    }

    static long open(Scene scene, String query) {
        Caller caller = caller(scene);
        return scene.call(engine -> engine.builder()
                .parts()
                .open(TABLE, caller, Scene.options(query))
                .upload());
    }

    static void putOnlyPart(Scene scene, long upload, String... lines) {
        Ask ask = scene.upload(TABLE, "", lines);
        Body part = ((Intent.Replace) ask.intent).parts().getFirst().body(scene.outside, 0, false);
        scene.call(engine -> engine.builder().parts().putPart(TABLE, ask.caller, upload, 1, part, Encoding.PLAIN));
    }

    static UploadResult commit(Scene scene, long upload) {
        return scene.call(engine -> engine.builder().parts().commitAndWait(TABLE, caller(scene), upload, 1));
    }

    /** Under a key of its own, which is the same in each play of a seed. */
    private static Caller caller(Scene scene) {
        return scene.auditor.ask(scene.ledger, new Intent.Drop()).caller;
    }
}
