package almanac.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Draining;
import almanac.engine.catalog.Family;
import almanac.engine.catalog.Membership;
import almanac.engine.core.Role;
import almanac.engine.port.PointerStore;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FirstMembershipTest {
    @Test
    void removalThatAnEarlierReleaseBeganGoesOn() {
        ClusterConfig file = new ClusterConfig(Path.of(""), List.of(store("a"), store("b")), Map.of());
        List<String> old = List.of("a", "b", "c");
        FirstMembership.StoreLists lists = new FirstMembership.StoreLists(List.of(
                new FirstMembership.Use(old, List.of("commit-1")),
                new FirstMembership.Use(List.of("a", "b"), List.of())));
        List<PointerStore.Change> records = List.of(
                record(FirstMembership.STORE_LISTS, "", lists),
                record(FirstMembership.LEAVING_STORES, "c", store("c")),
                record(FirstMembership.RETIRED, "pointer-1", new Draining(1)));

        Membership members = FirstMembership.of(file, new PointerStore.Changes(1, true, records), List.of());

        assertThat(members.stores().lists()).containsExactly(List.of("a", "b"), old);
        assertThat(members.isLeaving("c")).isTrue();
        assertThat(file.under(members).node("c").storePort()).isEqualTo(2);
        assertThat(members.retired()).containsExactly("pointer-1");
        assertThat(records).allMatch(record -> FirstMembership.supersedes(record.key()));
    }

    private static NodeConfig store(String id) {
        return new NodeConfig(id, List.of(Role.STORE), URI.create("http://127.0.0.1:1"), id, null, 2, 3, null, null);
    }

    private static <T> PointerStore.Change record(Family<T> family, String name, T value) {
        return new PointerStore.Change(family.key(name), 1, family.encoder().apply(value));
    }
}
