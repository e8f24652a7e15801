package almanac.server.store;

import almanac.engine.core.ErrorCode;
import almanac.engine.port.ObjectStore.Lane;
import almanac.format.bytes.CorruptFileException;
import almanac.server.disk.Seal;
import almanac.server.net.Download;
import java.io.EOFException;
import java.io.IOException;
import java.util.List;
import java.util.function.LongPredicate;

/** Reads a whole sealed object from one node, on the calling thread. */
final class Downloads {
    private static final long PAUSE_OF_A_SUSPECT_MILLIS = 100;
    /** A node whose disk has stalled still answers probes. */
    static final long PAUSE_OF_A_STALL_MILLIS = 2000;

    interface Receiver {
        void receive(Seal.Source source) throws IOException;
    }

    private Downloads() {}

    /**
     * Says {@code UNSURE} if the node gave no whole answer.
     *
     * @param dispensable whether to give this node up as soon as it seems frozen or stalled
     */
    static Wire.Found fetch(Line line, Replica replica, String name, boolean dispensable, Receiver receiver) {
        LongPredicate patience =
                Patience.with(Lane.BULK, replica).or(millis -> dispensable && hasStopped(replica, millis));
        try (Download download = line.download(replica.node(), Wire.OBJECT + name, patience)) {
            if (download.status() != 200) {
                return download.status() == ErrorCode.NOT_FOUND.status()
                        ? Wire.Found.NO
                        : download.status() == Wire.CORRUPT_STATUS ? Wire.Found.CORRUPT : Wire.Found.UNSURE;
            }
            try {
                receiver.receive(download);
                return Wire.Found.YES;
            } catch (CorruptFileException | EOFException e) {
                // The node sent the file unread, so it doesn't know yet.
                line.post(replica.node(), Wire.VERIFY, Wire.NAMES.encode(List.of(name)), patience);
                return e instanceof EOFException && !download.isComplete() ? Wire.Found.UNSURE : Wire.Found.CORRUPT;
            }
        } catch (IOException e) {
            return Wire.Found.UNSURE;
        }
    }

    private static boolean hasStopped(Replica replica, long pauseMillis) {
        if (pauseMillis > PAUSE_OF_A_STALL_MILLIS) {
            replica.noteStalledStream();
            return true;
        }
        return pauseMillis > PAUSE_OF_A_SUSPECT_MILLIS && replica.isSuspect();
    }
}
