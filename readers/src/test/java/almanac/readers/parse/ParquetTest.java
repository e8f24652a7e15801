package almanac.readers.parse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import almanac.engine.core.ErrorCode;
import almanac.engine.core.FileFormat;
import almanac.engine.core.Limits;
import almanac.engine.port.Body;
import almanac.engine.port.RowParser;
import almanac.format.cells.Cells;
import almanac.format.cells.Schema;
import almanac.readers.parquet.ParquetExport;
import almanac.reference.KnownBug;
import com.sun.management.ThreadMXBean;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The files come from {@code parquet/make.py}, but for two: fastparquet's of a data frame, and DuckDB's of one odd row. */
class ParquetTest {
    private static final RowParser.Dialect PARQUET = Uploads.dialect(FileFormat.PARQUET, null);
    private static final int MEMORY_BYTES = 16 << 20;
    private static final byte[] HUGE_NUMBER = {-1, -1, -1, 0x07};

    private final ParallelRowParser parser = Uploads.parser(3, MEMORY_BYTES);

    @AfterEach
    void memoryIsGivenBack() throws InterruptedException {
        Uploads.awaitEmpty(parser);
        parser.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"duckdb-snappy", "duckdb-v2-zstd", "duckdb-lz4", "duckdb-brotli", "arrow-gzip", "arrow-v2-plain"
            })
    void everyTypeBecomesTheTextThatDuckDbGivesIt(String name) throws IOException {
        assertThat(parse(file(name + ".parquet")).rows()).containsExactlyElementsOf(expected());
    }

    @Test
    @KnownBug("files-9")
    void oddNumbersAreSpelledAsDuckDbSpellsThem() throws IOException {
        assertThat(parse(file("duckdb-spellings.parquet")).rows())
                .containsExactly(List.of("a", ".075", "764394432.0", "5e-324"));
    }

    @Test
    void oddNumbersHaveDuckDbsValues() throws IOException {
        List<String> row = parse(file("duckdb-spellings.parquet")).rows().getFirst();

        assertThat(new BigDecimal(row.get(1))).isEqualTo(".075");
        assertThat(Float.parseFloat(row.get(2))).isEqualTo(Float.parseFloat("764394432.0"));
        assertThat(Double.parseDouble(row.get(3))).isEqualTo(Double.parseDouble("5e-324"));
    }

    @Test
    void oldTimestampsAreRead() throws IOException {
        assertThat(parse(file("arrow-int96.parquet")).rows())
                .isEqualTo(expected().stream()
                        .map(row -> List.of(row.get(0), row.get(13)))
                        .toList());
    }

    @Test
    void namedIndexOfPandasComesFirstAsInItsCsv() throws IOException {
        assertThat(parse(file("pandas-index.parquet")).rows().getFirst()).containsExactly("a", "red", "1");
        assertThat(parse(file("pandas-unnamed-index.parquet")).rows().getFirst())
                .containsExactly("red", "c", "3", "2");
    }

    @Test
    void zerosAfterAPageWithNullsAreNotTakenForDamage() throws IOException {
        assertThat(parse(file("fastparquet-categories.parquet")).rows())
                .isEqualTo(IntStream.range(0, 20)
                        .mapToObj(row -> List.of(Integer.toString(row), row % 2 == 0 ? "a" : ""))
                        .toList());
    }

    @ParameterizedTest
    @ValueSource(strings = {"fastparquet-gaps-v1.parquet", "fastparquet-gaps-v2.parquet"})
    void emptyPagesAndDictionariesOfAnyTypeAreRead(String name) throws IOException {
        assertThat(parse(file(name)).rows().stream().map(row -> String.join(",", row)))
                .containsExactly("0,7,,true,", "1,,,false,", "2,,a,,", "3,,b,true,");
    }

    @Test
    void columnThatIsNotTextIsNamed() {
        assertThat(Uploads.refusal(() -> parse(file("nested.parquet")))).hasMessageContaining("tags", "to_json");
        assertThat(Uploads.refusal(() -> parse(file("binary.parquet"))))
                .hasMessageContaining("Row 1: column \"picture\"");
    }

    @Test
    void exportOfManyGroupsComesBackInOrder() {
        List<List<String>> rows = IntStream.range(0, 600_000)
                .mapToObj(row -> List.of("k" + row, row % 3 == 0 ? "" : "é" + row % 100))
                .toList();

        Uploads.Parsed parsed = parse(export(rows, 20_000));

        assertThat(parsed.rows().equals(rows)).isTrue();
        assertThat(parsed.lines().lineOf(599_999)).isEqualTo(600_000);
        assertThat(parse(export(List.of(), 1)).rows()).isEmpty();
    }

    @Test
    void flawedRowIsNamedByItsNumber() {
        List<List<String>> rows = IntStream.range(0, 300_000)
                .mapToObj(row -> List.of(row == 299_998 ? "" : "k", ""))
                .toList();

        assertThat(Uploads.refusal(() -> parse(export(rows, 50_000)))).hasMessageContaining("Row 299999: the key");
    }

    @Test
    void nullsKeepTheirRowsThroughoutALongPage() throws IOException {
        assertThat(parse(file("duckdb-long-gaps.parquet")).rows())
                .isEqualTo(IntStream.range(0, 2000)
                        .mapToObj(row -> List.of(
                                "" + row,
                                row % 50 == 7 ? "" : "00000000-0000-0000-0000-%012d".formatted(row),
                                row % 3 == 0 || row / 600 == 1 ? "" : "" + row / 4.0,
                                row % 2 == 1 ? "" : "2020-01-0" + (1 + row % 9)))
                        .toList());
    }

    @Test
    void halvesOfACharacterInTwoRowsAreNoText() {
        Schema schema = new Schema(List.of("id"), 0);
        List<byte[]> keys = Stream.of("a", "b", "c\u00c3", "\u00a9d", "e")
                .map(key -> key.getBytes(ISO_8859_1))
                .toList();
        ParquetExport export = new ParquetExport(schema, 1);
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        file.writeBytes(ParquetExport.start());
        file.writeBytes(export.add(ParquetExport.pages(schema, keys, Collections.nCopies(5, new byte[0]))));
        file.writeBytes(export.end());

        assertThat(Uploads.refusal(() -> parse(file.toByteArray()))).hasMessageContaining("Row 3: column \"id\"");
    }

    @Test
    void limitsHoldInTheMiddleOfAPage() {
        List<String> small = List.of("k", "v");
        List<String> longKey = List.of("k".repeat(Limits.KEY_BYTES + 1), "v");
        List<String> longRow = List.of("k", "v".repeat(Limits.ROW_BYTES));

        assertThat(Uploads.refusal(() -> parse(export(List.of(small, small, longKey, small), 4))))
                .hasMessageContaining("Row 3: the key is over");
        assertThat(Uploads.refusal(() -> parse(export(List.of(small, small, longRow, small), 4))))
                .hasMessageContaining("Row 3: the row is over");
    }

    @Test
    void pageThatWouldNotFitIsRefusedBeforeItIsUnpacked() {
        List<List<String>> rows = IntStream.range(0, 20)
                .mapToObj(row -> List.of("k" + row, "x".repeat(1_000_000)))
                .toList();

        assertThat(Uploads.refusal(() -> parse(export(rows, 20))).code()).isEqualTo(ErrorCode.TOO_LARGE);
        assertThat(parse(export(rows, 2)).rows()).hasSize(20);
    }

    @Test
    void cutFileIsRefused() throws IOException {
        byte[] whole = file("duckdb-snappy.parquet");
        for (int length : new int[] {1, 4, 7, 12, whole.length / 2, whole.length - 1}) {
            assertThat(Uploads.refusal(() -> parse(Arrays.copyOf(whole, length)))
                            .code())
                    .isEqualTo(ErrorCode.INVALID_FILE);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"arrow-v2-plain", "duckdb-snappy"})
    void damagedFileIsReadOrRefusedInBoundedMemory(String name) throws IOException {
        byte[] whole = file(name + ".parquet");
        Random random = new Random(1);
        for (int round = 0; round < Integer.getInteger("parquet.rounds", 300); round++) {
            byte[] damage = round % 2 == 0 ? new byte[] {(byte) random.nextInt()} : HUGE_NUMBER;
            checkDamaged(whole, random.nextInt(whole.length - damage.length), damage);
        }
    }

    /** The library sizes its arrays by the numbers at the start of a page's nulls and of its values. */
    @Test
    void sizesThatPagesStateAreNotBelieved() throws IOException {
        byte[] whole = file("arrow-v2-plain.parquet");
        ByteArrayInputStream pages = new ByteArrayInputStream(whole, 4, whole.length);
        for (int dataPages = 0; dataPages < expected().getFirst().size(); ) {
            PageHeader page = Util.readPageHeader(pages);
            int start = whole.length - pages.available();
            if (page.isSetData_page_header_v2()) {
                dataPages++;
                checkDamaged(whole, start, HUGE_NUMBER);
                for (int offset = 0; offset < 6; offset++) {
                    checkDamaged(
                            whole,
                            start + page.getData_page_header_v2().getDefinition_levels_byte_length() + offset,
                            HUGE_NUMBER);
                }
            }
            pages.skipNBytes(page.getCompressed_page_size());
        }
    }

    @Test
    void blockThatTheDiskLostIsItsFailureAndNeverRows(@TempDir Path folder) throws IOException {
        byte[] whole = file("arrow-v2-plain.parquet");
        List<IOException> failures = new CopyOnWriteArrayList<>();
        int blocks = whole.length / 4096;
        assertThat(blocks).isGreaterThan(2);
        try (ParallelRowParser own = Uploads.parser(3, MEMORY_BYTES, new Spools(folder, _ -> false, failures::add))) {
            for (int block = 0; block < blocks; block++) {
                long lost = block * 4096L;
                Body pieces = Uploads.body(whole, () -> 5000);
                Body body = () -> pieces.next().thenApplyAsync(piece -> {
                    if (piece.length == 0) {
                        zero(folder, blocks * 4096L, lost);
                    }
                    return piece;
                });

                assertThat(Uploads.refusal(() -> Uploads.parse(own, body, PARQUET, 1))
                                .code())
                        .isEqualTo(ErrorCode.UNAVAILABLE);
                assertThat(failures).hasSize(block + 1);
                await("the spool to go", () -> spoolsIn(folder).isEmpty());
            }
        }
    }

    @Test
    void folderThatCantBeWrittenIsTheDisksFailure(@TempDir Path folder) throws IOException {
        byte[] whole = file("arrow-v2-plain.parquet");
        List<IOException> failures = new CopyOnWriteArrayList<>();
        try (ParallelRowParser own =
                Uploads.parser(3, MEMORY_BYTES, new Spools(folder.resolve("gone"), _ -> false, failures::add))) {
            assertThat(Uploads.refusal(() -> Uploads.parse(own, Uploads.body(whole, () -> 5000), PARQUET, 1))
                            .code())
                    .isEqualTo(ErrorCode.UNAVAILABLE);
        }
        assertThat(failures).hasSize(1);
    }

    /** Once the folder's spool has that size, zeroes one of its blocks. */
    private static void zero(Path folder, long size, long position) {
        await(
                "the spool",
                () -> spoolsIn(folder).stream().anyMatch(spool -> spool.toFile().length() >= size));
        try (FileChannel spool = FileChannel.open(spoolsIn(folder).getFirst(), StandardOpenOption.WRITE)) {
            spool.write(ByteBuffer.allocate(4096), position);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A spool has no name, but for its descriptor. */
    private static List<Path> spoolsIn(Path folder) {
        try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
            return descriptors
                    .filter(descriptor -> {
                        try {
                            return Files.readSymbolicLink(descriptor).startsWith(folder.toRealPath());
                        } catch (IOException _) {
                            return false;
                        }
                    })
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void checkDamaged(byte[] whole, int at, byte[] damage) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        byte[] damaged = whole.clone();
        System.arraycopy(damage, 0, damaged, at, damage.length);
        long before = threads.getTotalThreadAllocatedBytes();
        try {
            assertThat(parse(damaged).rows()).hasSize(120);
        } catch (CompletionException e) {
            assertThat(Uploads.refusal(() -> {
                                throw e;
                            })
                            .code())
                    .isIn(ErrorCode.INVALID_FILE, ErrorCode.TOO_LARGE);
        }
        assertThat(threads.getTotalThreadAllocatedBytes() - before)
                .as("at %d", at)
                .isLessThan(3L * MEMORY_BYTES);
    }

    private List<List<String>> expected() throws IOException {
        return Uploads.parse(parser, Uploads.body(file("types.csv"), () -> 1 << 20), Uploads.PLAIN, 1)
                .rows();
    }

    private Uploads.Parsed parse(byte[] file) {
        return Uploads.parse(parser, Uploads.body(file, () -> 5000), PARQUET, 1);
    }

    private static byte[] export(List<List<String>> rows, int rowsPerPage) {
        Schema schema = new Schema(List.of("id", "value"), 0);
        ParquetExport export = new ParquetExport(schema, 1);
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        file.writeBytes(ParquetExport.start());
        for (int from = 0; from < rows.size(); from += rowsPerPage) {
            List<List<String>> some = rows.subList(from, from + rowsPerPage);
            file.writeBytes(export.add(ParquetExport.pages(
                    schema,
                    some.stream().map(row -> row.getFirst().getBytes(UTF_8)).toList(),
                    some.stream().map(row -> Cells.encode(schema.cellsOf(row))).toList())));
        }
        file.writeBytes(export.end());
        return file.toByteArray();
    }

    private static byte[] file(String name) throws IOException {
        try (InputStream in = ParquetTest.class.getResourceAsStream("/parquet/" + name)) {
            return in.readAllBytes();
        }
    }

    private static void await(String what, BooleanSupplier condition) {
        assertTimeoutPreemptively(
                Duration.ofSeconds(60),
                () -> {
                    while (!condition.getAsBoolean()) {
                        Thread.sleep(5);
                    }
                },
                "waiting until " + what);
    }
}
