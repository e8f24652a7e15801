package almanac.engine.clean;

import almanac.engine.core.AlmanacException;
import almanac.engine.node.Node;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.ObjectStore.Listed;
import almanac.engine.storage.Damage;
import almanac.engine.storage.ObjectNames;
import almanac.engine.storage.PackShares;
import almanac.engine.storage.ShareList;
import almanac.engine.task.Tasks;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Joins the packs of a closed claim into one segment. No address changes, so no swap is needed. A pack is deleted only
 * once its bytes have been read back from the saved segment. Any other pack that can be read stays, and is swept with the segment,
 * unless the {@link Eraser} needs it gone. A damaged one leaves a gap, and goes only if the segment is seen to have it.
 */
final class Folder {
    /** In the workspace, of steps that hold a segment as it was and as it is saved. */
    static final String OWNER = "(segments)";

    static final int COPIES = 2;

    private static final int READS_AT_ONCE = 64;

    private final Node node;

    /** The packs that their segment was seen to lack. They need no second look. */
    private final Set<Listed> leftOut = new HashSet<>();

    /** The packs that the last fold of their claim found damaged. */
    private final Set<Listed> stuck = new HashSet<>();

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
        return among(packs, leftOut::contains).toList();
    }

    /** Of a listing of all packs, those that damage keeps from being folded. */
    List<Listed> stuck(Map<Long, List<Listed>> packs) {
        stuck.removeIf(pack -> !packs.containsKey(ObjectNames.owner(pack.name())));
        return among(packs, stuck::contains).toList();
    }

    /** In a listing of all packs, the first claim with one that is neither left out nor stuck. */
    long firstAwaited(Map<Long, List<Listed>> packs) {
        return among(packs, pack -> !leftOut.contains(pack) && !stuck.contains(pack))
                .map(pack -> ObjectNames.owner(pack.name()))
                .reduce(Long.MAX_VALUE, Math::min);
    }

    private static Stream<Listed> among(Map<Long, List<Listed>> packs, Predicate<Listed> test) {
        return packs.values().stream().flatMap(List::stream).filter(test);
    }

    /**
     * The claim is known to be closed, so every pack that a snapshot can name is in a listing made now.
     *
     * @param purged if an erasure waits for this fold, the shares to leave out at once, since a full store has room only for the rest
     */
    void fold(long claim, PackShares.@Nullable Choice purged) {
        List<Listed> listed = Listings.byOwner(node, ObjectNames.packsOf(claim)).getOrDefault(claim, List.of());
        long bytes = listed.stream().mapToLong(Listed::length).sum();
        node.workspace().run(OWNER, COPIES * bytes, () -> fold(claim, listed, purged));
    }

    private void fold(long claim, List<Listed> listed, PackShares.@Nullable Choice purged) {
        Map<Listed, AlmanacException> damaged = new LinkedHashMap<>();
        Map<Listed, byte[]> packs = readPacks(listed, damaged);
        packs.keySet().forEach(stuck::remove);
        stuck.addAll(damaged.keySet());
        if (packs.isEmpty() && damaged.isEmpty()) {
            return;
        }
        // Looked for after the packs: if another cleaner has deleted some of those, its segment is there by now.
        Listed existing = segmentOf(claim);
        if (existing != null) {
            saveAgain(existing, packs, purged);
        } else if (damaged.isEmpty() && purged == null) {
            save(ObjectNames.segment(claim), join(packs), false);
        } else if (packs.isEmpty()) {
            throw damaged.values().iterator().next();
        } else {
            saveAsLaterForm(ObjectNames.segment(claim), join(packs), purged);
        }
        // Where the name was taken, the other content may have stayed.
        Listed segment = segmentOf(claim);
        if (segment == null) {
            return;
        }
        byte[] saved = read(segment);
        List<Listed> held = new ArrayList<>();
        packs.forEach((pack, bytes) -> (PackShares.holds(saved, position(pack), bytes) ? held : leftOut).add(pack));
        damaged.keySet().stream()
                .filter(pack -> PackShares.hasPack(saved, position(pack), pack.length()))
                .forEach(held::add);
        Listings.delete(node, held);
        // A gap may yet be filled, and the list would then miss that pack's shares.
        if (Listings.byOwner(node, ShareList.nameOf(claim)).isEmpty()
                && node.compute(() -> PackShares.hasNoGap(saved, saved.length))) {
            byte[] list = node.compute(() -> ShareList.of(saved));
            Tasks.attempt("list a claim's shares", () -> save(ShareList.nameOf(claim), list, false));
        }
        held.forEach(damaged::remove);
        if (!damaged.isEmpty()) {
            throw damaged.values().iterator().next();
        }
    }

    /** Another cleaner may have more of the packs, and deletes them once its segment is saved, so this can't take the same name. */
    private void saveAsLaterForm(String first, byte[] joined, PackShares.@Nullable Choice purged) {
        String name = node.compute(() -> {
            if (purged != null) {
                PackShares.erase(joined, purged);
            }
            return ObjectNames.nextForm(first, 0, joined);
        });
        save(name, joined, purged != null);
    }

    /** A listed segment may be on one replica only, and that may be damaged. */
    private void saveAgain(Listed segment, Map<Listed, byte[]> packs, PackShares.@Nullable Choice purged) {
        try {
            save(segment.name(), read(segment), purged != null);
        } catch (AlmanacException e) {
            // The packs would bring back what is erased in a later form.
            if (!Damage.isLoss(e) || packs.isEmpty() || !ObjectNames.isFirstForm(segment.name())) {
                throw e;
            }
            byte[] joined = join(packs);
            if (!PackShares.hasNoGap(joined, segment.length())) {
                throw e;
            }
            saveAsLaterForm(segment.name(), joined, purged);
        }
    }

    private void save(String name, byte[] content, boolean freesRoom) {
        node.await(
                freesRoom
                        ? node.store().putToFreeRoom(name, content, ObjectStore.Relief.REWRITE)
                        : node.store().put(name, content, ObjectStore.Lane.BULK));
    }

    private Map<Listed, byte[]> readPacks(List<Listed> listed, Map<Listed, AlmanacException> damaged) {
        Map<Listed, byte[]> packs = new LinkedHashMap<>();
        Tasks.forEach(node.scheduler(), listed.size(), READS_AT_ONCE, index -> {
            try {
                packs.put(listed.get(index), read(listed.get(index)));
            } catch (MissingObjectException _) {
                // Either its put failed and no snapshot names it, or another cleaner has finished the job.
            } catch (AlmanacException e) {
                if (!Damage.isLoss(e)) {
                    throw e;
                }
                damaged.put(listed.get(index), e);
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

    /** Of a pack or a segment, in its claim. */
    static int position(Listed object) {
        return object.name().startsWith(ObjectNames.PACKS) ? Math.toIntExact(ObjectNames.sequence(object.name())) : 0;
    }

    private byte[] read(Listed object) {
        return node.await(node.store().get(object.name(), 0, Math.toIntExact(object.length()), ObjectStore.Lane.BULK));
    }
}
