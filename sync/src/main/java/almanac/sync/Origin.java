package almanac.sync;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a table's files come from. A <i>stamp</i> is a text that changes whenever they do. */
interface Origin {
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
    record Found(String stamp, List<Piece> pieces, Check unchanged) {}

    /** The source is being written, so a later pass will have to read it. */
    @SuppressWarnings("serial")
    final class Unsettled extends IOException {
        Unsettled(String message) {
            super(message);
        }

        static Unsettled changing() {
            return new Unsettled("the source changed while it was read");
        }
    }

    /**
     * Null if the source still has that stamp, which takes one request to tell.
     *
     * @param files for the bytes that it fetches
     */
    @Nullable
    Found look(@Nullable String stamp, Spool.Batch files) throws IOException, InterruptedException;
}
