package almanac.sync;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.function.LongConsumer;

/** Short names for texts and files: the first half of their SHA-256. */
final class Digests {
    private Digests() {}

    static String of(String text) {
        return shortened(start().digest(text.getBytes(UTF_8)));
    }

    /** Copies a stream, and returns its digest. {@code copied} is told how far it has come. */
    static String copy(InputStream in, OutputStream out, LongConsumer copied) throws IOException {
        MessageDigest digest = start();
        byte[] buffer = new byte[1 << 16];
        long total = 0;
        for (int length = in.read(buffer); length >= 0; length = in.read(buffer)) {
            digest.update(buffer, 0, length);
            out.write(buffer, 0, length);
            total += length;
            copied.accept(total);
        }
        return shortened(digest.digest());
    }

    private static String shortened(byte[] digest) {
        return HexFormat.of().formatHex(digest, 0, digest.length / 2);
    }

    private static MessageDigest start() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
