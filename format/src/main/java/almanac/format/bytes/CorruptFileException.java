package almanac.format.bytes;

/** Stored bytes fail their checksum, or have a format version that this release doesn't know. */
public final class CorruptFileException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public CorruptFileException(String message) {
        super(message);
    }
}
