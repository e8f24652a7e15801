package almanac.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A tenant whose list of tables is in the process, and perhaps all those tables too. */
final class LocalTenant extends Followed {
    /** @param isComplete false if the token is for only some tables, so that others may exist */
    record Listing(Set<String> tables, boolean isComplete) {}

    final String tenant;

    /** The calls of {@link Lookups#keepLocal} that have yet to complete. */
    final List<CompletableFuture<Void>> requests = new ArrayList<>();

    long requestedAtMillis;

    volatile @Nullable Listing listing;

    /** When a node sent it, by {@link KnownTable#now}. Read this after it. */
    volatile long listedAtNanos = KnownTable.NEVER;

    /** Whether its list is to be followed. False while it is only known from the folder. */
    volatile boolean isWanted;

    /** Whether all its tables are to be local too. */
    volatile boolean isKept;

    /** When an enricher last met a table that it lacks, to the nearest second. */
    volatile long missedAtMillis = LocalClock.NEVER;

    /** Whether a node has vouched for the list since this process started. */
    volatile boolean isConfirmed;

    private final LocalTables owner;

    /** What its link has sent, until that is known to be newer. */
    private @Nullable Listing offered;

    LocalTenant(LocalTables owner, String tenant) {
        super(tenant + "/*");
        this.owner = owner;
        this.tenant = tenant;
    }

    boolean isFresh(long nowMillis) {
        return isConfirmed && isUsable(nowMillis) && nowMillis - currentAsOfMillis <= LocalClock.STALE_MILLIS;
    }

    boolean isUsable(long nowMillis) {
        return listing != null && nowMillis - currentAsOfMillis <= owner.leaseMillis;
    }

    void forget() {
        listing = null;
        currentAsOfMillis = LocalClock.NEVER;
    }

    void fail(AlmanacClientException why) {
        List<CompletableFuture<Void>> failed = List.copyOf(requests);
        requests.clear();
        failed.forEach(request -> request.completeExceptionally(why));
    }

    @Override
    TableName routeName() {
        return new TableName(tenant, "*");
    }

    @Override
    RespCommand command() {
        return RespCommand.of("FOLLOW", name, "0");
    }

    /** A node that is behind may send an older list than the one that is here, so that counts only once it is known to be newer. */
    @Override
    void take(FollowFrame frame) {
        Listing sent = new Listing(Set.copyOf(frame.texts(3)), frame.number(2) != 0);
        if (listing != null && !(isInStep && offered == null)) {
            offered = sent;
        } else {
            adopt(sent);
        }
        isInStep = true;
    }

    @Override
    void noteCurrent(long asOfMillis) {
        if (asOfMillis > currentAsOfMillis) {
            Listing newer = offered;
            if (newer != null) {
                adopt(newer);
            }
            currentAsOfMillis = asOfMillis;
            isConfirmed = true;
            probe = null;
        }
    }

    @Override
    void detached() {
        offered = null;
    }

    @Override
    boolean refused(FollowFrame.Refusal refusal) {
        if (!refusal.problem().isPassing()) {
            owner.giveUp(this, new RefusedException(refusal.problem()));
        }
        return refusal.problem().isPassing();
    }

    private void adopt(Listing next) {
        offered = null;
        listedAtNanos = KnownTable.now();
        Listing last = listing;
        listing = next;
        if (last != null) {
            next.tables().stream()
                    .filter(table -> !last.tables().contains(table))
                    .forEach(table -> owner.confirmIfDenied(new TableName(tenant, table)));
        }
        owner.listed(this, next);
    }
}
