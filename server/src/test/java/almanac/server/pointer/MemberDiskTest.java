package almanac.server.pointer;

import static almanac.server.pointer.PointerGroup.await;
import static almanac.server.pointer.PointerGroup.swap;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.port.PointerStore.Swap;
import almanac.server.identity.ForceMark;
import almanac.server.identity.Witness;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemberDiskTest {
    @TempDir
    Path folder;

    @Test
    void overrideCountsOnlyWithinAnHourOfItsCommand() throws IOException {
        MemberDisk disk = new MemberDisk(folder);
        disk.markForced();
        assertThat(disk.isForced()).isTrue();

        for (int minutes : List.of(-90, -30, 90)) {
            new ForceMark(folder).set(Instant.now().plus(Duration.ofMinutes(minutes)));
            assertThat(disk.isForced()).isEqualTo(minutes == -30);
        }

        // As earlier releases left it.
        Files.write(folder.resolve("force"), new byte[0]);
        assertThat(disk.isForced()).isFalse();
    }

    @Test
    void tornTailKeepsWhatPrecedesItAndOtherDamageCountsAsEmpty() throws IOException {
        try (PointerGroup group = PointerGroup.started(folder, 1, Map.of())) {
            group.put("first", "first value");
            group.put("second", "second value");
            group.stopAll();
            MemberDisk disk = new MemberDisk(group.folder(0).resolve("pointer"));
            Path log = group.files(0, "log_inprogress").getFirst();
            Path snapshot = group.files(0, "snapshot").getFirst();

            Path halfInstalled = Files.createDirectory(group.folder(0).resolve("pointer/run-99"));
            Files.writeString(halfInstalled.resolve("snapshot.new"), "cut short");
            assertThat(swaps(disk)).contains(2L);

            Files.writeString(
                    log, Files.readString(log, ISO_8859_1).replace("second value", "second walue"), ISO_8859_1);
            assertThat(swaps(disk)).contains(1L);

            Path closed = Files.move(log, log.resolveSibling("log_2-4"));
            assertThat(swaps(disk)).isEmpty();

            Files.delete(closed);
            assertThat(swaps(disk)).contains(0L);
            byte[] bytes = Files.readAllBytes(snapshot);
            bytes[bytes.length / 2] ^= 1;
            Files.write(snapshot, bytes);
            assertThat(swaps(disk)).isEmpty();
        }
    }

    /** A folder in a file's place can be opened, and fails each read. */
    @Test
    void filesThatCannotBeReadCountAsDamaged() throws IOException {
        Files.createDirectories(folder.resolve("run-1/snapshot"));
        Files.createDirectory(folder.resolve(Witness.FILE));

        assertThat(new MemberDisk(folder).load()).isEmpty();
        assertThat(new MemberDisk(folder).snapshot()).isEmpty();
        assertThat(new Witness(folder).point()).isNull();
    }

    @Test
    void logIsPurgedAndTheMapSurvivesARestart() throws IOException {
        try (PointerGroup group = PointerGroup.started(folder, 1, Map.of("pointer_snapshot_bytes", "40000"))) {
            Path snapshot = group.files(0, "snapshot").getFirst();
            for (int write = 0; write < 8; write++) {
                // The cold start is revision 1.
                long before = write * 2L + 1;
                Swap large = swap("key", write == 0 ? 0 : before, "x".repeat(50_000));
                group.store
                        .swap(List.of(large, swap("key", before + 1, "write " + write)))
                        .join();
                long revision = before + 2;
                await(
                        "a snapshot is taken",
                        () -> Image.read(Files.readAllBytes(snapshot)).map().revision() == revision);
            }
            await("the log is short", () -> group.files(0, "log_").size() <= 2);
            group.stopAll();
            group.startAll();
            assertThat(group.read().get("key")).isEqualTo("write 7");
            assertThat(group.files(0, "run-")).hasSize(1);
        }
    }

    @Test
    void openSegmentIsFoundWhileRatisRenamesOtherFiles() throws IOException {
        Path open = Files.createFile(folder.resolve("log_inprogress_2"));
        File vote = Files.createFile(folder.resolve("raft-meta")).toFile();
        File draft = folder.resolve("raft-meta.tmp").toFile();
        CompletableFuture<Void> renames = CompletableFuture.runAsync(() -> {
            for (int round = 0; round < 2000; round++) {
                assertThat(vote.renameTo(draft) && draft.renameTo(vote)).isTrue();
            }
        });
        do {
            assertThat(MemberDisk.openSegment(folder)).contains(open);
        } while (!renames.isDone());
        renames.join();
    }

    @Test
    void entriesAreCarriedIntoANewRunOnlyIfTheLogHoldsAllThatWasAcknowledged() throws IOException {
        try (PointerGroup group = PointerGroup.started(folder, 1, Map.of())) {
            group.put("key", "value");
            group.stopAll();
            MemberDisk disk = new MemberDisk(group.folder(0).resolve("pointer"));
            Image start =
                    Image.read(Files.readAllBytes(group.files(0, "snapshot").getFirst()));
            Admission applied = new Admission(List.of(), start);
            Position end = disk.load().orElseThrow().position();

            disk.install(start, disk.entriesAfter(new Promises(applied, end.term(), end.index())));

            assertThat(disk.load().orElseThrow().position()).isEqualTo(end);
            assertThat(swaps(disk)).contains(1L);
            assertThatThrownBy(() -> disk.entriesAfter(new Promises(applied, end.term(), end.index() + 1)))
                    .hasMessageContaining("lacks entry");
        }
    }

    /** The first cold start took a revision too. */
    private static Optional<Long> swaps(MemberDisk disk) throws IOException {
        return disk.load().map(image -> image.map().revision() - 1);
    }
}
