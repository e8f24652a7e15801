package almanac.server.s3;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import almanac.engine.port.ObjectStore;
import almanac.engine.task.Troubles;
import almanac.server.store.ObjectStoreContract;
import almanac.server.store.StoreCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;

/** The contract, against SeaweedFS on loopback. Outside CI it is skipped unless {@code weed} is on the PATH. */
class S3ObjectStoreTest extends ObjectStoreContract {
    private static final Map<String, String> KEYS =
            Map.of("AWS_ACCESS_KEY_ID", "test-id", "AWS_SECRET_ACCESS_KEY", "test-secret");

    private Process weed;
    private S3ObjectStore store;

    @BeforeAll
    void start(@TempDir Path folder) throws IOException {
        assumeTrue(System.getenv("CI") != null
                || Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
                        .anyMatch(entry -> Files.isExecutable(Path.of(entry, "weed"))));
        int port = StoreCluster.freePort();
        List<String> command = new ArrayList<>(
                List.of("weed", "server", "-s3", "-dir=" + folder, "-ip=127.0.0.1", "-ip.bind=127.0.0.1"));
        command.addAll(List.of("-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=64"));
        command.addAll(List.of("-volume.max=32", "-s3.port.iceberg=0", "-s3.port=" + port));
        for (String flag : List.of("master.port", "volume.port", "filer.port")) {
            command.add("-" + flag + "=" + StoreCluster.freePort());
        }
        for (String server : List.of("master", "volume", "filer", "s3")) {
            command.add("-" + server + ".port.grpc=" + StoreCluster.freePort());
        }
        command.addAll(List.of("-filer.localSocket=" + folder + "/filer", "-s3.localSocket=" + folder + "/s3"));
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("log").toFile());
        builder.environment().putAll(KEYS);
        weed = builder.start();

        S3Settings settings = S3Settings.of(
                Map.of("s3_endpoint", "http://127.0.0.1:" + port, "s3_region", "us-east-1", "s3_bucket", "almanac"),
                KEYS);
        try (S3Client client = settings.client(1, Duration.ofSeconds(30))) {
            StoreCluster.await(
                    "the bucket exists", () -> succeeds(() -> client.createBucket(b -> b.bucket("almanac"))));
            StoreCluster.await(
                    "the bucket takes a foreign key",
                    () -> succeeds(() -> client.putObject(
                            put -> put.bucket("almanac").key("paged/Not-Ours.txt"), RequestBody.fromString("x"))));
        }
        store = new S3ObjectStore(settings, new Troubles(() -> 0));
        // A new server holds its first real put for many seconds, longer than the prompt lane waits.
        store.put("first", new byte[1 << 20], ObjectStore.Lane.BULK).join();
    }

    @AfterAll
    void stop() throws InterruptedException {
        if (store != null) {
            store.close();
        }
        if (weed != null) {
            weed.destroyForcibly().waitFor();
        }
    }

    @Override
    protected ObjectStore store() {
        return store;
    }

    @Override
    protected int pagedObjects() {
        return 1100;
    }

    private static boolean succeeds(Runnable call) {
        try {
            call.run();
            return true;
        } catch (SdkException notYet) {
            return false;
        }
    }
}
