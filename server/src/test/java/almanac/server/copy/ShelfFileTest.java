package almanac.server.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.port.MappedFiles;
import almanac.engine.port.Shelf;
import almanac.engine.port.Troubles;
import almanac.format.bytes.CorruptFileException;
import almanac.server.store.StoreCluster;
import almanac.server.store.Trash;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShelfFileTest {
    @TempDir
    Path folder;

    @Test
    void thingsOfAnySizeComeBackAndLeaveOnlyZeros() throws IOException {
        Shelf shelf = shelf(0);
        Random random = new Random(1);
        List<byte[]> things = IntStream.concat(IntStream.range(0, 200), IntStream.of(262_144, Shelf.MAX_BYTES))
                .mapToObj(byte[]::new)
                .toList();
        things.forEach(random::nextBytes);
        for (int round = 0; round < 2; round++) {
            long[] slots = shelf.put(things).join();
            for (int index = 0; index < slots.length; index++) {
                assertThat(take(shelf, slots[index]).join()).isEqualTo(things.get(index));
            }
            StoreCluster.await("it is erased", () -> {
                byte[] all = content();
                return Arrays.equals(all, new byte[all.length]);
            });
        }
    }

    @Test
    void damagedThingIsNotReturned() throws IOException {
        Shelf shelf = shelf(0);
        long slot = shelf.put(List.of(new byte[] {1, 2, 3})).join()[0];
        byte[] all = content();
        all[Long.BYTES + 1]++;
        Files.write(file(), all);
        assertThatThrownBy(take(shelf, slot)::join).hasCauseInstanceOf(CorruptFileException.class);
    }

    @Test
    void nextProcessInheritsTheSoundThingsAndErasesTheTorn() throws IOException {
        Random random = new Random(2);
        List<byte[]> things = IntStream.range(0, 600)
                .mapToObj(index -> new byte[1 + random.nextInt(index % 50 == 0 ? 400_000 : 2000)])
                .toList();
        things.forEach(thing -> Arrays.fill(thing, (byte) (1 + random.nextInt(100))));
        long[] slots = shelf(0).put(things).join();
        byte[] damaged = content();
        byte[] expected = content();
        List<Integer> sound = new ArrayList<>();
        for (int index = 0; index < slots.length; index++) {
            ShelfSlot slot = ShelfSlot.of(slots[index]);
            int start = (int) slot.position();
            if (index % 3 == 0 || index == slots.length - 1) {
                damaged[start + (index % 2 == 0 ? Long.BYTES : random.nextInt(Long.BYTES))]++;
                Arrays.fill(expected, start, start + slot.bytes(), (byte) 0);
            } else {
                sound.add(index);
            }
        }
        Files.write(file(), Arrays.copyOf(damaged, damaged.length - 5));

        Shelf next = shelf(0);
        List<Shelf.Kept> kept = inheritAll(next);

        assertThat(kept)
                .map(Shelf.Kept::slot)
                .isEqualTo(sound.stream().map(index -> slots[index]).toList());
        assertThat(kept)
                .map(Shelf.Kept::thing)
                .containsExactlyElementsOf(sound.stream().map(things::get).toList());
        assertThat(content()).isEqualTo(Arrays.copyOf(expected, expected.length - ShelfSlot.UNIT_BYTES));

        next.put(Collections.nCopies(300, new byte[100])).join();
        assertThat(Files.size(file())).as("the gaps are used").isLessThan(expected.length);
        sound.forEach(index -> assertThat(take(next, slots[index]).join()).isEqualTo(things.get(index)));
    }

    @Test
    void largeThingFitsTheRoomThatAnEarlierProcessLeft() throws IOException {
        Files.write(file(), new byte[1 << 20]);
        Shelf shelf = shelf(0);
        assertThat(inheritAll(shelf)).isEmpty();
        shelf.put(List.of(new byte[900_000])).join();
        assertThat(Files.size(file())).isEqualTo(1 << 20);
    }

    @Test
    void fullDiskTakesNothing() throws IOException {
        assertThatThrownBy(shelf(Long.MAX_VALUE / 2).put(List.of(new byte[1]))::join)
                .matches(MappedFiles::isFull);
    }

    private Shelf shelf(long reserveBytes) throws IOException {
        return new ShelfFile(file(), new CopyDisk(folder, reserveBytes, new Trash(folder, 0, new Troubles(() -> 0))));
    }

    private byte[] content() {
        try {
            return Files.readAllBytes(file());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path file() {
        return folder.resolve("shelf");
    }

    private static List<Shelf.Kept> inheritAll(Shelf shelf) {
        return Stream.generate(() -> shelf.inherit().join())
                .takeWhile(some -> !some.isEmpty())
                .flatMap(List::stream)
                .toList();
    }

    /** As a copy does that wakes and then changes. */
    static CompletableFuture<byte[]> take(Shelf shelf, long slot) {
        return shelf.read(slot).whenComplete((_, _) -> shelf.erase(slot));
    }
}
