package almanac.client;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The tables that one {@link Lookups} keeps in the process. A thread of its own follows them, and publishes each version as a {@link
 * LocalImage}, which {@link LocalLookups} reads on the callers' threads. {@link LocalRoom} chooses the tables, {@link FollowLinks} the
 * nodes, and {@link LocalFolder} keeps them on the disk. All methods are for that thread, unless they say otherwise.
 */
final class LocalTables {
    static final long TICK_MILLIS = 100;

    private static final long REVIEW_MILLIS = 1000;

    /** A review goes over all tables, so new ones may bring it forward only while it takes this small a part of the time. */
    private static final long REST_PER_REVIEW = 20;

    private static final double HALF_LIFE_MILLIS = 20_000;

    /** A table that didn't fit may have shrunk, and one that was refused may no longer be. */
    private static final long ASK_AGAIN_MILLIS = 60_000;

    private static final long MISSING_MILLIS = 1000;

    /** With no current node for this long, {@link #keep} makes do with what the folder had. */
    private static final long OUTAGE_MILLIS = 2500;

    /** Bounds what is remembered of tables that aren't local. */
    private static final int MOST_CANDIDATES = 50_000;

    private static final double FORGOTTEN_SCORE = 0.1;
    private static final long CONFIRM_MILLIS = 10_000;
    private static final int MOST_SHAPES = 10_000;

    final Loop loop;
    final long leaseMillis;
    final LocalRoom room;
    final LocalFolder folder;

    /** Any thread may read both, and add a table. */
    final Map<TableName, LocalTable> byName = new ConcurrentHashMap<>();

    final Map<String, LocalTenant> tenants = new ConcurrentHashMap<>();

    /** Whether its images are also in their {@link KnownTable}s. Those serve only one of a client's local tables at a time. */
    final boolean ownsKnownTables;

    volatile long tokenExpiresAtMillis = LocalClock.FOREVER;

    /** If so, the drop of a table has its tenant's list followed, since an outage may come before the next event that needs it. */
    volatile boolean servesEnricher;

    /** The cluster and its line of history, once they are known. */
    @Nullable
    String identity;

    private final Transport transport;
    private final SeenVersions seen;
    private final Routes routes;
    private final FollowLinks links;
    private final UnfollowedTables unfollowed;
    private final Map<LocalShape, LocalShape> shapes = new HashMap<>();
    private final Set<LocalTenant> requesting = new LinkedHashSet<>();
    private final CountDownLatch heardOfIdentity = new CountDownLatch(1);
    private volatile int localCount;
    private volatile boolean needsReview;
    private long reviewedAtMillis = LocalClock.now();
    private long restUntilMillis = LocalClock.NEVER;
    private long currentAtMillis = LocalClock.now();
    private boolean isClosed;

    /** Any thread. */
    LocalTables(Transport transport, Routes routes, LookupOptions options, boolean ownsKnownTables) {
        this.transport = transport;
        this.seen = transport.seen();
        this.routes = routes;
        this.leaseMillis = options.localLeaseMillis();
        this.ownsKnownTables = ownsKnownTables;
        this.loop = new Loop("almanac-local");
        this.room = new LocalRoom(options.localBytes(), this::isPreferred, this::release);
        this.links = new FollowLinks(this, routes, transport, loop);
        this.unfollowed = new UnfollowedTables(this, transport);
        this.folder = new LocalFolder(this, options.localFolder(), transport.token());
    }

    /** Any thread. */
    void start() {
        needsReview = true;
        folder.start();
        loop.execute(this::tick);
    }

    /**
     * Gives a node that long to say whether the folder's tables are of its cluster, before they can answer. If one has refused the token
     * already, they are gone when this returns. Any other thread.
     */
    void awaitIdentity(long nanos) throws InterruptedException {
        if (room.usedBytes() > 0) {
            var unusedStep = runAndWait(this::step);
            var unused = heardOfIdentity.await(nanos, TimeUnit.NANOSECONDS);
        }
    }

    /** See {@link Lookups#keepLocal}. Any thread. */
    void keep(String name, CompletableFuture<Void> kept) {
        later(() -> keepNow(name, kept));
    }

    /** Nothing is run once these are closed or broken. Any thread. */
    void later(Runnable work) {
        try {
            loop.execute(() -> {
                if (!isClosed) {
                    work.run();
                }
            });
        } catch (RejectedExecutionException ended) {
            // The keeper sees to what is left.
        }
    }

    /** Returns false if these broke first. Any thread. */
    private boolean runAndWait(Runnable work) {
        if (loop.inEventLoop()) {
            loop.guard(work);
            return !loop.isBroken();
        }
        CountDownLatch done = new CountDownLatch(1);
        later(() -> {
            work.run();
            done.countDown();
        });
        while (done.getCount() > 0 && !loop.isBroken()) {
            Waits.uninterrupted(() -> done.await(TICK_MILLIS, TimeUnit.MILLISECONDS));
        }
        return !loop.isBroken();
    }

    /**
     * Follows a tenant's list of tables, but prefers none of them. Any thread.
     *
     * @param lacksTable false to do so only if the list is here already, as from the folder
     */
    void list(String name, boolean lacksTable) {
        LocalTenant tenant = lacksTable && tenants.size() < MOST_CANDIDATES ? tenantOf(name) : tenants.get(name);
        if (tenant != null && LocalClock.now() - tenant.missedAtMillis > REVIEW_MILLIS) {
            tenant.missedAtMillis = LocalClock.now();
            if (!tenant.isWanted) {
                tenant.isWanted = true;
                needsReview = true;
            }
        }
    }

    /** Counts keys that go to the network toward the choice of tables. Any thread. */
    @Nullable
    LocalTable countRemote(TableName name, int keys) {
        LocalTable table = byName.get(name);
        if (table == null && byName.size() - localCount < MOST_CANDIDATES) {
            table = tableOf(name);
        }
        if (table != null) {
            table.remoteKeys += keys;
        }
        return table;
    }

    /** A lookup has been told of a drop before the table's link has. Its rows go, with any that were on their way. Any thread. */
    void noteMissing(TableName name) {
        LocalTable table = byName.get(name);
        if (table != null && table.image != null) {
            later(() -> release(table));
        }
    }

    /** Returns true once the folder has the last versions and is free, or false if these are broken. Any thread. */
    boolean tryClose() {
        boolean isDone = runAndWait(() -> {
            isClosed = true;
            links.closeAll();
            folder.saveAndClose();
            letGo();
        });
        loop.stop();
        return isDone;
    }

    /** Erases broken ones from the process and the folder. Returns false while a thread of theirs is at work. It may be repeated. Any thread. */
    boolean discard() {
        if (!loop.discard()) {
            return false;
        }
        letGo();
        return folder.discard();
    }

    private void letGo() {
        for (LocalTable table : byName.values()) {
            CompletableFuture<Void> waited = table.catchingUp;
            table.catchingUp = null;
            table.image = null;
            show(table.table, null);
            if (waited != null) {
                waited.complete(null);
            }
        }
        tenants.clear();
    }

    LocalTable tableOf(TableName name) {
        return byName.computeIfAbsent(name, unused -> {
            needsReview = true;
            return new LocalTable(this, name);
        });
    }

    LocalTenant tenantOf(String name) {
        return tenants.computeIfAbsent(name, unused -> new LocalTenant(this, name));
    }

    /** Fetches what an earlier client had, as far as this one's token allows. */
    void fetchAgain(FolderFiles.Names names) {
        for (TableName name : names.tables()) {
            LocalTable table = tableOf(name);
            table.isKnownToExist = true;
            table.score = Math.max(table.score, 1);
        }
        names.tenants().forEach(tenant -> list(tenant, /* lacksTable= */ true));
    }

    /** Whether a node has taken the token or refused it, and so the folder has nothing more to give. */
    boolean hasHeardOfIdentity() {
        return heardOfIdentity.getCount() == 0;
    }

    LocalShape shared(LocalShape shape) {
        if (shapes.size() == MOST_SHAPES) {
            shapes.clear();
        }
        return shapes.computeIfAbsent(shape, unused -> shape);
    }

    void show(TableName name, @Nullable LocalImage image) {
        KnownTable known = image == null ? seen.find(name) : seen.known(name);
        if (known != null && ownsKnownTables) {
            known.local = image;
        }
    }

    /** Ends a denial that is older. */
    void noteCurrent(TableName name, long version, long asOfMillis) {
        if (seen.isDenied(name)) {
            long nowNanos = KnownTable.now();
            long ageMillis = LocalClock.now() + 1 - asOfMillis;
            seen.noteCurrent(name, version, nowNanos - TimeUnit.MILLISECONDS.toNanos(ageMillis));
        }
    }

    /** A list that lacks a table gives no version. So one is asked for once it appears, which may be impossible by its first lookup. */
    void confirmIfDenied(TableName name) {
        if (seen.isDenied(name)) {
            long askedAtNanos = KnownTable.now();
            CompletableFuture<Response> reply = transport.attempt(Call.describing(name), transport.choose(List.of()));
            loop.schedule(() -> reply.cancel(true), CONFIRM_MILLIS, TimeUnit.MILLISECONDS);
            var unused = reply.thenAccept(response -> {
                if (response.isSuccess()) {
                    seen.noteCurrent(name, response.json().required("version").asLong(), askedAtNanos);
                }
            });
        }
    }

    long seenVersion(TableName name) {
        KnownTable known = seen.find(name);
        return known == null ? 0 : known.seen();
    }

    void release(LocalTable table) {
        links.unfollow(table);
        table.erase();
        table.notBeforeMillis = LocalClock.now() + TICK_MILLIS;
        needsReview = true;
    }

    void giveUp(LocalTable table, FollowFrame.Refusal refusal) {
        boolean isOverOwnLimit = refusal.bytes() > 0 && refusal.bytes() > table.askedBytes;
        release(table);
        if (!isOverOwnLimit) {
            boolean mayComeBack = refusal.problem().code().equals("table_not_found");
            table.isRefused = !mayComeBack;
            table.expectedBytes = 0;
            table.score = 0;
            table.notBeforeMillis = LocalClock.now() + (mayComeBack ? MISSING_MILLIS : ASK_AGAIN_MILLIS);
            table.missingAtSeen = mayComeBack ? seenVersion(table.table) : -1;
            table.isKnownToExist = false;
            if (mayComeBack && servesEnricher) {
                list(table.table.tenant(), /* lacksTable= */ true);
            }
        }
    }

    void giveUp(LocalTenant tenant, RefusedException why) {
        tenants.remove(tenant.tenant);
        tenant.fail(why);
    }

    void listed(LocalTenant tenant, LocalTenant.Listing listing) {
        if (tenant.isKept) {
            listing.tables().forEach(table -> tableOf(new TableName(tenant.tenant, table)));
            needsReview = true;
            loop.execute(this::reviewIfDue);
        }
    }

    /** Returns whether the node is of another cluster or line of history than the tables, which are then erased. */
    boolean greeted(String nodesIdentity, long expiresAtMillis) {
        boolean isForeign = identity != null && !identity.equals(nodesIdentity);
        if (isForeign) {
            byName.values().forEach(this::forgetSeenVersion);
            eraseAll();
        }
        heardOfIdentity.countDown();
        folder.letNamesGo();
        identity = nodesIdentity;
        tokenExpiresAtMillis = expiresAtMillis;
        return isForeign;
    }

    /** If the client has it from the table's own answers, it would ask the new cluster for it in vain. */
    private void forgetSeenVersion(LocalTable table) {
        LocalImage image = table.image;
        KnownTable known = seen.find(table.table);
        if (image != null && known != null) {
            known.forget(image.version);
        }
    }

    /** Of the token, whoever met it. */
    void noteRefusal(Problem problem) {
        if (problem.code().equals("unauthorized")) {
            folder.keepNames();
            links.closeAll();
            eraseAll();
            heardOfIdentity.countDown();
            List.copyOf(requesting).forEach(tenant -> tenant.fail(new RefusedException(problem)));
        }
    }

    /** In a task of their own, since callers' code runs in them. */
    void completeRequests() {
        if (!requesting.isEmpty()) {
            loop.execute(this::completeReadyRequests);
        }
    }

    private void keepNow(String name, CompletableFuture<Void> kept) {
        LocalTenant tenant = tenantOf(name);
        tenant.isWanted = true;
        tenant.isKept = true;
        tenant.requests.add(kept);
        tenant.requestedAtMillis = LocalClock.now();
        requesting.add(tenant);
        links.follow(tenant);
        LocalTenant.Listing listing = tenant.listing;
        if (listing != null) {
            listed(tenant, listing);
        }
        // Later, so that thousands of calls share one look at those that wait.
        loop.execute(links::placeWaiting);
    }

    private void completeReadyRequests() {
        long nowMillis = LocalClock.now();
        boolean isOut = nowMillis - currentAtMillis > OUTAGE_MILLIS;
        for (LocalTenant tenant : List.copyOf(requesting)) {
            if (tenant.requests.isEmpty() || isReady(tenant, nowMillis, isOut)) {
                List<CompletableFuture<Void>> ready = List.copyOf(tenant.requests);
                tenant.requests.clear();
                requesting.remove(tenant);
                ready.forEach(request -> request.complete(null));
            }
        }
    }

    private boolean isReady(LocalTenant tenant, long nowMillis, boolean isOut) {
        LocalTenant.Listing listing = tenant.listing;
        if (listing == null || !(tenant.isFresh(nowMillis) || (isOut && tenant.isUsable(nowMillis)))) {
            return false;
        }
        for (String name : listing.tables()) {
            LocalTable table = byName.get(new TableName(tenant.tenant, name));
            if (table == null || !(table.isLeftOut() || isHere(table, tenant.requestedAtMillis, nowMillis, isOut))) {
                return false;
            }
        }
        return true;
    }

    /** With what the client had written by then. */
    private boolean isHere(LocalTable table, long sinceMillis, long nowMillis, boolean isOut) {
        LocalImage image = table.image;
        if (image == null || isOut) {
            return image != null && nowMillis <= image.usableUntilMillis;
        }
        return nowMillis <= image.freshUntilMillis
                && !seen.isDenied(table.table)
                && (image.version >= seenVersion(table.table) || table.currentAsOfMillis > sinceMillis);
    }

    private boolean isPreferred(LocalTable table) {
        LocalTenant tenant = tenants.get(table.table.tenant());
        LocalTenant.Listing listing = tenant == null || !tenant.isKept ? null : tenant.listing;
        return listing != null && listing.tables().contains(table.table.table());
    }

    private void eraseAll() {
        byName.values().forEach(this::release);
        for (LocalTenant tenant : tenants.values()) {
            links.unfollow(tenant);
            tenant.forget();
            if (tenant.isWanted) {
                links.follow(tenant);
            }
        }
        folder.saveSoon();
    }

    private void tick() {
        if (!isClosed) {
            step();
            loop.schedule(this::tick, TICK_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void step() {
        long nowMillis = LocalClock.now();
        Problem refusal = routes.takeRefusal();
        if (refusal != null) {
            noteRefusal(refusal);
        }
        if (nowMillis > tokenExpiresAtMillis && room.usedBytes() > 0) {
            folder.keepNames();
            eraseAll();
        }
        reviewIfDue();
        links.tick(nowMillis);
        currentAtMillis = links.reachesCurrentNode(nowMillis) ? nowMillis : currentAtMillis;
        unfollowed.tick(nowMillis);
        folder.tick(nowMillis);
        completeRequests();
    }

    private void reviewIfDue() {
        long nowMillis = LocalClock.now();
        if (!isClosed
                && nowMillis >= restUntilMillis
                && (needsReview || nowMillis - reviewedAtMillis >= REVIEW_MILLIS)) {
            review(nowMillis);
            restUntilMillis = nowMillis + Math.min(REVIEW_MILLIS, REST_PER_REVIEW * (LocalClock.now() - nowMillis));
            links.placeWaiting();
        }
    }

    /** Scores the tables, and follows those that should be local. */
    private void review(long nowMillis) {
        needsReview = false;
        double kept = Math.pow(0.5, (nowMillis - reviewedAtMillis) / HALF_LIFE_MILLIS);
        reviewedAtMillis = nowMillis;
        int local = 0;
        for (LocalTable table : byName.values()) {
            table.rescore(kept);
            local += table.image == null ? 0 : 1;
            if (!links.follows(table) && table.image == null) {
                ageCandidate(table, nowMillis);
            }
        }
        localCount = local;
        for (LocalTable table :
                room.choose(byName.values().stream().filter(this::isCandidate).toList())) {
            if (table.image != null || table.isWanted) {
                links.follow(table);
                links.moveIfBehind(table, nowMillis);
            } else if (table.heldBytes() == 0) {
                links.unfollow(table);
            }
        }
        tenants.values().forEach(tenant -> review(tenant, nowMillis));
    }

    /** Events may name any tenant, and nodes list one that doesn't exist as empty. Such a list goes once no event asks for it. */
    private void review(LocalTenant tenant, long nowMillis) {
        LocalTenant.Listing listing = tenant.listing;
        if (tenant.isWanted
                && !tenant.isKept
                && (listing == null || listing.tables().isEmpty())
                && nowMillis - tenant.missedAtMillis > ASK_AGAIN_MILLIS
                && nowMillis - currentAtMillis < OUTAGE_MILLIS) {
            links.unfollow(tenant);
            tenants.remove(tenant.tenant);
        } else if (tenant.isWanted) {
            links.follow(tenant);
            links.moveIfBehind(tenant, nowMillis);
        }
    }

    private void ageCandidate(LocalTable table, long nowMillis) {
        table.isRefused &= nowMillis < table.notBeforeMillis;
        if (nowMillis - table.sizedAtMillis > ASK_AGAIN_MILLIS) {
            table.expectedBytes = 0;
        }
        if (table.score < FORGOTTEN_SCORE
                && nowMillis >= table.notBeforeMillis
                && !table.needsCurrentNode
                && !isPreferred(table)) {
            byName.remove(table.table);
        }
    }

    /** Many lookups are of tables that don't exist, so one is followed only once a node has answered from it, or listed it. */
    private boolean isCandidate(LocalTable table) {
        return table.image != null
                || (!table.isRefused
                        && (table.isKnownToExist
                                || isPreferred(table)
                                || seenVersion(table.table) > Math.max(0, table.missingAtSeen)));
    }
}
