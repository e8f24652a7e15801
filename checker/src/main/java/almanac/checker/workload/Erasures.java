package almanac.checker.workload;

import static java.util.Objects.requireNonNull;

import almanac.checker.record.DataFile;
import almanac.checker.record.Digest;
import almanac.checker.record.Entry.Probe;
import almanac.checker.record.Entry.Topic;
import almanac.checker.record.Json;
import almanac.checker.record.Keying;
import almanac.checker.record.Recorder;
import almanac.checker.record.Request.Edit;
import almanac.checker.workload.Cluster.Node;
import almanac.checker.workload.Http.Message;
import almanac.checker.workload.Http.Reply;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fills a table of a new tenant, erases it or its deleted rows, and records what is left beside what should be. It makes one
 * edit at a time, so the table is always its last file with those edits.
 */
public final class Erasures implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final int OUTCOME_SECONDS = 180;
    private static final long ERASED_MICROS = 300_000_000;
    private static final int DELETED_ROWS = 60;
    private static final int FOLLOWING_SECONDS = 180;
    private static final String TABLE = "people";

    /** The cell of a deleted row that never comes back. */
    private static final String SECRET = "to be erased";

    /** What becomes of each fifth of the deleted rows, during the purge or after it. */
    private enum Sequel {
        BROUGHT_BACK,
        MERGED,
        CLEARED,
        PUT,
        DELETED_AGAIN
    }

    /** For a file in a pack, a keyed file, and row files. */
    private static final List<Integer> SPANS = List.of(300, 30_000, 170_000, 170_000);

    private final Cluster cluster;
    private final Recorder recorder;
    private final Random random;
    private final Http http;
    private final String tenant;
    private final String table;
    private final LocalClient local;
    private final Map<String, @Nullable Map<String, String>> edited = new HashMap<>();

    /** Erased keys whose deletions were cleared. They have no row until the file comes again. */
    private final List<String> cleared = new ArrayList<>();

    private final AtomicLong version = new AtomicLong();
    private DataFile file = DataFile.NONE;
    private List<String> deleted = List.of();
    private long lastWithDeletedRows;
    private @Nullable Message undoOfRemoval;

    public Erasures(Cluster cluster, Recorder recorder, long seed) {
        this.cluster = cluster;
        this.recorder = recorder;
        random = new Random(seed);
        http = new Http(cluster, cluster.adminToken());
        String name = "erased-" + recorder.nowMicros();
        tenant = "/v1/tenants/" + name;
        table = tenant + "/tables/" + TABLE;
        local = new LocalClient(() -> cluster, cluster.adminToken(), name);
    }

    /** Leaves a file, a difference, deletions of rows from both, and every other time a removed column. */
    public void fill() {
        write(Message.of("PUT", tenant));
        int span = Session.pick(random, SPANS);
        String extra = random.nextBoolean() ? DataFile.EXTRA_COLUMNS.getFirst() : null;
        upload(new DataFile(1, span, extra, false), "");
        upload(new DataFile(1, span, extra, false, 1, false), "");
        String secretKey = DataFile.key(span);
        put(secretKey, SECRET);
        local.start(LocalClient.LARGE_BYTES, /* keepsTenant= */ true);
        expect("A local client saves a row", true, Session.await(FOLLOWING_SECONDS, () -> local.folder.holds(SECRET)));
        if (random.nextInt(3) == 0) {
            local.kill();
        }
        lastWithDeletedRows = version.get();
        edit("delete", List.of(secretKey));
        edited.put(secretKey, null);
        deleted = IntStream.range(0, span)
                .mapToObj(DataFile::key)
                .filter(key -> file.row(key) != null)
                .limit(DELETED_ROWS)
                .toList();
        edit("delete", deleted);
        deleted.forEach(key -> edited.put(key, null));
        if (extra != null) {
            removeColumn(extra);
        }
    }

    /** Removes it, takes that back, and removes it again. */
    private void removeColumn(String name) {
        DataFile with = file;
        DataFile without = new DataFile(with.seed(), with.span(), null, false, with.night(), false);
        Message removal = Message.of("POST", table + "/columns", Map.of("remove", List.of(name)));
        Message undo = undoOf(write(removal));
        file = without;
        checkRows("without a column");

        write(undo);
        file = with;
        checkRows("with a column that has come back");

        undoOfRemoval = undoOf(write(removal));
        file = without;
    }

    private Message undoOf(Reply change) {
        return Message.of(
                "POST", table + "/uploads/" + change.json().path("upload").asString("") + "/undo");
    }

    /** Puts new rows, and brings deleted ones back, for as long as the condition holds. */
    public void editWhile(BooleanSupplier goesOn) {
        Iterator<String> wanted = deleted(Sequel.BROUGHT_BACK).iterator();
        while (goesOn.getAsBoolean()) {
            put(DataFile.key(file.span() + edited.size()));
            if (wanted.hasNext()) {
                bringBack(wanted.next());
            }
            Session.pause(20);
        }
    }

    /** The row is back unless the purge came first, and the patch tells which. */
    private void bringBack(String key) {
        edit("clear", List.of(key));
        Reply reply = settle(Message.of("PATCH", table + "/rows/" + Session.encode(key), Map.of("a", "back"))
                .withNewKey());
        if (reply.status() == 200) {
            Map<String, String> row = new HashMap<>(requireNonNull(file.row(key)));
            row.put("a", "back");
            edited.put(key, row);
            version.accumulateAndGet(versionOf(reply), Math::max);
        } else {
            expect("A patch of an erased row", 404, reply.status());
            cleared.add(key);
        }
    }

    /** May run beside {@link #editWhile}. */
    public void purge() {
        Message purge = Message.of("POST", table + "/purge").withNewKey();
        Reply first = settle(purge);
        expect("A purge", 200, first.status());
        expect("A purge that is sent again", first, settle(purge));
    }

    /** Sends some erased rows again, which a copy that is behind on the purge still has. May run beside {@link #editWhile}. */
    public void mergeErased() {
        List<String> keys = deleted(Sequel.MERGED);
        String csv = Stream.concat(
                        Stream.of(DataFile.COLUMNS.stream()),
                        keys.stream().map(key -> DataFile.COLUMNS.stream().map(requireNonNull(file.row(key))::get)))
                .map(cells -> cells.collect(Collectors.joining(",", "", "\n")))
                .collect(Collectors.joining());
        Reply reply = write(new Message("POST", table + "/merge", BodyPublishers.ofString(csv), Map.of()));
        expect(
                "Erased rows that a merge adds",
                keys.size(),
                reply.json().path("added").asInt(-1));
    }

    public void checkPurged() {
        checkFolderErased();
        checkRows("after the purge");
        checkNoWayBack();
        if (undoOfRemoval != null) {
            expect(
                    "An undo of a purged column's removal",
                    410,
                    settle(undoOfRemoval.withNewKey()).status());
        }
        edit("clear", deleted(Sequel.CLEARED));
        cleared.addAll(deleted(Sequel.CLEARED));
        deleted(Sequel.PUT).forEach(this::put);
        edit("delete", deleted(Sequel.DELETED_AGAIN));
        checkRows("after editing purged rows");
        Reply again = upload(file, "?on_clash=file");
        expect(
                "Clashes with the unchanged file",
                0,
                again.json().path("clashes").asInt(-1));
        cleared.forEach(edited::remove);
        checkRows("after the file has come again");
    }

    /** Returns the secret of a write token of the tenant. */
    public String grant() {
        return write(Message.of("POST", tenant + "/tokens", Map.of("access", "write")))
                .json()
                .path("token")
                .asString("");
    }

    public void deleteTenant() {
        write(Message.destroying(tenant));
    }

    public void checkDeleted(String token) {
        checkFolderErased();
        write(Message.of("PUT", tenant + "?reuse_name=true"));
        Message create = Message.of("PUT", table, Map.of("key", DataFile.KEY_COLUMN, "columns", DataFile.COLUMNS));
        expect(
                "A write with a deleted tenant's token",
                401,
                settle(create.withNewKey().with("Authorization", "Bearer " + token))
                        .status());
        expect("A deleted tenant's table", 404, settle(Message.of("GET", table)).status());
        checkNoWayBack();
        long before = version.get();
        Reply made = write(create);
        expect("The new table's version is above " + before + " in " + made, true, versionOf(made) > before);
        file = DataFile.NONE;
        edited.clear();
        edit("clear", deleted);
        checkRows("after the tenant was made again");
    }

    /** Waits for the builders to report that the store holds nothing more of any erased table. */
    public void awaitErased() {
        long endMicros = recorder.nowMicros() + ERASED_MICROS;
        while (pendingTables() != 0 && recorder.nowMicros() < endMicros) {
            Session.pause(1000);
        }
        expect("Tables that wait to be erased", 0, pendingTables());
    }

    private int pendingTables() {
        return settle(Message.of("GET", "/v1/status")).json().findValues("pending_tables").stream()
                .mapToInt(count -> count.asInt(-1))
                .max()
                .orElse(-1);
    }

    /** Starts the local client, if it was down through the erasure. */
    private void checkFolderErased() {
        local.start(LocalClient.LARGE_BYTES, /* keepsTenant= */ true);
        expect(
                "An erased row leaves a local client's folder",
                true,
                Session.await(FOLLOWING_SECONDS, () -> !local.folder.holds(SECRET)));
    }

    private void checkNoWayBack() {
        for (Message back : List.of(
                Message.of("GET", table + "/export?version=" + lastWithDeletedRows),
                Message.of("POST", table + "/history/lookup", Map.of("version", lastWithDeletedRows, "keys", deleted)),
                Message.of("POST", table + "/restore", Map.of("version", lastWithDeletedRows)))) {
            int status = settle(back).status();
            expect(back.path() + " is refused, with " + status, true, status == 410 || status == 404);
        }
    }

    private @Nullable Map<String, String> row(String key) {
        return edited.containsKey(key) ? edited.get(key) : file.row(key);
    }

    private void checkRows(String when) {
        Digest digest = Digest.EMPTY;
        for (int index = 0; index < file.span() + DELETED_ROWS + edited.size(); index++) {
            digest = digest.plus(row(DataFile.key(index)));
        }
        Message export = Message.of("GET", table + "/export");
        expect(
                "The export " + when,
                Reply.of(200, Map.of("version", version.get(), "digest", digest)),
                settle(node -> http.send(node, export, TIMEOUT, Reader::exported)));
        List<String> keys =
                IntStream.range(0, 4 * DELETED_ROWS).mapToObj(DataFile::key).toList();
        Message lookup = Message.of("POST", table + "/lookup", Map.of("keys", keys, "min_version", version.get()));
        for (Node node : cluster.withRole("serve")) {
            expectRows("The rows on " + node.id() + " " + when, keys, settle(_ -> http.send(node, lookup, TIMEOUT)));
        }
        if (local.isKilled()) {
            return; // It is to be down through the erasure, and is started for the checks after that.
        }
        expectRows("The rows of a local table " + when, keys, settle(_ -> {
            Reply reply = local.lookUp(TABLE, keys, version.get());
            return reply.json().path("local").asBoolean(false) ? reply : Reply.of(0, reply.json());
        }));
    }

    private void expectRows(String what, List<String> keys, Reply reply) {
        expect(
                what,
                List.of(200, keys.stream().map(this::row).map(Erasures::sorted).toList()),
                List.of(
                        reply.status(),
                        reply.json()
                                .path("rows")
                                .valueStream()
                                .map(Json::row)
                                .map(Erasures::sorted)
                                .toList()));
    }

    private static String sorted(@Nullable Map<String, String> row) {
        return row == null ? "none" : new TreeMap<>(row).toString();
    }

    private List<String> deleted(Sequel sequel) {
        int share = DELETED_ROWS / Sequel.values().length;
        return deleted.stream()
                .skip((long) share * List.of(Sequel.values()).indexOf(sequel))
                .limit(share)
                .toList();
    }

    private Reply upload(DataFile next, String query) {
        file = next;
        byte[] csv = file.csv(Keying.PLAIN, 1, 1);
        return write(new Message("POST", table + "/replace" + query, BodyPublishers.ofByteArray(csv), Map.of()));
    }

    private void put(String key) {
        put(key, "new");
    }

    private void put(String key, String cell) {
        Map<String, String> row = Map.of(DataFile.KEY_COLUMN, key, "a", cell, "b", "", "c", "");
        write(Message.of("PUT", table + "/rows/" + Session.encode(key), row));
        edited.put(key, row);
    }

    private void edit(String op, List<String> keys) {
        List<Edit> edits = keys.stream().map(key -> new Edit(op, key, null)).toList();
        write(Message.of("POST", table + "/edits", Map.of("edits", edits)));
    }

    private Reply write(Message message) {
        Reply reply = settle(message.withNewKey());
        expect(message.method() + " " + message.path(), 200, reply.status() == 200 ? 200 : reply);
        version.accumulateAndGet(versionOf(reply), Math::max);
        return reply;
    }

    private static long versionOf(Reply reply) {
        return reply.json().path("version").asLong(0);
    }

    private Reply settle(Message message) {
        return settle(node -> http.send(node, message, TIMEOUT));
    }

    private Reply settle(Function<Node, Reply> attempt) {
        return Reply.await(OUTCOME_SECONDS, () -> attempt.apply(Session.pick(random, cluster.nodes())), Reply::isFinal);
    }

    private void expect(String what, Object expected, Object got) {
        recorder.add(new Probe(
                Topic.ERASURE, table + ": " + what, expected.toString(), got.toString(), recorder.nowMicros()));
    }

    @Override
    public void close() {
        local.close();
        http.close();
    }
}
