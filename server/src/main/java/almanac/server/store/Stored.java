package almanac.server.store;

import almanac.server.disk.Seal;
import java.nio.file.Path;

/** Where one sealed object lies on this node's disk. */
sealed interface Stored {
    /** Objects up to this size share log files; larger ones have a file each. */
    int MAX_SMALL_BYTES = 512 << 10;

    Seal seal();

    /** A record that starts at {@code position}. */
    record InLog(Seal seal, LogFile file, int position) implements Stored {}

    record InFile(Seal seal, Path path) implements Stored {}
}
