package almanac.server.copy;

import static almanac.server.copy.ShelfFileTest.take;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.port.Shelf;
import almanac.engine.port.Troubles;
import almanac.format.bytes.CorruptFileException;
import almanac.server.store.StoreCluster;
import almanac.server.store.Trash;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SplitShelfTest {
    private static final List<String> FILES = List.of("shelf", "shelf-labels", "shelf-large");

    private final Random random = new Random(1);
    private final Map<ByteBuffer, byte[]> byHead = new HashMap<>();

    @TempDir
    Path folder;

    @Test
    void nextProcessGetsEveryThingAndLeavesOnlyZeros() throws IOException {
        shelf(folder).put(things(200)).join();

        Shelf next = shelf(folder);
        List<Shelf.Kept> kept = inheritAll(next);
        assertThat(kept).hasSize(200);
        assertThat(next.lost().join()).isEmpty();
        kept.addAll(putMore(next));
        kept.forEach(one -> assertThat(take(next, one.slot()).join()).isEqualTo(wholeOf(one)));
        awaitZeros();
    }

    @Test
    void startRestsOnNoByteOfALargeThing() throws IOException {
        shelf(folder).put(List.of(thing(100_000))).join();
        Files.write(folder.resolve("shelf-large"), new byte[0]);

        Shelf next = shelf(folder);
        List<Shelf.Kept> kept = inheritAll(next);

        assertThat(kept).map(this::wholeOf).containsExactlyElementsOf(byHead.values());
        assertThat(next.lost().join()).containsExactly(kept.getFirst().slot());
        assertThatThrownBy(take(next, kept.getFirst().slot())::join).hasCauseInstanceOf(CorruptFileException.class);
    }

    /** The later things have the very slots of the earlier, and each stretch of a file is of either time. */
    @Test
    void afterAPowerCutNoLabelGivesOrErasesAnotherThingAndNothingIsLeftOver(@TempDir Path later) throws IOException {
        shelf(folder).put(things(600)).join();
        shelf(later).put(things(600)).join();
        for (String name : FILES) {
            byte[] bytes = Files.readAllBytes(folder.resolve(name));
            byte[] newer = Files.readAllBytes(later.resolve(name));
            int stretch = name.endsWith("large") ? 256 << 10 : 4096;
            for (int at = 0; at < bytes.length; at += stretch * (1 + random.nextInt(3))) {
                System.arraycopy(newer, at, bytes, at, Math.min(stretch, bytes.length - at));
            }
            Files.write(folder.resolve(name), bytes);
        }

        Shelf next = shelf(folder);
        List<Shelf.Kept> kept = inheritAll(next);
        List<Shelf.Kept> fresh = new ArrayList<>();
        int lost = 0;
        for (Shelf.Kept one : kept) {
            try {
                assertThat(take(next, one.slot()).join()).isEqualTo(wholeOf(one));
            } catch (CompletionException e) {
                assertThat(e).hasCauseInstanceOf(CorruptFileException.class);
                lost++;
                fresh.addAll(putMore(next));
            }
        }

        assertThat(lost).isBetween(50, 300);
        fresh.forEach(one -> assertThat(take(next, one.slot()).join()).isEqualTo(wholeOf(one)));
        awaitZeros();
    }

    private List<Shelf.Kept> putMore(Shelf shelf) {
        List<byte[]> things = things(4);
        long[] slots = shelf.put(things).join();
        return IntStream.range(0, slots.length)
                .mapToObj(index -> new Shelf.Kept(slots[index], things.get(index)))
                .toList();
    }

    private List<byte[]> things(int count) {
        int[] lengths = {100, SplitShelf.MOST_SMALL_BYTES + 1, SplitShelf.MOST_SMALL_BYTES, 30_000};
        return IntStream.range(0, count)
                .mapToObj(index -> thing(lengths[index % lengths.length]))
                .toList();
    }

    private byte[] thing(int length) {
        byte[] thing = new byte[length];
        random.nextBytes(thing);
        byHead.put(headOf(thing), thing);
        return thing;
    }

    private byte[] wholeOf(Shelf.Kept kept) {
        return byHead.get(headOf(kept.thing()));
    }

    private static ByteBuffer headOf(byte[] thing) {
        return ByteBuffer.wrap(thing, 0, Math.min(thing.length, Shelf.HEAD_BYTES));
    }

    private void awaitZeros() {
        for (String name : FILES) {
            StoreCluster.await(name + " is erased", () -> {
                try {
                    byte[] all = Files.readAllBytes(folder.resolve(name));
                    return Arrays.equals(all, new byte[all.length]);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        }
    }

    private static Shelf shelf(Path folder) throws IOException {
        return new SplitShelf(folder, new CopyDisk(folder, 0, new Trash(folder, 0, new Troubles(() -> 0))));
    }

    private static List<Shelf.Kept> inheritAll(Shelf shelf) {
        return new ArrayList<>(Stream.generate(() -> shelf.inherit().join())
                .takeWhile(some -> !some.isEmpty())
                .flatMap(List::stream)
                .toList());
    }
}
