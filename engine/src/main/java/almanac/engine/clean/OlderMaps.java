package almanac.engine.clean;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Erasure;
import almanac.engine.catalog.Horizon;
import almanac.engine.catalog.Level;
import almanac.engine.catalog.Membership;
import almanac.engine.catalog.Recovered;
import almanac.engine.catalog.Transaction;
import almanac.engine.catalog.TwoVoters;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Listed;
import almanac.engine.port.Troubles;
import almanac.engine.protocol.Part;
import almanac.engine.protocol.Upload;
import almanac.engine.task.Tasks;
import java.util.List;

/**
 * A forced start goes on from whichever pointer disk is left, and needs all that its map names. That may be any voter's. It may
 * also be that of the third voter of three, which loses its vote after some minutes even if no spare can take it. So once three
 * voters have become two, every other pointer node counts, whatever its state and its other roles. It does so for the history's length,
 * so that a node which never returns doesn't fill the store.
 *
 * <p>Any other disk, such as one that was put back from a copy, can't be waited for. For those the store gets one of the {@link StoredMaps}
 * first. Tasks only.
 */
final class OlderMaps {
    private static final String WORK = "free room and erase purged rows";
    private static final long LOOK_MILLIS = 1000;

    private final Node node;
    private boolean isTrouble;

    /** Of the last map that this cleaner has saved, and seen to precede any forced start. */
    private long savedRevision;

    /** The record of a part can quote a column or a key. So while the saved map has any, a pending erasure needs a new one. */
    private boolean hasSavedParts;

    /** The latest that a deletion has gone by, or is to. */
    private long neededRevision;

    OlderMaps(Node node) {
        this.node = node;
    }

    /** Ends the trouble soon after its cause, and not only at the next round, which another builder may make. */
    void start() {
        Tasks.repeat(node.scheduler(), "look for absent voters", LOOK_MILLIS, () -> {
            if (isTrouble
                    && Tasks.attempt(WORK, () -> requireNone(node.catalog().read(Recovered.FAMILY, "")))) {
                isTrouble = false;
                node.scheduler().troubles().ended(WORK, "");
            }
        });
    }

    /**
     * Whether a forced start could take the map back before the moment at which that record was read, or has done so since. If not,
     * no disk at all takes it back before those erasures.
     */
    boolean mayReturn(Versioned<Recovered> lastLoss, List<Versioned<Erasure>> erasures) {
        Troubles troubles = node.scheduler().troubles();
        isTrouble = !troubles.attempt(WORK, () -> requireNone(lastLoss));
        long erased = hasSavedParts
                        && erasures.stream().anyMatch(erasure -> !erasure.get().isDone())
                ? node.catalog().revision()
                : erasures.stream().map(Versioned::generation).reduce(0L, Math::max);
        return isTrouble || !troubles.attempt("save the map", () -> ruleOutAllBefore(erased, lastLoss));
    }

    /** Deletes what was garbage at that revision, for which {@link #mayReturn} has said no. */
    void delete(List<Listed> garbage, long revision, Versioned<Recovered> lastLoss) {
        if (!garbage.isEmpty()) {
            ruleOutAllBefore(revision, lastLoss);
            Listings.delete(node, garbage);
        }
    }

    /** A store that has no room for the map would never get any without the deletions. It gets the map in the next window. */
    private void ruleOutAllBefore(long revision, Versioned<Recovered> lastLoss) {
        neededRevision = Math.max(neededRevision, revision);
        if (savedRevision >= neededRevision || Level.of(node.catalog()) < StoredMaps.LEVEL) {
            return;
        }
        boolean hasParts = node.catalog().stream(Part.SIZES, "", "")
                .anyMatch(part -> Upload.isRecorded(node.catalog(), Part.uploadOf(part)));
        hasSavedParts |= hasParts;
        long saved;
        try {
            saved = StoredMaps.save(node);
        } catch (AlmanacException e) {
            if (e.code() != ErrorCode.STORAGE_FULL && node.store().hasRoomForUploads()) {
                throw e;
            }
            return;
        }
        // A forced start that has looked before the put would know nothing of it.
        requireNone(lastLoss);
        savedRevision = saved;
        hasSavedParts = hasParts;
    }

    private void requireNone(Versioned<Recovered> lastLoss) {
        Catalog catalog = node.catalog();
        catalog.syncWithAllVoters();
        if (!catalog.holds(lastLoss.unchanged())) {
            throw ErrorCode.UNAVAILABLE.because("The cluster has just been forced to start.");
        }
        Versioned<Membership> members = catalog.read(Membership.FAMILY, "");
        Membership now = members.value();
        if (now == null || now.voters().size() != Membership.FEWEST - 1 || !now.hasReplicated(Role.POINTER)) {
            return;
        }
        boolean isRecent = aloneSince(members) >= Horizon.of(catalog).history().expiredBefore();
        for (Membership.Entry member : now.remaining(Role.POINTER)) {
            if (isRecent && !now.voters().contains(member.id())) {
                throw ErrorCode.UNAVAILABLE.because(
                        "Pointer node " + member.id()
                                + " has lost its vote, and a forced start from it would need the old files. Start, replace or remove it.");
            }
        }
    }

    /** A revision that is not before the last change of the voters. Level 6 has only that of the last change of any member. */
    private long aloneSince(Versioned<Membership> members) {
        Catalog catalog = node.catalog();
        Versioned<TwoVoters> noted = catalog.read(TwoVoters.FAMILY, "");
        if (noted.value() != null) {
            return noted.get().revision();
        }
        if (Level.of(catalog) >= TwoVoters.LEVEL) {
            catalog.swap(
                    new Transaction().require(members.unchanged()).replace(noted, new TwoVoters(members.generation())));
        }
        return members.generation();
    }
}
