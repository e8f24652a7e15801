package almanac.cli.upload;

import almanac.client.CommandOutput;
import almanac.client.Csv;
import almanac.engine.core.Encoding;
import almanac.engine.core.FileFormat;
import almanac.readers.csv.OtherFormats;
import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PushbackInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/** What an upload reads: a file, which can be read again, or a pipe, which can't until it is spooled. */
final class Source implements AutoCloseable {
    private static final int MAGIC_BYTES = 5;

    /** What a pipe holds on Linux. */
    private static final int PIPE_BYTES = 64 << 10;

    private static final Path STANDARD_INPUT = Path.of("/dev/stdin");

    private final String name;
    private final @Nullable FileFormat givenFormat;
    private final boolean mayEndUnnoticed;

    /** Of what has been read of a pipe. Null for a file. */
    private final @Nullable CheckedInputStream piped;

    private PushbackInputStream stream;
    private @Nullable Path file;
    private Optional<String> stamp;

    /** Of standard input, if that is a file. It is read like a pipe, but may change like any file. */
    private Optional<String> inputStamp = Optional.empty();

    private Source(
            String name,
            InputStream bytes,
            @Nullable Path file,
            @Nullable FileFormat givenFormat,
            boolean mayEndUnnoticed)
            throws IOException {
        this.givenFormat = givenFormat;
        this.name = name;
        this.mayEndUnnoticed = mayEndUnnoticed;
        this.piped = file == null ? new CheckedInputStream(bytes, new Fingerprints.Running()) : null;
        this.stream = new PushbackInputStream(
                piped == null ? bytes : new BufferedInputStream(piped, PIPE_BYTES), MAGIC_BYTES);
        this.file = file;
        this.stamp = stampOf(file);
    }

    static Source open(Path path, @Nullable FileFormat format) throws IOException {
        if (path.toString().equals("-")) {
            boolean isFile = Files.isRegularFile(STANDARD_INPUT);
            Source input = new Source("standard input", System.in, null, format, !isFile);
            input.inputStamp = stampOf(isFile ? STANDARD_INPUT : null);
            return input;
        }
        boolean isFile = Files.isRegularFile(path);
        // Only a FileInputStream can say whether a pipe has bytes waiting.
        InputStream bytes =
                !isFile && Files.isReadable(path) ? new FileInputStream(path.toFile()) : Files.newInputStream(path);
        return new Source(path.toString(), bytes, isFile ? path : null, format, !isFile);
    }

    /** The command starts at the first read, so after the upload's base is fixed. */
    static Source outputOf(String command, @Nullable FileFormat format) throws IOException {
        ProcessBuilder shell = new ProcessBuilder("bash", "-o", "pipefail", "-c", command)
                .redirectInput(ProcessBuilder.Redirect.INHERIT);
        // bin/almanac changes these for Java's sake, and passes the caller's values.
        for (String name : List.of("LC_ALL", "JAVA_HOME")) {
            String callers = System.getProperty("almanac.callers." + name);
            if (callers != null) {
                shell.environment().compute(name, (_, _) -> callers.isEmpty() ? null : callers);
            }
        }
        return new Source("the command's output", new CommandOutput(shell), null, format, /* mayEndUnnoticed= */ false);
    }

    /** Another pass over a file. */
    Source again() throws IOException {
        return new Source(name, Files.newInputStream(path()), file, givenFormat, mayEndUnnoticed);
    }

    /** Copies a pipe to a temporary file, which this source is from then on. */
    void spool() throws IOException {
        Path copy = Files.createTempFile("almanac-upload-", "");
        copy.toFile().deleteOnExit();
        try (FileOutputStream sink = new FileOutputStream(copy.toFile())) {
            stream.transferTo(sink);
            requireUnchanged();
            inputStamp = Optional.empty();
            try {
                // Only a sync tells of a write that the disk lost, and the request's digest is of what the disk gives
                // back.
                sink.getChannel().force(false);
            } catch (IOException e) {
                throw new IOException("the disk of " + copy.getParent() + " failed to keep a copy of " + name, e);
            }
        }
        stream.close();
        stream = new PushbackInputStream(Files.newInputStream(copy), MAGIC_BYTES);
        file = copy;
        stamp = stampOf(copy);
    }

    /** Of all its bytes. This uses a pipe up. */
    long fingerprint() throws IOException {
        if (piped == null) {
            long fingerprint = Fingerprints.ofFile(path());
            requireUnchanged();
            return fingerprint;
        }
        if (file == null) {
            stream.transferTo(OutputStream.nullOutputStream());
            requireUnchanged();
        }
        return piped.getChecksum().getValue();
    }

    /** Whether it is a pipe whose writer may fail without a sign. */
    boolean mayEndUnnoticed() {
        return mayEndUnnoticed;
    }

    /** Only for a source that is a file. */
    Path path() {
        return Objects.requireNonNull(file);
    }

    String name() {
        return name;
    }

    /** From the start. A pipe has only one. */
    InputStream stream() throws IOException {
        if (file != null) {
            stream.close();
            stream = new PushbackInputStream(new ReadAhead(file), MAGIC_BYTES);
        }
        return stream;
    }

    /** NaN for a pipe. */
    double sizeBytes() throws IOException {
        return file == null ? Double.NaN : Files.size(file);
    }

    /** Its bytes, marked with their compression. Ask before reading. */
    Csv labelled(Csv file) throws IOException {
        Csv bytes = switch (format()) {
            case CSV -> file;
            case PARQUET -> file.parquet();
            case JSONL -> file.jsonLines();
        };
        return switch (compression()) {
            case NONE -> bytes;
            case GZIP -> bytes.gzipped();
            case ZSTD -> bytes.zstdCompressed();
        };
    }

    /** Ask before reading. */
    Encoding.Compression compression() throws IOException {
        return OtherFormats.compression(start());
    }

    FileFormat format() throws IOException {
        FileFormat named = namedFormat();
        return givenFormat == null && OtherFormats.isParquet(start()) ? FileFormat.PARQUET : named;
    }

    /** What is known without reading, which may wait for a pipe. */
    FileFormat namedFormat() {
        return givenFormat != null ? givenFormat : formatByName(name);
    }

    static FileFormat formatByName(String name) {
        String plainName = name.toLowerCase(Locale.ROOT).replaceFirst("\\.(gz|gzip|zst|zstd)$", "");
        if (plainName.endsWith(".parquet")) {
            return FileFormat.PARQUET;
        }
        return plainName.matches("(?s).*\\.(jsonl|ndjson|json)") ? FileFormat.JSONL : FileFormat.CSV;
    }

    /** Its first few bytes. Ask before reading. */
    private byte[] start() throws IOException {
        return peek(MAGIC_BYTES);
    }

    /** Up to so many of its first bytes. Ask before reading. */
    byte[] peek(int bytes) throws IOException {
        byte[] start = stream.readNBytes(bytes);
        if (start.length > MAGIC_BYTES) {
            stream = new PushbackInputStream(stream, start.length);
        }
        stream.unread(start);
        return start;
    }

    /** Stays the same only while the file is untouched: unlike the time of modification, ctime can't be set back. */
    Optional<String> stamp() {
        return stamp;
    }

    /** A file that was written to while it was read may be half old and half new, or cut short. */
    void requireUnchanged() throws IOException {
        if (!stampOf(file).equals(stamp)
                || (inputStamp.isPresent() && !stampOf(STANDARD_INPUT).equals(inputStamp))) {
            throw new IOException(name + " changed while it was being read. Upload it once it is complete");
        }
    }

    private static Optional<String> stampOf(@Nullable Path file) throws IOException {
        return file == null
                ? Optional.empty()
                : Optional.of(new TreeMap<>(Files.readAttributes(file, "unix:dev,ino,size,ctime")).toString());
    }

    @Override
    public void close() throws IOException {
        stream.close();
    }
}
