package almanac.engine.port;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Keeps any number of small things on a node's disk, at no cost to its heap but a number each. They outlast the process, but a
 * power cut may lose one, or bring back one that was erased. Any thread. */
public interface Shelf {
    /** The most that one thing may have. */
    int MAX_BYTES = 2 << 20;

    int HEAD_BYTES = 400;

    /** Of a large thing it may have only the first {@link #HEAD_BYTES}, and the rest may turn out to be lost. */
    record Kept(long slot, byte[] thing) {}

    /** The next few of the things that an earlier process left, and none once all are given. All must be asked for before the first put. */
    CompletableFuture<List<Kept>> inherit();

    /**
     * The slots of the inherited things whose rest is lost. That is known some time after all were given. Such a slot may have been erased
     * since, and be another thing's.
     */
    CompletableFuture<Set<Long>> lost();

    /** Gives the slots, in order. If it fails, nothing is kept. */
    CompletableFuture<long[]> put(List<byte[]> things);

    /** Reads a thing and checks it. It must not be erased meanwhile. */
    CompletableFuture<byte[]> read(long slot);

    /** Soon overwrites a thing, and uses its slot again. */
    void erase(long slot);
}
