package almanac.server.backup;

import almanac.engine.core.Settings;
import almanac.engine.port.ObjectStore;
import almanac.engine.storage.ObjectNames;
import almanac.engine.storage.ShareList;
import almanac.format.bytes.Address;
import almanac.format.bytes.Encoder;
import almanac.format.keyed.FileRef;
import almanac.server.node.Patiently;
import java.util.List;
import java.util.stream.Stream;

/** Puts a recovery's small files into segments, as if claims had written and folded them. */
final class Segments {
    private static final int PAGE = 1000;

    private final ObjectStore store;
    private final Tally tally;
    private final Encoder open = new Encoder(1 << 20);
    private ShareList shares = new ShareList();
    private long claim;
    private int shareStart;

    Segments(ObjectStore store, long firstClaim, Tally tally) {
        this.store = store;
        this.claim = firstClaim;
        this.tally = tally;
    }

    /** A claim above those of all segments in the store. */
    static long firstUnused(ObjectStore store) {
        return Stream.iterate(
                        pageAfter(store, ""),
                        page -> !page.isEmpty(),
                        page -> pageAfter(store, page.getLast().name()))
                .flatMap(List::stream)
                .map(ObjectStore.Listed::name)
                .filter(ObjectNames::isOurs)
                .mapToLong(name -> ObjectNames.owner(name) + 1)
                .max()
                .orElse(0);
    }

    private static List<ObjectStore.Listed> pageAfter(ObjectStore store, String name) {
        return Patiently.await(() -> store.list(ObjectNames.SEGMENTS, name, PAGE));
    }

    int position() {
        return open.size();
    }

    /** A file that isn't inline keeps its address. */
    FileRef place(FileRef file) {
        if (!(file.address() instanceof Address.Inline(byte[] bytes))) {
            return file;
        }
        Address address = new Address.Packed(claim, 0, open.size());
        open.raw(bytes, 0, bytes.length);
        return file.at(address);
    }

    /** Marks a table's files as its share, older than any purge. A segment ends only here, so a copy gets them with one read. */
    void endShare(long tag) {
        place(shares.add(tag, 0, open.size() - shareStart));
        shareStart = open.size();
        if (open.size() >= Settings.Sizes.DEFAULT.segmentBytes()) {
            save();
        }
    }

    /** Returns a number above those of all the claims so far. */
    long save() {
        if (open.size() > 0) {
            byte[] bytes = open.toBytes();
            Patiently.await(() -> store.put(ObjectNames.segment(claim), bytes, ObjectStore.Lane.BULK));
            byte[] list = shares.finish();
            Patiently.await(() -> store.put(ShareList.nameOf(claim), list, ObjectStore.Lane.BULK));
            shares = new ShareList();
            tally.addBytes(bytes.length);
            open.clear();
            shareStart = 0;
        }
        return ++claim;
    }
}
