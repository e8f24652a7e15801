package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.admit.Charge;
import almanac.engine.admit.Leases;
import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Claims;
import almanac.engine.catalog.Ids;
import almanac.engine.catalog.Transaction;
import almanac.engine.core.Caller;
import almanac.engine.core.Encoding;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Settings;
import almanac.engine.core.TableName;
import almanac.engine.lookup.Allowance;
import almanac.engine.lookup.Answer;
import almanac.engine.lookup.Lookups;
import almanac.engine.port.Body;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.Part;
import almanac.engine.protocol.UploadResult;
import almanac.engine.storage.ObjectNames;
import almanac.engine.task.Permits;
import almanac.format.cells.Keys;
import almanac.format.keyed.Run;
import almanac.reference.KnownBug;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An upload is bounded by what it becomes in memory, however few bytes it came as. */
class BoundedUploadsTest {
    private static final int ROWS = 200;
    private static final String WIDE = "x".repeat(100_000);

    @Test
    void partitionsOfAFewEditsDoNotMultiplyWithEachRebase() {
        Scene.withSizes(new Settings.Sizes(100, 100, 2 << 20, 400, 12, 1000, 4000, 0), 100, scene -> {
            scene.auditor.stop();
            scene.replace("", Scene.file(1, "1"));
            for (int row = 0; row < 3; row++) {
                scene.put("put" + row, "a=" + "x".repeat(150));
                scene.delete("deleted" + row);
            }
            for (int round = 0; round < 12; round++) {
                scene.replace("allow_schema_change=true", "id,a,c" + round, "k0,1,1");
            }

            scene.outside.sleep(500);
            assertThat(scene.<List<Run>>call(
                            engine -> engine.node().table(TABLE).snapshot().edits()))
                    .isNotEmpty()
                    .allSatisfy(run -> assertThat(run.files().size()).isLessThan(64));
        });
    }

    @Test
    void smallFileOverWidePatchedRowsIsRebasedByABuilderInParts() {
        Scene.small(scene -> {
            patchWideRows(scene);
            Ask ask = scene.upload(TABLE, "", file("gone"));

            UploadResult result = scene.call(engine -> Scene.replace(
                    engine,
                    ask,
                    ((Intent.Replace) ask.intent).parts().getFirst().body(scene.outside, 0, false)));

            assertThat(result.edits().kept()).isEqualTo(ROWS);
            assertThat(scene.rows()).hasSize(ROWS).allMatch(row -> row.endsWith(",ok,gone"));
            assertReportIsInParts(scene, result);
        });
    }

    @Test
    void dryRunOverWidePatchedRowsIsRebasedInParts() {
        Scene.small(scene -> {
            patchWideRows(scene);

            UploadResult result = scene.replace("dry_run=true", file(WIDE));

            assertThat(result.edits().kept()).isEqualTo(ROWS);
            assertReportIsInParts(scene, result);
        });
    }

    @Test
    void fileSavedAsEditsIsChargedToItsBuilder() {
        Scene.small(scene -> {
            String asEdits = "mode=edits&base=" + scene.replace("", file("1")).version();
            String[] changed = file("y".repeat(10_000));
            Charge others = scene.front.engine.budget().open("others");
            others.force(Machine.BUDGET_BYTES - Machine.BUDGET_BYTES / 16 - (1 << 20));

            assertRefused(ErrorCode.TOO_MANY_REQUESTS, () -> scene.send(scene.upload(TABLE, asEdits, changed)));

            others.close();
            assertThat(scene.send(scene.upload(TABLE, asEdits, changed))).isEqualTo(2);
        });
    }

    @Test
    void tenantHasALimitedNumberOfOpenUploadsOverAllNames() {
        Scene.small(scene -> {
            long first = open(scene, new TableName("acme", "t0"), "");
            IntStream.range(1, 1000).forEach(name -> open(scene, new TableName("acme", "t" + name), ""));

            assertRefused(ErrorCode.TOO_MANY_REQUESTS, () -> open(scene, TABLE, ""));

            open(scene, new TableName("other", "t"), "");
            scene.call(engine -> engine.builder().log().abort(new TableName("acme", "t0"), first));
            open(scene, TABLE, "");
        });
    }

    @Test
    void optionsOfATenantsOpenUploadsHaveALimit() {
        Scene.small(scene -> assertRefused(
                ErrorCode.TOO_MANY_REQUESTS,
                () -> IntStream.range(0, 300)
                        .forEach(name -> open(scene, new TableName("acme", "t" + name), "key=" + "k".repeat(16_000)))));
    }

    private static long open(Scene scene, TableName table, String query) {
        Ask ask = scene.upload(table, query, "id,a", "k,1");
        return scene.call(engine -> engine.builder().parts().open(table, ask.caller, ask.options()))
                .upload();
    }

    private static void assertReportIsInParts(Scene scene, UploadResult result) {
        List<Run> report = scene.call(engine -> engine.builder().log().status(TABLE, result.upload()))
                .end()
                .report();
        assertThat(report.stream().flatMap(run -> run.files().stream()))
                .isNotEmpty()
                .allMatch(file -> file.length() < ROWS * WIDE.length() / 2);
    }

    private static void patchWideRows(Scene scene) {
        scene.replace("", file(WIDE));
        List<Batch.Step> patches = IntStream.range(0, ROWS)
                .mapToObj(row -> new Batch.Step(Edit.of(Edit.Op.PATCH, "k" + row, Map.of("a", "ok")), null))
                .toList();
        scene.send(scene.auditor.ask(scene.ledger, new Batch(patches)));
    }

    private static String[] file(String text) {
        return Stream.concat(Stream.of("id,a,b"), IntStream.range(0, ROWS).mapToObj(row -> "k" + row + ",1," + text))
                .toArray(String[]::new);
    }

    @Test
    void rebaseAndSortWaitForRoomInTheBuildersWorkspaceAndOtherTenantsDoNot() {
        Scene.small(scene -> {
            patchWideRows(scene);
            CompletableFuture<Boolean> release = new CompletableFuture<>();
            scene.front.serve(engine -> engine.node()
                    .workspace()
                    .with(TABLE.tenant(), Long.MAX_VALUE, () -> engine.node().await(release)));

            CompletableFuture<Long> rebased = scene.start(scene.upload(TABLE, "", file("gone")));
            CompletableFuture<Long> sorted =
                    scene.start(scene.upload(new TableName("acme", "other"), "", file("y".repeat(5000))));
            scene.send(scene.upload(new TableName("other", "t"), "", file("y".repeat(5000))));
            scene.outside.sleep(2000);
            assertThat(List.of(rebased, sorted)).noneMatch(CompletableFuture::isDone);

            release.complete(true);
            assertThat(scene.outside.await(rebased)).isEqualTo(3);
            assertThat(scene.outside.await(sorted)).isEqualTo(1);
        });
    }

    @Test
    void committersLastRoundWaitsForRoomInItsWorkspace() {
        Scene.small(scene -> {
            scene.replace("", file("1"));
            scene.patch("k0", "a=ok");
            List<Leases.Lease> all = fillWorkspace(scene.committer());

            CompletableFuture<Long> upload = scene.start(scene.upload(TABLE, "", file("2")));
            scene.outside.sleep(1000);
            assertThat(upload).isNotDone();

            release(scene.committer(), all);
            assertThat(scene.outside.await(upload)).isEqualTo(3);
        });
    }

    @Test
    void uploadOfOneMegabytePassesAnotherTenantThatHoldsHalfOfTheWorkspace() {
        Scene.small(scene -> {
            patchWideRows(scene);
            Leases leases = scene.front.engine.node().workspace().leases();
            leases.ask(TABLE.tenant(), leases.bytes() / 2, false);

            CompletableFuture<Long> upload =
                    scene.start(scene.upload(new TableName("other", "t"), "", file("y".repeat(5000))));
            scene.outside.sleep(2000);

            assertThat(upload).as("the other tenant's upload").isCompletedWithValue(1L);
        });
    }

    @Test
    void smallUploadsOfEachKindPassTheSortsThatWaitForAnotherTenantsHeavyWork() {
        Scene.small(scene -> {
            TableName other = new TableName("other", "t");
            scene.send(scene.upload(other, "", file("a".repeat(15_000))));
            scene.send(scene.edit(other, Edit.Op.PATCH, "k0", "a=ok"));
            scene.replace("", file("1"));
            scene.front.engine.node().workspace().leases().ask(TABLE.tenant(), Long.MAX_VALUE, false);
            List<CompletableFuture<Long>> waiting = List.of(
                    scene.start(scene.upload(new TableName("acme", "large"), "", file(WIDE))),
                    scene.start(scene.upload(new TableName("acme", "small"), "", file("y".repeat(15_000)))),
                    scene.start(scene.upload(TABLE, "mode=merge", file("y".repeat(15_000)))));
            scene.outside.sleep(5000);

            String[] changed = file("b".repeat(15_000));
            changed[7] = "k6,2,changed";
            for (Ask ask : List.of(
                    scene.upload(other, "", file("b".repeat(15_000))),
                    scene.upload(other, "", changed),
                    scene.upload(other, "mode=merge", "id,a,b", "k1,2,merged"),
                    scene.upload(other, "mode=merge", file("c".repeat(15_000))))) {
                CompletableFuture<Long> upload = scene.start(ask);
                scene.outside.sleep(2000);
                assertThat(upload).isCompleted();
            }
            assertThat(waiting).noneMatch(CompletableFuture::isDone);
        });
    }

    private static List<Leases.Lease> fillWorkspace(Machine machine) {
        Leases leases = machine.engine.node().workspace().leases();
        return List.of(leases.ask("heavy", Long.MAX_VALUE, false), leases.ask("prompt", leases.bytes() / 4, true));
    }

    private static void release(Machine machine, List<Leases.Lease> leases) {
        machine.serve(_ -> {
            leases.forEach(Leases.Lease::close);
            return true;
        });
    }

    @Test
    void smallUploadPassesHeavyWorkThatHoldsTheWorkspace() {
        Scene.small(scene -> {
            scene.replace("", file("1"));
            scene.patch("k0", "a=ok");
            for (Machine machine : List.of(scene.front, scene.committer())) {
                List.of("one", "two")
                        .forEach(owner ->
                                machine.engine.node().workspace().leases().ask(owner, Long.MAX_VALUE, false));
            }

            CompletableFuture<Long> upload = scene.start(scene.upload(TABLE, "", file("2")));
            scene.outside.sleep(1000);

            assertThat(upload).isCompletedWithValue(3L);
        });
    }

    @Test
    void mergeHoldsNoWorkspaceWhileItsBuilderOpensAFileThatHasNoCopy() {
        Scene.nightly(scene -> {
            scene.replace("", Scene.file(1000, "1"));
            scene.cluster.machines.stream()
                    .filter(machine -> machine.engine.node().id().startsWith("serve"))
                    .toList()
                    .forEach(Machine::crash);
            scene.outside.sleep(5000);
            Network.Hold files =
                    scene.network.holdRequests(message -> message.what().contains(" base/"));

            CompletableFuture<Long> merge = scene.start(scene.upload(TABLE, "mode=merge", "id,a", "k1,2"));
            scene.outside.sleep(1000);

            assertThat(merge).isNotDone();
            List<Leases.Lease> all = fillWorkspace(scene.front);
            assertThat(all).allMatch(lease -> lease.granted().isDone());
            release(scene.front, all);
            files.release();
            assertThat(scene.outside.await(merge)).isEqualTo(2);
        });
    }

    @Test
    @KnownBug("what-each-job-holds")
    void mergeHoldsNoWorkspaceWhileItWaitsForSlowCopies() {
        Scene.nightly(scene -> {
            scene.replace("", Scene.file(1000, "1"));
            scene.outside.sleep(1000);
            scene.network.holdRequests(message -> message.from().equals(scene.front.id)
                    && message.to().startsWith("serve")
                    && !message.what().startsWith("Ping"));

            CompletableFuture<Long> merge = scene.start(scene.upload(TABLE, "mode=merge", "id,a", "k1,2"));
            scene.outside.sleep(300);

            assertThat(merge).isNotDone();
            assertThat(fillWorkspace(scene.front))
                    .as("the room for other tenants")
                    .allMatch(lease -> lease.granted().isDone());
        });
    }

    @Test
    void tenantsTakeTurnsAtSorting() {
        Scene.large(scene -> {
            Permits sorts = scene.front.engine.builder().log().workshop().sorts();
            List<String> order = new ArrayList<>();
            List<CompletableFuture<Boolean>> all = Stream.concat(
                            Collections.nCopies(50, "loud").stream(), Stream.of("quiet"))
                    .map(tenant -> scene.front.serve(engine -> {
                        engine.node().scheduler().sleep(tenant.equals("quiet") ? 10 : 0);
                        return sorts.with(tenant, () -> {
                            engine.node().scheduler().sleep(100);
                            return order.add(tenant);
                        });
                    }))
                    .toList();

            all.forEach(scene.outside::await);

            assertThat(order.indexOf("quiet")).isLessThan(20);
        });
    }

    @Test
    void cleanerJoinsPacksWithinTheWorkspace() {
        Scene.large(scene -> {
            scene.replace("", "id,a", "k,1");
            List<Machine> builders = scene.cluster.machines.stream()
                    .filter(machine -> machine.engine.node().id().startsWith("build"))
                    .toList();
            List<List<Leases.Lease>> held =
                    builders.stream().map(BoundedUploadsTest::fillWorkspace).toList();
            List<String> segments = new ArrayList<>();
            scene.network.watch(message -> {
                if (message.what().startsWith("put " + ObjectNames.SEGMENTS)) {
                    segments.add(message.what());
                }
            });
            scene.patch("k", "a=2");
            long rounds = 4 * scene.front.engine.node().settings().cleaningMillis();

            scene.outside.sleep(rounds);
            assertThat(segments).isEmpty();

            IntStream.range(0, builders.size()).forEach(index -> release(builders.get(index), held.get(index)));
            scene.outside.sleep(rounds);
            assertThat(segments).isNotEmpty();
        });
    }

    @Test
    void rebaseStopsReadingASliceWhoseEditedRowsAreFarWiderThanTheAverage() {
        Scene.small(scene -> {
            int wide = 60;
            scene.replace(
                    "",
                    Stream.concat(
                                    Stream.of("id,a,b"),
                                    IntStream.range(0, 20_000)
                                            .mapToObj(row -> "k" + row + ",1," + (row < wide ? WIDE.repeat(5) : "")))
                            .toArray(String[]::new));
            IntStream.range(0, wide).forEach(row -> scene.patch("k" + row, "a=ok"));
            String committer = scene.committer().engine.node().id();
            List<String> reads = new ArrayList<>();
            scene.network.watch(message -> {
                if (message.from().equals(committer) && message.what().startsWith("get base/")) {
                    reads.add(message.what());
                }
            });

            Ask ask = scene.upload(TABLE, "allow_shrink=true", file("short"));

            UploadResult result = scene.call(engine -> Scene.replace(
                    engine,
                    ask,
                    ((Intent.Replace) ask.intent).parts().getFirst().body(scene.outside, 0, false)));

            assertThat(result.edits().kept()).isEqualTo(wide);
            assertThat(reads)
                    .as("the committer's reads of the file")
                    .isNotEmpty()
                    .hasSizeLessThan(2 * wide);
        });
    }

    @Test
    void uploadEndsThoughAFewWideRowsArePatchedBeforeEachOfItsRounds() {
        Scene.small(scene -> {
            int wide = 16;
            Function<String, String[]> file = text -> Stream.concat(
                            Stream.of("id,a,b"),
                            IntStream.range(0, 20_000)
                                    .mapToObj(row -> "k" + row + ",1," + (row < wide ? text.repeat(800_000) : "")))
                    .toArray(String[]::new);
            scene.replace("", file.apply("x"));
            Ask ask = scene.upload(TABLE, "", file.apply("y"));
            Body body = ((Intent.Replace) ask.intent).parts().getFirst().body(scene.outside, 0, false);

            CompletableFuture<UploadResult> upload = scene.front.serve(engine -> Scene.replace(engine, ask, body));
            for (int round = 0; !upload.isDone(); round++) {
                Map<String, String> cells = Map.of("a", "p" + round);
                List<Batch.Step> patches = IntStream.range(0, wide)
                        .mapToObj(row -> new Batch.Step(Edit.of(Edit.Op.PATCH, "k" + row, cells), null))
                        .toList();
                scene.send(scene.auditor.ask(scene.ledger, new Batch(patches)));
            }

            assertThat(scene.outside.await(upload).edits().rebased()).isEqualTo(wide);
        });
    }

    @Test
    void lookupsOfOneRequestShareTheirTablesColumnsAndTakeTurnsForMoreRoom() {
        Scene.small(scene -> {
            String names = IntStream.range(0, 400)
                    .mapToObj(column -> column + "n".repeat(25))
                    .collect(Collectors.joining(","));
            long version =
                    scene.replace("", "id," + names, "k" + ",1".repeat(400)).version();
            Lookups.Lookup lookup = new Lookups.Lookup(TABLE, Keys.of(List.of("k")), version, 2000);
            for (Machine machine : scene.cluster.machines) {
                try (Charge charge = machine.engine.budget().open("acme")) {
                    charge.add(Machine.BUDGET_BYTES - Machine.BUDGET_BYTES / 16 - (16 << 20));
                    long before = charge.bytes();
                    Allowance allowance = new Allowance(machine.engine.node().scheduler(), charge);

                    List<CompletableFuture<Answer>> asked = Stream.generate(
                                    () -> machine.serve(engine -> Asking.waiting(engine, lookup, allowance)))
                            .limit(200)
                            .toList();

                    List<Answer> answers =
                            asked.stream().map(scene.outside::await).toList();
                    assertThat(answers).allMatch(answer -> answer.rows().found(0));
                    assertThat(answers)
                            .extracting(Answer::schema)
                            .allSatisfy(schema -> assertThat(schema)
                                    .isSameAs(answers.getFirst().schema()));
                    assertThat(charge.bytes() - before).isBetween((long) names.length(), 40L * names.length());
                }
            }
        });
    }

    @Test
    void readsAreChargedForTheColumnsBeforeThoseAreRead() {
        Scene.small(scene -> {
            String names = IntStream.range(0, 400)
                    .mapToObj(column -> column + "n".repeat(1000))
                    .collect(Collectors.joining(","));
            scene.replace("", "id," + names, "k" + ",1".repeat(400));
            Charge others = scene.front.engine.budget().open("others");
            others.force(Machine.BUDGET_BYTES - Machine.BUDGET_BYTES / 16 - (1 << 20));
            Runnable describe = () -> scene.call(
                    engine -> engine.tables().describe(TABLE, engine.budget().open("acme")));

            assertRefused(ErrorCode.TOO_MANY_REQUESTS, describe);
            assertRefused(
                    ErrorCode.TOO_MANY_REQUESTS,
                    () -> scene.call(engine -> engine.reads()
                            .editMarks(TABLE, List.of("k"), engine.budget().open("acme"))));
            others.close();
            describe.run();
        });
    }

    @Test
    void lookupsAreChargedForTheColumnsThatTheirAnswersHold() {
        Scene.small(scene -> {
            String names = IntStream.range(0, 400)
                    .mapToObj(column -> column + "n".repeat(1000))
                    .collect(Collectors.joining(","));
            long version =
                    scene.replace("", "id," + names, "k" + ",1".repeat(400)).version();
            Lookups.Lookup lookup = new Lookups.Lookup(TABLE, Keys.of(List.of("k")), version, 2000);
            for (Machine machine : scene.cluster.machines) {
                Charge charge = machine.engine.budget().open("acme");
                Supplier<Answer> ask = () -> scene.outside.await(machine.serve(engine -> Asking.waiting(
                        engine, lookup, new Allowance(engine.node().scheduler(), charge))));
                Charge others = machine.engine.budget().open("others");
                others.force(Machine.BUDGET_BYTES - Machine.BUDGET_BYTES / 16 - (300 << 10));

                assertRefused(
                        ErrorCode.TOO_MANY_REQUESTS, () -> assertThat(ask.get()).isNull());

                others.close();
                assertThat(ask.get().rows().found(0)).isTrue();
                assertThat(charge.bytes()).isGreaterThan(names.length());
            }
        });
    }

    @Test
    void heavyLookupsOfOneRequestDoNotEachWaitForRoom() {
        Scene.small(scene -> {
            long version = scene.replace("", "id,a", "k," + WIDE.repeat(5)).version();
            Lookups.Lookup lookup = new Lookups.Lookup(TABLE, Keys.of(List.of("k")), version, 2000);
            scene.front
                    .engine
                    .budget()
                    .open("others")
                    .force(Machine.BUDGET_BYTES - Machine.BUDGET_BYTES / 16 - (4 << 20));
            Allowance allowance = new Allowance(
                    scene.front.engine.node().scheduler(),
                    scene.front.engine.budget().open("acme"));

            List<CompletableFuture<Answer>> answers = Stream.generate(
                            () -> scene.front.serve(engine -> Asking.waiting(engine, lookup, allowance)))
                    .limit(10)
                    .toList();
            scene.outside.sleep(3000);

            assertThat(answers).allMatch(CompletableFuture::isCompletedExceptionally);
        });
    }

    @Test
    void recordsOfOneTenantsPartsStopAtItsShare() {
        Scene.small(scene -> {
            TableName other = new TableName("other", "t");
            long full = open(scene, TABLE, "");
            long next = open(scene, TABLE, "");
            long others = open(scene, other, "");
            // Few and long, in place of some 40,000 real ones.
            Part part = new Part(null, 0, Collections.nCopies(200_000, 1 << 20), false);
            IntStream.rangeClosed(1, 26)
                    .forEach(number -> scene.call(engine -> {
                        Catalog catalog = engine.node().catalog();
                        return catalog.swap(new Transaction()
                                .replace(catalog.read(Part.FAMILY, Ids.text(full) + "/" + number), part));
                    }));

            assertRefused(ErrorCode.TOO_MANY_REQUESTS, () -> putPart(scene, TABLE, next));
            putPart(scene, other, others);
            scene.call(engine -> engine.builder().log().abort(TABLE, full));
            scene.outside.sleep(1100);
            putPart(scene, TABLE, next);
        });
    }

    private static void putPart(Scene scene, TableName table, long upload) {
        Body body = ((Intent.Replace) scene.upload(table, "", "id,a", "k,1").intent)
                .parts()
                .getFirst()
                .body(scene.outside, 0, false);
        scene.call(engine ->
                engine.builder().parts().putPart(table, new Caller("", "part"), upload, 1, body, Encoding.PLAIN));
    }

    @Test
    void restoresAndPurgesTakeTurnsForTheirMemory() {
        Scene.small(scene -> {
            scene.replace("", file(WIDE));
            scene.delete("k0");
            TableName edited = new TableName("other", "t");
            scene.send(scene.upload(edited, "", "id,a", "k,1"));
            long version = scene.send(scene.edit(edited, Edit.Op.PUT, "k", "a=2"));
            List<Leases.Lease> all = fillWorkspace(scene.front);

            CompletableFuture<Long> restore = scene.start(
                    scene.auditor.ask(scene.auditor.ledger(edited), new Intent.Restore(version, null, null, false)));
            List<CompletableFuture<?>> purges = IntStream.range(0, 5)
                    .<CompletableFuture<?>>mapToObj(number -> scene.front.serve(
                            engine -> engine.builder().purges().purge(TABLE, new Caller("", "purge" + number))))
                    .toList();
            scene.outside.sleep(1000);
            assertThat(restore).isNotDone();
            assertThat(scene.front.engine.node().catalog().list(Claims.Claim.FAMILY, ""))
                    .as("the pins of one purge and the restore")
                    .filteredOn(claim -> claim.get().pinned() != null)
                    .hasSize(2);

            release(scene.front, all);
            assertThat(scene.outside.await(restore)).isEqualTo(version + 1);
            purges.forEach(scene.outside::await);
        });
    }

    @Test
    void dryRunOfASmallMergeSavesTheWideRowsThatItNamesInParts() {
        Scene.small(scene -> {
            scene.replace("", file(WIDE + WIDE));
            List<String> puts = new ArrayList<>();
            scene.network.watch(message -> puts.add(message.what()));

            UploadResult result = scene.replace("mode=merge&dry_run=true", file("short"));

            assertThat(result.preview().changed()).isEqualTo(ROWS);
            assertThat(result.preview().added()).isZero();
            assertThat(puts.stream().distinct())
                    .filteredOn(what -> what.startsWith("put run"))
                    .as("a label, and 40 MB in parts")
                    .hasSizeGreaterThanOrEqualTo(3);
        });
    }
}
