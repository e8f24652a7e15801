package almanac.cli.upload;

import almanac.client.Csv;
import almanac.engine.core.Encoding;
import almanac.engine.core.FileFormat;
import almanac.readers.csv.OtherFormats;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What an upload reads: a file, which a later run can read again, or a pipe, which it can't. */
final class Source implements AutoCloseable {
    private static final int MAGIC_BYTES = 5;

    private final String name;
    private final PushbackInputStream stream;
    private final @Nullable Path file;
    private final Optional<String> identity;
    private final @Nullable FileFormat givenFormat;

    private Source(String name, InputStream stream, @Nullable Path file, @Nullable FileFormat givenFormat)
            throws IOException {
        this.givenFormat = givenFormat;
        this.name = name;
        this.stream = new PushbackInputStream(stream, MAGIC_BYTES);
        this.file = file;
        this.identity = identify();
    }

    static Source open(Path path, @Nullable FileFormat format) throws IOException {
        if (path.toString().equals("-")) {
            return new Source("standard input", System.in, null, format);
        }

        return new Source(path.toString(), Files.newInputStream(path), Files.isRegularFile(path) ? path : null, format);
    }

    /** The same bytes as a file, which a request can read again when it is retried. */
    Source rereadable() throws IOException {
        if (file != null) {
            return new Source(name, Files.newInputStream(file), file, givenFormat);
        }
        Path copy = Files.createTempFile("almanac-upload-", "");
        copy.toFile().deleteOnExit();
        try (FileOutputStream sink = new FileOutputStream(copy.toFile())) {
            stream.transferTo(sink);
            try {
                // Only a sync tells of a write that the disk lost, and the request's digest is of what the disk gives
                // back.
                sink.getChannel().force(false);
            } catch (IOException e) {
                throw new IOException("the disk of " + copy.getParent() + " failed to keep a copy of " + name, e);
            }
        }
        return new Source(name, Files.newInputStream(copy), copy, givenFormat);
    }

    /** Only for a source that is a file. */
    Path path() {
        return Objects.requireNonNull(file);
    }

    String name() {
        return name;
    }

    InputStream stream() {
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
        String plainName = name.toLowerCase(Locale.ROOT).replaceFirst("\\.(gz|gzip|zst|zstd)$", "");
        if (givenFormat != null) {
            return givenFormat;
        }
        if (plainName.endsWith(".parquet")) {
            return FileFormat.PARQUET;
        }
        return plainName.matches("(?s).*\\.(jsonl|ndjson|json)") ? FileFormat.JSONL : FileFormat.CSV;
    }

    private byte[] start() throws IOException {
        byte[] start = stream.readNBytes(MAGIC_BYTES);
        stream.unread(start);
        return start;
    }

    /** Stays the same only while the file is untouched: unlike the time of modification, ctime can't be set back. */
    Optional<String> identity() {
        return identity;
    }

    /** A file that was written to while it was read may be half old and half new, or cut short. */
    void requireUnchanged() throws IOException {
        if (!identify().equals(identity)) {
            throw new IOException(name + " changed while it was being read. Upload it once it is complete");
        }
    }

    private Optional<String> identify() throws IOException {
        return file == null
                ? Optional.empty()
                : Optional.of(new TreeMap<>(Files.readAttributes(file, "unix:dev,ino,size,ctime")).toString());
    }

    @Override
    public void close() throws IOException {
        stream.close();
    }
}
