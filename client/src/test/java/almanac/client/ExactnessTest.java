package almanac.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.client.FakeHttpNode.Answer;
import almanac.client.FakeHttpNode.Request;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node gets exactly what the caller meant, or no whole request at all. */
@Timeout(60)
class ExactnessTest {
    private static final String FILE =
            IntStream.range(0, 100_000).mapToObj(row -> row + ",value\n").collect(Collectors.joining());

    private final Queue<Answer> first = new ConcurrentLinkedQueue<>();
    private final FakeHttpNode node =
            new FakeHttpNode(request -> first.isEmpty() ? Answer.ok("{'version': 7}") : first.remove());
    private final Table table = Almanac.connect(
                    List.of(node.url()), "secret", ClientOptions.DEFAULT.withPatience(Duration.ofMinutes(1)))
            .table("acme/prices");

    @AfterEach
    void stop() {
        node.close();
    }

    @Test
    void halfACharacterIsRefusedWhereverItStands() {
        for (String cut : List.of("ann\uD83D", "\uD83Dann", "ann\uDE00", "\uDE00\uD83D")) {
            assertRefused("invalid_request", () -> table.get(cut));
            assertRefused("invalid_request", () -> table.delete(cut));
            assertRefused("invalid_request", () -> table.put("a", Map.of("name", cut)));
            assertThat(Query.sendable(List.of(cut))).containsExactly("");
            assertRefused("invalid_request", () -> table.replace(Csv.of("key\n" + cut)));
            assertRefused("invalid_request", () -> table.openUpload(UploadOptions.DEFAULT.keyColumn(cut)));
            assertRefused("invalid_request", () -> RespCommand.of("LOOKUP", cut));
        }
        assertThat(node.requests).isEmpty();
        table.put("\uD83D\uDE00", Map.of("name", "\uD83D\uDE00"));
        assertThat(node.requests.get(0).line()).endsWith("/row?key=%F0%9F%98%80 {\"name\":\"\uD83D\uDE00\"}");
    }

    @Test
    void idempotencyKeyThatHttpWouldChangeIsRefused() {
        for (String key : List.of("job-M\u00fcller", "job ", " job", "job\t1")) {
            assertRefused("invalid_request", () -> table.delete("a", WriteOptions.DEFAULT.idempotencyKey(key)));
        }
        assertThat(node.requests).isEmpty();
    }

    @Test
    void bytesAndFilesCarryTheirChecksum(@TempDir Path folder) throws IOException {
        table.replace(Csv.of("123456789"));
        table.replace(Csv.of(List.of(UTF_8.encode("01234").position(1), UTF_8.encode(""), UTF_8.encode("56789"))));
        table.replace(Csv.of(Files.writeString(folder.resolve("file"), "123456789")));
        assertThat(sendings()).hasSize(3).allSatisfy(request -> {
            assertThat(request.body()).isEqualTo("123456789");
            assertThat(request.headers().getFirst("Content-Digest")).isEqualTo("crc32c=:4waSgw==:");
        });
    }

    @Test
    void fileThatMayBePackedCarriesTheChecksumOfItsPlainBytes() {
        table.replace(Csv.of(FILE));
        CRC32C crc = new CRC32C();
        crc.update(FILE.getBytes(UTF_8));
        byte[] sum = ByteBuffer.allocate(4).putInt((int) crc.getValue()).array();
        assertThat(node.requests.get(0).body()).isEqualTo(FILE);
        assertThat(node.requests.get(0).headers().getFirst("Unencoded-Digest"))
                .isEqualTo("crc32c=:" + Base64.getEncoder().encodeToString(sum) + ":");
    }

    @Test
    void checksumsOfRangesAddUpToTheWholeFiles(@TempDir Path folder) throws IOException {
        byte[] bytes = new byte[(24 << 20) + 12_345];
        new Random(1).nextBytes(bytes);
        try (FileChannel file = FileChannel.open(Files.write(folder.resolve("file"), bytes))) {
            for (int length : new int[] {0, 1, 8 << 20, (8 << 20) + 1, bytes.length}) {
                CRC32C whole = new CRC32C();
                whole.update(ByteBuffer.wrap(bytes, 0, length));
                assertThat(FileChecksum.crc32c(file, length)).isEqualTo((int) whole.getValue());
            }
        }
    }

    @Test
    void fileThatChangesWhileItIsSentNeverArrivesWhole(@TempDir Path folder) throws IOException {
        for (StandardOpenOption how : List.of(StandardOpenOption.APPEND, StandardOpenOption.TRUNCATE_EXISTING)) {
            Path file = Files.writeString(folder.resolve("file"), FILE);
            AtomicBoolean written = new AtomicBoolean();
            Csv csv = Csv.of(file).reportingTo(sent -> {
                try {
                    if (!written.getAndSet(true)) {
                        Files.writeString(file, "other,value\n", how);
                    }
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
            assertRefused("file_changed", () -> table.replace(csv));
        }
        assertThat(sendings()).isEmpty();
    }

    @Test
    void fileThatGrewBeforeTheCallIsSentWhole(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("file"), FILE.substring(0, 32_768));
        Csv csv = Csv.of(file);
        Files.writeString(file, FILE);
        table.replace(csv);
        assertThat(sendings()).extracting(Request::body).containsExactly(FILE);
    }

    @Test
    void smallFilesBaseIsFixedOnceBeforeItIsRead(@TempDir Path folder) throws IOException {
        Csv file = Csv.of(Files.writeString(folder.resolve("file"), "a"));
        table.replace(file);
        table.merge(file, table.beginMerge(UploadOptions.DEFAULT));
        assertThat(node.requests).extracting(Request::body).containsExactly("", "a", "", "a");
    }

    /** Without the requests that only fix a base. */
    private List<Request> sendings() {
        return node.requests.stream()
                .filter(request -> !request.target().endsWith("same_as=" + "0".repeat(64)))
                .toList();
    }

    @Test
    void readOfNoBytesIsNotTheEnd() {
        table.replace(Csv.ofWhole(() -> stumbling(false)));
        assertThat(node.requests).extracting(Request::body).containsExactly(FILE);
    }

    @Test
    void remainderOfAUsedStreamIsNeverSentAsTheFile() {
        InputStream once = stumbling(true);
        Csv csv = Csv.ofWhole(() -> new BufferedInputStream(once));
        assertRefused("file_changed", () -> table.replace(csv));
        assertRefused("file_changed", () -> table.replace(csv));
        assertThat(node.requests).isEmpty();
    }

    @Test
    void streamThatIsUsedUpLeavesTheOutcomeOfItsWholeAttemptUnknown() {
        first.add(Answer.HANG_UP);
        InputStream once = new ByteArrayInputStream(FILE.getBytes(UTF_8));
        Csv csv = Csv.ofWhole(() -> once);
        assertThatThrownBy(() -> table.replace(csv))
                .isInstanceOf(OutcomeUnknownException.class)
                .hasMessageContaining("stream");
        assertRefused("file_changed", () -> table.replace(csv));
        assertThat(node.requests).extracting(Request::body).containsExactly(FILE);
    }

    @Test
    void freshStreamsAreRetriedAndMayDifferBetweenCalls() {
        first.add(Answer.HANG_UP);
        Queue<String> files = new ConcurrentLinkedQueue<>(List.of(FILE, FILE, "other\n"));
        Csv csv = Csv.ofWhole(() -> new ByteArrayInputStream(files.remove().getBytes(UTF_8)));
        table.replace(csv);
        table.replace(csv);
        assertThat(node.requests).extracting(Request::body).containsExactly(FILE, FILE, "other\n");
    }

    /** The file, whose second read fails or gives no bytes. */
    private static InputStream stumbling(boolean fails) {
        return new FilterInputStream(new ByteArrayInputStream(FILE.getBytes(UTF_8))) {
            private int reads;

            @Override
            public int read(byte[] bytes, int offset, int length) throws IOException {
                if (++reads == 2 && fails) {
                    throw new IOException("a passing fault");
                }
                return reads == 2 ? 0 : in.read(bytes, offset, length);
            }
        };
    }

    private static void assertRefused(String code, ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        RefusedException.class, e -> assertThat(e.code()).isEqualTo(code));
    }
}
