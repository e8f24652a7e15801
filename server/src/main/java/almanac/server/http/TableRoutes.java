package almanac.server.http;

import static almanac.server.http.Reply.fields;
import static java.util.Objects.requireNonNull;

import almanac.engine.Engine;
import almanac.engine.Tables;
import almanac.engine.catalog.Ids;
import almanac.engine.catalog.Placement;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.KeyChoice;
import almanac.engine.core.Page;
import almanac.engine.core.TableName;
import almanac.engine.history.Activity;
import almanac.engine.protocol.ColumnsTag;
import almanac.format.cells.ColumnChange;
import almanac.format.cells.Rename;
import almanac.format.keyed.FileSet;
import almanac.format.keyed.Layer;
import almanac.format.rule.Terms;
import almanac.format.snapshot.Deliveries;
import almanac.format.snapshot.Lineage;
import almanac.format.snapshot.Table;
import almanac.format.snapshot.Tenure;
import almanac.readers.options.Fields;
import almanac.server.config.Roster;
import io.vertx.core.http.HttpMethod;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Making, describing, configuring, listing, dropping and purging tables. */
final class TableRoutes {
    private record Described(Tables.Description description, Activity activity) {}

    private final Engine engine;
    private final Roster roster;

    TableRoutes(Roster roster, Engine engine) {
        this.roster = roster;
        this.engine = engine;
    }

    List<Route> routes() {
        return List.of(
                Route.of(HttpMethod.PUT, Route.TABLE, Route.Guard.WRITE, this::create)
                        .taking(Route.ABANDON_HISTORY),
                Route.of(HttpMethod.GET, Route.TABLE, Route.Guard.READ, this::describe),
                Route.of(HttpMethod.PATCH, Route.TABLE, Route.Guard.WRITE, this::configure),
                Route.of(HttpMethod.DELETE, Route.TABLE, Route.Guard.WRITE, this::drop)
                        .taking(Route.ABANDON_HISTORY),
                Route.of(HttpMethod.PUT, Route.TABLE + "/sync-note", Route.Guard.EDIT, this::noteSync),
                Route.of(HttpMethod.POST, Route.TABLE + "/columns", Route.Guard.WRITE, this::changeColumns)
                        .atBuilder(),
                Route.of(HttpMethod.POST, Route.TABLE + "/purge", Route.Guard.WRITE, this::purge)
                        .atBuilder(),
                Route.of(HttpMethod.GET, Route.TENANT + "/tables", Route.Guard.READ, this::list)
                        .taking(Route.PAGING)
                        .taking("dropped", "in_review"),
                Route.of(HttpMethod.GET, Route.TABLE + "/inspect", Route.Guard.ADMIN, this::inspect)
                        .atBuilder());
    }

    private CompletableFuture<Reply> create(Exchange exchange) {
        TableName table = exchange.table();
        return exchange.withFields(List.of("key", "match", "columns"), body -> {
            if (body.get("key") == null) {
                throw ErrorCode.INVALID_REQUEST.because("The request lacks key. Add it.");
            }
            KeyChoice key = KeyFields.read(body);
            List<String> columns = body.texts("columns");
            return exchange.commit(() -> {
                engine.tenants().require(table.tenant());
                return engine.tables().create(table, exchange.caller(), key, columns);
            });
        });
    }

    private CompletableFuture<Reply> describe(Exchange exchange) {
        TableName table = exchange.table();
        Supplier<Described> describe = () -> {
            Tables.Description found = engine.tables().describe(table, exchange.charge());
            return new Described(found, Activity.of(engine.node(), engine.budget(), table, found.table()));
        };
        return exchange.run(describe, described -> {
            Tables.Description found = described.description();
            Map<String, Object> reply = shape(found.table());
            reply.put("rows", found.rows());
            reply.put("oldest_version", found.oldestVersion());
            reply.put("oldest_version_after_upload", found.oldestAfterUpload());
            reply.put("kept_versions", found.kept());
            Tenure tenure = found.undoable();
            reply.put(
                    "undoable",
                    tenure == null
                            ? null
                            : fields(
                                    "upload",
                                    Ids.text(tenure.upload()),
                                    "version",
                                    tenure.version(),
                                    "time",
                                    Instant.ofEpochMilli(tenure.wallMillis()).toString(),
                                    "created",
                                    tenure.created()));
            reply.put("replaced_at", found.table().base().replacedAt());
            Lineage lineage = found.table().lineage();
            reply.put(
                    "columns_named_at", lineage.columns().namedAt(found.table().columns(), lineage.restoredAt()));
            if (ColumnsTag.isInForce(engine.node().catalog())) {
                reply.put("columns_tag", ColumnsTag.of(found.table()));
            }
            long uploaded = found.table().base().uploadedMillis();
            reply.put("last_upload", Reply.time(uploaded));
            reply.put(
                    "last_upload_age_seconds",
                    uploaded == 0 ? null : Math.max(0, System.currentTimeMillis() - uploaded) / 1000);
            putActivity(described.activity(), reply);
            reply.put("sync_note", described.activity().deliveries().syncNote());
            reply.put("shards", found.table().base().file().shards());
            reply.put("copies", found.copies());
            reply.put("settings", settings(found.settings()));
            reply.put("rules", RuleFields.write(found.settings().policy().effectiveRules()));
            reply.put("settings_tag", found.settings().tag());
            return Reply.json(reply);
        });
    }

    private CompletableFuture<Reply> configure(Exchange exchange) {
        TableName table = exchange.table();
        List<String> tags = Objects.requireNonNullElse(Conditions.ifMatch(exchange.request.headers()), List.of());
        return exchange.withFields(
                List.of(
                        "copies",
                        "shards",
                        "overwrite_edits",
                        "on_clash",
                        "settle_hours",
                        "merge_hours",
                        "allow_shrink",
                        "max_removed_percent",
                        "max_changed_percent",
                        "rules",
                        "deletions_expire_in",
                        Conditions.IF_COLUMNS),
                body -> {
                    CopySettings held = CopySettings.of(
                            body, exchange.grant(), roster.atStart().setting("tenant_max_copies", 5));
                    Long ifColumns = body.number(Conditions.IF_COLUMNS);
                    Boolean overwriteEdits = body.flag("overwrite_edits");
                    EditPolicy policy = new EditPolicy(
                            body.choice("on_clash", Terms.OnClash.class),
                            body.decimal("settle_hours"),
                            body.flag("allow_shrink"),
                            maxRemovedPercent(body),
                            RuleFields.read(body.get("rules")),
                            body.isNull("deletions_expire_in")
                                    ? Long.valueOf(EditPolicy.NEVER)
                                    : EditRoutes.secondsOrNever(body, "deletions_expire_in"),
                            body.decimal("merge_hours"),
                            body.isNull("max_changed_percent")
                                    ? Double.valueOf(EditPolicy.ANY_CHANGE)
                                    : body.decimal("max_changed_percent"));
                    return exchange.run(
                            () -> engine.tables()
                                    .configure(
                                            table,
                                            exchange.caller(),
                                            held.copies(),
                                            held.shards(),
                                            overwriteEdits,
                                            policy,
                                            tags,
                                            ifColumns),
                            placement -> Reply.json(settings(placement)));
                });
    }

    private static @Nullable Double maxRemovedPercent(Fields body) {
        Double percent = body.decimal("max_removed_percent");
        if (percent != null && percent > EditPolicy.ANY_PERCENT) {
            throw ErrorCode.INVALID_REQUEST.because("max_removed_percent is from 0 to 100, or null for none.");
        }
        return body.isNull("max_removed_percent") ? Double.valueOf(EditPolicy.ANY_PERCENT) : percent;
    }

    private CompletableFuture<Reply> drop(Exchange exchange) {
        TableName table = exchange.table();
        return exchange.withoutFields(
                () -> exchange.commit(() -> engine.tables().drop(table, exchange.caller())));
    }

    private CompletableFuture<Reply> noteSync(Exchange exchange) {
        TableName table = exchange.table();
        return exchange.withFields(List.of("previous", "note"), body -> {
            String previous = body.text("previous");
            String note = body.text("note");
            if (previous == null || note == null) {
                throw ErrorCode.INVALID_REQUEST.because("The request needs both previous and note.");
            }
            return exchange.commit(() -> engine.tables().noteSync(table, exchange.caller(), previous, note));
        });
    }

    private CompletableFuture<Reply> changeColumns(Exchange exchange) {
        TableName table = exchange.table();
        return exchange.withFields(List.of("add", "remove", "rename", Conditions.IF_COLUMNS), body -> {
            Long ifColumns = body.number(Conditions.IF_COLUMNS);
            ColumnChange change = new ColumnChange(
                    body.get("add") == null ? List.of() : body.texts("add"),
                    body.get("remove") == null ? List.of() : body.texts("remove"),
                    renames(body.get("rename")));
            return exchange.run(
                    () -> requireNonNull(engine.builder())
                            .uploads()
                            .changeColumns(table, exchange.caller(), change, ifColumns),
                    result -> Reply.json(fields("version", result.version(), "upload", Ids.text(result.upload()))));
        });
    }

    private static List<Rename> renames(@Nullable Object json) {
        if (json != null
                && !(json instanceof Map<?, ?> names && names.values().stream().allMatch(String.class::isInstance))) {
            throw ErrorCode.INVALID_REQUEST.because(
                    "rename must be an object that gives each column its new name, such as {\"old\": \"new\"}.");
        }
        return json == null
                ? List.of()
                : Fields.row(json).entrySet().stream()
                        .map(name -> new Rename(name.getKey(), name.getValue()))
                        .toList();
    }

    private CompletableFuture<Reply> purge(Exchange exchange) {
        TableName table = exchange.table();
        return exchange.withoutFields(() -> exchange.run(
                () -> requireNonNull(engine.builder()).purges().purge(table, exchange.caller()),
                erased -> Reply.json(fields("version", erased.through(), "oldest_version", erased.oldestVersion()))));
    }

    private CompletableFuture<Reply> list(Exchange exchange) {
        String tenant = exchange.tenant();
        String cursor = exchange.cursor();
        int limit = exchange.options().pageLimit();
        boolean dropped = exchange.options().flag("dropped", false);
        boolean inReview = exchange.options().flag("in_review", false);
        if (dropped && inReview) {
            throw ErrorCode.INVALID_REQUEST.because("Ask for dropped or for in_review, but not for both.");
        }
        return exchange.run(
                () -> {
                    engine.tenants().require(tenant);
                    if (inReview) {
                        return engine.tables().listInReview(tenant, exchange.grant(), cursor, limit);
                    }
                    return dropped
                            ? engine.tables().listDropped(tenant, exchange.grant(), cursor, limit)
                            : withActivity(tenant, engine.tables().list(tenant, exchange.grant(), cursor, limit));
                },
                page -> exchange.page("tables", page, listed -> listed));
    }

    private CompletableFuture<Reply> inspect(Exchange exchange) {
        TableName table = exchange.table();
        return exchange.run(() -> engine.tables().inspect(table), found -> {
            Map<String, Object> reply = shape(found.table());
            reply.put(
                    "layers",
                    found.table().layers().stream().map(TableRoutes::layer).toList());
            reply.put("copies", found.copies().stream().map(TableRoutes::check).toList());
            return Reply.json(reply);
        });
    }

    private Page<Map<String, Object>> withActivity(String tenant, Page<Tables.Listed> page) {
        Map<String, Activity> activity = Activity.of(
                engine.node(),
                engine.budget(),
                tenant,
                page.items().stream().map(Tables.Listed::name).toList());
        return new Page<>(
                page.items().stream()
                        .map(listed -> putActivity(
                                activity.get(listed.name()),
                                fields("name", listed.name(), "version", listed.version())))
                        .toList(),
                page.next());
    }

    private static Map<String, Object> putActivity(@Nullable Activity activity, Map<String, Object> reply) {
        if (activity != null) {
            Deliveries deliveries = activity.deliveries();
            reply.put("bytes", activity.bytes());
            reply.put("clashes", activity.clashes());
            reply.put("last_replace", Reply.time(deliveries.replacedMillis()));
            reply.put("last_refusal", Reply.time(deliveries.refusedMillis()));
            reply.put("last_read", Reply.time(activity.readMillis()));
            reply.put("source", deliveries.source().isEmpty() ? null : deliveries.source());
        }
        return reply;
    }

    private static Map<String, Object> check(Tables.CopyCheck copy) {
        Map<String, Object> check = fields("node", copy.node(), "version", copy.version(), "rows", copy.rows());
        check.put("whole", copy.stripes().isAll());
        check.put("matches", copy.matches());
        return check;
    }

    private static Map<String, Object> shape(Table table) {
        return KeyFields.write(table.schema(), fields("version", table.version()));
    }

    private Map<String, Object> settings(Placement placement) {
        EditPolicy policy = placement.policy().or(engine.node().settings().policy());
        Map<String, Object> settings =
                fields("copies", placement.copies(), "overwrite_edits", placement.overwriteEdits());
        settings.put("shards", CopySettings.shardsOf(placement));
        settings.put("on_clash", policy.effectiveOnClash().name().toLowerCase(Locale.ROOT));
        settings.put("settle_hours", plain(policy.effectiveSettleHours()));
        settings.put("merge_hours", plain(policy.effectiveMergeHours()));
        settings.put("allow_shrink", policy.allowsShrink());
        double percent = policy.effectiveMaxRemovedPercent();
        settings.put("max_removed_percent", percent < EditPolicy.ANY_PERCENT ? plain(percent) : null);
        Double changeLimit = policy.changeLimit();
        settings.put("max_changed_percent", changeLimit == null ? null : plain(changeLimit));
        long seconds = policy.effectiveDeletionsExpireIn();
        settings.put("deletions_expire_in", seconds == EditPolicy.NEVER ? null : seconds);
        settings.put("rules", RuleFields.write(policy.effectiveRules()));
        return settings;
    }

    private static BigDecimal plain(double number) {
        return new BigDecimal(BigDecimal.valueOf(number).stripTrailingZeros().toPlainString());
    }

    private static Map<String, Object> layer(Layer layer) {
        FileSet files = layer.files();
        String kind = layer.kind().name().toLowerCase(Locale.ROOT);
        return fields("kind", kind, "files", files.files().size(), "rows", files.rows(), "bytes", files.bytes());
    }
}
