package almanac.server.store;

import java.util.concurrent.CompletableFuture;

/** A store whose nodes can read a few bytes out of a compressed data file, so that no whole frame crosses a link. */
public interface UnpackingStore extends ClosableObjectStore {
    /** As {@link #get}, in the plain bytes. Fails with {@link IllegalArgumentException} if the node can't make them out. */
    CompletableFuture<byte[]> getUnpacked(String name, int offset, int length, Lane lane);
}
