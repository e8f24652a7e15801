package almanac.engine.clean;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.port.ObjectStore;
import almanac.engine.port.ObjectStore.Listed;
import almanac.engine.port.Scheduler;
import almanac.engine.storage.ObjectNames;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ListingsTest {
    /** The objects of a table that can't be read are spared by their owners, so no owner may be left out. */
    @Test
    void listingThatIsCutShortStillHasEveryOwner() {
        List<Listed> packs = IntStream.range(0, 400)
                .mapToObj(index -> new Listed(ObjectNames.pack(1 + index / 100, index % 100), 1))
                .toList();
        Scheduler scheduler = answering(Scheduler.class, arguments -> ((CompletableFuture<?>) arguments[0]).join());
        ObjectStore store = answering(
                ObjectStore.class,
                arguments -> CompletableFuture.completedFuture(packs.stream()
                        .filter(pack -> pack.name().compareTo((String) arguments[1]) > 0)
                        .limit(30)
                        .toList()));

        Map<Long, List<Listed>> listed = Listings.byOwner(scheduler, store, ObjectNames.PACKS, 150);

        assertThat(listed.keySet()).containsExactly(1L, 2L, 3L, 4L);
        assertThat(listed.values()).extracting(List::size).containsExactly(100, 50, 1, 1);
    }

    /** For a port of which only one method is called. */
    private static <T> T answering(Class<T> port, Function<Object[], Object> answer) {
        return port.cast(Proxy.newProxyInstance(
                port.getClassLoader(), new Class<?>[] {port}, (_, _, arguments) -> answer.apply(arguments)));
    }
}
