package almanac.cli.table;

import almanac.cli.terminal.Exit;
import almanac.cli.terminal.IdempotencyKey;
import almanac.cli.terminal.Listing;
import almanac.cli.terminal.TableCommand;
import almanac.cli.upload.BaseOptions;
import almanac.client.Table;
import almanac.client.UploadOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Reading a table's past, and going back to it. */
public final class HistoryCommands {
    private HistoryCommands() {}

    @Command(
            name = "history",
            description = "List a table's commits, newest first.",
            footer = "  almanac history acme/prices --limit 10")
    public static final class History extends TableCommand {
        @Mixin
        Listing listing = new Listing();

        @Override
        protected Exit run(Table table) {
            return listing.print(output, "commits", table::history);
        }
    }

    @Command(
            name = "changes",
            description = "List the row changes after a version, oldest first.",
            footer = "  almanac changes acme/prices --after 455")
    public static final class Changes extends TableCommand {
        @Option(names = "--after", required = true, paramLabel = "VERSION", description = "The version to start after.")
        long after;

        @Mixin
        Listing listing = new Listing();

        @Override
        protected Exit run(Table table) {
            return listing.print(output, "changes", paging -> table.changes(after, paging));
        }
    }

    @Command(
            name = "restore",
            description = {"Bring back an earlier version, as a new one.", "Works on a dropped table too."},
            footer = "  almanac restore acme/prices 455")
    public static final class Restore extends TableCommand {
        @Parameters(index = "1", paramLabel = "VERSION", description = "The version to bring back.")
        long version;

        @Mixin
        BaseOptions base = new BaseOptions();

        @Mixin
        IdempotencyKey idempotencyKey = new IdempotencyKey();

        @Override
        protected Exit run(Table table) {
            UploadOptions options = BaseOptions.toClient(base.query(), idempotencyKey.value());
            return saved("Restored version " + version, table.restore(version, options));
        }
    }

    @Command(
            name = "undo",
            description = {"Take an upload back.", "What it overwrote returns, and edits made during and after it stay."
            },
            footer = {"  almanac history acme/prices", "  almanac undo acme/prices UPLOAD"})
    public static final class Undo extends TableCommand {
        @Parameters(index = "1", paramLabel = "UPLOAD", description = "The upload's id, which `history` shows.")
        String upload = "";

        @Mixin
        IdempotencyKey idempotencyKey = new IdempotencyKey();

        @Override
        protected Exit run(Table table) {
            return saved("Undid upload " + upload, table.upload(upload).undo(idempotencyKey.options()));
        }
    }
}
