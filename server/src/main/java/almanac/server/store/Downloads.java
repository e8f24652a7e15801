package almanac.server.store;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.port.ObjectStore.Lane;
import almanac.format.bytes.CorruptFileException;
import almanac.server.disk.Seal;
import java.io.EOFException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.LongPredicate;

/** Reads a whole sealed object from one node, on the calling thread. */
final class Downloads {
    private static final long PAUSE_OF_A_SUSPECT_MILLIS = 100;
    /** A node whose disk has stalled still answers probes. */
    private static final long PAUSE_OF_A_STALL_MILLIS = 2000;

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
        Line.Download download;
        try {
            download =
                    line.download(replica.node(), Wire.OBJECT + name, patience).join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof AlmanacException) {
                return Wire.Found.UNSURE;
            }
            throw e;
        }
        boolean whole = download.status() != 200;
        try {
            if (download.status() == 200) {
                receiver.receive(download.body());
                whole = true;
                return Wire.Found.YES;
            }
            return download.status() == ErrorCode.NOT_FOUND.status()
                    ? Wire.Found.NO
                    : download.status() == Wire.CORRUPT_STATUS ? Wire.Found.CORRUPT : Wire.Found.UNSURE;
        } catch (CorruptFileException | EOFException e) {
            // The node sent the file unread, so it doesn't know yet.
            line.post(replica.node(), Wire.VERIFY, Wire.NAMES.encode(List.of(name)), patience);
            return e instanceof EOFException && !download.body().isComplete() ? Wire.Found.UNSURE : Wire.Found.CORRUPT;
        } catch (IOException e) {
            return Wire.Found.UNSURE;
        } finally {
            if (whole) {
                download.body().close();
            } else {
                download.body().abort();
            }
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
