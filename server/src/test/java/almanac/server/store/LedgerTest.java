package almanac.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.server.disk.ProofFolder;
import almanac.server.disk.Seal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LedgerTest {
    @TempDir
    Path folder;

    @Test
    void runGoesOnExactlyIfTheDiskHasEveryConfirmedObject() throws IOException {
        Random random = new Random(1);
        for (int story = 0; story < 20; story++) {
            Ledger ledger = restartWith(List.of());
            ledger.setWhole(true);
            Map<Seal, Integer> slots = new HashMap<>();
            List<Seal> confirmed = new ArrayList<>();
            for (int step = 0; step < 1 + 1500 * story; step++) {
                if (confirmed.size() > 1 && random.nextInt(3) == 0) {
                    ledger.remove(slots.remove(confirmed.remove(random.nextInt(confirmed.size()))));
                } else {
                    confirmed.add(new Seal("pack/" + step, 1, 0, random.nextInt(2)));
                    slots.put(confirmed.getLast(), ledger.add(confirmed.getLast()));
                }
            }
            confirmed.add(new Seal("saved/but-unconfirmed", 1, 0, 0));

            Ledger next = restartWith(confirmed);
            assertThat(next.run()).isEqualTo(ledger.run());
            assertThat(next.isWhole()).isTrue();

            confirmed.remove(random.nextInt(confirmed.size()));
            Ledger rolledBack = restartWith(confirmed);
            assertThat(rolledBack.run()).isNotEqualTo(ledger.run());
            assertThat(rolledBack.isWhole()).isFalse();
            assertThat(restartWith(confirmed).isWhole()).isFalse();
        }
    }

    @Test
    void objectThatWasReplacedIsNotMissed() throws IOException {
        Ledger ledger = restartWith(List.of());
        Catalog catalog = new Catalog(ledger);
        Seal second = new Seal("pack/1", 1, 0, 2);
        catalog.add(new Stored.InFile(new Seal("pack/1", 1, 0, 1), folder), _ -> true);
        catalog.add(new Stored.InFile(second, folder), _ -> true);

        assertThat(restartWith(List.of(second)).run()).isEqualTo(ledger.run());
    }

    @Test
    void rebootLeavesNoProof() throws IOException {
        restartWith(List.of()).setWhole(true);
        ProofFolder.of("store-1", folder).forget();

        assertThat(restartWith(List.of()).isWhole()).isFalse();
    }

    @Test
    void savedLedgerOutlastsARebootButEndsItsRun() throws IOException {
        List<Seal> disk = List.of(new Seal("pack/1", 1, 0, 1));
        Ledger ledger = restartWith(disk);
        ledger.setWhole(true);
        long ended = ledger.run();
        ledger.save();
        Ledger restarted = restartWith(disk);
        assertThat(restarted.endedRun()).isEqualTo(ended);
        assertThat(restarted.run()).isNotIn(0L, ended);

        Ledger next = rebootWith(disk);
        assertThat(next.isWhole()).isTrue();
        assertThat(next.endedRun()).isEqualTo(ended);
        assertThat(next.run()).isNotIn(0L, ended, ledger.run(), rebootWith(disk).run());
        assertThat(rebootWith(List.of()).isWhole()).isFalse();

        byte[] saved = Files.readAllBytes(folder.resolve("ledger"));
        Files.write(folder.resolve("ledger"), Arrays.copyOf(saved, saved.length - Long.BYTES));
        assertThat(rebootWith(List.of()).isWhole()).isFalse();
    }

    @Test
    void ledgerThatIsDeletedUnderItsProcessIsMadeAgain() throws IOException {
        Ledger ledger = restartWith(List.of());
        ledger.setWhole(true);
        ProofFolder.of("store-1", folder).forget();

        ledger.renewIfDeleted();
        Seal later = new Seal("pack/1", 1, 0, 1);
        ledger.add(later);

        assertThat(restartWith(List.of(later)).run()).isEqualTo(ledger.run());
        assertThat(restartWith(List.of()).isWhole()).isFalse();
    }

    private Ledger rebootWith(List<Seal> disk) throws IOException {
        ProofFolder.of("store-1", folder).forget();
        return restartWith(disk);
    }

    private Ledger restartWith(List<Seal> disk) throws IOException {
        Ledger ledger = new Ledger(ProofFolder.of("store-1", folder), folder);
        disk.forEach(ledger::add);
        ledger.takeOver();
        return ledger;
    }
}
