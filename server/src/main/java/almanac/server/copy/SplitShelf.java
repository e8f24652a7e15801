package almanac.server.copy;

import almanac.engine.port.Shelf;
import almanac.format.bytes.CorruptFileException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps large things apart, each with a label that has its slot and its head. A start reads only the labels and the small things, so it
 * takes no longer for more bytes. A large one is synced before its label is written. They are gone through afterwards all the same,
 * since a power cut may leave one without its label, or undo the erasing of a label alone. See journal/dormant-copies.md.
 */
final class SplitShelf implements Shelf {
    private static final Logger LOG = LoggerFactory.getLogger(SplitShelf.class);

    static final int MOST_SMALL_BYTES = 4 << 10;

    /** Marks the slot of a large thing, which is that of its label. */
    private static final long LABELLED = Long.MIN_VALUE;

    /** Lookups share the disk. This makes 50 MB a second at most. */
    private static final long PAUSE_NANOS_PER_BYTE = 20;

    private record Label(long slot, long largeSlot, long headCheck) {
        static Label read(long slot, byte[] bytes) {
            return new Label(slot, ByteBuffer.wrap(bytes).getLong(HEAD_BYTES), checkOfHead(bytes));
        }

        static byte[] bytesFor(byte[] thing, long largeSlot) {
            return ByteBuffer.allocate(HEAD_BYTES + Long.BYTES)
                    .put(thing, 0, HEAD_BYTES)
                    .putLong(largeSlot)
                    .array();
        }
    }

    private final ShelfFile small;
    private final ShelfFile labels;
    private final ShelfFile large;

    /** Inherited labels whose things haven't been seen, by their large slots. Those slots may be other things', and mustn't be erased for them. */
    private final Map<Long, Label> unproven = new ConcurrentHashMap<>();

    private final CompletableFuture<Set<Long>> lost = new CompletableFuture<>();

    SplitShelf(Path folder, CopyDisk disk) {
        small = new ShelfFile(folder.resolve("shelf"), disk);
        labels = new ShelfFile(folder.resolve("shelf-labels"), disk);
        large = new ShelfFile(folder.resolve("shelf-large"), disk);
    }

    boolean holds(Path path) {
        return small.holds(path) || labels.holds(path) || large.holds(path);
    }

    @Override
    public CompletableFuture<List<Kept>> inherit() {
        labels.use();
        large.use();
        return small.inherit()
                .thenCompose(some -> some.isEmpty() ? inheritLabels() : CompletableFuture.completedFuture(some));
    }

    @Override
    public CompletableFuture<Set<Long>> lost() {
        return lost;
    }

    @Override
    public CompletableFuture<long[]> put(List<byte[]> things) {
        return small.put(things.stream().filter(SplitShelf::isSmall).toList())
                .thenCompose(smallSlots -> erasingOnFailure(
                                small,
                                smallSlots,
                                putLarge(things.stream()
                                        .filter(thing -> !isSmall(thing))
                                        .toList()))
                        .thenApply(labelSlots -> {
                            PrimitiveIterator.OfLong ofSmall =
                                    Arrays.stream(smallSlots).iterator();
                            PrimitiveIterator.OfLong ofLabels =
                                    Arrays.stream(labelSlots).iterator();
                            return things.stream()
                                    .mapToLong(thing ->
                                            isSmall(thing) ? ofSmall.nextLong() : ofLabels.nextLong() | LABELLED)
                                    .toArray();
                        }));
    }

    @Override
    public CompletableFuture<byte[]> read(long slot) {
        if ((slot & LABELLED) == 0) {
            return small.read(slot);
        }
        return labels.read(slot ^ LABELLED)
                .thenCompose(label -> large.read(Label.read(slot, label).largeSlot())
                        .thenApply(thing -> {
                            if (!Arrays.equals(label, 0, HEAD_BYTES, thing, 0, HEAD_BYTES)) {
                                throw new CorruptFileException("an idle table on the disk has been written over");
                            }
                            return thing;
                        }));
    }

    @Override
    public void erase(long slot) {
        if ((slot & LABELLED) == 0) {
            small.erase(slot);
            return;
        }
        labels.eraseAfter(slot ^ LABELLED, bytes -> {
            Label label = Label.read(slot, bytes);
            if (!unproven.remove(label.largeSlot(), label)) {
                large.erase(label.largeSlot());
            }
        });
    }

    private CompletableFuture<long[]> putLarge(List<byte[]> things) {
        if (things.isEmpty()) {
            return CompletableFuture.completedFuture(new long[0]);
        }
        return large.put(things)
                .thenCompose(slots -> erasingOnFailure(
                        large,
                        slots,
                        large.sync()
                                .thenCompose(_ -> labels.put(IntStream.range(0, slots.length)
                                        .mapToObj(index -> Label.bytesFor(things.get(index), slots[index]))
                                        .toList()))));
    }

    private static <T> CompletableFuture<T> erasingOnFailure(ShelfFile file, long[] slots, CompletableFuture<T> next) {
        return next.whenComplete((_, failure) -> {
            if (failure != null) {
                Arrays.stream(slots).forEach(file::erase);
            }
        });
    }

    private CompletableFuture<List<Kept>> inheritLabels() {
        return labels.inherit().thenCompose(some -> {
            List<Kept> heads = new ArrayList<>();
            for (Kept kept : some) {
                Label label = Label.read(kept.slot() | LABELLED, kept.thing());
                if (unproven.putIfAbsent(label.largeSlot(), label) == null) {
                    heads.add(new Kept(label.slot(), Arrays.copyOf(kept.thing(), HEAD_BYTES)));
                } else {
                    labels.erase(kept.slot());
                }
            }
            if (some.isEmpty()) {
                Thread.ofPlatform().daemon().name("copy-shelf-check").start(this::checkLarge);
            }
            return heads.isEmpty() && !some.isEmpty() ? inheritLabels() : CompletableFuture.completedFuture(heads);
        });
    }

    /** What has no label is erased, since it may hold rows that have been purged. */
    private void checkLarge() {
        try {
            for (List<Kept> some = large.inherit().join();
                    !some.isEmpty();
                    some = large.inherit().join()) {
                for (Kept kept : some) {
                    Label label = unproven.get(kept.slot());
                    if (label == null
                            || label.headCheck() != checkOfHead(kept.thing())
                            || !unproven.remove(kept.slot(), label)) {
                        large.erase(kept.slot());
                    }
                    LockSupport.parkNanos(PAUSE_NANOS_PER_BYTE * kept.thing().length);
                }
            }
        } catch (CompletionException e) {
            LOG.warn("Some idle tables of the last process can't be erased until the next start: {}", e.getMessage());
        } finally {
            lost.complete(unproven.values().stream().map(Label::slot).collect(Collectors.toSet()));
        }
    }

    private static boolean isSmall(byte[] thing) {
        return thing.length <= MOST_SMALL_BYTES;
    }

    private static long checkOfHead(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, HEAD_BYTES);
        return crc.getValue();
    }
}
