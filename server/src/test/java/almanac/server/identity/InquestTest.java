package almanac.server.identity;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.catalog.Pointer;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.port.PointerStore.Change;
import almanac.engine.port.PointerStore.Changes;
import almanac.engine.storage.ObjectNames;
import almanac.format.bytes.Address;
import almanac.format.keyed.FileRef;
import almanac.format.snapshot.Base;
import almanac.server.copy.MemoryStore;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class InquestTest {
    private final History history = new History();
    private final Point now = history.begin(100);
    private final MemoryStore store = new MemoryStore();

    @Test
    void anyNodeThatSawALaterSwapStopsTheStartUnlessItIsForced() {
        assertThatThrownBy(() -> weigh(now, now, now.at(101), false)).hasMessageContaining("older than what a node");
        assertThatCode(() -> weigh(now, now, now.at(101), true)).doesNotThrowAnyException();
    }

    @Test
    void notEvenAForcedStartTakesAnotherClustersStore() {
        assertThatThrownBy(() -> weigh(history.begin(500), now, null, true)).hasMessageContaining("the store belongs");
        assertThatThrownBy(() -> weigh(null, now, null, true)).hasMessageContaining("newly formatted");
    }

    @Test
    void nodeOfAnotherClusterStopsTheStartOnlyIfTheStoreCannotVouch() {
        Point other = history.begin(500);

        assertThatCode(() -> weigh(now, now, other, false)).doesNotThrowAnyException();
        assertThatThrownBy(() -> weigh(null, null, other, false)).hasMessageContaining("a node belongs");
    }

    @Test
    void secondGroupDoesNotStartBesideOneThatRunsEvenIfItLacksNothing() {
        List<Testimony> words = List.of(new Testimony("the store", now, true, null));

        assertThatThrownBy(() -> Inquest.weigh(now, words, words, true)).hasMessageContaining("already running");
    }

    @Test
    void emptyStoreGoesToAMapWithTablesOnceAFolderIsForced() {
        Testimony empty = new Testimony("store-1", null, false, null);
        Testimony forced = new Testimony("store-2", null, false, null, Standing.SETTLED, null, 0);
        Changes map = mapNaming(sealed(1), 50);

        assertThatThrownBy(() -> Adoption.check(map, store, List.of(empty))).hasMessageContaining("lacks");
        assertThatCode(() -> Adoption.check(map, store, List.of(empty, forced))).doesNotThrowAnyException();

        store.put(ObjectNames.segment(51), sealed(1), Lane.BULK).join();
        assertThatThrownBy(() -> Adoption.check(map, store, List.of(forced))).hasMessageContaining("never wrote");
    }

    @Test
    void forcedFolderGivesNoOtherClustersObjectsToAMap() {
        Testimony forced = new Testimony("store-1", null, false, null, Standing.SETTLED, null, 0);
        store.put(ObjectNames.pack(7, 0), sealed(2), Lane.BULK).join();

        assertThatThrownBy(() -> Adoption.check(mapNaming(sealed(1), 50), store, List.of(forced)))
                .hasMessageContaining("lacks");
    }

    @Test
    void storeWithoutAMarkGoesOnlyToTheMapThatWroteIt() {
        byte[] snapshot = sealed(1);
        store.put("base/readme", snapshot, Lane.BULK).join();
        Changes formatted = new Changes(0, true, List.of());
        assertThatCode(() -> Adoption.check(formatted, store, List.of())).doesNotThrowAnyException();
        assertThatThrownBy(() -> Adoption.check(mapNaming(snapshot, 50), store, List.of()))
                .hasMessageContaining("lacks");

        store.put(ObjectNames.pack(50, 0), snapshot, Lane.BULK).join();
        assertThatCode(() -> Adoption.check(mapNaming(snapshot, 50), store, List.of()))
                .doesNotThrowAnyException();
        assertThatThrownBy(() -> Adoption.check(formatted, store, List.of())).hasMessageContaining("never wrote");
        assertThatThrownBy(() -> Adoption.check(new Changes(900, true, List.of()), store, List.of()))
                .hasMessageContaining("never wrote");
        assertThatThrownBy(() -> Adoption.check(mapNaming(sealed(2), 50), store, List.of()))
                .hasMessageContaining("lacks");

        store.put(ObjectNames.segment(51), snapshot, Lane.BULK).join();
        assertThatThrownBy(() -> Adoption.check(mapNaming(snapshot, 50), store, List.of()))
                .hasMessageContaining("never wrote");
    }

    @Test
    void tableThatNeedsNoObjectVouchesForNoStore() {
        byte[] snapshot = sealed(1);
        byte[] forgotten = Pointer.FAMILY.encoder().apply(new Pointer(2, false, Base.NONE.encode(), 0));
        List<Change> changes = new ArrayList<>();
        for (int table = 0; table < 20; table++) {
            changes.add(new Change(Pointer.FAMILY.key("acme/dropped" + table), 40, forgotten));
        }
        Changes onlyDropped = new Changes(50, true, List.copyOf(changes));
        changes.addAll(mapNaming(snapshot, 50).changes());
        Changes map = new Changes(50, true, changes);

        assertThatThrownBy(() -> Adoption.check(map, store, List.of())).hasMessageContaining("lacks");
        assertThatCode(() -> Adoption.check(onlyDropped, store, List.of())).doesNotThrowAnyException();

        store.put(ObjectNames.pack(50, 0), snapshot, Lane.BULK).join();
        assertThatCode(() -> Adoption.check(map, store, List.of())).doesNotThrowAnyException();
        assertThatThrownBy(() -> Adoption.check(onlyDropped, store, List.of())).hasMessageContaining("never wrote");
    }

    private static byte[] sealed(int content) {
        CRC32C checksum = new CRC32C();
        checksum.update(content);
        return ByteBuffer.allocate(5)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put((byte) content)
                .putInt((int) checksum.getValue())
                .array();
    }

    private static Changes mapNaming(byte[] snapshot, long revision) {
        FileRef file = new FileRef(
                new Address.Packed(revision, 0, 0),
                snapshot.length,
                ByteBuffer.wrap(snapshot).order(ByteOrder.LITTLE_ENDIAN).getInt(1),
                0,
                0);
        byte[] pointer = Pointer.FAMILY.encoder().apply(new Pointer(1, true, file, 0));
        return new Changes(revision, true, List.of(new Change(Pointer.FAMILY.key("acme/t"), revision, pointer)));
    }

    private static void weigh(Point map, Point inStore, Point onNode, boolean forced) {
        Testimony ofStore = new Testimony("the store", inStore, false, null);
        Inquest.weigh(map, List.of(ofStore), List.of(ofStore, new Testimony("a node", onNode, false, null)), forced);
    }
}
