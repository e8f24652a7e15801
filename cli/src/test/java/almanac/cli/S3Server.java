package almanac.cli;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import almanac.cli.cluster.FreePorts;
import almanac.server.s3.S3Settings;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;

/** SeaweedFS on loopback, with one bucket. */
public record S3Server(Process process, Map<String, String> environment, S3Client client) implements AutoCloseable {
    public static final String BUCKET = "exports";

    private static final List<String> PORTS = List.of(
            "s3.port",
            "master.port",
            "volume.port",
            "filer.port",
            "s3.port.grpc",
            "master.port.grpc",
            "volume.port.grpc",
            "filer.port.grpc");

    /** Skips the test if there is no such server, except in CI. */
    public static S3Server start(Path folder) throws Exception {
        assumeTrue(System.getenv("CI") != null
                || Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
                        .anyMatch(entry -> Files.isExecutable(Path.of(entry, "weed"))));
        int port = FreePorts.find();
        List<String> command = new ArrayList<>(List.of(
                "weed server -s3 -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none -master.volumeSizeLimitMB=64 -volume.max=32 -s3.port.iceberg=0 -filer.localSocket=filer.sock -s3.localSocket=s3.sock"
                        .split(" ")));
        PORTS.forEach(flag -> command.add("-" + flag + "=" + (port + PORTS.indexOf(flag))));
        Map<String, String> environment = Map.of(
                "AWS_ACCESS_KEY_ID",
                "tester",
                "AWS_SECRET_ACCESS_KEY",
                "not-a-secret",
                "AWS_REGION",
                "us-east-1",
                "AWS_ENDPOINT_URL",
                "http://127.0.0.1:" + port);
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("log").toFile());
        builder.environment().putAll(environment);
        S3Server server = new S3Server(
                builder.start(),
                environment,
                S3Settings.ofAnyBucket(Map.of(), environment).client(4, Duration.ofSeconds(30)));
        server.await(() -> server.client.createBucket(request -> request.bucket(BUCKET)));
        server.await(() -> server.put("first", "x"));
        return server;
    }

    public void put(String key, String content) {
        client.putObject(request -> request.bucket(BUCKET).key(key), RequestBody.fromString(content));
    }

    public void delete(String key) {
        client.deleteObject(request -> request.bucket(BUCKET).key(key));
    }

    @Override
    public void close() {
        client.close();
        process.destroyForcibly().onExit().join();
    }

    private void await(Runnable request) throws Exception {
        Installation.await("the S3 server answers", () -> {
            try {
                request.run();
                return true;
            } catch (SdkException _) {
                return false;
            }
        });
    }
}
