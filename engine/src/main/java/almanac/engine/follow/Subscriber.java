package almanac.engine.follow;

import almanac.engine.admit.Budget;
import almanac.engine.admit.Charge;
import almanac.engine.catalog.Identity;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import almanac.engine.core.TableName;
import almanac.engine.tenant.Grant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;

/**
 * One connection that follows tables. Its subscriptions take turns, a chunk each, and only while the connection takes what they write.
 * So a slow follower holds nothing but its place in each table. On the followers' thread.
 */
public final class Subscriber {
    /** In place of a name, for what ends the connection. */
    private static final String ALL = "*";

    private static final int SUBSCRIPTION_BYTES = 200;
    private static final int SMALL_LOADS = 32;
    private static final int LARGE_LOADS = 1;

    /** Lets a few subscriptions be sent their whole tables at a time, and the others in their order. */
    private final class Loads {
        private final int atOnce;
        private final Set<Subscription> running = new LinkedHashSet<>();
        private final SequencedSet<Subscription> waiting = new LinkedHashSet<>();

        Loads(int atOnce) {
            this.atOnce = atOnce;
        }

        boolean admit(Subscription subscription) {
            (running.size() < atOnce || running.contains(subscription) ? running : waiting).add(subscription);
            return running.contains(subscription);
        }

        void end(Subscription subscription) {
            waiting.remove(subscription);
            if (running.remove(subscription) && !waiting.isEmpty()) {
                Subscription next = waiting.removeFirst();
                running.add(next);
                wake(next);
            }
        }
    }

    final Grant grant;

    private final Followers followers;
    private final Outlet outlet;
    private final Charge charge;
    private final Map<String, Subscription> subscriptions = new LinkedHashMap<>();

    /** Those that may not be level with their topics. */
    private final Set<Subscription> behind = new LinkedHashSet<>();

    /** Those of them that may be able to go on. */
    private final SequencedSet<Subscription> due = new LinkedHashSet<>();

    private final Loads smallLoads = new Loads(SMALL_LOADS);
    private final Loads largeLoads = new Loads(LARGE_LOADS);

    /** It is told how fresh things are once it has been given anything but a refusal. */
    private boolean wantsBeats;

    private boolean owesBeat;

    /** Whether it has been sent a table's first version since it was last told. It needs that word before it can use the table. */
    private boolean awaitsBeat;

    private boolean isResuming;
    private boolean isClosed;

    Subscriber(Followers followers, Grant grant, Outlet outlet) {
        this.followers = followers;
        this.grant = grant;
        this.outlet = outlet;
        this.charge = followers.budget.open(Objects.requireNonNullElse(grant.tenant(), Budget.ALL_TENANTS));
    }

    /** Says whose tables these are, what the node's clock shows, and how long the token lasts. */
    public void info() {
        Identity identity = followers.node.catalog().get(Identity.FAMILY, "");
        if (identity == null) {
            end(ErrorCode.UNAVAILABLE
                    .because("This node has no map yet. Ask another.")
                    .problem());
            return;
        }
        Long expiresMillis = grant.expiresMillis();
        long wallMillis = followers.node.scheduler().wallMillis();
        long leftMillis = expiresMillis == null ? -1 : Math.max(0, expiresMillis - wallMillis);
        wantsBeats = true;
        outlet.write(Frames.info(identity.cluster(), identity.line(), followers.node.nowMillis(), leftMillis));
    }

    /**
     * Follows {@code tenant/table}, or the list {@code tenant/*}, in place of any earlier following of it.
     *
     * @param version what the follower holds, or 0
     * @param maxBytes a larger table is refused if it would have to be sent whole
     */
    public void follow(String name, long version, long maxBytes) {
        if (isClosed) {
            return;
        }
        remove(name);
        try {
            charge.add(SUBSCRIPTION_BYTES);
            try {
                Topic topic = topicOf(name);
                Subscription subscription = topic.subscribe(this, version, maxBytes);
                topic.subscriptions.add(subscription);
                subscriptions.put(subscription.name(), subscription);
                wake(subscription);
            } catch (AlmanacException e) {
                charge.giveBack(SUBSCRIPTION_BYTES);
                throw e;
            }
        } catch (AlmanacException refused) {
            outlet.write(Frames.refusal(name, refused.problem()));
        }
    }

    /** No frame of that name follows the reply. */
    public void unfollow(String name) {
        remove(name);
        outlet.write(new Frames(name).unfollowed().only());
    }

    /** Says why, and ends the connection. */
    public void end(Problem why) {
        if (!isClosed) {
            close();
            outlet.write(Frames.refusal(ALL, why));
            outlet.end();
        }
    }

    /** For when its connection takes bytes again, or has brought commands. Other connections come first. */
    public void resume() {
        if (!isResuming) {
            isResuming = true;
            followers.feeds.post(() -> {
                isResuming = false;
                send();
            });
        }
    }

    public void close() {
        isClosed = true;
        List.copyOf(subscriptions.keySet()).forEach(this::remove);
        charge.close();
        followers.remove(this);
    }

    String payer() {
        return charge.tenant();
    }

    void wake(Subscription subscription) {
        behind.add(subscription);
        if (due.add(subscription) && due.size() == 1) {
            followers.sendSoon(this);
        }
    }

    void sendNow(Subscription subscription) {
        if (behind.contains(subscription)) {
            due.addFirst(subscription);
            send();
        }
    }

    void beat() {
        owesBeat = true;
        followers.sendSoon(this);
    }

    void refuse(Subscription subscription, Problem why) {
        remove(subscription.name());
        outlet.write(Frames.refusal(subscription.name(), why));
        followers.sendSoon(this);
    }

    /** If not, the subscription is woken in its turn. It keeps that until {@link #endLoad}. */
    boolean mayLoad(Subscription subscription, boolean isLarge) {
        (isLarge ? smallLoads : largeLoads).end(subscription);
        return (isLarge ? largeLoads : smallLoads).admit(subscription);
    }

    void endLoad(Subscription subscription) {
        smallLoads.end(subscription);
        largeLoads.end(subscription);
    }

    /** Writes what its connection takes now. */
    void send() {
        if (isClosed || !holdsToken()) {
            return;
        }
        boolean wasWritable = outlet.isWritable();
        while (outlet.isWritable() && !due.isEmpty()) {
            step(due.removeFirst());
        }
        boolean isHeldUp = !outlet.isWritable();
        if ((owesBeat || (awaitsBeat && behind.isEmpty())) && wantsBeats && wasWritable) {
            owesBeat = false;
            awaitsBeat = false;
            outlet.write(freshness());
        }
        outlet.flush();
        if (isHeldUp && outlet.isWritable()) {
            resume();
        }
    }

    private void step(Subscription subscription) {
        try {
            boolean hadState = subscription.hasState;
            Subscription.Progress progress = subscription.step(outlet);
            awaitsBeat |= subscription.hasState && !hadState;
            if (progress == Subscription.Progress.WROTE) {
                due.add(subscription);
            } else if (progress == Subscription.Progress.LEVEL) {
                behind.remove(subscription);
            }
            wantsBeats |= progress != Subscription.Progress.WAITS;
        } catch (AlmanacException refused) {
            refuse(subscription, refused.problem());
        }
    }

    private boolean holdsToken() {
        try {
            followers.tokens.requireStillHolds(grant);
            return true;
        } catch (AlmanacException refused) {
            end(refused.problem());
            return false;
        }
    }

    private byte[] freshness() {
        long nowMillis = followers.node.nowMillis();
        Map<String, Long> exceptions = new HashMap<>();
        Set<String> lagging = followers.lagging.keySet();
        for (String name : lagging.size() < subscriptions.size() ? lagging : subscriptions.keySet()) {
            if (lagging.contains(name) && subscriptions.containsKey(name)) {
                exceptions.put(name, ageOf(followers.asOfMillis(name), nowMillis));
            }
        }
        for (Subscription subscription : behind) {
            if (subscription.hasState) {
                exceptions.put(subscription.name(), -1L);
            }
        }
        return Frames.fresh(nowMillis, ageOf(followers.asOfMillis, nowMillis), exceptions);
    }

    private static long ageOf(long asOfMillis, long nowMillis) {
        return asOfMillis <= Feeds.NEVER ? -1 : nowMillis - asOfMillis;
    }

    private Topic topicOf(String name) {
        String tenant = TenantFeed.tenantIn(name);
        if (tenant != null) {
            TableName.check("tenant", tenant);
            grant.require(tenant, Grant.Access.READ);
            return followers.topic(this, name, paid -> new TenantTopic(followers, paid, tenant));
        }
        TableName table = TableName.parse(name);
        grant.require(table.tenant(), table.table(), Grant.Access.READ);
        return followers.topic(this, name, paid -> new TableTopic(followers, paid, table));
    }

    private void remove(String name) {
        Subscription subscription = subscriptions.remove(name);
        if (subscription != null) {
            behind.remove(subscription);
            due.remove(subscription);
            endLoad(subscription);
            subscription.close();
            charge.giveBack(SUBSCRIPTION_BYTES);
        }
    }
}
