package almanac.engine.upkeep;

import almanac.engine.Node;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore;
import almanac.engine.storage.ObjectNames;
import almanac.engine.task.Tasks;
import java.util.List;

/** Joins the packs of a closed claim into one segment. No address changes, so no swap is needed. */
final class Folder {
    private static final int READS_AT_ONCE = 64;

    private Folder() {}

    /** The claim is known to be closed, so every pack that a snapshot can name is in a listing made now. */
    static void fold(Node node, long claim) {
        List<ObjectStore.Listed> packs =
                Listings.byOwner(node, ObjectNames.packsOf(claim)).get(claim);
        if (packs == null) {
            return;
        }
        // Looked for after the packs: if another cleaner has deleted some of those, its segment is there by now.
        String name = ObjectNames.segment(claim);
        List<ObjectStore.Listed> existing = Listings.byOwner(node, name).get(claim);
        // A listed segment may be on one replica only, so it is saved again before the packs go.
        byte[] segment = existing != null ? read(node, existing.getFirst()) : join(node, claim, packs);
        node.await(node.store().put(name, segment, ObjectStore.Lane.BULK));
        Listings.delete(node, packs);
    }

    private static byte[] join(Node node, long claim, List<ObjectStore.Listed> packs) {
        ObjectStore.Listed last = packs.getLast();
        byte[] segment = new byte[Math.toIntExact(ObjectNames.sequence(last.name()) + last.length())];
        Tasks.forEach(node.scheduler(), packs.size(), READS_AT_ONCE, index -> {
            ObjectStore.Listed pack = packs.get(index);
            try {
                byte[] bytes = read(node, pack);
                System.arraycopy(bytes, 0, segment, (int) ObjectNames.sequence(pack.name()), bytes.length);
            } catch (MissingObjectException e) {
                // Either its put failed and no snapshot names it, or another cleaner has finished the job.
                if (!Listings.byOwner(node, ObjectNames.segment(claim)).isEmpty()) {
                    throw e;
                }
            }
        });
        return segment;
    }

    private static byte[] read(Node node, ObjectStore.Listed object) {
        return node.await(node.store().get(object.name(), 0, Math.toIntExact(object.length()), ObjectStore.Lane.BULK));
    }
}
