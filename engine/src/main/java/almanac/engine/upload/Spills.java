package almanac.engine.upload;

import almanac.engine.port.RowSorter;
import almanac.format.Schema;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The sorted rows of the parts that this builder received. They spare it reading the parts again, and no more. */
final class Spills {
    /**
     * @param attempt the {@link Part#firstSequence} of the bytes that it came from
     * @param header its own for part 1, whose order counts, and otherwise the schema's columns
     */
    record Spilled(long attempt, List<String> header, Schema schema, RowSorter.Spill rows) {
        static Spilled of(int part, long attempt, List<String> header, Schema schema, RowSorter.Spill rows) {
            return new Spilled(attempt, part == 1 ? header : schema.columns(), schema, rows);
        }
    }

    private final Map<Long, NavigableMap<Integer, Spilled>> byUpload = new TreeMap<>();

    /** A header can take half a megabyte, so the parts share one. A part with other columns is read again instead. */
    void put(long upload, int part, Spilled spilled) {
        NavigableMap<Integer, Spilled> parts = byUpload.computeIfAbsent(upload, _ -> new TreeMap<>());
        Spilled replaced = parts.remove(part);
        if (replaced != null) {
            replaced.rows().close();
        }
        Schema shared = part == 1 || parts.isEmpty()
                ? spilled.schema()
                : parts.firstEntry().getValue().schema();
        if (shared.equals(spilled.schema())) {
            parts.put(part, Spilled.of(part, spilled.attempt(), spilled.header(), shared, spilled.rows()));
        } else {
            spilled.rows().close();
        }
    }

    @Nullable
    Spilled peek(long upload, int part) {
        return byUpload.getOrDefault(upload, Collections.emptyNavigableMap()).get(part);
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
