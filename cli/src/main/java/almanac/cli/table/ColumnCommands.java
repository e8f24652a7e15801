package almanac.cli.table;

import almanac.cli.terminal.Exit;
import almanac.cli.terminal.IdempotencyKey;
import almanac.cli.terminal.TableCommand;
import almanac.client.ColumnChange;
import almanac.client.Commit;
import almanac.client.Table;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Changing a table's columns without a file. */
final class ColumnCommands {
    private ColumnCommands() {}

    abstract static class Change extends TableCommand {
        @Mixin
        IdempotencyKey idempotencyKey = new IdempotencyKey();

        final Exit commit(Table table, String what, ColumnChange change) {
            Commit commit = table.changeColumns(change, idempotencyKey.options());
            output.result(
                    commit.json(),
                    () -> what + " at version " + commit.version() + "."
                            + commit.upload()
                                    .map(id -> " To take it back: almanac undo " + table.name() + " " + id)
                                    .orElse(""));
            return Exit.OK;
        }
    }

    @Command(
            name = "add-columns",
            description = {"Add empty columns.", "Files that are uploaded later must have them."},
            footer = "  almanac table add-columns acme/prices owner")
    static final class Add extends Change {
        @Parameters(index = "1..*", arity = "1..*", paramLabel = "COLUMN", description = "The new columns.")
        List<String> columns = List.of();

        @Override
        protected Exit run(Table table) {
            return commit(table, "Added", new ColumnChange(columns, List.of(), Map.of()));
        }
    }

    @Command(
            name = "remove-columns",
            description = {"Remove columns.", "`undo` or `restore` brings them back, and `table purge` erases them."},
            footer = "  almanac table remove-columns acme/prices owner")
    static final class Remove extends Change {
        @Parameters(index = "1..*", arity = "1..*", paramLabel = "COLUMN", description = "The columns to remove.")
        List<String> columns = List.of();

        @Override
        protected Exit run(Table table) {
            return commit(table, "Removed", new ColumnChange(List.of(), columns, Map.of()));
        }
    }

    @Command(
            name = "rename-column",
            description = {"Rename a column.", "It keeps its edits and its rule."},
            footer = "  almanac table rename-column acme/prices price net_price")
    static final class Rename extends Change {
        @Parameters(index = "1", paramLabel = "OLD", description = "The column's name.")
        String from = "";

        @Parameters(index = "2", paramLabel = "NEW", description = "Its new name.")
        String to = "";

        @Override
        protected Exit run(Table table) {
            return commit(table, "Renamed", ColumnChange.NONE.rename(from, to));
        }
    }
}
