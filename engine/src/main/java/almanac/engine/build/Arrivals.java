package almanac.engine.build;

import almanac.engine.catalog.Versioned;
import almanac.engine.protocol.Part;
import almanac.format.bytes.Address;
import almanac.format.keyed.FileRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What a builder knows of one upload across its parts. All of it can be worked out again. */
public final class Arrivals implements AutoCloseable {
    public final Staging staging;
    public final Likeness likeness;
    public final PreviousFile previous;
    public final HeadStart headStart;
    private final Map<Integer, Long> bytesByPart = new HashMap<>();
    private final List<Runnable> releases = new ArrayList<>();
    private long bytes;

    public Arrivals(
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
    public long bytesBeside(int part) {
        return bytes - bytesByPart.getOrDefault(part, 0L);
    }

    public void note(int part, long recordBytes) {
        bytes = bytesBeside(part) + recordBytes;
        bytesByPart.put(part, recordBytes);
    }

    /** Files that were not saved stay in memory until the upload ends, so later uploads must find that room taken. */
    public void hold(Outbox outbox, List<FileRef> files) {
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
