package almanac.server.store;

import almanac.engine.core.ErrorCode;
import almanac.engine.port.ObjectStore.Lane;
import almanac.server.disk.Seal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Copies objects from a peer to this node's disk, in the bulk lane. Calls block. */
final class PeerCopies {
    private final LocalObjects objects;
    private final LocalReads reads;
    private final Line line;
    private final Set<String> copying = ConcurrentHashMap.newKeySet();

    PeerCopies(LocalObjects objects, LocalReads reads, Line line) {
        this.objects = objects;
        this.reads = reads;
        this.line = line;
    }

    /** Whether a peer's object is better than what this node has. One that was just deleted here is not. */
    boolean wants(Seal offered) {
        return improves(offered).test(objects.catalog().find(offered.name()));
    }

    /**
     * Returns false if an object is already on its way here, or the peer can't read it just now, so that the caller must
     * look again. An object that the peer has lost or deleted meanwhile is passed over.
     */
    boolean copy(Replica peer, List<Seal> offered, Purpose purpose) throws IOException {
        boolean settled = true;
        List<Seal> batch = new ArrayList<>();
        int batchBytes = 0;
        try {
            for (Seal seal : offered) {
                if (!wants(seal)) {
                    continue;
                }
                if (objects.isArriving(seal.name()) || !copying.add(seal.name())) {
                    settled = false;
                    continue;
                }
                if (!wants(seal)) {
                    // Another peer's follower finished it between the two checks above.
                    copying.remove(seal.name());
                    continue;
                }
                batch.add(seal);
                batchBytes += seal.sealedBytes();
                if (batchBytes > Stored.MAX_SMALL_BYTES) {
                    settled &= copyBatch(peer, batch, purpose);
                    batchBytes = 0;
                }
            }
            settled &= copyBatch(peer, batch, purpose);
        } finally {
            release(batch);
        }
        return settled;
    }

    /** Saves a large object as its put would have, but with the peer's bytes. */
    void pull(Replica peer, String name) {
        Wire.Found found = Downloads.fetch(
                line, peer, name, true, source -> objects.saveLarge(name, source, Purpose.BULK_PUT, _ -> true));
        if (found != Wire.Found.YES) {
            throw ErrorCode.UNAVAILABLE.because(peer.node().id() + " didn't send " + name);
        }
    }

    private boolean copyBatch(Replica peer, List<Seal> batch, Purpose purpose) throws IOException {
        List<Seal> small = new ArrayList<>();
        for (Seal seal : batch) {
            if (seal.length() <= Stored.MAX_SMALL_BYTES) {
                small.add(seal);
            } else {
                copyLarge(peer, seal, purpose);
            }
        }
        boolean settled = small.isEmpty() || copySmall(peer, small, purpose);
        release(batch);
        return settled;
    }

    private boolean copySmall(Replica peer, List<Seal> seals, Purpose purpose) {
        List<Wire.Answer> answers = readSealed(peer, seals);
        List<CompletableFuture<Void>> saves = new ArrayList<>();
        for (int i = 0; i < seals.size(); i++) {
            if (answers.get(i).found() == Wire.Found.YES) {
                Seal seal = seals.get(i);
                saves.add(objects.saveSmall(seal.name(), answers.get(i).bytes(), purpose, improves(seal)));
            }
        }
        saves.forEach(CompletableFuture::join);
        return answers.stream().noneMatch(answer -> answer.found() == Wire.Found.UNREADABLE);
    }

    private void copyLarge(Replica peer, Seal seal, Purpose purpose) throws IOException {
        String name = seal.name();
        Wire.Found found = Downloads.fetch(
                line, peer, name, false, source -> objects.saveLarge(name, source, purpose, improves(seal)));
        if (found == Wire.Found.UNSURE && stillHas(peer, seal)) {
            throw new IOException(
                    "could not copy " + name + " from " + peer.node().id());
        }
    }

    /** The peer needn't vouch for an absence, since there is nothing to copy from it either way. */
    private boolean stillHas(Replica peer, Seal seal) {
        Wire.Found found = readSealed(peer, List.of(seal)).getFirst().found();
        return found != Wire.Found.NO && found != Wire.Found.UNSURE;
    }

    /** Only small objects come with their bytes. */
    private List<Wire.Answer> readSealed(Replica peer, List<Seal> seals) {
        List<Wire.Range> ranges = seals.stream()
                .map(seal -> new Wire.Range(seal.name(), Wire.Range.SEALED, 0))
                .toList();
        return Wire.ANSWERS.decode(
                line.post(peer.node(), Wire.READ, Wire.RANGES.encode(ranges), Patience.with(Lane.BULK, peer))
                        .join());
    }

    private Predicate<@Nullable Stored> improves(Seal offered) {
        return local -> local == null
                ? !objects.catalog().wasRecentlyDeleted(offered.name())
                : reads.isCorrupt(local) || offered.supersedes(local.seal());
    }

    private void release(List<Seal> batch) {
        batch.forEach(seal -> copying.remove(seal.name()));
        batch.clear();
    }
}
