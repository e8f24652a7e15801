package almanac.engine.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.Engine;
import almanac.engine.Tables;
import almanac.engine.admit.Deadlines;
import almanac.engine.catalog.Placement;
import almanac.engine.cluster.Member;
import almanac.engine.cluster.RemoteZones;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Caller;
import almanac.engine.core.Encoding;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Levels;
import almanac.engine.core.Role;
import almanac.engine.core.Settings;
import almanac.engine.core.TableName;
import almanac.engine.lookup.Answer;
import almanac.engine.port.Body;
import almanac.engine.protocol.Duplicates;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.ManyEdits;
import almanac.engine.protocol.RuleOptions;
import almanac.engine.protocol.UploadOptions;
import almanac.engine.protocol.UploadResult;
import almanac.engine.upload.PartUploads;
import almanac.format.cells.Keys;
import almanac.format.cells.Schema;
import almanac.format.rule.Terms;
import almanac.format.snapshot.Snapshot;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A calm cluster and a script's way into it. The {@link Auditor} checks every commit here too. */
final class Scene {
    static final long HOUR_MILLIS = 3_600_000;
    static final long TOKEN_LEASE_MILLIS = 300_000;
    static final long DAY_MILLIS = 24 * HOUR_MILLIS;
    static final long SHORT_HISTORY_MILLIS = 5000;
    static final TableName TABLE = new TableName("acme", "prices");

    /** No file fits into a pack, and no merge into a commit. */
    static final Settings.Sizes TINY = new Settings.Sizes(24, 24, 500, 1000, 12, 30, 20_000, 20);

    private static final Settings.Sizes NIGHTLY = new Settings.Sizes(100, 100, 2000, 4000, 3000, 3000, 20_000, 20);

    interface OpenUpload {
        /** Sends the file and commits it. */
        UploadResult finish();
    }

    final Cluster cluster;
    final Life outside;
    final Network network;
    final Auditor auditor;
    final Ledger ledger;

    /** Where requests go. */
    Machine front;

    private Scene(Life outside, Settings settings, int rowsPerChunk, List<Member> members) {
        this(outside, settings, rowsPerChunk, members, RemoteZones.NONE, Levels.OWN.highest());
    }

    private Scene(
            Life outside, Settings settings, int rowsPerChunk, List<Member> members, RemoteZones remote, int level) {
        this.outside = outside;
        cluster = new Cluster(outside, settings, rowsPerChunk, members, remote, level);
        network = cluster.network;
        auditor = new Auditor(cluster);
        ledger = auditor.ledger(TABLE);
        front = cluster.machine("build-1");
    }

    /** With the default sizes and windows. */
    static void small(Consumer<Scene> script) {
        play(DAY_MILLIS, Settings.Sizes.DEFAULT, 1000, script);
    }

    /** The same at a level, with a way back that lasts a week. */
    static void atLevel(int level, Consumer<Scene> script) {
        atLevel(level, settings(DAY_MILLIS, 7 * DAY_MILLIS, Settings.Sizes.DEFAULT), script);
    }

    static void atLevel(int level, Settings settings, Consumer<Scene> script) {
        World.run(
                1,
                outside -> script.accept(new Scene(outside, settings, 1000, Cluster.MEMBERS, RemoteZones.NONE, level)));
    }

    /** With sizes that make any table a large one, and a short history. */
    static void large(Consumer<Scene> script) {
        play(SHORT_HISTORY_MILLIS, TINY, 8, script);
    }

    /** With those sizes, and the default history. */
    static void largeForADay(Consumer<Scene> script) {
        play(DAY_MILLIS, TINY, 8, script);
    }

    /** With sizes that put a thousand rows into a dozen row files, and a short history. */
    static void nightly(Consumer<Scene> script) {
        play(SHORT_HISTORY_MILLIS, NIGHTLY, 50, script);
    }

    /** The same with a fourth serving node, so that three copies leave each only some shards. */
    static void wide(Consumer<Scene> script) {
        Settings settings = settings(SHORT_HISTORY_MILLIS, SHORT_HISTORY_MILLIS, NIGHTLY);
        List<Member> members = Stream.concat(
                        Cluster.MEMBERS.stream(), Stream.of(new Member("serve-4", List.of(Role.SERVE), "b")))
                .toList();
        World.run(1, outside -> script.accept(new Scene(outside, settings, 50, members)));
    }

    /** The same with other members. Those in the zone {@code far} are 80 ms away. */
    static void distant(List<Member> members, RemoteZones remote, Consumer<Scene> script) {
        Settings settings = settings(SHORT_HISTORY_MILLIS, SHORT_HISTORY_MILLIS, NIGHTLY);
        World.run(1, outside -> script.accept(new Scene(outside, settings, 50, members, remote, Levels.OWN.highest())));
    }

    /** With such sizes, at which a few hundred edits are many, and the default history. */
    static void aged(Consumer<Scene> script) {
        play(DAY_MILLIS, new Settings.Sizes(100, 100, 1500, 8000, 3000, 3000, 20_000, 20), 50, script);
    }

    static void withSizes(Settings.Sizes sizes, int rowsPerChunk, Consumer<Scene> script) {
        play(DAY_MILLIS, sizes, rowsPerChunk, script);
    }

    /** With a short history, and a way back that lasts ten times as long. */
    static void withLateUndos(boolean isLarge, Consumer<Scene> script) {
        play(SHORT_HISTORY_MILLIS, 10 * SHORT_HISTORY_MILLIS, isLarge ? TINY : Settings.Sizes.DEFAULT, 8, script);
    }

    static void play(long historyMillis, Settings.Sizes sizes, int rowsPerChunk, Consumer<Scene> script) {
        play(historyMillis, historyMillis, sizes, rowsPerChunk, script);
    }

    static void play(
            long historyMillis, long undoMillis, Settings.Sizes sizes, int rowsPerChunk, Consumer<Scene> script) {
        Settings settings = settings(historyMillis, undoMillis, sizes);
        World.run(1, outside -> script.accept(new Scene(outside, settings, rowsPerChunk, Cluster.MEMBERS)));
    }

    private static Settings settings(long historyMillis, long undoMillis, Settings.Sizes sizes) {
        return settings(7, historyMillis, undoMillis, sizes);
    }

    static Settings settings(long seed, long historyMillis, long undoMillis, Settings.Sizes sizes) {
        return new Settings(
                seed,
                historyMillis,
                undoMillis,
                DAY_MILLIS,
                DAY_MILLIS,
                3,
                1 << 20,
                sizes,
                Map.of(),
                Placement.DEFAULT.copies(),
                null,
                Terms.OnClash.EDIT,
                TOKEN_LEASE_MILLIS);
    }

    static void assertRefused(ErrorCode code, Runnable request) {
        assertThatThrownBy(request::run)
                .isInstanceOfSatisfying(
                        AlmanacException.class, e -> assertThat(e.code()).isEqualTo(code));
    }

    static Predicate<Network.Message> starting(String what) {
        return message -> message.what().startsWith(what);
    }

    /** A header, then the rows {@code k0} and on, all with one value. */
    static String[] file(int rows, String value) {
        return Stream.concat(Stream.of("id,a"), IntStream.range(0, rows).mapToObj(row -> "k" + row + "," + value))
                .toArray(String[]::new);
    }

    <T> T call(Function<Engine, T> request) {
        return outside.await(front.serve(request));
    }

    /** Cells are given as {@code column=value}. */
    Ask edit(TableName table, Edit.Op op, String key, String... cells) {
        Map<String, String> row = new TreeMap<>();
        Stream.of(cells).map(cell -> cell.split("=", -1)).forEach(cell -> row.put(cell[0], cell[1]));
        return auditor.ask(auditor.ledger(table), new Batch(List.of(new Batch.Step(Edit.of(op, key, row), null))));
    }

    /** Options are given as in a query. */
    Ask upload(TableName table, String query, String... lines) {
        List<String> header = List.of(lines[0].split(","));
        List<Map<String, String>> rows = Stream.of(lines)
                .skip(1)
                .map(line -> {
                    Map<String, String> row = new TreeMap<>();
                    Stream.of(line.split(",", -1))
                            .forEach(value -> row.put(Schema.fold(header.get(row.size())), value));
                    header.forEach(name -> row.putIfAbsent(Schema.fold(name), ""));
                    return row;
                })
                .toList();
        return auditor.ask(
                auditor.ledger(table),
                new Intent.Replace(
                        options(query), Schema.fold(header.getFirst()), List.of(new Csv(header, rows, false))));
    }

    static UploadResult changeColumns(Engine engine, Ask ask) {
        return ask.intent instanceof Intent.UndoColumns undo
                ? engine.builder().uploads().undo(ask.table(), ask.caller, undo.upload())
                : engine.builder()
                        .uploads()
                        .changeColumns(ask.table(), ask.caller, ((Intent.ChangeColumns) ask.intent).change());
    }

    /** Sends a write, for the first time or again, and completes with its version. */
    CompletableFuture<Long> start(Ask ask) {
        return front.serve(engine -> switch (ask.intent) {
            case Batch batch ->
                edit(engine, ask.table(), ask.caller, batch.edits()).version();
            case Intent.ChangeColumns _, Intent.UndoColumns _ ->
                changeColumns(engine, ask).version();
            case Intent.Drop _ -> engine.tables().drop(ask.table(), ask.caller);
            case Intent.Create(Model shape) ->
                engine.tables()
                        .create(
                                ask.table(),
                                ask.caller,
                                StoryKeys.PLAIN.ofNewTable(shape.key()),
                                Stream.concat(Stream.of(shape.key()), shape.columns().stream())
                                        .toList());
            case Intent.Restore restore ->
                engine.builder()
                        .uploads()
                        .restore(ask.table(), ask.caller, restore.version(), restore.base(), restore.refuse())
                        .version();
            case Intent.Replace replace ->
                replace(engine, ask, replace.parts().getFirst().body(outside, 0, false))
                        .version();
        });
    }

    long send(Ask ask) {
        return outside.await(start(ask));
    }

    long put(String key, String... cells) {
        return send(edit(TABLE, Edit.Op.PUT, key, cells));
    }

    long patch(String key, String... cells) {
        return send(edit(TABLE, Edit.Op.PATCH, key, cells));
    }

    long delete(String key) {
        return send(edit(TABLE, Edit.Op.DELETE, key));
    }

    long drop() {
        return send(auditor.ask(ledger, new Intent.Drop()));
    }

    /** Drops the table, whatever of its history can't be read. The auditor must have stopped. */
    long abandon() {
        return call(engine -> engine.tables().drop(TABLE, new Caller("", "abandon").abandoningHistory(true)));
    }

    long restore(long version) {
        return send(auditor.ask(ledger, new Intent.Restore(version, null, null, false)));
    }

    long undo(UploadResult upload) {
        return undone(upload).version();
    }

    UploadResult undone(UploadResult upload) {
        Ask ask = auditor.ask(ledger, new Intent.Restore(upload.version() - 1, upload.version(), false, true));
        return call(engine -> engine.builder().uploads().undo(TABLE, ask.caller, upload.upload()));
    }

    UploadResult replace(String query, String... lines) {
        return open(query, lines).finish();
    }

    /** Opens an upload in parts. */
    OpenUpload open(String query, String... lines) {
        Ask ask = upload(TABLE, query, lines);
        return open(ask.caller, ask);
    }

    OpenUpload open(Caller caller, Ask ask) {
        long id = call(engine -> engine.builder().parts().open(TABLE, caller, ask.options()))
                .upload();
        return () -> call(engine -> {
            PartUploads parts = engine.builder().parts();
            parts.putPart(
                    TABLE,
                    new Caller("", "part-" + id),
                    id,
                    1,
                    ((Intent.Replace) ask.intent).parts().getFirst().body(outside, 0, false),
                    Encoding.PLAIN);
            parts.commit(TABLE, new Caller("", "commit-" + id), id, 1);
            return parts.awaitResult(TABLE, id);
        });
    }

    static Tables.Edited edit(Engine engine, TableName table, Caller caller, List<Edit> edits) {
        return engine.node()
                .await(engine.tables()
                        .edit(table, caller, edits, engine.budget().open(table.tenant()), Deadlines.NONE));
    }

    /** Saves them, and throws the failure of the first whose outcome stays open. */
    static List<ManyEdits.Result> decided(ManyEdits many) {
        List<ManyEdits.Result> results = many.save(Deadlines.NONE);
        for (ManyEdits.Result result : results) {
            if (result instanceof ManyEdits.Result.Failed failed && !failed.isRefusal()) {
                throw failed.cause();
            }
        }
        return results;
    }

    /** Its version, or its error's code. */
    static String shown(ManyEdits.Result result) {
        return switch (result) {
            case ManyEdits.Result.Saved(long version) -> Long.toString(version);
            case ManyEdits.Result.Failed(RuntimeException cause) ->
                ((AlmanacException) cause).code().code();
        };
    }

    static void makeTenant(Engine engine, String tenant) {
        engine.tenants().create(tenant, new Caller("", "given", false), /* reuseName= */ true);
    }

    static UploadResult replace(Engine engine, Ask ask, Body body) {
        return engine.builder().uploads().replace(ask.table(), ask.caller, ask.options(), body, Encoding.PLAIN);
    }

    /** The table's export, as sorted lines. */
    List<String> rows() {
        return lines(outside.await(export(null, 0)));
    }

    CompletableFuture<Export> export(Long version, long pauseMillis) {
        return front.serve(engine -> {
            Export export = new Export(outside, pauseMillis);
            export.read(engine, TABLE, version);
            return export;
        });
    }

    static List<String> lines(Export export) {
        return export.rows.stream()
                .map(row -> String.join(",", row.values()))
                .sorted()
                .toList();
    }

    /** What a node's own copy says of a key, or null if it has none that is loaded. */
    static Answer copy(Machine machine, String key) {
        return Asking.atOnce(machine.engine, TABLE, Keys.of(List.of(key)), 0);
    }

    void awaitCopy(Machine machine) {
        cluster.within(
                5000,
                "the copy catches up",
                () -> copy(machine, "k") != null
                        && copy(machine, "k").version() == ledger.now().version());
    }

    Snapshot snapshot() {
        return auditor.current().iterator().next().table().snapshot();
    }

    /** The node that writes the table, while it is up. */
    Machine committer() {
        return cluster.machine(front.engine
                .node()
                .members()
                .ranked(Role.COMMIT, TABLE.toString())
                .getFirst());
    }

    void isolate(Machine machine) {
        for (String other : cluster.endpoints()) {
            network.cut(machine.id, other);
            network.cut(other, machine.id);
        }
    }

    void reconnect(Machine machine) {
        for (String other : cluster.endpoints()) {
            network.mend(machine.id, other);
            network.mend(other, machine.id);
        }
    }

    /** Lets hours pass cheaply: the nodes are paused for all but the last two seconds of each. */
    void passHours(int hours) {
        for (int hour = 0; hour < hours; hour++) {
            cluster.machines.forEach(machine -> machine.life.pause(HOUR_MILLIS - 2000));
            outside.sleep(HOUR_MILLIS);
        }
    }

    /** Checks that everything comes to rest, and that no garbage is left. */
    void settle() {
        new Aftermath(cluster, auditor).check();
    }

    static UploadOptions options(String query) {
        Map<String, String> given = new HashMap<>();
        Stream.of(query.split("&"))
                .filter(option -> !option.isEmpty())
                .map(option -> option.split("=", -1))
                .forEach(option -> given.put(option[0], option[1]));
        return new UploadOptions(
                given.get("key"),
                given.containsKey("base") ? Long.valueOf(given.get("base")) : null,
                given.containsKey("on_conflict")
                        ? Boolean.valueOf(given.get("on_conflict").equals("refuse"))
                        : null,
                given.containsKey("overwrite_edits") ? Boolean.TRUE : null,
                given.containsKey("dry_run"),
                !given.containsKey("create"),
                Duplicates.valueOf(given.getOrDefault("duplicates", "refuse").toUpperCase(Locale.ROOT)),
                given.containsKey("allow_empty"),
                given.containsKey("allow_schema_change"),
                null,
                null,
                null,
                new RuleOptions(
                        given.containsKey("on_clash")
                                ? Terms.OnClash.valueOf(given.get("on_clash").toUpperCase(Locale.ROOT))
                                : null,
                        given.containsKey("allow_shrink") ? Boolean.TRUE : null,
                        given.containsKey("expect_rows") ? Long.valueOf(given.get("expect_rows")) : null,
                        given.containsKey("rename")
                                ? List.of(given.get("rename").split(","))
                                : null,
                        given.containsKey("mode")
                                ? RuleOptions.Mode.valueOf(given.get("mode").toUpperCase(Locale.ROOT))
                                : null,
                        given.get("delete_column"),
                        given.get("source"),
                        given.get("if_source"),
                        given.containsKey("overwrite_merges") ? Boolean.TRUE : null,
                        given.containsKey("review") ? Boolean.TRUE : null,
                        given.containsKey("allow_large_change") ? Boolean.TRUE : null),
                given.containsKey("key") ? StoryKeys.current().choice(given.get("key")) : null,
                null);
    }
}
