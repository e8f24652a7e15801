package almanac.engine.upload;

import almanac.engine.catalog.Versioned;
import almanac.engine.serve.Staging;
import almanac.format.Address;
import almanac.format.FileRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What a builder knows of one upload across its parts. All of it can be worked out again. */
final class Arrivals implements AutoCloseable {
    final Staging staging;
    final Likeness likeness;
    final PreviousFile previous;
    final HeadStart headStart;
    private final Map<Integer, Long> bytesByPart = new HashMap<>();
    private final List<Runnable> releases = new ArrayList<>();
    private long bytes;

    Arrivals(
            Staging staging,
            Likeness likeness,
            PreviousFile previous,
            HeadStart headStart,
            Map<Integer, Versioned<Part>> saved) {
        this.staging = staging;
        this.likeness = likeness;
        this.previous = previous;
        this.headStart = headStart;
        saved.forEach((number, part) -> note(number, part.get().recordBytes()));
    }

    /** The records of the other parts. */
    long bytesBeside(int part) {
        return bytes - bytesByPart.getOrDefault(part, 0L);
    }

    void note(int part, long recordBytes) {
        bytes = bytesBeside(part) + recordBytes;
        bytesByPart.put(part, recordBytes);
    }

    /** Files that were not saved stay in memory until the upload ends, so later uploads must find that room taken. */
    void hold(Outbox outbox, List<FileRef> files) {
        long inline = files.stream()
                .filter(file -> file.address() instanceof Address.Inline)
                .mapToLong(FileRef::length)
                .sum();
        if (inline > 0) {
            outbox.gather(inline);
            releases.add(() -> outbox.gather(-inline));
        }
    }

    @Override
    public void close() {
        releases.forEach(Runnable::run);
        releases.clear();
        likeness.stop();
        previous.close();
        headStart.close();
    }
}
