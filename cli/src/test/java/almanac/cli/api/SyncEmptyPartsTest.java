package almanac.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.S3Server;
import almanac.client.Almanac;
import almanac.client.Csv;
import almanac.sync.Pass;
import almanac.sync.Pass.Result;
import almanac.sync.Sources;
import almanac.sync.Spool;
import almanac.sync.Sync;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;

/** {@code almanac sync} of a compressed export that has a partition without rows. */
class SyncEmptyPartsTest extends ApiContract {
    private static final String CUT = "1f8b0800000000000003";
    private static final String EMPTY = CUT + "03000000000000000000";

    @TempDir
    Path spool;

    @Test
    void emptyPartIsLeftOutOnlyIfItIsWholeAndTheMarkerVouchesForIt(@TempDir Path folder) throws Exception {
        try (S3Server s3 = S3Server.start(folder)) {
            putFirstPart(s3, EMPTY);
            s3.put("prices/part-1.csv", "sku,price\na,1\n");
            Pass unmarked = pass(s3, ",'quiet_seconds':1");
            assertThat(unmarked.result()).isEqualTo(Result.FAILED);
            assertThat(unmarked.message()).contains("prices/part-0.csv.gz: The file is empty", "_SUCCESS");

            putFirstPart(s3, CUT);
            s3.put("prices/_SUCCESS", "1");
            assertThat(pass(s3, "").message()).contains("stops before its end");

            putFirstPart(s3, EMPTY);
            s3.put("prices/_SUCCESS", "2");
            assertThat(pass(s3, "").result()).isEqualTo(Result.UPLOADED);
            assertThat(pass(s3, "").result()).isEqualTo(Result.UNCHANGED);
            assertThat(rows()).containsExactly("a,1");
        }
    }

    private static void putFirstPart(S3Server s3, String hex) {
        s3.client()
                .putObject(
                        request -> request.bucket(S3Server.BUCKET).key("prices/part-0.csv.gz"),
                        RequestBody.fromBytes(HexFormat.of().parseHex(hex)));
    }

    private Pass pass(S3Server s3, String fields) throws IOException {
        String json =
                "{'sources':[{'table':'%s/prices','from':'s3://exports/prices/'%s}]}".formatted(tenantName, fields);
        List<Pass> passes = new ArrayList<>();
        try (Almanac almanac = Almanac.connect(http.node().toString(), http.token())) {
            new Sync(
                            almanac,
                            Sources.parse(json.replace('\'', '"').getBytes(UTF_8)),
                            _ -> s3.client(),
                            new Spool(spool),
                            (file, name) -> name.endsWith(".gz") ? Csv.of(file).gzipped() : Csv.of(file),
                            _ -> {},
                            passes::add)
                    .once();
        }
        return passes.getLast();
    }
}
