package almanac.engine.upkeep;

import almanac.engine.AlmanacException;
import almanac.engine.Node;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.ObjectStore.Listed;
import almanac.engine.storage.Damage;
import almanac.engine.storage.ObjectNames;
import almanac.engine.storage.PackShares;
import almanac.engine.task.Tasks;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Joins the packs of a closed claim into one segment. No address changes, so no swap is needed. A pack is deleted only
 * once its bytes have been read back from the saved segment. Any other pack that can be read stays, and is swept with the segment,
 * unless the {@link Eraser} needs it gone.
 */
final class Folder {
    /** In the workspace, of steps that hold a segment as it was and as it is saved. */
    static final String OWNER = "(segments)";

    static final int COPIES = 2;

    private static final int READS_AT_ONCE = 64;

    private final Node node;

    /** The packs that their segment was seen to lack. They need no second look. */
    private final Set<Listed> leftOut = new HashSet<>();

    Folder(Node node) {
        this.node = node;
    }

    /** Of the claims in a listing of all packs, those that still have some to fold. */
    List<Long> due(Map<Long, List<Listed>> packs) {
        leftOut.removeIf(pack -> !packs.containsKey(ObjectNames.owner(pack.name())));
        return packs.entrySet().stream()
                .filter(claim -> !leftOut.containsAll(claim.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Of a listing of all packs, those that their segments lack. */
    List<Listed> leftOut(Map<Long, List<Listed>> packs) {
        return packs.values().stream()
                .flatMap(List::stream)
                .filter(leftOut::contains)
                .toList();
    }

    /** The claim is known to be closed, so every pack that a snapshot can name is in a listing made now. */
    void fold(long claim) {
        List<Listed> listed = Listings.byOwner(node, ObjectNames.packsOf(claim)).getOrDefault(claim, List.of());
        long bytes = listed.stream().mapToLong(Listed::length).sum();
        node.workspace().run(OWNER, COPIES * bytes, () -> fold(claim, readPacks(claim, listed)));
    }

    private void fold(long claim, Map<Listed, byte[]> packs) {
        if (packs.isEmpty()) {
            return;
        }
        // Looked for after the packs: if another cleaner has deleted some of those, its segment is there by now.
        Listed existing = segmentOf(claim);
        // A listed segment may be on one replica only, so it is saved again before the packs go.
        String name = existing != null ? existing.name() : ObjectNames.segment(claim);
        node.await(node.store().put(name, existing != null ? read(existing) : join(packs), ObjectStore.Lane.BULK));
        // Where the name was taken, the other content may have stayed.
        Listed listed = segmentOf(claim);
        if (listed == null) {
            return;
        }
        byte[] saved = read(listed);
        packs.entrySet().removeIf(pack -> {
            boolean lacking = !PackShares.holds(saved, position(pack.getKey()), pack.getValue());
            if (lacking) {
                leftOut.add(pack.getKey());
            }
            return lacking;
        });
        Listings.delete(node, List.copyOf(packs.keySet()));
    }

    private Map<Listed, byte[]> readPacks(long claim, List<Listed> listed) {
        Map<Listed, byte[]> packs = new LinkedHashMap<>();
        Tasks.forEach(node.scheduler(), listed.size(), READS_AT_ONCE, index -> {
            try {
                packs.put(listed.get(index), read(listed.get(index)));
            } catch (MissingObjectException _) {
                // Either its put failed and no snapshot names it, or another cleaner has finished the job.
            } catch (AlmanacException e) {
                if (!Damage.isLoss(e) || segmentOf(claim) == null) {
                    throw e;
                }
                // It was folded, and came back damaged. Nothing can mend it, and it would hold up the fold for good.
                Listings.delete(node, List.of(listed.get(index)));
            }
        });
        return packs;
    }

    /** In its latest form. */
    private @Nullable Listed segmentOf(long claim) {
        List<Listed> listed = Listings.byOwner(node, ObjectNames.segment(claim)).get(claim);
        return listed == null ? null : listed.getLast();
    }

    private static byte[] join(Map<Listed, byte[]> packs) {
        int length = packs.keySet().stream()
                .mapToInt(pack -> Math.toIntExact(position(pack) + pack.length()))
                .max()
                .orElseThrow();
        byte[] segment = new byte[length];
        packs.forEach((pack, bytes) -> System.arraycopy(bytes, 0, segment, position(pack), bytes.length));
        return segment;
    }

    static int position(Listed pack) {
        return Math.toIntExact(ObjectNames.sequence(pack.name()));
    }

    private byte[] read(Listed object) {
        return node.await(node.store().get(object.name(), 0, Math.toIntExact(object.length()), ObjectStore.Lane.BULK));
    }
}
