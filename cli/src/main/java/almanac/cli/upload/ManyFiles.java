package almanac.cli.upload;

import static java.util.Objects.requireNonNullElse;

import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import almanac.cli.terminal.Progress;
import almanac.client.Csv;
import almanac.client.RefusedException;
import almanac.client.Table;
import almanac.client.Upload;
import almanac.client.UploadOptions;
import almanac.client.UploadResult;
import almanac.client.WriteOptions;
import almanac.engine.core.Limits;
import almanac.sync.EmptyPart;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Sends several files as one upload. Each is a part just as it is, as a warehouse exports them. */
final class ManyFiles implements InParts {
    private static final Pattern PART = Pattern.compile("\\b[Pp]art (\\d{1,5})\\b");

    private final Table table;
    private final FileOptions options;
    private final @Nullable Integer parallel;
    private final boolean isKeyed;
    private final Progress progress;
    private final Meter meter = new Meter();
    private final CompletableFuture<@Nullable Void> firstEnded = new CompletableFuture<>();

    /** Their streams are closed. */
    private final List<Source> sources = new ArrayList<>();

    private final List<Csv> bodies = new ArrayList<>();
    private final List<Long> sizes = new ArrayList<>();

    /** @param isKeyed whether the parts and the commit have keys, by which the cluster tells a repeat from other files */
    ManyFiles(
            Table table,
            List<Path> files,
            FileOptions options,
            @Nullable Integer parallel,
            boolean isKeyed,
            Progress progress)
            throws IOException {
        this.isKeyed = isKeyed;
        this.table = table;
        this.options = options;
        this.parallel = parallel;
        this.progress = progress;
        for (Path file : files) {
            if (Files.exists(file)
                    ? !Files.isRegularFile(file)
                    : file.toString().equals("-")) {
                throw new Failure(Exit.USAGE, file + " is not a file. A pipe or a device can only be uploaded alone");
            }
            try (Source source = Source.open(file, options.format)) {
                sources.add(source);
                bodies.add(source.labelled(meter.counting(Csv.of(file), 1)));
                sizes.add(Files.size(file));
            }
        }
    }

    /** With each folder's files in its place, by name. Those that start with a dot or an underscore are an export's notes, and NAME.partial-PID is what a killed one left. */
    static List<Path> expand(List<Path> given) throws IOException {
        List<Path> files = new ArrayList<>();
        for (Path path : given) {
            files.addAll(Files.isDirectory(path) ? filesIn(path) : List.of(path));
        }
        if (files.size() > Limits.UPLOAD_PARTS) {
            throw new Failure(
                    Exit.USAGE, "an upload has at most " + Limits.UPLOAD_PARTS + " files. Export larger ones");
        }
        return files;
    }

    /** An export that is still at work adds files, and the table would lack their rows. */
    static void requireSameListing(List<Path> given, List<Path> files) throws IOException {
        if (!expand(given).equals(files)) {
            throw new IOException(
                    "files were added to the folder, or removed, while it was being read. Upload it once it is complete");
        }
    }

    /** What changes with any of the files. */
    String stamp() {
        return sources.stream().map(source -> source.stamp().orElseThrow()).collect(Collectors.joining());
    }

    @Override
    public long fingerprint() throws IOException {
        long[] each = sources.parallelStream()
                .mapToLong(source -> Fingerprints.ofFile(source.path()))
                .toArray();
        requireUnchanged();
        // A folder's only file is the same content as that file by its own name.
        return each.length == 1 ? each[0] : Fingerprints.ofAll(LongStream.of(each));
    }

    @Override
    public boolean isSlowToRead() {
        return sizes.stream().mapToLong(size -> size).sum() > Fingerprints.RANGE_BYTES;
    }

    @Override
    public boolean isCutHere() {
        return false;
    }

    @Override
    public Optional<UploadResult> commitIfSame(Upload upload, Step beforeCommit) {
        return Optional.empty();
    }

    @Override
    public Upload open(String idempotencyKey) {
        UploadOptions given = options.toClient(options.query(), idempotencyKey);
        return options.merge ? table.openMerge(given) : table.openUpload(given);
    }

    @Override
    public int sendParts(Upload upload, IntPredicate needed) throws IOException, InterruptedException {
        double totalBytes = sizes.stream().mapToLong(size -> size).sum();
        progress.show(() -> meter.line(totalBytes));
        Iterator<Integer> numbers =
                Stream.iterate(1, number -> number + 1).limit(bodies.size()).iterator();
        PartSender.send(requireNonNullElse(parallel, upload.partsAtOnce()), () -> {
            if (!numbers.hasNext()) {
                return null;
            }
            int number = numbers.next();
            return () -> send(upload, number, isKeyed || needed.test(number));
        });
        requireUnchanged();
        return bodies.size();
    }

    @Override
    public void startCommit(Upload upload, int parts) {
        upload.startCommit(parts, keyOf(upload, "commit"));
    }

    /** Throws unless the upload, which has ended, was of these very files. */
    void requireToBeThoseOf(Upload upload) throws InterruptedException {
        try {
            startCommit(upload, bodies.size());
            sendParts(upload, _ -> true);
        } catch (RefusedException | IOException thrown) {
            throw Failure.explain(thrown).orElseThrow();
        }
    }

    private WriteOptions keyOf(Upload upload, String step) {
        return isKeyed ? WriteOptions.DEFAULT.idempotencyKey(upload.id() + "-" + step) : WriteOptions.DEFAULT;
    }

    @Override
    public Failure explain(RefusedException refused) {
        return naming(refused, 0);
    }

    private void requireUnchanged() throws IOException {
        for (Source source : sources) {
            source.requireUnchanged();
        }
    }

    private void send(Upload upload, int number, boolean needed) {
        try {
            if (needed) {
                put(upload, number);
            } else {
                meter.skip(sizes.get(number - 1));
            }
        } catch (RefusedException refused) {
            throw naming(refused, number);
        } catch (IOException changed) {
            throw Failure.explain(changed).orElseThrow();
        } finally {
            if (number == 1) {
                firstEnded.complete(null);
            }
        }
    }

    /** The first file gives a new table its key. One that was refused before that was known is sent again. */
    private void put(Upload upload, int number) throws IOException {
        if (isKeyed && number > 1) {
            // That refusal would stay the outcome of its key.
            firstEnded.join();
        }
        sources.get(number - 1).requireUnchanged();
        try {
            upload.putPart(number, bodies.get(number - 1), keyOf(upload, "part-" + number));
        } catch (RefusedException refused) {
            if (isKeyed || !Failure.errorOf(refused).has("needs_part")) {
                throw refused;
            }
            firstEnded.join();
            sources.get(number - 1).requireUnchanged();
            upload.putPart(number, bodies.get(number - 1));
        }
    }

    /** Puts the files' names in place of the parts' numbers. */
    private Failure naming(RefusedException refused, int sending) {
        ObjectNode error = Failure.errorOf(refused);
        int part = error.path("part").asInt(sending);
        String message = PART.matcher(
                        FileOptions.inCommandLineTerms(error.path("message").asString("")))
                .replaceAll(found -> {
                    int number = Integer.parseInt(found.group(1));
                    return Matcher.quoteReplacement(
                            isPart(number) ? sources.get(number - 1).name() : found.group());
                });
        if (isPart(part)) {
            String name = sources.get(part - 1).name();
            error.put("file", name);
            message = message.startsWith(name) ? message : name + ": " + message;
            if (sources.size() > 1 && refused.code().equals("empty_upload")) {
                message +=
                        " Its writer may have died, or only just opened it. If the export is whole, delete this file.";
            }
        }
        return new Failure(Exit.of(refused), error.put("message", message).without("part"));
    }

    private boolean isPart(int number) {
        return number >= 1 && number <= sources.size();
    }

    private static List<Path> filesIn(Path folder) throws IOException {
        if (Files.isDirectory(folder.resolve("_delta_log"))) {
            throw new Failure(
                    Exit.USAGE,
                    folder + " is a Delta table, whose folder also holds the files of deleted rows. Export the table");
        }
        List<Path> files;
        try (Stream<Path> all = Files.list(folder)) {
            files = all.filter(file -> !String.valueOf(file.getFileName()).matches("(?s)[._].*|.*\\.partial-\\d+"))
                    .sorted()
                    .toList();
        }
        for (Path file : files) {
            if (Files.isDirectory(file)) {
                throw new Failure(
                        Exit.USAGE,
                        file + " is a folder inside the folder. The files of a partitioned export lack"
                                + " the columns that are in their folders' names. If these have all columns, name them: "
                                + folder + "/*/*");
            }
        }
        if (files.isEmpty()) {
            throw new Failure(Exit.USAGE, folder + " has no files. Check the job that fills it");
        }
        return withoutEmptyParts(files, folder.resolve("_SUCCESS"));
    }

    /** A file of no bytes stays, to be refused: a copy of the folder may have written the marker, and only opened that file. */
    private static List<Path> withoutEmptyParts(List<Path> files, Path marker) throws IOException {
        if (!Files.isRegularFile(marker)) {
            return files;
        }
        FileTime markedAt = Files.getLastModifiedTime(marker);
        List<Path> others = new ArrayList<>();
        for (Path file : files) {
            boolean isEmpty = Files.isRegularFile(file)
                    && Files.size(file) <= EmptyPart.MOST_BYTES
                    && EmptyPart.is(Files.readAllBytes(file))
                    && Files.getLastModifiedTime(file).compareTo(markedAt) <= 0;
            if (!isEmpty) {
                others.add(file);
            }
        }
        return others.isEmpty() ? files : others;
    }
}
