package almanac.server.sort;

import static almanac.server.sort.Uploads.HASH;
import static almanac.server.sort.Uploads.PLAIN;
import static almanac.server.sort.Uploads.body;
import static almanac.server.sort.Uploads.refusal;
import static almanac.server.sort.Uploads.rows;
import static almanac.server.sort.Uploads.spill;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.AlmanacException;
import almanac.engine.ErrorCode;
import almanac.engine.port.Body;
import almanac.engine.port.RowSorter;
import almanac.engine.port.RowSorter.Duplicates;
import almanac.engine.port.RowSorter.Sort;
import almanac.engine.port.RowSorter.Source;
import almanac.engine.port.RowSorter.Spill;
import almanac.format.Schema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ParallelRowSorterTest {
    private static final int TIGHT_BYTES = 8 << 20;
    private static final Schema SCHEMA = new Schema(List.of("k", "v"), 0);

    @TempDir
    Path scratch;

    @Test
    void partsLargerThanMemoryKeepTheFirstOrLastRowOfEachKey() {
        Random random = new Random(1);
        Map<String, List<String>> first = new HashMap<>();
        Map<String, List<String>> last = new HashMap<>();
        List<byte[]> parts = new ArrayList<>();
        for (int part = 0; part < 8; part++) {
            StringBuilder file = new StringBuilder("k,v\n");
            for (int row = 0; row < 40_000; row++) {
                String key = "key" + random.nextInt(100_000);
                String value = part + "-" + row + "x".repeat(random.nextInt(250));
                file.append(key).append(',').append(value).append('\n');
                first.putIfAbsent(key, List.of(value));
                last.put(key, List.of(value));
            }
            parts.add(file.toString().getBytes(UTF_8));
        }
        try (ParallelRowSorter sorter = new ParallelRowSorter(scratch, 4, TIGHT_BYTES)) {
            AtomicLong mostHeld = new AtomicLong();
            List<CompletableFuture<Spill>> reading = parts.stream()
                    .map(part -> start(sorter, body(part, () -> {
                        mostHeld.accumulateAndGet(sorter.heldBytes(), Math::max);
                        return 100_000;
                    })))
                    .toList();
            List<Spill> spills = reading.stream().map(CompletableFuture::join).toList();
            assertThat(mostHeld).hasValueLessThan(TIGHT_BYTES);
            assertThat(sorter.scratchFilesWritten()).isPositive();
            assertThat(sorter.sort(spills, Duplicates.FIRST).partitionBits()).isEqualTo(1);
            assertThat(rows(sorter.sort(spills, Duplicates.FIRST))).isEqualTo(first);
            assertThat(rows(sorter.sort(spills, Duplicates.LAST))).isEqualTo(last);
            spills.forEach(Spill::close);
            await(() -> sorter.heldBytes() == 0);
        }
    }

    @Test
    void filesAreTheSameWhateverTheMemoryAndWhileOtherUploadsPushThemToDisk() {
        String file = numbered(200_000);
        byte[] expected;
        try (ParallelRowSorter roomy = new ParallelRowSorter(scratch, 2, 1 << 30)) {
            expected = roomy.sort(List.of(spill(roomy, body(file), PLAIN, 1)), Duplicates.REFUSE)
                    .file(0)
                    .join();
            assertThat(roomy.scratchFilesWritten()).isZero();
        }
        try (ParallelRowSorter tight = new ParallelRowSorter(scratch, 3, 4 * TIGHT_BYTES)) {
            Sort sort = tight.sort(List.of(spill(tight, body(file), PLAIN, 1)), Duplicates.REFUSE);
            for (int other = 0; other < 10; other++) {
                CompletableFuture<Spill> pushing = start(tight, body(file));
                assertThat(sort.file(0).join()).isEqualTo(expected);
                pushing.join();
            }
        }
    }

    @Test
    void runsOutsideTheHeapStayReadableWhileTheyGoToDisk() {
        String file = numbered(1_000_000);
        // One thread makes the chunks large enough to leave the heap.
        try (ParallelRowSorter sorter = new ParallelRowSorter(scratch, 1, 96 << 20)) {
            Spill first = spill(sorter, body(file), PLAIN, 1);
            Sort sort = sorter.sort(List.of(first), Duplicates.REFUSE);
            byte[] expected = sort.file(0).join();
            List<Spill> spills = new ArrayList<>(List.of(first));
            for (int other = 0; other < 3; other++) {
                CompletableFuture<Spill> pushing = start(sorter, body(file));
                assertThat(sort.file(0).join()).isEqualTo(expected);
                spills.add(pushing.join());
            }
            assertThat(sorter.scratchFilesWritten()).isPositive();
            spills.forEach(Spill::close);
            await(() -> sorter.heldBytes() == 0
                    && Objects.requireNonNull(scratch.toFile().list()).length == 0);
        }
    }

    @Test
    void identicalRowsCountOnceAndDifferingRowsAreRefused() {
        try (ParallelRowSorter sorter = new ParallelRowSorter(scratch, 2, TIGHT_BYTES)) {
            Spill repeated = spill(sorter, body("k,v\n" + "a,1\n\"a\",1\nb,2\n".repeat(1_500_000)), PLAIN, 1);
            assertThat(rows(sorter.sort(List.of(repeated), Duplicates.REFUSE)))
                    .isEqualTo(Map.of("a", List.of("1"), "b", List.of("2")));
            List<Spill> differing = List.of(repeated, spill(sorter, body("k,v\nb,3\n"), PLAIN, 2));
            AlmanacException refusal = refusal(() -> rows(sorter.sort(differing, Duplicates.REFUSE)));
            assertThat(refusal.code()).isEqualTo(ErrorCode.DUPLICATE_KEY);
            assertThat(refusal).hasMessageContaining("\"b\"");
            assertThat(rows(sorter.sort(differing, Duplicates.LAST))).containsEntry("b", List.of("3"));
        }
    }

    @Test
    void aRepeatedKeyIsRefusedWithTheLinesOfTwoRowsThatDiffer() {
        try (ParallelRowSorter sorter = new ParallelRowSorter(scratch, 8, 64 << 20)) {
            String file = numbered(100_000) + "\nkey7,value\nx,\"two\nlines\"\nkey7,other\n";
            AlmanacException refusal = refusal(() -> Uploads.table(sorter, body(file), PLAIN, Duplicates.REFUSE));
            assertThat(refusal).hasMessageContaining("Line 100006: the row differs from the one on line 9,");
            assertThat(refusal.problem().details())
                    .containsEntry("line", 100_006L)
                    .containsEntry("key", "key7");
        }
    }

    @Test
    void aHeaderAloneGivesOneEmptyFile() {
        try (ParallelRowSorter sorter = new ParallelRowSorter(scratch, 2, TIGHT_BYTES)) {
            Sort sort = sorter.sort(List.of(spill(sorter, body("k,v"), PLAIN, 1)), Duplicates.REFUSE);
            assertThat(sort.partitionBits()).isZero();
            assertThat(rows(sort)).isEmpty();
        }
    }

    @Test
    void theFirstOfManyErrorsIsReportedAndFreesEverything() {
        try (ParallelRowSorter sorter = new ParallelRowSorter(scratch, 4, TIGHT_BYTES)) {
            String file = numbered(400_000) + "short\n".repeat(1_000_000);
            assertThat(refusal(() -> spill(sorter, body(file), PLAIN, 1))
                            .problem()
                            .details())
                    .containsEntry("line", 400_002L);
            await(() -> sorter.heldBytes() == 0);
        }
    }

    @Test
    void aFailingScratchDiskRefusesLargeUploadsButNotSmallOnes() throws IOException {
        Path folder = scratch.resolve("gone");
        try (ParallelRowSorter sorter = new ParallelRowSorter(folder, 2, TIGHT_BYTES)) {
            Files.delete(folder);
            String large = numbered(1_000_000);
            assertThat(refusal(() -> spill(sorter, body(large), PLAIN, 1)).code())
                    .isEqualTo(ErrorCode.UNAVAILABLE);
            assertThat(sorter.isSound()).isFalse();
            await(() -> sorter.heldBytes() == 0);
            assertThat(spill(sorter, body(numbered(1000)), PLAIN, 1).rows()).isEqualTo(1000);
            Files.createDirectory(folder);
            assertThat(spill(sorter, body(large), PLAIN, 1).rows()).isEqualTo(1_000_000);
        }
    }

    @Test
    void stalledSendersHoldUpNobodyAndStopWhenClosed() {
        try (ParallelRowSorter sorter = new ParallelRowSorter(scratch, 1, 4 * TIGHT_BYTES)) {
            List<Source> sources = new ArrayList<>();
            List<CompletableFuture<Spill>> stalled = new ArrayList<>();
            for (int sender = 0; sender < 50; sender++) {
                sources.add(sorter.open(thenWaits(numbered(20_000), new CompletableFuture<>()), PLAIN, 1)
                        .join());
                stalled.add(sources.getLast().spill(SCHEMA, HASH));
            }
            try (Spill other = spill(sorter, body(numbered(500_000)), PLAIN, 1)) {
                assertThat(other.rows()).isEqualTo(500_000);
            }
            sources.forEach(Source::close);
            stalled.forEach(upload -> assertThat(refusal(upload::join).code()).isEqualTo(ErrorCode.UNAVAILABLE));
            await(() -> sorter.heldBytes() == 0);
        }
    }

    @Test
    void manySlowSendersTogetherStayWithinTheBudget() {
        byte[] rows = numbered(4000).getBytes(UTF_8);
        try (ParallelRowSorter sorter = new ParallelRowSorter(scratch, 1, 4 * TIGHT_BYTES)) {
            BlockingQueue<CompletableFuture<byte[]>> asked = new LinkedBlockingQueue<>();
            for (int sender = 0; sender < 100; sender++) {
                start(sorter, () -> {
                    CompletableFuture<byte[]> piece = new CompletableFuture<>();
                    asked.add(piece);
                    return piece;
                });
            }
            for (int piece = 0; piece < 1000; piece++) {
                await(() -> !asked.isEmpty());
                asked.remove().complete(rows);
                assertThat(sorter.heldBytes()).isLessThan(4 * TIGHT_BYTES);
            }
        }
    }

    @Test
    void aCutConnectionFailsTheUploadWithItsOwnError() {
        try (ParallelRowSorter sorter = new ParallelRowSorter(scratch, 2, TIGHT_BYTES)) {
            Body cut =
                    thenWaits("k,v\na,1\nb", CompletableFuture.failedFuture(ErrorCode.REQUEST_TIMEOUT.because("cut")));
            assertThat(refusal(start(sorter, cut)::join).code()).isEqualTo(ErrorCode.REQUEST_TIMEOUT);
        }
    }

    @Test
    void smallUploadsFinishWhileEveryBulkThreadIsTakenAndTouchNoDisk() {
        try (ParallelRowSorter sorter = new ParallelRowSorter(scratch, 1, 256 << 20)) {
            CompletableFuture<Void> taken = new CompletableFuture<>();
            CompletableFuture<Void> released = new CompletableFuture<>();
            Sort large = sorter.sort(List.of(spill(sorter, body(numbered(200_000)), PLAIN, 1)), Duplicates.REFUSE);
            Thread test = Thread.currentThread();
            while (!taken.isDone()) {
                CompletableFuture<Void> attempt = large.file(0).thenRun(() -> {
                    if (!Thread.currentThread().equals(test)) {
                        taken.complete(null);
                        released.join();
                    }
                });
                CompletableFuture.anyOf(attempt, taken).join();
            }
            for (int upload = 0; upload < 200; upload++) {
                assertThat(Uploads.table(sorter, body(numbered(1000)), PLAIN, Duplicates.REFUSE)
                                .rows())
                        .hasSize(1000);
            }
            released.complete(null);
            assertThat(sorter.scratchFilesWritten()).isZero();
        }
    }

    @Test
    void scratchIsClearedAtStart() throws IOException {
        Files.writeString(scratch.resolve("1.run"), "left by a crash");
        new ParallelRowSorter(scratch, 1, TIGHT_BYTES).close();
        assertThat(scratch).isEmptyDirectory();
    }

    private static CompletableFuture<Spill> start(RowSorter sorter, Body body) {
        return sorter.open(body, PLAIN, 1).thenCompose(source -> source.spill(SCHEMA, HASH));
    }

    private static Body thenWaits(String start, CompletableFuture<byte[]> end) {
        Body body = body(start);
        return () ->
                body.next().thenCompose(piece -> piece.length > 0 ? CompletableFuture.completedFuture(piece) : end);
    }

    private static String numbered(int rows) {
        StringBuilder file = new StringBuilder("k,v\n");
        for (int row = 0; row < rows; row++) {
            file.append("key").append(row).append(",value\n");
        }
        return file.toString();
    }

    /** The class's timeout interrupts it. */
    private static void await(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            assertThat(Thread.interrupted()).isFalse();
            Thread.onSpinWait();
        }
    }
}
