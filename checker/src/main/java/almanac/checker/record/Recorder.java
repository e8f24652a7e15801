package almanac.checker.record;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Writes a record, from any thread, and keeps its clock. */
public final class Recorder implements AutoCloseable {
    private final long originMicros = System.currentTimeMillis() * 1000 - System.nanoTime() / 1000;
    private final Writer file;

    public Recorder(Path path) throws IOException {
        file = Files.newBufferedWriter(path);
    }

    public static List<Entry> read(Path path) throws IOException {
        try (Stream<String> lines = Files.lines(path)) {
            return lines.map(line -> Json.MAPPER.readValue(line, Entry.class)).toList();
        }
    }

    public long nowMicros() {
        return originMicros + System.nanoTime() / 1000;
    }

    public <T extends Entry> T add(T entry) {
        String line = Json.MAPPER.writeValueAsString(entry) + "\n";
        try {
            file.write(line);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return entry;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
