package almanac.sync;

import almanac.client.Csv;
import java.io.IOException;
import java.nio.file.Path;

/** Tells a file's format and compression. */
public interface Labels {
    /** @param name the one that it has at its source */
    Csv of(Path file, String name) throws IOException;
}
