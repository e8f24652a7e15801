package almanac.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.client.FakeHttpNode.Answer;
import almanac.client.FakeHttpNode.Request;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UploaderTest {
    private static final Answer SAVED = Answer.ok("{'part': 1, 'upload': 'u'}");

    @Test
    void aResumedRunSendsOnlyThePartsThatAreMissing() throws Exception {
        try (FakeHttpNode node = new FakeHttpNode(request -> SAVED)) {
            assertThat(uploader(node).resuming(List.of(1, 3)).send(parts(4))).isEqualTo(4);
            assertThat(node.requests).extracting(Request::body).containsExactlyInAnyOrder("k\n2\n", "k\n4\n");
        }
    }

    @Test
    void aKeyedRunSendsEveryPartUnderAKeyThatALaterRunRepeats() throws Exception {
        try (FakeHttpNode node = new FakeHttpNode(request -> SAVED)) {
            Uploader uploader = uploader(node).keyed().resuming(List.of(1));
            uploader.startCommit(uploader.send(parts(2)));
            assertThat(node.requests).extracting(Request::key).containsExactly("u-part-1", "u-part-2", "u-commit");
        }
    }

    @Test
    void noPartFollowsAFirstThatGoesAloneAndIsRefused() {
        try (FakeHttpNode node = new FakeHttpNode(request -> Answer.error(400, "bad_csv"))) {
            assertThatThrownBy(() -> uploader(node).firstAlone().send(parts(5))).isInstanceOf(RefusedException.class);
            assertThat(node.requests).hasSize(1);
        }
    }

    @Test
    void theEarliestFailureIsToldThoughALaterOneCameFirst() {
        CompletableFuture<Boolean> thirdBegun = new CompletableFuture<>();
        CompletableFuture<Boolean> thirdEnded = new CompletableFuture<>();
        Uploader.Part first = () -> {
            thirdEnded.join();
            throw new IOException("first");
        };
        Uploader.Part second = () -> {
            thirdBegun.join();
            throw new IOException("second");
        };
        // Only the failure of an earlier part ends it.
        Uploader.Part third = () -> {
            thirdBegun.complete(true);
            try {
                return new CompletableFuture<Csv>().get();
            } catch (Exception interrupted) {
                thirdEnded.complete(true);
                throw new IOException(interrupted);
            }
        };
        try (FakeHttpNode node = new FakeHttpNode(request -> SAVED)) {
            Uploader uploader = uploader(node);
            assertThatThrownBy(() -> uploader.send(List.of(first, second, third)))
                    .hasMessage("first");
            assertThat(uploader.failedPart()).isEqualTo(1);
        }
    }

    @Test
    void partsAreReadAtMostOneAheadOfThoseInHand() throws Exception {
        AtomicInteger read = new AtomicInteger();
        AtomicInteger saved = new AtomicInteger();
        Uploader.Part part = new Uploader.Part() {
            @Override
            public Csv open() {
                return Csv.of("k\n");
            }

            @Override
            public void saved(boolean wasSent) {
                saved.incrementAndGet();
            }
        };
        try (FakeHttpNode node = new FakeHttpNode(request -> SAVED)) {
            uploader(node).atOnce(2).send(() -> {
                assertThat(read.get() - saved.get()).isLessThanOrEqualTo(2);
                return read.incrementAndGet() <= 20 ? part : null;
            });
            assertThat(saved).hasValue(20);
        }
    }

    private static Uploader uploader(FakeHttpNode node) {
        return Almanac.connect(List.of(node.url()), "secret")
                .table("acme/t")
                .upload("u")
                .uploader();
    }

    private static List<Uploader.Part> parts(int count) {
        return IntStream.rangeClosed(1, count)
                .<Uploader.Part>mapToObj(number -> () -> Csv.of("k\n" + number + "\n"))
                .toList();
    }
}
