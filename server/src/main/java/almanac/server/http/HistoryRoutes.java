package almanac.server.http;

import static almanac.server.http.Reply.fields;

import almanac.engine.Engine;
import almanac.engine.catalog.Ids;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Page;
import almanac.engine.core.TableName;
import almanac.engine.history.Reads;
import almanac.engine.history.RowQuery;
import almanac.format.cells.ColumnChange;
import almanac.format.keyed.EntryTags;
import almanac.format.snapshot.Commit;
import almanac.format.snapshot.Table;
import almanac.readers.options.Fields;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpVersion;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Commits, changes, pages of rows and exports. They read the store, so a builder answers and copies are spared. */
final class HistoryRoutes {
    private static final long MAX_POLL_MILLIS = 30_000;
    private static final int MAX_STORE_KEYS = 100;
    static final String EXPORT = "/export";

    private final Engine engine;

    HistoryRoutes(Engine engine) {
        this.engine = engine;
    }

    List<Route> routes() {
        return List.of(
                read("/history", this::commits).taking(Route.PAGING),
                read("/changes", this::changes).taking(Route.PAGING).taking("after", "wait_ms", "key", "rows"),
                read("/rows", this::rows).taking(Route.PAGING).taking("version", "where", "contains"),
                Route.of(HttpMethod.POST, Route.TABLE + "/history/lookup", Route.Guard.READ, this::rowsAt)
                        .atBuilder(),
                read("/edits", this::heldEdits).taking(Route.PAGING).taking("clashes"),
                Route.of(HttpMethod.POST, Route.TABLE + "/edits/lookup", Route.Guard.READ, this::editMarks)
                        .atBuilder(),
                export(HttpMethod.GET),
                export(HttpMethod.HEAD));
    }

    /** HTTP/1.0 ends a stream by closing the connection, so half an export would look like all of it. */
    static void refuseUnframedExport(Route route, HttpServerRequest request) {
        if (request.version() == HttpVersion.HTTP_1_0 && route.path().endsWith(EXPORT)) {
            throw ErrorCode.INVALID_REQUEST.because("An export needs HTTP/1.1 or later, which shows whether it arrived"
                    + " whole. Use that, and in any proxy on the way (nginx: proxy_http_version 1.1).");
        }
    }

    private static Route read(String path, Function<Exchange, CompletableFuture<Reply>> handler) {
        return Route.of(HttpMethod.GET, Route.TABLE + path, Route.Guard.READ, handler)
                .atBuilder();
    }

    private Route export(HttpMethod method) {
        return Route.of(method, Route.TABLE + EXPORT, Route.Guard.READ, this::export)
                .taking("version", "format", "spreadsheet", "where", "contains", "columns")
                .atBuilder();
    }

    private CompletableFuture<Reply> commits(Exchange exchange) {
        TableName table = exchange.table();
        String cursor = exchange.cursor();
        int limit = exchange.options().pageLimit();
        return exchange.capacity
                .run(() -> engine.reads().commits(table, cursor, limit, exchange.charge()))
                .thenCompose(page -> SlicedReply.page(exchange, fields(), "commits", page, this::commit));
    }

    private CompletableFuture<Reply> changes(Exchange exchange) {
        TableName table = exchange.table();
        Fields options = exchange.options();
        String cursor = exchange.cursor();
        // A cursor among rows has a second number, and so goes on with them.
        boolean hasRows = options.flag("rows", false) || (cursor != null && cursor.contains("-"));
        long[] place = cursor == null
                ? new long[] {options.number("after", 0), 0}
                : Page.numbers(cursor.contains("-") ? cursor : cursor + "-0", 2);
        int limit = options.pageLimit();
        String key = options.text("key");
        long waitMillis = Math.min(options.number("wait_ms", 0), Math.min(MAX_POLL_MILLIS, exchange.leftMillis()));
        boolean wantsAllOfKey = key != null && cursor == null && options.number("after") == null;
        return exchange.capacity
                .run(() -> {
                    long start = wantsAllOfKey ? engine.reads().startOfChanges(table) : place[0];
                    int firstRow = Math.clamp(place[1], 0, Integer.MAX_VALUE);
                    return hasRows
                            ? engine.reads()
                                    .changedRows(table, start, firstRow, key, limit, waitMillis, exchange.charge())
                            : engine.reads().changes(table, start, key, limit, waitMillis, exchange.charge());
                })
                .thenCompose(found -> {
                    Map<String, Object> reply = fields("version", found.through());
                    String next =
                            hasRows ? Page.cursor(found.through(), found.listedRows()) : Page.cursor(found.through());
                    reply.put("next_cursor", found.more() ? exchange.cursorTo(next) : null);
                    return SlicedReply.listing(exchange, reply, "changes", itemsOf(found));
                });
    }

    private SlicedReply.Items itemsOf(Reads.Changes part) {
        Supplier<Reads.Changes> rest = part.rest();
        return new SlicedReply.Items(
                part.changes().stream().flatMap(this::changeItems).iterator(),
                rest == null ? null : () -> itemsOf(rest.get()));
    }

    private CompletableFuture<Reply> rowsAt(Exchange exchange) {
        TableName table = exchange.table();
        return exchange.withFields(List.of("version", "keys"), body -> {
            Long version = body.number("version");
            if (version == null) {
                throw ErrorCode.INVALID_REQUEST.because("Give the version whose rows you want.");
            }
            List<String> keys = fewKeys(body);
            return exchange.capacity
                    .run(() -> engine.lookups()
                            .charged(
                                    table,
                                    keys.size(),
                                    () -> engine.reads().rowsAt(table, version, keys, exchange.charge())))
                    .thenCompose(rows -> SlicedReply.listing(
                            exchange,
                            fields("version", version),
                            "rows",
                            new SlicedReply.Items(rows.iterator(), null)));
        });
    }

    private static List<String> fewKeys(Fields body) {
        List<String> keys = body.texts("keys");
        if (keys.size() > MAX_STORE_KEYS) {
            throw ErrorCode.TOO_LARGE.because("This request takes at most " + MAX_STORE_KEYS + " keys. Split it.");
        }
        return keys;
    }

    private CompletableFuture<Reply> rows(Exchange exchange) {
        Long version = exchange.options().number("version");
        TableName table = exchange.table();
        String cursor = exchange.cursor();
        int limit = exchange.options().pageLimit();
        RowQuery query = ExportSelection.queryOf(exchange.options());
        return exchange.capacity
                .run(() -> engine.reads().rows(table, version, query, cursor, limit, exchange.charge()))
                .thenCompose(page -> {
                    Map<String, Object> reply = KeyFields.write(page.schema(), fields("version", page.version()));
                    reply.put("progress", Math.floor(1000 * page.progress()) / 1000);
                    return SlicedReply.page(exchange, reply, "rows", page.rows(), row -> row);
                });
    }

    private CompletableFuture<Reply> heldEdits(Exchange exchange) {
        TableName table = exchange.table();
        boolean onlyClashes = exchange.options().flag("clashes", false);
        String cursor = exchange.cursor();
        int limit = exchange.options().pageLimit();
        return exchange.capacity
                .run(() -> engine.reads().heldEdits(table, onlyClashes, cursor, limit, exchange.charge()))
                .thenCompose(page -> SlicedReply.page(exchange, fields(), "edits", page, this::heldEdit));
    }

    private CompletableFuture<Reply> editMarks(Exchange exchange) {
        TableName table = exchange.table();
        return exchange.withFields(List.of("keys"), body -> {
            List<String> keys = fewKeys(body);
            return exchange.capacity
                    .run(() -> engine.reads().editMarks(table, keys, exchange.charge()))
                    .thenCompose(marks -> SlicedReply.listing(
                            exchange,
                            fields(),
                            "edits",
                            new SlicedReply.Items(
                                    marks.stream().map(HistoryRoutes::editMark).iterator(), null)));
        });
    }

    /** It gives the time that is left, so that a client can renew a deadline whatever its own clock says. */
    private static Map<String, Object> editMark(Reads.EditMark mark) {
        EntryTags.Expiry expiry = mark.expiry();
        Map<String, Object> item = fields("key", mark.key(), "columns", mark.columns(), "put", mark.put());
        item.put("clash", mark.clash());
        item.put("agrees", mark.agrees());
        item.put("version", mark.version());
        item.put(
                "expires_in",
                expiry == null
                        ? null
                        : Math.max(0, Math.ceilDiv(expiry.wallMillis() - System.currentTimeMillis(), 1000)));
        return item;
    }

    private Map<String, Object> heldEdit(Reads.HeldEdit edit) {
        EntryTags.Expiry expiry = edit.tags().expiry();
        Map<String, Object> item = fields(
                "key",
                edit.key(),
                "row",
                edit.row(),
                "file_row",
                edit.fileRow(),
                "columns",
                edit.columns(),
                "put",
                edit.put(),
                "clash",
                edit.clash(),
                "version",
                edit.version(),
                "expires",
                expiry == null ? null : Reply.time(expiry.wallMillis()));
        return signed(item, edit.tags().author());
    }

    private CompletableFuture<Reply> export(Exchange exchange) {
        TableName table = exchange.table();
        Long version = exchange.options().number("version");
        ExportStream stream = new ExportStream(exchange, table, null, engine.node());
        return stream.from(() -> {
            Table exported = engine.reads().export(table, version, stream, exchange.charge());
            return (digest, rows) -> engine.reads().noteExport(table, exported, digest, rows);
        });
    }

    private Map<String, Object> commit(Reads.Committed committed) {
        Commit commit = committed.commit();
        Map<String, Object> item = fields("version", committed.version());
        signed(item, authorOf(commit));
        item.put("kind", kind(commit));
        putAction(commit, item);
        item.put("token", String.join(",", commit.tokens()));
        item.put(
                "token_names",
                commit.tokens().stream().map(engine.tokens()::nameOf).toList());
        item.put("inserts", commit.change().inserts().rows());
        item.put("deletes", commit.change().deletes().rows());
        item.put("rows", commit.rows());
        UploadReplies.putChanges(commit.fileChanges(), item);
        item.put("upload", upload(commit));
        return item;
    }

    private static void putAction(Commit commit, Map<String, Object> item) {
        Commit.Details details = commit.details();
        if (details == null) {
            boolean isFile = commit.kind() == Commit.Kind.EDIT && commit.upload() != 0;
            item.put("action", isFile ? UploadReplies.label(Commit.Action.AS_EDITS) : kind(commit));
            return;
        }
        item.put("action", UploadReplies.label(details.action()));
        if (details.restoredVersion() > 0) {
            item.put("restored_version", details.restoredVersion());
        }
        ColumnChange columns = details.columns();
        if (!columns.added().isEmpty()) {
            item.put("added_columns", columns.added());
        }
        if (!columns.removed().isEmpty()) {
            item.put("removed_columns", columns.removed());
        }
        if (!columns.renamed().isEmpty()) {
            Map<String, String> names = new LinkedHashMap<>();
            columns.renamed().forEach(rename -> names.put(rename.from(), rename.to()));
            item.put("renamed_columns", names);
        }
    }

    /** With no token if several made its edits. An upload's is its sender's. */
    private static EntryTags.Author authorOf(Commit commit) {
        return new EntryTags.Author(
                commit.wallMillis(),
                commit.tokens().size() == 1 || commit.kind() == Commit.Kind.REPLACE
                        ? commit.tokens().getFirst()
                        : "",
                commit.actor());
    }

    private Map<String, Object> signed(Map<String, Object> item, EntryTags.@Nullable Author author) {
        item.put(
                "time",
                author == null
                        ? null
                        : Instant.ofEpochMilli(author.wallMillis()).toString());
        item.put(
                "token_name",
                author == null || author.token().isEmpty()
                        ? null
                        : engine.tokens().nameOf(author.token()));
        item.put("actor", author == null || author.actor().isEmpty() ? null : author.actor());
        return item;
    }

    private Stream<Map<String, Object>> changeItems(Reads.Change change) {
        EntryTags.Author author = change.author() != null ? change.author() : authorOf(change.commit());
        Stream<Map<String, Object>> items = change.followsClear()
                ? Stream.of(
                        fields("version", change.version(), "op", "clear", "key", change.key(), "row", null),
                        change(change))
                : Stream.of(change(change));
        return items.map(item -> signed(item, author));
    }

    private static Map<String, Object> change(Reads.Change change) {
        if (change.key() != null) {
            String op = change.partial()
                    ? (change.row() == null ? "clear" : "patch")
                    : (change.row() == null ? "delete" : "put");
            Map<String, Object> item =
                    fields("version", change.version(), "op", op, "key", change.key(), "row", change.row());
            if (!change.commit().kind().isOfEdits()) {
                item.put("upload", upload(change.commit()));
            }
            return item;
        }
        Commit commit = change.commit();
        return fields(
                "version", change.version(), "op", kind(commit), "key", null, "row", null, "upload", upload(commit));
    }

    private static String kind(Commit commit) {
        return commit.kind().name().toLowerCase(Locale.ROOT);
    }

    private static @Nullable String upload(Commit commit) {
        return commit.upload() == 0 ? null : Ids.text(commit.upload());
    }
}
