package almanac.engine.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The hash for secrets, and for text that a tenant could choose so as to collide. */
public final class Sha256 {
    /** Only ever copied, which spares a search of the providers and a reflective call. An edit takes four hashes. */
    private static final MessageDigest EMPTY = find();

    private Sha256() {}

    public static byte[] of(String text) {
        return start().digest(text.getBytes(UTF_8));
    }

    public static MessageDigest start() {
        try {
            return (MessageDigest) EMPTY.clone();
        } catch (CloneNotSupportedException e) {
            return find();
        }
    }

    private static MessageDigest find() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
