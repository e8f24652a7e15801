package almanac.readers.parse;

import static java.nio.charset.StandardCharsets.US_ASCII;

import almanac.engine.core.Sha256;
import almanac.engine.port.DigestKind;
import almanac.engine.port.RowParser;
import almanac.engine.port.SkippedLines;
import almanac.readers.csv.Slice;
import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.Hashing;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.HexFormat;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Digests a file, and its start, as its bytes come. For one thread at a time, which hashes only the first piece itself. */
final class Digester {
    private final Hashers hashers;
    private final @Nullable HashStream128 xxh3;
    private final MessageDigest head = Sha256.start();
    private final MessageDigest ofPieces = Sha256.start();

    /** The pieces that have all their bytes, and are not in {@link #ofPieces} yet. */
    private final Queue<CompletableFuture<MessageDigest>> full = new ArrayDeque<>();

    private CompletableFuture<MessageDigest> piece = CompletableFuture.completedFuture(Sha256.start());
    private boolean isFirstPiece = true;
    private long pieceEnd;
    private long bytes;
    private @Nullable String digest;

    Digester(DigestKind kind, Hashers hashers) {
        this.hashers = hashers;
        this.xxh3 = kind == DigestKind.XXH3 ? Hashing.xxh3_128().hashStream() : null;
        this.pieceEnd = kind == DigestKind.PIECES ? DigestKind.FIRST_PIECE_BYTES : Long.MAX_VALUE;
    }

    void add(Slice next) {
        head.update(next.array(), next.from(), Math.clamp(RowParser.Totals.HEAD_BYTES - bytes, 0, next.length()));
        for (int from = next.from(); from < next.to(); ) {
            if (bytes == pieceEnd) {
                startPiece();
            }
            int length = (int) Math.min(next.to() - from, pieceEnd - bytes);
            if (xxh3 != null) {
                xxh3.putBytes(next.array(), from, length);
            } else if (isFirstPiece) {
                piece.join().update(next.array(), from, length);
            } else {
                piece = hashers.update(piece, new Slice(next.array(), from, from + length));
            }
            from += length;
            bytes += length;
        }
    }

    /** Completes once it no longer reads what it has been given so far. */
    CompletableFuture<Void> caughtUp() {
        return CompletableFuture.allOf(
                Stream.concat(full.stream(), Stream.of(piece)).toArray(CompletableFuture[]::new));
    }

    /** Once the file has ended. Waits for its last pieces. */
    String digest() {
        if (digest == null) {
            digest = xxh3 != null ? HexFormat.of().formatHex(xxh3.get().toByteArray()) : sha256();
        }
        return digest;
    }

    /** Once, when the file has ended. */
    RowParser.Totals totals(boolean endsInsideLine) {
        return new RowParser.Totals(bytes, digest(), text(head), endsInsideLine, SkippedLines.OfPart.NONE, null);
    }

    private String sha256() {
        if (isFirstPiece) {
            return text(piece.join());
        }
        full.forEach(this::addToPieces);
        addToPieces(piece);
        return DigestKind.PREFIX + text(ofPieces);
    }

    private void startPiece() {
        full.add(piece);
        while (!full.isEmpty() && full.element().isDone()) {
            addToPieces(full.remove());
        }
        piece = CompletableFuture.completedFuture(Sha256.start());
        pieceEnd += DigestKind.PIECE_BYTES;
        isFirstPiece = false;
    }

    private void addToPieces(CompletableFuture<MessageDigest> ended) {
        ofPieces.update(text(ended.join()).getBytes(US_ASCII));
    }

    private static String text(MessageDigest hash) {
        return HexFormat.of().formatHex(hash.digest());
    }
}
