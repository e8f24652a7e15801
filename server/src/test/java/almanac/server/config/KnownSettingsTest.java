package almanac.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KnownSettingsTest {
    @TempDir
    Path folder;

    @Test
    void anUnknownSettingIsRefused() {
        assertThatThrownBy(() -> read("\"history_second\": 60"))
                .hasMessageContainingAll("'history_second'", "history_seconds");
    }

    @Test
    void aValueThatIsNoNumberOrOutOfRangeIsRefused() {
        for (String value : new String[] {"\"1h\"", "0", "1.5", "null", "\"99999999999999999999\""}) {
            assertThatThrownBy(() -> read("\"history_seconds\": " + value))
                    .hasMessageContaining("history_seconds must be a whole number");
        }
    }

    @Test
    void aNumberMayBeWrittenAsText() throws Exception {
        assertThat(read("\"history_seconds\": \"60\"").digest())
                .isEqualTo(read("\"history_seconds\": 60").digest());
    }

    @Test
    void aRemoteZoneWithANameThatNoZoneCanHaveIsRefused() throws Exception {
        for (String value : new String[] {"\"eu us\"", "\"eu;us\"", "\"@eu\"", "\"[eu,us]\""}) {
            assertThatThrownBy(() -> read("\"remote_zones\": " + value))
                    .hasMessageContaining("remote_zones must be names of zones");
        }
        assertThat(read("\"remote_zones\": \"us, eu-1\"").remoteZones().names()).containsExactly("eu-1", "us");
        assertThat(read("\"remote_zones\": \"\"").remoteZones().names()).isEmpty();
    }

    private ClusterConfig read(String setting) throws Exception {
        return ClusterConfig.read(
                Files.writeString(folder.resolve("cluster.json"), "{\"nodes\": [], \"settings\": {" + setting + "}}"));
    }
}
