package almanac.engine.upload;

import almanac.engine.port.RowSorter;
import almanac.format.Schema;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The sorted rows of the parts that this builder received. They spare it reading the parts again, and no more. */
final class Spills {
    /** {@code attempt} is the {@link Part#firstSequence} of the bytes that it came from. */
    record Spilled(long attempt, List<String> header, Schema schema, RowSorter.Spill rows) {}

    private final Map<Long, Map<Integer, Spilled>> byUpload = new TreeMap<>();

    void put(long upload, int part, Spilled spilled) {
        Spilled replaced =
                byUpload.computeIfAbsent(upload, _ -> new TreeMap<>()).put(part, spilled);
        if (replaced != null) {
            replaced.rows().close();
        }
    }

    @Nullable
    Spilled peek(long upload, int part) {
        return byUpload.getOrDefault(upload, Map.of()).get(part);
    }

    /** Hands an upload's spills over to a workflow, which closes them. */
    Map<Integer, Spilled> take(long upload) {
        return Objects.requireNonNullElseGet(byUpload.remove(upload), TreeMap::new);
    }

    void dropUnless(LongPredicate wanted) {
        for (long upload : List.copyOf(byUpload.keySet())) {
            if (!wanted.test(upload)) {
                take(upload).values().forEach(spilled -> spilled.rows().close());
            }
        }
    }
}
