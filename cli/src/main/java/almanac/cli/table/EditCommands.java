package almanac.cli.table;

import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import almanac.cli.terminal.IdempotencyKey;
import almanac.cli.terminal.TableCommand;
import almanac.client.Table;
import almanac.client.WriteOptions;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The edits of one row. */
public final class EditCommands {
    private EditCommands() {}

    abstract static class RowEdit extends TableCommand {
        @Parameters(index = "1", paramLabel = "KEY", description = "The row's key.")
        String key = "";

        @Option(
                names = "--if-match",
                paramLabel = "ETAG",
                description = "Only if the row has not changed since `get` showed this ETag.")
        @Nullable
        String etag;

        @Mixin
        IdempotencyKey idempotencyKey = new IdempotencyKey();

        WriteOptions options() {
            if (etag == null) {
                return idempotencyKey.options();
            }
            // A shell takes the quotes off an ETag that was pasted as it was shown.
            return idempotencyKey.options().ifMatch(etag.contains("\"") || etag.equals("*") ? etag : '"' + etag + '"');
        }
    }

    @Command(
            name = "put",
            description = {"Set a whole row.", "Columns that are left out become empty."},
            footer = {
                "  almanac put acme/prices sku-1 price=9.50 'name=Blue mug'",
                "  almanac put acme/prices sku-2 price=4.00 --if-absent"
            })
    public static final class Put extends RowEdit {
        @Parameters(index = "2..*", paramLabel = "COLUMN=VALUE", description = "The row's cells.")
        List<String> cells = List.of();

        @Option(names = "--if-absent", description = "Only if there is no such row yet.")
        boolean ifAbsent;

        @Mixin
        Expiry expiry = new Expiry();

        @Override
        protected Exit run(Table table) {
            return saved(
                    "Saved",
                    table.put(
                            key, row(cells), expiry.applyTo(ifAbsent ? options().ifAbsent() : options())));
        }
    }

    @Command(
            name = "patch",
            description = "Set some columns of a row, and keep the others.",
            footer = "  almanac patch acme/prices sku-1 price=8.75")
    public static final class Patch extends RowEdit {
        @Parameters(index = "2..*", arity = "1..*", paramLabel = "COLUMN=VALUE", description = "The cells to set.")
        List<String> cells = List.of();

        @Override
        protected Exit run(Table table) {
            return saved("Saved", table.patch(key, row(cells), options()));
        }
    }

    @Command(
            name = "delete",
            description = {"Remove a row.", "Succeeds even if there is none, and then holds against a running upload."},
            footer = "  almanac delete acme/prices sku-1")
    public static final class Delete extends RowEdit {
        @Mixin
        Expiry expiry = new Expiry();

        @Override
        protected Exit run(Table table) {
            return saved("Deleted", table.delete(key, expiry.applyTo(options())));
        }
    }

    private static Map<String, String> row(List<String> cells) {
        Map<String, String> row = new LinkedHashMap<>();
        for (String cell : cells) {
            String[] columnAndValue = cell.split("=", 2);
            if (columnAndValue.length < 2) {
                throw new Failure(Exit.USAGE, "'" + cell + "' is not a cell. Write it as COLUMN=VALUE");
            }
            if (row.put(columnAndValue[0], columnAndValue[1]) != null) {
                throw new Failure(Exit.USAGE, "the column '" + columnAndValue[0] + "' is given twice");
            }
        }
        return row;
    }
}
