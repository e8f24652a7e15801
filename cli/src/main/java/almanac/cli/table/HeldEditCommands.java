package almanac.cli.table;

import static almanac.cli.terminal.Text.count;

import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import almanac.cli.terminal.IdempotencyKey;
import almanac.cli.terminal.Listing;
import almanac.cli.terminal.TableCommand;
import almanac.cli.terminal.Text;
import almanac.client.AlmanacClientException;
import almanac.client.Commit;
import almanac.client.Edit;
import almanac.client.HeldEdit;
import almanac.client.Table;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The edits that hold their values against uploads: listing them, and ending them. */
public final class HeldEditCommands {
    private HeldEditCommands() {}

    @Command(
            name = "edits",
            description = "List the edits that stand against uploads, beside the last file's values.",
            footer = {"  almanac edits acme/prices", "  almanac edits acme/prices --clashes"})
    public static final class ListEdits extends TableCommand {
        @Option(names = "--clashes", description = "Only those that were kept against a file's new value.")
        boolean clashes;

        @Mixin
        Listing listing = new Listing();

        @Override
        protected Exit run(Table table) {
            return listing.print(output, "edits", clashes ? table::clashes : table::heldEdits, ListEdits::describe);
        }

        /** A line for each held cell, or one for a row that has none. */
        private static String describe(List<HeldEdit> edits) {
            List<List<String>> lines = new ArrayList<>();
            lines.add(List.of("key", "column", "table", "file", "version", "row clashes", "by", "expires"));
            for (HeldEdit edit : edits) {
                boolean wholeRow = edit.row().isEmpty() || edit.columns().isEmpty();
                for (String column : wholeRow ? List.of("") : edit.columns()) {
                    lines.add(List.of(
                            edit.key(),
                            column,
                            cell(edit.row(), column),
                            cell(edit.fileRow(), column),
                            Long.toString(edit.version()),
                            edit.clash() ? "yes" : "no",
                            edit.actor().or(edit::tokenName).orElse(""),
                            edit.expires().map(Instant::toString).orElse("")));
                }
            }
            return Text.table(lines);
        }

        private static String cell(Optional<Map<String, String>> row, String column) {
            return row.map(cells -> column.isEmpty() ? "(a row)" : cells.getOrDefault(column, ""))
                    .orElse("(no row)");
        }
    }

    @Command(
            name = "clear",
            description = "End the edits of rows, so that they follow the last file again.",
            footer = {"  almanac clear acme/prices sku-1 sku-2", "  almanac clear acme/prices --all"})
    public static final class Clear extends TableCommand {
        @Parameters(index = "1..*", paramLabel = "KEY", description = "The rows' keys.")
        List<String> keys = List.of();

        @Option(names = "--all", description = "Every row that has edits.")
        boolean all;

        @Option(names = "--clashes", description = "Every row that has a clash. All of that row's edits end.")
        boolean clashes;

        @Mixin
        IdempotencyKey idempotencyKey = new IdempotencyKey();

        @Override
        protected Exit run(Table table) {
            if (Stream.of(!keys.isEmpty(), all, clashes).filter(given -> given).count() != 1) {
                throw new Failure(Exit.USAGE, "give keys, or --all, or --clashes");
            }
            if (!keys.isEmpty()) {
                Commit commit = table.edit(keys.stream().map(Edit::clear).toList(), idempotencyKey.options());
                return saved("Cleared. The last file's values apply", commit);
            }
            if (idempotencyKey.given().isPresent()) {
                throw new Failure(
                        Exit.USAGE, "--all and --clashes may take several commits, and so no --idempotency-key");
            }
            return clear(table);
        }

        private Exit clear(Table table) {
            Clearing clearing = new Clearing(table, all ? table::heldEdits : table::clashes);
            try {
                if (all) {
                    clearing.runAcrossUploads();
                } else {
                    clearing.runUntilAnUpload();
                }
            } catch (AlmanacClientException failure) {
                long cleared = clearing.cleared;
                String message = failure.problem().message() + "\nAt least " + count(cleared, "row")
                        + " had been cleared. "
                        + (all ? "Run" : "Look at `almanac edits " + table.name() + " --clashes`, and run")
                        + " the command again for the rest.";
                throw new Failure(
                        cleared > 0 ? Exit.OUTCOME_UNKNOWN : Exit.of(failure),
                        Failure.errorOf(failure)
                                .put("message", message)
                                .put("cleared", cleared)
                                .without("idempotency_key"));
            }
            String left = clearing.left == 0
                    ? ""
                    : " " + count(clearing.left, "row") + (clearing.left == 1 ? " was" : " were")
                            + " edited meanwhile, and left alone.";
            if (clearing.cleared == 0) {
                output.result(Map.of("cleared", 0), () -> "Nothing to clear." + left);
            } else {
                output.result(
                        Map.of("cleared", clearing.cleared, "version", clearing.version),
                        () -> "Cleared the edits of " + count(clearing.cleared, "row") + " at version "
                                + clearing.version + "." + left);
            }
            return Exit.OK;
        }
    }
}
