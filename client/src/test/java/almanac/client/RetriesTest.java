package almanac.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import almanac.client.FakeHttpNode.Answer;
import almanac.client.FakeHttpNode.Request;
import com.github.luben.zstd.Zstd;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Flow;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class RetriesTest {
    /** With the admin token a question comes before the first write, and no deadline of a millisecond allows for that. */
    private static final String OWN_TOKEN = "alm_" + "a".repeat(16) + "_" + "b".repeat(48);

    private static final Answer SAVED = Answer.ok("{'version': 7}");
    private static final Answer TOO_SMALL = Answer.error(507, "node_too_small");
    private static final UploadOptions SECOND_RUN = UploadOptions.DEFAULT.idempotencyKey("used");
    private static final Csv ZIPPED = Csv.of(Zstd.compress(new byte[1])).zstdCompressed();
    private static final ClientOptions PATIENT = ClientOptions.DEFAULT.withPatience(Duration.ofMinutes(1));
    private static final ClientOptions HASTY = ClientOptions.DEFAULT.withPatience(Duration.ofMillis(100));

    private final List<FakeHttpNode> nodes = new ArrayList<>();
    private final List<Request> requests = new CopyOnWriteArrayList<>();

    @AfterEach
    void stop() {
        nodes.forEach(FakeHttpNode::close);
    }

    /** Three nodes that between them give these answers in order, and then the last one for ever. */
    private Table answering(ClientOptions options, Answer... answers) {
        AtomicInteger next = new AtomicInteger();
        for (int i = 0; i < 3; i++) {
            nodes.add(new FakeHttpNode(request -> {
                requests.add(request);
                return answers[Math.min(next.getAndIncrement(), answers.length - 1)];
            }));
        }
        return Almanac.connect(nodes.stream().map(FakeHttpNode::url).toList(), OWN_TOKEN, options)
                .table("acme/prices");
    }

    @Test
    void writeThatANodeIsTooSmallForGoesToAnother() {
        assertThat(answering(PATIENT, TOO_SMALL, TOO_SMALL, SAVED).delete("a").version())
                .isEqualTo(7);
    }

    @Test
    void writeThatEveryNodeIsTooSmallToRecogniseHasAnUnknownOutcome() {
        Table table = answering(PATIENT, TOO_SMALL);
        assertThatThrownBy(() -> table.delete("a")).isInstanceOf(OutcomeUnknownException.class);
        assertThat(requests).hasSize(3);
    }

    @Test
    void nodesThatAreTooSmallSayNothingOfAnAttemptThatGotNoReply() {
        Table table = answering(PATIENT, Answer.HANG_UP, TOO_SMALL);
        assertThatThrownBy(() -> table.put("a", Map.of())).isInstanceOf(OutcomeUnknownException.class);
    }

    @Test
    void editsGoToTheCommitterThatAReplyNamedUntilItFails() {
        AtomicReference<Answer> saved = new AtomicReference<>(SAVED);
        FakeHttpNode committer =
                new FakeHttpNode(request -> request.target().endsWith("/last") ? Answer.HANG_UP : saved.get());
        nodes.addAll(
                List.of(committer, new FakeHttpNode(request -> saved.get()), new FakeHttpNode(request -> saved.get())));
        saved.set(SAVED.with("Almanac-Committer", committer.url().toString()));
        Table table = Almanac.connect(nodes.stream().map(FakeHttpNode::url).toList(), "secret", PATIENT)
                .table("acme/prices");
        table.delete("first");
        committer.requests.clear();
        for (int edit = 0; edit < 6; edit++) {
            table.delete("a");
        }
        assertThat(committer.requests).hasSize(6);
        assertThat(table.delete("last").version()).isEqualTo(7);
    }

    @Test
    void nodeThatSaidItWasStoppingGetsFewCallsWhenItIsBack() {
        Answer stopping =
                new Answer(503, "{\"error\":{\"code\":\"unavailable\",\"message\":\"\",\"stopping\":true}}", Map.of());
        AtomicInteger calls = new AtomicInteger();
        FakeHttpNode restarted = new FakeHttpNode(request -> calls.incrementAndGet() == 1 ? stopping : SAVED);
        // Replies keep naming it, as the old ones for most tables do.
        Answer naming = SAVED.with("Almanac-Committer", restarted.url().toString());
        nodes.addAll(List.of(restarted, new FakeHttpNode(request -> naming)));
        Table table = Almanac.connect(nodes.stream().map(FakeHttpNode::url).toList(), "secret", PATIENT)
                .table("acme/prices");

        for (int edit = 0; edit < 40; edit++) {
            table.delete("a");
        }

        assertThat(calls.get()).isBetween(1, 17);
    }

    @Test
    void nodeThatSaysItIsSlowGetsFewCalls() {
        FakeHttpNode slow = new FakeHttpNode(request -> SAVED.with("Almanac-Slow", "true"));
        Answer naming = SAVED.with("Almanac-Committer", slow.url().toString());
        nodes.addAll(List.of(slow, new FakeHttpNode(request -> naming)));
        Table table = Almanac.connect(nodes.stream().map(FakeHttpNode::url).toList(), "secret", PATIENT)
                .table("acme/prices");

        for (int edit = 0; edit < 40; edit++) {
            table.delete("a");
        }

        assertThat(slow.requests).hasSizeBetween(1, 17);
    }

    @Test
    void committerThatTheUserDidNotNameGetsNoCalls() {
        try (FakeHttpNode stranger = new FakeHttpNode(request -> SAVED)) {
            Table table = answering(
                    PATIENT, SAVED.with("Almanac-Committer", stranger.url().toString()));
            table.delete("a");
            table.delete("b");
            assertThat(requests).hasSize(2);
            assertThat(stranger.requests).isEmpty();
        }
    }

    @Test
    void callsFromEveryThreadOfTheCommonPoolAreAnswered() {
        Table table = answering(PATIENT.withDeadline(Duration.ofSeconds(20)), SAVED);
        int threads = ForkJoinPool.getCommonPoolParallelism();
        AtomicInteger started = new AtomicInteger();
        List<CompletableFuture<Commit>> calls = Stream.generate(() -> CompletableFuture.supplyAsync(() -> {
                    // Spins, since a wait that the pool knows of would make it add a thread.
                    for (started.incrementAndGet(); started.get() < threads; ) {
                        Thread.onSpinWait();
                    }
                    return table.delete("a");
                }))
                .limit(threads)
                .toList();

        assertThat(calls).allSatisfy(call -> assertThat(call.join().version()).isEqualTo(7));
    }

    @Test
    void openOutcomesAreRetriedUnderOneKeyOnOtherNodes() {
        Table table = answering(
                PATIENT,
                Answer.error(503, "unavailable"),
                Answer.error(408, "request_timeout"),
                Answer.error(429, "too_many_requests"),
                new Answer(502, "<html>", Map.of()),
                Answer.HANG_UP,
                SAVED);

        assertThat(table.put("a", Map.of("price", "1")).version()).isEqualTo(7);

        assertThat(requests)
                .hasSize(6)
                .extracting(Request::key)
                .doesNotContainNull()
                .containsOnly(requests.get(0).key());
        assertThat(nodes).allSatisfy(node -> assertThat(node.requests).isNotEmpty());
    }

    @Test
    void eachWriteHasItsOwnKey() {
        Table table = answering(PATIENT, SAVED);
        table.delete("a");
        table.delete("a");
        assertThat(requests).hasSize(2).extracting(Request::key).doesNotHaveDuplicates();
    }

    @Test
    void refusalIsFinal() {
        Table table = answering(PATIENT, Answer.error(412, "row_changed"));
        RefusedException refused = catchThrowableOfType(RefusedException.class, () -> table.delete("a"));
        assertThat(refused.code()).isEqualTo("row_changed");
        assertThat(refused.problem().status()).isEqualTo(412);
        assertThat(requests).hasSize(1);
    }

    @Test
    void writeThatIsNeverSettledNamesItsKey() {
        Table table = answering(PATIENT.withDeadline(Duration.ofMillis(200)), Answer.error(503, "unavailable"));
        WriteOptions keyed = WriteOptions.DEFAULT.idempotencyKey("mine");
        assertThat(catchThrowableOfType(OutcomeUnknownException.class, () -> table.delete("a", keyed))
                        .idempotencyKey())
                .isEqualTo("mine");
        assertThatThrownBy(() -> table.get("a")).isInstanceOf(UnavailableException.class);
    }

    @Test
    void tokenRevokedBetweenAttemptsLeavesTheOutcomeUnknown() {
        Table table = answering(PATIENT, Answer.HANG_UP, Answer.error(401, "unauthorized"));
        assertThatThrownBy(() -> table.put("a", Map.of())).isInstanceOf(OutcomeUnknownException.class);
        assertThatThrownBy(() -> table.put("a", Map.of())).isInstanceOf(RefusedException.class);
    }

    @Test
    void tokenThatMayNotEditHadNoRightAtAnEarlierAttemptEither() {
        Answer forbidden = Answer.error(403, "forbidden");
        Table table = answering(PATIENT, Answer.HANG_UP, forbidden);
        assertThatThrownBy(() -> table.put("a", Map.of())).isInstanceOf(RefusedException.class);
    }

    @Test
    void retryThatCannotBeUnzippedLeavesTheOutcomeUnknown() {
        Table table = answering(PATIENT, Answer.HANG_UP, brokenBody("invalid_csv"));
        assertThatThrownBy(() -> table.put("a", Map.of())).isInstanceOf(OutcomeUnknownException.class);
    }

    @Test
    void retryOfAStreamThatIsTakenForAnotherFileLeavesTheOutcomeUnknown() {
        Table table = answering(PATIENT, Answer.HANG_UP, Answer.error(422, "idempotency_key_reused"));
        Csv stream = Csv.ofWhole(() -> new ByteArrayInputStream(new byte[9])).parquet();
        assertThatThrownBy(() -> table.replace(stream)).isInstanceOf(OutcomeUnknownException.class);
    }

    @Test
    void baseThatWasNotFixedIsNotCalledBegun() {
        Table table = answering(PATIENT, Answer.error(400, "invalid_request"));
        assertThatThrownBy(() -> table.beginReplace(SECOND_RUN)).isInstanceOf(RefusedException.class);
    }

    @Test
    void damagedFileIsSentAgain() {
        Table table = answering(PATIENT, Answer.error(400, "digest_mismatch"), Answer.error(409, "conflict"));
        assertThat(catchThrowableOfType(RefusedException.class, () -> table.replace(Csv.of("k\na\n"), SECOND_RUN))
                        .code())
                .isEqualTo("conflict");
    }

    @Test
    void fileThatIsDamagedTwiceLeavesTheOutcomeUnknown() {
        assertUnknownAfterTwo(Answer.error(400, "digest_mismatch"), Csv.of("k\na\n"));
    }

    @Test
    void packedFileThatIsDamagedTwiceLeavesTheOutcomeUnknown() {
        assertUnknownAfterTwo(brokenBody("invalid_csv"), Csv.of(new byte[Content.PIECE_BYTES + 1]));
    }

    @Test
    void bodyThatIsBrokenTwiceLeavesTheOutcomeUnknown() {
        assertUnknownAfterTwo(brokenBody("invalid_request"), ZIPPED);
    }

    @Test
    void callersZstdThatIsDamagedTwiceIsNotCalledRefused() {
        assertUnknownAfterTwo(brokenBody("invalid_csv"), ZIPPED);
    }

    @Test
    void onlyARecordedRefusalIsTheOutcomeOfARetry() {
        Answer denied = Answer.error(401, "unauthorized");
        Table table = answering(
                PATIENT, denied, denied, Answer.error(404, "tenant_not_found"), Answer.error(409, "conflict"), SAVED);
        assertThat(Outcome.of(() -> table.delete("a"))).isInstanceOf(Outcome.Refused.class);
        assertThat(Outcome.ofRetry(() -> table.delete("a"))).isInstanceOf(Outcome.Unknown.class);
        assertThat(Outcome.ofRetry(() -> table.delete("a"))).isInstanceOf(Outcome.Unknown.class);
        assertThat(Outcome.ofRetry(() -> table.delete("a"))).isInstanceOf(Outcome.Refused.class);
        assertThat(Outcome.ofRetry(() -> table.delete("a"))).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void rerunThatDiffersFromTheFirstRunIsNotCalledRefused() {
        Answer reused = Answer.error(422, "idempotency_key_reused");
        Table table = answering(PATIENT, reused, reused);
        Csv output = Csv.ofWhole(() -> new ByteArrayInputStream(new byte[9])).parquet();

        assertThat(Outcome.ofRetry(() -> table.replace(output, SECOND_RUN))).isInstanceOf(Outcome.Unknown.class);
        assertThat(Outcome.of(() -> table.replace(output, SECOND_RUN))).isInstanceOf(Outcome.Refused.class);
    }

    @Test
    void outputOfACommandIsAFileOnlyIfTheCommandEndsWell() {
        Table table = answering(PATIENT, SAVED);
        Csv cut = Csv.ofOutput(new ProcessBuilder("sh", "-c", "printf 'k\\na\\n'; kill -9 $$"));
        assertThatThrownBy(() -> table.replace(cut))
                .isInstanceOf(RefusedException.class)
                .hasMessageContaining("137");
        assertThat(requests).isEmpty();

        table.replace(Csv.ofOutput(new ProcessBuilder("printf", "k\na\n")));
        assertThat(requests).hasSize(1);
    }

    private void assertUnknownAfterTwo(Answer damaged, Csv file) {
        Table table = answering(PATIENT, damaged);
        assertThatThrownBy(() -> table.replace(file, SECOND_RUN)).isInstanceOf(OutcomeUnknownException.class);
        assertThat(requests).hasSize(2);
    }

    private static Answer brokenBody(String code) {
        return new Answer(
                400, "{\"error\":{\"code\":\"" + code + "\",\"message\":\"\",\"broken_body\":true}}", Map.of());
    }

    @Test
    void proxyThatRefusesARetryLeavesTheOutcomeUnknown() {
        Answer gateway = new Answer(404, "{\"error\":{\"code\":404,\"message\":\"No route\"}}", Map.of());
        Table table = answering(PATIENT, new Answer(502, "<html>", Map.of()), gateway);
        assertThatThrownBy(() -> table.put("a", Map.of())).isInstanceOf(OutcomeUnknownException.class);
    }

    @Test
    void proxysPageIsNoRefusalOfAFirstAttemptOrOfARead() {
        Table table = answering(PATIENT, new Answer(404, "<html>", Map.of()));
        assertThatThrownBy(() -> table.put("a", Map.of())).isInstanceOf(OutcomeUnknownException.class);
        assertThatThrownBy(table::info).isInstanceOf(UnavailableException.class);
    }

    @Test
    void refusedPollIsNoRefusalOfTheUpload() {
        Table table = answering(PATIENT, Answer.error(401, "unauthorized"));
        assertThatThrownBy(() -> table.upload("u").await(status -> {})).isInstanceOf(UnavailableException.class);
    }

    @Test
    void largeFilesBaseIsFixedUnderItsKeyBeforeItIsRead(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("large.csv"), "k\n".repeat(3 << 20));
        Table table = answering(PATIENT, Answer.error(412, "file_unknown"), Answer.ok("{'known': false}"), SAVED);
        table.replace(Csv.of(file));
        assertThat(requests.get(0).target()).contains("/replace?same_as=");
        assertThat(requests.get(2).key()).isEqualTo(requests.get(0).key());
    }

    @Test
    void anotherNodeSettlesWhatAProxyCouldNot() {
        Table table = answering(PATIENT, Answer.HANG_UP, new Answer(404, "<html>", Map.of()), SAVED);
        assertThat(table.delete("a").version()).isEqualTo(7);
    }

    @Test
    void proxysOwnSuccessIsNeverTakenForTheClusters() {
        for (String page : List.of("<html>Sign in</html>", "{'status': 'ok'}", "[]", " ")) {
            stop();
            nodes.clear();
            Table table = answering(PATIENT, Answer.ok(page));
            assertThatThrownBy(() -> table.replace(Csv.of("a\n")))
                    .isInstanceOf(OutcomeUnknownException.class)
                    .hasMessageContaining("proxy");
            assertThatThrownBy(() -> table.upload("u").abort()).isInstanceOf(OutcomeUnknownException.class);
            assertThatThrownBy(() -> table.get("a")).isInstanceOf(UnavailableException.class);
            assertThatThrownBy(table::export)
                    .isInstanceOf(UnavailableException.class)
                    .hasMessageContaining("proxy");
        }
    }

    @Test
    void frozenNodeIsRacedUnderTheSameKey() {
        Table table = answering(HASTY, Answer.FREEZE, SAVED);
        assertThat(table.delete("a").version()).isEqualTo(7);
        assertThat(requests)
                .extracting(Request::key)
                .containsOnly(requests.get(0).key());
    }

    @Test
    void nodeThatFailedGetsNoCallsUntilItAnswersAProbe() throws IOException {
        try (Socket unlistening = new Socket();
                FakeHttpNode live = new FakeHttpNode(request -> SAVED)) {
            unlistening.bind(new InetSocketAddress("127.0.0.1", 0));
            URI dead = URI.create("http://127.0.0.1:" + unlistening.getLocalPort());
            Transport transport = new Transport(List.of(dead, live.url()), "secret", PATIENT);
            transport.send(Call.write("DELETE", "/a"));
            transport.send(Call.write("DELETE", "/b"));

            assertThat(live.requests).hasSize(2);
            assertThat(Stream.generate(() -> transport.choose(List.of()).url()).limit(4))
                    .containsOnly(live.url());
        }
    }

    @Test
    void uploadMovesWholeToAnotherNodeWhenItsNodeFreezes() {
        Table table = answering(HASTY, Answer.FREEZE, SAVED);
        assertThat(table.replace(Csv.of("sku\na\n")).version()).isEqualTo(7);
        assertThat(requests)
                .extracting(Request::key)
                .containsOnly(requests.get(0).key());
        assertThat(requests).extracting(Request::body).containsOnly("sku\na\n");
    }

    @Test
    void slowUploadOnALiveNodeOutlastsTheDeadlineAndIsSentOnce() {
        nodes.add(new FakeHttpNode(request -> {
            nodes.get(0).probes.acquireUninterruptibly(2);
            return SAVED;
        }));
        ClientOptions options = new ClientOptions(Duration.ofMillis(1), Duration.ofSeconds(1));
        Table table =
                Almanac.connect(List.of(nodes.get(0).url()), OWN_TOKEN, options).table("acme/prices");

        assertThat(table.replace(Csv.of("sku\na\n")).version()).isEqualTo(7);
        assertThat(nodes.get(0).requests).hasSize(1);
    }

    @Test
    void fileThatFailsMidwayIsNeverUploadedAsIfWhole() {
        Table table = answering(PATIENT.withDeadline(Duration.ofMillis(1)), SAVED);
        Csv broken =
                Csv.ofWhole(() -> new SequenceInputStream(new ByteArrayInputStream(new byte[100]), new InputStream() {
                    @Override
                    public int read() throws IOException {
                        throw new IOException("bad sector");
                    }

                    @Override
                    public int read(byte[] bytes, int offset, int length) throws IOException {
                        return read();
                    }
                }));

        assertThatThrownBy(() -> table.replace(broken))
                .isInstanceOf(OutcomeUnknownException.class)
                .hasMessageContaining("bad sector");
        assertThat(requests).isEmpty();
    }

    /** The HTTP client can ask for more while a read is failing. Here that race is always lost. */
    @Test
    void streamThatFailedNeverEndsHoweverOftenItIsAskedForMore() {
        for (Exception failure : List.of(new IOException("bad sector"), new IllegalStateException("bad sector"))) {
            Csv broken = Csv.ofWhole(() -> new InputStream() {
                private int reads;

                @Override
                public int read() {
                    throw new UnsupportedOperationException();
                }

                @Override
                public int read(byte[] bytes, int offset, int length) throws IOException {
                    if (++reads != 2) {
                        return reads == 1 ? 1 : -1;
                    }
                    if (failure instanceof IOException checked) {
                        throw checked;
                    }
                    throw (RuntimeException) failure;
                }
            });
            CompletableFuture<Boolean> endedWhole = new CompletableFuture<>();
            CompletableFuture<Flow.Subscription> demand = new CompletableFuture<>();
            broken.applyTo(Call.write("POST", "/"), new Packing(System::nanoTime, () -> 0, true))
                    .to(URI.create("http://127.0.0.1"), "secret")
                    .bodyPublisher()
                    .orElseThrow()
                    .subscribe(new Flow.Subscriber<ByteBuffer>() {
                        @Override
                        public void onSubscribe(Flow.Subscription subscription) {
                            demand.complete(subscription);
                        }

                        @Override
                        public void onNext(ByteBuffer bytes) {}

                        @Override
                        public void onError(Throwable cause) {
                            endedWhole.complete(false);
                        }

                        @Override
                        public void onComplete() {
                            endedWhole.complete(true);
                        }
                    });

            for (int asked = 0; asked < 4; asked++) {
                demand.join().request(1);
            }

            assertThat(endedWhole).as("after %s", failure).isCompletedWithValue(false);
        }
    }

    @Test
    void fullDiskAndUnreachedVersionEndTheRetries() {
        Table table = answering(PATIENT, Answer.error(507, "storage_full"), Answer.error(503, "version_not_reached"));
        assertThat(catchThrowableOfType(OutcomeUnknownException.class, () -> table.replace(Csv.of("a\n")))
                        .code())
                .isEqualTo("storage_full");
        assertThat(catchThrowableOfType(UnavailableException.class, () -> table.get("a", 99))
                        .code())
                .isEqualTo("version_not_reached");
        assertThat(requests).hasSize(3);
    }

    @Test
    void noRetryComesBeforeRetryAfter() {
        Table table = answering(
                PATIENT.withDeadline(Duration.ofMillis(500)),
                Answer.error(429, "too_many_requests").with("Retry-After", "30"),
                SAVED);
        assertThatThrownBy(() -> table.delete("a")).isInstanceOf(OutcomeUnknownException.class);
        assertThat(requests).hasSizeLessThan(2);
    }

    @Test
    void exportFromANodeThatFreezesMidwayFails() throws IOException {
        Answer half = Answer.ok("sku\na\n").with("Almanac-Version", "3").with("Then-Freeze", "yes");
        try (Export export = answering(HASTY, half).export()) {
            assertThatThrownBy(() -> export.csv().readAllBytes())
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining("stopped answering");
        }
    }

    @Test
    void retryOfAStreamGetsTheOutcomeOfAnAttemptThatMadeTheTableJustThen() {
        Table table = answering(
                PATIENT, Answer.error(409, "file_unknown"), SAVED, Answer.error(422, "idempotency_key_reused"), SAVED);
        assertThat(table.replace(Csv.of(() -> new ByteArrayInputStream(new byte[1])), SECOND_RUN)
                        .version())
                .isEqualTo(7);
    }

    /** From Java 21 on the JDK does that too, so this stream is none of its own. */
    @Test
    void closingTheClientEndsAReplyThatIsStillStreamed() throws IOException {
        Connections http = new Connections(null);
        try (InputStream body = new WatchedStream(
                InputStream.nullInputStream(),
                http,
                new HttpNode(http, URI.create("http://unused")),
                Long.MAX_VALUE / 2)) {
            http.close();
            assertThatThrownBy(body::read).isInstanceOf(IOException.class);
        }
    }

    @Test
    void exportThatAProxyEndsEarlyFails() {
        // A zstd frame whose one block has whole lines, and is not the last.
        Answer cut = Answer.ok("(\265/\375\0\70\60\0\0sku\na\n").with("Content-Encoding", "zstd");
        List<Answer> answers = List.of(
                cut, Answer.ok("").with("Content-Encoding", "zstd"), Answer.ok("sku\na"), Answer.ok("PAR1 and pages"));
        Table table = answering(
                PATIENT,
                answers.stream()
                        .map(answer -> answer.with("Almanac-Version", "3"))
                        .toArray(Answer[]::new));
        assertThatThrownBy(() -> table.export().csv().readAllBytes()).hasMessageContaining("Truncated");
        assertThatThrownBy(() -> table.export().csv().readAllBytes()).isInstanceOf(IOException.class);
        assertThatThrownBy(() -> table.export().csv().readAllBytes()).isInstanceOf(IOException.class);
        assertThatThrownBy(() -> table.exportParquet().stream().readAllBytes()).isInstanceOf(IOException.class);
    }

    @Test
    void exportThatIsCutShortFails() {
        Table table = answering(
                PATIENT, Answer.ok("sku\na\n").with("Almanac-Version", "3").with("Promised-Bytes", "99"));
        assertThatThrownBy(() -> {
                    try (Export export = table.export()) {
                        export.csv().readAllBytes();
                    }
                })
                .isInstanceOf(IOException.class);
    }
}
