package almanac.engine.build;

import almanac.engine.admit.Charge;
import almanac.engine.node.Node;
import almanac.engine.task.Tasks;
import almanac.format.cells.Key;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.MergeCursor;
import almanac.format.keyed.Slice;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys that stand in a file and are in none of its row files, such as those that a difference has added. Only a
 * lookup tells one, so it lists them while the next file arrives, as far as there is time and memory. Tasks only.
 */
final class UnnumberedKeys {
    private static final int SLICES_AT_ONCE = 4;
    private static final int HEAP_BYTES_PER_KEY = 120;

    private final Node node;
    private final NumberedFile file;
    private final int bits;

    /** By the slice's index. Any thread may read it. */
    private final Map<Integer, Set<Key>> listed = new ConcurrentHashMap<>();

    private boolean isStopped;

    UnnumberedKeys(Node node, NumberedFile file) {
        this.node = node;
        this.file = file;
        this.bits = Slice.bitsFor(
                file.file().layers(),
                Math.max(node.sizes().sliceBytes() / 4, node.sizes().inlineBytes()));
    }

    /** The least that a slice for {@link #in} has. */
    int bits() {
        return bits;
    }

    /** Lists them until it is stopped, or they would take more than so many bytes. */
    void listAhead(Charge charge, long mostBytes) {
        Tasks.forEach(node.scheduler(), 1 << bits, SLICES_AT_ONCE, index -> {
            if (!isStopped) {
                List<Key> keys = file.withoutNumberIfHeld(standingIn(new Slice(bits, index)));
                long bytes = keys.stream()
                        .mapToLong(key -> HEAP_BYTES_PER_KEY + key.bytes().length)
                        .sum();
                if (charge.bytes() + bytes <= mostBytes && charge.tryAdd(bytes)) {
                    listed.put(index, node.compute(() -> new LinkedHashSet<>(keys)));
                } else {
                    stop();
                }
            }
        });
    }

    void stop() {
        isStopped = true;
    }

    /** Any thread may go through them, once. */
    Stream<Key> in(Slice slice) {
        Set<Key> around = listedAround(slice.firstHash());
        return around == null
                ? file.withoutNumber(standingIn(slice)).stream()
                : around.stream().filter(key -> slice.holds(key.hash()));
    }

    /** How many of some keys that stand in the file have no number. */
    long countAmong(List<Key> standing) {
        List<Key> unknown = new ArrayList<>();
        long known = standing.isEmpty()
                ? 0
                : node.compute(() -> {
                    long count = 0;
                    for (Key key : standing) {
                        Set<Key> around = listedAround(key.hash());
                        if (around == null) {
                            unknown.add(key);
                        } else if (around.contains(key)) {
                            count++;
                        }
                    }
                    return count;
                });
        return known + file.withoutNumber(unknown).size();
    }

    private @Nullable Set<Key> listedAround(long hash) {
        return listed.get(KeyHash.partition(hash, bits));
    }

    /** Of the keyed files. */
    private List<Key> standingIn(Slice slice) {
        return file.local().compute(() -> {
            List<Key> keys = new ArrayList<>();
            for (MergeCursor at = MergeCursor.of(file.layers(), file.hash(), slice); at.nextRow(); ) {
                keys.add(at.key());
            }
            return keys;
        });
    }
}
