package almanac.engine.clean;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Ids;
import almanac.engine.catalog.Versioned;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.ObjectStore.Listed;
import almanac.engine.port.PointerStore.Change;
import almanac.engine.port.PointerStore.Changes;
import almanac.engine.protocol.Part;
import almanac.engine.protocol.Upload;
import almanac.engine.storage.Damage;
import almanac.engine.storage.ObjectNames;
import almanac.engine.task.Tasks;
import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.keyed.FileRef;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies of the whole map in the store. The cleaner saves one before it deletes what an earlier map names, and a forced start from
 * an older disk goes on from that. Each is of a committed revision, so the start is as from a disk that stopped there.
 *
 * <p>A copy is a row of pieces, named by its revision, a random number and their positions. Each piece says how many there are.
 */
public final class StoredMaps {
    public static final String PREFIX = "map/";
    static final int LEVEL = 7;

    private static final Logger LOG = LoggerFactory.getLogger(StoredMaps.class);
    private static final int FORMAT_VERSION = 1;
    private static final int PIECE_BYTES = 1 << 20;
    private static final int PIECES_AT_ONCE = 4;

    /** How the caller waits, since a pointer node has no scheduler yet. */
    public interface Waiter {
        <T> T await(CompletableFuture<T> future);
    }

    private StoredMaps() {}

    /** Saves the mirror without the parts of ended uploads, deletes the earlier copies, and returns its revision. Tasks only. */
    static long save(Node node) {
        Catalog catalog = node.catalog();
        long revision = catalog.revision();
        Set<String> ofEndedUploads = catalog.stream(Part.SIZES, "", "")
                .filter(part -> !Upload.isRecorded(catalog, Part.uploadOf(part)))
                .map(Versioned::key)
                .collect(Collectors.toSet());
        List<Change> records = catalog.share(null)
                .filter(record -> !ofEndedUploads.contains(record.key()))
                .toList();
        List<List<Change>> pieces = node.compute(() -> cut(records));
        // Two cleaners may cut the same revision differently.
        String stem = PREFIX + Ids.text(revision) + "x" + Ids.text(Ids.next(node.scheduler())) + "x";
        try {
            Tasks.forEach(node.scheduler(), pieces.size(), PIECES_AT_ONCE, index -> {
                byte[] piece = node.compute(() -> encode(pieces.size(), pieces.get(index)));
                node.await(node.store().putToFreeRoom(stem + Ids.text(index), piece, ObjectStore.Relief.REWRITE));
            });
        } catch (RuntimeException e) {
            Tasks.attempt(
                    "delete an unfinished map", () -> Listings.delete(node, list(node.store(), node::await, stem)));
            throw e;
        }
        Listings.delete(
                node,
                list(node.store(), node::await, PREFIX).stream()
                        .filter(piece -> ObjectNames.owner(piece.name()) < revision)
                        .toList());
        return revision;
    }

    /** The latest whole copy after that revision. Fails with {@code UNAVAILABLE} while the store can't tell. */
    public static Optional<Changes> latestAfter(long revision, ObjectStore store, Waiter waiter) {
        NavigableMap<String, List<Listed>> copies = new TreeMap<>();
        for (Listed piece : list(store, waiter, PREFIX)) {
            if (ObjectNames.owner(piece.name()) > revision) {
                String stem = piece.name().substring(0, piece.name().lastIndexOf('x') + 1);
                copies.computeIfAbsent(stem, _ -> new ArrayList<>()).add(piece);
            }
        }
        return copies.descendingMap().values().stream()
                .flatMap(pieces -> read(pieces, store, waiter).stream())
                .findFirst();
    }

    /** Empty if its cleaner never finished it, or if the store has lost some of it. */
    private static Optional<Changes> read(List<Listed> pieces, ObjectStore store, Waiter waiter) {
        List<Change> records = new ArrayList<>();
        for (Listed piece : pieces) {
            byte[] bytes;
            try {
                bytes = waiter.await(
                        store.get(piece.name(), 0, Math.toIntExact(piece.length()), ObjectStore.Lane.BULK));
                FileRef.verifySealed(bytes);
            } catch (RuntimeException e) {
                if (!Damage.isLoss(e)) {
                    throw e;
                }
                LOG.warn("The forced start can't go on from {}", piece.name(), e);
                return Optional.empty();
            }
            Decoder in = new Decoder(bytes).expectFormat(FORMAT_VERSION, "a stored map");
            if (in.count() != pieces.size()) {
                return Optional.empty();
            }
            records.addAll(in.list(_ -> new Change(in.text(), in.number(), in.bytes())));
        }
        return Optional.of(new Changes(ObjectNames.owner(pieces.getFirst().name()), true, records));
    }

    private static List<List<Change>> cut(List<Change> records) {
        List<List<Change>> pieces = new ArrayList<>();
        int from = 0;
        long bytes = 0;
        for (int index = 0; index < records.size(); index++) {
            Change record = records.get(index);
            bytes += record.key().length() + Objects.requireNonNull(record.value()).length;
            if (bytes >= PIECE_BYTES || index == records.size() - 1) {
                pieces.add(records.subList(from, index + 1));
                from = index + 1;
                bytes = 0;
            }
        }
        return pieces;
    }

    private static byte[] encode(int pieces, List<Change> records) {
        Encoder out = new Encoder().number(FORMAT_VERSION).number(pieces);
        out.list(
                records,
                (record, _) -> out.text(record.key())
                        .number(record.generation())
                        .bytes(Objects.requireNonNull(record.value())));
        return FileRef.seal(out).inlineBytes();
    }

    private static List<Listed> list(ObjectStore store, Waiter waiter, String prefix) {
        List<Listed> pieces = new ArrayList<>();
        Listings.scan(waiter, store, prefix, "", pieces::add);
        return pieces;
    }
}
