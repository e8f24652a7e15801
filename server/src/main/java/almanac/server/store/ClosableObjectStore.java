package almanac.server.store;

import almanac.engine.port.ObjectStore;

/** An object store that holds threads and connections. Closing it fails the calls that are under way. */
public interface ClosableObjectStore extends ObjectStore, AutoCloseable {
    @Override
    void close();
}
