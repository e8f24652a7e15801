package almanac.server.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import almanac.engine.catalog.Ids;
import almanac.engine.core.AlmanacException;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.Troubles;
import almanac.engine.storage.ObjectNames;
import almanac.server.identity.History;
import almanac.server.identity.Point;
import almanac.server.store.ObjectStoreContract;
import almanac.server.store.StoreCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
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
    private Map<String, String> bucket;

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

        bucket = Map.of("s3_endpoint", "http://127.0.0.1:" + port, "s3_region", "us-east-1", "s3_bucket", "almanac");
        S3Settings settings = S3Settings.of(bucket, KEYS);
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

    @Test
    void clustersUnderPrefixesSeeAndDeleteOnlyTheirOwnObjects() {
        try (S3ObjectStore one = under("shared/one");
                S3ObjectStore two = under("shared/one2/")) {
            one.put("pack/a", new byte[] {1}, ObjectStore.Lane.BULK).join();
            two.put("pack/a", new byte[] {2, 2}, ObjectStore.Lane.BULK).join();
            two.put("pack/b", new byte[] {3}, ObjectStore.Lane.BULK).join();

            assertThat(one.list("", "", 9).join()).containsExactly(new ObjectStore.Listed("pack/a", 1));
            assertThat(two.list("pack/", "pack/a", 9).join()).containsExactly(new ObjectStore.Listed("pack/b", 1));
            one.delete(List.of("pack/a", "pack/b")).join();
            assertThat(two.get("pack/a", 0, 2, ObjectStore.Lane.BULK).join()).containsExactly(2, 2);
            assertThat(two.get("pack/b", 1, 0, ObjectStore.Lane.BULK).join()).isEmpty();
        }
    }

    @Test
    void prefixGoesToOneClusterAndItsMarkOnlyMovesOn() {
        History history = new History();
        Point first = history.begin(100);
        try (S3ObjectStore one = under("marked");
                S3ObjectStore beside = under("marked/beside")) {
            one.mark().advance(first).join();
            one.mark().advance(first.at(120)).join();
            one.mark().advance(first.at(110)).join();

            assertThatThrownBy(one.mark().advance(history.begin(500))::join).hasMessageContaining("s3_prefix");
            assertThatThrownBy(one.mark().advance(history.restart(first, 500))::join)
                    .hasMessageContaining("older");
            assertThat(one.mark().read().join().getFirst().seen()).isEqualTo(first.at(120));
            one.mark().renew(first.at(120)).join();
            assertThatThrownBy(beside.mark().renew(first)::join).hasMessageContaining("mark is gone");
            assertThat(beside.mark().read().join().getFirst().seen()).isNull();
        }
    }

    @Test
    void stampsShowInNoListingAndGoWithTheirObjects() {
        Point point = new History().begin(100);
        try (S3ObjectStore stamped = under("stamped");
                S3Client client = S3Settings.of(bucket, KEYS).client(1, Duration.ofSeconds(30))) {
            stamped.mark().advance(point).join();
            List<String> names = List.of("segment/a", "segment/ax1", "segment/b");
            names.forEach(name ->
                    stamped.put(name, new byte[1], ObjectStore.Lane.BULK).join());

            assertThat(stamped.list("segment/", "", 2).join())
                    .extracting(ObjectStore.Listed::name)
                    .isEqualTo(names.subList(0, 2));
            assertThat(stamped.get("segment/a", 1, 0, ObjectStore.Lane.BULK).join())
                    .isEmpty();
            stamped.delete(names).join();

            assertThat(client.listObjectsV2(list -> list.bucket("almanac").prefix("stamped/"))
                            .contents())
                    .extracting(object -> object.key())
                    .containsExactly("stamped/" + BucketMark.NAME);
            assertThat(stamped.mark().read().join().getFirst().seen()).isEqualTo(point);
        }
    }

    @Test
    void putIsNotConfirmedByABucketThatHasLostItsMark() {
        Point point = new History().begin(100);
        try (S3ObjectStore emptied = under("emptied");
                S3Client client = S3Settings.of(bucket, KEYS).client(1, Duration.ofSeconds(30))) {
            Runnable put = () ->
                    emptied.put("pack/a", new byte[1], ObjectStore.Lane.PROMPT).join();
            emptied.mark().advance(point).join();
            put.run();

            client.deleteObject(request -> request.bucket("almanac").key("emptied/" + BucketMark.NAME));
            assertThatThrownBy(put::run)
                    .hasCauseInstanceOf(AlmanacException.class)
                    .hasMessageContaining("mark is gone");

            emptied.mark().advance(point).join();
            put.run();
        }
    }

    @Test
    void putIsNotConfirmedOnceAnotherEraHasTheBucket() {
        History history = new History();
        Point first = history.begin(100);
        try (S3ObjectStore cutOff = under("rivals");
                S3ObjectStore other = under("rivals")) {
            Runnable put = () ->
                    cutOff.put("pack/a", new byte[1], ObjectStore.Lane.PROMPT).join();
            cutOff.mark().advance(first).join();
            other.mark().advance(first.at(120)).join();
            put.run();

            Point second = history.restart(first.at(120), 500);
            other.mark().advance(second).join();
            assertThatThrownBy(put::run).hasCauseInstanceOf(AlmanacException.class);

            cutOff.mark().advance(second).join();
            put.run();
        }
    }

    @Test
    void bucketThatHasLostItsMarkProvesNoAbsence() {
        Point point = new History().begin(100);
        try (S3ObjectStore emptied = under("unmounted");
                S3Client client = S3Settings.of(bucket, KEYS).client(1, Duration.ofSeconds(30))) {
            List<Runnable> reads = List.of(
                    () -> emptied.get("pack/a", 0, 1, ObjectStore.Lane.PROMPT).join(),
                    () -> emptied.get("pack/a", 0, 0, ObjectStore.Lane.BULK).join(),
                    () -> emptied.stream("pack/a", 1, (_, _) -> {}).join());
            emptied.mark().advance(point).join();

            client.deleteObject(request -> request.bucket("almanac").key("unmounted/" + BucketMark.NAME));
            assertThatThrownBy(emptied.list("pack/", "", 10)::join).hasMessageContaining("mark is gone");
            assertThatThrownBy(emptied.delete(List.of("pack/a"))::join).hasMessageContaining("mark is gone");
            reads.forEach(read -> assertThatThrownBy(read::run).hasMessageContaining("mark is gone"));

            emptied.mark().advance(point).join();
            assertThat(emptied.list("pack/", "", 10).join()).isEmpty();
            reads.forEach(read -> assertThatThrownBy(read::run).hasCauseInstanceOf(MissingObjectException.class));
        }
    }

    @Test
    void emptyBucketProvesNoAbsenceToOneWhoExpectsAMark() {
        try (S3ObjectStore empty = under("never-marked")) {
            empty.mark().expect();

            assertThatThrownBy(empty.get("pack/a", 0, 1, ObjectStore.Lane.BULK)::join)
                    .hasMessageContaining("mark is gone");
        }
    }

    @Test
    void segmentThatItsNestedFormHidGoesWithThatOrLater() {
        S3Settings settings = S3Settings.of(bucket, KEYS);
        try (S3ObjectStore nesting = under("nested");
                S3Client client = settings.client(1, Duration.ofSeconds(30))) {
            List<String> segments = Stream.of(1, 2, 3).map(ObjectNames::segment).toList();
            String form = "/" + Ids.text(1);
            for (String segment : segments) {
                nesting.put(segment, new byte[] {1}, ObjectStore.Lane.BULK).join();
                nesting.put(segment + form, new byte[] {0}, ObjectStore.Lane.BULK)
                        .join();
            }
            Predicate<String> isThere = name -> succeeds(
                    () -> client.getObjectAsBytes(get -> get.bucket("almanac").key("nested/" + name)));
            client.deleteObjects(request -> request.bucket("almanac")
                    .delete(delete -> delete.objects(key -> key.key("nested/" + segments.get(0) + form))));
            assertThat(segments).allMatch(isThere);

            nesting.delete(List.of("pack/any")).join();
            assertThat(segments).filteredOn(isThere).isEqualTo(segments.subList(1, 3));
            nesting.delete(List.of(segments.get(1) + form)).join();
            assertThat(segments).filteredOn(isThere).isEqualTo(segments.subList(2, 3));
            assertThat(segments.get(2) + form).matches(isThere);
        }
    }

    private S3ObjectStore under(String prefix) {
        Map<String, String> settings = new HashMap<>(bucket);
        settings.put("s3_prefix", prefix);
        return new S3ObjectStore(S3Settings.of(settings, KEYS), new Troubles(() -> 0));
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
