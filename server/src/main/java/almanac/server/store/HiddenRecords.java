package almanac.server.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;

/**
 * The records in sectors of logs that the disk didn't give at the start. Their names are unknown, so neither this node nor a peer that
 * reconciles with it can call an object absent until the errors have passed, or have outlasted the rounds of doubt that {@link LocalReads} gives to any other.
 */
final class HiddenRecords {
    private final Consumer<Stored.InLog> publish;
    private volatile List<LogFile> logs = List.of();
    private volatile long rounds;

    HiddenRecords(Consumer<Stored.InLog> publish) {
        this.publish = publish;
    }

    void watch(Collection<LogFile> recovered) {
        logs = recovered.stream().filter(LogFile::isPartlyUnknown).toList();
    }

    /** Any thread. */
    boolean areInDoubt() {
        return rounds < LocalReads.ROUNDS_OF_DOUBT && !logs.isEmpty();
    }

    /** One round, which counts only if the disk gives another file. Blocks, and is called again and again by one thread. */
    void reread(Path another) throws IOException {
        if (areInDoubt() || rounds % LocalReads.ROUNDS_OF_DOUBT == 0) {
            for (LogFile log : logs) {
                log.recoverHidden(publish);
            }
            watch(logs);
        }
        rounds = areInDoubt() && !LocalReads.diskAnswersFor(another) ? 0 : rounds + 1;
    }
}
