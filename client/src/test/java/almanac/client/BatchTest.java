package almanac.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many queries in one call, and many calls in one command. */
class BatchTest extends FakeCluster {
    private List<Query> ofTablesAtC(int count) {
        List<Query> queries = IntStream.range(0, count)
                .mapToObj(i -> query("t" + i + "/hosts", "k" + i))
                .toList();
        queries.forEach(query -> placement.put(query.table().toString(), List.of("c")));
        return queries;
    }

    private FakeCopy openWithLinkToC() {
        lookups = almanac.openLookups(PATIENT);
        lookups.get(query("acme/hosts", "h"));
        copies.get(2).commands.clear();
        return copies.get(2);
    }

    @Test
    void tablesOfOneNodeShareOneCommand() {
        List<Query> queries = ofTablesAtC(300);
        FakeCopy copy = openWithLinkToC();

        List<Rows> answers = lookups.getAll(queries);

        assertThat(copy.commands).containsExactly("BATCH");
        for (int i = 0; i < answers.size(); i++) {
            assertThat(answers.get(i).row(0)).contains(Map.of("key", "k" + i, "node", "c"));
        }
    }

    @Test
    void singleLookupsThatArriveTogetherShareOneCommand() {
        List<Query> queries = ofTablesAtC(100);
        FakeCopy copy = openWithLinkToC();
        CompletableFuture<List<CompletableFuture<Rows>>> started = new CompletableFuture<>();

        // The lane's thread is busy with this callback meanwhile.
        var unused = lookups.getAllAsync(
                List.of(query("acme/hosts", "h")),
                (rows, index) ->
                        started.complete(queries.stream().map(lookups::getAsync).toList()));

        assertThat(started.join()).allMatch(rows -> rows.join().found(0));
        assertThat(copy.commands).containsExactly("BATCH", "BATCH");
    }

    @Test
    void slowTableHoldsUpNoOtherOfItsBatchOrItsTenant() {
        CompletableFuture<Void> disk = new CompletableFuture<>();
        placement.put("acme/cold", List.of("c"));
        openWithLinkToC().waitsByTable.put("acme/cold", disk);
        Query cold = new Query(TableName.parse("acme/cold"), Collections.nCopies(200, "k"));
        List<Query> queries = IntStream.range(0, 200)
                .mapToObj(i -> i % 2 == 0 ? cold : query("acme/hosts", "h" + i))
                .toList();
        Map<Integer, Rows> early = new ConcurrentHashMap<>();

        CompletableFuture<List<Rows>> all = lookups.getAllAsync(queries, (rows, index) -> early.put(index, rows));

        await(() -> early.size() == 100);
        early.forEach((index, rows) -> assertThat(rows.value(0, "key")).isEqualTo("h" + index));
        assertThat(lookups.get(query("acme/hosts", "h")).found(0)).isTrue();
        assertThat(all).isNotDone();
        disk.complete(null);
        assertThat(all.join()).allMatch(rows -> rows.found(0));
        assertThat(early).hasSize(200);
    }

    @Test
    void tableThatWaitedIsAskedAloneUntilItNoLongerWaits() {
        FakeCopy copy = openWithLinkToC();
        copy.waitsByTable.put("acme/hosts", CompletableFuture.completedFuture(null));
        lookups.get(query("acme/hosts", "h"));
        lookups.get(query("acme/hosts", "h"));
        copy.waitsByTable.clear();
        lookups.get(query("acme/hosts", "h"));
        lookups.get(query("acme/hosts", "h"));

        assertThat(copy.commands).containsExactly("BATCH", "LOOKUP", "LOOKUP", "LOOKUP", "BATCH");
    }

    /** By the third call, each table has a record and a preferred copy, so that all go in sub-batches. */
    private List<Query> warmTablesAtAAndB() {
        List<Query> queries = IntStream.range(0, 700)
                .mapToObj(i -> query("t" + i + "/hosts", "k" + i))
                .toList();
        queries.forEach(query -> placement.put(query.table().toString(), List.of("a", "b")));
        lookups = almanac.openLookups(HEDGING.withZone("a"));
        await(() -> lookups.getAll(queries).stream().allMatch(rows -> "a".equals(rows.value(0, "node"))));
        lookups.getAll(queries);
        return queries;
    }

    @ParameterizedTest
    @ValueSource(strings = {"freeze", "kill", "refuse", "stale", "behind"})
    void everyQueryOfALargeBatchGetsRoundItsCopysTrouble(String trouble) throws IOException {
        List<Query> queries = warmTablesAtAAndB();
        FakeCopy copy = copies.get(0);
        switch (trouble) {
            case "freeze" -> copy.freeze();
            case "kill" -> {
                copy.freeze();
                copy.commands.clear();
            }
            case "refuse" -> copy.error = "UNAVAILABLE";
            case "stale" -> {
                copy.stale = true;
                lookups.getAll(queries);
            }
            default -> copy.version = 0;
        }
        CompletableFuture<List<Rows>> all = lookups.getAllAsync(queries);
        if (trouble.equals("kill")) {
            await(() -> copy.commands.contains("BATCH") || all.isDone());
            copy.kill();
        }

        List<Rows> answers = all.join();
        for (int i = 0; i < answers.size(); i++) {
            assertThat(answers.get(i).value(0, "key")).isEqualTo("k" + i);
        }
        // On a busy machine a copy that is only stale may be asked for a hedge.
        await(() -> answers.stream().allMatch(rows -> "b".equals(rows.value(0, "node")))
                || (trouble.equals("stale") && lookups.getAll(queries).stream().noneMatch(Rows::stale)));
    }

    @Test
    void versionThatALargeBatchHasSeenIsNeverGoneBackFrom() {
        List<Query> queries = warmTablesAtAAndB();
        copies.forEach(copy -> copy.version = 9);
        assertThat(lookups.getAll(queries)).allMatch(rows -> rows.version() == 9);
        copies.forEach(copy -> copy.lookups.clear());

        lookups.getAll(queries.stream()
                .map(query -> new Query(query.table(), List.of("later")))
                .toList());

        assertThat(copies.stream().flatMap(copy -> copy.lookups.stream()).filter(words -> words.contains("later")))
                .isNotEmpty()
                .allMatch(words -> words.get(2).equals("9"));
    }

    @Test
    void rowsFollowAChangeOfColumns() {
        FakeCopy copy = openWithLinkToC();
        Rows before = lookups.get(query("acme/hosts", "absent", "é😀", "h"));
        copy.secondColumn = "machine";
        Rows after = lookups.get(query("acme/hosts", "h"));

        assertThat(before.row(0)).isEmpty();
        assertThat(before.row(1)).contains(Map.of("key", "é😀", "node", "c"));
        assertThat(after.row(0)).contains(Map.of("key", "h", "machine", "c"));
        assertThat(lookups.get(query("acme/hosts", "h")).columns()).containsExactly("key", "machine");
    }

    @Test
    void queryThatCannotBeSentFailsAlone() {
        openWithLinkToC();
        List<Rows> answers = lookups.getAll(List.of(
                new Query(PRICES, List.of()),
                query("acme/\ud83d", "k"),
                new Query(PRICES, Collections.nCopies(10_001, "k")),
                query("acme/hosts", "h")));

        assertThat(answers.subList(0, 3))
                .extracting(rows -> rows.failure().orElseThrow().code())
                .containsExactly("invalid_request", "invalid_request", "too_large");
        assertThat(answers.get(3).found(0)).isTrue();
        assertThat(lookups.getAll(List.of())).isEmpty();
    }

    @Test
    void callbackThatThrowsFailsOnlyItsOwnCall() {
        FakeCopy copy = openWithLinkToC();
        CompletableFuture<?> all = lookups.getAllAsync(List.of(query("acme/hosts", "h")), (rows, index) -> {
            throw new ArithmeticException();
        });

        assertThatThrownBy(all::join).hasCauseInstanceOf(ArithmeticException.class);
        assertThat(lookups.get(query("acme/hosts", "h")).found(0)).isTrue();
        assertThat(copy.commands).doesNotContain("AUTH");
    }

    @Test
    void malformedResultsAreNeverTakenForRows() {
        String columns = "0801" + "0100000000000000" + "0002" + "0161" + "0162";
        PendingLookup lookup = new Batch.One(query("k"), new SeenVersions()).lookups.get(0);
        assertThat(decode(columns + "0501780179", lookup).row(0)).contains(Map.of("a", "x", "b", "y"));

        for (String hex : List.of(
                "",
                "10",
                "000100",
                columns,
                columns + "030178",
                columns + "060178017900",
                columns + "0501780579",
                columns.replace("0002", "0302") + "030178",
                "03ffffffffffffffffffffff01")) {
            assertThatThrownBy(() -> decode(hex, lookup), hex).isInstanceOf(IllegalStateException.class);
        }
    }

    @Test
    void replyWithMoreResultsThanQueriesGivesNoRow() {
        byte[] otherQuerysRow = HexFormat.of().parseHex("0001" + "03" + "0178");
        for (int queries : List.of(1, 20)) {
            lookups = almanac.openLookups(PATIENT);
            answeringCopy(PRICES).strayResults.add(otherQuerysRow);

            assertThat(lookups.getAll(
                            Stream.generate(() -> query("k")).limit(queries).toList()))
                    .allSatisfy(rows -> assertThat(rows.value(0, "node")).isIn("a", "b"));
        }
    }

    private static Rows decode(String hex, PendingLookup lookup) {
        byte[] bytes = HexFormat.of().parseHex(hex);
        return new BatchResults().next(new BinaryReader(bytes, 0, bytes.length), lookup.query, 1, lookup.columns);
    }

    @Test
    void everyTableKeepsItsOwnVersionThoughNamesHashAlike() {
        Random random = new Random(1);
        List<String> alike = List.of("Aa", "BB", "é", "Ã©", "t");
        SeenVersions seen = new SeenVersions();
        Query[] queries = IntStream.range(0, 5000)
                .mapToObj(i -> query(alike.get(i % 5) + i / 25 + "/" + alike.get(i / 5 % 5), "k"))
                .toArray(Query[]::new);
        long[] versions = random.longs(queries.length, 0, 4).toArray();
        IntStream.range(0, queries.length).parallel().forEach(i -> seen.saw(queries[i].table(), versions[i]));

        assertThat(seen.findAll(queries))
                .extracting(table -> table == null ? 0 : table.seen())
                .containsExactly(IntStream.range(0, versions.length)
                        .mapToObj(i -> versions[i])
                        .toArray(Long[]::new));
    }
}
