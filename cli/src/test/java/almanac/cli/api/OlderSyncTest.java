package almanac.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.cli.S3Server;
import almanac.client.Almanac;
import almanac.client.Csv;
import almanac.client.Table;
import almanac.client.UploadOptions;
import almanac.engine.core.Sha256;
import almanac.sync.Sources;
import almanac.sync.Spool;
import almanac.sync.Sync;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;

/** A sync of 0.3.0-preview sends an object unless the table's tag ends in digests of its listing and of its marker's. */
class OlderSyncTest extends ApiContract {
    private static final String FROM = "s3://" + S3Server.BUCKET + "/prices.csv";

    @Test
    void sendsOnlyWhatThisReleaseHasNotSent(@TempDir Path folder) throws Exception {
        try (S3Server s3 = S3Server.start(Files.createDirectory(folder.resolve("s3")));
                Almanac almanac = Almanac.connect(http.node().toString(), http.token())) {
            String json = "{\"sources\":[{\"table\":\"%s/prices\",\"from\":\"%s\"}]}".formatted(tenantName, FROM);
            Sync sync = new Sync(
                    almanac,
                    Sources.parse(json.getBytes(UTF_8)),
                    _ -> s3.client(),
                    new Spool(Files.createDirectory(folder.resolve("spool"))),
                    (file, _) -> Csv.of(file),
                    _ -> {},
                    _ -> {});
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
