package almanac.server.store;

import static almanac.engine.port.ObjectStore.Lane.BULK;
import static almanac.engine.port.ObjectStore.Lane.PROMPT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.port.ObjectStore.Listed;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;

/** What every {@link ObjectStore} promises. The tests share one store, each under a prefix of its own. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
public abstract class ObjectStoreContract {
    protected abstract ObjectStore store();

    /** Random bytes, seeded by the name. */
    public static byte[] contentOf(String name, int length) {
        byte[] content = new byte[length];
        new Random(name.hashCode()).nextBytes(content);
        return content;
    }

    public static byte[] streamed(ObjectStore store, String name, int length) {
        byte[] whole = new byte[length];
        store.stream(name, length, (position, piece) -> piece.get(whole, (int) position, piece.remaining()))
                .join();
        return whole;
    }

    @Test
    void everyRangeOfEverySizeReadsBackInBothLanes() {
        Random random = new Random(1);
        for (Lane lane : Lane.values()) {
            for (int length : new int[] {0, 1, 4095, 4096, 4097, 512 << 10, (512 << 10) + 1, (9 << 20) + 5}) {
                String name = "sizes/" + lane.ordinal() + "-" + length;
                byte[] content = contentOf(name, length);
                store().put(name, content, lane).join();
                assertThat(store().get(name, 0, length, lane).join()).isEqualTo(content);
                assertThat(store().get(name, length, 0, lane).join()).isEmpty();
                assertThat(streamed(store(), name, length)).isEqualTo(content);
                for (int i = 0; i < 10; i++) {
                    int from = random.nextInt(length + 1);
                    int to = from + random.nextInt(Math.min(10_000, length - from) + 1);
                    assertThat(store().get(name, from, to - from, lane).join())
                            .isEqualTo(Arrays.copyOfRange(content, from, to));
                }
            }
        }
    }

    @Test
    void concurrentGetsEachGetTheirOwnAnswer() {
        byte[] content = contentOf("many/object", 100_000);
        store().put("many/object", content, PROMPT).join();
        List<CompletableFuture<byte[]>> gets = IntStream.range(0, 300)
                .mapToObj(i -> store().get(i % 10 == 0 ? "many/absent" : "many/object", i * 300L, 700, BULK))
                .toList();
        for (int i = 0; i < gets.size(); i++) {
            if (i % 10 == 0) {
                assertThatThrownBy(gets.get(i)::join).hasCauseInstanceOf(MissingObjectException.class);
            } else {
                assertThat(gets.get(i).join()).isEqualTo(Arrays.copyOfRange(content, i * 300, i * 300 + 700));
            }
        }
    }

    @Test
    void deletedAndUnknownObjectsAreMissing() {
        store().put("gone/small", new byte[10], PROMPT).join();
        store().put("gone/large", new byte[1 << 20], BULK).join();
        awaitAllCopies("gone/");
        store().delete(List.of("gone/small", "gone/large", "gone/never")).join();
        store().delete(List.of()).join();
        for (String name : List.of("gone/small", "gone/large", "gone/never")) {
            assertThatThrownBy(() -> store().get(name, 0, 1, PROMPT).join())
                    .hasCauseInstanceOf(MissingObjectException.class);
            assertThatThrownBy(() -> store().get(name, 0, 0, PROMPT).join())
                    .hasCauseInstanceOf(MissingObjectException.class);
            assertThatThrownBy(() -> streamed(store(), name, 10)).hasCauseInstanceOf(MissingObjectException.class);
        }
        assertThat(store().list("gone/", "", 10).join()).isEmpty();
    }

    @Test
    void aNameCanBePutAgain() {
        byte[] content = contentOf("again/object", 5000);
        store().put("again/object", content, PROMPT).join();
        store().put("again/object", content, BULK).join();
        assertThat(streamed(store(), "again/object", 5000)).isEqualTo(content);
        assertThat(store().list("again/", "", 10).join()).containsExactly(new Listed("again/object", 5000));
    }

    @Test
    void listingsPageInOrderWithinThePrefix() {
        List<Listed> expected = IntStream.range(0, pagedObjects())
                .mapToObj(i -> new Listed("paged/%05d".formatted(i), i % 7))
                .toList();
        store().put("paged-not", new byte[1], BULK).join();
        store().put("pagee", new byte[1], BULK).join();
        expected.stream()
                .map(each -> store().put(each.name(), new byte[(int) each.length()], BULK))
                .toList()
                .forEach(CompletableFuture::join);

        List<Listed> paged = new ArrayList<>();
        for (List<Listed> page = store().list("paged/", "", 400).join();
                !page.isEmpty();
                page = store().list("paged/", page.getLast().name(), 400).join()) {
            assertThat(page).hasSizeLessThanOrEqualTo(400);
            paged.addAll(page);
        }
        assertThat(paged).isEqualTo(expected);
        assertThat(store().list("paged/", "", Integer.MAX_VALUE).join()).isEqualTo(expected);

        awaitAllCopies("paged/");
        store().delete(expected.stream().map(Listed::name).toList()).join();
        assertThat(store().list("paged/", "", 10).join()).isEmpty();
    }

    @Test
    void badNamesAndRangesAreRefused() {
        for (String name : List.of("", "../up", "a/../b", "/root", "-a", "Upper", "a b", "a%2e", "a".repeat(129))) {
            assertThatThrownBy(() -> store().put(name, new byte[1], PROMPT))
                    .isInstanceOf(IllegalArgumentException.class);
        }
        store().put("range/object", new byte[100], PROMPT).join();
        for (int offset : new int[] {95, 100, 200}) {
            assertThatThrownBy(() ->
                            store().get("range/object", offset, 10, PROMPT).join())
                    .hasCauseInstanceOf(IllegalArgumentException.class);
        }
        assertThatThrownBy(() -> streamed(store(), "range/object", 99))
                .hasCauseInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void aFailingSinkFailsOnlyItsOwnStream() {
        byte[] content = contentOf("sink/object", 8 << 20);
        store().put("sink/object", content, BULK).join();
        RuntimeException full = new UncheckedIOException(new IOException("the reader's disk is full"));
        assertThatThrownBy(() -> store().stream("sink/object", content.length, (position, piece) -> {
                            throw full;
                        })
                        .join())
                .cause()
                .isSameAs(full);
        assertThat(streamed(store(), "sink/object", content.length)).isEqualTo(content);
    }

    /** More than fit one page of the store's own listings. */
    protected abstract int pagedObjects();

    /** Waits for copies that trail an answered put, since those may bring a deleted object back. */
    protected void awaitAllCopies(String prefix) {}
}
