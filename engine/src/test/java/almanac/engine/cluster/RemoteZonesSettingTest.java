package almanac.engine.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.Role;
import java.util.List;
import org.junit.jupiter.api.Test;

class RemoteZonesSettingTest {
    private static final Member CORE =
            new Member("core", List.of(Role.POINTER, Role.STORE, Role.COMMIT, Role.BUILD), "a");
    private static final Member NEAR = new Member("near", List.of(Role.SERVE), "a");
    private static final Member FAR = new Member("far", List.of(Role.SERVE), "eu");

    @Test
    void namesAreSeparatedByCommas() {
        assertThat(RemoteZones.parse(" us, eu,,eu", 2).names()).containsExactly("eu", "us");
        assertThat(RemoteZones.parse("", 2)).isEqualTo(RemoteZones.NONE);
    }

    @Test
    void remoteZoneOnlyServesAndHomeServesToo() {
        RemoteZones remote = RemoteZones.parse("eu,not-yet", 2);
        Member builder = new Member("builder", List.of(Role.SERVE, Role.BUILD), "eu");

        assertThat(remote.objectionTo(List.of(CORE, NEAR, FAR))).isEmpty();
        assertThat(remote.objectionTo(List.of(CORE, NEAR, builder)).orElseThrow())
                .contains("builder has another role");
        assertThat(remote.objectionTo(List.of(CORE, FAR)).orElseThrow()).contains("no serving node outside");
    }
}
