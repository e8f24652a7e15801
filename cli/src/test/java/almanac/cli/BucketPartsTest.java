package almanac.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.server.s3.Bucket;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BucketPartsTest {
    private FakeBucket server;
    private Bucket bucket;
    private Path large;

    @BeforeEach
    void start(@TempDir Path home) throws IOException {
        large = Files.write(home.resolve("large"), new byte[17 << 20]);
        server = new FakeBucket(true);
        bucket = open();
    }

    @AfterEach
    void stop() {
        bucket.close();
        server.close();
    }

    @Test
    void partsThatCouldNotBeAbortedGoWithTheNextDeletion() throws IOException {
        failWrite(_ -> !server.openUploads().isEmpty());
        assertThat(server.openUploads()).hasSize(1);

        bucket.delete(List.of("other"));

        assertThat(server.openUploads()).isEmpty();
    }

    @Test
    void partThatOutlastsItsAbortGoesWithTheNextDeletion() throws IOException {
        failWrite(call -> call.query().contains("partNumber"));
        assertThat(server.openUploads()).isEmpty();
        server.beginUpload("prod/large");

        bucket.delete(List.of("other"));

        assertThat(server.openUploads()).isEmpty();
    }

    @Test
    void nextWriterFindsPartsThatTheServerNoLongerLists() throws IOException {
        failWrite(call -> call.query().contains("uploadId"));
        server.restart();

        try (Bucket next = open()) {
            next.giveUp(next.openUploads("large"::equals));
        }

        assertThat(server.openUploads()).isEmpty();
    }

    @Test
    void noteGoesWithAWriteThatEndsOrWithAnAbortAnHourLater() throws IOException {
        server.beginUpload("prod/old");
        server.change("prod/uploads/backup-0-" + new UUID(0, 0), _ -> new FakeBucket.File("old\nprod/old"));

        bucket.write("large", large);
        bucket.giveUp(bucket.openUploads(_ -> true));

        assertThat(server.keys("")).containsExactly("prod/large");
        assertThat(server.openUploads()).isEmpty();
    }

    private void failWrite(Predicate<FakeBucket.Call> isCut) {
        server.beforeEachCall(call -> {
            if (isCut.test(call)) {
                throw new IllegalStateException("cut off");
            }
        });
        assertThatThrownBy(() -> bucket.write("large", large)).isInstanceOf(IOException.class);
        server.beforeEachCall(_ -> {});
    }

    private Bucket open() {
        return new Bucket(Map.of("s3_bucket", "backups", "s3_prefix", "prod"), server.environment("any"));
    }
}
