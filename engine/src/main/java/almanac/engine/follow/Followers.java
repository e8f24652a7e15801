package almanac.engine.follow;

import almanac.engine.admit.Budget;
import almanac.engine.admit.Charge;
import almanac.engine.copy.FollowedCopies;
import almanac.engine.history.OpenTable;
import almanac.engine.node.Node;
import almanac.engine.tenant.Grant;
import almanac.engine.tenant.Tokens;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A serving node's followers. All their state belongs to one thread, which is neither the engine's nor one that answers lookups. Changes
 * go out in rounds, so that a follower of busy tables costs a write for each round and not for each edit.
 */
public final class Followers {
    private static final long ROUND_MILLIS = 25;
    private static final int SMALL_ERRANDS = 16;
    private static final int LARGE_ERRANDS = 2;

    /** About what a topic, its feed and its copy's snapshot take. */
    private static final int TOPIC_BYTES = 2000;

    /** For the node's metrics. */
    public record Counts(int followers, int followed, long cachedBytes) {}

    final Node node;
    final Tokens tokens;
    final Budget budget;
    final Feeds feeds;
    final FrameCache<Change> changes;
    final FrameCache<OpenTable.Part<List<byte[]>>> parts;

    /** All feeds had what was committed before this time, but for those that {@link #lagging} lists with their own. */
    long asOfMillis = Feeds.NEVER;

    Map<String, Long> lagging = new HashMap<>();

    private final Errands starts;
    private final Errands smallErrands;
    private final Errands largeErrands;
    private final Map<String, Topic> topics = new HashMap<>();
    private final Set<Subscriber> subscribers = new LinkedHashSet<>();
    private Set<Subscriber> due = new LinkedHashSet<>();

    /** Those with something to try again or to let go of. */
    private Set<TableTopic> unsettled = new LinkedHashSet<>();

    private boolean isRoundComing;
    private long lastRoundMillis = Feeds.NEVER;
    private volatile Counts counts = new Counts(0, 0, 0);

    /** {@code thread} runs work on the followers' thread, in order. Any thread may call it. */
    public Followers(
            Node node, FollowedCopies copies, Tokens tokens, Budget budget, long maxBytes, Consumer<Runnable> thread) {
        this.node = node;
        this.tokens = tokens;
        this.budget = budget;
        this.feeds = new Feeds(node, copies, maxBytes, thread, new News());
        this.changes = new FrameCache<>(feeds.cacheBytes());
        this.parts = new FrameCache<>(feeds.cacheBytes());
        this.starts = new Errands(feeds, SMALL_ERRANDS);
        this.smallErrands = new Errands(feeds, SMALL_ERRANDS);
        this.largeErrands = new Errands(feeds, LARGE_ERRANDS);
    }

    /** For a connection with that token. */
    public Subscriber subscriber(Grant grant, Outlet outlet) {
        node.scheduler().start("start feeds", feeds::start);
        Subscriber subscriber = new Subscriber(this, grant, outlet);
        subscribers.add(subscriber);
        return subscriber;
    }

    /** As of the last half second. Any thread. */
    public Counts counts() {
        return counts;
    }

    void remove(Subscriber subscriber) {
        subscribers.remove(subscriber);
    }

    /** Throws if it is a new one, and the share of the asker, who pays for it, has no room. */
    Topic topic(Subscriber asker, String name, Function<Charge, Topic> make) {
        Topic topic = topics.get(name);
        if (topic == null) {
            Charge charge = budget.open(Budget.followsOf(asker.payer()));
            if (!charge.tryAddLasting(TOPIC_BYTES)) {
                throw budget.refusal();
            }
            topic = make.apply(charge);
            topics.put(name, topic);
        }
        if (!topic.feed().isClaimed) {
            starts.start(asker, topic.feed());
        }
        return topic;
    }

    /** What it has asked for would otherwise stay in line, charged to nobody. */
    void left(Subscriber asker, Topic topic) {
        starts.cancelStart(asker, topic.feed());
    }

    void remove(Topic topic) {
        Feed feed = topic.feed();
        if (topics.remove(feed.name, topic)) {
            topic.charge.close();
            feed.isClosed = true;
            if (feed.isClaimed) {
                node.scheduler().start("close a feed", () -> feeds.remove(feed));
            }
        }
    }

    boolean isLarge(Latest head) {
        return head.bytes() > node.sizes().inlineBytes();
    }

    Errands errandsFor(Latest head) {
        return isLarge(head) ? largeErrands : smallErrands;
    }

    void revisitAtNextBeat(TableTopic topic) {
        unsettled.add(topic);
    }

    long asOfMillis(String name) {
        return Math.min(asOfMillis, lagging.getOrDefault(name, Feeds.CURRENT));
    }

    /** Has it send in the next round, which is at once unless there has just been one. */
    void sendSoon(Subscriber subscriber) {
        due.add(subscriber);
        if (!isRoundComing) {
            isRoundComing = true;
            long waitMillis = lastRoundMillis + ROUND_MILLIS - node.nowMillis();
            if (waitMillis > 0) {
                node.scheduler().timer(waitMillis).thenRun(() -> feeds.post(this::round));
            } else {
                feeds.post(this::round);
            }
        }
    }

    private void round() {
        Set<Subscriber> sending = due;
        due = new LinkedHashSet<>();
        isRoundComing = false;
        lastRoundMillis = node.nowMillis();
        sending.forEach(Subscriber::send);
    }

    private final class News implements Feeds.Listener {
        @Override
        public void beat(long mirrorAsOfMillis, Map<String, Long> older) {
            asOfMillis = mirrorAsOfMillis;
            lagging = older;
            changes.expire(node.nowMillis());
            parts.expire(node.nowMillis());
            Set<TableTopic> revisited = unsettled;
            unsettled = new LinkedHashSet<>();
            revisited.forEach(TableTopic::revisit);
            subscribers.forEach(Subscriber::beat);
            counts = new Counts(subscribers.size(), topics.size(), changes.bytes() + parts.bytes());
        }

        @Override
        public void lags(String name, long feedAsOfMillis) {
            if (feedAsOfMillis < asOfMillis) {
                lagging.put(name, feedAsOfMillis);
            }
        }
    }
}
