package almanac.client;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;

/**
 * The digests by which the cluster knows a file, as its {@code DigestKind.PIECES} defines them. The caller's thread reads, and
 * others hash the pieces side by side.
 */
final class FileDigest {
    private static final int FIRST_PIECE_BYTES = 64 << 20;
    private static final int PIECE_BYTES = 1 << 20;
    private static final int HEAD_BYTES = 1 << 20;

    /** They hash faster than one thread reads. */
    private static final int THREADS = 8;

    private final ExecutorService threads = Executors.newFixedThreadPool(THREADS);

    /** A small part is a single piece, so several parts must fit. */
    private final Semaphore aheadBytes =
            new Semaphore((int) Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 16));

    private FileDigest() {}

    static String ofParts(Content first, Iterator<Csv> rest) throws IOException {
        FileDigest digest = new FileDigest();
        try {
            List<List<CompletableFuture<MessageDigest>>> parts = new ArrayList<>();
            parts.add(digest.piecesOf(first));
            while (rest.hasNext()) {
                parts.add(digest.piecesOf(rest.next().content()));
            }
            return joined("", parts.stream().map(FileDigest::ofPieces).toList());
        } finally {
            digest.threads.shutdownNow();
        }
    }

    static String ofHead(Content content) throws IOException {
        MessageDigest hash = sha256();
        try (Content.Reading reading = content.open()) {
            int left = HEAD_BYTES;
            for (ByteBuffer next; left > 0 && (next = reading.next()) != null; ) {
                ByteBuffer bytes = take(next, left);
                left -= bytes.remaining();
                hash.update(bytes);
            }
        }
        return text(hash);
    }

    private List<CompletableFuture<MessageDigest>> piecesOf(Content content) throws IOException {
        List<CompletableFuture<MessageDigest>> pieces = new ArrayList<>();
        CompletableFuture<MessageDigest> piece = CompletableFuture.completedFuture(sha256());
        int left = FIRST_PIECE_BYTES;
        try (Content.Reading reading = content.open()) {
            for (ByteBuffer next; (next = reading.next()) != null; ) {
                while (next.hasRemaining()) {
                    if (left == 0) {
                        pieces.add(piece);
                        piece = CompletableFuture.completedFuture(sha256());
                        left = PIECE_BYTES;
                    }
                    ByteBuffer bytes = take(next, left);
                    left -= bytes.remaining();
                    piece = update(piece, bytes);
                }
            }
        }
        pieces.add(piece);
        return pieces;
    }

    private CompletableFuture<MessageDigest> update(CompletableFuture<MessageDigest> before, ByteBuffer bytes) {
        // Each takes a task's memory too, however short it is.
        int heldBytes = Math.max(bytes.remaining(), 1 << 10);
        aheadBytes.acquireUninterruptibly(heldBytes);
        return before.thenApplyAsync(
                        hash -> {
                            hash.update(bytes);
                            return hash;
                        },
                        threads)
                .whenComplete((hash, failure) -> aheadBytes.release(heldBytes));
    }

    private static ByteBuffer take(ByteBuffer from, int mostBytes) {
        ByteBuffer taken = from.slice(from.position(), Math.min(mostBytes, from.remaining()));
        from.position(from.position() + taken.remaining());
        return taken;
    }

    private static String ofPieces(List<CompletableFuture<MessageDigest>> pieces) {
        return joined(
                "pieces-", pieces.stream().map(piece -> text(piece.join())).toList());
    }

    private static String joined(String prefix, List<String> digests) {
        if (digests.size() == 1) {
            return digests.get(0);
        }
        MessageDigest all = sha256();
        digests.forEach(digest -> all.update(digest.getBytes(US_ASCII)));
        return prefix + text(all);
    }

    static MessageDigest sha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    private static String text(MessageDigest hash) {
        return HexFormat.of().formatHex(hash.digest());
    }
}
