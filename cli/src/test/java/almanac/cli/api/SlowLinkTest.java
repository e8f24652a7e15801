package almanac.cli.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.client.Almanac;
import almanac.client.Csv;
import almanac.client.RefusedException;
import almanac.client.Table;
import almanac.client.UploadOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The Java client behind a proxy whose connections are slow until a file has begun to use several. */
class SlowLinkTest extends ApiContract {
    private static final int ROWS = 60_000;
    private static final String FILE = file();

    private final ServerSocket proxy = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final AtomicInteger strands = new AtomicInteger();
    private final AtomicLong strandBytes = new AtomicLong();

    SlowLinkTest() throws IOException {}

    @AfterEach
    void stop() throws IOException {
        proxy.close();
    }

    @Test
    void fileTakesSeveralConnectionsAndKeepsItsKey() {
        Table prices = behindProxy(_ -> false);
        UploadOptions keyed = UploadOptions.DEFAULT.idempotencyKey("nightly");
        assertThat(prices.replace(Csv.of(FILE), keyed).version()).isEqualTo(1);
        assertThat(strandBytes).hasValueGreaterThan(1 << 20);
        assertHasFile();
        assertThat(http.with("Idempotency-Key", "nightly")
                        .post(table + "/replace", FILE)
                        .version())
                .isEqualTo(1);
    }

    @Test
    void connectionThatIsCutCostsOnlyARetry() {
        assertThat(behindProxy(strand -> strand == 3).replace(Csv.of(FILE)).version())
                .isEqualTo(1);
        assertThat(strands).hasValueGreaterThanOrEqualTo(3);
        assertHasFile();
    }

    @Test
    void flawIsReportedWithItsLine() {
        Table prices = behindProxy(_ -> false);
        assertThatThrownBy(() -> prices.replace(Csv.of(FILE + "a,b,c\n")))
                .isInstanceOf(RefusedException.class)
                .hasMessageContaining("Line " + (ROWS + 2));
    }

    @Test
    void strandNeedsARunningRequest() {
        http.send("PUT", table + "/braids/none", new byte[8]).fails(404, "not_found");
    }

    private void assertHasFile() {
        assertThat(rows().stream().map(row -> row.replace("\"", "")).toList())
                .isEqualTo(FILE.lines().skip(1).sorted().toList());
    }

    private Table behindProxy(IntPredicate cutsStrand) {
        URI node = cluster.config().node("serve-1").url();
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Socket client = proxy.accept();
                    Socket server = new Socket(node.getHost(), node.getPort());
                    Thread.startVirtualThread(() -> pump(client, server, cutsStrand));
                    Thread.startVirtualThread(() -> pump(server, client, _ -> false));
                }
            } catch (IOException closed) {
                // The test is over.
            }
        });
        return Almanac.connect("http://127.0.0.1:" + proxy.getLocalPort(), http.token())
                .table(tenantName + "/prices");
    }

    private void pump(Socket from, Socket to, IntPredicate cutsStrand) {
        try (from;
                to) {
            byte[] buffer = new byte[32 << 10];
            int strand = 0;
            long bytes = 0;
            for (int length; (length = from.getInputStream().read(buffer)) > 0; bytes += length) {
                if (new String(buffer, 0, Math.min(length, 200), ISO_8859_1).contains("/braids/")) {
                    strand = strands.incrementAndGet();
                }
                if (strand > 0 && bytes > 4096 && cutsStrand.test(strand)) {
                    return;
                }
                strandBytes.addAndGet(strand > 0 ? length : 0);
                to.getOutputStream().write(buffer, 0, length);
                Thread.sleep(strands.get() > 3 ? 0 : 20);
            }
        } catch (IOException | InterruptedException closed) {
            // Either end went away, and now both have.
        }
    }

    /** It packs too little for the connections' buffers to hold it. */
    private static String file() {
        Random random = new Random(1);
        StringBuilder text = new StringBuilder("sku,note\n");
        for (int row = 0; row < ROWS; row++) {
            text.append('k').append(row).append(",n");
            random.ints(500, '0', '~').forEach(next -> text.append((char) next));
            text.append('\n');
        }
        return text.toString();
    }
}
