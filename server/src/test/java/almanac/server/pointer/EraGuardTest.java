package almanac.server.pointer;

import static almanac.server.pointer.PointerGroup.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.server.identity.History;
import almanac.server.identity.Point;
import almanac.server.identity.Witness;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EraGuardTest {
    @TempDir
    Path folder;

    @Test
    void memberWithAnotherClustersDiskOrAnotherBranchNeitherJoinsNorOverwritesIt() throws IOException {
        try (PointerGroup group = PointerGroup.started(folder.resolve("one"), 3, Map.of());
                PointerGroup other = PointerGroup.started(folder.resolve("other"), 1, Map.of())) {
            other.stopAll();
            Image foreign =
                    new MemberDisk(other.folder(0).resolve("pointer")).load().orElseThrow();
            group.stop(2);
            MemberDisk disk = new MemberDisk(group.folder(2).resolve("pointer"));
            disk.install(foreign);

            group.start(2);

            await("it objects", () -> group.service(2).guard().objection() != null);
            assertThat(Point.of(disk.load().orElseThrow().map())).isEqualTo(Point.of(foreign.map()));

            group.stop(2);
            group.wipe(2);
            Point before = pointOf(group);
            group.put("key", "value");
            Witness witness = new Witness(group.folder(2));
            witness.see(new History().restart(before, 900));
            witness.save(true);

            group.start(2);

            await("it objects", () -> group.service(2).guard().objection().contains("another branch"));
            assertThat(disk.load()).isEmpty();
        }
    }

    @Test
    void groupStopsWhenShownSwapsThatItLacksAndTakesNoCallOfAnotherEra() throws IOException {
        try (PointerGroup group = PointerGroup.started(folder, 1, Map.of())) {
            Point before = pointOf(group);
            group.stopAll();
            group.startAll();
            Point now = pointOf(group);

            group.network.speakFor(before.era()::id);
            await(
                    "a barrier is refused in time",
                    () -> assertThatThrownBy(group.store.barrier()::join)
                            .actual()
                            .getMessage()
                            .contains("check its map"));
            assertThat(group.store.changesAfter(now.revision()).join().complete())
                    .isTrue();
            group.network.speakFor(() -> null);

            group.service(0).guard().compareWith(before, false);
            group.service(0).guard().compareWith(new History().begin(900), false);
            group.put("key", "value");
            assertThat(pointOf(group).era()).isEqualTo(now.era());

            group.service(0).guard().compareWith(before.at(before.revision() + 1), false);
            await("the era has ended", () -> !pointOf(group).sharesEra(now));
        }
    }

    private static Point pointOf(PointerGroup group) {
        return Point.of(group.store.changesAfter(0).join());
    }
}
