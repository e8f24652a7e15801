package almanac.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.client.FakeHttpNode.Answer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Where an upload's parts go. */
@Timeout(60)
class CrewTest {
    private static final Answer SAVED = Answer.ok("{'part': 1}");
    private static final int CROWDED_PART = 99;
    private static final Csv PART = Csv.of("k\na\n");
    private static final Duration PATIENCE = Duration.ofMillis(300);

    private final AtomicReference<Answer> firstAnswers = new AtomicReference<>(SAVED);
    private final AtomicReference<Answer> opening = new AtomicReference<>(SAVED);
    private final AtomicReference<Supplier<Answer>> crowded = new AtomicReference<>(() -> SAVED);
    private final FakeHttpNode first = new FakeHttpNode(request -> unlessCrowded(request, firstAnswers.get()));
    private final FakeHttpNode second = new FakeHttpNode(request -> unlessCrowded(request, SAVED));
    private final FakeHttpNode entry = new FakeHttpNode(
            request -> request.method().equals("POST") ? opening.get() : unlessCrowded(request, SAVED));
    private Duration deadline = ClientOptions.DEFAULT.deadline();

    @AfterEach
    void stop() {
        Stream.of(entry, first, second).forEach(FakeHttpNode::close);
    }

    @Test
    void partsGoStraightToTheBuildersInTurn() {
        Upload upload = reachingBoth();
        for (int part = 1; part <= 6; part++) {
            upload.putPart(part, PART);
        }
        assertThat(entry.requests).isEmpty();
        assertThat(List.of(first.requests, second.requests))
                .allSatisfy(requests -> assertThat(requests)
                        .hasSize(3)
                        .allMatch(request -> "true".equals(request.headers().getFirst(Crew.DIRECT_HEADER))));
    }

    @Test
    void behindAProxyNoOtherAddressIsTried() {
        Upload upload = open(own -> "http://inside:7000");
        upload.putPart(1, PART);
        assertThat(entry.requests.get(1).headers()).doesNotContainKey(Crew.DIRECT_HEADER);
        assertThat(first.probes.availablePermits() + first.requests.size()).isZero();
    }

    @Test
    void buildersThatAreOutOfReachGetTheirPartsByWayOfANode() {
        first.ignores = exchange -> true;
        second.ignores = exchange -> true;
        open(UnaryOperator.identity()).putPart(1, PART);
        assertThat(entry.requests).hasSize(2);
        assertThat(entry.requests.get(1).headers()).doesNotContainKey(Crew.DIRECT_HEADER);
    }

    @Test
    void builderThatDiesCostsOnlyItsPart() {
        costsOnePart(Answer.HANG_UP);
    }

    @Test
    void builderThatFreezesCostsOnlyItsPart() {
        costsOnePart(Answer.FREEZE);
    }

    @Test
    void builderThatAnswersProbesButIsFarBehindLosesItsPart() {
        costsOnePart(Answer.STALL);
    }

    @Test
    void partMovesOnlyOnceWhenEveryBuilderHasTurnedSlow() {
        AtomicBoolean areSlow = new AtomicBoolean();
        List<FakeHttpNode> builders = Stream.generate(() -> new FakeHttpNode(request -> new CompletableFuture<Answer>()
                        .completeOnTimeout(SAVED, areSlow.get() ? 4 : 0, TimeUnit.SECONDS)
                        .join()))
                .limit(4)
                .toList();
        try {
            Upload upload = reaching(builders, Duration.ofSeconds(1));
            areSlow.set(true);

            upload.putPart(1, PART);

            assertThat(builders).flatMap(builder -> builder.requests).hasSizeLessThanOrEqualTo(2);
        } finally {
            builders.forEach(FakeHttpNode::close);
        }
    }

    @Test
    void partsThatFailBeforeTheyHaveLeftGiveTheirTurnsUp() {
        Upload upload = open(own -> "http://inside:7000");
        Csv failing = Csv.ofContent(new Content.Seekable() {
            @Override
            public long length() {
                return 1;
            }

            @Override
            public OptionalInt crc32c() {
                throw new IllegalStateException();
            }

            @Override
            public Reading open(long from, long to) {
                throw new IllegalStateException();
            }
        });
        for (int part = 0; part < upload.partsAtOnce(); part++) {
            assertThatThrownBy(() -> upload.putPart(1, failing)).isInstanceOf(IllegalStateException.class);
        }

        assertThat(upload.putPart(1, PART).required("part").asLong()).isOne();
    }

    @Test
    void partThatLaterOnesHavePassedStartsOverThoughEveryBuilderHasSuchAPart() throws InterruptedException {
        Connections unused = new Connections(null);
        unused.close();
        Crew crew = new Crew(List.of(new HttpNode(unused, first.url()), new HttpNode(unused, second.url())));
        List<Crew.Turn> turns = Stream.generate(() -> Objects.requireNonNull(crew.take(1, () -> true, List.of())))
                .limit(2)
                .toList();
        Thread.sleep(1);
        assertThat(turns).noneMatch(turn -> turn.isOverdue(0));

        turns.forEach(each ->
                Objects.requireNonNull(crew.take(1, () -> true, List.of())).end(true));

        while (!turns.get(0).isOverdue(0)) {
            Thread.sleep(1);
        }
        crew.take(1, () -> false, List.of());
        assertThat(turns.get(0).isOverdue(0)).as("while another is leaving").isFalse();
    }

    @Test
    void partThatFindsNoRoomOutlastsItsDeadlineWhileOthersAreSaved() {
        deadline = Duration.ofSeconds(5);
        Upload upload = reaching(List.of(first, second), Duration.ofSeconds(4));
        long endNanos = System.nanoTime() + deadline.plusSeconds(1).toNanos();
        crowded.set(() -> {
            upload.putPart(1, PART);
            return System.nanoTime() - endNanos < 0 ? Answer.error(429, "too_many_requests") : SAVED;
        });

        assertThat(upload.putPart(CROWDED_PART, PART).required("part").asLong()).isOne();
        assertThat(System.nanoTime() - endNanos).as("it was refused until then").isNotNegative();
    }

    private Answer unlessCrowded(FakeHttpNode.Request request, Answer usual) {
        return request.target().contains("/parts/" + CROWDED_PART)
                ? crowded.get().get()
                : usual;
    }

    private void costsOnePart(Answer fault) {
        Upload upload = reachingBoth();
        firstAnswers.set(fault);
        upload.putPart(1, PART);
        upload.putPart(2, PART);
        assertThat(first.requests).isNotEmpty();
        assertThat(second.requests)
                .hasSize(2)
                .extracting(FakeHttpNode.Request::key)
                .contains(first.requests.get(0).key());
    }

    private Upload reachingBoth() {
        return reaching(List.of(first, second), PATIENCE);
    }

    /** Returns once every builder has taken a part, since a probe may be late. */
    private Upload reaching(List<FakeHttpNode> builders, Duration patience) {
        Upload upload = open(builders, UnaryOperator.identity(), patience);
        while (builders.stream().anyMatch(builder -> builder.requests.isEmpty())) {
            upload.putPart(1, PART);
        }
        entry.requests.clear();
        builders.forEach(builder -> builder.requests.clear());
        return upload;
    }

    private Upload open(UnaryOperator<String> entrysOwnUrl) {
        return open(List.of(first, second), entrysOwnUrl, PATIENCE);
    }

    private Upload open(List<FakeHttpNode> builders, UnaryOperator<String> entrysOwnUrl, Duration patience) {
        List<String> urls =
                builders.stream().map(builder -> builder.url().toString()).toList();
        opening.set(Answer.ok("{'upload': 'u'}")
                .with("Almanac-Builders", String.join(",", urls))
                .with("Almanac-Node", entrysOwnUrl.apply(entry.url().toString())));
        return Almanac.connect(
                        List.of(entry.url()),
                        "token",
                        ClientOptions.DEFAULT.withPatience(patience).withDeadline(deadline))
                .table("acme/prices")
                .openUpload(UploadOptions.DEFAULT);
    }
}
