package almanac.server.store;

import org.jspecify.annotations.Nullable;

/** How many objects a node lists in its heap. Unlike a store's status, this is quick. Any thread. */
public final class ListedObjects {
    private ListedObjects() {}

    /** {@code store} is null on a node that has none. */
    public static int count(@Nullable StoreService store) {
        return store == null ? 0 : store.catalog().objects();
    }
}
