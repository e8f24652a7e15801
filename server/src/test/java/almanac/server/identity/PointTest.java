package almanac.server.identity;

import static almanac.server.identity.Point.Verdict.BEHIND;
import static almanac.server.identity.Point.Verdict.FOREIGN;
import static almanac.server.identity.Point.Verdict.FORKED;
import static almanac.server.identity.Point.Verdict.LEADS_ON;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PointTest {
    private final History history = new History();
    private final Point first = history.begin(100);

    @Test
    void mapLeadsOnFromAllOfItsOwnPastHoweverLongAgo() {
        Point now = first;
        for (int start = 0; start < 300; start++) {
            Point next = history.restart(now, now.revision() + 10);
            assertThat(next.judge(first)).isEqualTo(LEADS_ON);
            assertThat(next.judge(now.at(now.revision() - 5))).isEqualTo(LEADS_ON);
            assertThat(now.judge(next)).isEqualTo(BEHIND);
            assertThat(first.judge(next)).isEqualTo(BEHIND);
            now = next;
        }
        assertThat(now.toBytes().length).isLessThan(8192);
    }

    @Test
    void branchChangesWithEachForcedStartAndLineButWithNoOtherStart() {
        Point forced = history.force(first.at(90));

        assertThat(history.restart(first, 200).branch()).isEqualTo(first.branch());
        assertThat(history.restart(forced, forced.revision() + 1).branch()).isEqualTo(forced.branch());
        assertThat(Stream.of(first, forced, history.force(forced), history.begin(100))
                        .map(Point::branch))
                .doesNotHaveDuplicates();
    }

    @Test
    void rolledBackMapIsBehindEvenOnceItHasPassedTheRevision() {
        Point rolledBack = history.restart(first.at(90), 5000);

        assertThat(first.at(99).judge(first)).isEqualTo(BEHIND);
        assertThat(rolledBack.judge(first)).isEqualTo(BEHIND);
        assertThat(first.judge(rolledBack)).isEqualTo(FORKED);
    }

    @Test
    void ofTwoStartsFromOneLogOnlyTheShorterIsBehind() {
        Point longer = history.restart(first, 300);
        Point shorter = history.restart(first, 200);

        assertThat(shorter.judge(longer)).isEqualTo(BEHIND);
        assertThat(longer.judge(shorter)).isEqualTo(FORKED);
    }

    @Test
    void forcedStartGivesUpWhatCameBeforeItAndNothingAfter() {
        Point forced = history.force(first.at(90));

        assertThat(forced.judge(history.restart(first, 300))).isEqualTo(LEADS_ON);
        assertThat(forced.judge(forced.at(forced.revision() + 1))).isEqualTo(BEHIND);
        assertThat(forced.judge(history.begin(1))).isEqualTo(FOREIGN);
    }

    @Test
    void recoveredMapIsForeignToTheLostLineAndStartsOnlyOnce() {
        Point recovered = new Point(Identity.newLine(first.identity().cluster(), () -> 7), 9000);

        assertThat(recovered.judge(first)).isEqualTo(FOREIGN);
        assertThat(recovered.judge(history.restart(recovered, 9001))).isEqualTo(BEHIND);
    }

    @Test
    void witnessOnlyMovesOnAndOutlivesItsProcess(@TempDir Path folder) throws IOException {
        Witness witness = new Witness(folder);
        witness.see(first);
        witness.save(true);
        witness.see(first.at(120));
        witness.see(first.at(110));
        witness.see(history.restart(first, 500));
        witness.see(history.begin(900));
        witness.save(false);

        assertThat(new Witness(folder).point()).isEqualTo(first.at(120));

        byte[] bytes = Files.readAllBytes(folder.resolve(Witness.FILE));
        bytes[2] ^= 1;
        Files.write(folder.resolve(Witness.FILE), bytes);
        assertThat(new Witness(folder).point()).isNull();
    }
}
