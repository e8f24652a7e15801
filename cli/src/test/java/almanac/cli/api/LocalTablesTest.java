package almanac.cli.api;

import static almanac.cli.LocalReads.LOCAL;
import static almanac.cli.LocalReads.ask;
import static almanac.cli.LocalReads.await;
import static almanac.cli.LocalReads.awaitLocal;
import static almanac.cli.LocalReads.codeOf;
import static almanac.cli.LocalReads.holds;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.cli.Installation;
import almanac.client.Almanac;
import almanac.client.ColumnChange;
import almanac.client.Csv;
import almanac.client.EnrichmentPlan;
import almanac.client.Key;
import almanac.client.LookupOptions;
import almanac.client.Lookups;
import almanac.client.Match;
import almanac.client.Query;
import almanac.client.Rows;
import almanac.client.Table;
import almanac.client.TableName;
import almanac.client.Token;
import almanac.client.UploadOptions;
import almanac.reference.Soon;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.internal.ThreadExecutorMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The Java client's local tables, while the cluster is up. */
class LocalTablesTest extends ApiContract {
    private final List<Almanac> clients = new ArrayList<>();
    private final Random random = new Random(1);
    private Almanac writer;
    private Table prices;

    @BeforeEach
    void makeTable() {
        writer = client(admin.token());
        prices = writer.table(tenantName, "prices");
        prices.replace(Csv.of(PRICES));
    }

    @AfterEach
    void closeClients() {
        clients.forEach(Almanac::close);
    }

    @Test
    void tableThatIsLookedUpBecomesLocalAndFollowsEveryKindOfCommit() throws Exception {
        Lookups lookups = client(http.token()).openLookups(LOCAL);
        Rows first = awaitLocal(lookups, prices.name(), 1, "b", "z");
        assertThat(first.row(0)).contains(Map.of("sku", "b", "name", "Bean", "price", "2"));
        assertThat(first.found(1)).isFalse();

        List<Supplier<Long>> commits = List.of(
                () -> prices.patch("b", Map.of("price", "9")).version(),
                () -> prices.delete("a").version(),
                () -> prices.merge(Csv.of("sku,name,price\nz,Zest,5\n")).version(),
                () -> prices.addColumns(List.of("note")).version(),
                () -> prices.replace(Csv.of("note,sku,name,price\nn,b,B,2\nn,c,C,3\nn,d,D,4\n"))
                        .version(),
                () -> prices.changeColumns(new ColumnChange(List.of("name"), List.of("name"), Map.of("sku", "id")))
                        .version(),
                () -> prices.patch("b", Map.of("price", "8")).version(),
                () -> prices.put("c", Map.of("price", "7")).version(),
                () -> prices.merge(Csv.of("note,id,name,price\nm,d,M,6\n")).version(),
                () -> prices.restore(2).version());
        for (Supplier<Long> commit : commits) {
            assertAnswersAsTheCluster(lookups, prices.name(), commit.get(), List.of("a", "b", "c", "d", "z"));
        }
        assertThat(lookups.localStats().tables()).containsExactly(prices.name());
        assertThat(lookups.localStats().localKeys()).isPositive();
        assertThat(first.value(0, "price")).as("an answer that was given").isEqualTo("2");
    }

    @Test
    void clientWithoutABudgetKeepsNothing() {
        Lookups lookups = client(http.token()).openLookups(LookupOptions.DEFAULT);
        lookups.keepLocal(tenantName).join();

        assertThat(lookups.get(new Query(prices.name(), List.of("a"), 1)).local())
                .isFalse();
    }

    @Test
    void keysOfSeveralColumnsAndOfAnyCaseMatchAsInTheCluster() throws Exception {
        List<String> parts = List.of("a", "A", "ß", "SS", "İ", "ı", "ǅ", "𐐀", "𐐨", ",", "\"", "\"\"", "\n", " ", "");
        Supplier<String> cell = () -> pieces(parts, 2);
        Lookups lookups = client(http.token()).openLookups(LOCAL);
        int number = 0;
        for (Match match : List.of(Match.EXACT, Match.IGNORE_CASE)) {
            for (List<String> key : List.of(List.of("x"), List.of("y", "x"))) {
                Table table = writer.table(tenantName, "t" + number++);
                StringBuilder csv = new StringBuilder("x,y,n\n");
                List<String> keys = new ArrayList<>(List.of("", "\ud800", "k".repeat(3000)));
                for (int row = 0; row < 300; row++) {
                    String x = "x" + cell.get();
                    String y = cell.get();
                    csv.append(Key.of(x, y, Integer.toString(row))).append('\n');
                    keys.addAll(List.of(x, Key.of(y, x), y + "," + x, "\"" + y + "\",\"" + x + "\"", pieces(parts, 5)));
                    keys.addAll(
                            List.of("X" + cell.get(), Key.of(cell.get(), "X" + cell.get()), '"' + y + "," + x + '"'));
                }
                UploadOptions options = UploadOptions.DEFAULT
                        .keyColumns(key)
                        .match(match)
                        .duplicates(UploadOptions.Duplicates.LAST)
                        .trim(false);
                table.replace(Csv.of(csv.toString()), options);

                assertAnswersAsTheCluster(lookups, table.name(), 1, keys);
            }
        }
    }

    @Test
    void addressesFindTheRangesThatTheyFindInTheCluster() throws Exception {
        Table table = writer.table(tenantName, "networks");
        List<String> ranges = List.of(
                "10.0.0.0/8",
                "10.1.0.0/17",
                "10.1.1.1/32",
                "1.0.0.0/7",
                "::/3",
                "::ffff:0:0/96",
                "::1/128",
                "1::/16",
                "1:1::/33",
                "::ffff:255.0.0.0/104",
                "a:0:1::/47");
        table.replace(
                Csv.of(ranges.stream().map(range -> range + ",n\n").collect(Collectors.joining("", "net,name\n", ""))),
                UploadOptions.DEFAULT.match(Match.CIDR));
        List<String> v4 = List.of("10", "1", "0", "255", "128", "10", "1", "01", "256", "");
        List<String> v6 = List.of(":", "::", ":", "1", "0", "ffff", "A", "00001", "1:1:1:1", "::ffff:", "g", "%1", "１");
        List<String> lengths = List.of("", "", "", "", "/8", "/017", "/0", "/32", "/33", "/96", "/104", "/129", "/");
        List<String> keys = new ArrayList<>(ranges);
        while (keys.size() < 10_000) {
            String dotted = Stream.generate(() -> pieces(v4, 1))
                    .limit(random.nextInt(20) == 0 ? 3 : 4)
                    .collect(Collectors.joining("."));
            String address = List.of(dotted, "::ffff:" + dotted, pieces(v6, 3) + dotted, pieces(v6, 3), pieces(v6, 6))
                    .get(random.nextInt(5));
            keys.add(address + pieces(lengths, 1));
        }
        Lookups lookups = client(http.token()).openLookups(LOCAL);

        assertAnswersAsTheCluster(lookups, table.name(), 1, keys);
        table.delete("::ffff:0:0/96");
        table.delete("10.1.0.0/17");
        assertAnswersAsTheCluster(
                lookups,
                table.name(),
                table.put("128.0.0.0/3", Map.of("name", "new")).version(),
                keys);
    }

    @Test
    void ownWritesAreReadAndNoAnswerGoesBackWhileATableIsEditedAllTheTime() throws Exception {
        Almanac own = client(http.token());
        Lookups lookups = own.openLookups(LOCAL);
        lookups.keepLocal(tenantName).join();
        Map<Long, String> written = new ConcurrentHashMap<>(Map.of(1L, "1"));
        Map<Long, String> read = new ConcurrentHashMap<>();
        AtomicBoolean isDone = new AtomicBoolean();
        CompletableFuture<Void> editing = CompletableFuture.runAsync(
                () -> {
                    for (int price = 0; !isDone.get(); price++) {
                        written.put(
                                prices.patch("a", Map.of("price", "p" + price)).version(), "p" + price);
                    }
                },
                Thread.ofPlatform()::start);
        try {
            long[] last = {0};
            for (int round = 0; round < 3; round++) {
                long mine = own.table(prices.name()).put("mine", Map.of()).version();
                last[0] = Math.max(last[0], mine);
                await(lookups, new Query(prices.name(), List.of("a")), rows -> {
                    if (rows.failure().isEmpty()) {
                        assertThat(rows.version()).isGreaterThanOrEqualTo(last[0]);
                        last[0] = rows.version();
                        read.put(rows.version(), rows.value(0, "price"));
                    }
                    return rows.local() && rows.version() > mine + 20;
                });
            }
        } finally {
            isDone.set(true);
        }
        editing.join();

        read.keySet().retainAll(written.keySet());
        assertThat(written).containsAllEntriesOf(read);
        Query future = new Query(prices.name(), List.of("a"), prices.info().version() + 1);
        assertThat(lookups.getAll(List.of(future)).getFirst().failure()).isPresent();
    }

    @Test
    void keptTenantHasItsLaterTablesAndSaysItselfWhichAreMissing() throws Exception {
        Lookups lookups = client(http.token()).openLookups(LOCAL);
        TableName later = new TableName(tenantName, "later");

        lookups.keepLocal(tenantName).join();
        assertThat(lookups.localStats().tables()).containsExactly(prices.name());
        assertThat(codeOf(await(lookups, new Query(later, List.of("a")), Rows::local)))
                .isEqualTo("table_not_found");
        assertThat(lookups.getAll(List.of(new Query(later, List.of("a"), 1)))
                        .getFirst()
                        .local())
                .isFalse();

        writer.table(later).replace(Csv.of(PRICES));
        Installation.await("it is local", () -> lookups.localStats().tables().contains(later));
        assertThatThrownBy(lookups.keepLocal("another")::join).cause().hasMessageContaining("lacks read access");
    }

    @Test
    void droppedTableIsKnownToBeMissing() throws Exception {
        Lookups lookups = client(http.token()).openLookups(LOCAL);
        lookups.keepLocal(tenantName).join();
        awaitLocal(lookups, prices.name(), 1, "a");

        prices.drop();
        await(
                lookups,
                new Query(prices.name(), List.of("a")),
                rows -> codeOf(rows).equals("table_not_found"));

        assertThat(Soon.holds(
                        Duration.ofSeconds(3),
                        () -> ask(lookups, prices.name(), "a").local()))
                .as("the client says so itself")
                .isTrue();
    }

    @Test
    void enricherLearnsOfADropWithoutAnEventAndFindsItsOwnNewTableAtOnce() throws Exception {
        Almanac own = client(http.token());
        Lookups lookups = own.openLookups(LOCAL);
        lookups.enricher(EnrichmentPlan.<String>byTenant(_ -> tenantName).lookUp("prices", key -> key));
        awaitLocal(lookups, prices.name(), 1, "a");

        prices.drop();
        Installation.await("the client says so itself", () -> {
            Rows rows = ask(lookups, prices.name(), "a");
            return rows.local() && codeOf(rows).equals("table_not_found");
        });
        own.table(prices.name()).replace(Csv.of("sku,name\na,Again\n"));

        assertThat(ask(lookups, prices.name(), "a").value(0, "name")).isEqualTo("Again");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newTokenFetchesTheFoldersTablesBeforeAnyLookup(boolean isRevokedFirst, @TempDir Path folder) throws Exception {
        Token old = writer.createToken(tenantName, Token.Access.READ);
        try (Lookups first = client(old.secret()).openLookups(LOCAL.withLocalFolder(folder))) {
            awaitLocal(first, prices.name(), 1, "a");
            if (isRevokedFirst) {
                writer.revokeToken(tenantName, old.id());
                Installation.await(
                        "its rows have left", () -> first.localStats().tables().isEmpty());
            }
        }

        Lookups next = client(http.token()).openLookups(LOCAL.withLocalFolder(folder));

        Installation.await("the table is here", () -> next.localStats().tables().contains(prices.name()));
    }

    @Test
    void clientThatTakesAFolderOverSavesItsOwnTablesOnceTheyAreCurrent(@TempDir Path folder) throws Exception {
        Lookups first = client(http.token()).openLookups(LOCAL.withLocalFolder(folder));
        Lookups second = client(http.token()).openLookups(LOCAL.withLocalFolder(folder));
        second.keepLocal(tenantName).join();

        first.close();

        Installation.await("the folder has the table", () -> holds(folder, "Apple"));
    }

    @Test
    void tenantsNameThatNoCommandCouldCarryIsRefused() {
        Lookups lookups = client(admin.token()).openLookups(LOCAL);

        for (String name : List.of(tenantName + "\r", "a".repeat(5000))) {
            assertThatThrownBy(() -> lookups.keepLocal(name).get(3, TimeUnit.SECONDS))
                    .isInstanceOf(IllegalArgumentException.class);
        }
    }

    @Test
    void budgetGoesToTheTablesWithTheMostLookupsForTheirSizeAndHoldsThroughAReplace() throws Exception {
        long budget = 1_000_000;
        List<Table> tables = Stream.of("idle", "busy", "huge")
                .map(name -> writer.table(tenantName, name))
                .toList();
        tables.forEach(
                table -> table.replace(Csv.of(manyRows(table.name().table().equals("huge") ? 10_000 : 2800))));
        Table busy = tables.get(1);
        Lookups lookups = client(http.token()).openLookups(LOCAL.withLocalBytes(budget));
        awaitLocal(lookups, tables.get(0).name(), 1, "1");
        String[] many = IntStream.range(0, 500).mapToObj(Integer::toString).toArray(String[]::new);

        for (int round = 0; round < 3; round++) {
            long version = round == 0
                    ? 1
                    : busy.replace(Csv.of(manyRows(2800).replace("nn", "n" + round)))
                            .version();
            await(lookups, new Query(busy.name(), List.of(many)), rows -> {
                assertThat(ask(lookups, tables.get(2).name(), many).local()).isFalse();
                assertThat(lookups.localStats().bytes()).isLessThanOrEqualTo(budget);
                return rows.local() && rows.version() == version;
            });
        }
        assertThat(lookups.localStats().tables()).containsExactly(busy.name());

        busy.merge(Csv.of(manyRows(10_000)));
        Installation.await("it has gone", () -> !lookups.localStats().tables().contains(busy.name()));
        assertThat(await(
                                lookups,
                                new Query(busy.name(), List.of("9999")),
                                rows -> codeOf(rows).isEmpty())
                        .local())
                .isFalse();
    }

    @Test
    void purgeDropAndRevocationEachTakeTheirRowsFromTheProcessAndItsFolder(@TempDir Path folder) throws Exception {
        Table big = writer.table(tenantName, "big");
        big.replace(Csv.of(manyRows(1000) + "gone,to-be-purged,1\n"));
        writer.table(tenantName, "dropped").replace(Csv.of("id,note\na,to-be-dropped\n"));
        Token token = writer.createToken(tenantName, Token.Access.READ);
        Lookups lookups = client(token.secret()).openLookups(LOCAL.withLocalFolder(folder));
        lookups.keepLocal(tenantName).join();
        for (String text : List.of("to-be-purged", "to-be-dropped", "Apple")) {
            Installation.await("the folder has " + text, () -> holds(folder, text));
        }

        big.delete("gone");
        big.purge();
        writer.table(tenantName, "dropped").drop();
        Installation.await("they have left", () -> !holds(folder, "to-be-"));
        assertThat(awaitLocal(lookups, big.name(), 2, "gone").found(0)).isFalse();

        writer.revokeToken(tenantName, token.id());
        Installation.await("all have left", () -> !holds(folder, "Apple") && !holds(folder, "nnn"));
        assertThat(lookups.localStats().tables()).isEmpty();
        assertThat(ask(lookups, prices.name(), "a").failure()).isPresent();
    }

    @Test
    void fileThatCouldNotBeDeletedIsDeletedLater(@TempDir Path folder) throws Exception {
        Lookups lookups = client(http.token()).openLookups(LOCAL.withLocalFolder(folder));
        lookups.keepLocal(tenantName).join();
        // Its rows are first in a temporary file.
        Installation.await(
                "the folder has the table",
                () -> Files.exists(folder.resolve("almanac-index"))
                        && holds(folder, "Apple")
                        && tableFileIn(folder).isPresent());
        Path file = tableFileIn(folder).orElseThrow();
        Files.delete(file);
        Path obstacle = Files.createDirectories(file.resolve("obstacle"));

        prices.drop();
        Installation.await(
                "the folder has been saved since",
                () -> !Files.readString(folder.resolve("almanac-index"), ISO_8859_1)
                        .contains("prices"));
        Files.delete(obstacle);

        Installation.await("the file has gone", () -> !Files.exists(file));
    }

    @Test
    void localTablesStartAnewAfterTheirThreadHasEnded(@TempDir Path folder) throws Exception {
        Lookups lookups = client(http.token()).openLookups(LOCAL.withLocalFolder(folder));
        Thread caller = Thread.currentThread();
        EventExecutor thread = null;
        while (thread == null) {
            thread = lookups.keepLocal(tenantName)
                    .thenApply(_ -> Thread.currentThread().equals(caller) ? null : ThreadExecutorMap.currentExecutor())
                    .get();
        }
        Installation.await("the folder has the table", () -> holds(folder, "Apple"));
        CompletableFuture<Void> asked = new CompletableFuture<>();
        EventExecutor ending = thread;
        thread.execute(() -> {
            asked.join();
            ending.shutdownGracefully(0, 0, TimeUnit.SECONDS);
            throw new OutOfMemoryError("for a test");
        });
        CompletableFuture<Void> kept = lookups.keepLocal(tenantName);
        asked.complete(null);

        prices.delete("a");
        prices.purge();
        writer.table(tenantName, "later").replace(Csv.of("k,v\n1,Quince\n"));

        Installation.await(
                "the folder follows",
                () -> !holds(folder, "Apple") && holds(folder, "Bean") && holds(folder, "Quince"));
        kept.get();
    }

    private static Optional<Path> tableFileIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(each -> each.toString().endsWith("-table")).findAny();
        }
    }

    @Test
    void tokenThatWasRevokedBetweenTwoProcessesEmptiesTheFolder(@TempDir Path folder) throws Exception {
        Token token = writer.createToken(tenantName, Token.Access.READ);
        try (Lookups first = client(token.secret()).openLookups(LOCAL.withLocalFolder(folder))) {
            first.keepLocal(tenantName).join();
        }
        assertThat(holds(folder, "Apple")).isTrue();
        writer.revokeToken(tenantName, token.id());

        Lookups second =
                client(token.secret()).openLookups(LOCAL.withLocalFolder(folder).withDeadline(Duration.ofMinutes(1)));

        assertThat(second.localStats().tables()).as("before its first lookup").isEmpty();
        Installation.await("it is empty", () -> !holds(folder, "Apple"));
    }

    @Test
    void deletedTenantsTablesLeaveAClientThatReadsAllTenants() throws Exception {
        Lookups lookups = client(writer.createReadAllToken().secret()).openLookups(LOCAL);
        lookups.keepLocal(tenantName).join();

        writer.deleteTenant(tenantName);

        Installation.await("nothing is left", () -> lookups.localStats().bytes() == 0);
    }

    @Test
    void twoLookupsOfOneClientEachHaveTheirOwnTables() throws Exception {
        Almanac client = client(http.token());
        Lookups first = client.openLookups(LOCAL);
        Lookups second = client.openLookups(LOCAL);
        awaitLocal(first, prices.name(), 1, "a");
        assertThat(second.localStats().tables()).isEqualTo(Set.of());

        first.close();

        assertThat(awaitLocal(second, prices.name(), 1, "a").value(0, "name")).isEqualTo("Apple");
        assertThat(ask(first, prices.name(), "a").failure()).isPresent();
    }

    private void assertAnswersAsTheCluster(Lookups lookups, TableName table, long version, List<String> keys)
            throws Exception {
        Rows local = awaitLocal(lookups, table, version, keys.toArray(String[]::new));
        try (Lookups network = writer.openLookups()) {
            Rows remote = await(
                    network,
                    new Query(table, keys, version),
                    rows -> codeOf(rows).isEmpty());
            assertThat(local.version()).isEqualTo(remote.version());
            assertThat(IntStream.range(0, keys.size()).filter(remote::found)).isNotEmpty();
            for (int index = 0; index < keys.size(); index++) {
                assertThat(local.row(index).map(Object::toString))
                        .as("the row of %s", keys.get(index))
                        .isEqualTo(remote.row(index).map(Object::toString));
            }
        }
    }

    private String pieces(List<String> among, int count) {
        return random.ints(count, 0, among.size()).mapToObj(among::get).collect(Collectors.joining());
    }

    private Almanac client(String token) {
        clients.add(Almanac.connect(List.of(admin.node()), token));
        return clients.getLast();
    }
}
