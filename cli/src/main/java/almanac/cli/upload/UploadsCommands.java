package almanac.cli.upload;

import almanac.cli.terminal.Exit;
import almanac.cli.terminal.IdempotencyKey;
import almanac.cli.terminal.Listing;
import almanac.cli.terminal.TableCommand;
import almanac.cli.terminal.Text;
import almanac.client.JsonTree;
import almanac.client.Problem;
import almanac.client.Table;
import almanac.client.UploadResult;
import almanac.client.UploadSummary;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** An upload that was opened earlier. */
@Command(
        name = "uploads",
        description = "List a table's uploads, look into one, or approve or abort it.",
        subcommands = {
            UploadsCommands.ListUploads.class,
            UploadsCommands.Show.class,
            UploadsCommands.Edits.class,
            UploadsCommands.Approve.class,
            UploadsCommands.Abort.class
        },
        footer = "  almanac uploads edits acme/prices UPLOAD")
public final class UploadsCommands {
    abstract static class OneUpload extends TableCommand {
        @Parameters(index = "1", paramLabel = "UPLOAD", description = "The upload's id.")
        String id = "";
    }

    @Command(name = "list", description = "List the open uploads and the last 20 of the past day, refused ones too.")
    static final class ListUploads extends TableCommand {
        @Override
        protected Exit run(Table table) {
            List<UploadSummary> uploads = table.uploads();
            output.result(
                    Map.of("uploads", uploads.stream().map(UploadSummary::json).toList()),
                    () -> uploads.isEmpty() ? "No uploads." : describe(uploads));
            return Exit.OK;
        }

        private static String describe(List<UploadSummary> uploads) {
            List<List<String>> lines = new ArrayList<>();
            lines.add(List.of("upload", "action", "state", "time", "by", "outcome"));
            for (UploadSummary upload : uploads) {
                String outcome = upload.result()
                        .map(result -> "version " + result.version())
                        .or(() -> upload.error().map(Problem::message))
                        .orElse("");
                lines.add(List.of(
                        upload.id(),
                        upload.action().orElse(""),
                        upload.state(),
                        upload.time().map(Instant::toString).orElse(""),
                        upload.tokenName(),
                        outcome));
            }
            return Text.table(lines);
        }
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

    @Command(
            name = "edits",
            description = "List the edited and merged rows that an upload met, and what it did with each.")
    static final class Edits extends OneUpload {
        @Mixin
        Listing listing = new Listing();

        @Override
        protected Exit run(Table table) {
            return listing.print(output, "edits", table.upload(id)::edits);
        }
    }

    @Command(name = "approve", description = "Commit an upload that is in review.")
    static final class Approve extends OneUpload {
        @Mixin
        IdempotencyKey idempotencyKey = new IdempotencyKey();

        @Override
        protected Exit run(Table table) {
            long startNanos = System.nanoTime();
            UploadResult result = table.upload(id).approve(idempotencyKey.options());
            output.result(result.json(), () -> Summary.of(table.name(), result, System.nanoTime() - startNanos));
            return Exit.OK;
        }
    }

    @Command(
            name = "abort",
            aliases = "reject",
            description = "Abort an upload that has not been committed, or reject one in review.")
    static final class Abort extends OneUpload {
        @Override
        protected Exit run(Table table) {
            output.result(table.upload(id).abort(), () -> "Aborted upload " + id + ".");
            return Exit.OK;
        }
    }
}
