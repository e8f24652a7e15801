package almanac.cli.upload;

import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Listing;
import almanac.cli.terminal.TableCommand;
import almanac.cli.terminal.Text;
import almanac.client.JsonTree;
import almanac.client.Table;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** An upload that was opened earlier. */
@Command(
        name = "uploads",
        description = "Look into an upload, or abort it.",
        subcommands = {UploadsCommands.Show.class, UploadsCommands.Edits.class, UploadsCommands.Abort.class},
        footer = "  almanac uploads edits acme/prices UPLOAD")
public final class UploadsCommands {
    abstract static class OneUpload extends TableCommand {
        @Parameters(index = "1", paramLabel = "UPLOAD", description = "The upload's id.")
        String id = "";
    }

    @Command(name = "show", description = "Show an upload's state, and its result or error.")
    static final class Show extends OneUpload {
        @Override
        protected Exit run(Table table) {
            JsonTree status = table.upload(id).status().json();
            output.result(status, () -> Text.outline(status));
            return Exit.OK;
        }
    }

    @Command(name = "edits", description = "List the edits that an upload rebased, kept, overwrote or settled.")
    static final class Edits extends OneUpload {
        @Mixin
        Listing listing = new Listing();

        @Override
        protected Exit run(Table table) {
            return listing.print(output, "edits", table.upload(id)::edits);
        }
    }

    @Command(name = "abort", description = "Abort an upload that has not been committed.")
    static final class Abort extends OneUpload {
        @Override
        protected Exit run(Table table) {
            output.result(table.upload(id).abort(), () -> "Aborted upload " + id + ".");
            return Exit.OK;
        }
    }
}
