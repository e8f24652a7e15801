package almanac.client;

import java.io.FileNotFoundException;
import java.io.InputStream;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.function.Supplier;

/** The bytes of a CSV file. Every retry reads them again from the start, and must find them the same. */
public final class Csv {
    private final BodyPublisher bytes;
    private final boolean gzipped;

    private Csv(BodyPublisher bytes, boolean gzipped) {
        this.bytes = bytes;
        this.gzipped = gzipped;
    }

    public static Csv of(String text) {
        return of(BodyPublishers.ofString(text));
    }

    public static Csv of(byte[] bytes) {
        return of(BodyPublishers.ofByteArray(bytes));
    }

    public static Csv of(Path file) throws FileNotFoundException {
        return of(BodyPublishers.ofFile(file));
    }

    /** @param opener gives a new stream for each attempt */
    public static Csv of(Supplier<? extends InputStream> opener) {
        return of(BodyPublishers.ofInputStream(() -> new FailsForGood(opener.get())));
    }

    private static Csv of(BodyPublisher bytes) {
        return new Csv(bytes, false);
    }

    /** Declares that the bytes are gzip-compressed already. */
    public Csv gzipped() {
        return new Csv(bytes, true);
    }

    Call applyTo(Call call) {
        call.body("text/csv", bytes).lengthy();
        return gzipped ? call.header("Content-Encoding", "gzip") : call;
    }
}
