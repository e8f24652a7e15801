package almanac.engine.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.protocol.UploadResult;
import almanac.reference.KnownBug;
import almanac.reference.Seeds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A table whose wrong upload is undone equals a twin that never got it. That takes no model of the undo. */
class UndoneTwinsTest {
    private static final String MERGE = "mode=merge";
    private static final String FEED = MERGE + "&delete_column=gone&allow_shrink=true";
    private static final int KEYS = 40;

    @Test
    void undoLeavesWhatTheMergesAloneWouldHave() {
        Seeds.fixed(0, 11).andFresh(4).play(seed -> assertThat(play(seed, true)).isEqualTo(play(seed, false)));
    }

    @Test
    void soItDoesWithLongLogsAndMergesThatComeWhileItRuns() {
        Seeds.fixed(0, 5).andFresh(2).play(seed -> {
            List<String[]> merges = new ArrayList<>();
            List<Object> undone = playBesideAFeed(seed, merges);
            assertThat(undone).isEqualTo(playBesideAFeed(seed, merges));
        });
    }

    @Test
    void undoKeepsAnAgreedEditThatTheMergesOnlyClashedWith() {
        Scene.small(scene -> {
            scene.replace("", "id,a", "k,12", "other,right");
            scene.patch("k", "a=9");
            scene.replace(MERGE, "id,a", "k,9");
            UploadResult wrong = scene.replace("", "id,a", "k,9", "other,wrong");
            scene.replace(MERGE, "id,a", "k,12");
            scene.replace(MERGE, "id,a", "k,13");

            scene.undo(wrong);

            assertThat(scene.rows()).containsExactly("k,9", "other,right");
        });
    }

    @Test
    void patchedRowThatAMergeTookOutKeepsNoCellOfTheUndoneFile() {
        for (String mode : List.of("", MERGE)) {
            Scene.small(scene -> {
                scene.replace("", "id,name,price", "jug,Jug,12", "mug,Mug,4", "pot,Pot,7");
                UploadResult wrong =
                        scene.replace(mode, "id,name,price", "jug,Jug,1200", "mug,Mug,400", "new,New,1", "pot,Pot,700");
                scene.replace(MERGE, "id,name,price", "mug,Mug,5");
                Stream.of("jug", "mug", "new").forEach(key -> scene.patch(key, "name=Glass"));
                scene.replace(FEED, "id,name,price,gone", "jug,,,1", "mug,,,1", "new,,,1");

                scene.undo(wrong);

                assertThat(scene.rows()).containsExactly("jug,Glass,12", "mug,Glass,5", "new,Glass,1", "pot,Pot,7");
            });
        }
    }

    @Test
    @KnownBug("audit-5")
    void patchedRowThatOnlyTheUndoneFileHadKeepsNoCellOfIt() {
        Scene.small(scene -> {
            scene.replace("", "id,name,price", "jug,Jug,12");
            UploadResult wrong = scene.replace("", "id,name,price", "jug,Jug,1200", "new,New,100");
            scene.patch("new", "name=Glass");

            scene.undo(wrong);

            assertThat(scene.rows()).noneMatch(row -> row.endsWith("00"));
        });
    }

    @Test
    void undoKeepsTheClashThatAMergeGaveToALaterEdit() {
        Scene.small(scene -> {
            scene.replace("", "id,a", "k,12", "other,right");
            UploadResult wrong = scene.replace("", "id,a", "k,12", "other,wrong");
            scene.patch("k", "a=9");
            scene.replace(MERGE, "id,a", "k,13");

            scene.undo(wrong);

            assertThat(new ScriptedTable(scene).clashing()).containsExactly("k");
        });
    }

    @Test
    void undoKeepsALaterDeletionFromSettlingOnceTwoMergesHaveHadItsKey() {
        Scene.small(scene -> {
            scene.replace("", "id,a", "k,12", "other,right");
            new ScriptedTable(scene).setSettleHours(0);
            UploadResult wrong = scene.replace("", "id,a", "k,12", "other,wrong");
            scene.delete("k");
            Stream.of("k,13", "k,14").forEach(row -> scene.replace(MERGE, "id,a", row));

            scene.undo(wrong);

            Stream.of("k,,1", "k,,1", "k,15,0").forEach(row -> scene.replace(FEED, "id,a,gone", row));
            assertThat(scene.rows()).containsExactly("other,right");
        });
    }

    /** The file that comes back has 12, which must not settle the edit, though a new value does. */
    @ParameterizedTest
    @CsvSource({"1, 12, 9", "1, 13, 13", "2, 12, 9", "2, 13, 13", "3, 12, 9", "3, 13, 13"})
    void undoKeepsTheAgreementOfAMergeThatEchoedALaterEdit(int steps, String next, String expected) {
        Scene.small(scene -> {
            scene.replace("", "id,a", "k,12");
            UploadResult wrong = scene.replace("", "id,a", "k,1200");
            scene.patch("k", "a=9");
            scene.replace(MERGE, "id,a", "k,9");
            if (steps > 1) {
                scene.patch("k", "a=9");
            }
            if (steps > 2) {
                scene.replace(MERGE, "id,a", "k,9");
            }

            scene.undo(wrong);

            if (steps == 2) {
                scene.replace(MERGE, "id,a", "k,9");
            }
            scene.replace(MERGE, "id,a", "k," + next);
            assertThat(scene.rows()).containsExactly("k," + expected);
        });
    }

    @Test
    void laterEditsHaveTheClashesThatTheMergesAloneWouldHaveGivenThem() {
        Seeds.fixed(0, 0).andFresh(1).play(seed -> {
            List<String[]> merges = new ArrayList<>();
            List<Object> undone = playWithLaterEdits(seed, true, merges);
            assertThat(undone).isEqualTo(playWithLaterEdits(seed, false, merges));
        });
    }

    /** {@code merges} are those that commit during the undo. No merge has an edit's value, so that none ends. Most repeat a file's row, so that not all clash. */
    private static List<Object> playWithLaterEdits(long seed, boolean undoes, List<String[]> merges) {
        List<Object> seen = new ArrayList<>();
        Scene.largeForADay(scene -> {
            Dice dice = new Dice(seed);
            scene.replace("", file(_ -> "1,1"));
            UploadResult wrong = undoes ? scene.replace("", file(_ -> "3,3")) : null;
            Map<String, String> fed = keys().collect(Collectors.toMap(key -> key, _ -> dice.oneOf("1,", "3,")));
            List<String> unedited = new ArrayList<>(dice.shuffled(keys().toList()));
            // Column b varies, so that the logs grow long.
            IntFunction<String[]> feed = merge -> file(key -> fed.get(key) + (4 + merge % 2));
            for (int merge = 0; merge < 40; merge++) {
                for (int edits = merge == 0 ? KEYS / 2 : merge % 2; edits > 0 && !unedited.isEmpty(); edits--) {
                    String key = unedited.removeLast();
                    dice.<Runnable>oneOf(
                                    () -> scene.patch(key, "a=2"),
                                    () -> scene.patch(key, "a=2"),
                                    () -> scene.delete(key))
                            .run();
                }
                if (dice.chance(0.2)) {
                    fed.put("k" + dice.below(KEYS), "5,");
                }
                scene.replace(MERGE, feed.apply(merge));
            }
            if (undoes) {
                CompletableFuture<Long> undo = scene.outside.spawn(() -> scene.undo(wrong));
                for (int merge = 0; merge < 40 && !undo.isDone(); merge++) {
                    sendUnlessOvertaken(scene, MERGE, Arrays.copyOf(feed.apply(merge), 5), merges);
                }
                scene.outside.await(undo);
            } else {
                merges.forEach(lines -> scene.replace(MERGE, lines));
            }
            seen.add(scene.rows());
            seen.add(new ScriptedTable(scene).clashing());
        });
        return seen;
    }

    private static String[] file(UnaryOperator<String> cells) {
        return Stream.concat(Stream.of("id,a,b"), keys().map(key -> key + "," + cells.apply(key)))
                .toArray(String[]::new);
    }

    @Test
    void mergesOfAnOldEditAreStillLoggedOnceItHasSettledAndItsRunIsCompacted() {
        Scene.play(60_000, Scene.TINY, 8, scene -> {
            scene.replace("", "id,a", "ends,12", "stays,12");
            Stream.of("ends", "stays").forEach(key -> scene.patch(key, "a=9"));
            IntStream.range(0, 2).forEach(_ -> scene.put("other", "a=1"));
            scene.outside.sleep(200_000);
            UploadResult wrong = scene.replace(MERGE, "id,a", "ends,9", "stays,9");
            scene.replace(MERGE, "id,a", "ends,13", "stays,13");
            IntStream.range(0, 60).forEach(key -> scene.delete("absent" + key));
            scene.outside.sleep(1000);
            scene.replace(MERGE, "id,a", "ends,9", "stays,15");
            scene.replace(MERGE, "id,a", "ends,14", "stays,14");

            scene.undo(wrong);

            assertThat(scene.rows()).containsExactly("ends,14", "other,1", "stays,9");
        });
    }

    private static List<Object> play(long seed, boolean hasWrongUpload) {
        Dice dice = new Dice(seed);
        List<Object> seen = new ArrayList<>();
        dice.<Consumer<Consumer<Scene>>>oneOf(Scene::small, Scene::aged, Scene::largeForADay)
                .accept(scene -> {
                    ScriptedTable table = new ScriptedTable(scene);
                    scene.replace("", file(_ -> "1,1"));
                    table.setSettleHours(dice.oneOf(0, 12));
                    keys().forEach(key -> edit(scene, dice, key));
                    merge(scene, dice);

                    String options = dice.oneOf("", "", "&on_clash=file", "&overwrite_edits=true");
                    String query = dice.oneOf("allow_shrink=true", "allow_shrink=true", MERGE) + options;
                    String[] lines = Stream.concat(
                                    Stream.of("id,a,b"),
                                    keys().filter(_ -> dice.chance(0.8)).map(key -> key + cells(dice)))
                            .toArray(String[]::new);
                    UploadResult wrong = hasWrongUpload ? scene.replace(query, lines) : null;
                    IntStream.rangeClosed(0, dice.below(7)).forEach(_ -> merge(scene, dice));
                    if (wrong != null) {
                        scene.undo(wrong);
                    }

                    seen.addAll(look(scene, dice));
                });
        return seen;
    }

    /** If {@code merges} is empty, it undoes a wrong upload amid a feed, and lists the merges that commit. Else it only sends those. */
    private static List<Object> playBesideAFeed(long seed, List<String[]> merges) {
        List<Object> seen = new ArrayList<>();
        Scene.largeForADay(scene -> {
            Dice dice = new Dice(seed);
            scene.replace("", file(_ -> "1,1"));
            keys().forEach(key -> edit(scene, dice, key));
            if (merges.isEmpty()) {
                UploadResult wrong = scene.replace(dice.oneOf("", MERGE), file(_ -> "2,2"));
                IntStream.range(0, 40).forEach(_ -> feed(scene, dice, KEYS, merges));
                CompletableFuture<Long> undo = scene.outside.spawn(() -> scene.undo(wrong));
                for (int merge = 0; merge < 40 && !undo.isDone(); merge++) {
                    feed(scene, dice, 4, merges);
                }
                scene.outside.await(undo);
            } else {
                merges.forEach(lines -> scene.replace(FEED, lines));
            }
            seen.addAll(look(scene, new Dice(seed)));
        });
        return seen;
    }

    /** Its values seldom agree with the edits, so that many of those outlast it. */
    private static void feed(Scene scene, Dice dice, int rows, List<String[]> committed) {
        String[] lines = Stream.concat(
                        Stream.of("id,a,b,gone"),
                        keys().skip(dice.below(KEYS - rows + 1))
                                .limit(rows)
                                .map(key -> key + "," + (dice.chance(0.04) ? 2 : dice.oneOf(1, 3)) + ","
                                        + dice.oneOf(1, 3, 4) + (dice.chance(0.05) ? ",1" : ",0")))
                .toArray(String[]::new);
        sendUnlessOvertaken(scene, FEED, lines, committed);
    }

    private static void sendUnlessOvertaken(Scene scene, String query, String[] lines, List<String[]> committed) {
        try {
            scene.replace(query, lines);
            committed.add(lines);
        } catch (AlmanacException overtaken) {
            assertThat(overtaken.code()).isEqualTo(ErrorCode.CONFLICT);
        }
    }

    /** The rows and the held edits, and again after a last merge, which shows what is remembered of agreements. */
    private static List<Object> look(Scene scene, Dice dice) {
        ScriptedTable table = new ScriptedTable(scene);
        List<Object> seen = new ArrayList<>();
        for (int look = 0; look < 2; look++) {
            seen.add(scene.rows());
            seen.add(table.held(false).stream().map(edit -> edit.key()).sorted().toList());
            seen.add(table.clashing());
            merge(scene, dice);
        }
        return seen;
    }

    private static void edit(Scene scene, Dice dice, String key) {
        switch (dice.below(4)) {
            case 0 -> scene.put(key, "a=2", "b=2");
            case 1 -> scene.delete(key);
            default -> scene.patch(key, "a=2");
        }
    }

    private static void merge(Scene scene, Dice dice) {
        Stream<String> rows =
                keys().filter(_ -> dice.chance(0.6)).map(key -> key + cells(dice) + (dice.chance(0.2) ? ",1" : ",0"));
        String[] lines = Stream.concat(Stream.of("id,a,b,gone"), rows).toArray(String[]::new);
        String options = dice.oneOf("", "", "", "&on_clash=file", "&on_clash=file", "&overwrite_edits=true");
        IntStream.range(0, dice.oneOf(1, 1, 1, 1, 6))
                .forEach(_ -> scene.replace(MERGE + options + "&delete_column=gone&allow_shrink=true", lines));
    }

    private static Stream<String> keys() {
        return IntStream.range(0, KEYS).mapToObj(key -> "k" + key);
    }

    private static String cells(Dice dice) {
        return "," + dice.oneOf(1, 2, 2, 3) + "," + dice.oneOf(1, 2, 3);
    }
}
