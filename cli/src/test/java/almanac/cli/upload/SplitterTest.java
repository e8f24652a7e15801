package almanac.cli.upload;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import almanac.engine.core.Encoding;
import almanac.engine.port.CsvLayout;
import almanac.engine.port.RowParser.Dialect;
import almanac.format.cells.Schema;
import almanac.readers.csv.CsvFault;
import almanac.readers.csv.Header;
import almanac.readers.csv.HeaderSearch;
import almanac.readers.csv.Places;
import almanac.readers.csv.RowReader;
import almanac.readers.csv.Slice;
import almanac.readers.options.CsvOptions;
import com.github.luben.zstd.Zstd;
import de.siegmar.fastcsv.reader.CommentStrategy;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

class SplitterTest {
    private static final int PART_BYTES = 40_000;
    private static final String TOP = "Price list\nMarch\n\nsku;\"long\nnote\"\n";
    private static final int TOP_LINES = 5;
    private static final List<String> CELLS =
            List.of("plain", "5\" nail", "\"two\nlines\"", "\"a;b\r\n\"\"c\"\";\n\"", "\"\"", "größe", "\"\r\"");

    @ParameterizedTest
    @CsvSource({"1,false,false", "2,true,false", "3,false,true", "4,true,true", "5,false,false"})
    void partsHoldTheFilesRowsAndErrorsNameItsLines(int seed, boolean utf16, boolean gzip, @TempDir Path folder)
            throws IOException {
        String rows = rows(new Random(seed));
        byte[] bytes = ((seed == 5 ? "\uFEFF" : "") + TOP + rows).getBytes(utf16 ? UTF_16 : UTF_8);
        Path file = Files.write(folder.resolve("file"), bytes);
        List<CsvRecord> expected = parse(rows);
        int found = 0;
        int parts = 0;
        try (Splitter splitter = splitter(gzip ? gzip(bytes) : bytes, gzip)) {
            LineMap lines = splitter.lineMap();
            for (Part part; (part = splitter.next(false)) != null; parts++) {
                long rowLines = Part.countLines(part.rows());
                lines.note(part.number(), () -> rowLines);
                assertThat(splitter.isVerbatim()).isEqualTo(!utf16 && !gzip);
                if (splitter.isVerbatim()) {
                    assertThat(text(part))
                            .endsWith("\n" + new String(bytes, (int) part.offset(), (int) part.rowBytes(), UTF_8));
                    assertThat(Part.countLines(file, part.offset(), part.rowBytes()))
                            .isEqualTo(rowLines);
                }
                List<CsvRecord> records = parse(text(part));
                assertThat(records.get(2).getFields()).containsExactly("sku", "long\nnote");
                for (CsvRecord record : records.subList(3, records.size())) {
                    CsvRecord original = expected.get(found++);
                    assertThat(record.getFields()).isEqualTo(original.getFields());
                    assertThat(lines.relocate(error(part.number(), record.getStartingLineNumber()))
                                    .required("message")
                                    .asString())
                            .isEqualTo("Line %d: the header on line 4 has 2"
                                    .formatted(TOP_LINES + original.getStartingLineNumber()));
                }
            }
        }
        assertThat(found).isEqualTo(expected.size());
        assertThat(parts).isGreaterThan(3);
    }

    @Test
    void rowsThatAreNotKeptAreCutWhereKeptOnesAre() throws IOException {
        byte[] bytes = ("\uFEFF" + TOP + rows(new Random(6)).repeat(8)).getBytes(UTF_8);
        try (Splitter keeping = inLargeParts(bytes);
                Splitter skipping = inLargeParts(bytes)) {
            int parts = 0;
            for (Part kept; (kept = keeping.next(false)) != null; parts++) {
                assertThat(skipping.next(true))
                        .extracting(Part::rows, Part::top, Part::offset, Part::rowBytes)
                        .containsExactly(null, kept.top(), kept.offset(), kept.rowBytes());
            }
            assertThat(skipping.next(true)).isNull();
            assertThat(parts).isGreaterThan(2);
        }
    }

    /** How much is inflated at a time depends on the threads, which differ in the run that takes an upload up. */
    @Test
    void gzipIsCutWhereItsTextWouldBe() throws IOException {
        byte[] bytes = (TOP + rows(new Random(7)).repeat(24)).getBytes(UTF_8);
        try (Splitter plain = splitter(bytes, false);
                Splitter zipped = splitter(gzip(bytes), true)) {
            for (Part part; (part = plain.next(false)) != null; ) {
                Part same = zipped.next(false);
                assertThat(same).extracting(Part::rowBytes).isEqualTo(part.rowBytes());
                assertThat(text(same)).isEqualTo(text(part));
            }
            assertThat(zipped.next(false)).isNull();
        }
    }

    @Test
    void zstdIsCutThereTooAndOnlyAReleasedPartIsOverwritten() throws IOException {
        byte[] bytes = (TOP + rows(new Random(8)).repeat(8)).getBytes(UTF_8);
        Dialect dialect = CsvOptions.dialect(Map.of(), Encoding.Compression.ZSTD);
        Map<Part, String> kept = new HashMap<>();
        try (Splitter plain = splitter(bytes, false);
                Splitter zipped =
                        new Splitter(new ByteArrayInputStream(Zstd.compress(bytes)), dialect, PART_BYTES, List::of)) {
            for (Part part; (part = plain.next(false)) != null; ) {
                Part same = zipped.next(false);
                assertThat(text(same)).isEqualTo(text(part));
                if (same.number() % 3 == 0) {
                    kept.put(same, text(part));
                } else {
                    same.release().run();
                }
            }
            assertThat(zipped.next(false)).isNull();
        }
        assertThat(kept)
                .hasSizeGreaterThan(3)
                .allSatisfy((part, text) -> assertThat(text(part)).isEqualTo(text));
    }

    @Test
    void anEndlessRowFollowsTheRowsThatWereNotKept() throws IOException {
        byte[] bytes =
                ("sku,note\n" + "a,b\n".repeat(100_000) + "a,\"open\n" + "b,c\n".repeat(2_000_000)).getBytes(UTF_8);
        try (Splitter splitter = inLargeParts(bytes)) {
            assertThat(splitter.next(true))
                    .extracting(Part::offset, Part::rowBytes)
                    .containsExactly(9L, 400_000L);
            assertThat(text(splitter.next(true)))
                    .contains("\na,\"open\n")
                    .doesNotContain("a,b")
                    .endsWith("\0");
            assertThat(splitter.next(true)).isNull();
        }
    }

    @Test
    void aFileWithNoRowsIsOnePart() throws IOException {
        try (Splitter splitter = splitter("sku,price".getBytes(UTF_8), false)) {
            assertThat(text(splitter.next(false))).isEqualTo("sEp=,\n#CUT 2 0\nsku,price\n\n");
            assertThat(splitter.next(false)).isNull();
        }
    }

    @Test
    void everyPartJudgesARepeatedHeaderAsTheFilesFirstRowsDo() throws IOException {
        for (String first : List.of("a,1\n", "a,x\n")) {
            String file = "k,v\n" + first.repeat(40) + (first.contains("1") ? "b,x\n" : "b,1\n").repeat(PART_BYTES);
            try (Splitter splitter = splitter(file.getBytes(UTF_8), false)) {
                splitter.next(false);
                byte[] later = (text(splitter.next(false)) + "k,v\n").getBytes(UTF_8);
                Dialect ofParts = CsvOptions.dialect(Map.of("skip_lines", "2"), Encoding.Compression.NONE);
                HeaderSearch search = new HeaderSearch(ofParts, 2);
                Header header = search.add(Slice.of(later), true);
                Slice rows = search.rest();
                RowReader reader = new RowReader(
                        new RowReader.Columns(header, Places.of(header.names(), new Schema(header.names(), 0))),
                        Arrays.copyOfRange(rows.array(), rows.from(), rows.to() + RowReader.PADDING_BYTES),
                        rows.length());
                CsvFault fault = catchThrowableOfType(CsvFault.class, () -> {
                    while (reader.next()) {}
                });
                assertThat(fault == null).isEqualTo(first.contains("1"));
            }
        }
    }

    @Test
    void anUnclosedQuoteEndsTheSplittingInBoundedMemory() throws IOException {
        byte[] bytes = ("sku,note\na,\"open\n" + "b,c\n".repeat(5_000_000)).getBytes(UTF_8);
        try (Splitter splitter = splitter(bytes, false)) {
            assertThat(splitter.next(false).rowBytes()).isLessThan(4 << 20);
            assertThat(splitter.next(false)).isNull();
        }
    }

    @Test
    void aGzipFileThatWasCutShortNeverEndsAsIfWhole() throws IOException {
        byte[] whole = gzip((TOP + rows(new Random(5))).getBytes(UTF_8));
        try (Splitter splitter = splitter(Arrays.copyOf(whole, whole.length - 4), true)) {
            assertThatThrownBy(() -> {
                        while (splitter.next(false) != null) {}
                    })
                    .isInstanceOf(CsvFault.class);
        }
    }

    @Test
    void bytesThatAreNotTextInACommentNeverEndAFileAsIfWhole() {
        byte[] file = ("k,v\n" + "a,1\n".repeat(30_000) + "# \377\nb,2\n").getBytes(ISO_8859_1);
        Dialect dialect = CsvOptions.dialect(Map.of("comment", "#", "charset", "shift_jis"), Encoding.Compression.NONE);
        assertThatThrownBy(() -> {
                    try (Splitter splitter =
                            new Splitter(new ByteArrayInputStream(file), dialect, PART_BYTES, List::of)) {
                        while (splitter.next(false) != null) {}
                    }
                })
                .hasMessageContainingAll("Line 30002", "aren't text");
    }

    @Test
    void noPartButTheLastEndsInARowThatLooksLikeAReportsLastLine() throws IOException {
        for (int shift = 0; shift < 16; shift++) {
            String file = "name\n" + "x".repeat(shift) + "plain\n(3 rows)\n".repeat(PART_BYTES / 3) + "last\n";
            try (Splitter splitter = splitter(file.getBytes(UTF_8), false)) {
                for (Part part = splitter.next(false); part != null; part = splitter.next(false)) {
                    assertThat(text(part).lines().toList().getLast()).isIn("plain", "last");
                }
            }
        }
    }

    private static String rows(Random random) {
        StringBuilder rows = new StringBuilder();
        for (int row = 0; row < 30_000; row++) {
            rows.append('k').append(row).append(';').append(CELLS.get(random.nextInt(CELLS.size())));
            rows.append(List.of("\n", "\r\n", "\r", "\n\n").get(random.nextInt(4)));
        }
        return rows.toString();
    }

    private static Splitter splitter(byte[] bytes, boolean gzip) throws IOException {
        return new Splitter(
                new ByteArrayInputStream(bytes),
                new Dialect(
                        new Encoding(gzip ? Encoding.Compression.GZIP : Encoding.Compression.NONE, null),
                        null,
                        CsvLayout.UNSTATED,
                        false),
                PART_BYTES,
                List::of);
    }

    private static Splitter inLargeParts(byte[] bytes) throws IOException {
        return new Splitter(
                new ByteArrayInputStream(bytes),
                CsvOptions.dialect(Map.of(), Encoding.Compression.NONE),
                1 << 20,
                List::of);
    }

    private static ObjectNode error(int part, long line) {
        return JsonMapper.shared()
                .createObjectNode()
                .put("part", part)
                .put("line", line)
                .put("message", "Part " + part + ", line " + line + ": the header on line 3 has 2");
    }

    private static List<CsvRecord> parse(String text) {
        return CsvReader.builder().fieldSeparator(';').commentStrategy(CommentStrategy.READ).ofCsvRecord(text).stream()
                .toList();
    }

    private static String text(Part part) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        for (Slice slice : part.text()) {
            bytes.write(slice.array(), slice.from(), slice.length());
        }
        return bytes.toString(UTF_8);
    }

    private static byte[] gzip(byte[] plain) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (GZIPOutputStream gzip = new GZIPOutputStream(bytes)) {
            gzip.write(plain);
        }
        return bytes.toByteArray();
    }
}
