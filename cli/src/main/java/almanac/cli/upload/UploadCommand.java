package almanac.cli.upload;

import static almanac.cli.terminal.Text.count;
import static java.util.Objects.requireNonNullElse;

import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import almanac.cli.terminal.IdempotencyKey;
import almanac.cli.terminal.Progress;
import almanac.cli.terminal.TableCommand;
import almanac.client.AlmanacClientException;
import almanac.client.ClusterInfo;
import almanac.client.OutcomeUnknownException;
import almanac.client.RefusedException;
import almanac.client.Table;
import almanac.client.TableInfo;
import almanac.client.UploadResult;
import almanac.engine.core.FileFormat;
import almanac.engine.core.Sha256;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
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
                    + " after an interruption or a lost reply, the same command carries on and gets that upload's outcome."
        },
        footer = {
            "  almanac upload acme/prices prices.csv",
            "  almanac upload acme/prices prices.csv.gz --dry-run",
            "  almanac upload acme/prices export/           # every file in it, as one upload",
            "  almanac upload acme/prices --from 'psql --csv -c \"table prices\"'",
            "  almanac upload acme/networks networks.parquet --match cidr",
            "  almanac upload acme/prices changes.csv --merge --delete-column deleted",
            "  almanac upload acme/prices prices.v455.csv --as-edits --base 455"
        })
public final class UploadCommand extends TableCommand {
    static final String SAME_COMMAND = "The upload may be saved or not. Run the same command again, without --restart:"
            + " it carries on from here, and gets that outcome.";

    @Parameters(
            index = "1..*",
            arity = "0..*",
            paramLabel = "FILE",
            description =
                    "CSV, Parquet or JSON Lines: plain, gzip or zstd. Several, or a folder, are one upload. - is standard input.")
    List<Path> paths = List.of();

    @Option(
            names = "--from",
            paramLabel = "COMMAND",
            description = "In place of a file: what this bash command prints. It is committed only if the command,"
                    + " and each one in its pipeline, exits with 0.")
    @Nullable
    String from;

    @Option(
            names = "--whole",
            description =
                    "Trust a pipe to bring the whole file. Its writer may have died, so otherwise a pipe replaces a table that"
                            + " exists only with --expect-rows, and its CSV must end with a line break.")
    boolean whole;

    @Option(
            names = "--as-file",
            description = "Replace the table, though the file looks like its export, changed by hand.")
    boolean asFile;

    @Mixin
    FileOptions options = new FileOptions();

    @Mixin
    FolderOptions folders = new FolderOptions();

    @Mixin
    IdempotencyKey idempotencyKey = new IdempotencyKey();

    @Option(names = "--part-size", paramLabel = "MIB", description = "The size of a part. Default: ${DEFAULT-VALUE}.")
    int partMegabytes = 32;

    @Option(
            names = "--parallel",
            paramLabel = "N",
            description = "Parts in flight at once. Default: 10 for each builder, and of one file at least 24.")
    @Nullable
    Integer parallel;

    @Option(
            names = "--restart",
            description = "Start a new upload, even if an earlier run of this command has no outcome.")
    boolean restart;

    @Option(
            names = {"-q", "--quiet"},
            description = "Show no progress.")
    boolean quiet;

    /** As they were before any offer to save the file as edits. */
    private String typedOptions = "";

    /** With each folder's files in its place. */
    private List<Path> files = List.of();

    private @Nullable String firstKey;

    /** The table's version before any base was fixed under that key, if the cluster has told it. */
    private @Nullable Long firstVersion;

    private boolean hasBookmark;

    /** A run that fails before it has its bookmark can't say that nothing was written, if an earlier one may have. */
    @Override
    public Integer call() throws Exception {
        typedOptions = TypedOptions.of(
                options, paths, partMegabytes, idempotencyKey.given().orElse(""));
        try {
            return super.call();
        } catch (Failure | AlmanacClientException thrown) {
            Failure failure = Failure.explain(thrown).orElseThrow();
            if (hasBookmark || !failure.exit().saysUnwritten() || !mayBeRerun()) {
                throw failure;
            }
            throw new Failure(
                    Exit.OUTCOME_UNKNOWN, failure.error().put("message", failure.getMessage() + "\n" + SAME_COMMAND));
        }
    }

    private boolean mayBeRerun() throws IOException {
        return use() == Bookmark.Use.CARRY_ON
                && UnsettledFile.of(tableName()).read().stream()
                        .anyMatch(earlier ->
                                earlier.content() != null && earlier.command().hasOptions(typedOptions));
    }

    @Override
    protected Exit run(Table table) throws IOException, InterruptedException {
        long roomMegabytes = Transfer.Pace.roomBytes() >> 20;
        int asked = requireNonNullElse(parallel, 1);
        if (asked < 1 || partMegabytes < 1 || (asked + 1L) * partMegabytes > roomMegabytes) {
            throw new Failure(
                    Exit.USAGE,
                    "--parallel and --part-size must be at least 1, and the parts in flight must fit in "
                            + roomMegabytes + " MiB");
        }
        if (paths.isEmpty() == (from == null)) {
            throw new Failure(Exit.USAGE, "give either a FILE or --from COMMAND\nSee: almanac upload --help");
        }
        if (asFile && options.asEdits) {
            throw new Failure(Exit.USAGE, "give either --as-edits or --as-file");
        }
        files = folders.expand(paths);
        if (files.size() > 1) {
            return uploadMany(table);
        }
        try (Source source =
                from == null ? Source.open(files.getFirst(), options.format) : Source.outputOf(from, options.format)) {
            ClusterInfo cluster = cluster();
            offerEdits(table, cluster, source);
            if (source.stamp().isPresent()) {
                Apostrophes.refuse(source, options);
            }
            return upload(table, cluster, source);
        }
    }

    private Exit uploadMany(Table table) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        Bookmark bookmark;
        UploadResult result;
        try (Progress progress = new Progress(quiet, () -> "Reading " + count(files.size(), "file"))) {
            ManyFiles many = eachAsAPart(table, progress);
            many.refuseApostrophes();
            bookmark = bookmark(table, cluster(), many.stamp());
            Delivery delivery = delivery(table, bookmark, progress);
            result = delivery.by(() -> delivery.ofFiles(many));
        }
        return report(table, bookmark, result, startNanos);
    }

    private Exit upload(Table table, ClusterInfo cluster, Source source) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        Bookmark bookmark = bookmark(table, cluster, source.stamp().orElse(null));
        Transfer.Pace pace = new Transfer.Pace(bookmark::partBytes, parallel);
        // Where this program cuts a file depends on its build and options, so a key that is given stands for one
        // request.
        boolean mayGoInParts = idempotencyKey.given().isEmpty() && source.namedFormat() == FileFormat.CSV;
        UploadResult result;
        try (Progress progress = new Progress(quiet, () -> "Reading " + source.name())) {
            Transfer transfer = new Transfer(table, source, options, pace, progress);
            Delivery delivery = delivery(table, bookmark, progress);
            if (source.stamp().isEmpty()) {
                if (isUntrusted(source)) {
                    transfer.demandWholeLines();
                }
                result = delivery.by(() -> delivery.fromPipe(transfer, mayGoInParts, () -> guardPipe(table, source)));
            } else {
                result = delivery.by(() -> delivery.ofFile(transfer, eachAsAPart(table, progress), mayGoInParts));
            }
        } catch (Failure failure) {
            throw naming(source, failure);
        }
        return report(table, bookmark, result, startNanos);
    }

    private ManyFiles eachAsAPart(Table table, Progress progress) throws IOException {
        return new ManyFiles(table, files, options, parallel, use() == Bookmark.Use.GIVEN_KEY, progress);
    }

    private Delivery delivery(Table table, Bookmark bookmark, Progress progress) {
        return new Delivery(
                new LaterWrites(table, options),
                bookmark,
                output,
                progress,
                () -> folders.requireSameListing(paths, files));
    }

    private Bookmark bookmark(Table table, ClusterInfo cluster, @Nullable String stamp) throws IOException {
        Unsettled.Kind kind =
                options.merge ? Unsettled.Kind.MERGE : options.asEdits ? Unsettled.Kind.EDITS : Unsettled.Kind.REPLACE;
        String origin = stamp == null
                ? from
                : paths.stream().map(Path::toAbsolutePath).toList().toString();
        Unsettled.Command command = new Unsettled.Command(
                kind,
                typedOptions,
                stamp,
                origin == null ? null : HexFormat.of().formatHex(Sha256.of(origin)));
        String key = firstKey(table);
        Bookmark bookmark = new Bookmark(
                UnsettledFile.of(table.name()),
                cluster,
                new LaterWrites(table, options),
                command,
                !files.equals(paths),
                key,
                firstVersion,
                use(),
                output);
        bookmark.open();
        hasBookmark = true;
        return bookmark;
    }

    /** The key of this run, unless it turns out to carry on another. */
    private String firstKey(Table table) {
        if (firstKey == null) {
            firstKey = idempotencyKey.given().orElseGet(() -> beforeBookmark(table::newIdempotencyKey));
            if (!options.dryRun && idempotencyKey.given().isEmpty()) {
                firstVersion = new LaterWrites(table, options).presentVersion();
            }
        }
        return firstKey;
    }

    /** The offer reads the file and waits for an answer, and only then is it known which way the file goes. */
    private void fixBases(Table table) {
        String key = firstKey(table);
        for (String each : idempotencyKey.given().isPresent() ? List.of(key) : List.of(key, key + Delivery.OF_PARTS)) {
            var _ = beforeBookmark(() -> table.beginReplace(options.toClient(options.query(), each)));
        }
    }

    /** No file has been sent under the key, so a failure must not advise a retry with it. */
    private static <T> T beforeBookmark(Supplier<T> call) {
        try {
            return call.get();
        } catch (OutcomeUnknownException unanswered) {
            throw new Failure(Exit.UNAVAILABLE, unanswered.problem().message());
        }
    }

    private Bookmark.Use use() {
        if (options.dryRun) {
            return Bookmark.Use.NONE;
        }
        if (idempotencyKey.given().isPresent()) {
            return Bookmark.Use.GIVEN_KEY;
        }
        return restart ? Bookmark.Use.RESTART : Bookmark.Use.CARRY_ON;
    }

    /** A pipe whose writer dies ends just like a whole file, and the rows that it lacks would be removed. */
    private void guardPipe(Table table, Source source) {
        if (!options.merge
                && options.expectRows == null
                && isUntrusted(source)
                && infoOf(table).isPresent()
                && !hasGivenKeyAnOutcome(table)) {
            throw new Failure(
                    Exit.USAGE,
                    "a pipe can't show that its writer got to the end, so part of a file might replace " + table.name()
                            + ".\nRun the writer with --from 'COMMAND', or pass --expect-rows N. To trust the pipe: --whole");
        }
    }

    private boolean isUntrusted(Source source) {
        return source.mayEndUnnoticed() && !whole && !options.dryRun;
    }

    /** Its first run may be the one that made the table. */
    private boolean hasGivenKeyAnOutcome(Table table) {
        return idempotencyKey
                .given()
                .filter(key -> table.hasOutcome(options.toClient(options.query(), key)))
                .isPresent();
    }

    private Exit report(Table table, Bookmark bookmark, UploadResult result, long startNanos) throws IOException {
        long tookNanos = System.nanoTime() - startNanos;
        if (result.isInReview()) {
            output.result(result.json(), () -> Summary.ofReview(table.name(), result));
            bookmark.endUnwritten();
            return Exit.OK;
        }
        requireNoSuccessor(table, bookmark, result.version());
        if (bookmark.mayBeNew()) {
            requireCurrent(table, bookmark, result);
        } else if (bookmark.isRetry()) {
            remarkIfOutdated(table, result.version());
        }
        output.result(result.json(), () -> describe(table, result, tookNanos));
        bookmark.endCommitted();
        return Exit.OK;
    }

    /** After a commit of this user's next file the command would be a new upload, and nobody has been told whether there was one. */
    private static void requireNoSuccessor(Table table, Bookmark bookmark, long version) throws IOException {
        for (Unsettled later : bookmark.possibleSuccessors()) {
            if (mayHaveFollowed(table, later, version)) {
                throw new Failure(
                        Exit.OUTCOME_UNKNOWN,
                        "an earlier run of this command was committed as version " + version + ". Your upload at "
                                + later.begun() + " got no outcome, and may have followed it: see `almanac history`."
                                + "\nTo upload the file again, over whatever came since, add --restart");
            }
        }
    }

    private static boolean mayHaveFollowed(Table table, Unsettled later, long version) {
        try {
            TableInfo info = table.info();
            return later.command().kind() == Unsettled.Kind.REPLACE
                    ? info.keptVersions().stream().anyMatch(before -> before >= version)
                    : info.replacedAt() > version;
        } catch (AlmanacClientException _) {
            return true;
        }
    }

    /** A rerun and a new upload of the same bytes come to the same only while no other upload has followed the first. */
    private void requireCurrent(Table table, Bookmark bookmark, UploadResult result) {
        try {
            if (!new LaterWrites(table, options).follow(bookmark.upload(), Set.of(result.upload()))) {
                return;
            }
        } catch (AlmanacClientException _) {
            // Then one may have.
        }
        throw new Failure(
                Exit.OUTCOME_UNKNOWN,
                "these bytes were committed as version " + result.version()
                        + " for a run that got no outcome, and another upload"
                        + " may have followed: see `almanac history`.\nIf this was that run again, nothing is left to do."
                        + " If it is a new upload, it is not saved: add --restart");
    }

    private static boolean isLastUpload(Table table, long version) {
        return infoOf(table).filter(info -> info.replacedAt() <= version).isPresent();
    }

    private void remarkIfOutdated(Table table, long version) {
        try {
            if (!isLastUpload(table, version)) {
                output.remark("This upload was committed as version " + version + ", and the table was replaced, merged"
                        + " into, restored or dropped since. To load the file again, "
                        + (idempotencyKey.given().isPresent()
                                ? "use a new --idempotency-key."
                                : "run the command once more."));
            }
        } catch (AlmanacClientException e) {
            output.remark("The upload is saved, but it is unknown whether another has replaced it: " + e.getMessage());
        }
    }

    private static Optional<TableInfo> infoOf(Table table) {
        try {
            return Optional.of(table.info());
        } catch (RefusedException refused) {
            if (!refused.code().equals("table_not_found")) {
                throw refused;
            }
            return Optional.empty();
        }
    }

    private void offerEdits(Table table, ClusterInfo cluster, Source source) throws IOException {
        if (options.base.version == null && !options.merge && !Boolean.TRUE.equals(options.overwriteEdits)) {
            new ExportOffer(table, cluster.id(), source, options)
                    .make(output, !quiet, asFile, () -> fixBases(table))
                    .ifPresent(version -> {
                        options.base.version = version;
                        options.asEdits = true;
                    });
        }
    }

    private String describe(Table table, UploadResult result, long tookNanos) {
        return options.dryRun ? Summary.ofDryRun(table.name(), result) : Summary.of(table.name(), result, tookNanos);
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
