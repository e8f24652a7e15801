package almanac.format.codec;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.format.AnyRows;
import almanac.format.bytes.Encoder;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Phaser;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LessonTest {
    private static final Executor OWN_THREAD =
            work -> Thread.ofPlatform().daemon().start(work);

    @Test
    void aThreadThatNeedsTheCodecLearnsAnotherColumnMeanwhile() {
        Column learnt = new Column(new Blank(), Symbols.NONE);
        Phaser bothBegun = new Phaser(2);
        Lesson lesson = new Lesson(Codec.plain(3));
        for (int field : new int[] {0, 2}) {
            lesson.add(field, () -> {
                bothBegun.arriveAndAwaitAdvance();
                return learnt;
            });
        }

        CompletableFuture<Codec> other = CompletableFuture.supplyAsync(lesson::attend, OWN_THREAD);

        assertThat(List.of(lesson.attend().columns(), other.join().columns()))
                .containsOnly(List.of(learnt, Codec.plain(3).column(1), learnt));
    }

    @Test
    void manyThreadsLearnWhatOneDoes() {
        SplittableRandom random = new SplittableRandom(1);
        Chunk chunk = AnyRows.chunk(Stream.generate(() -> IntStream.range(0, 18)
                        .mapToObj(field -> AnyRows.cell(random, field % 9, ""))
                        .toList())
                .limit(2000)
                .toList());
        Learner shared = new Learner(0);

        List<CompletableFuture<Codec>> codecs = Stream.generate(
                        () -> CompletableFuture.supplyAsync(() -> shared.codecFor(chunk), OWN_THREAD))
                .limit(4)
                .toList();

        byte[] alone = bytesOf(new Learner(0).codecFor(chunk));
        assertThat(codecs).allSatisfy(codec -> assertThat(bytesOf(codec.join())).isEqualTo(alone));
    }

    private static byte[] bytesOf(Codec codec) {
        Encoder stored = new Encoder();
        Codecs.encode(List.of(codec), stored);
        return stored.toBytes();
    }
}
