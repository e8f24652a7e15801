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
import almanac.client.Uploader;
import almanac.sync.Export;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Sends several files as one upload. Each is a part just as it is, as a warehouse exports them. */
final class ManyFiles implements InParts {
    private final Table table;
    private final FileOptions options;
    private final @Nullable Integer parallel;
    private final boolean isKeyed;
    private final Progress progress;
    private final Meter meter = new Meter();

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

    void refuseApostrophes() throws IOException {
        for (Source source : sources) {
            try (Source again = source.again()) {
                Apostrophes.refuse(again, options);
            }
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
    public int sendParts(Upload upload, List<Integer> saved) throws IOException, InterruptedException {
        double totalBytes = sizes.stream().mapToLong(size -> size).sum();
        progress.show(() -> meter.line(totalBytes));
        Uploader uploader = uploaderOf(upload).resuming(saved);
        try {
            uploader.send(IntStream.range(0, bodies.size()).mapToObj(this::part).toList());
        } catch (RefusedException refused) {
            throw naming(refused, uploader.failedPart());
        }
        requireUnchanged();
        return bodies.size();
    }

    @Override
    public void startCommit(Upload upload, int parts) {
        uploaderOf(upload).startCommit(parts);
    }

    /** Throws unless the upload, which has ended, was of these very files. */
    void requireToBeThoseOf(Upload upload) throws InterruptedException {
        try {
            startCommit(upload, bodies.size());
            sendParts(upload, List.of());
        } catch (RefusedException | IOException thrown) {
            throw Failure.explain(thrown).orElseThrow();
        }
    }

    private Uploader uploaderOf(Upload upload) {
        Uploader uploader = upload.uploader().atOnce(requireNonNullElse(parallel, upload.partsAtOnce()));
        return isKeyed ? uploader.keyed() : uploader;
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

    private Uploader.Part part(int index) {
        return new Uploader.Part() {
            @Override
            public Csv open() throws IOException {
                sources.get(index).requireUnchanged();
                return bodies.get(index);
            }

            @Override
            public void saved(boolean wasSent) {
                meter.skip(wasSent ? 0 : sizes.get(index));
            }
        };
    }

    /** Puts the files' names in place of the parts' numbers. */
    private Failure naming(RefusedException refused, int sending) {
        ObjectNode error = Failure.errorOf(refused);
        int part = error.path("part").asInt(sending);
        String message = Export.naming(
                FileOptions.inCommandLineTerms(error.path("message").asString("")),
                part,
                sources.stream().map(Source::name).toList());
        if (part >= 1 && part <= sources.size()) {
            error.put("file", sources.get(part - 1).name());
            if (sources.size() > 1 && refused.code().equals("empty_upload")) {
                message +=
                        " Its writer may have died, or only just opened it. If the export is whole, delete this file.";
            }
        }
        return new Failure(Exit.of(refused), error.put("message", message).without("part"));
    }
}
