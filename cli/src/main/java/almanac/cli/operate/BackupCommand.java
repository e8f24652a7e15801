package almanac.cli.operate;

import almanac.cli.cluster.LocalCluster;
import almanac.cli.terminal.ClusterFolder;
import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import almanac.cli.terminal.Output;
import almanac.cli.terminal.Progress;
import almanac.cli.terminal.Text;
import almanac.engine.core.AlmanacException;
import almanac.server.backup.Backup;
import almanac.server.backup.Follower;
import almanac.server.backup.Recovery;
import almanac.server.backup.Tally;
import almanac.server.backup.Target;
import java.io.IOException;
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
            "Copy a running cluster, as it is at one moment, into a folder or a bucket.",
            "It holds every table's rows and idempotency outcomes, the tenants and hashes of their tokens, but no history, no"
                    + " open upload and no secret. Large files that the folder has already are not copied again."
        },
        footer = {
            "  almanac backup /mnt/backups --dir prod --keep 7",
            "  almanac backup s3://backups/prod --dir prod --follow",
            "  almanac backup /mnt/backups --verify"
        })
public final class BackupCommand implements Callable<Integer> {
    private static final int HOURS = 24;

    @Parameters(paramLabel = "TARGET", description = "Where the backups are: a folder, or s3://bucket/prefix.")
    String target = "";

    @Mixin
    BucketOptions bucket = new BucketOptions();

    @Option(names = "--follow", description = "Go on until stopped, and save what has changed every two seconds.")
    boolean follow;

    @Mixin
    ClusterFolder folder = new ClusterFolder();

    @Option(
            names = "--keep",
            paramLabel = "N",
            description =
                    "Afterwards, delete all but this cluster's newest N backups there, and its newest N that lack no damaged table. Other clusters' stay."
                            + " With --follow, keep the newest point and one from each of the last N hours (24).")
    @Nullable
    Integer keep;

    @Option(
            names = "--verify",
            description = "Make no backup. Check every byte of each cluster's newest, or of the one named.")
    boolean verify;

    @Mixin
    Output output = new Output();

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (keep != null && keep < 1) {
            throw new Failure(Exit.USAGE, "--keep must be at least 1");
        }
        if (verify && follow) {
            throw new Failure(Exit.USAGE, "--verify makes no backup, so leave out --follow");
        }
        try (Target backups = bucket.open(target)) {
            if (verify) {
                for (Recovery newest : Recovery.newestIn(backups)) {
                    verify(newest);
                }
                return Exit.OK.code();
            }
            if (follow) {
                Follower.follow(
                        folder.running().config(), backups, keep == null ? HOURS : keep, new Tally(), new News());
            }
            return take(backups).code();
        }
    }

    private final class News implements Follower.Listener {
        private String lastFailure = "";

        @Override
        public void began(Backup.Result first) {
            report(first);
            output.remark("Following. Stop it at any time.");
        }

        @Override
        public void lacks(List<String> damaged) {
            remarkOnDamage(output, damaged);
            output.remark(
                    damaged.isEmpty()
                            ? "The backup has every table again."
                            : "Until those are mended, replaced or dropped, their last saved state is kept.");
        }

        @Override
        public void failed(Exception failure) {
            String message = String.valueOf(AlmanacException.unwrap(failure).getMessage());
            if (!message.equals(lastFailure)) {
                output.remark(Instant.now() + " Trying again: " + message);
            }
            lastFailure = message;
        }

        @Override
        public void caughtUp() {
            lastFailure = "";
            output.remark(Instant.now() + " Up to date.");
        }
    }

    static Progress showing(String doing, Tally tally) {
        return new Progress(
                false, () -> doing + ": " + Text.count(tally.tables(), "table") + ", " + Text.bytes(tally.bytes()));
    }

    private Exit take(Target backups) throws IOException {
        LocalCluster cluster = folder.running();
        Tally tally = new Tally();
        Backup.Result backup;
        try (Progress _ = showing("Backing up", tally)) {
            backup = Backup.take(
                    cluster.config(), backups, keep == null ? OptionalInt.empty() : OptionalInt.of(keep), tally);
        }
        report(backup);
        if (backup.damaged().isEmpty()) {
            return Exit.OK;
        }
        remarkOnDamage(output, backup.damaged());
        output.remark("No earlier backup was deleted. Replace or drop what is damaged, then back up again.");
        return Exit.FAILED;
    }

    private void report(Backup.Result backup) {
        output.result(
                Map.of(
                        "file",
                        backup.file(),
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
                        backup.foreign()),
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
                    "Left alone, with any rows that were purged since, as backups that are or may be of other clusters or histories, or that "
                            + (follow ? "were taken without --follow: " : "--follow wrote: ")
                            + backup.foreign().stream()
                                    .map(file -> file.substring(file.lastIndexOf('/') + 1))
                                    .collect(Collectors.joining(", "))
                            + ". Delete by name any that you are done with. The next --keep then deletes their objects.");
        }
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
                Map.of("file", backup.file(), "time", time, "tables", backup.tables()),
                () -> "%s is intact: %s as of %s."
                        .formatted(backup.file(), Text.count(backup.tables(), "table"), time));
        remarkOnDamage(output, recovery.damaged());
    }
}
