package almanac.server.store;

import almanac.engine.port.ObjectStore;
import almanac.server.config.ClusterConfig;

/** An object store that holds threads and connections. Closing it fails the calls that are under way. */
public interface ClosableObjectStore extends ObjectStore, AutoCloseable {
    @Override
    void close();

    /** Takes in other members. A bucket has none. It doesn't block. */
    default void learn(ClusterConfig cluster) {}
}
