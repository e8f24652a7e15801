package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.Caller;
import almanac.engine.core.Encoding;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Page;
import almanac.engine.core.Role;
import almanac.engine.history.Reads;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.Outcome;
import almanac.engine.protocol.UploadResult;
import almanac.engine.rebase.Rebased;
import almanac.engine.storage.ObjectNames;
import almanac.engine.upload.UploadLog;
import almanac.format.bytes.Address;
import almanac.format.cells.Row;
import almanac.format.keyed.Run;
import almanac.format.rule.Fate;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Uploads to a table with many standing edits. The {@link Auditor} compares each version and its counts with the model. */
class AgedTableTest {
    private static final int ROWS = 800;
    private static final String PADDING = "x".repeat(30);

    /** A table, its source's file, and seeded changes to both. */
    private static final class Aged {
        final Scene scene;
        final Random random;
        final Map<String, List<String>> file = new TreeMap<>();

        Aged(Scene scene, long seed) {
            this.scene = scene;
            this.random = new Random(seed);
            IntStream.range(0, ROWS).forEach(row -> file.put("k" + row, List.of("0", PADDING)));
            upload("", () -> {});
        }

        String anyKey() {
            return "k" + random.nextInt(ROWS + ROWS / 20);
        }

        String anyValue() {
            return Integer.toString(random.nextInt(3));
        }

        void editAtRandom(int count) {
            Map<String, Edit> edits = new TreeMap<>();
            for (int edit = 0; edit < count; edit++) {
                String key = anyKey();
                boolean hasRow = scene.ledger.now().rows().containsKey(key);
                edits.put(
                        key,
                        switch (random.nextInt(10)) {
                            case 0 -> Edit.of(Edit.Op.DELETE, key, Map.of());
                            case 1 -> Edit.of(Edit.Op.CLEAR, key, Map.of());
                            case 2, 3, 4 -> Edit.of(Edit.Op.PUT, key, Map.of("a", anyValue(), "b", PADDING));
                            default -> Edit.of(hasRow ? Edit.Op.PATCH : Edit.Op.PUT, key, Map.of("a", anyValue()));
                        });
            }
            send(edits.values().stream());
        }

        /** Puts every other row with its second cell as it is, and waits for the merges. */
        void putHalf() {
            for (int batch = 0; batch < 4; batch++) {
                send(IntStream.range(batch * ROWS / 8, (batch + 1) * ROWS / 8)
                        .mapToObj(row -> Edit.of(Edit.Op.PUT, "k" + 2 * row, Map.of("a", "edited", "b", PADDING))));
            }
            scene.outside.sleep(200);
        }

        void send(Stream<Edit> edits) {
            List<Batch.Step> steps =
                    edits.map(edit -> new Batch.Step(edit, null)).toList();
            scene.send(scene.auditor.ask(scene.ledger, new Batch(steps)));
        }

        void change(int rows) {
            for (int change = 0; change < rows; change++) {
                if (random.nextInt(5) == 0) {
                    file.remove(anyKey());
                } else {
                    file.put(anyKey(), List.of(anyValue(), random.nextInt(9) == 0 ? "other" : PADDING));
                }
            }
        }

        void changeAll(String value) {
            file.replaceAll((_, row) -> random.nextInt(20) == 0 ? row : List.of(value, row.getLast()));
        }

        /** Does something between the file's last byte and its commit. */
        UploadResult upload(String query, Runnable meanwhile) {
            return scene.outside.await(start(query, meanwhile));
        }

        CompletableFuture<UploadResult> start(String query, Runnable meanwhile) {
            Stream<String> rows = file.entrySet().stream()
                    .filter(_ -> !query.contains("merge") || random.nextInt(20) == 0)
                    .map(row -> row.getKey() + "," + String.join(",", row.getValue()));
            Ask ask = scene.upload(
                    TABLE, query, Stream.concat(Stream.of("id,a,b"), rows).toArray(String[]::new));
            long id = scene.call(engine -> engine.builder().parts().open(TABLE, ask.caller, ask.options()))
                    .upload();
            Csv part = ((Intent.Replace) ask.intent).parts().getFirst();
            scene.call(engine -> engine.builder()
                    .parts()
                    .putPart(
                            TABLE,
                            new Caller("", "part-" + id),
                            id,
                            1,
                            part.body(scene.outside, 0, false),
                            Encoding.PLAIN));
            scene.outside.sleep(500);
            meanwhile.run();
            return scene.front.serve(engine -> {
                engine.builder().parts().commit(TABLE, new Caller("", "commit-" + id), id, 1);
                return engine.builder().parts().awaitResult(TABLE, id);
            });
        }

        Table table() {
            scene.outside.sleep(50);
            return scene.call(engine -> engine.node().table(TABLE));
        }

        Outcome.Ended end(UploadResult result) {
            return scene.call(engine -> engine.builder().log().status(TABLE, result.upload()))
                    .end();
        }

        void checkListings(UploadResult result) {
            List<UploadLog.ReportedRow> rows = new ArrayList<>();
            for (String cursor = ""; cursor != null; ) {
                String from = cursor.isEmpty() ? null : cursor;
                Page<UploadLog.ReportedRow> page = scene.call(engine -> Readers.charged(
                        engine, charge -> engine.builder().log().report(TABLE, result.upload(), from, 50, charge)));
                rows.addAll(page.items());
                cursor = page.next();
            }
            assertThat(rows).extracting(UploadLog.ReportedRow::key).doesNotHaveDuplicates();
            assertThat(new Rebased.Counts(
                            count(rows, Fate::rebased),
                            count(rows, Fate::kept),
                            count(rows, Fate::overwritten),
                            count(rows, Fate::clashed),
                            count(rows, Fate::settled)))
                    .isEqualTo(result.edits());
            for (UploadLog.ReportedRow row : rows) {
                checkRow(row, row.fate().before(), result.version() - 1);
                checkRow(row, row.fate().after(), result.version());
            }
            boolean onlyClashes = random.nextBoolean();
            HeldEdits.check(
                    scene.ledger,
                    scene.ledger.lastStep(),
                    onlyClashes,
                    scene.call(engine -> HeldEdits.read(engine, TABLE, onlyClashes, 1000)));
        }

        private void checkRow(UploadLog.ReportedRow row, Row listed, long version) {
            assertThat(Model.row(row.schema(), listed == null ? null : listed.texts()))
                    .as("%s at version %d", row.key(), version)
                    .isEqualTo(scene.ledger.at(version).rows().get(row.key()));
        }

        private static long count(List<UploadLog.ReportedRow> rows, Predicate<Fate> kind) {
            return rows.stream().map(UploadLog.ReportedRow::fate).filter(kind).count();
        }
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("aged.seeds", 2));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void nightsOfEveryKindFollowTheModel(long seed) {
        Scene.aged(scene -> {
            Aged aged = new Aged(scene, seed);
            Random random = aged.random;
            aged.editAtRandom(400);
            for (int night = 0; night < 12; night++) {
                aged.editAtRandom(1 + random.nextInt(100));
                if (random.nextInt(4) == 0) {
                    aged.changeAll(aged.anyValue());
                } else {
                    aged.change(random.nextInt(4) * 8);
                }
                String query = switch (random.nextInt(12)) {
                    case 0 -> "on_clash=file";
                    case 1 -> "mode=merge";
                    case 2 -> "on_conflict=rebase&base=" + scene.ledger.now().version();
                    default -> "";
                };
                UploadResult result = aged.upload(query, () -> {
                    // An agreement may come of age between the rehearsal and the commit.
                    scene.passHours(random.nextInt(5) == 0 ? 7 : 0);
                    IntStream.range(0, random.nextInt(3)).forEach(_ -> aged.editAtRandom(30));
                });
                aged.checkListings(result);
                if (random.nextInt(6) == 0 && result.first() == null) {
                    aged.editAtRandom(10);
                    scene.undo(result);
                }
            }
        });
    }

    @Test
    void standingEditsAreNeitherNotedNorReportedOneByOne() {
        Scene.aged(scene -> {
            Aged aged = new Aged(scene, 1);
            aged.putHalf();
            List<Run> edits = aged.table().snapshot().edits();

            // The rows' presence and their second cells agree. Then nearly all the first cells clash.
            for (boolean clashes : List.of(false, true)) {
                aged.changeAll(clashes ? "new" : "0");
                UploadResult result = aged.upload("", () -> {});

                assertThat(result.edits().kept()).isEqualTo(ROWS / 2);
                assertThat(result.edits().clashes() > ROWS / 3).isEqualTo(clashes);
                assertThat(aged.table().snapshot().edits()).isEqualTo(edits);
                assertThat(rows(aged.table().base().notes())).isLessThan(ROWS / 20);
                assertThat(rows(aged.end(result).report())).isLessThan(ROWS / 8);
                aged.checkListings(result);
            }
        });
    }

    @Test
    void differenceMeetsOnlyItsOwnKeysAfterItsLastByte() {
        Scene.aged(scene -> {
            Aged aged = new Aged(scene, 1);
            aged.putHalf();
            aged.file.put("k2", List.of("new", PADDING));
            List<Network.Message> all = new ArrayList<>();
            List<Network.Message> late = new ArrayList<>();
            scene.network.watch(all::add);

            UploadResult result = aged.upload("", () -> scene.network.watch(late::add));

            assertThat(result.edits()).isEqualTo(new Rebased.Counts(0, ROWS / 2, 0, 1, 0));
            assertThat(all).filteredOn(Scene.starting("Meet")).hasSizeGreaterThan(8);
            assertThat(late).filteredOn(Scene.starting("Meet")).hasSize(1);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void holdersMeetTheEditsOrElseTheBuilderDoes(boolean holdersAnswer) {
        Scene.aged(scene -> {
            Aged aged = new Aged(scene, 1);
            aged.putHalf();
            aged.changeAll("new");
            List<String> reads = aged.table().snapshot().edits().stream()
                    .flatMap(run -> run.files().stream())
                    .filter(file -> file.address() instanceof Address.Stored)
                    .map(file -> "get " + ObjectNames.of((Address.Stored) file.address()))
                    .toList();
            List<String> read = new ArrayList<>();
            scene.network.watch(message -> read.add(message.what()));
            scene.network.holdRequests(Scene.starting("Meet").and(_ -> !holdersAnswer));

            UploadResult result = aged.upload("", () -> {});

            // The sample reads the first file of each layer.
            assertThat(read.containsAll(reads)).isEqualTo(!holdersAnswer);
            aged.checkListings(result);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void holdersReadTheNotesWhileAWholeFileArrivesAndAgainIfTheyHaveRestarted(boolean restart) {
        Scene.aged(scene -> {
            Aged aged = new Aged(scene, 1);
            aged.editAtRandom(400);
            aged.changeAll("1");
            aged.upload("", () -> {});
            List<String> notes = aged.table().base().notes().stream()
                    .flatMap(run -> run.files().stream())
                    .filter(file -> file.address() instanceof Address.Stored)
                    .map(file -> "get " + ObjectNames.of((Address.Stored) file.address()))
                    .toList();
            aged.changeAll("2");
            List<Network.Message> late = new ArrayList<>();

            UploadResult result = aged.upload("", () -> {
                for (Machine holder : restart ? scene.cluster.with(Role.SERVE) : List.<Machine>of()) {
                    holder.crash();
                    holder.start();
                }
                scene.outside.sleep(5000);
                scene.network.watch(late::add);
            });

            assertThat(late.stream().anyMatch(read -> read.from().startsWith("serve") && notes.contains(read.what())))
                    .isEqualTo(restart);
            aged.checkListings(result);
        });
    }

    @Test
    void editsThatStayAreReadWholeOnceAndWhileTheHoldersMeetThem() {
        Scene.aged(scene -> {
            Aged aged = new Aged(scene, 1);
            aged.putHalf();
            aged.changeAll("new");
            List<String> checks = aged.table().snapshot().edits().stream()
                    .flatMap(run -> run.files().stream())
                    .filter(file -> file.address() instanceof Address.Stored)
                    .map(file -> "stream " + ObjectNames.of((Address.Stored) file.address()))
                    .toList();
            List<Network.Message> late = new ArrayList<>();

            aged.upload("", () -> scene.network.watch(late::add));

            List<String> sent = late.stream().map(Network.Message::what).toList();
            assertThat(sent).containsOnlyOnceElementsOf(checks);
            assertThat(late.subList(sent.indexOf(checks.getFirst()), late.size()))
                    .anyMatch(Scene.starting("Meet"));
        });
    }

    @Test
    void uploadThatWouldKeepLostEditsIsRefusedThoughTheHoldersHaveThem() {
        Scene.aged(scene -> {
            Aged aged = new Aged(scene, 1);
            aged.putHalf();
            aged.changeAll("new");
            scene.auditor.stop();
            scene.cluster.objects.lose(
                    aged.table().snapshot().edits().getFirst().files().getLast());

            Scene.assertRefused(ErrorCode.TABLE_DAMAGED, () -> aged.upload("", () -> {}));
        });
    }

    @Test
    void agreementThatComesOfAgeAfterTheRehearsalSettles() {
        Scene.aged(scene -> {
            Aged aged = new Aged(scene, 1);
            aged.putHalf();
            aged.upload("", () -> {});
            scene.passHours(10);

            UploadResult result = aged.upload("", () -> scene.passHours(3));

            List<Reads.HeldEdit> held = scene.call(engine -> HeldEdits.read(engine, TABLE, false, 1000));
            assertThat(held).hasSize(ROWS / 2).allMatch(edit -> edit.columns().equals(List.of("a")));
            aged.checkListings(result);
        });
    }

    @Test
    void committerLeavesManyLateEditsToTheBuilder() {
        Scene.aged(scene -> {
            Aged aged = new Aged(scene, 1);
            aged.changeAll("new");
            List<Network.Message> seen = new ArrayList<>();
            scene.network.watch(seen::add);
            Network.Hold commit = scene.network.holdRequests(
                    Scene.starting("Write").and(_ -> seen.stream().anyMatch(Scene.starting("Index-rows"))));
            CompletableFuture<UploadResult> result = aged.start("", () -> {});
            scene.cluster.within(2000, "the builder is done", () -> commit.count() > 0);
            commit.stop();
            aged.putHalf();
            seen.clear();

            commit.release();

            assertThat(scene.outside.await(result).edits().rebased()).isEqualTo(ROWS / 2);
            assertThat(seen)
                    .filteredOn(Scene.starting("Find-rows").or(Scene.starting("Meet")))
                    .isNotEmpty()
                    .allMatch(message -> message.from().startsWith("build"));
        });
    }

    @Test
    void holdersReadAheadThoughNoPartIsLarge() {
        Scene.aged(scene -> {
            new Aged(scene, 1).putHalf();
            List<Csv> parts = IntStream.range(0, ROWS / 20)
                    .mapToObj(part -> new Csv(
                            List.of("id", "a", "b"),
                            IntStream.range(20 * part, 20 * part + 20)
                                    .mapToObj(row -> Map.of("id", "k" + row, "a", "new", "b", PADDING))
                                    .toList(),
                            false))
                    .toList();
            long id = SmallPartsTest.open(scene, parts);
            List<Network.Message> seen = new ArrayList<>();
            scene.network.watch(seen::add);

            for (int part = 1; part <= parts.size(); part++) {
                scene.outside.await(
                        SmallPartsTest.put(scene, new Caller("", "part" + part), id, part, parts.get(part - 1)));
            }
            scene.outside.sleep(500);

            assertThat(seen).anyMatch(Scene.starting("Read"));
            assertThat(scene.call(engine -> engine.builder()
                                    .parts()
                                    .commitAndWait(TABLE, new Caller("", "commit"), id, parts.size()))
                            .rows())
                    .isEqualTo(ROWS);
        });
    }

    private static long rows(List<Run> runs) {
        return runs.stream().mapToLong(run -> run.inserts().rows()).sum();
    }
}
