package almanac.server.http;

import almanac.engine.Engine;
import almanac.engine.Tables;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limits;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.Write;
import almanac.readers.options.Fields;
import almanac.server.config.Roster;
import io.vertx.core.MultiMap;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Edits of one row, and batches of them. */
final class EditRoutes {
    static final String ROW = Route.TABLE + "/rows/{key}";
    /** Takes the key as an option. Proxies decode and normalise paths, which makes {@code ../x} another resource. */
    static final String ROW_BY_OPTION = Route.TABLE + "/row";

    private static final String COMMITTER = "Almanac-Committer";
    private static final String EXPIRES_IN = "expires_in";
    private static final int ROW_SEGMENTS = Routes.split(ROW).size();
    private static final String UNDELETE = "undelete";
    static final List<String> EDIT_FIELDS =
            List.of("op", "key", "row", "if_match", "if_absent", "unchanged_since", EXPIRES_IN, UNDELETE);

    private final Roster roster;
    private final Engine engine;

    EditRoutes(Roster roster, Engine engine) {
        this.roster = roster;
        this.engine = engine;
    }

    List<Route> routes() {
        return inBothForms(
                Route.of(HttpMethod.PUT, ROW, Route.Guard.EDIT, exchange -> write(exchange, Edit.Op.PUT))
                        .taking(EXPIRES_IN, UNDELETE),
                Route.of(HttpMethod.PATCH, ROW, Route.Guard.EDIT, exchange -> write(exchange, Edit.Op.PATCH)),
                Route.of(HttpMethod.DELETE, ROW, Route.Guard.EDIT, this::delete).taking(EXPIRES_IN),
                Route.of(HttpMethod.POST, Route.TABLE + "/edits", Route.Guard.EDIT, this::batch),
                Route.of(
                        HttpMethod.POST,
                        Route.EDITS,
                        Route.Guard.ANY_TOKEN,
                        exchange -> new EditsOfTables(engine, exchange).answer()));
    }

    /** These routes, and for each at {@link #ROW} its twin at {@link #ROW_BY_OPTION}. */
    static List<Route> inBothForms(Route... routes) {
        Stream<Route> twins = Stream.of(routes)
                .filter(route -> route.path().equals(ROW))
                .map(route -> route.at(ROW_BY_OPTION).taking("key"));
        return Stream.concat(Stream.of(routes), twins).toList();
    }

    /** Null if it is not given. */
    static @Nullable Long secondsOrNever(Fields given, String name) {
        String text = given.text(name);
        return text == null
                ? null
                : Long.valueOf(
                        text.equals("never") ? EditPolicy.NEVER : given.requiredNumber(name, 1, Limits.EXPIRY_SECONDS));
    }

    static String keyOf(Exchange exchange) {
        return exchange.segments.size() == ROW_SEGMENTS
                ? exchange.path("{key}")
                : exchange.options().requiredText("key");
    }

    private CompletableFuture<Reply> write(Exchange exchange, Edit.Op op) {
        return exchange.withJson(json -> save(exchange, List.of(ofRow(exchange, op, Fields.row(json))), null));
    }

    private CompletableFuture<Reply> delete(Exchange exchange) {
        return exchange.withoutFields(() -> save(exchange, List.of(ofRow(exchange, Edit.Op.DELETE, Map.of())), null));
    }

    private CompletableFuture<Reply> batch(Exchange exchange) {
        return exchange.withFields(List.of("edits", Conditions.IF_COLUMNS), fields -> {
            List<Edit> edits = new ArrayList<>();
            for (Object item : fields.list("edits")) {
                edits.add(ofItem(Fields.ofObject(item, "An edit", EDIT_FIELDS)));
            }
            if (edits.size() > 1 && edits.stream().anyMatch(Edit::undeletes)) {
                throw takesNoUndelete();
            }
            return save(exchange, edits, fields.number(Conditions.IF_COLUMNS));
        });
    }

    private CompletableFuture<Reply> save(Exchange exchange, List<Edit> edits, @Nullable Long ifColumns) {
        return exchange.admitEdits(
                        exchange.table().tenant(),
                        Write.bytesOf(edits),
                        edits.stream().anyMatch(Edit::readsRow),
                        () -> engine.tables()
                                .edit(
                                        exchange.table(),
                                        exchange.caller(),
                                        edits,
                                        ifColumns,
                                        exchange.charge(),
                                        exchange.deadlineMillis()))
                .thenApplyAsync(this::reply, exchange::onLoop);
    }

    /** A client that sends the table's next edit to the node named here saves it a hop. One that is told that this node is slow should turn to the others. */
    private Reply reply(Tables.Edited edited) {
        String committer = roster.urlOf(edited.committer());
        return Reply.version(
                edited.version(),
                engine.node().members().isSlow(engine.node().id())
                        ? Map.of(COMMITTER, committer, "Almanac-Slow", "true")
                        : Map.of(COMMITTER, committer));
    }

    private static Edit ofRow(Exchange exchange, Edit.Op op, Map<String, String> row) {
        MultiMap headers = exchange.request.headers();
        String ifNoneMatch = headers.get(HttpHeaders.IF_NONE_MATCH);
        if (ifNoneMatch != null && !ifNoneMatch.equals("*")) {
            throw ErrorCode.INVALID_REQUEST.because("An edit takes only 'If-None-Match: *'. Or use If-Match.");
        }
        return new Edit(op, keyOf(exchange), row, Conditions.ifMatch(headers), ifNoneMatch != null)
                .expiringIn(secondsOrNever(exchange.options(), EXPIRES_IN))
                .undeleting(exchange.options().flag(UNDELETE, false));
    }

    static Edit ofItem(Fields item) {
        String name = item.requiredOneOf("op", "put", "patch", "delete", "clear", "expire");
        Object row = item.get("row");
        Long expiresIn = secondsOrNever(item, EXPIRES_IN);
        boolean hasRow = name.equals("put") || name.equals("patch");
        boolean expires = name.equals("expire");
        if (!hasRow && row != null) {
            throw ErrorCode.INVALID_REQUEST.because((expires ? "An " : "A ") + name + " has no row. Leave it out.");
        }
        if (expires && expiresIn == null) {
            throw ErrorCode.INVALID_REQUEST.because("An expire needs expires_in: a number of seconds, or never.");
        }
        if (name.equals("patch") && expiresIn != null) {
            throw Edit.takesNoExpiry();
        }
        if (!name.equals("put") && item.flag(UNDELETE, false)) {
            throw takesNoUndelete();
        }
        return new Edit(
                expires ? Edit.Op.PATCH : Edit.Op.valueOf(name.toUpperCase(Locale.ROOT)),
                item.requiredText("key"),
                hasRow ? Fields.row(row) : Map.of(),
                Conditions.ifMatch(item),
                item.flag("if_absent", false),
                item.number("unchanged_since"),
                expiresIn,
                item.flag(UNDELETE, false));
    }

    private static AlmanacException takesNoUndelete() {
        return ErrorCode.INVALID_REQUEST.because("Only a put that is alone in its batch takes undelete.");
    }
}
