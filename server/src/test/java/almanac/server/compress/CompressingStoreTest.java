package almanac.server.compress;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.core.AlmanacException;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.port.ObjectStore.Listed;
import almanac.engine.port.ObjectStore.Relief;
import almanac.engine.storage.ObjectNames;
import almanac.server.store.ClosableObjectStore;
import almanac.server.store.Frames;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

class CompressingStoreTest {
    private static final String NAME = "base/1/1";

    private final Random random = new Random(1);
    private final Shelf shelf = new Shelf();

    @Test
    void everyRangeAndStreamGivesThePlainBytesWhateverTheReadersSetting() {
        for (int length : new int[] {1 << 20, (1 << 20) + 1, 1_234_567}) {
            byte[] file = file(length, 10);
            try (CompressingStore writer = new CompressingStore(shelf, true);
                    CompressingStore reader = new CompressingStore(shelf, false)) {
                writer.put(NAME, file, Lane.BULK).join();
                assertThat(shelf.stored(NAME).length).isLessThan(length / 2);
                for (int round = 0; round < 200; round++) {
                    int from = round % 4 == 0 ? random.nextInt(33) * Frames.BLOCK_BYTES : random.nextInt(length + 1);
                    int to = Math.min(length, from + random.nextInt(1 << random.nextInt(22)));
                    assertThat(reader.get(NAME, from, to - from, Lane.PROMPT).join())
                            .isEqualTo(Arrays.copyOfRange(file, from, to));
                }
                for (int round = 0; round < 20; round++) {
                    assertThat(streamed(reader, length)).isEqualTo(file);
                }
                assertThatThrownBy(reader.get(NAME, length, 1, Lane.BULK)::join)
                        .hasCauseInstanceOf(IllegalArgumentException.class);
            }
        }
    }

    @Test
    void aDifferenceIsPackedWhateverTheSettingAndOtherRunsAreNot() {
        String difference = "run/0000000000000001/0000000080000002";
        String edits = "run/0000000000000001/0000000000000002";
        byte[] file = file(100_000, 10);
        try (CompressingStore store = new CompressingStore(shelf, false)) {
            store.put(difference, file, Lane.BULK).join();
            store.put(edits, file, Lane.BULK).join();

            assertThat(shelf.stored(difference).length).isLessThan(file.length / 2);
            assertThat(shelf.stored(edits)).isEqualTo(file);
            assertThat(store.get(difference, 40_000, 50, Lane.PROMPT).join())
                    .isEqualTo(Arrays.copyOfRange(file, 40_000, 40_050));
        }
    }

    @Test
    void anErasedSegmentTakesTheRoomOfWhatIsLeftAndIsListedAndReadAsItWasPut() {
        byte[] segment = file(1_000_000, 256);
        for (int share = 0; share < segment.length; share += 1000) {
            Arrays.fill(segment, share, share + 900, (byte) 0);
        }
        String name = ObjectNames.nextForm(ObjectNames.segment(1), 0, segment);
        try (CompressingStore store = new CompressingStore(shelf, false)) {
            store.putToFreeRoom(name, segment, Relief.REWRITE).join();

            assertThat(shelf.stored(name).length).isLessThan(segment.length / 8);
            assertThat(store.list("", "", 1).join()).containsExactly(new Listed(name, segment.length));
            assertThat(store.get(name, 0, segment.length, Lane.BULK).join()).isEqualTo(segment);
        }
    }

    @Test
    void otherObjectsAndFilesThatDoNotShrinkStayPlain() {
        try (CompressingStore store = new CompressingStore(shelf, true)) {
            byte[] noise = file(1 << 20, 256);
            store.put(NAME, noise, Lane.BULK).join();
            assertThat(shelf.stored(NAME)).isEqualTo(noise);
            assertThat(streamed(store, noise.length)).isEqualTo(noise);

            byte[] lookalike = Frames.compress(file(1 << 22, 10));
            store.put("part/1/1", lookalike, Lane.BULK).join();
            assertThat(store.get("part/1/1", 0, lookalike.length, Lane.BULK).join())
                    .isEqualTo(lookalike);
        }
    }

    @Test
    void aMissingFileOrADamagedTableIsReportedAndNotRemembered() {
        byte[] file = file(1 << 20, 10);
        try (CompressingStore store = new CompressingStore(shelf, true)) {
            assertThatThrownBy(store.get(NAME, 0, 1, Lane.PROMPT)::join)
                    .hasCauseInstanceOf(MissingObjectException.class);
            store.put(NAME, file, Lane.BULK).join();
            for (int place : new int[] {1, Frames.HEADER_BYTES + 9}) {
                shelf.stored(NAME)[place] ^= 2;
                assertThatThrownBy(store.get(NAME, 0, 1, Lane.PROMPT)::join).hasCauseInstanceOf(AlmanacException.class);
                shelf.stored(NAME)[place] ^= 2;
            }
            assertThat(streamed(store, file.length)).isEqualTo(file);
        }
    }

    private byte[] file(int length, int symbols) {
        byte[] file = new byte[length];
        for (int at = 0; at < length; at++) {
            file[at] = (byte) random.nextInt(symbols);
        }
        file[0] = 'A';
        return file;
    }

    private static byte[] streamed(CompressingStore store, int length) {
        byte[] plain = new byte[length];
        store.stream(NAME, length, (position, piece) -> piece.get(plain, (int) position, piece.remaining()))
                .join();
        return plain;
    }

    /** Streams in pieces of any size, and always starts over once, as after the failure of a replica. */
    private final class Shelf implements ClosableObjectStore {
        private final Map<String, byte[]> objects = new ConcurrentHashMap<>();

        byte[] stored(String name) {
            return Objects.requireNonNull(objects.get(name));
        }

        @Override
        public CompletableFuture<Void> put(String name, byte[] content, Lane lane) {
            return CompletableFuture.runAsync(() -> objects.put(name, content), Runnable::run);
        }

        @Override
        public CompletableFuture<byte[]> get(String name, long offset, int length, Lane lane) {
            return objects.containsKey(name)
                    ? completedFuture(Arrays.copyOfRange(stored(name), (int) offset, (int) offset + length))
                    : failedFuture(new MissingObjectException(name));
        }

        @Override
        public CompletableFuture<Void> stream(String name, long length, Sink sink) {
            byte[] bytes = stored(name);
            assertThat(length).isEqualTo(bytes.length);
            for (int end : new int[] {random.nextInt(bytes.length), bytes.length}) {
                for (int at = 0; at < end; ) {
                    int piece = Math.min(end - at, 1 + random.nextInt(1 << random.nextInt(20)));
                    sink.accept(at, ByteBuffer.wrap(bytes, at, piece));
                    at += piece;
                }
            }
            return CompletableFuture.allOf();
        }

        @Override
        public CompletableFuture<List<Listed>> list(String prefix, String after, int limit) {
            return completedFuture(objects.keySet().stream()
                    .map(name -> new Listed(name, stored(name).length))
                    .toList());
        }

        @Override
        public CompletableFuture<Void> delete(List<String> names) {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean hasRoomForUploads() {
            return true;
        }

        @Override
        public void close() {}
    }
}
