package almanac.engine.build;

import almanac.engine.admit.Charge;
import almanac.engine.node.Node;
import almanac.engine.task.Tasks;
import almanac.format.cells.Key;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.KeyBatch;
import almanac.format.keyed.MergeCursor;
import almanac.format.keyed.Records;
import almanac.format.keyed.Slice;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys that stand in a file and are in none of its row files, such as those that a difference has added. Only a
 * lookup tells one, so it lists them while the next file arrives, as far as there is time and memory. Tasks only.
 */
final class UnnumberedKeys {
    private static final int SLICES_AT_ONCE = 8;

    private final Node node;
    private final NumberedFile file;
    private final int bits;

    /** By the slice's index. Any thread may read it. */
    private final Map<Integer, KeyBatch> listed = new ConcurrentHashMap<>();

    private boolean isStopped;

    UnnumberedKeys(Node node, NumberedFile file) {
        this.node = node;
        this.file = file;
        this.bits = Slice.bitsFor(
                file.file().layers(),
                Math.max(node.sizes().sliceBytes() / 2, node.sizes().inlineBytes()));
    }

    /** The least that a slice for {@link #lackingAmong} has. */
    int bits() {
        return bits;
    }

    /** Lists them until it is stopped, or they would take more than so many bytes. */
    void listAhead(Charge charge, long mostBytes) {
        Tasks.forEach(node.scheduler(), 1 << bits, SLICES_AT_ONCE, index -> {
            if (!isStopped) {
                KeyBatch keys = file.withoutNumber(standingIn(new Slice(bits, index)), /* mayOpen= */ false);
                if (charge.bytes() + keys.heapBytes() <= mostBytes && charge.tryAdd(keys.heapBytes())) {
                    listed.put(index, keys);
                } else {
                    stop();
                }
            }
        });
    }

    void stop() {
        isStopped = true;
    }

    boolean areAllListed() {
        return listed.size() == 1 << bits;
    }

    /** Those of a slice that none of some records has. */
    List<Key> lackingAmong(Records sent, Slice slice) {
        KeyBatch around = listedAround(slice.firstHash());
        KeyBatch keys = around != null ? around : file.withoutNumber(standingIn(slice), /* mayOpen= */ true);
        return keys.count() == 0
                ? List.of()
                : node.compute(() -> {
                    BitSet areSent = new BitSet(keys.count());
                    while (sent.next()) {
                        int index =
                                keys.indexOf(sent.hash(file.hash()), sent.array(), sent.keyStart(), sent.keyLength());
                        if (index >= 0) {
                            areSent.set(index);
                        }
                    }
                    return IntStream.range(0, keys.count())
                            .filter(index -> !areSent.get(index) && slice.holds(keys.hash(index)))
                            .mapToObj(keys::key)
                            .toList();
                });
    }

    /** How many of some keys that stand in the file have no number. They are in order. */
    long countAmong(List<Key> standing) {
        List<Key> unknown = new ArrayList<>();
        long known = standing.isEmpty()
                ? 0
                : node.compute(() -> {
                    long count = 0;
                    for (Key key : standing) {
                        KeyBatch around = listedAround(key.hash());
                        if (around == null) {
                            unknown.add(key);
                        } else if (around.indexOf(key.hash(), key.bytes(), 0, key.bytes().length) >= 0) {
                            count++;
                        }
                    }
                    return count;
                });
        return known
                + file.withoutNumber(KeyBatch.of(unknown), /* mayOpen= */ true).count();
    }

    private @Nullable KeyBatch listedAround(long hash) {
        return listed.get(KeyHash.partition(hash, bits));
    }

    /** Of the keyed files. */
    private KeyBatch standingIn(Slice slice) {
        return file.local().compute(() -> {
            KeyBatch keys = new KeyBatch(0);
            for (MergeCursor at = MergeCursor.of(file.layers(), file.hash(), slice); at.nextRow(); ) {
                at.copyTo(keys);
            }
            return keys;
        });
    }
}
