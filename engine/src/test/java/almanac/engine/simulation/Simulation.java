package almanac.engine.simulation;

import almanac.engine.catalog.Placement;
import almanac.engine.cluster.RemoteZones;
import almanac.engine.core.Settings;
import almanac.engine.task.Tasks;
import almanac.format.rule.Terms;
import java.util.List;
import java.util.Map;

/** One seed's story: clients work through a storm, then the faults stop and everything must come to rest. */
final class Simulation {
    private final Life outside;
    private final Dice dice;
    private final Cluster cluster;
    private final Workload work;
    private boolean stopping;
    private int clientsAtWork;
    private Runnable onceCalm = () -> {};

    private Simulation(
            Life outside,
            boolean hasFaults,
            boolean isDear,
            boolean isNightly,
            boolean hasFeeds,
            Map<String, Integer> tally) {
        this(outside, hasFaults, isDear, isNightly, hasFeeds, RemoteZones.NONE, tally);
    }

    private Simulation(
            Life outside,
            boolean hasFaults,
            boolean isDear,
            boolean isNightly,
            boolean hasFeeds,
            RemoteZones remote,
            Map<String, Integer> tally) {
        this.outside = outside;
        this.dice = outside.world.dice;
        this.cluster = new Cluster(
                outside,
                settings(dice, isNightly),
                dice.oneOf(3, 12, 1000),
                remote.names().isEmpty() ? Cluster.MEMBERS : Cluster.WITH_FAR_ZONE,
                remote);
        if (isDear) {
            cluster.objects.becomeBucket(cluster);
        }
        this.work = new Workload(cluster, hasFaults, isNightly, hasFeeds, tally);
    }

    /** Returns the hash of the trace, and adds to the tally of what the clients met. One seed in eight has no faults, one in three a bucket, one in four rival reviews, and one in five nightly files. */
    static long run(long seed, Map<String, Integer> tally) {
        return run(seed, StoryKeys.PLAIN, tally);
    }

    static long run(long seed, StoryKeys keys, Map<String, Integer> tally) {
        return World.run(seed, outside -> {
            outside.world.keys = keys;
            Simulation story = new Simulation(outside, seed % 8 != 0, seed % 3 == 0, seed % 5 == 2, false, tally);
            if (seed % 4 == 0 && keys == StoryKeys.PLAIN) {
                story.addRivalReviews();
            }
            story.play();
        });
    }

    /** Few other stories have a review that a replace overtakes, or a limit on changes that a file meets. */
    private void addRivalReviews() {
        work.reviewedShare = 0.5;
        keepBusy(2, 2000, new Uploader(work)::sendNightlyFile);
        keepBusy(1, 4000, () -> new Editor(work).configure(work.anyTable()));
    }

    /** Such a story with one more client, which purges. Every other one has nightly files. */
    static void runWithPurges(long seed, Map<String, Integer> tally) {
        World.run(seed, outside -> {
            Simulation story = new Simulation(outside, seed % 8 != 0, seed % 3 == 0, seed % 2 == 1, false, tally);
            story.keepBusy(1, 1000, new Purger(story.work)::step);
            story.play();
        });
    }

    /** Such a story in which the nodes go back and forth between two releases, until the level is raised. */
    static void runWithUpgrade(long seed, Map<String, Integer> tally) {
        World.run(seed, outside -> {
            Simulation story = new Simulation(outside, true, seed % 3 == 0, seed % 5 == 2, false, tally);
            Upgrader upgrader = new Upgrader(story.work);
            story.keepBusy(1, 1200, upgrader::step);
            story.onceCalm = upgrader::finish;
            story.play();
        });
    }

    /** Such a story with a remote zone, 80 ms away, that is cut off now and then. Every fourth has purges too. */
    static void runWithRemoteZone(long seed, Map<String, Integer> tally) {
        World.run(seed, outside -> {
            Simulation story =
                    new Simulation(outside, seed % 8 != 0, seed % 3 == 0, seed % 5 < 2, false, Cluster.FAR, tally);
            story.keepBusy(seed % 4 == 1 ? 1 : 0, 3000, new Purger(story.work)::step);
            story.play();
        });
    }

    /** A story of several feeds into one table. Every fourth has purges too. */
    static void runWithFeeds(long seed, Map<String, Integer> tally) {
        World.run(seed, outside -> {
            Simulation story = new Simulation(outside, seed % 2 != 0, seed % 3 == 0, seed % 5 < 2, true, tally);
            story.keepBusy(2, 200, new Uploader(story.work)::step);
            story.keepBusy(seed / 2 % 4 == 0 ? 1 : 0, 3000, new Purger(story.work)::step);
            story.play();
        });
    }

    /** A story with a client that changes columns, and one that sends old files. Every other one has purges too, and every third several feeds. */
    static void runWithColumns(long seed, Map<String, Integer> tally) {
        World.run(seed, outside -> {
            boolean hasFeeds = seed % 3 == 0;
            Simulation story = new Simulation(outside, seed % 7 < 3, seed % 11 < 3, seed % 5 < 2, hasFeeds, tally);
            Uploader changer = new Uploader(story.work);
            story.keepBusy(1, story.dice.oneOf(500, 2000), () -> changer.changeColumns(story.work.anyTable()));
            story.keepBusy(1, 3000, new Uploader(story.work)::sendOldFile);
            story.keepBusy(hasFeeds ? 2 : 1, 500, new Uploader(story.work)::step);
            story.keepBusy(seed % 2 == 0 ? 1 : 0, 3000, new Purger(story.work)::step);
            story.play();
        });
    }

    private static Settings settings(Dice dice, boolean isNightly) {
        int inlineBytes = isNightly ? dice.oneOf(100, 600) : dice.oneOf(24, 100, 600, 256 << 10);
        Settings.Sizes sizes = new Settings.Sizes(
                inlineBytes,
                Math.min(inlineBytes, dice.oneOf(200, 128 << 10)),
                dice.oneOf(300, 2000, 2 << 20),
                dice.oneOf(400, 32 << 20),
                Math.min(inlineBytes / 2, 2000),
                Math.min(inlineBytes / 3 + 10, 1000),
                dice.oneOf(4000, 100_000),
                isNightly ? dice.oneOf(60, 150) : dice.oneOf(20, 300, 5000));
        Integer shards = dice.chance(0.5) ? null : dice.oneOf(2, 8);
        return new Settings(
                dice.any(),
                dice.oneOf(2000, 5000, 10_000),
                dice.oneOf(2000, 2000, 15_000),
                dice.oneOf(8000, 30_000, 86_400_000),
                dice.oneOf(4000, 15_000),
                dice.oneOf(0, 1, 3),
                dice.oneOf(2000, 1 << 20),
                sizes,
                Map.of(),
                shards == null ? Placement.DEFAULT.copies() : dice.oneOf(2, 2, 3),
                shards,
                Terms.OnClash.EDIT,
                dice.oneOf(0, 1500, 4000));
    }

    private void play() {
        long editPauseMillis = dice.oneOf(100, 600, 3000);
        keepBusy(1 + dice.below(4), editPauseMillis, new Editor(work)::step);
        keepBusy(1 + dice.below(2), work.isNightly ? 400 : dice.oneOf(1000, 3000, 12_000), new Uploader(work)::step);
        keepBusy(2, 400, work.readers::step);
        keepBusy(1, 8000, new Revoker(work)::step);
        List<Following> followers = List.of(new Following(work), new Following(work));
        followers.forEach(follower -> keepBusy(1, 300, follower::step));
        Tasks.repeat(outside, "probe", 100, () -> work.tables.forEach(work.readers::probe));
        long millis = dice.between(8000, 25_000);
        if (work.hasFaults) {
            Nemesis nemesis = new Nemesis(cluster);
            if (work.isNightly) {
                nemesis.lieInWait(millis, work.client.tally);
            }
            nemesis.storm(millis);
        } else {
            outside.sleep(millis);
        }
        stopping = true;
        work.client.isDone = true;
        cluster.within(60_000, "every write gets its answer", () -> clientsAtWork == 0);
        onceCalm.run();
        followers.forEach(Following::finish);
        Aftermath aftermath = new Aftermath(cluster, work.auditor);
        aftermath.check();
        aftermath.checkIdle();
        work.lastChecks.forEach(Runnable::run);
        work.client.tally.merge("differences", work.auditor.differences, Integer::sum);
        work.auditor.met.forEach((what, count) -> work.client.tally.merge(what, count, Integer::sum));
        work.client.tally.merge("folds", work.auditor.folds, Integer::sum);
    }

    private void keepBusy(int clients, long pauseMillis, Runnable step) {
        for (int client = 0; client < clients; client++) {
            clientsAtWork++;
            outside.start("client", () -> {
                while (!stopping) {
                    step.run();
                    // Mostly in bursts, so that writes race.
                    outside.sleep(dice.chance(0.5) ? dice.spread(pauseMillis) : dice.between(0, pauseMillis));
                }
                clientsAtWork--;
            });
        }
    }
}
