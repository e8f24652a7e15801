package almanac.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalPathsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "s3://b/x",
                "S3A://b",
                " s3://b",
                "s3:/b",
                "s3:b/x",
                "file:///x",
                "nas:/backups",
                "me@nas:backups"
            })
    void aPlaceElsewhereIsNoFolderOfANode(String path) {
        assertThatThrownBy(() -> nodeIn(path)).hasMessageContainingAll("store-1", "only a local path");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"./s3:/b", "/mnt/s3://b", "s3", "2027-01-05T02:00:00/x", "daily@02:00", "prices:v2.csv", "a//b"})
    void aLocalNameMayHaveColons(String path) {
        assertThat(nodeIn(path).dir()).isEqualTo(path);
    }

    private static NodeConfig nodeIn(String dir) {
        return new NodeConfig(
                "store-1", List.of(), URI.create("http://127.0.0.1:1"), dir, null, null, null, null, null);
    }
}
