package almanac.engine.port;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Keeps any number of small things on a node's disk, at no cost to its heap but a number each. They don't outlast the process. Any thread. */
public interface Shelf {
    /** The most that one thing may have. */
    int MAX_BYTES = 2 << 20;

    /** Gives the slots, in order. If it fails, nothing is kept. */
    CompletableFuture<long[]> put(List<byte[]> things);

    /** Reads a thing and checks it. Whether or not that succeeds, the slot is then {@link #erase erased}. */
    CompletableFuture<byte[]> take(long slot);

    /** Soon overwrites a thing, and uses its slot again. */
    void erase(long slot);
}
