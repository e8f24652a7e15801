package almanac.server.http;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import almanac.engine.Engine;
import almanac.engine.catalog.Ids;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Encoding;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.FileFormat;
import almanac.engine.core.KeyChoice;
import almanac.engine.core.Limits;
import almanac.engine.core.TableName;
import almanac.engine.port.Body;
import almanac.engine.port.DigestKind;
import almanac.engine.protocol.Duplicates;
import almanac.engine.protocol.EditRights;
import almanac.engine.protocol.Outcome;
import almanac.engine.protocol.RuleOptions;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadOptions;
import almanac.engine.protocol.UploadResult;
import almanac.engine.tenant.Grant;
import almanac.engine.upload.LastFiles;
import almanac.engine.upload.UploadStatus;
import almanac.format.rule.Terms;
import almanac.readers.csv.CutPlan;
import almanac.readers.options.CsvOptions;
import almanac.readers.options.Fields;
import almanac.readers.options.StrictText;
import almanac.server.config.Roster;
import io.vertx.core.http.HttpMethod;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Uploads, restores and undo. Only a builder runs these handlers. */
final class UploadRoutes {
    static final String BUILDERS_HEADER = "Almanac-Builders";

    static final String BYTES_HEADER = "Almanac-Upload-Bytes";

    static final String UPLOAD = Route.TABLE + "/uploads/{upload}";
    private static final String[] OPTIONS = {
        "key",
        "match",
        "base",
        "on_conflict",
        "overwrite_edits",
        "overwrite_merges",
        Route.ABANDON_HISTORY,
        "dry_run",
        "review",
        "create",
        "duplicates",
        "allow_empty",
        "allow_schema_change",
        "on_clash",
        "allow_shrink",
        "allow_large_change",
        "expect_rows",
        "source",
        "if_source",
        "rename",
        "delete_column",
        "format",
        "delimiter",
        "charset",
        "columns",
        "skip_lines",
        "comment",
        "escape",
        "quote",
        "trim",
        "report_lines",
        "trailing_comments",
        "range_end",
        "range_prefix"
    };

    private final Roster roster;
    private final Engine engine;

    UploadRoutes(Roster roster, Engine engine) {
        this.roster = roster;
        this.engine = engine;
    }

    List<Route> routes() {
        return Stream.of(
                        Route.of(
                                        HttpMethod.POST,
                                        Route.TABLE + "/replace",
                                        Route.Guard.EDIT,
                                        exchange -> inOneRequest(exchange, false))
                                .taking(optionsAnd("as_edits", "same_as")),
                        Route.of(HttpMethod.GET, Route.TABLE + "/last-file", Route.Guard.READ, this::lastFile),
                        Route.of(
                                        HttpMethod.POST,
                                        Route.TABLE + "/merge",
                                        Route.Guard.EDIT,
                                        exchange -> inOneRequest(exchange, true))
                                .taking(optionsAnd("same_as")),
                        Route.of(HttpMethod.POST, Route.TABLE + "/uploads", Route.Guard.EDIT, this::open)
                                .taking(optionsAnd("as_edits", "mode")),
                        Route.of(HttpMethod.GET, Route.TABLE + "/uploads", Route.Guard.READ, this::list),
                        Route.of(HttpMethod.PUT, UPLOAD + "/parts/{part}", Route.Guard.EDIT, this::putPart)
                                .atAnyBuilder(),
                        Route.of(HttpMethod.POST, Route.TABLE + "/cuts", Route.Guard.EDIT, this::cut)
                                .taking(optionsAnd("as_edits", "mode", "bytes", "crc32c", "digest")),
                        Route.of(HttpMethod.POST, UPLOAD + "/commit", Route.Guard.EDIT, this::commit)
                                .taking("wait", "same_as"),
                        Route.of(HttpMethod.GET, UPLOAD, Route.Guard.READ, this::status),
                        Route.of(HttpMethod.DELETE, UPLOAD, Route.Guard.EDIT, this::abort),
                        Route.of(HttpMethod.GET, UPLOAD + "/edits", Route.Guard.READ, this::edits)
                                .taking(Route.PAGING),
                        Route.of(HttpMethod.POST, UPLOAD + "/undo", Route.Guard.EDIT, this::undo),
                        Route.of(HttpMethod.POST, Route.TABLE + "/restore", Route.Guard.WRITE, this::restore)
                                .taking("base", "on_conflict"))
                .map(Route::atBuilder)
                .toList();
    }

    private static String[] optionsAnd(String... more) {
        return Stream.concat(Stream.of(OPTIONS), Stream.of(more)).toArray(String[]::new);
    }

    private CompletableFuture<Reply> inOneRequest(Exchange exchange, boolean merges) {
        TableName table = exchange.table();
        UploadOptions options = options(exchange.options(), merges);
        Encoding encoding = CsvRequest.encoding(exchange);
        String sameAs = exchange.options().text("same_as");
        if (sameAs != null) {
            return exchange.withoutFields(() -> result(exchange, () -> {
                engine.tenants().require(table.tenant());
                return builder().uploads().repeat(table, exchange.caller(), options, sameAs, encoding);
            }));
        }
        Body body = CsvRequest.body(exchange, 1);
        return result(exchange, () -> {
            engine.tenants().require(table.tenant());
            return builder()
                    .uploads()
                    .replace(table, exchange.caller(), options, body, encoding, exchange::releaseBody);
        });
    }

    private CompletableFuture<Reply> lastFile(Exchange exchange) {
        TableName table = exchange.table();
        return exchange.run(
                () -> {
                    LastFiles.Known known = new LastFiles(engine.node()).of(table);
                    Map<String, Object> fields = Reply.fields(
                            "known",
                            known != null,
                            "differences",
                            engine.node()
                                    .table(table)
                                    .base()
                                    .file()
                                    .differences()
                                    .size());
                    if (known != null) {
                        fields.putAll(Reply.fields("head_digest", known.head(), "digest", known.digest()));
                        if (known.bytes() != null) {
                            fields.put("bytes", known.bytes());
                        }
                    }
                    return fields;
                },
                Reply::json);
    }

    private CompletableFuture<Reply> open(Exchange exchange) {
        TableName table = exchange.table();
        boolean merges = "merge".equals(exchange.options().oneOf("mode", "replace", "merge"));
        UploadOptions options = options(exchange.options(), merges);
        return exchange.withoutFields(() -> exchange.run(
                () -> {
                    engine.tenants().require(table.tenant());
                    return builder().parts().open(table, exchange.caller(), options);
                },
                opened -> withBuilders(table, UploadReplies.opening(opened))));
    }

    private CompletableFuture<Reply> cut(Exchange exchange) {
        TableName table = exchange.table();
        Fields given = exchange.options();
        UploadOptions options = options(given, "merge".equals(given.oneOf("mode", "replace", "merge")));
        Encoding encoding = CsvRequest.encoding(exchange);
        String digest = given.text("digest");
        if (digest != null && !digest.matches("(" + DigestKind.PREFIX + ")?[0-9a-f]{64}")) {
            throw ErrorCode.INVALID_REQUEST.because("digest must be a file's digest, as same_as takes it.");
        }
        Outcome.BytesRead whole = new Outcome.BytesRead(
                given.requiredNumber("bytes", 0, Limits.UPLOAD_BYTES),
                given.requiredNumber("crc32c", 0, 0xFFFF_FFFFL),
                Outcome.BytesRead.Rest.NONE,
                digest);
        BodyDigests digests = BodyDigests.of(exchange.request.headers());
        return JsonBody.read(exchange)
                .thenCompose(start -> exchange.run(
                        () -> {
                            engine.tenants().require(table.tenant());
                            Optional<CutPlan> plan = exchange.capacity.compute(
                                    () -> CutPlan.of(digests.checked(start.join()), options.dialectOfFile(encoding)));
                            Outcome outcome = builder()
                                    .parts()
                                    .cutFiles()
                                    .open(table, exchange.caller(), options, encoding, whole, plan.isPresent());
                            return outcome instanceof Outcome.Opened opened
                                    ? UploadReplies.cut(opened, plan.orElseThrow())
                                    : UploadReplies.settled((Outcome.Ended) outcome);
                        },
                        reply -> withBuilders(table, reply)));
    }

    /** They are only advice, so they stay out of the body, which a retry must get unchanged. */
    private Reply withBuilders(TableName table, Map<String, Object> opening) {
        return Reply.json(opening)
                .with(
                        BUILDERS_HEADER,
                        engine.buildersFor(table).stream().map(roster::urlOf).collect(Collectors.joining(",")));
    }

    private CompletableFuture<Reply> putPart(Exchange exchange) {
        TableName table = exchange.table();
        long upload = id(exchange);
        int part = partNumber(exchange);
        Encoding encoding = CsvRequest.encoding(exchange);
        long uploadBytes = uploadBytes(exchange);
        Body body = CsvRequest.body(exchange, part);
        long unreadBytes = StreamedBody.bytesWhileUnread(exchange);
        long heldBytes = CsvRequest.bytesWhileRead(exchange);
        Supplier<Long> save =
                () -> builder().parts().putPart(table, exchange.caller(), upload, part, body, encoding, uploadBytes);
        return exchange.run(
                () -> exchange.capacity
                        .admission()
                        .readPart(table.tenant(), upload, unreadBytes, heldBytes, exchange.request::isEnded, save),
                rows -> Reply.json(Reply.fields("upload", Ids.text(upload), "part", part, "rows", rows)));
    }

    private static long uploadBytes(Exchange exchange) {
        String text = exchange.request.getHeader(BYTES_HEADER);
        if (text != null && !text.matches("[0-9]{1,18}")) {
            throw ErrorCode.INVALID_REQUEST.because("The header " + BYTES_HEADER + " must be a whole number.");
        }
        return text == null ? 0 : Math.min(Long.parseLong(text), Limits.UPLOAD_BYTES);
    }

    private CompletableFuture<Reply> commit(Exchange exchange) {
        TableName table = exchange.table();
        long upload = id(exchange);
        boolean wait = exchange.options().flag("wait", true);
        String sameAs = exchange.options().text("same_as");
        if (sameAs != null) {
            if (!wait) {
                throw ErrorCode.INVALID_REQUEST.because("A commit with same_as always waits. Leave out wait=false.");
            }
            Encoding encoding = CsvRequest.encoding(exchange);
            return exchange.withJson(json -> {
                if (json != null) {
                    var _ = Fields.ofObject(json, "The body", List.of("parts")).requiredNumber("parts", 0, 0);
                }
                return result(
                        exchange,
                        () -> builder().parts().commitSame(table, exchange.caller(), upload, sameAs, encoding));
            });
        }
        return exchange.withFields(List.of("parts"), body -> {
            int parts = (int) body.requiredNumber("parts", 1, Limits.UPLOAD_PARTS);
            Supplier<Long> accept = () -> {
                builder().parts().commit(table, exchange.caller(), upload, parts);
                return upload;
            };
            return wait
                    ? result(exchange, () -> builder().parts().commitAndWait(table, exchange.caller(), upload, parts))
                    : exchange.run(accept, _ -> Reply.json(202, Map.of("upload", Ids.text(upload))));
        });
    }

    private CompletableFuture<Reply> list(Exchange exchange) {
        TableName table = exchange.table();
        return exchange.run(
                () -> builder().log().list(table, exchange.charge()),
                uploads -> UploadReplies.list(uploads, engine.tokens()));
    }

    private CompletableFuture<Reply> status(Exchange exchange) {
        TableName table = exchange.table();
        long upload = id(exchange);
        return exchange.run(
                () -> {
                    UploadStatus status = builder().log().status(table, upload);
                    return status.state() == Upload.State.IN_REVIEW && !maySeeRows(exchange)
                            ? status.withoutRows()
                            : status;
                },
                UploadReplies::status);
    }

    private boolean maySeeRows(Exchange exchange) {
        try {
            requireRightToOpen(exchange);
            return true;
        } catch (AlmanacException _) {
            return false;
        }
    }

    /** The rows of an upload in review are not the table's yet. */
    private void requireRightToOpen(Exchange exchange) {
        exchange.grant().require(exchange.table().tenant(), Grant.Access.EDIT);
        EditRights.admit(engine.node(), exchange.grant().credential(), exchange.table(), id(exchange));
    }

    private CompletableFuture<Reply> abort(Exchange exchange) {
        TableName table = exchange.table();
        long upload = id(exchange);
        return exchange.withoutFields(() ->
                exchange.run(() -> builder().parts().abort(table, exchange.caller(), upload), UploadReplies::aborted));
    }

    private CompletableFuture<Reply> edits(Exchange exchange) {
        TableName table = exchange.table();
        long upload = id(exchange);
        String cursor = exchange.cursor();
        int limit = exchange.options().pageLimit();
        return exchange.capacity
                .run(() -> {
                    UploadStatus status = builder().log().status(table, upload);
                    if (status.state() == Upload.State.IN_REVIEW) {
                        requireRightToOpen(exchange);
                    }
                    return builder().log().report(table, status, cursor, limit, exchange.charge());
                })
                .thenComposeAsync(
                        page -> SlicedReply.page(
                                exchange, Reply.fields(), "edits", UploadReplies.edits(page), edit -> edit),
                        exchange.capacity.workers());
    }

    private CompletableFuture<Reply> undo(Exchange exchange) {
        TableName table = exchange.table();
        long upload = id(exchange);
        return exchange.withoutFields(() ->
                result(exchange, () -> builder().uploads().undo(table, exchange.caller(), upload)));
    }

    private CompletableFuture<Reply> restore(Exchange exchange) {
        TableName table = exchange.table();
        return exchange.withFields(List.of("version", "base", "on_conflict"), body -> {
            long version = body.requiredNumber("version", 0, Long.MAX_VALUE);
            Long base = base(body);
            Boolean refuse = refuse(body);
            return result(exchange, () -> builder().uploads().restore(table, exchange.caller(), version, base, refuse));
        });
    }

    private Engine.Builder builder() {
        return requireNonNull(engine.builder());
    }

    private static CompletableFuture<Reply> result(Exchange exchange, Supplier<UploadResult> upload) {
        return exchange.run(upload, result -> {
            if (result.preview() != null) {
                // A dry run is a read.
                exchange.requireToken();
            }
            return Reply.json(UploadReplies.result(result));
        });
    }

    static int partNumber(Exchange exchange) {
        return (int) StrictText.number("A part's number", exchange.path("{part}"), 1, Limits.UPLOAD_PARTS);
    }

    static long id(Exchange exchange) {
        return Ids.parse(exchange.path("{upload}"));
    }

    private static UploadOptions options(Fields given, boolean merges) {
        String duplicates = requireNonNullElse(given.oneOf("duplicates", "first", "last"), "refuse");
        KeyChoice key = KeyFields.read(given);
        List<String> keyColumns = requireNonNullElse(key.columns(), List.of());
        boolean isPlain = key.match() == null && keyColumns.size() <= 1;
        return new UploadOptions(
                isPlain && !keyColumns.isEmpty() ? keyColumns.getFirst() : null,
                base(given),
                refuse(given),
                given.flag("overwrite_edits"),
                given.flag("dry_run", false),
                given.flag("create", true),
                Duplicates.valueOf(duplicates.toUpperCase(Locale.ROOT)),
                given.flag("allow_empty", false),
                given.flag("allow_schema_change", false),
                given.text("delimiter"),
                given.text("charset"),
                CsvOptions.layout(given),
                rule(given, merges),
                isPlain ? null : key,
                given.choice("format", FileFormat.class));
    }

    private static @Nullable RuleOptions rule(Fields given, boolean merges) {
        boolean asEdits = given.flag("as_edits", false);
        if (asEdits && merges) {
            throw ErrorCode.INVALID_REQUEST.because("A file is either merged or saved as edits. Choose one.");
        }
        RuleOptions rule = new RuleOptions(
                given.choice("on_clash", Terms.OnClash.class),
                given.flag("allow_shrink"),
                given.number("expect_rows"),
                given.repeated("rename"),
                merges ? RuleOptions.Mode.MERGE : asEdits ? RuleOptions.Mode.EDITS : null,
                given.text("delete_column"),
                given.text("source"),
                given.text("if_source"),
                given.flag("overwrite_merges", false) ? true : null,
                given.flag("review", false) ? true : null,
                given.flag("allow_large_change", false) ? true : null);
        return rule.equals(RuleOptions.UNSTATED) ? null : rule;
    }

    private static @Nullable Long base(Fields given) {
        try {
            return given.number("base");
        } catch (AlmanacException e) {
            throw ErrorCode.INVALID_BASE.because(e.problem().message());
        }
    }

    private static @Nullable Boolean refuse(Fields given) {
        String onConflict = given.oneOf("on_conflict", "rebase", "refuse");
        return onConflict == null ? null : onConflict.equals("refuse");
    }
}
