package almanac.server.resp;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.ErrorCode;
import almanac.engine.core.TableName;
import almanac.engine.lookup.Answer;
import almanac.engine.lookup.Lookups;
import almanac.engine.lookup.Queries;
import almanac.format.cells.KeyKind;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import almanac.format.cells.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OpenReadsTest {
    private static final TableName TABLE = TableName.parse("acme/prices");
    private static final Schema SCHEMA = Schema.of(List.of("id"), List.of("id"), KeyKind.Match.EXACT);
    private static final long ABSENT = 0;

    private final OpenReads open = new OpenReads();

    @Test
    void missingTableAndACopyThatLagsDontHideWhatAnotherCopyHasAnswered() {
        assertThat(read(10, 10)).isEqualTo(10);
        assertThat(read(ABSENT, ABSENT)).isEqualTo(ABSENT);
        assertThat(read(8, 8)).isEqualTo(8);

        assertThat(read(9, 12)).isEqualTo(12);
    }

    @Test
    void readIsRepeatedOnlyIfItMayBeOlder() {
        assertThat(read(10, 99)).isEqualTo(10);
        assertThat(read(10, 99)).isEqualTo(10);
        assertThat(read(9, 11)).isEqualTo(11);
        assertThat(read(ABSENT, 12)).isEqualTo(12);
        assertThat(read(ABSENT, ABSENT)).isEqualTo(ABSENT);
        assertThat(read(ABSENT, 99)).isEqualTo(ABSENT);
        assertThat(read(12, 14)).isEqualTo(14);
    }

    @Test
    void aRunIsTakenApartOnlyIfItIsOlderThanAnEarlierRead() {
        assertThat(read(10, 99)).isEqualTo(10);
        assertThat(run(9, 11)).isCompletedWithValue(false);
        assertThat(read(10, 11)).isEqualTo(11);
        assertThat(run(12, 99)).isCompletedWithValue(true);
        assertThat(read(11, 12)).isEqualTo(12);
    }

    @Test
    void theReadsOfARunThatFoundNothingStartBeforeEarlierOnesHaveEnded() {
        AwaitedTable slow = part();
        CompletableFuture<Void> slowly = new CompletableFuture<>();
        var _ = open.add(TABLE, slow, slowly, () -> slowly);
        AwaitedTable apart = part();

        CompletableFuture<Boolean> run = open.addRun(
                TABLE,
                part(),
                completedFuture(true),
                each -> {
                    var _ = each.add(TABLE, apart, settle(apart, 9), () -> settle(apart, 11));
                },
                Runnable::run);

        assertThat(apart.answer).extracting(Answer::version).isEqualTo(9L);
        assertThat(run).isNotDone();
        var _ = settle(slow, 10);
        slowly.complete(null);
        assertThat(apart.answer).extracting(Answer::version).isEqualTo(11L);
        assertThat(run).isCompletedWithValue(false);
    }

    @Test
    void readsBehindARepeatedOneDontEachTakeARoundTripOfTheirOwn() {
        List<AwaitedTable> parts =
                Stream.generate(OpenReadsTest::part).limit(1000).toList();
        List<Runnable> onTheirWay = new ArrayList<>();
        long[] present = {10};
        CompletableFuture<Void> slowly = new CompletableFuture<>();
        var _ = settle(parts.getFirst(), 10);
        CompletableFuture<?> all = open.add(TABLE, parts.getFirst(), slowly, () -> slowly);
        for (AwaitedTable part : parts.subList(1, parts.size())) {
            all = open.add(TABLE, part, settle(part, 9), () -> {
                CompletableFuture<Void> reply = new CompletableFuture<>();
                onTheirWay.add(() -> {
                    var _ = settle(part, present[0]);
                    reply.complete(null);
                });
                return reply;
            });
        }

        slowly.complete(null);
        int roundTrips = 0;
        for (; !onTheirWay.isEmpty(); roundTrips++) {
            present[0]++;
            List<Runnable> arriving = List.copyOf(onTheirWay);
            onTheirWay.clear();
            arriving.forEach(Runnable::run);
        }

        assertThat(all).isCompleted();
        assertThat(versionsOf(parts)).isSorted();
        assertThat(roundTrips).isLessThan(10);
    }

    @Test
    void noReplyGoesBackInWhateverOrderReadsAndTheirRepeatsEnd() {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            OpenReads reads = new OpenReads();
            List<Runnable> onTheirWay = new ArrayList<>();
            List<AwaitedTable> parts = new ArrayList<>();
            List<Long> replied = new ArrayList<>();
            long[] floor = {1};
            while (parts.size() < 60 || !onTheirWay.isEmpty()) {
                if (parts.size() < 60 && (onTheirWay.isEmpty() || random.nextBoolean())) {
                    AwaitedTable part = part();
                    // A node asks for no version below those that it has given.
                    Supplier<CompletableFuture<?>> ask = () -> {
                        long version = floor[0] + random.nextInt(3);
                        CompletableFuture<Void> reply = new CompletableFuture<>();
                        onTheirWay.add(() -> {
                            floor[0] = Math.max(floor[0], version);
                            var _ = settle(part, version);
                            reply.complete(null);
                        });
                        return reply;
                    };
                    parts.add(part);
                    int place = parts.size() - 1;
                    replied.add(ABSENT);
                    var _ = reads.add(TABLE, part, ask.get(), ask)
                            .thenRun(() ->
                                    replied.set(place, versionsOf(List.of(part)).getFirst()));
                } else {
                    onTheirWay.remove(random.nextInt(onTheirWay.size())).run();
                }
            }
            assertThat(replied).as("seed %d", seed).isSorted().isEqualTo(versionsOf(parts));
        }
    }

    private static List<Long> versionsOf(List<AwaitedTable> parts) {
        return parts.stream()
                .map(part -> part.answer == null ? ABSENT : part.answer.version())
                .toList();
    }

    /** Whether a run stands that finds the first version. By itself, its read finds the second. */
    private CompletableFuture<Boolean> run(long together, long alone) {
        AwaitedTable part = part();
        AwaitedTable apart = part();
        return open.addRun(
                TABLE,
                part,
                settle(part, together),
                each -> {
                    var _ = each.add(TABLE, apart, settle(apart, alone), () -> settle(apart, alone));
                },
                Runnable::run);
    }

    private static AwaitedTable part() {
        return new AwaitedTable(
                TABLE, Queries.of(new Lookups.Lookup(TABLE, Keys.of(List.of("a")), 0, 0)), new int[] {0}, "any");
    }

    /** The version in the reply to a read that finds the first, and the second if it is run again. */
    private long read(long first, long again) {
        AwaitedTable part = part();
        open.add(TABLE, part, settle(part, first), () -> settle(part, again)).join();
        return part.answer == null ? ABSENT : part.answer.version();
    }

    private static CompletableFuture<?> settle(AwaitedTable part, long version) {
        Rows none = new Rows(new byte[0], new long[0]);
        part.answer = version == ABSENT ? null : new Answer(version, false, "any", SCHEMA, none);
        part.problem =
                version == ABSENT ? ErrorCode.TABLE_NOT_FOUND.because("None.").problem() : null;
        return completedFuture(part);
    }
}
