package almanac.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.client.FakeHttpNode.Answer;
import almanac.reference.KnownBug;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A client has seen version 1. The table is edited at 2, dropped at 3 and made again at 4, while some copies stay at 2. */
class DropsTest extends FakeCluster {
    private static final String TABLE = "/v1/tenants/acme/tables/prices";
    private static final Answer NO_TABLE = Answer.error(404, "table_not_found");

    private volatile Answer ofDescription = NO_TABLE;
    private volatile Answer ofCopy = rowsAt(1);

    @Override
    Answer answer(FakeHttpNode.Request request) {
        if (request.target().equals("/v1/lookup")) {
            return Answer.ok("{'results':[" + ofCopy.body() + "]}");
        } else if (request.target().startsWith(TABLE)) {
            return request.target().equals(TABLE) ? ofDescription : ofCopy;
        } else if (request.method().equals("DELETE")) {
            return Answer.ok("{'tenant':'acme'}");
        }
        return super.answer(request);
    }

    private static Answer rowsAt(long version) {
        return Answer.ok("{'version':" + version + ",'stale':false,'row':{},'rows':[{}]}");
    }

    @Test
    void lookupsFindNoRowFromBeforeADropOfWhichTheyWereTold() {
        lookups = almanac.openLookups(PATIENT.withDeadline(Duration.ofMinutes(1)));
        long version = 1;
        for (int queries : List.of(1, 20)) {
            List<Query> some = Collections.nCopies(queries, query("k"));
            lookups.getAll(some);
            lookups.getAll(some);
            ofDescription = NO_TABLE;
            copies.forEach(copy -> copy.errorsByTable.put("acme/prices", "TABLE_NOT_FOUND No. stale=0"));
            assertThat(lookups.getAll(some)).allMatch(Rows::isNoTable);

            setCopiesTo(++version);
            long described = descriptions();
            CompletableFuture<List<Rows>> later = lookups.getAllAsync(some);
            await(() -> later.isDone() || descriptions() > described + 1);
            assertThat(later).isNotDone();

            version += 2;
            ofDescription = Answer.ok("{'version':" + version + "}");
            copies.forEach(copy -> copy.lookups.clear());
            long madeAgain = version;
            await(() -> later.isDone()
                    || copies.stream()
                            .flatMap(copy -> copy.lookups.stream())
                            .anyMatch(words -> words.get(2).equals("" + madeAgain)));
            setCopiesTo(madeAgain);
            assertThat(later.join()).allMatch(rows -> rows.version() == madeAgain);
        }
    }

    @Test
    void lookupsFindNoRowOfATenantThatTheClientHasDeleted() {
        lookups = almanac.openLookups(PATIENT.withDeadline(Duration.ofMinutes(1)));
        lookups.get(PRICES, "k");

        almanac.deleteTenant("acme");

        CompletableFuture<List<Rows>> later = lookups.getAllAsync(List.of(query("k")));
        await(() -> later.isDone() || descriptions() > 0);
        copies.forEach(copy -> copy.errorsByTable.put("acme/prices", "TABLE_NOT_FOUND No. stale=0"));
        assertThat(later.join()).allMatch(Rows::isNoTable);
    }

    @Test
    void readsOverHttpFindNoRowFromBeforeADropOfWhichTheyWereTold() {
        Table prices = almanac.table(PRICES);
        Map<String, Runnable> ways = Map.of(
                "get", () -> prices.get("k"),
                "lookup", () -> prices.lookup(List.of("k")),
                "many",
                        () -> almanac.lookup(List.of(query("k"))).get(0).error().ifPresent(problem -> {
                            throw new RefusedException(problem);
                        }));
        long version = 1;
        prices.get("k");
        for (var way : ways.entrySet()) {
            ofDescription = NO_TABLE;
            for (Answer answer : List.of(NO_TABLE, rowsAt(++version))) {
                ofCopy = answer;
                assertThatThrownBy(way.getValue()::run, way.getKey())
                        .isInstanceOfSatisfying(
                                RefusedException.class,
                                e -> assertThat(e.code()).isEqualTo("table_not_found"));
            }

            version += 2;
            ofDescription = rowsAt(version);
            ofCopy = rowsAt(version);
            way.getValue().run();
            long described = descriptions();
            assertThat(prices.get("k").version()).isEqualTo(version);
            assertThat(descriptions()).isEqualTo(described);
        }
    }

    @Test
    void clientThatNeverReadATableFindsNoRowFromBeforeItsDrop() {
        lookups = almanac.openLookups(PATIENT.withDeadline(Duration.ofMinutes(1)));
        copies.forEach(copy -> copy.errorsByTable.put("acme/prices", "TABLE_NOT_FOUND No. stale=0"));
        assertThat(lookups.getAll(List.of(query("k")))).allMatch(Rows::isNoTable);

        copies.forEach(copy -> copy.stale = true);
        setCopiesTo(2);
        CompletableFuture<List<Rows>> later = lookups.getAllAsync(Collections.nCopies(20, query("k")));
        await(() -> later.isDone() || descriptions() > 1);
        assertThat(later).isNotDone();

        setCopiesTo(4);
        ofDescription = rowsAt(4);
        assertThat(later.join()).allMatch(rows -> rows.version() == 4);
    }

    @Test
    void staleRowsCountIfTheyAreAboveTheDropsVersionAndOnlyThen() {
        lookups = almanac.openLookups(PATIENT.withDeadline(Duration.ofMinutes(1)));
        copies.forEach(copy -> copy.errorsByTable.put("acme/prices", "TABLE_NOT_FOUND Gone. dropped_at=3 stale=0"));
        assertThat(lookups.getAll(List.of(query("k")))
                        .get(0)
                        .failure()
                        .orElseThrow()
                        .problem()
                        .message())
                .isEqualTo("Gone.");

        copies.forEach(copy -> copy.stale = true);
        setCopiesTo(2);
        CompletableFuture<List<Rows>> later = lookups.getAllAsync(Collections.nCopies(20, query("k")));
        await(() -> later.isDone() || descriptions() > 1);
        assertThat(later).isNotDone();

        setCopiesTo(4);
        assertThat(later.join()).allMatch(rows -> rows.version() == 4 && rows.stale());
    }

    @Test
    void readsOverHttpGoByTheHighestDropAndByNoneIfOneWasNotTold() {
        Table prices = almanac.table(PRICES);
        for (long version : List.of(5, 3)) {
            ofCopy = new Answer(
                    404, Json.error("table_not_found", "", null, version).toString(), Map.of());
            assertThatThrownBy(() -> prices.get("k")).isInstanceOf(RefusedException.class);
        }
        ofDescription = ofCopy;
        ofCopy = staleRowsAt(4);
        assertThatThrownBy(() -> prices.get("k")).isInstanceOf(RefusedException.class);
        ofCopy = staleRowsAt(6);
        assertThat(prices.get("k").version()).isEqualTo(6);

        ofCopy = NO_TABLE;
        assertThatThrownBy(() -> prices.get("k")).isInstanceOf(RefusedException.class);
        ofCopy = staleRowsAt(7);
        assertThatThrownBy(() -> prices.get("k")).isInstanceOf(RefusedException.class);
    }

    @Test
    void namesThatNeverHadATableTakeNoMemoryAndPutNoTableInDoubt() {
        for (int name = 0; name < 2 * Denials.MOST_KEPT; name++) {
            almanac.seen.noteDropped(new TableName("tenant" + name, "prices"), 0);
        }

        assertThat(almanac.seen.find(new TableName("tenant1", "prices"))).isNull();
        ofCopy = staleRowsAt(2);
        assertThat(almanac.table(PRICES).get("k").version()).isEqualTo(2);
    }

    @Test
    void tableThatAListLackedIsDescribedOnceItAppearsThere() {
        try (Routes routes = new Routes(almanac, almanac.seen, null)) {
            LocalTables tables = new LocalTables(almanac.transport, routes, LookupOptions.LOCAL, false);
            LocalTenant tenant = tables.tenantOf("acme");
            tenant.take(listOf("hosts"));
            almanac.seen.noteDenied(PRICES, tenant.listedAtNanos);
            ofDescription = rowsAt(4);

            tenant.take(listOf("hosts", "prices"));

            await(() -> !almanac.seen.isDenied(PRICES));
            tables.tryClose();
        }
        ofDescription = NO_TABLE;
        ofCopy = staleRowsAt(4);
        assertThat(almanac.table(PRICES).get("k").version()).isEqualTo(4);
    }

    private static FollowFrame listOf(String... tables) {
        List<Object> names = Stream.of(tables)
                .<Object>map(name -> new BinaryReader(ExactText.utf8(name), 0, name.length()))
                .toList();
        return new FollowFrame(List.of("tables", "acme/*", 1L, new FollowFrame(names)));
    }

    @Test
    @KnownBug("remade-table-first-read-from-a-stale-copy")
    void manyNamesThatListsLackPutNoOtherTableInDoubt() {
        for (int name = 0; name < 2 * Denials.MOST_KEPT; name++) {
            almanac.seen.noteDenied(new TableName("acme", "junk" + name), KnownTable.now());
        }

        ofCopy = staleRowsAt(2);
        assertThatCode(() -> almanac.table(PRICES).get("k")).doesNotThrowAnyException();
    }

    @Test
    void namesThatAreForgottenToSaveMemoryStillCountAsDropped() {
        ofCopy = NO_TABLE;
        assertThatThrownBy(() -> almanac.table(PRICES).get("k")).isInstanceOf(RefusedException.class);
        TableName neverMissing = TableName.parse("acme/hosts");
        assertThat(almanac.seen.isDenied(neverMissing)).isFalse();

        for (int name = 0; name < 2 * Denials.MOST_KEPT; name++) {
            almanac.seen.noteDenied(new TableName("tenant" + name, "prices"), KnownTable.now());
        }

        assertThat(almanac.seen.isDenied(neverMissing)).isTrue();
        ofCopy = staleRowsAt(2);
        assertThatThrownBy(() -> almanac.table(PRICES).get("k")).isInstanceOf(RefusedException.class);
    }

    @Test
    void rowsLongAfterADropCountWithoutAQuestionUnlessTheyAreStale() {
        ofCopy = staleRowsAt(2);
        deniedAgo(Duration.ofSeconds(20));
        assertThatThrownBy(() -> almanac.table(PRICES).get("k")).isInstanceOf(RefusedException.class);
        ofCopy = rowsAt(4);
        setCopiesTo(4);
        List<ToLongFunction<Almanac>> ways = List.of(
                client -> client.table(PRICES).get("k").version(),
                client -> client.lookup(List.of(query("k"))).get(0).version(),
                client -> client.openLookups(PATIENT.withDeadline(Duration.ofSeconds(30)))
                        .get(PRICES, "k")
                        .version());

        for (ToLongFunction<Almanac> way : ways) {
            try (Almanac client = Almanac.connect(http.url().toString(), "secret")) {
                client.seen.noteDenied(
                        PRICES, KnownTable.now() - Duration.ofSeconds(20).toNanos());
                assertThat(way.applyAsLong(client)).isEqualTo(4);
                assertThat(client.seen.isDenied(PRICES)).isFalse();
            }
        }
    }

    @Test
    void ownWriteEndsADropUnlessItsOutcomeMayBeAnOldOne() {
        Table prices = almanac.table(PRICES);
        deniedAgo(Duration.ofMillis(1));
        ofCopy = staleRowsAt(2);
        prices.delete("k", WriteOptions.DEFAULT.idempotencyKey("used before"));
        assertThat(almanac.seen.isDenied(PRICES)).isTrue();

        ofCopy = staleRowsAt(4);
        prices.replace(Csv.of("key\nk\n"));
        assertThat(prices.get("k").version()).isEqualTo(4);
    }

    private void deniedAgo(Duration time) {
        almanac.seen.noteDenied(PRICES, KnownTable.now() - time.toNanos());
    }

    private static Answer staleRowsAt(long version) {
        return Answer.ok(rowsAt(version).body().replace("false", "true"));
    }

    private void setCopiesTo(long version) {
        copies.forEach(copy -> copy.version = version);
        copies.forEach(copy -> copy.errorsByTable.clear());
    }

    private long descriptions() {
        return http.requests.stream()
                .filter(request -> request.target().equals(TABLE))
                .count();
    }
}
