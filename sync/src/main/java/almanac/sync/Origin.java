package almanac.sync;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Where a table's files come from. It reports what it sees. {@link Feed} decides whether that is new, and {@link Watch} whether it is still. */
interface Origin {
    /** A source that may have changed. Each method throws {@link Unsettled} unless the source is still as it was first seen. */
    interface Sight {
        /** Null if the first look has read no bytes. */
        @Nullable
        Stamp stamp();

        /** How long before the first look the server says that its oldest file was written, or zero. */
        Duration age();

        /** How long it must stay as it is, if its entry doesn't say. */
        Duration usualQuiet();

        /** Returns how long ago the server says that it was written, unless something shows that its writer is done. */
        Optional<Duration> lookAgain() throws IOException;

        /** The last look, which reads all bytes. */
        Found read(Spool.Batch files) throws IOException;
    }

    /** One of a source's files. */
    interface Piece {
        /** Its ending tells the format. */
        String name();

        /** Returns a local file with all of its bytes, as they were under the stamp. The caller may delete it. */
        Path fetch() throws IOException;
    }

    interface Check {
        /** Throws if the source has changed since its pieces were found. */
        void run() throws IOException;
    }

    /** @param unchanged to run after the last fetch, and before the commit */
    record Found(Stamp stamp, List<Piece> pieces, Check unchanged) {}

    /** The source is being written, so a later pass will have to read it. */
    @SuppressWarnings("serial")
    final class Unsettled extends IOException {
        Unsettled(String message) {
            super(message);
        }

        static Unsettled changing() {
            return new Unsettled("the source changed while it was watched or read");
        }
    }

    /**
     * Null if the source is as a stamp's hint says, which takes one request to tell.
     *
     * @param beforeBytes is run before the first byte of a file is read, and before a sight is returned
     */
    @Nullable
    Sight look(String hint, Note note, Runnable beforeBytes, Spool.Batch files) throws IOException;
}
