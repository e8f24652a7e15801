package almanac.cli.table;

import static java.util.Objects.requireNonNull;

import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import almanac.cli.terminal.Progress;
import almanac.cli.terminal.TableCommand;
import almanac.cli.terminal.Text;
import almanac.cli.upload.ExportSources;
import almanac.client.AlmanacClientException;
import almanac.client.Export;
import almanac.client.Selection;
import almanac.client.Table;
import almanac.engine.core.FileFormat;
import almanac.server.disk.AccessLists;
import almanac.server.disk.Disk;
import com.github.luben.zstd.ZstdOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "export",
        description = "Write one version of a table as CSV or Parquet.",
        footer = {
            "  almanac export acme/prices > prices.csv",
            "  almanac export acme/prices -o .            # writes prices.v455.csv, which `upload` knows the base of",
            "  almanac export acme/prices --version 400 -o old.csv.gz",
            "  almanac export acme/prices -o prices.parquet",
            "  almanac export acme/hosts --where team:red --columns host,owner",
            "  almanac export acme/hosts --follow -o /etc/vector/hosts.csv"
        })
public final class ExportCommand extends TableCommand {
    /** Not the process's id, which is the same in every container. */
    private static final String DRAFT_SUFFIX = ".partial-" + Integer.toUnsignedString(new SecureRandom().nextInt());

    @Option(names = "--version", paramLabel = "N", description = "The version. Default: the latest.")
    @Nullable
    Long version;

    @Option(
            names = "--upload",
            paramLabel = "UPLOAD",
            description = "In place of a version: the rows as this upload in review would leave them.")
    @Nullable
    String upload;

    @Option(
            names = {"-o", "--output"},
            paramLabel = "PATH",
            description =
                    "A file, or a folder for TABLE.vN.csv. A name that ends in .parquet, .gz or .zst gets what it says. Default: standard output.")
    @Nullable
    Path path;

    @Option(names = "--format", paramLabel = "csv|parquet", description = "Default: by the file's name, else CSV.")
    @Nullable
    FileFormat format;

    @Option(
            names = "--where",
            paramLabel = "COLUMN:VALUE",
            description = "Only rows whose cell is exactly that. May be repeated.")
    List<String> wheres = List.of();

    @Option(names = "--contains", paramLabel = "TEXT", description = "Only rows with that in any cell, in any case.")
    @Nullable
    String contained;

    @Option(names = "--columns", paramLabel = "A,B", description = "Only these columns, in this order.")
    List<String> columns = List.of();

    @Option(
            names = "--follow",
            description = "Keep running, and replace the file in one step whenever the table has changed.")
    boolean follows;

    @Option(
            names = "--every",
            paramLabel = "SECONDS",
            description = "With --follow, the least pause between two exports. Default: 5.")
    long pauseSeconds = 5;

    @Option(
            names = {"-q", "--quiet"},
            description = "Show no progress.")
    boolean quiet;

    @Override
    protected Exit run(Table table) throws IOException, InterruptedException {
        if (upload != null && (follows || version != null)) {
            throw new Failure(Exit.USAGE, "--upload takes neither --version nor --follow");
        }
        if (!follows) {
            export(table);
        } else if (path == null
                || isStandardOutput(path)
                || (Files.exists(path) && !Files.isRegularFile(path))
                || version != null
                || pauseSeconds < 1) {
            throw new Failure(
                    Exit.USAGE, "--follow needs a file's name after -o, no --version, and a pause of 1 s or more");
        } else {
            quiet = true;
            new Following(table, output, Duration.ofSeconds(pauseSeconds)).run(() -> export(table));
        }
        return Exit.OK;
    }

    /** Returns the version. */
    private long export(Table table) throws IOException {
        try (Export export = open(table)) {
            if (!follows && upload == null && wheres.isEmpty() && contained == null && columns.isEmpty()) {
                note(table, export);
            }
            if (path == null || isStandardOutput(path)) {
                // System.out would hide a full disk or a closed pipe.
                quiet = true;
                write(export, new FileOutputStream(FileDescriptor.out));
                return export.version();
            }
            Path file = Files.isDirectory(path) ? path.resolve(export.fileName()) : path;
            if (Files.isDirectory(path) && Files.exists(file)) {
                throw new Failure(
                        Exit.FAILED, file + " exists, and may hold your changes. To replace it, name it with -o");
            }
            long bytes = save(export, file);
            output.result(
                    Map.of("version", export.version(), "file", file.toString(), "bytes", bytes),
                    () -> "Wrote " + (upload == null ? "version " + export.version() : "upload " + upload) + " to "
                            + file + " (" + Text.bytes(bytes) + ").");
            return export.version();
        }
    }

    private static boolean isStandardOutput(Path path) {
        return List.of("-", "/dev/stdout", "/dev/fd/1", "/proc/self/fd/1").contains(path.toString());
    }

    private void note(Table table, Export export) {
        try {
            new ExportSources(cluster().id(), table.name(), export.version()).note();
        } catch (IOException | AlmanacClientException _) {
            // Without the note, an upload still judges the file by its rows.
        }
    }

    private Export open(Table table) {
        String name = fileName().replaceFirst("\\.(gz|gzip|zst|zstd)$", "");
        FileFormat named = name.endsWith(".parquet")
                ? FileFormat.PARQUET
                : name.matches("(?s).*\\.(jsonl|ndjson|json)") ? FileFormat.JSONL : FileFormat.CSV;
        return switch (format == null ? named : format) {
            case CSV ->
                upload == null
                        ? table.export(selection())
                        : table.upload(upload).export(selection());
            case PARQUET ->
                upload == null
                        ? table.exportParquet(selection())
                        : table.upload(upload).exportParquet(selection());
            case JSONL -> throw new Failure(Exit.USAGE, "an export is CSV or Parquet. Name a .csv or .parquet file");
        };
    }

    private Selection selection() {
        Selection selection = Selection.ALL.withColumns(columns);
        for (String where : wheres) {
            if (!where.contains(":")) {
                throw new Failure(Exit.USAGE, "--where takes COLUMN:VALUE");
            }
            selection = selection.where(where);
        }
        selection = contained == null ? selection : selection.containing(contained);
        return version == null ? selection : selection.atVersion(version);
    }

    private String fileName() {
        return path == null || Files.isDirectory(path) ? "" : path.toString().toLowerCase(Locale.ROOT);
    }

    /** Compresses as the file's name says. The stream is ended only if the export was whole. */
    private long write(Export export, OutputStream file) throws IOException {
        long bytes;
        if (fileName().endsWith(".gz") || fileName().endsWith(".gzip")) {
            GZIPOutputStream zipped = new GZIPOutputStream(file, 1 << 16) {
                {
                    def.setLevel(Deflater.BEST_SPEED);
                }
            };
            bytes = copy(export, zipped, quiet);
            zipped.finish();
        } else if (fileName().endsWith(".zst") || fileName().endsWith(".zstd")) {
            ZstdOutputStream zipped =
                    new ZstdOutputStream(file).setChecksum(true).setCloseFrameOnFlush(true);
            bytes = copy(export, zipped, quiet);
            zipped.flush();
        } else {
            bytes = copy(export, file, quiet);
        }
        return bytes;
    }

    /** The file appears only when whole: half of one would upload as a table that lost its other rows. */
    private long save(Export export, Path file) throws IOException {
        boolean isDescriptor = file.toString().matches("/dev/stderr|(/dev|/proc/[^/]+)/fd/\\d+");
        if (isDescriptor || (Files.exists(file) && !Files.isRegularFile(file))) {
            try (OutputStream device = Files.newOutputStream(file, StandardOpenOption.APPEND)) {
                return write(export, device);
            }
        }
        Path target = behindLinks(file);
        // Hidden, so that a folder's upload leaves it out if this process is killed.
        Path draft = target.resolveSibling("." + target.getFileName() + DRAFT_SUFFIX);
        try (FileOutputStream sink = createLike(target, draft)) {
            write(export, sink);
            sink.getFD().sync();
            Files.move(draft, target, StandardCopyOption.ATOMIC_MOVE);
            Disk.sync(requireNonNull(target.toAbsolutePath().getParent()));
            return Files.size(target);
        }
    }

    /** As a shell's {@code >} follows them, also to a file that is yet to be made. */
    private static Path behindLinks(Path file) throws IOException {
        if (Files.exists(file)) {
            return file.toRealPath();
        }
        if (!Files.isSymbolicLink(file)) {
            return file;
        }
        if (!Files.notExists(file)) {
            throw new IOException(file + " is a link that can't be followed");
        }
        return behindLinks(file.resolveSibling(Files.readSymbolicLink(file)));
    }

    /** Nobody may open the draft, at any moment, who can't open the file that it is to replace. */
    private static FileOutputStream createLike(Path target, Path draft) throws IOException {
        Files.deleteIfExists(draft);
        draft.toFile().deleteOnExit();
        if (!Files.exists(target)) {
            return new FileOutputStream(Files.createFile(draft).toFile());
        }
        PosixFileAttributes was = Files.readAttributes(target, PosixFileAttributes.class);
        byte[] list = AccessLists.read(target);
        Files.createFile(draft, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        PosixFileAttributeView view = Files.getFileAttributeView(draft, PosixFileAttributeView.class);
        try {
            view.setGroup(was.group());
            view.setOwner(was.owner());
        } catch (FileSystemException notPermitted) {
            String mode = PosixFilePermissions.toString(was.permissions());
            boolean groupMatters = list.length > 0 || !mode.substring(3, 6).equals(mode.substring(6));
            if (groupMatters && !view.readAttributes().group().equals(was.group())) {
                throw new IOException(
                        target + " belongs to the group " + was.group().getName()
                                + ", which you can't give to its replacement. Join that group, or export to a new file");
            }
        }
        // Opened first, since the permissions may forbid writing.
        FileOutputStream sink = new FileOutputStream(draft.toFile());
        // With a list, the group's bits are only its mask. Writing none drops one that the draft has from its folder.
        if (!AccessLists.write(draft, list) && list.length > 0) {
            sink.close();
            throw new IOException("the access list of " + target + " can't be given to its replacement");
        }
        view.setPermissions(was.permissions());
        return sink;
    }

    private long copy(Export export, OutputStream sink, boolean quiet) throws IOException {
        AtomicLong bytes = new AtomicLong();
        long startNanos = System.nanoTime();
        byte[] buffer = new byte[1 << 20];
        try (Progress _ = new Progress(
                quiet,
                () -> Progress.transfer(
                        bytes.get(), Double.NaN, bytes.get() * 1e9 / (System.nanoTime() - startNanos)))) {
            for (int length; (length = read(export, buffer)) > 0; bytes.addAndGet(length)) {
                sink.write(buffer, 0, length);
            }
        }
        return bytes.get();
    }

    private int read(Export export, byte[] buffer) {
        try {
            return export.stream().readNBytes(buffer, 0, buffer.length);
        } catch (IOException e) {
            throw new Failure(
                    Exit.UNAVAILABLE,
                    "the export was cut short (" + e.getMessage() + "). Run it again"
                            + (upload == null ? " with --version " + export.version() : ""));
        }
    }
}
