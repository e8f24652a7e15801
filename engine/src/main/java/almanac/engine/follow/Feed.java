package almanac.engine.follow;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.Problem;
import almanac.engine.core.TableName;
import java.util.function.Consumer;

/** Keeps up with one followed thing, a table or a tenant's list of tables, and tells its {@link Topic} of each change. Tasks only. */
abstract class Feed {
    private static final String TROUBLE = "feed followers";
    private static final long RETRY_MILLIS = 200;

    final Feeds feeds;
    final String name;

    /** What it has told has all that was committed before this time. It counts only while the feed isn't level with the mirror. */
    long asOfMillis = Feeds.NEVER;

    /** Set by the followers' thread, so that a feed which is closed before it starts never does. */
    volatile boolean isClosed;

    /** Whether its start is under way or over. It belongs to the followers' thread. */
    boolean isClaimed;

    private final Consumer<Problem> ended;
    private boolean isRunning;

    /** {@code ended} runs on the followers' thread. */
    Feed(Feeds feeds, String name, Consumer<Problem> ended) {
        this.feeds = feeds;
        this.name = name;
        this.ended = ended;
    }

    /** Whether it has told of all that the mirror has. */
    abstract boolean isLevel();

    /** Tries for a while to get further. */
    abstract void step();

    /** That table's pointer or placement has changed in the mirror. It must not wait. */
    abstract void changed(TableName table);

    /** Lets go of what it holds only while it is behind. */
    void rest() {}

    /** Nobody follows it any longer. */
    void release() {}

    /** True for the one caller that is to start it. On the followers' thread. */
    final boolean claimStart() {
        boolean isFirst = !isClaimed && !isClosed;
        isClaimed = true;
        return isFirst;
    }

    /** Returns after its first step, and goes on by itself. */
    final void start() {
        if (!isClosed) {
            feeds.add(this);
            isRunning = true;
            feeds.noteLagging(this, true);
            attemptStep();
            feeds.scheduler.start(TROUBLE, this::run);
        }
    }

    final boolean isRunning() {
        return isRunning;
    }

    final void fallBehind() {
        if (!isRunning) {
            isRunning = true;
            asOfMillis = feeds.copies.mirrorAsOfMillis();
            feeds.noteLagging(this, true);
            feeds.scheduler.start(TROUBLE, this::run);
        }
    }

    /** Hands news to the followers' thread, after how fresh that is. */
    final void tell(Runnable news) {
        feeds.tell(name, isLevel() ? Feeds.CURRENT : asOfMillis, news);
    }

    final void end(AlmanacException why) {
        isClosed = true;
        feeds.post(() -> ended.accept(why.problem()));
    }

    private void run() {
        while (!isClosed && !isLevel()) {
            if (!attemptStep()) {
                feeds.scheduler.sleep(RETRY_MILLIS);
            }
        }
        isRunning = false;
        feeds.noteLagging(this, false);
        feeds.scheduler.troubles().ended(TROUBLE, name);
        rest();
    }

    private boolean attemptStep() {
        return feeds.scheduler.troubles().attempt(TROUBLE, name, this::step);
    }
}
