package almanac.engine.build;

import almanac.engine.node.Node;
import almanac.engine.protocol.Part;
import almanac.engine.protocol.Received;
import almanac.format.bytes.Address;
import almanac.format.cells.KeyHash;
import almanac.format.cells.Schema;
import almanac.format.keyed.FileRef;
import almanac.format.rows.Packing;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a builder knows of one upload across its parts. All of it can be worked out again. */
public final class Arrivals implements AutoCloseable {
    private static final long LOOK_MILLIS = 250;

    public final Staging staging;
    public final Likeness likeness;
    public final PreviousFile previous;
    public final HeadStart headStart;
    private final Map<Integer, Long> bytesByPart = new HashMap<>();
    private final List<Runnable> releases = new ArrayList<>();
    private @Nullable HeldDifference held;
    private long bytes;
    private long textBytes;
    private long rows;
    private long lookedMillis = Long.MIN_VALUE / 2;
    private @Nullable Schema packedSchema;
    private SoftReference<@Nullable Packing> packing = new SoftReference<>(null);

    public Arrivals(Staging staging, Likeness likeness, PreviousFile previous, HeadStart headStart) {
        this.staging = staging;
        this.likeness = likeness;
        this.previous = previous;
        this.headStart = headStart;
    }

    /** Parts in the same columns share what has been learnt from their rows, while the heap has room for it. */
    public Packing packing(Schema schema, KeyHash hash) {
        Packing shared = schema.equals(packedSchema) ? packing.get() : null;
        if (shared == null) {
            shared = new Packing(hash);
            packedSchema = schema;
            packing = new SoftReference<>(shared);
        }
        return shared;
    }

    /** Notes the parts that other builders have saved, unless it has lately. An upload may have thousands. */
    public void noteSaved(Node node, long upload) {
        if (node.nowMillis() - lookedMillis >= LOOK_MILLIS) {
            lookedMillis = node.nowMillis();
            for (int number : Part.sizes(node.catalog(), upload).keySet()) {
                Part part = bytesByPart.containsKey(number)
                        ? null
                        : node.catalog().get(Part.FAMILY, Part.name(upload, number));
                if (part != null) {
                    note(number, part);
                }
            }
        }
    }

    /** The records of the other parts. */
    public long bytesBeside(int part) {
        return bytes - bytesByPart.getOrDefault(part, 0L);
    }

    /** About how much the saved parts had as they were sent. */
    public long textBytes() {
        return textBytes;
    }

    /** About how many the saved parts have. */
    public long rows() {
        return rows;
    }

    public void note(int number, Part part) {
        bytes = bytesBeside(number) + part.recordBytes();
        if (bytesByPart.put(number, part.recordBytes()) == null && part.parsed() != null) {
            textBytes += part.parsed().received().totals().bytes();
            rows += part.parsed().received().rows();
        }
    }

    /** For a file that comes in one request. */
    public HeldDifference holdDifference(Node node, Outbox outbox, KeyHash hash, long mostBytes) {
        HeldDifference next = new HeldDifference(node, previous, outbox, hash, mostBytes);
        releases.add(next::close);
        held = next;
        return next;
    }

    /** Null unless these parts' comparison has left its findings in memory. */
    public @Nullable HeldDifference heldOf(List<Received> parts) {
        return held != null && held.isOf(parts) ? held : null;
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
