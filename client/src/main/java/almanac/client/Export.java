package almanac.client;

import java.io.IOException;
import java.io.InputStream;

/** One version of a table as a stream of CSV. If the transfer is cut short, reading fails; it never just ends. */
public record Export(long version, String fileName, InputStream csv) implements AutoCloseable {
    @Override
    public void close() throws IOException {
        csv.close();
    }
}
