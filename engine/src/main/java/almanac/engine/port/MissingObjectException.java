package almanac.engine.port;

/** So many replicas lack an object that it was never saved, or was deleted. One replica's word is not enough. */
public final class MissingObjectException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public MissingObjectException(String name) {
        super("no object " + name, null, false, false);
    }
}
