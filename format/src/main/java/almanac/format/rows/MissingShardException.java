package almanac.format.rows;

/** A read needs rows of a shard that this node doesn't hold. Nothing is damaged, and the key may well have a row. */
public final class MissingShardException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public MissingShardException() {
        super("a key is in a shard that this node doesn't hold");
    }
}
