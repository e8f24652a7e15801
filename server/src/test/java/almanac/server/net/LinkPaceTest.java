package almanac.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The link has one queue without an end, and TCP sends all that its pace allows. Time passes in milliseconds. */
class LinkPaceTest {
    private static final long NANOS = 1_000_000;
    private static final int FILE_BYTES = 11_000_000;

    private record Outcome(double megabytesPerSecond, double queueMillisAtP99) {}

    private record Burst(double acknowledgedAtMillis, long sentBytes) {}

    /** Sends file after file, with a pause between them. */
    private final class Connection {
        private final LinkPace pace;
        private final ArrayDeque<Burst> onTheWay = new ArrayDeque<>();
        private LinkPace.Flow flow;
        private long sent;
        private long acknowledged;
        private long fileEnd = random.nextInt(FILE_BYTES);
        private long resumesAt;

        private double rate;
        private double allowance;

        Connection(LinkPace pace) {
            this.pace = pace;
            this.flow = pace.begin(0, now * NANOS);
        }

        void step() {
            if (now < resumesAt) {
                return;
            }
            if (acknowledged >= fileEnd) {
                fileEnd = sent + FILE_BYTES;
                flow = pace.begin(sent, now * NANOS);
            }
            while (!onTheWay.isEmpty() && onTheWay.getFirst().acknowledgedAtMillis <= now) {
                acknowledged = onTheWay.removeFirst().sentBytes;
            }
            if (acknowledged >= fileEnd) {
                flow.end();
                resumesAt = now + random.nextInt(3000 / linkMegabytes);
                return;
            }
            if (now % 4 == 0) {
                var progress = new LinkPace.Progress(sent, acknowledged, burstBytes / 2, roundTripMillis * NANOS);
                rate = flow.pace(progress, now * NANOS);
            }
            allowance = sent < fileEnd ? allowance + Math.min(rate, offeredMegabytes * 1e6) / 1000 : 0;
            for (; allowance >= burstBytes; allowance -= burstBytes) {
                sent += burstBytes;
                linkFreeAt = Math.max(linkFreeAt, (double) now) + burstBytes / (linkMegabytes * 1e3);
                double acknowledgedAt =
                        linkFreeAt + roundTripMillis + foreignQueueMillis + random.nextInt(jitterMillis + 1);
                onTheWay.add(new Burst(acknowledgedAt, sent));
            }
        }
    }

    private final Random random = new Random(1);
    private final List<Connection> connections = new ArrayList<>();
    private long now;
    private double linkFreeAt;
    private int linkMegabytes = 50;
    private int offeredMegabytes = 2000;
    private int roundTripMillis = 1;
    private int foreignQueueMillis;
    private int burstBytes = 120_000;

    private int jitterMillis;
    private int heldUpMillis;
    private Supplier<LinkPace> newPace = LinkPace::new;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void linkOfAnySpeedIsMostlyUsedWithAShortQueue(boolean isBetweenCopies) {
        newPace = isBetweenCopies ? LinkPace::betweenCopies : LinkPace::new;
        send(1, 3);
        for (int megabytes : new int[] {50, 1200, 125, 25}) {
            linkMegabytes = megabytes;
            play(4);
            assertUsedWithQueueUnder(30, play(20));
        }
    }

    @Test
    void hostsBehindOneLinkShareItsQueue() {
        send(4, 2);
        play(2);
        assertUsedWithQueueUnder(30, play(20));
    }

    @Test
    void manyConnectionsDoNotTakeTheirOwnQueueForSomeoneElses() {
        send(5, 4);
        play(5);
        assertUsedWithQueueUnder(50, play(20));
    }

    @Test
    void longRoundTripIsNotTakenForAQueue() {
        roundTripMillis = 80;
        burstBytes = 3000;
        send(1, 6);
        play(3);
        assertUsedWithQueueUnder(2 * roundTripMillis, play(20));
    }

    @Test
    void laterSenderGetsItsShare() {
        send(1, 2);
        play(10);
        send(1, 2);
        play(20);
        long earlier = acknowledged(connections.subList(0, 2));
        long later = acknowledged(connections.subList(2, 4));
        play(10);
        assertThat((double) (acknowledged(connections.subList(2, 4)) - later)
                        / (acknowledged(connections.subList(0, 2)) - earlier))
                .isBetween(0.5, 2.0);
    }

    @Test
    void stallsOfTheMachineCostLittle() {
        send(1, 3);
        double megabytes = 0;
        for (int second = 0; second < 20; second++) {
            linkFreeAt = Math.max(linkFreeAt, (double) now) + 40;
            megabytes += play(1).megabytesPerSecond() / 20;
        }
        assertThat(megabytes).isGreaterThan(0.8 * linkMegabytes);
    }

    @Test
    void machineThatIsHeldUpHalfTheTimeKeepsAFairRate() {
        linkMegabytes = 200;
        heldUpMillis = 30;
        send(1, 3);
        play(5);
        assertThat(play(10).megabytesPerSecond()).isGreaterThan(0.3 * linkMegabytes);
    }

    @Test
    void copyThatIsHeldUpHalfTheTimeGetsTheOtherHalf() {
        newPace = LinkPace::betweenCopies;
        linkMegabytes = 200;
        heldUpMillis = 30;
        send(1, 3);
        play(5);
        assertThat(play(10).megabytesPerSecond()).isGreaterThan(0.45 * linkMegabytes);
    }

    @Test
    void someoneElsesQueueDoesNotStarveAnUpload() {
        foreignQueueMillis = 60;
        send(1, 2);
        assertThat(play(2).megabytesPerSecond()).isGreaterThan(0.9 * LinkPace.LEAST_BYTES_PER_SECOND / 1e6);
        assertThat(play(30).megabytesPerSecond()).isGreaterThan(0.2 * linkMegabytes);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void machineThatAnswersUnevenlyIsNotStarved(boolean isBetweenCopies) {
        newPace = isBetweenCopies ? LinkPace::betweenCopies : LinkPace::new;
        jitterMillis = 80;
        send(1, 1);
        play(5);
        assertThat(play(30).megabytesPerSecond()).isGreaterThan(2 * LinkPace.LEAST_BYTES_PER_SECOND / 1e6);
    }

    @Test
    void acknowledgementThatAwaitsASecondSegmentIsNotTakenForAQueue() {
        LinkPace.Flow flow = new LinkPace().begin(0, 0);
        double first = flow.pace(new LinkPace.Progress(60_000, 0, 60_000, NANOS), 4 * NANOS);
        assertThat(flow.pace(new LinkPace.Progress(120_000, 0, 60_000, NANOS), 40 * NANOS))
                .isGreaterThanOrEqualTo(first);
        assertThat(flow.pace(new LinkPace.Progress(120_000, 0, 60_000, NANOS), 80 * NANOS))
                .isLessThan(first / 2);
    }

    @Test
    void slowSourceEarnsNoRateThatWouldFloodTheLinkLater() {
        offeredMegabytes = 5;
        send(1, 3);
        play(30);
        offeredMegabytes = 2000;
        assertUsedWithQueueUnder(30, play(5));
    }

    private void assertUsedWithQueueUnder(int millis, Outcome outcome) {
        assertThat(outcome.megabytesPerSecond()).as("%s", outcome).isGreaterThan(0.85 * linkMegabytes);
        assertThat(outcome.queueMillisAtP99()).as("%s", outcome).isLessThan(millis);
    }

    private void send(int hosts, int connectionsEach) {
        for (int host = 0; host < hosts; host++) {
            LinkPace pace = newPace.get();
            for (int i = 0; i < connectionsEach; i++) {
                connections.add(new Connection(pace));
            }
        }
    }

    private Outcome play(int seconds) {
        long before = acknowledged(connections);
        List<Double> queues = new ArrayList<>();
        for (long end = now + 1000L * seconds; now < end; now++) {
            if (heldUpMillis > 0 && now % (2L * heldUpMillis) == 0) {
                linkFreeAt = Math.max(linkFreeAt, (double) now) + heldUpMillis;
            }
            connections.forEach(Connection::step);
            queues.add(Math.max(0, linkFreeAt - now));
        }
        queues.sort(null);
        return new Outcome((acknowledged(connections) - before) / 1e6 / seconds, queues.get(queues.size() * 99 / 100));
    }

    private static long acknowledged(List<Connection> some) {
        return some.stream().mapToLong(connection -> connection.acknowledged).sum();
    }
}
