package almanac.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.cluster.LocalCluster;
import almanac.engine.catalog.Claims;
import almanac.engine.catalog.Draining;
import almanac.engine.catalog.Family;
import almanac.engine.catalog.Hold;
import almanac.engine.catalog.Horizon;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Recovered;
import almanac.engine.clean.Sweep;
import almanac.engine.port.ObjectStore;
import almanac.engine.protocol.Part;
import almanac.engine.protocol.Upload;
import almanac.server.config.ClusterConfig;
import almanac.server.net.PeerNetwork;
import almanac.server.node.OperatorMap;
import almanac.server.node.Patiently;
import almanac.server.pointer.PointerService;
import almanac.server.s3.ObjectStores;
import almanac.server.store.ClosableObjectStore;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Writes a release's archive for {@link FrozenFormatsTest}, through a real cluster. The build doesn't run it: {@code
 * bin/freeze} does. Large values repeat one letter, so the archive stays small.
 */
class FrozenFormatsWriter {
    /** Tenants, their limits and tokens are read through the API instead. */
    static final List<Family<?>> FAMILIES = List.of(
            Pointer.FAMILY,
            Placement.FAMILY,
            Upload.FAMILY,
            Part.FAMILY,
            Claims.Claim.FAMILY,
            Horizon.FAMILY,
            Sweep.FAMILY,
            Hold.FAMILY,
            Draining.FAMILY,
            Recovered.FAMILY);

    private static final String ACME = "/v1/tenants/acme";
    private static final String PRICES = ACME + "/tables/prices";
    private static final String WIDE = ACME + "/tables/wide";
    private static final String DROPPED = ACME + "/tables/dropped";
    private static final String HOSTS = "/v1/tenants/other/tables/hosts";
    private static final String LARGE = ACME + "/tables/large";
    private static final String NOTED = ACME + "/tables/noted";
    private static final String PURGED = ACME + "/tables/purged";
    private static final String PORTS = ACME + "/tables/ports";
    private static final String FED = ACME + "/tables/fed";
    private static final String NEW = ACME + "/tables/new";
    private static final String STANDING = ACME + "/tables/standing";
    private static final String AGREED = ACME + "/tables/agreed";
    private static final String RESHAPED = ACME + "/tables/reshaped";
    private static final String REVIEWED = ACME + "/tables/reviewed";
    private static final int LARGE_ROWS = 3600;
    private static final int LARGE_BYTES = 10_000;
    private static final int WIDE_ROWS = 300;
    private static final int WIDE_BYTES = 4000;

    private final List<Exchange> lasting = new ArrayList<>();
    private final List<Exchange> past = new ArrayList<>();
    private final List<Exchange> onward = new ArrayList<>();
    private final List<String> uploads = new ArrayList<>();
    private final List<String> tokens = new ArrayList<>();
    private ClusterConfig config;
    private String openOnLarge;
    private String openOnNew;
    private String wrongFile;
    private String sender;
    private String changeOfColumns;
    private String inReview;
    private int writes;

    @Test
    void write(@TempDir Path home) throws Exception {
        String release = requireNonNull(System.getProperty("release"), "name the release with -Drelease");
        Installation almanac = Installation.in(home);
        config = FrozenFormatsTest.create(
                home.resolve("cluster"),
                Map.of("compress_data_files", "true", "remote_zones", "far", "remote_copies", "1"));
        PointerService.format(config, config.nodes().getFirst());
        LocalCluster cluster = LocalCluster.open(config.folder());
        Path frozen = Files.createDirectory(home.resolve("frozen"));
        try {
            cluster.up();
            writeAccess();
            writeSmallTables();
            writeWideTable();
            writeLargeTable();
            writeNotes();
            writeMerges();
            writeStandingMerges();
            writeAgreement();
            writeChangedColumns();
            // A restart puts all this in the pointer's snapshot, and leaves the packs to be folded.
            cluster.down();
            cluster.up();
            awaitObjects("segment/");
            writePurgedTable();
            writeReview();
            String open = writeTheLatest();
            almanac.ok("backup frozen/backups --dir cluster");
            addRareRecords();
            awaitObjects("pack/", "base/", "run/", "part/");
            readEverything(open);
            cluster.killAll();
            FrozenFormatsTest.copy(config.folder(), frozen.resolve("cluster"));
            cluster.up();
            goOn(open);
            goOnWithMergesAndSenders();
            goOnWithColumnsAndReview();
        } finally {
            cluster.retire();
        }
        JsonMapper.shared()
                .writerWithDefaultPrettyPrinter()
                .writeValue(
                        frozen.resolve(FrozenFormatsTest.TRANSCRIPT),
                        new FrozenFormatsTest.Transcript(lasting, past, onward));
        Path archive = Files.createDirectories(FrozenFormatsTest.ARCHIVES).resolve(release + ".zip");
        Files.deleteIfExists(archive);
        try (FileSystem zip = FileSystems.newFileSystem(archive, Map.of("create", true))) {
            FrozenFormatsTest.copy(frozen, zip.getPath("/"));
        }
        assertThat(Files.size(archive)).isLessThan(1_500_000);
    }

    private void writeAccess() throws Exception {
        send("PUT", ACME, "");
        send("PUT", "/v1/tenants/other", "");
        send("PATCH", ACME, "{'tables':50}");
        tokens.add(write("POST", ACME + "/tokens", "{'access':'write'}")
                .required("token")
                .asString());
        tokens.add(write("POST", "/v1/tokens", "{'access':'read'}")
                .required("token")
                .asString());
        JsonNode revoked = send("POST", ACME + "/tokens", "{'access':'read'}");
        send("DELETE", ACME + "/tokens/" + revoked.required("id").asString(), "");
        tokens.add(revoked.required("token").asString());
    }

    private void writeSmallTables() throws Exception {
        replace(PRICES, "", "sku,name,price\na,Apple,1\nb,Bread,2\nc,\"Corn, sweet\",3\nd,Dates,4\nключ,Clé,5\n");
        write("PUT", PRICES + "/rows/e", "{'name':'Eggs','price':'6'}");
        write("PATCH", PRICES + "/rows/a", "{'name':'Apples'}");
        write("PATCH", PRICES + "/rows/b", "{'price':'2.50'}");
        write("DELETE", PRICES + "/rows/d", "");
        past.add(exchange("PATCH", PRICES + "/rows/late", "", "refused", "{'price':'0'}", 404));
        write("PUT", PRICES + "/rows/late", "{'name':'It would now take the refused patch'}");

        String racing = PRICES + "/uploads/"
                + write("POST", PRICES + "/uploads", "").required("upload").asString();
        write("PATCH", PRICES + "/rows/c", "{'name':'Corn'}");
        send(
                "PUT",
                racing + "/parts/1",
                "sku,name,price\na,Apple,1\nb,Bread,7\nc,\"Corn, sweet\",8\nd,Dates,4\nключ,Clé,5\n");
        JsonNode counts = write("POST", racing + "/commit", "{'parts':1}");
        assertThat(List.of("rebased_edits", "kept_edits", "clashes"))
                .allMatch(count -> counts.required(count).asInt() > 0);
        uploads.add(racing);

        write("PUT", DROPPED, "{'key':'k','columns':['k','v']}");
        write("PUT", DROPPED + "/rows/k", "{'v':'gone'}");
        write("DELETE", DROPPED, "");

        replace(HOSTS, "?key=host", "team,host\nweb,h1\ndata,h2\n");
        replace(HOSTS, "?allow_schema_change=true", "host,team,rack\nh1,web,r1\nh3,web,r2\n");
        write("POST", HOSTS + "/restore", "{'version':1}");
        send("PATCH", HOSTS, "{'copies':1,'overwrite_edits':true}");
        // Enough versions for merged runs, and for the links that skip.
        for (int host = 0; host < 40; host++) {
            write("PUT", HOSTS + "/rows/h" + host % 25, "{'team':'team " + host + "'}");
        }
    }

    /** Its base and the run of the edits that the second upload keeps are objects of their own, and are mapped. */
    private void writeWideTable() throws Exception {
        replace(WIDE, "", wideFile("old"));
        write(
                "POST",
                WIDE + "/edits",
                IntStream.range(0, WIDE_ROWS)
                        .mapToObj(row -> row % 20 == 0
                                ? "{'op':'delete','key':'k%d'}".formatted(row)
                                : "{'op':'put','key':'new%d','row':{'text':'%s'}}"
                                        .formatted(row, "e".repeat(WIDE_BYTES)))
                        .collect(Collectors.joining(",", "{'edits':[", "]}")));
        replace(WIDE, "", wideFile("new"));
    }

    /** Row files, with one difference from a replace and one from a merge, and edits on top. */
    private void writeLargeTable() throws Exception {
        send("POST", LARGE + "/replace", largeFile("old", LARGE_ROWS));
        write("PATCH", LARGE + "/rows/k1", "{'label':'patched'}");
        write("DELETE", LARGE + "/rows/k2", "");
        JsonNode night = send("POST", LARGE + "/replace", largeFile("new", LARGE_ROWS - 3));
        assertThat(night.required("removed").asInt()).isEqualTo(3);
        write(
                "POST",
                LARGE + "/merge?delete_column=gone",
                "id,label,text,gone\nk3,merged,m,\nk4,,,true\nextra,merged,m,\n");
    }

    /** Each row's edit has another past: agreed, clashed, standing, and deletions that files had once and twice. */
    private void writeNotes() throws Exception {
        replace(NOTED, "", "k,v\nagreed,1\nclashed,1\nstands,1\ntwice,1\nonce,1\n");
        send("PATCH", NOTED, "{'settle_hours':0}");
        for (String key : List.of("agreed", "clashed", "stands")) {
            write("PATCH", NOTED + "/rows/" + key, "{'v':'2'}");
        }
        write("DELETE", NOTED + "/rows/twice", "");
        replace(NOTED, "", "k,v\nagreed,1\nclashed,1\nstands,1\ntwice,1\nonce,1\nother,1\n");
        write("DELETE", NOTED + "/rows/once", "");
        replace(NOTED, "", "k,v\nagreed,2\nclashed,3\nstands,1\ntwice,1\nonce,1\n");

        replace(PORTS, "?key=proto&key=port&match=ignore_case", "proto,port,name\nTCP,443,https\nudp,53,dns\n");
        write("PATCH", PORTS + "/rows/tcp,443", "{'name':'tls'}");
    }

    /** An added column, and merges that end an edit only because a wrong file agreed with it. Its undo must replay them. */
    private void writeMerges() throws Exception {
        send("POST", FED + "/replace", "k,v\nedited,1\nplain,1\n");
        write("POST", FED + "/columns", "{'add':['note']}");
        send("PATCH", FED, "{'settle_hours':0}");
        write("PATCH", FED + "/rows/edited", "{'v':'2'}");
        wrongFile = FED + "/uploads/"
                + send("POST", FED + "/replace", "k,v,note\nedited,2,\nplain,9,\n")
                        .required("upload")
                        .asString();
        write("POST", FED + "/merge", "k,v,note\nedited,3,\n");
        write("POST", FED + "/merge", "k,v,note\nedited,4,merged\n");
    }

    /** A merged row and a merged removal, which have already outlasted one file. */
    private void writeStandingMerges() throws Exception {
        replace(STANDING, "", "k,v\nmerged,1\nremoved,1\nplain,1\n");
        write("POST", STANDING + "/merge?delete_column=gone", "k,v,gone\nmerged,2,\nremoved,,true\nadded,2,\n");
        replace(STANDING, "", "k,v\nmerged,1\nremoved,1\nplain,3\n");
    }

    /** An edit, sent among others, with which only one named sender's file has agreed. */
    private void writeAgreement() throws Exception {
        sender = send("POST", ACME + "/tokens", "{'access':'write','name':'nightly'}")
                .required("token")
                .asString();
        replace(AGREED, "", "k,v\nedited,1\nplain,1\n");
        send("PATCH", AGREED, "{'settle_hours':0}");
        String edit = "'tenant':'acme','table':'agreed','op':'patch','key':'edited','row':{'v':'2'}";
        past.add(exchange("POST", "/v1/edits", "", "", "{'edits':[{'idempotency_key':'among'," + edit + "}]}", 200));
        exchange("POST", AGREED + "/replace", sender, "", "k,v\nedited,2\nplain,1\n", 200);
    }

    /** A renamed column, one that was removed and added again, and one whose removal can be undone. Each has an edit. */
    private void writeChangedColumns() throws Exception {
        replace(RESHAPED, "", "k,old,again,gone\na,1,2,3\nb,4,5,6\n");
        send("PATCH", RESHAPED, "{'rules':{'gone':{'max_length':1}}}");
        write("PATCH", RESHAPED + "/rows/a", "{'old':'x','again':'y','gone':'z'}");
        write("POST", RESHAPED + "/columns", "{'rename':{'k':'id','old':'new'},'remove':['again']}");
        write("POST", RESHAPED + "/columns", "{'add':['again']}");
        changeOfColumns = RESHAPED + "/uploads/"
                + write("POST", RESHAPED + "/columns", "{'remove':['gone']}")
                        .required("upload")
                        .asString();
        write("PUT", RESHAPED + "/rows/c", "{'new':'7'}");
        write("POST", RESHAPED + "/merge", "id,new,again\nd,8,9\n");
    }

    /** A file that changes too much for its table waits for approval, and an edit comes meanwhile. */
    private void writeReview() throws Exception {
        replace(REVIEWED, "", "k,v\na,1\nb,1\n");
        send("PATCH", REVIEWED, "{'max_changed_percent':50}");
        inReview = REVIEWED + "/uploads/"
                + write("POST", REVIEWED + "/replace?review=true", "k,v\na,2\nb,2\nc,2\n")
                        .required("upload")
                        .asString();
        write("PATCH", REVIEWED + "/rows/a", "{'v':'edited'}");
    }

    /** The purge expires the outcomes' history, so these writes are not sent again. */
    private void writePurgedTable() throws Exception {
        String file = "k,v\nerased,secret\npatched,1\nplain,1\n";
        send("POST", PURGED + "/replace", file);
        send("DELETE", PURGED + "/rows/erased", "");
        send("PATCH", PURGED + "/rows/patched", "{'v':'2'}");
        send("POST", PURGED + "/replace", file + "added,1\n");
        send("POST", PURGED + "/purge", "");
    }

    /** These stay in packs and in the pointer's log. Returns an upload that is left open. */
    private String writeTheLatest() throws Exception {
        write("PATCH", WIDE + "/rows/k1", "{'label':'patched'}");
        write("DELETE", WIDE + "/rows/new1", "");
        openOnLarge = LARGE + "/uploads/"
                + write("POST", LARGE + "/uploads", "").required("upload").asString();
        send("PUT", openOnLarge + "/parts/1", largeFile("newest", LARGE_ROWS));
        // A long header is an object of its own.
        openOnNew = NEW + "/uploads/"
                + send("POST", NEW + "/uploads", "").required("upload").asString();
        String names = IntStream.range(0, 20)
                .mapToObj(column -> "n".repeat(900) + column)
                .collect(Collectors.joining(","));
        send("PUT", openOnNew + "/parts/1", names + "\nk" + ",".repeat(19) + "\n");
        String open = PRICES + "/uploads/"
                + write("POST", PRICES + "/uploads", "").required("upload").asString();
        send("PUT", open + "/parts/1", "sku,name,price\na,Apple,9\nb,Bread,7\nc,\"Corn, sweet\",8\n");
        write("PUT", PRICES + "/rows/f", "{'name':'Figs','price':'10'}");
        return open;
    }

    /** A healthy cluster has none of these, and with these values they change nothing. */
    private void addRareRecords() {
        try (OperatorMap map = new OperatorMap(config, new PeerNetwork(config.secret()))) {
            map.set(Hold.FAMILY, "frozen", new Hold(1));
            map.set(Draining.FAMILY, "removed-1", new Draining(1));
            map.set(Recovered.FAMILY, "", new Recovered(0));
            map.set(Sweep.FAMILY, "0000000000000001", new Sweep(1, List.of(-1L)));
        }
    }

    private void readEverything(String open) throws Exception {
        for (String path : List.of("/v1/tenants", ACME, ACME + "/tables")) {
            lasting.add(read(path));
        }
        for (String token : tokens) {
            lasting.add(exchange("GET", "/v1/whoami", token, "", "", token.equals(tokens.getLast()) ? 401 : 200));
        }
        lasting.add(exchange("GET", DROPPED, "", "", "", 404));
        past.add(read(DROPPED + "/export?version=2"));
        for (String table : List.of(NOTED, PURGED, PORTS, FED)) {
            lasting.addAll(List.of(read(table + "/export"), read(table + "/edits")));
        }
        for (String table : List.of(STANDING, AGREED, RESHAPED, REVIEWED)) {
            lasting.addAll(List.of(read(table), read(table + "/export"), read(table + "/edits")));
            past.addAll(List.of(read(table + "/history"), read(table + "/export?version=1")));
        }
        past.addAll(List.of(read(inReview), read(inReview + "/export")));
        past.add(exchange("POST", inReview + "/lookup", "", "", "{'keys':['a','c']}", 200));
        lasting.addAll(List.of(read(LARGE), lookUpLarge()));
        past.add(read(LARGE + "/history"));
        past.add(exchange("POST", LARGE + "/history/lookup", "", "", "{'version':1,'keys':['k0','k2']}", 200));
        past.add(exchange("GET", PURGED + "/export?version=1", "", "", "", 410));
        for (String table : List.of(PRICES, WIDE, HOSTS)) {
            long latest = read(table).reply().required("version").asLong();
            Exchange rows = read(table + "/rows?limit=10000");
            String key = rows.reply().required("key").asString();
            String keys = rows.reply()
                    .required("rows")
                    .valueStream()
                    .map(row -> row.required(key).toString())
                    .collect(Collectors.joining(","));
            String lookup = "{'min_version':%d,'keys':['d','k0','new1',%s]}".formatted(latest, keys);
            lasting.addAll(List.of(
                    exchange("POST", table + "/lookup", "", "", lookup, 200), read(table), read(table + "/export")));
            past.addAll(List.of(
                    read(table + "/history"), read(table + "/changes?after=0&limit=10000"), read(table + "/inspect")));
            for (long version = 1; version < latest; version++) {
                past.add(read(table + "/export?version=" + version));
            }
        }
        for (String upload : uploads) {
            past.addAll(List.of(read(upload), read(upload + "/edits?limit=10000")));
        }
        past.add(read(open));
    }

    /** The upload's rebase needs to know which cells were edited, and when. */
    private void goOn(String open) throws Exception {
        onward.add(exchange("POST", open + "/commit", "", "finish", "{'parts':1}", 200));
        onward.add(read(PRICES + "/export"));
        onward.add(exchange("PATCH", WIDE + "/rows/k2", "", "onward", "{'label':'later'}", 200));
        onward.add(read(WIDE + "/rows/k2?min_version="
                + onward.getLast().reply().required("version").asLong()));
        for (String file : List.of("k,v\nagreed,4\nclashed,3\nstands,1\n", "k,v\nagreed,5\nclashed,3\nstands,1\n")) {
            onward.add(exchange("POST", NOTED + "/replace", "", "", file, 200).without("upload"));
        }
        onward.add(read(NOTED + "/edits"));
        onward.add(exchange("POST", wrongFile + "/undo", "", "undo", "", 200).without("upload"));
        onward.add(read(FED + "/export"));
        assertThat(onward.getLast().reply().toString()).contains("edited,2,merged", "plain,1,");
        onward.add(exchange("POST", openOnNew + "/commit", "", "finish", "{'parts':1}", 200));
        onward.add(read(NEW + "/export"));
        onward.add(exchange("POST", openOnLarge + "/commit", "", "finish", "{'parts':1}", 200));
        onward.add(lookUpLarge());
        onward.add(exchange("POST", LARGE + "/merge", "", "", "id,label,text\nk0,later,m\n", 200)
                .without("upload"));
        onward.add(lookUpLarge());
    }

    private void goOnWithMergesAndSenders() throws Exception {
        onward.add(exchange("POST", STANDING + "/replace", "", "", "k,v\nmerged,1\nremoved,1\nplain,4\n", 200)
                .without("upload"));
        expectRows(STANDING, "added,2", "k,v", "merged,2", "plain,4");
        onward.add(exchange("POST", AGREED + "/replace", "", "", "k,v\nedited,3\nplain,1\n", 200)
                .without("upload"));
        expectRows(AGREED, "edited,2", "k,v", "plain,1");
        onward.add(exchange("POST", AGREED + "/replace", sender, "", "k,v\nedited,4\nplain,1\n", 200)
                .without("upload"));
        expectRows(AGREED, "edited,4", "k,v", "plain,1");
    }

    private void goOnWithColumnsAndReview() throws Exception {
        onward.add(
                exchange("POST", changeOfColumns + "/undo", "", "undo", "", 200).without("upload"));
        expectRows(RESHAPED, "a,x,z,", "b,4,6,", "c,7,,", "d,8,,9", "id,new,gone,again");
        onward.add(exchange("PATCH", RESHAPED + "/rows/a", "", "", "{'gone':'too long'}", 400));
        onward.add(exchange("POST", inReview + "/approve", "", "approve", "", 200));
        expectRows(REVIEWED, "a,edited", "b,2", "c,2", "k,v");
    }

    private void expectRows(String table, String... sortedLines) throws Exception {
        onward.add(read(table + "/export"));
        assertThat(onward.getLast().reply().valueStream().map(JsonNode::asString))
                .containsExactly(sortedLines);
    }

    private Exchange lookUpLarge() throws Exception {
        long latest = read(LARGE).reply().required("version").asLong();
        String keys = "'k0','k1','k2','k3','k4','k5','k100','k%d','extra'".formatted(LARGE_ROWS - 1);
        return exchange(
                "POST", LARGE + "/lookup", "", "", "{'min_version':%d,'keys':[%s]}".formatted(latest, keys), 200);
    }

    private void awaitObjects(String... prefixes) throws Exception {
        try (ClosableObjectStore store = ObjectStores.open(config, new PeerNetwork(config.secret()));
                OperatorMap map = new OperatorMap(config, new PeerNetwork(config.secret()))) {
            map.followMembers(store::learn);
            for (String prefix : prefixes) {
                Installation.await("the store has a " + prefix, () -> {
                    List<ObjectStore.Listed> found = Patiently.await(() -> store.list(prefix, "", 1));
                    return !found.isEmpty();
                });
            }
        }
    }

    private static String wideFile(String label) {
        return IntStream.range(0, WIDE_ROWS)
                .mapToObj(row -> "k%d,%s,%s\n".formatted(row, row % 20 == 0 ? "same" : label, "f".repeat(WIDE_BYTES)))
                .collect(Collectors.joining("", "id,label,text\n", ""));
    }

    private static String largeFile(String label, int rows) {
        return IntStream.range(0, rows)
                .mapToObj(row -> "k%d,%s,%s\n".formatted(row, row % 100 == 0 ? label : "same", "l".repeat(LARGE_BYTES)))
                .collect(Collectors.joining("", "id,label,text\n", ""));
    }

    private void replace(String table, String query, String csv) throws Exception {
        uploads.add(table + "/uploads/"
                + write("POST", table + "/replace" + query, csv)
                        .required("upload")
                        .asString());
    }

    /** The test sends it again under its key, and must get the same outcome. */
    private JsonNode write(String method, String path, String body) throws Exception {
        past.add(exchange(method, path, "", "write-" + writes++, body, 200));
        return past.getLast().reply();
    }

    private JsonNode send(String method, String path, String body) throws Exception {
        return exchange(method, path, "", "", body, 200).reply();
    }

    private Exchange read(String path) throws Exception {
        return exchange("GET", path, "", "", "", 200);
    }

    /** JSON is written with single quotes here. */
    private Exchange exchange(String method, String path, String token, String key, String body, int status)
            throws Exception {
        Exchange exchange = new Exchange.Request(method, path, token, key, body.replace('\'', '"')).sendTo(config);
        assertThat(exchange.status())
                .as("%s %s: %s", method, path, exchange.reply())
                .isEqualTo(status);
        return exchange;
    }
}
