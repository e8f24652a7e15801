package almanac.cli.demo;

import static almanac.cli.terminal.Text.count;
import static almanac.cli.terminal.Text.duration;
import static almanac.cli.terminal.Text.number;
import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.cli.demo.PriceList.Change;
import almanac.cli.demo.Traffic.Lookup;
import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import almanac.cli.terminal.Text;
import almanac.client.Almanac;
import almanac.client.Csv;
import almanac.client.Export;
import almanac.client.LookupReply;
import almanac.client.Paging;
import almanac.client.Table;
import almanac.client.TableInfo;
import almanac.client.Upload;
import almanac.client.UploadOptions;
import almanac.client.UploadResult;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;

/** What the demo does and says, top to bottom. Each claim is checked against a model before it is printed. */
final class Story {
    private static final String TABLE = "acme/prices";
    private static final int ROWS_ASKED_OF_EACH_COPY = 1000;

    private final ClusterConfig cluster;
    private final Almanac almanac;
    private final Table table;
    private final PriceList model;

    Story(ClusterConfig cluster, int rows) {
        this.cluster = cluster;
        this.almanac =
                Almanac.connect(cluster.nodes().stream().map(NodeConfig::url).toList(), cluster.adminToken());
        this.table = almanac.table(TABLE);
        this.model = new PriceList(rows);
    }

    void tell() throws IOException, InterruptedException, ExecutionException {
        uploadFirstFile();
        fixOnePrice();

        Path file = model.write(cluster.folder().resolve("tuesday.csv"), true);
        say("3. Tuesday's file has new prices, and still a typo. It goes up while people edit and look up rows.");
        Upload upload = table.openUpload(UploadOptions.DEFAULT);
        Traffic traffic = new Traffic(table, model);
        traffic.start();
        long startNanos = System.nanoTime();
        upload.putPart(1, Csv.of(file));
        UploadResult result = upload.commit(1);
        long tookNanos = System.nanoTime() - startNanos;
        model.replaced(result.version());
        List<Lookup> lookups = traffic.stop();
        say("   It started from version %d, and was committed as version %d after %s."
                .formatted(result.base(), result.version(), duration(tookNanos)));

        say("\n4. Did anything get lost?");
        TableInfo end = table.info();
        checkEdits(result);
        checkLookups(lookups);
        checkEveryRow(end.version());
        checkEveryCopy(end);
    }

    private void uploadFirstFile() throws IOException {
        almanac.createTenant("acme");
        Path file = model.write(cluster.folder().resolve("monday.csv"), false);
        say("1. Acme uploads Monday's price list: %s, %s."
                .formatted(count(model.rows(), "row"), Text.bytes(Files.size(file))));
        long startNanos = System.nanoTime();
        long version = table.replace(Csv.of(file)).version();
        say("   It is version %d of %s after %s.\n"
                .formatted(version, TABLE, duration(System.nanoTime() - startNanos)));
    }

    private void fixOnePrice() {
        String key = PriceList.key(PriceList.FIXED_ROW);
        String typo = table.get(key).row().orElseThrow().get("price");
        say("2. Someone sees that %s costs %s, and corrects it to %s.".formatted(key, typo, PriceList.FIXED_PRICE));
        long version = table.patch(key, Map.of("price", PriceList.FIXED_PRICE)).version();
        model.edited(PriceList.FIXED_ROW, Change.FIX, version);
        checkRows(List.of(PriceList.FIXED_ROW), version, table.lookup(List.of(key), version));
        say("   That is version %d, and the very next lookup shows it.\n".formatted(version));
    }

    private void checkEdits(UploadResult result) {
        long raced = model.editsBetween(result.base(), result.version());
        require(result.rebasedEdits() == raced, raced + " edits raced the upload, but it reports " + result.json());
        say("   ok  %s raced the upload, and it put every one on top of the new file.".formatted(count(raced, "edit")));
        require(result.keptEdits() == 1, "one earlier edit should be kept, but the upload reports " + result.json());
        List<String> key = List.of(PriceList.key(PriceList.FIXED_ROW));
        checkRows(List.of(PriceList.FIXED_ROW), result.version(), table.lookup(key, result.version()));
        say("   ok  %s still costs %s: a file that doesn't know of a fix can't undo it."
                .formatted(key.getFirst(), PriceList.FIXED_PRICE));
        checkClash(result);
    }

    private void checkClash(UploadResult result) {
        String key = PriceList.key(PriceList.FIXED_ROW);
        String inFile = PriceList.price(PriceList.FIXED_ROW, true);
        List<String> listed = table.clashes(Paging.FIRST)
                .all()
                .map(clash -> clash.key() + " " + clash.fileRow().orElseThrow().get("price"))
                .toList();
        require(
                result.clashes() == 1 && listed.equals(List.of(key + " " + inFile)),
                "one clash should be counted and listed, but there are " + result.clashes() + " and " + listed);
        say("   ok  The file's new price for it, %s, is listed as a clash, for someone to decide on."
                .formatted(inFile));
    }

    private void checkLookups(List<Lookup> lookups) {
        lookups.forEach(lookup -> checkRows(lookup.rows(), lookup.minVersion(), lookup.reply()));
        say("   ok  %s ran meanwhile. Each saw exactly one version, never half an upload."
                .formatted(count(lookups.size(), "lookup")));
    }

    private void checkEveryRow(long version) throws IOException {
        BitSet seen = new BitSet();
        try (Export export = table.export(version);
                BufferedReader lines = new BufferedReader(new InputStreamReader(export.csv(), UTF_8))) {
            require("sku,name,price".equals(lines.readLine()), "the export has the wrong header");
            for (String line; (line = lines.readLine()) != null; ) {
                String[] cells = line.split(",");
                int row = PriceList.rowOf(cells[0]);
                require(!seen.get(row), "the export has a row twice");
                seen.set(row);
                checkRow(row, version, Optional.of(Map.of("sku", cells[0], "name", cells[1], "price", cells[2])));
            }
        }
        long expected = model.rows() - model.deletes();
        require(seen.cardinality() == expected, "the export has " + seen.cardinality() + " rows, not " + expected);
        say("   ok  All %s rows are right, and the %s that were deleted stay deleted."
                .formatted(number(expected), number(model.deletes())));
    }

    private void checkEveryCopy(TableInfo end) {
        List<Integer> rows = IntStream.range(0, Math.min(ROWS_ASKED_OF_EACH_COPY, model.rows()))
                .boxed()
                .toList();
        require(!end.copies().isEmpty(), "the table has no copies");
        for (TableInfo.Copy copy : end.copies()) {
            LookupReply reply = Almanac.connect(
                            List.of(cluster.node(copy.node()).url()), cluster.adminToken())
                    .table(TABLE)
                    .lookup(rows.stream().map(PriceList::key).toList(), end.version());
            require(reply.copy().equals(copy.node()), reply.copy() + " answered in place of " + copy.node());
            checkRows(rows, end.version(), reply);
        }
        say("   ok  Each of the %d serving copies answers from the latest version, %d."
                .formatted(end.copies().size(), end.version()));
    }

    private void checkRows(List<Integer> rows, long minVersion, LookupReply reply) {
        require(
                reply.version() >= minVersion,
                reply.copy() + " gave version " + reply.version() + " for " + minVersion);
        List<Optional<Map<String, String>>> found = reply.rows();
        for (int i = 0; i < rows.size(); i++) {
            checkRow(rows.get(i), reply.version(), found.get(i));
        }
    }

    private void checkRow(int row, long version, Optional<Map<String, String>> found) {
        Optional<Map<String, String>> expected = model.expected(row, version);
        if (!found.equals(expected)) {
            throw fault(
                    "at version %d, %s is %s and should be %s".formatted(version, PriceList.key(row), found, expected));
        }
    }

    private static void say(String line) {
        System.out.println(line);
    }

    private static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw fault(otherwise);
        }
    }

    private static Failure fault(String what) {
        return new Failure(Exit.FAILED, "the demo's check failed: " + what);
    }
}
