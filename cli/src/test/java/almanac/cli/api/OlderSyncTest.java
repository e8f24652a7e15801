package almanac.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.S3Server;
import almanac.client.Almanac;
import almanac.client.Csv;
import almanac.engine.core.Sha256;
import almanac.reference.KnownBug;
import almanac.sync.Sources;
import almanac.sync.Spool;
import almanac.sync.Sync;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;

/** A sync of 0.3.0-preview sends an object unless the table's tag ends in digests of its listing and of its marker's. */
class OlderSyncTest extends ApiContract {
    @Test
    @KnownBug("old-sync-beside-the-new")
    void takesAnObjectThatThisReleaseSentForUnchanged(@TempDir Path folder) throws Exception {
        try (S3Server s3 = S3Server.start(Files.createDirectory(folder.resolve("s3")));
                Almanac almanac = Almanac.connect(http.node().toString(), http.token())) {
            s3.put("prices.csv", "sku,price\na,1\n");
            String json = "{\"sources\":[{\"table\":\"%s/prices\",\"from\":\"s3://%s/prices.csv\"}]}"
                    .formatted(tenantName, S3Server.BUCKET);
            new Sync(
                            almanac,
                            Sources.parse(json.getBytes(UTF_8)),
                            _ -> s3.client(),
                            new Spool(Files.createDirectory(folder.resolve("spool"))),
                            (file, _) -> Csv.of(file),
                            _ -> {},
                            _ -> {})
                    .once();

            HeadObjectResponse head = s3.client()
                    .headObject(request -> request.bucket(S3Server.BUCKET).key("prices.csv"));
            String listing = "%s %d %s prices.csv".formatted(head.eTag(), head.contentLength(), head.lastModified());
            String tag = almanac.table(tenantName, "prices").info().source().orElseThrow();
            assertThat(tag.split(" ", 3)[2])
                    .as("the stamp that it compares")
                    .isEqualTo(digest(listing) + " " + digest(""));
        }
    }

    private static String digest(String text) {
        return HexFormat.of().formatHex(Sha256.of(text), 0, 16);
    }
}
