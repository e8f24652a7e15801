package almanac.cli.operate;

import almanac.cli.cluster.LocalCluster;
import almanac.cli.terminal.ClusterFolder;
import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import almanac.cli.terminal.Output;
import almanac.cli.terminal.Progress;
import almanac.cli.terminal.Text;
import almanac.server.backup.Backup;
import almanac.server.backup.Recovery;
import almanac.server.backup.Tally;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "backup",
        description = {
            "Copy a running cluster, as it is at one moment, into a folder.",
            "It holds every table's rows and idempotency outcomes, the tenants and hashes of their tokens, but no history, no"
                    + " open upload and no secret. Large files that the folder has already are not copied again."
        },
        footer = {"  almanac backup /mnt/backups --dir prod --keep 7", "  almanac backup /mnt/backups --verify"})
public final class BackupCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FOLDER", description = "Where the backups are: a local or mounted folder, not a URL.")
    Path target = Path.of("");

    @Mixin
    ClusterFolder folder = new ClusterFolder();

    @Option(
            names = "--keep",
            paramLabel = "N",
            description =
                    "Afterwards, delete all but this cluster's newest N backups there, and its newest N that lack no damaged table. Other clusters' stay.")
    @Nullable
    Integer keep;

    @Option(
            names = "--verify",
            description = "Make no backup. Check every byte of each cluster's newest, or of the one named.")
    boolean verify;

    @Mixin
    Output output = new Output();

    @Override
    public Integer call() throws IOException {
        if (keep != null && keep < 1) {
            throw new Failure(Exit.USAGE, "--keep must be at least 1");
        }
        if (verify) {
            for (Recovery newest : Recovery.newestIn(target)) {
                verify(newest);
            }
            return Exit.OK.code();
        }
        return take().code();
    }

    static Progress showing(String doing, Tally tally) {
        return new Progress(
                false, () -> doing + ": " + Text.count(tally.tables(), "table") + ", " + Text.bytes(tally.bytes()));
    }

    private Exit take() throws IOException {
        LocalCluster cluster = folder.running();
        Tally tally = new Tally();
        Backup.Result backup;
        try (Progress _ = showing("Backing up", tally)) {
            backup = Backup.take(
                    cluster.config(),
                    target.toAbsolutePath().normalize(),
                    keep == null ? OptionalInt.empty() : OptionalInt.of(keep),
                    tally);
        }
        output.result(
                Map.of(
                        "file",
                        backup.file().toString(),
                        "revision",
                        backup.revision(),
                        "tables",
                        backup.tables(),
                        "open_uploads",
                        backup.openUploads(),
                        "copied_bytes",
                        backup.copiedBytes(),
                        "reused_bytes",
                        backup.reusedBytes(),
                        "damaged",
                        backup.damaged(),
                        "left_alone",
                        backup.foreign().stream().map(Path::toString).toList()),
                () -> "Backed up %s to %s: %s copied, %s there already."
                        .formatted(
                                Text.count(backup.tables(), "table"),
                                backup.file(),
                                Text.bytes(backup.copiedBytes()),
                                Text.bytes(backup.reusedBytes())));
        if (backup.openUploads() > 0) {
            output.remark("Left out: " + Text.count(backup.openUploads(), "open upload") + ".");
        }
        if (!backup.foreign().isEmpty()) {
            output.remark(
                    "Left alone, with any rows that were purged since, as backups that are or may be of other clusters or histories: "
                            + backup.foreign().stream()
                                    .map(file -> file.getFileName().toString())
                                    .collect(Collectors.joining(", "))
                            + ". Delete by name any that you are done with. The next --keep then deletes their objects.");
        }
        if (backup.damaged().isEmpty()) {
            return Exit.OK;
        }
        remarkOnDamage(output, backup.damaged());
        output.remark("No earlier backup was deleted. Replace or drop what is damaged, then back up again.");
        return Exit.FAILED;
    }

    static void remarkOnDamage(Output output, List<String> damaged) {
        if (!damaged.isEmpty()) {
            output.remark("Not in this backup, since the store had lost their files: " + String.join(", ", damaged)
                    + ". An earlier backup may have them.");
        }
    }

    private void verify(Recovery recovery) throws IOException {
        Tally tally = new Tally();
        Recovery.Result backup;
        try (Progress _ = showing("Checking", tally)) {
            backup = recovery.verify(tally);
        }
        String time = Instant.ofEpochMilli(backup.backupMillis()).toString();
        output.result(
                Map.of("file", backup.file().toString(), "time", time, "tables", backup.tables()),
                () -> "%s is intact: %s as of %s."
                        .formatted(backup.file(), Text.count(backup.tables(), "table"), time));
        remarkOnDamage(output, recovery.damaged());
    }
}
