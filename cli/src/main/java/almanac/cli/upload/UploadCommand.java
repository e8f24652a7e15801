package almanac.cli.upload;

import static almanac.cli.terminal.Text.count;

import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import almanac.cli.terminal.IdempotencyKey;
import almanac.cli.terminal.Progress;
import almanac.cli.terminal.TableCommand;
import almanac.cli.terminal.Text;
import almanac.client.AlmanacClientException;
import almanac.client.OutcomeUnknownException;
import almanac.client.RefusedException;
import almanac.client.Table;
import almanac.client.UnavailableException;
import almanac.client.Upload;
import almanac.client.UploadResult;
import almanac.client.UploadStatus;
import almanac.engine.core.FileFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(
        name = "upload",
        description = {
            "Replace a table's rows with those of some files, or merge the files into them.",
            "Makes the table if there is none. Edits made meanwhile stay. A large file goes in parallel parts;"
                    + " if that is interrupted, the same command carries on where it was."
        },
        footer = {
            "  almanac upload acme/prices prices.csv",
            "  almanac upload acme/prices prices.csv.gz --dry-run",
            "  almanac upload acme/prices export/           # every file in it, as one upload",
            "  almanac upload acme/networks networks.parquet --match cidr",
            "  almanac upload acme/prices changes.csv --merge --delete-column deleted",
            "  almanac upload acme/prices prices.v455.csv --as-edits --base 455"
        })
public final class UploadCommand extends TableCommand {
    private static final String SAME_COMMAND = "Run the same command again: it carries on from here.";
    private static final String NOT_COMMITTED = "Nothing was committed. Upload it again.";

    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "FILE",
            description =
                    "CSV, Parquet or JSON Lines: plain, gzip or zstd. Several, or a folder, are one upload. - is standard input.")
    List<Path> paths = List.of();

    @Mixin
    FileOptions options = new FileOptions();

    @Mixin
    IdempotencyKey idempotencyKey = new IdempotencyKey();

    @Option(names = "--part-size", paramLabel = "MIB", description = "The size of a part. Default: ${DEFAULT-VALUE}.")
    int partMegabytes = 32;

    @Option(names = "--parallel", paramLabel = "N", description = "Parts in flight at once. Default: ${DEFAULT-VALUE}.")
    int parallel = 8;

    @Option(names = "--restart", description = "Begin afresh, rather than resume an interrupted upload.")
    boolean restart;

    @Option(
            names = {"-q", "--quiet"},
            description = "Show no progress.")
    boolean quiet;

    @Override
    protected Exit run(Table table) throws IOException, InterruptedException {
        long roomMegabytes = Math.min(Runtime.getRuntime().maxMemory() >> 21, Integer.MAX_VALUE >> 20);
        if (parallel < 1 || partMegabytes < 1 || (parallel + 1L) * partMegabytes > roomMegabytes) {
            throw new Failure(
                    Exit.USAGE,
                    "--parallel and --part-size must be at least 1, and the parts in flight must fit in "
                            + roomMegabytes + " MiB");
        }
        List<Path> files = ManyFiles.expand(paths);
        if (files.size() > 1) {
            long startNanos = System.nanoTime();
            return report(table, upload(table, files), startNanos);
        }
        try (Source source = Source.open(files.getFirst(), options.format)) {
            offerEdits(table, source);
            long startNanos = System.nanoTime();
            return report(table, upload(table, source), startNanos);
        }
    }

    private Exit report(Table table, UploadResult result, long startNanos) {
        output.result(result.json(), () -> describe(table, result, System.nanoTime() - startNanos));
        return Exit.OK;
    }

    private UploadResult upload(Table table, List<Path> files) throws IOException, InterruptedException {
        if (idempotencyKey.given().isPresent()) {
            throw new Failure(
                    Exit.USAGE,
                    "--idempotency-key is for a single file. With several, leave it out: the same command"
                            + " carries on an interrupted upload by itself");
        }
        try (Progress progress = new Progress(quiet, () -> "Reading " + count(files.size(), "file"))) {
            ManyFiles many = new ManyFiles(table, files, options, parallel, progress);
            return fromFile(table, many, bookmarkOf(table, many.identity()), /* comparable= */ null);
        }
    }

    private Bookmark bookmarkOf(Table table, Object files) throws IOException {
        List<Object> request = List.of(
                connection.nodes(),
                table.name(),
                files,
                options.query(),
                options.key.columns,
                String.valueOf(options.format),
                options.renames,
                options.merge,
                partMegabytes);
        return Bookmark.of(request.toString());
    }

    private UploadResult upload(Table table, Source source) throws IOException, InterruptedException {
        Transfer.Pace pace = new Transfer.Pace(partMegabytes << 20, parallel);
        try (Progress progress = new Progress(quiet, () -> "Waiting for " + source.name())) {
            Transfer transfer = new Transfer(table, source, options, pace, progress);
            // Only for a single request can the cluster tell whether a key comes back with the same content.
            boolean whole = idempotencyKey.given().isPresent() || source.namedFormat() != FileFormat.CSV;
            Optional<String> identity = source.identity();
            if (identity.isEmpty()) {
                return fromPipe(table, source, transfer, whole);
            }
            if (whole || source.sizeBytes() <= pace.partBytes() || source.format() != FileFormat.CSV) {
                return inOneRequest(table, transfer);
            }
            boolean compares = !options.merge && !options.asEdits;
            return fromFile(table, transfer, bookmarkOf(table, identity.get()), compares ? transfer : null);
        } catch (Failure | AlmanacClientException thrown) {
            throw naming(source, Failure.explain(thrown).orElseThrow());
        }
    }

    /** A key that the user gave may have been used before, and then gets that run's outcome. */
    private UploadResult inOneRequest(Table table, Transfer transfer) throws IOException {
        UploadResult result = transfer.inOneRequest(idempotencyKey.value());
        try {
            if (idempotencyKey.given().isPresent()
                    && !options.dryRun
                    && LaterUploads.haveReplaced(table, result.version())) {
                output.remark("This key committed the file as version " + result.version() + ", but the table was"
                        + " replaced or dropped since. To load the file again, use a new --idempotency-key.");
            }
        } catch (AlmanacClientException e) {
            output.remark("The upload is saved, but it is unknown whether another has replaced it: " + e.getMessage());
        }
        return result;
    }

    /** The bookmark is saved before the base is fixed, and stays until there is an outcome. */
    private UploadResult fromFile(Table table, InParts transfer, Bookmark bookmark, @Nullable Transfer comparable)
            throws IOException, InterruptedException {
        Optional<String> earlierKey = restart ? Optional.empty() : bookmark.key();
        Exit beforeCommit = earlierKey.isPresent() ? Exit.OUTCOME_UNKNOWN : Exit.UNAVAILABLE;
        Exit ifCutOff = beforeCommit;
        Function<String, Comparison> open = key -> new Comparison(comparable, transfer.open(key), key);
        Comparison comparison = null;
        try {
            comparison = earlierKey.map(open).orElse(null);
            Optional<UploadResult> unsent = comparison == null ? Optional.empty() : comparison.resume();
            if (comparison == null || !stillCounts(table, comparison.upload(), unsent)) {
                comparison = open.apply(remember(bookmark, idempotencyKey.value()));
                ifCutOff = Exit.OUTCOME_UNKNOWN;
                unsent = comparison.begin();
                ifCutOff = beforeCommit;
            }
            if (unsent.isPresent()) {
                output.remark("This is the table's last file again, so it was not sent.");
                bookmark.remove();
                return unsent.get();
            }
            Upload upload = comparison.upload();
            UploadResult result;
            try {
                OptionalInt parts = sendRest(transfer, upload);
                ifCutOff = Exit.OUTCOME_UNKNOWN;
                result = parts.isPresent() ? transfer.commit(upload, parts.getAsInt()) : transfer.await(upload);
            } catch (Failure | RefusedException refused) {
                // Another run may have committed the file by its digest meanwhile.
                ifCutOff = Exit.OUTCOME_UNKNOWN;
                result = comparison.resume().orElseThrow(() -> refused);
            }
            bookmark.remove();
            return result;
        } catch (OutcomeUnknownException | UnavailableException cutOff) {
            Failure failure = cutOff(ifCutOff, cutOff, SAME_COMMAND);
            if (comparison == null && failure.exit() == Exit.REFUSED) {
                bookmark.remove();
            }
            throw failure;
        } catch (Failure | AlmanacClientException refused) {
            // The refusal of a token says nothing of an upload that was begun with it.
            if (Failure.explain(refused).orElseThrow().exit() != Exit.DENIED) {
                bookmark.remove();
            }
            throw refused;
        }
    }

    /** Returns how many parts there are, unless the upload is closed already. */
    private OptionalInt sendRest(InParts transfer, Upload upload) throws IOException, InterruptedException {
        UploadStatus status = upload.status();
        if (!status.state().equals("open")) {
            output.remark("An interrupted run had sent the whole file, as upload " + upload.id() + ". Its outcome:");
            return OptionalInt.empty();
        }
        if (!status.parts().isEmpty()) {
            output.remark("Resuming upload " + upload.id() + ", which has "
                    + count(status.parts().size(), "part") + ".");
        }
        return sendUnlessClosed(transfer, upload, Set.copyOf(status.parts()));
    }

    /** An interrupted run's outcome stands for this run's only while it says what the table holds. */
    private boolean stillCounts(Table table, Upload earlier, Optional<UploadResult> unsent) {
        UploadStatus status = earlier.status();
        Optional<UploadResult> result = unsent.or(status::result);
        if (result.isEmpty()) {
            return !status.state().equals("aborted");
        }
        if (options.dryRun) {
            return false;
        }
        boolean latest = !LaterUploads.haveReplaced(table, result.get().version());
        if (!latest) {
            output.remark("An interrupted run had committed this file as version "
                    + result.get().version() + ", but the table was replaced or dropped since. Uploading it again.");
        }
        return latest;
    }

    private String remember(Bookmark bookmark, String key) {
        try {
            bookmark.save(key);
        } catch (IOException e) {
            output.remark(
                    "This upload won't be able to resume: can't write " + bookmark.file() + ". Set XDG_STATE_HOME.");
        }
        return key;
    }

    /** Even its first bytes may be long in coming, so the base is fixed for each way in which it may then go. */
    private UploadResult fromPipe(Table table, Source source, Transfer transfer, boolean whole)
            throws IOException, InterruptedException {
        Upload upload;
        try {
            if (whole || options.format == null) {
                transfer.fixBase(idempotencyKey.value());
            }
            upload = whole ? null : transfer.open(UUID.randomUUID().toString());
        } catch (OutcomeUnknownException cutOff) {
            throw idempotencyKey.given().isPresent() ? cutOff : cutOff(Exit.UNAVAILABLE, cutOff, NOT_COMMITTED);
        }
        if (upload != null && source.format() == FileFormat.CSV) {
            return pipeInParts(table, transfer, upload);
        }
        Optional.ofNullable(upload).ifPresent(InParts::discard);
        return inOneRequest(table, transfer);
    }

    private UploadResult pipeInParts(Table table, Transfer transfer, Upload upload)
            throws IOException, InterruptedException {
        int parts;
        try {
            parts = sendOrAbort(transfer, upload, Set.of());
        } catch (OutcomeUnknownException | UnavailableException cutOff) {
            throw cutOff(Exit.UNAVAILABLE, cutOff, NOT_COMMITTED);
        }
        try {
            return transfer.commit(upload, parts);
        } catch (OutcomeUnknownException | UnavailableException cutOff) {
            throw cutOff(
                    Exit.OUTCOME_UNKNOWN,
                    cutOff,
                    "The upload may still commit. See: almanac uploads show " + table.name() + " " + upload.id());
        }
    }

    /** Another run of the same command has the same bookmark. If that one has closed the upload, its outcome is this one's. */
    private OptionalInt sendUnlessClosed(InParts transfer, Upload upload, Set<Integer> durable)
            throws IOException, InterruptedException {
        try {
            return OptionalInt.of(sendOrAbort(transfer, upload, durable));
        } catch (Failure failure) {
            if (!saysClosed(failure)) {
                throw failure;
            }
            return OptionalInt.empty();
        }
    }

    private static boolean saysClosed(Failure failure) {
        return failure.error().path("code").asString("").equals("upload_closed");
    }

    /** A flawed file can never be committed, so its parts need not wait a day for their space to be freed. */
    private int sendOrAbort(InParts transfer, Upload upload, Set<Integer> durable)
            throws IOException, InterruptedException {
        try {
            return transfer.sendParts(upload, part -> !durable.contains(part));
        } catch (Failure flaw) {
            if (!saysClosed(flaw)) {
                InParts.discard(upload);
            }
            throw flaw;
        }
    }

    private void offerEdits(Table table, Source source) throws IOException {
        if (options.base.version == null && !options.merge && !Boolean.TRUE.equals(options.overwriteEdits)) {
            new ExportOffer(table, connection.nodes(), source, options)
                    .make(output, !quiet)
                    .ifPresent(version -> {
                        options.base.version = version;
                        options.asEdits = true;
                    });
        }
    }

    private String describe(Table table, UploadResult result, long tookNanos) {
        return options.dryRun
                ? "Dry run: nothing was committed.\n" + Text.outline(result.json())
                : Summary.of(table.name(), result, tookNanos);
    }

    private static Failure cutOff(Exit exit, AlmanacClientException cause, String cure) {
        ObjectNode error = Failure.errorOf(cause).put("message", cause.problem().message() + "\n" + cure);
        boolean answered = exit == Exit.UNAVAILABLE && cause.code().equals("storage_full");
        return new Failure(answered ? Exit.REFUSED : exit, error.without("idempotency_key"));
    }

    private static Failure naming(Source source, Failure failure) {
        ObjectNode error = failure.error().deepCopy();
        String message = FileOptions.inCommandLineTerms(String.valueOf(failure.getMessage()));
        if (message.startsWith("Line ") || message.matches("(?s)Row \\d+: .*")) {
            message = source.name() + ", " + Character.toLowerCase(message.charAt(0)) + message.substring(1);
        }
        return new Failure(failure.exit(), error.put("message", message).without("part"));
    }
}
