package almanac.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.format.cells.Cells;
import almanac.format.cells.Schema;
import almanac.readers.parquet.ParquetExport;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Files whose rows are far larger than their bytes. */
class SwellingFilesTest extends ApiContract {
    @Test
    void jsonLinesThatLeaveOutMostFieldsAreTaken() {
        String lines = IntStream.range(0, 120_000)
                .mapToObj(row -> "{'k':" + row + "}\n")
                .collect(Collectors.joining());
        String columns =
                IntStream.range(1, 500).mapToObj(column -> ",c" + column).collect(Collectors.joining());

        assertHas(replace("format=jsonl&columns=k" + columns, lines).ok(), "{'rows':120000}");
    }

    @Test
    void smallParquetFileWithLargeRowsIsTaken() {
        Schema schema = new Schema(List.of("k", "v"), 0);
        byte[] cells = Cells.encode(List.of("x".repeat(1_000_000)));
        ParquetExport export = new ParquetExport(schema, 1);
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        file.writeBytes(ParquetExport.start());
        for (int row = 0; row < 52; row++) {
            file.writeBytes(
                    export.add(ParquetExport.pages(schema, List.of(("k" + row).getBytes(UTF_8)), List.of(cells))));
        }
        file.writeBytes(export.end());
        assertThat(file.size()).isLessThan(200_000);

        assertHas(
                via("build-1")
                        .send("POST", table + "/replace?format=parquet", file.toByteArray())
                        .ok(),
                "{'rows':52}");
    }

    @Test
    void gzippedUploadsThatPauseInALongLineAreChargedForItsText() throws Exception {
        byte[] start = gzip(("{\"k\":\"a\",\"v\":\"" + "\\u0041".repeat(1_000_000)).getBytes(UTF_8), 1);
        List<Wire> paused = new ArrayList<>();
        try {
            for (int upload = 0; upload < 3; upload++) {
                paused.add(Wire.request(
                                via("build-1"),
                                "POST " + table + upload + "/replace?format=jsonl",
                                "Content-Encoding: gzip",
                                "Content-Length: " + (start.length + 100))
                        .send(start));
            }
            for (int tries = 0; tries < 300 && usedBytes("build-1") < 18_000_000; tries++) {
                Thread.sleep(100);
            }
            assertThat(usedBytes("build-1")).isGreaterThanOrEqualTo(18_000_000);
        } finally {
            for (Wire wire : paused) {
                wire.close();
            }
        }
    }
}
