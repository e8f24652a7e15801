package almanac.cli.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.server.net.PeerNetwork;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.net.impl.ConnectionBase;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class UploadsTest extends ApiContract {
    private static final String DEARER = "sku,name,price\na,Apple,1\nb,Bean,20\nc,Corn,30\n";

    @Test
    void replaceMakesTheTableAndARetryGetsTheSameReply() throws IOException {
        Http keyed = http.with("Idempotency-Key", "nightly");
        JsonNode first = keyed.post(table + "/replace", PRICES).ok();
        assertHas(
                first,
                "{'version':1,'base':0,'created':true,'rows':3,'rebased_edits':0,'kept_edits':0,'overwritten_edits':0}");
        Http zipped = via("build-1").with("Idempotency-Key", "nightly").with("Content-Encoding", "gzip");
        assertThat(zipped.send("POST", table + "/replace", gzip(PRICES.getBytes(UTF_8), 1))
                        .ok())
                .isEqualTo(first);
        keyed.post(table + "/replace", DEARER).fails(422, "idempotency_key_reused");
    }

    @Test
    void sameBytesWithAnotherContentTypeAreAnotherRequest() {
        String file = "sku,name\njug,Café\n";
        String part = table + "2/uploads/"
                + http.post(table + "2/uploads", "").ok().path("upload").asString() + "/parts/1";
        Map.of("POST", table + "/replace", "PUT", part).forEach((method, path) -> {
            Function<String, Http.Reply> send = type -> http.with("Idempotency-Key", "same")
                    .with("Content-Type", type)
                    .send(method, path, file.getBytes(UTF_8));
            JsonNode first = send.apply("text/csv; charset=iso-8859-1").ok();

            send.apply("text/csv; charset=utf-8").fails(422, "idempotency_key_reused");
            send.apply("application/x-ndjson; charset=iso-8859-1").fails(422, "idempotency_key_reused");
            assertThat(send.apply("text/plain; charset=ISO-8859-1").ok()).isEqualTo(first);
        });
    }

    @Test
    void slowPartGetsTheOutcomeOfItsRetryThoughTheUploadHasEnded() throws IOException {
        String file = manyRows(100_000);
        Http builder = via("build-1");
        String upload = table + "/uploads/"
                + builder.post(table + "/uploads", "").ok().path("upload").asString();
        try (Wire slow = Wire.request(
                builder, "PUT " + upload + "/parts/1", "Idempotency-Key: part", "Content-Length: " + file.length())) {
            slow.send(file.substring(0, file.length() - 3));
            builder.with("Idempotency-Key", "part")
                    .send("PUT", upload + "/parts/1", file.getBytes(UTF_8))
                    .ok();
            builder.post(upload + "/commit", "{\"parts\":1}").ok();

            assertHas(slow.send(file.substring(file.length() - 3)).reply().ok(), "{'rows':100000}");
        }
    }

    @Test
    void digestInATrailerThatWasNotAnnouncedIsRefused() throws IOException {
        String digest = "crc32c=:AAAAAA==:";
        String edits = "{\"edits\":[{\"op\":\"delete\",\"key\":\"a\"}]}";
        replace("", PRICES).ok();
        Vertx vertx = PeerNetwork.eventLoops(1);
        try {
            HttpClientAgent client = vertx.createHttpClient(new HttpClientOptions()
                    .setProtocolVersion(HttpVersion.HTTP_2)
                    .setHttp2ClearTextUpgrade(false));
            for (Http node : List.of(http, via("build-1"))) {
                for (var write : Map.of("/replace", DEARER, "/edits", edits).entrySet()) {
                    String path = table + write.getKey();
                    String body = write.getValue();
                    try (Wire wire = Wire.request(node, "POST " + path, "Transfer-Encoding: chunked")) {
                        wire.send("%x\r\n%s\r\n0\r\nContent-Digest: %s\r\n\r\n".formatted(body.length(), body, digest))
                                .reply()
                                .fails(400, "digest_mismatch");
                    }
                    HttpClientRequest request = client.request(
                                    HttpMethod.POST,
                                    node.node().getPort(),
                                    node.node().getHost(),
                                    path)
                            .await();
                    request.putHeader("Authorization", "Bearer " + node.token())
                            .putHeader("Content-Length", "" + body.length())
                            .write(body)
                            .await();
                    Future<Integer> status = request.response().map(HttpClientResponse::statusCode);
                    endWithTrailer(request, "content-digest", digest);
                    assertThat(status.await()).as("HTTP/2, " + path).isEqualTo(400);
                }
            }
        } finally {
            vertx.close().await();
        }
        assertThat(http.get(table).version()).isOne();
    }

    /** Vert.x's client sends no trailers itself. */
    private static void endWithTrailer(HttpClientRequest request, String name, String value) {
        ChannelHandlerContext context =
                ((ConnectionBase) request.connection()).channel().pipeline().context(Http2ConnectionHandler.class);
        context.executor().execute(() -> {
            ((Http2ConnectionHandler) context.handler())
                    .encoder()
                    .writeHeaders(
                            context,
                            (int) request.streamId(),
                            new DefaultHttp2Headers().add(name, value),
                            0,
                            true,
                            context.newPromise());
            context.channel().flush();
        });
    }

    @Test
    void partThatIsRefusedUnderAGuessedKeySaysThatItNeedsPartOne() {
        String upload = table + "/uploads/"
                + http.post(table + "/uploads", "").ok().path("upload").asString();
        byte[] second = "email,id\n,2\n".getBytes(UTF_8);
        Http keyed = http.with("Idempotency-Key", "second");
        assertThat(keyed.send("PUT", upload + "/parts/2", second)
                        .fails(400, "invalid_csv")
                        .toString())
                .contains("\"needs_part\":1");

        http.send("PUT", upload + "/parts/1", "id,email\n1,a\n".getBytes(UTF_8)).ok();
        keyed.send("PUT", upload + "/parts/2", second).fails(400, "invalid_csv");
        http.with("Idempotency-Key", "again")
                .send("PUT", upload + "/parts/2", second)
                .ok();

        assertHas(http.post(upload + "/commit", "{\"parts\":2}").ok(), "{'key':'id','rows':2}");
    }

    @Test
    void largeFileOfUnknownLengthPassesThroughAnotherNodeBothWays() {
        String csv = manyRows(100_000);
        HttpRequest.BodyPublisher chunked =
                HttpRequest.BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(csv.getBytes(UTF_8)));
        // A new client's first request offers to upgrade to HTTP/2.
        try (HttpClient fresh = HttpClient.newHttpClient()) {
            assertHas(http.send(fresh, "POST", table + "/replace", chunked).ok(), "{'rows':100000}");
        }
        assertThat(rows().equals(csv.lines().skip(1).sorted().toList())).isTrue();
    }

    @Test
    void largeFilesThatFollowEachOtherOnAConnectionStayApart() throws IOException {
        String first = manyRows(60_000);
        String second = manyRows(90_000);
        Http builder = via("build-1");
        String head = "POST %s/replace HTTP/1.1\r\nHost: here\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
                .formatted(table, builder.token(), second.length());
        try (Wire wire = Wire.request(builder, "POST " + table + "/replace", "Content-Length: " + first.length())) {
            wire.send(first + head + second);
            assertHas(wire.reply().ok(), "{'version':1,'rows':60000}");
            assertHas(wire.reply().ok(), "{'version':2,'rows':90000}");
        }
        assertThat(rows().equals(second.lines().skip(1).sorted().toList())).isTrue();
    }

    @Test
    void sizeThatAPartExpectsOfItsUploadMustBeANumberButNeedNotBeTrue() {
        String upload = open("");
        http.with("Almanac-Upload-Bytes", "-1")
                .put(upload + "/parts/1", "sku,price\na,1\n")
                .fails(400, "invalid_request");
        http.with("Almanac-Upload-Bytes", "9".repeat(18))
                .put(upload + "/parts/1", "sku,price\na,1\n")
                .ok();

        assertHas(http.post(upload + "/commit", "{'parts':1}").ok(), "{'rows':1}");
    }

    @Test
    void partsAreResentListedAndCommitted() {
        String upload = open("");
        http.put(upload + "/parts/2", "sku,price\nb,0\n").ok();
        http.post(upload + "/commit", "{'parts':2}").fails(400, "missing_part");
        http.put(upload + "/parts/1", "sku,price\na,1\n").ok();
        http.put(upload + "/parts/2", "PRICE,sku\n2,b\n").ok();
        assertHas(
                http.put(upload + "/parts/3", "sku,price\nc,3\nd\n").fails(400, "invalid_csv"), "{'line':3,'part':3}");
        http.put(upload + "/parts/0", PRICES).fails(400, "invalid_request");
        assertHas(
                http.get(upload).ok(), "{'state':'open','base':0,'parts':[1,2],'progress':{'files_done':0,'files':0}}");
        assertThat(http.post(upload + "/commit?wait=false", "{'parts':2}").status())
                .isEqualTo(202);
        JsonNode result = http.post(upload + "/commit", "{'parts':2}").ok();
        assertHas(http.get(upload).ok(), "{'state':'committed','result':" + result + "}");
        http.delete(upload).fails(409, "upload_closed");
        assertThat(rows()).containsExactly("a,1", "b,2");
    }

    @Test
    void abortedUploadTakesNoMore() {
        String upload = open("");
        assertHas(http.delete(upload).ok(), "{'state':'aborted'}");
        http.put(upload + "/parts/1", PRICES).fails(409, "upload_closed");
        assertHas(http.get(upload).ok(), "{'state':'aborted'}");
        http.get(table + "/uploads/nonsense").fails(404, "upload_not_found");
    }

    @Test
    void editsAreRebasedKeptOrOverwrittenAndListed() {
        replace("", PRICES).ok();
        http.patch(table + "/rows/a", "{'price':11}").ok();
        http.patch(table + "/rows/b", "{'price':12}").ok();
        assertHas(replace("dry_run=true", DEARER).ok(), "{'kept_edits':2,'overwritten_edits':0,'clashes':1}");
        String upload = open("on_clash=file");
        http.patch(table + "/rows/c", "{'name':'Maize'}").ok();
        assertHas(
                finish(upload, DEARER).ok(),
                "{'base':3,'version':5,'rebased_edits':1,'kept_edits':1,'overwritten_edits':1}");
        assertThat(rows()).containsExactly("a,Apple,11", "b,Bean,20", "c,Maize,30");
        assertThat(http.all(upload + "/edits?limit=1", "edits"))
                .map(edit -> String.join(
                        " ",
                        edit.at("/kind").asString(),
                        edit.at("/key").asString(),
                        edit.at("/after/price").asString()))
                .containsExactlyInAnyOrder("kept a 11", "clash b 20", "overwritten b 20", "rebased c 30");
        http.put(table + "/rows/d", "{}").ok();
        http.post(upload + "/undo", "").ok();
        assertThat(rows()).containsExactly("a,Apple,11", "b,Bean,12", "c,Maize,3", "d,,");
    }

    @Test
    void editsWhoseValuesChangeAsTheySettleAreCountedAndListed() {
        replace("", PRICES).ok();
        http.patch(table, "{'settle_hours':0}").ok();
        http.patch(table + "/rows/a", "{'name':'Apple'}").ok();
        http.patch(table + "/rows/b", "{'price':2}").ok();
        assertHas(replace("", PRICES).ok(), "{'settled_edits':0}");
        assertHas(replace("dry_run=true", DEARER).ok(), "{'settled_edits':1}");
        String upload = open("");

        assertHas(finish(upload, DEARER).ok(), "{'settled_edits':1,'kept_edits':0,'overwritten_edits':0,'clashes':0}");

        assertThat(http.all(upload + "/edits", "edits")).singleElement().satisfies(edit -> {
            assertHas(edit, "{'kind':'settled','key':'b'}");
            assertHas(edit.path("before"), "{'price':'2'}");
            assertHas(edit.path("after"), "{'price':'20'}");
        });
    }

    @Test
    void baseAndOnConflictDecideWhatEditsDo() {
        replace("", PRICES).ok();
        http.delete(table + "/rows/a").ok();
        replace("base=1", DEARER).fails(409, "conflict");
        replace("base=9", DEARER).fails(400, "invalid_base");
        assertHas(replace("base=1&on_conflict=rebase", DEARER).ok(), "{'version':3,'rebased_edits':1}");
        assertHas(replace("overwrite_edits=true", DEARER).ok(), "{'version':4,'overwritten_edits':1}");
        String refusing = open("on_conflict=refuse");
        String overtaken = open("");
        http.delete(table + "/rows/b").ok();
        finish(refusing, PRICES).fails(409, "conflict");
        assertThat(http.get(refusing).ok().at("/error/code").asString()).isEqualTo("conflict");
        replace("base=5", DEARER).ok();
        finish(overtaken, PRICES).fails(409, "conflict");
        assertThat(rows()).containsExactly("a,Apple,1", "b,Bean,20", "c,Corn,30");
    }

    @Test
    void guardsHoldUntilAnOptionLiftsThem() {
        replace("create=false", PRICES).fails(404, "table_not_found");
        String twice = "name,sku\nOne,a\nTwo,a\n";
        replace("key=sku", twice).fails(400, "duplicate_key");
        replace("key=sku&duplicates=first", twice).ok();
        assertThat(rows()).containsExactly("One,a");
        replace("duplicates=last", twice).ok();
        assertThat(rows()).containsExactly("Two,a");
        replace("", PRICES).fails(409, "schema_mismatch");
        assertHas(replace("allow_schema_change=true", PRICES).ok(), "{'rows':3}");
        replace("", "sku,name,price\n").fails(400, "empty_upload");
        replace("allow_empty=yes", "sku,name,price\n").fails(400, "invalid_request");
        replace("dryrun=true", PRICES).fails(400, "unknown_option");
        replace("dry_run=true&dry_run=false", PRICES).fails(400, "invalid_request");
        http.post(table + "/uploads", "{'dry_run':true}").fails(400, "unknown_option");
        assertHas(replace("allow_empty=true", "sku,name,price\n").ok(), "{'rows':0,'version':4}");
    }

    @Test
    void delimiterAndCharsetAreHonoured() {
        http.send("POST", table + "/replace?delimiter=;&charset=iso-8859-1", "sku;a,b\né;1,5\n".getBytes(ISO_8859_1))
                .ok();
        assertThat(rows()).containsExactly("é,\"1,5\"");
    }

    @Test
    void dryRunReportsAndCommitsNothing() {
        replace("", PRICES).ok();
        JsonNode preview = replace("dry_run=true", "sku,name,price\na,Apple,1\nb,Bean,9\nd,Date,4\n")
                .ok();
        assertHas(preview, "{'dry_run':true,'added':1,'changed':1,'removed':1}");
        assertThat(column(preview.required("samples"), "key")).containsExactlyInAnyOrder("b", "c", "d");
        assertThat(http.get(table).version()).isEqualTo(1);
    }

    @Test
    void bodyIsInvitedOnlyOnceTheBaseIsRecorded() throws IOException {
        replace("", PRICES).ok();
        String[] headers = {"Expect: 100-continue", "Content-Length: " + DEARER.length()};
        try (Wire wire = Wire.request(http, "POST " + table + "/replace", headers)) {
            assertThat(wire.reply().status()).isEqualTo(100);
            http.delete(table + "/rows/b").ok();
            assertHas(wire.send(DEARER).reply().ok(), "{'base':1,'rebased_edits':1}");
        }
        try (Wire wire = Wire.request(http.as(token("read")), "POST " + table + "/replace", headers)) {
            wire.reply().fails(403, "forbidden");
        }
    }

    @Test
    void earlyRefusalReachesAClientThatIsStillSending() {
        String csv = manyRows(150_000);
        for (Http node : List.of(http, via("build-1"))) {
            node.post(table + "/replace?create=false", csv).fails(404, "table_not_found");
            node.as("wrong").post(table + "/replace", csv).fails(401, "unauthorized");
        }
    }

    @Test
    void cutUploadChangesNothingAndItsRetryKeepsTheBase() throws IOException {
        replace("", PRICES).ok();
        String[] headers = {"Idempotency-Key: cut", "Expect: 100-continue", "Transfer-Encoding: chunked"};
        try (Wire wire = Wire.request(http, "POST " + table + "/replace", headers)) {
            assertThat(wire.reply().status()).isEqualTo(100);
            wire.send("19\r\nsku,name,price\nz,Whole,1\n\r\n");
        }
        http.delete(table + "/rows/b").ok();
        JsonNode retried = http.with("Idempotency-Key", "cut")
                .post(table + "/replace", DEARER)
                .ok();
        assertHas(retried, "{'base':1,'version':3}");
        assertThat(rows()).containsExactly("a,Apple,1", "c,Corn,30");
    }

    @Test
    void halfAFileIsNeverCommittedHoweverItsStreamIsCut() throws IOException {
        String half = "sku,name,price\nz,Whole,1\n";
        List<Consumer<HttpClientRequest>> cuts = List.of(
                request -> request.reset(0),
                request -> request.reset(8),
                request -> request.connection().close());
        Vertx vertx = PeerNetwork.eventLoops(1);
        try {
            for (Http node : List.of(http, via("build-1"))) {
                try (Wire wire = Wire.request(node, "POST " + table + "/replace", "Transfer-Encoding: chunked")) {
                    wire.send("19\r\n" + half + "\r\nnot a size\r\n0\r\n\r\n").rest();
                }
                try (Wire wire = Wire.request(node, "POST " + table + "/replace", "Content-Length: 99")) {
                    wire.send(half).endOutput().rest();
                }
                for (Consumer<HttpClientRequest> cut : cuts) {
                    HttpClientAgent client = vertx.createHttpClient(new HttpClientOptions()
                            .setProtocolVersion(HttpVersion.HTTP_2)
                            .setHttp2ClearTextUpgrade(false));
                    HttpClientRequest request = client.request(
                                    HttpMethod.POST,
                                    node.node().getPort(),
                                    node.node().getHost(),
                                    table + "/replace")
                            .await();
                    Promise<Void> invited = Promise.promise();
                    request.putHeader("Authorization", "Bearer " + node.token())
                            .putHeader("Expect", "100-continue")
                            .setChunked(true)
                            .continueHandler(invited::complete)
                            .exceptionHandler(_ -> {})
                            .writeHead();
                    invited.future().await();
                    request.write(half).await();
                    cut.accept(request);
                    request.response().otherwiseEmpty().await();
                    client.close().await();
                }
            }
        } finally {
            vertx.close().await();
        }
        assertHas(replace("", PRICES).ok(), "{'version':1,'created':true}");
    }

    @Test
    void deadBuilderFailsUploadsAndAbortsExportsWhileLookupsGoOn() throws IOException, InterruptedException {
        replace("", manyRows(250_000)).ok();
        try (Wire export = Wire.request(http, "GET " + table + "/export");
                Wire upload = Wire.request(
                        http, "POST " + table + "/replace", "Expect: 100-continue", "Content-Length: 99")) {
            assertThat(export.reply().header("Transfer-Encoding")).isEqualTo("chunked");
            assertThat(upload.reply().status()).isEqualTo(100);
            cluster.nodes.kill("build-1");
            upload.reply().fails(503, "unavailable");
            assertThat(export.rest().endsWith("\r\n0\r\n\r\n"))
                    .as("the export ended as if whole")
                    .isFalse();
        }
        replace("", PRICES).fails(503, "unavailable");
        http.get(table + "/rows/7").ok();
    }

    private String open(String options) {
        return table + "/uploads/"
                + http.post(table + "/uploads?" + options, "")
                        .ok()
                        .required("upload")
                        .asString();
    }

    /** The first refusal, or the result. */
    private Http.Reply finish(String upload, String csv) {
        Http.Reply part = http.put(upload + "/parts/1", csv);
        return part.status() == 200 ? http.post(upload + "/commit", "{'parts':1}") : part;
    }
}
