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
import java.util.Arrays;
import java.util.List;
import java.util.Random;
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
                assertThat(shelf.take(slots[index]).join()).isEqualTo(things.get(index));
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
        all[1]++;
        Files.write(file(), all);
        assertThatThrownBy(shelf.take(slot)::join).hasCauseInstanceOf(CorruptFileException.class);
    }

    @Test
    void fullDiskTakesNothing() throws IOException {
        assertThatThrownBy(shelf(Long.MAX_VALUE / 2).put(List.of(new byte[1]))::join)
                .matches(MappedFiles::isFull);
    }

    private Shelf shelf(long reserveBytes) throws IOException {
        return new ShelfFile(folder, new CopyDisk(folder, reserveBytes, new Trash(folder, 0, new Troubles(() -> 0))));
    }

    private byte[] content() {
        try {
            return Files.readAllBytes(file());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** It has no name but this process's descriptor. */
    private Path file() throws IOException {
        try (Stream<Path> open = Files.list(Path.of("/proc/self/fd"))) {
            return open.filter(this::isShelf).findFirst().orElseThrow();
        }
    }

    private boolean isShelf(Path descriptor) {
        try {
            return Files.readSymbolicLink(descriptor)
                    .toString()
                    .startsWith(folder.resolve("shelf").toString());
        } catch (IOException closed) {
            return false;
        }
    }
}
