package almanac.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.fail;

import almanac.cli.S3Server;
import almanac.client.Almanac;
import almanac.client.Csv;
import almanac.client.Table;
import almanac.client.UploadOptions;
import almanac.engine.core.Sha256;
import almanac.reference.KnownBug;
import almanac.sync.Sources;
import almanac.sync.Spool;
import almanac.sync.Sync;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.SimpleFileServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HexFormat;
import java.util.UUID;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;

/** A sync of 0.3.0-preview sends an object unless the table's tag ends in digests of its listing and of its marker's. */
class OlderSyncTest extends ApiContract {
    private static final String FROM = "s3://" + S3Server.BUCKET + "/prices.csv";

    @Test
    void sendsOnlyWhatThisReleaseHasNotSent(@TempDir Path folder) throws Exception {
        try (S3Server s3 = S3Server.start(Files.createDirectory(folder.resolve("s3")));
                Almanac almanac = Almanac.connect(http.node().toString(), http.token())) {
            Sync sync = syncOf(almanac, FROM, s3::client, folder);
            Table prices = almanac.table(tenantName, "prices");
            s3.put("prices.csv", "sku,price\na,1\n");
            sync.once();
            prices.merge(Csv.of("sku,price\nb,2\n"));

            assertThatThrownBy(() -> sendAsTheOlderSync(s3, prices, "sku,price\na,1\n"))
                    .hasMessageContaining("has already sent these objects");
            assertThat(prices.get("b").row()).isPresent();

            String next = "sku,price\na,3\nb,3\n";
            s3.put("prices.csv", next);
            long version = sendAsTheOlderSync(s3, prices, next);
            sync.once();
            assertThat(prices.info().version()).isEqualTo(version);
        }
    }

    /** It sends a URL's file whenever the validators differ from those in the table's tag. */
    @Test
    @KnownBug("old-sync-beside-the-new")
    void sendsNoWebFileThatWasWrittenAgainWithTheSameBytes(@TempDir Path folder) throws Exception {
        String content = "sku,price\na,1\n";
        Files.setLastModifiedTime(Files.writeString(folder.resolve("prices.csv"), content), FileTime.fromMillis(0));
        HttpServer site = SimpleFileServer.createFileServer(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), folder, SimpleFileServer.OutputLevel.NONE);
        site.start();
        try (Almanac almanac = Almanac.connect(http.node().toString(), http.token())) {
            String url = "http://127.0.0.1:" + site.getAddress().getPort() + "/prices.csv";
            Sync sync = syncOf(almanac, url, () -> fail("it needs no bucket"), folder);
            Table prices = almanac.table(tenantName, "prices");
            sync.once();
            prices.merge(Csv.of("sku,price\nb,2\n"));
            Files.setLastModifiedTime(folder.resolve("prices.csv"), FileTime.fromMillis(1000));
            sync.once();

            String tag = String.join(
                    " ", UUID.randomUUID().toString(), digest(url), digest(content), "Thu, 01 Jan 1970 00:00:01 GMT|");
            UploadOptions options = UploadOptions.DEFAULT
                    .source(tag)
                    .ifSource(prices.info().source().orElseThrow());
            var _ = catchThrowable(() -> prices.replace(Csv.of(content), options));

            assertThat(prices.get("b").row()).as("the merged row").isPresent();
        } finally {
            site.stop(0);
        }
    }

    private Sync syncOf(Almanac almanac, String from, Supplier<S3Client> s3, Path folder) throws IOException {
        String json = "{\"sources\":[{\"table\":\"%s/prices\",\"from\":\"%s\"}]}".formatted(tenantName, from);
        return new Sync(
                almanac,
                Sources.parse(json.getBytes(UTF_8)),
                _ -> s3.get(),
                new Spool(Files.createDirectory(folder.resolve("spool"))),
                (file, _) -> Csv.of(file),
                _ -> {},
                _ -> {});
    }

    private static long sendAsTheOlderSync(S3Server s3, Table prices, String content) {
        HeadObjectResponse head = s3.client()
                .headObject(request -> request.bucket(S3Server.BUCKET).key("prices.csv"));
        String listing = "%s %d %s prices.csv".formatted(head.eTag(), head.contentLength(), head.lastModified());
        String tag = String.join(" ", UUID.randomUUID().toString(), digest(FROM), digest(listing), digest(""));
        UploadOptions options = UploadOptions.DEFAULT
                .source(tag)
                .ifSource(prices.info().source().orElseThrow());
        return prices.replace(Csv.of(content), options).version();
    }

    private static String digest(String text) {
        return HexFormat.of().formatHex(Sha256.of(text), 0, 16);
    }
}
