package almanac.cli.table;

import static java.util.Objects.requireNonNullElse;

import almanac.cli.terminal.AbandonHistory;
import almanac.cli.terminal.ClientCommand;
import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import almanac.cli.terminal.IdempotencyKey;
import almanac.cli.terminal.KeyOptions;
import almanac.cli.terminal.Listing;
import almanac.cli.terminal.TableCommand;
import almanac.cli.terminal.Text;
import almanac.cli.terminal.Trees;
import almanac.client.Almanac;
import almanac.client.Commit;
import almanac.client.JsonTree;
import almanac.client.Match;
import almanac.client.OnClash;
import almanac.client.Table;
import almanac.client.WriteOptions;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Whole tables: listing, making, setting and dropping them. */
@Command(
        name = "table",
        description = "Make, set up, drop or purge a table.",
        subcommands = {
            TableCommands.Create.class,
            TableCommands.Configure.class,
            ColumnCommands.Add.class,
            ColumnCommands.Remove.class,
            ColumnCommands.Rename.class,
            TableCommands.Drop.class,
            TableCommands.Purge.class
        },
        footer = {"  almanac table create acme/prices sku name price", "  almanac table set acme/prices --copies 5"})
public final class TableCommands {
    @Command(name = "tables", description = "List a tenant's tables.", footer = "  almanac tables acme")
    public static final class ListTables extends ClientCommand {
        @Parameters(paramLabel = "TENANT", description = "The tenant.")
        String tenant = "";

        @Option(names = "--dropped", description = "List the dropped tables instead.")
        boolean dropped;

        @Mixin
        Listing listing = new Listing();

        @Override
        protected Exit run(Almanac almanac) {
            return listing.print(
                    output,
                    "tables",
                    paging -> dropped ? almanac.droppedTables(tenant, paging) : almanac.tables(tenant, paging));
        }
    }

    @Command(
            name = "create",
            description = {"Make an empty table.", "An upload makes its table by itself."},
            footer = "  almanac table create acme/prices sku name price")
    static final class Create extends TableCommand {
        @Parameters(index = "1..*", arity = "1..*", paramLabel = "COLUMN", description = "The columns.")
        List<String> columns = List.of();

        @Mixin
        KeyOptions key = new KeyOptions();

        @Mixin
        IdempotencyKey idempotencyKey = new IdempotencyKey();

        @Mixin
        AbandonHistory abandonHistory = new AbandonHistory();

        @Override
        protected Exit run(Table table) {
            List<String> keyColumns = key.columns.isEmpty() ? List.of(columns.getFirst()) : key.columns;
            var made = table.create(
                    keyColumns,
                    requireNonNullElse(key.match, Match.EXACT),
                    columns,
                    idempotencyKey.options().abandonHistory(abandonHistory.isGiven));
            return saved(table.name() + " is ready", made);
        }
    }

    @Command(
            name = "set",
            description = "Change a table's settings.",
            footer = "  almanac table set acme/prices --copies 5")
    static final class Configure extends TableCommand {
        @Option(names = "--copies", paramLabel = "N", description = "How many serving nodes hold each row.")
        @Nullable
        Integer copies;

        @Option(
                names = "--shards",
                paramLabel = "N|auto",
                description = "Into how many shards the next file is split: a power of two up to 256. At first auto.")
        @Nullable
        String shards;

        @Option(
                names = "--overwrite-edits",
                arity = "1",
                paramLabel = "true|false",
                description = "Whether uploads replace earlier edits by default.")
        @Nullable
        Boolean overwriteEdits;

        @Option(
                names = "--on-clash",
                paramLabel = "edit|file|refuse",
                description = "Who wins by default where a file has a new value for an edited place.")
        @Nullable
        OnClash onClash;

        @Option(
                names = "--settle-hours",
                paramLabel = "HOURS",
                description = "For how long files must agree with an edit before it ends. At first 12.")
        @Nullable
        BigDecimal settleHours;

        @Option(
                names = "--merge-hours",
                paramLabel = "HOURS",
                description = "For how long merged rows stand against whole files. At first 12.")
        @Nullable
        BigDecimal mergeHours;

        @Option(
                names = "--allow-shrink",
                arity = "1",
                paramLabel = "true|false",
                description = "Whether to accept files that have far fewer rows, or look cut, by default.")
        @Nullable
        Boolean allowShrink;

        @Option(
                names = "--max-removed-percent",
                paramLabel = "N",
                description = "Refuse a file that would take out more than this share of the keys. 100 ends that.")
        @Nullable
        BigDecimal maxRemovedPercent;

        @Option(
                names = "--max-changed-percent",
                paramLabel = "N|none",
                description =
                        "Refuse a replace that would add, change and remove more than this share of the rows, unless it is reviewed.")
        @Nullable
        String maxChangedPercent;

        @Option(
                names = "--rules",
                paramLabel = "JSON",
                description =
                        "Replace the rules for columns, as in '{\"price\": {\"type\": \"number\"}}'. '{}' ends them.")
        @Nullable
        String rules;

        @Option(
                names = "--deletions-expire-in",
                paramLabel = "SECONDS|never",
                description = "For how long to hold the deletion of a key that the last file lacks. At first never.")
        @Nullable
        String deletionsExpireIn;

        @Option(
                names = "--if-match",
                paramLabel = "TAG",
                description =
                        "Only if the settings have not changed since `almanac status TABLE` showed this settings_tag.")
        @Nullable
        String tag;

        @Override
        protected Exit run(Table table) {
            Map<String, Object> given = new HashMap<>();
            Optional.ofNullable(copies).ifPresent(value -> given.put("copies", value));
            Optional.ofNullable(shards).ifPresent(value -> given.put("shards", value));
            Optional.ofNullable(overwriteEdits).ifPresent(value -> given.put("overwrite_edits", value));
            Optional.ofNullable(onClash).ifPresent(value -> given.put("on_clash", value.toString()));
            Optional.ofNullable(settleHours).ifPresent(value -> given.put("settle_hours", value));
            Optional.ofNullable(mergeHours).ifPresent(value -> given.put("merge_hours", value));
            Optional.ofNullable(allowShrink).ifPresent(value -> given.put("allow_shrink", value));
            Optional.ofNullable(maxRemovedPercent).ifPresent(value -> given.put("max_removed_percent", value));
            Optional.ofNullable(maxChangedPercent)
                    .ifPresent(value -> given.put("max_changed_percent", value.equals("none") ? null : value));
            Optional.ofNullable(rules).ifPresent(value -> given.put("rules", Trees.plain("--rules", value)));
            Optional.ofNullable(deletionsExpireIn).ifPresent(value -> given.put("deletions_expire_in", value));
            if (given.isEmpty()) {
                throw new Failure(Exit.USAGE, "nothing to set. See: almanac table set --help");
            }
            JsonTree settings =
                    table.configure(given, tag == null ? WriteOptions.DEFAULT : WriteOptions.DEFAULT.ifMatch(tag));
            output.result(settings, () -> Text.outline(settings));
            return Exit.OK;
        }
    }

    @Command(
            name = "drop",
            description = {"Drop a table.", "`restore` brings it back for seven days (`undo_seconds`)."},
            footer = "  almanac table drop acme/prices")
    static final class Drop extends TableCommand {
        @Mixin
        IdempotencyKey idempotencyKey = new IdempotencyKey();

        @Mixin
        AbandonHistory abandonHistory = new AbandonHistory();

        @Override
        protected Exit run(Table table) {
            return saved(
                    "Dropped " + table.name(),
                    table.drop(idempotencyKey.options().abandonHistory(abandonHistory.isGiven)));
        }
    }

    @Command(
            name = "purge",
            description = {
                "Erase a table's deleted rows and its history, or all that is left of a dropped one.",
                "Nothing brings them back but a backup. Their bytes leave every node within an hour."
            },
            footer = "  almanac table purge acme/prices --yes")
    static final class Purge extends TableCommand {
        @Option(names = "--yes", required = true, description = "Confirm that the history may go.")
        boolean confirmed;

        @Mixin
        IdempotencyKey idempotencyKey = new IdempotencyKey();

        @Override
        protected Exit run(Table table) {
            Commit purged = table.purge(idempotencyKey.options());
            long oldest = purged.json().required("oldest_version").asLong();
            String later = oldest > purged.version()
                    ? " It was edited meanwhile: to erase rows that were deleted after version " + purged.version()
                            + ", purge it again."
                    : "";
            output.result(
                    purged.json(),
                    () -> "Purged " + table.name() + ". Its history begins at version " + oldest + "." + later);
            return Exit.OK;
        }
    }
}
