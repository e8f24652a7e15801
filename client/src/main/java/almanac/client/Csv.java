package almanac.client;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a file, which is CSV unless it is declared as {@link #parquet} or {@link #jsonLines}.
 * Every retry reads them again from the start. If they change during a call, it fails with
 * {@code file_changed}, and never commits a part or a mixture. All but streams carry a checksum, which the cluster checks.
 * Bytes that aren't compressed already are packed with zstd on their way, for as long as that is faster.
 */
public final class Csv {
    private static final String CSV = "text/csv";
    private static final String PARQUET = "application/vnd.apache.parquet";

    /** Even frames that aren't packed cost both ends a copy. A larger body has them, since its link may slow down. */
    private static final long BRIEF_BYTES = 64 << 20;

    private interface Origin {
        Content forCall() throws IOException;

        /** Reads none of the bytes. -1 if it is unknown. */
        default long length() throws IOException {
            return forCall().length();
        }

        /** Whether even a few of its bytes may take long to read. */
        default boolean isOnDisk() {
            return false;
        }

        /** Whether its writer may fail without a sign. */
        default boolean mayEndUnnoticed() {
            return false;
        }
    }

    private final Origin origin;
    private final String type;
    private final String encoding;
    private final LongConsumer progress;

    private Csv(Origin origin, String type, String encoding, LongConsumer progress) {
        this.type = type;
        this.origin = origin;
        this.encoding = encoding;
        this.progress = progress;
    }

    public static Csv of(String text) {
        return of(ExactText.utf8(text));
    }

    public static Csv of(byte[] bytes) {
        return of(List.of(ByteBuffer.wrap(bytes)));
    }

    /** What remains in each buffer, in order. The bytes are not copied, and the buffers' positions don't move. */
    public static Csv of(List<ByteBuffer> buffers) {
        Content content = new MemoryContent(buffers);
        return from(() -> content);
    }

    /** The file as it is when a call begins. */
    public static Csv of(Path file) throws FileNotFoundException {
        if (!Files.isRegularFile(file)) {
            throw new FileNotFoundException(file + " is not a regular file. For a pipe, pass an opener of streams.");
        }
        return from(new Origin() {
            @Override
            public Content forCall() throws IOException {
                return new FileContent(file);
            }

            @Override
            public long length() throws IOException {
                return Files.size(file);
            }

            @Override
            public boolean isOnDisk() {
                return true;
            }
        });
    }

    /**
     * A part of a file, which is read as it is sent, and so takes no memory: a header, and then the file's bytes from one offset to another.
     * The file must stay as it is now.
     */
    public static Csv ofRange(byte[] header, Path file, long from, long to) throws IOException {
        FileContent whole = new FileContent(file);
        Objects.checkFromToIndex(from, to, whole.length());
        return ofContent(Cuts.part(header.clone(), whole, from, to));
    }

    /**
     * What a command writes to its standard output. It is run for each attempt, and unless it exits with 0 the call fails with
     * {@code file_unreadable}. What its children write there counts too, even after it has exited. Except on Windows, that needs {@code cat}.
     */
    public static Csv ofOutput(ProcessBuilder command) {
        return ofWhole(() -> new CommandOutput(command));
    }

    /**
     * A stream whose writer dies ends just like a whole file. So it replaces a table that exists only with
     * {@link UploadOptions#expectRows}, and is otherwise refused with {@code invalid_request}. See {@link #ofOutput} and {@link #ofWhole}.
     *
     * @param opener gives a new stream of the same bytes for each attempt
     */
    public static Csv of(Supplier<? extends InputStream> opener) {
        return ofStreams(opener, /* mayEndUnnoticed= */ true);
    }

    /** As {@link #of(Supplier)}, where you vouch that each stream gives the whole file or throws, as one from an S3 client does. */
    public static Csv ofWhole(Supplier<? extends InputStream> opener) {
        return ofStreams(opener, /* mayEndUnnoticed= */ false);
    }

    private static Csv ofStreams(Supplier<? extends InputStream> opener, boolean mayEndUnnoticed) {
        StreamContent content = new StreamContent(opener);
        return from(new Origin() {
            @Override
            public boolean mayEndUnnoticed() {
                return mayEndUnnoticed;
            }

            @Override
            public Content forCall() {
                return content.forNextCall();
            }

            @Override
            public long length() {
                return -1;
            }
        });
    }

    private static Csv from(Origin origin) {
        return new Csv(origin, CSV, "", sent -> {});
    }

    /** Declares that the file is Parquet. */
    public Csv parquet() {
        return new Csv(origin, PARQUET, encoding, progress);
    }

    /** Declares that the file has one JSON object on each line. */
    public Csv jsonLines() {
        return new Csv(origin, "application/x-ndjson", encoding, progress);
    }

    /** Declares that the bytes are gzip-compressed already. */
    public Csv gzipped() {
        return new Csv(origin, type, "gzip", progress);
    }

    /** Declares that the bytes are zstd-compressed already. */
    public Csv zstdCompressed() {
        return new Csv(origin, type, "zstd", progress);
    }

    /** @param sentBytes is told, on another thread, how far the current attempt has come */
    public Csv reportingTo(LongConsumer sentBytes) {
        return new Csv(origin, type, encoding, sentBytes);
    }

    Call applyTo(Call call, Packing packing) {
        Content content = content();
        boolean isPackable = encoding.isEmpty()
                && !type.equals(PARQUET)
                && (content.length() < 0 || content.length() > Content.PIECE_BYTES);
        boolean isBrief = content.length() >= 0 && content.length() <= BRIEF_BYTES && packing.isNeedless();
        boolean packs = isPackable && !isBrief;
        content.crc32c().ifPresent(crc -> call.header(packs ? "Unencoded-Digest" : "Content-Digest", digest(crc)));
        if (packs || !encoding.isEmpty()) {
            call.header("Content-Encoding", packs ? "zstd" : encoding);
        }
        Content sent = packs ? new PackedContent(content, packing, progress) : content;
        LongConsumer ofSent =
                packs ? position -> {} : isPackable ? packing.watching().andThen(progress) : progress;
        return call.body(type, new Payload(sent, ofSent)).lengthy();
    }

    Call applyUnpackedTo(Call call) {
        Content content = content();
        content.crc32c().ifPresent(crc -> call.header("Content-Digest", digest(crc)));
        return call.body(type, new Payload(content, progress)).lengthy();
    }

    /** The same bytes for several steps of one call, so that a file is stamped and summed once. */
    Csv pinned() {
        Content content = content();
        return new Csv(() -> content, type, encoding, progress);
    }

    /** Whether it is large, and its digests can be had without unpacking it. */
    boolean isWorthAskingAbout() {
        return encoding.isEmpty() && content().length() >= KnownFile.LEAST_BYTES;
    }

    /** Whether a pass over it, for a checksum or a digest, may hold its request back. */
    boolean isSlowToRead() {
        return length() >= KnownFile.LEAST_BYTES || origin.isOnDisk();
    }

    boolean mayEndUnnoticed() {
        return origin.mayEndUnnoticed();
    }

    boolean hidesItsLastLine() {
        return type.equals(CSV) && !encoding.isEmpty();
    }

    /** For a stream. Other formats show by themselves that they were cut inside a row. */
    Csv inWholeLines(boolean mayEscape) {
        return type.equals(CSV)
                ? new Csv(() -> new WholeLines(origin.forCall(), mayEscape), type, encoding, progress)
                : this;
    }

    /** Reads none of the bytes. -1 if it is unknown. */
    long length() {
        try {
            return origin.length();
        } catch (IOException failure) {
            throw new RefusedException(Payload.problemOf(failure));
        }
    }

    /** Null unless it is uncompressed CSV, of which any range can be read. */
    Content.@Nullable Seekable cuttable() {
        return encoding.isEmpty() && type.equals(CSV) && content() instanceof Content.Seekable seekable
                ? seekable
                : null;
    }

    static Csv ofContent(Content content) {
        return from(() -> content);
    }

    LongConsumer progress() {
        return progress;
    }

    String type() {
        return type;
    }

    Content content() {
        try {
            return origin.forCall();
        } catch (IOException failure) {
            throw new RefusedException(Payload.problemOf(failure));
        }
    }

    /** As RFC 9530 writes it. */
    private static String digest(int crc32c) {
        byte[] bytes = ByteBuffer.allocate(Integer.BYTES).putInt(crc32c).array();
        return "crc32c=:" + Base64.getEncoder().encodeToString(bytes) + ":";
    }
}
