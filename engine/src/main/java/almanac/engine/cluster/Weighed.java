package almanac.engine.cluster;

/** A call or a reply that may be heavy, and is then encoded on other threads. */
public interface Weighed {
    /** About the memory that it holds. */
    long bytes();

    /** A reply is told when {@link Calls} has passed it on, or failed to. Any thread. */
    default void sent() {}
}
