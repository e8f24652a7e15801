package almanac.engine.clean;

import almanac.engine.catalog.Obstacle;
import almanac.engine.catalog.Transaction;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.AlmanacException;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.ObjectStore.Listed;
import almanac.engine.storage.Damage;
import almanac.engine.storage.ObjectNames;
import almanac.engine.storage.PackShares;
import almanac.engine.storage.ShareList;
import almanac.engine.task.Tasks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the erasures that a few bad blocks hold up. It saves all that can be read of a claim's packs and segments as the segment's
 * next form, and deletes them. The bad blocks become zeros. So it waits until no present version names the claim, and until
 * read errors have had time to pass. What it gives up is history that could not be read anyway.
 *
 * <p>Without the claim's {@link ShareList}, the sound bytes before a bad block have no known owner, and can be neither kept nor
 * zeroed. Then it only deletes objects of which no block at all can be read.
 *
 * <p>Meanwhile the claim is an {@link Obstacle}. Once the operator has given that up, none of these conditions holds it back.
 */
final class Mender {
    private static final Logger LOG = LoggerFactory.getLogger(Mender.class);

    /** It leaves the disks their part of an erasure's hour. */
    private static final long PATIENCE_MILLIS = 30 * 60_000;
    /** The unit in which store nodes check their bytes. */
    private static final int BLOCK_BYTES = 4096;
    /** More than this is likelier a failing disk, which may yet be read, than bad blocks. */
    private static final int MOST_LOST_BYTES = 256 << 10;

    private static final int FORMS_PER_PAGE = 100;

    private final Node node;
    private final Map<Long, Long> damagedSinceMillis = new HashMap<>();
    /** By claim. They share one limit, since a failing disk takes the lists along with the segments. */
    private final Map<Long, Long> bytesLostWithoutAList = new HashMap<>();

    /** The obstacles that can only be given up whole. Tables leave them, so that it costs no present version that can be read. */
    private final Set<Long> unlisted = new HashSet<>();

    Mender(Node node) {
        this.node = node;
    }

    /** Tables must leave the claims before this one. */
    long claimsToLeave() {
        return Stream.concat(damagedSinceMillis.keySet().stream(), unlisted.stream())
                .map(claim -> claim + 1)
                .reduce(0L, Math::max);
    }

    /**
     * @param claims all that hold up an erasure now. They are closed
     * @param isUnnamed whether only the history can name a claim's files
     * @param users the tables whose present or kept versions may name them
     */
    void mend(Set<Long> claims, LongPredicate isUnnamed, LongFunction<List<String>> users, PackShares.Choice purged) {
        unlisted.retainAll(claims);
        for (Versioned<Obstacle> known : node.catalog().list(Obstacle.FAMILY, "")) {
            if (!known.name().equals(Obstacle.UNOWNED_FILES) && !mayBeInTheWay(known.name(), claims)) {
                record(known, null);
            }
        }
        damagedSinceMillis.keySet().retainAll(claims);
        bytesLostWithoutAList.keySet().retainAll(claims);
        for (long claim : claims) {
            node.scheduler()
                    .troubles()
                    .attempt(
                            "mend a segment",
                            ObjectNames.segment(claim),
                            () -> mend(claim, isUnnamed.test(claim), users.apply(claim), purged));
        }
    }

    /** A log's record is its node's to remove, unless that has left the cluster. */
    private boolean mayBeInTheWay(String obstacle, Set<Long> claims) {
        return obstacle.startsWith(Obstacle.LOGS)
                ? node.members().all().stream().map(Obstacle::logsOf).anyMatch(obstacle::startsWith)
                : claims.contains(ObjectNames.owner(obstacle));
    }

    private void record(Versioned<Obstacle> known, @Nullable Obstacle now) {
        if (!Objects.equals(known.value(), now)) {
            node.catalog().swap(new Transaction().replace(known, now));
        }
    }

    private void mend(long claim, boolean isUnnamed, List<String> users, PackShares.Choice purged) {
        // In this order, since a segment is saved before its packs are deleted.
        List<Listed> packs = Listings.byOwner(node, ObjectNames.packsOf(claim)).getOrDefault(claim, List.of());
        List<Listed> forms = Listings.byOwner(node, ObjectNames.segment(claim)).getOrDefault(claim, List.of());
        List<Listed> objects = Stream.concat(forms.stream(), packs.stream()).toList();
        int length = Math.toIntExact(objects.stream()
                .map(object -> Folder.position(object) + object.length())
                .reduce(0L, Math::max));
        List<ShareList.Entry> shares = new Obstacles(node.scheduler(), node.store()).sharesOf(claim, 0, length);
        Obstacle found =
                Obstacle.of(shares.isEmpty() ? Obstacle.Loss.WHOLE_OBJECTS : Obstacle.Loss.UNREADABLE_BLOCKS, users);
        Versioned<Obstacle> known = node.catalog().read(Obstacle.FAMILY, ObjectNames.segment(claim));
        // The operator agreed to one kind of loss.
        boolean isGivenUp =
                known.value() != null && known.get().isGivenUp() && known.get().loss() == found.loss();
        boolean storeMayFail = shares.isEmpty() && !canReadOldestSegmentBesides(claim);
        node.workspace().run(Folder.OWNER, (long) Folder.COPIES * length, () -> {
            Reading reading = new Reading(length, isGivenUp ? Integer.MAX_VALUE : MOST_LOST_BYTES);
            objects.forEach(reading::add);
            bytesLostWithoutAList.put(claim, shares.isEmpty() ? reading.lostBytes : 0L);
            if (reading.lostBytes == 0) {
                record(known, null);
                damagedSinceMillis.remove(claim);
                return;
            }
            if (!isGivenUp) {
                record(known, found);
                if (shares.isEmpty() && !storeMayFail) {
                    unlisted.add(claim);
                }
                if (storeMayFail
                        || reading.lostBytes > MOST_LOST_BYTES
                        || (shares.isEmpty() && !mayGoWithoutAList(reading))) {
                    damagedSinceMillis.remove(claim);
                    return;
                }
                long sinceMillis = damagedSinceMillis.computeIfAbsent(claim, _ -> node.nowMillis());
                if (!isUnnamed || node.nowMillis() - sinceMillis < PATIENCE_MILLIS) {
                    return;
                }
            }
            String last = forms.isEmpty()
                    ? ObjectNames.segment(claim)
                    : forms.getLast().name();
            if (shares.isEmpty() || saveAfter(last, reading.bytes, shares, purged)) {
                LOG.info(
                        "To end an erasure, {} unreadable bytes of history in {} are given up",
                        reading.lostBytes,
                        last);
                Listings.delete(node, shares.isEmpty() ? reading.damaged : objects);
                damagedSinceMillis.remove(claim);
            }
        });
    }

    /** Returns whether the segment's next form was read back as it was saved. */
    private boolean saveAfter(String last, byte[] bytes, List<ShareList.Entry> shares, PackShares.Choice purged) {
        String next = node.compute(() -> {
            ShareList.restoreTrailers(bytes, shares);
            PackShares.erase(bytes, purged);
            return ObjectNames.nextForm(last, 0, bytes);
        });
        node.await(node.store().putToFreeRoom(next, bytes, ObjectStore.Relief.REWRITE));
        return Arrays.equals(bytes, node.await(node.store().get(next, 0, bytes.length, ObjectStore.Lane.BULK)));
    }

    private boolean mayGoWithoutAList(Reading reading) {
        return reading.damaged.stream().mapToLong(Listed::length).sum() == reading.lostBytes
                && bytesLostWithoutAList.values().stream().reduce(0L, Long::sum) <= MOST_LOST_BYTES;
    }

    /** Where no list was read, this tells damage to one claim from errors of the whole store. True if there is no other segment. */
    private boolean canReadOldestSegmentBesides(long claim) {
        return node.await(node.store().list(ObjectNames.SEGMENTS, "", FORMS_PER_PAGE)).stream()
                .filter(form -> ObjectNames.owner(form.name()) != claim)
                .limit(1)
                .allMatch(form -> Tasks.attempt(
                        "read the oldest segment",
                        () -> node.await(node.store().get(form.name(), 0, 1, ObjectStore.Lane.BULK))));
    }

    /** A claim's bytes, each from whichever object gives it. */
    private final class Reading {
        final byte[] bytes;
        final List<Listed> damaged = new ArrayList<>();
        private final int mostLostBytes;
        int lostBytes;

        /** It stops once it has lost more than that. */
        Reading(int length, int mostLostBytes) {
            this.mostLostBytes = mostLostBytes;
            bytes = new byte[length];
        }

        void add(Listed object) {
            int lostBefore = lostBytes;
            add(object, 0, Math.toIntExact(object.length()));
            if (lostBytes > lostBefore) {
                damaged.add(object);
            }
        }

        /** A range that fails is read in halves, down to single blocks. */
        private void add(Listed object, int from, int to) {
            if (lostBytes > mostLostBytes) {
                return;
            }
            try {
                byte[] piece = node.await(node.store().get(object.name(), from, to - from, ObjectStore.Lane.BULK));
                node.compute(() -> PackShares.fillZeros(bytes, Folder.position(object) + from, piece, 0, piece.length));
            } catch (AlmanacException e) {
                if (!Damage.isLoss(e)) {
                    throw e;
                }
                int middle = from + Math.ceilDiv(to - from, BLOCK_BYTES) / 2 * BLOCK_BYTES;
                if (middle == from) {
                    lostBytes += to - from;
                } else {
                    add(object, from, middle);
                    add(object, middle, to);
                }
            }
        }
    }
}
