package almanac.server.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.lookup.Answer;
import almanac.format.cells.Schema;
import almanac.server.http.RowJson;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * All that a reply says besides the values, in each form that has been asked for. To Redis's own commands the version and
 * the stale flag are two more fields, unless the table has a column of that name.
 */
final class Labels {
    static final String VERSION = "@version";
    static final String STALE = "@stale";
    private static final int SMALL_CHARS = 512;
    private static final int CHARS_PER_COLUMN = 8;

    private final Schema schema;
    private final long version;
    private final boolean stale;
    private byte @Nullable [] ofLookup;
    private byte @Nullable [][] fieldNames;
    private byte[] lastFields = {};
    private int fieldCount;
    private @Nullable RowJson json;
    private @Nullable Map<String, Integer> positions;

    Labels(Answer answer) {
        schema = answer.schema();
        version = answer.version();
        stale = answer.stale();
    }

    boolean areOf(Answer answer) {
        return version == answer.version() && stale == answer.stale() && schema.equals(answer.schema());
    }

    /** Whether thousands like them could be kept. */
    boolean areSmall() {
        int chars = 0;
        for (String column : schema.columns()) {
            chars += CHARS_PER_COLUMN + column.length();
        }
        return chars <= SMALL_CHARS;
    }

    /** The first three items of the reply to a {@code LOOKUP}. */
    void writeOfLookup(RespWriter out) {
        if (ofLookup == null) {
            ofLookup = out.record(() -> {
                out.head(':', version);
                out.head(':', stale ? 1 : 0);
                out.head('*', schema.columns().size());
                schema.columns().forEach(out::bulk);
            });
        }
        out.raw(ofLookup);
    }

    /** Starts a row as a map, with the labels. Returns each column's name, to be written before its value. */
    byte[][] startMap(RespWriter out, boolean resp3) {
        if (fieldNames == null) {
            fieldNames = schema.columns().stream()
                    .map(column -> out.record(() -> out.bulk(column)))
                    .toArray(byte[][]::new);
            Map<String, String> labels = labelsAsFields(stale ? "1" : "0");
            fieldCount = fieldNames.length + labels.size();
            lastFields = out.record(() -> labels.forEach((name, value) -> {
                out.bulk(name);
                out.bulk(value);
            }));
        }
        out.map(fieldCount, resp3);
        return fieldNames;
    }

    void endMap(RespWriter out) {
        out.raw(lastFields);
    }

    RowJson json() {
        if (json == null) {
            json = new RowJson(schema, labelsAsFields(Boolean.toString(stale)));
        }
        return json;
    }

    /** The place of the column with exactly that name, or -1. */
    int positionOf(String field) {
        if (positions == null) {
            positions = new HashMap<>();
            for (String column : schema.columns()) {
                positions.put(column, positions.size());
            }
        }
        return positions.getOrDefault(field, -1);
    }

    /** A field that is no column. */
    void writeOther(RespWriter out, String field, boolean resp3) {
        switch (field) {
            case VERSION -> out.bulk(Long.toString(version).getBytes(UTF_8));
            case STALE -> out.bulk(stale ? "1" : "0");
            default -> out.nil(resp3);
        }
    }

    private Map<String, String> labelsAsFields(String staleText) {
        Map<String, String> labels = new LinkedHashMap<>();
        labels.put(VERSION, Long.toString(version));
        labels.put(STALE, staleText);
        schema.columns().forEach(labels::remove);
        return labels;
    }
}
