package almanac.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The disk is a cloud's: once its allowance is spent, it stops all writes for 100 ms. Time passes in milliseconds. */
class BulkPaceTest {
    private static final long NANOS = 1_000_000;

    private record Outcome(double megabytesPerSecond, double stalledShare) {}

    private final BulkPace pace = new BulkPace(0);
    private long now;
    private long promptMillis = 2;

    @Test
    void machineWhoseThreadsWakeLateIsNotTakenForASlowDisk() {
        long milli = 1_000_000;
        BulkPace starved = new BulkPace(0);
        for (long at = 0; at < 5000 * milli; at += 100 * milli) {
            starved.book(10 << 20, at);
            starved.woke(at - 20 * milli, at);
            starved.promptWriteEnded(at, at + 70 * milli);
        }
        assertThat(starved.mostSliceBytes(5000 * milli)).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void cappedDiskSeldomStallsAndIsStillMostlyUsed() {
        for (int cap : new int[] {400, 100, 20}) {
            play(cap, 1000, 3);
            Outcome outcome = play(cap, 1000, 120);
            assertThat(outcome.stalledShare()).as("at %d MB/s", cap).isLessThan(0.01);
            assertThat(outcome.megabytesPerSecond()).as("at %d MB/s", cap).isGreaterThan(0.7 * cap);
        }
    }

    @Test
    void knownCapIsNotProbedAgainSoonEvenByTheNextUpload() {
        play(25, 1000, 30);
        assertThat(play(25, 1000, 60).stalledShare()).isZero();
        play(25, 0, 20);
        assertThat(play(25, 1000, 60).stalledShare()).isZero();
    }

    @Test
    void capThatIsLiftedIsForgotten() {
        play(25, 1000, 30);
        play(5000, 0, 330);
        assertThat(play(5000, 1000, 1).megabytesPerSecond()).isGreaterThan(990);
    }

    @Test
    void fullSpeedReturnsWithTheDisks() {
        play(20, 1000, 10);
        play(5000, 1000, 40);
        assertThat(play(5000, 1000, 5).megabytesPerSecond()).isGreaterThan(990);
    }

    @Test
    void nextUploadStartsWithoutALimit() {
        play(20, 1000, 10);
        play(5000, 0, 3);
        assertThat(play(5000, 1000, 1).megabytesPerSecond()).isGreaterThan(990);
    }

    @Test
    void oneHiccupCostsNothing() {
        play(5000, 1000, 3);
        pace.promptWriteEnded((now - 200) * NANOS, now * NANOS);
        pace.promptWriteEnded((now - 100) * NANOS, now * NANOS);
        assertThat(play(5000, 1000, 1).megabytesPerSecond()).isGreaterThan(990);
    }

    @Test
    void stallsThatNoCutEndsDoNotBringAnUploadToACrawl() {
        playWithForeignStalls(1000, 15);
        assertThat(play(5000, 1000, 1).megabytesPerSecond()).isGreaterThan(200);
    }

    @Test
    void capThatSetsInAfterOtherStallsIsStillFound() {
        playWithForeignStalls(1000, 15);
        play(20, 1000, 5);
        assertThat(play(20, 1000, 120).stalledShare()).isLessThan(0.01);
    }

    @Test
    void limitEndsWithStallsThatCameBesideATrickle() {
        playWithForeignStalls(5, 4);
        assertThat(play(5000, 1000, 1).megabytesPerSecond()).isLessThan(10);
        play(5000, 1000, 2);
        assertThat(play(5000, 1000, 1).megabytesPerSecond()).isGreaterThan(990);
    }

    @Test
    void diskWhoseSyncsAreAlwaysSlowIsNotHeldBack() {
        promptMillis = 60;
        play(5000, 0, 30);
        assertThat(play(5000, 1000, 10).megabytesPerSecond()).isGreaterThan(990);
    }

    private void playWithForeignStalls(int offeredMegabytes, int seconds) {
        for (int second = 0; second < seconds; second++) {
            play(5000, offeredMegabytes, 1);
            pace.promptWriteEnded((now - 50) * NANOS, now * NANOS);
        }
    }

    private Outcome play(int capMegabytes, int offeredMegabytes, int seconds) {
        double allowance = capMegabytes * 1e5;
        long written = 0;
        long stalledMillis = 0;
        long bulkFreeNanos = now * NANOS;
        long promptStart = now;
        long resumes = now;
        for (long end = now + 1000L * seconds; now < end; now++) {
            allowance = Math.min(allowance + capMegabytes * 1e3, capMegabytes * 1e5);
            if (now < resumes) {
                stalledMillis++;
                bulkFreeNanos = Math.max(bulkFreeNanos, now * NANOS);
                continue;
            }
            if (now - promptStart >= promptMillis) {
                pace.promptWriteEnded(promptStart * NANOS, now * NANOS);
                promptStart = now;
            }
            while (offeredMegabytes > 0 && bulkFreeNanos <= now * NANOS) {
                long bytes = Math.min(1_000_000, pace.mostSliceBytes(now * NANOS));
                long waitNanos = pace.book(bytes, now * NANOS);
                bulkFreeNanos = Math.max(bulkFreeNanos + 1000 * bytes / offeredMegabytes, now * NANOS + waitNanos);
                allowance -= (double) bytes;
                written += bytes;
            }
            resumes = allowance < 0 ? now + 100 : now;
        }
        return new Outcome(written / 1e6 / seconds, stalledMillis / 1e3 / seconds);
    }
}
