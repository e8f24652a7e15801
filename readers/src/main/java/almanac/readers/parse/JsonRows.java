package almanac.readers.parse;

import almanac.engine.core.Limits;
import almanac.engine.core.Problem;
import almanac.format.cells.Names;
import almanac.format.cells.Schema;
import almanac.format.codec.ChunkBuffer;
import almanac.readers.csv.CsvFault;
import almanac.readers.csv.Places;
import almanac.readers.csv.PlainObjects;
import almanac.readers.csv.RowSource;
import almanac.readers.csv.RowText;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;

/** The rows of a chunk of JSON Lines: one object on each line, whose fields are columns. */
final class JsonRows implements RowSource {
    private static final JsonFactory JSON = JsonFactory.builder()
            .disable(JsonFactory.Feature.CHARSET_DETECTION)
            // Ordinary names can share a hash. Each chunk has a table of its own, so they slow only their file.
            .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
            // Python writes NaN and Infinity unless it is told not to.
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNumberLength(Limits.ROW_BYTES)
                    .build())
            .build();

    private static final String ONE_A_LINE = " Write one JSON object on each line, as jq -c does.";

    private final byte[] text;
    private final int length;
    private final PlainObjects plain;

    /** A factory remembers the names that its parsers met, which must not pile up. */
    private final JsonFactory parsers = JSON.copy();

    private final List<String> names;
    private final RowText row;
    private final Map<String, Integer> columnsBySpelling = new HashMap<>();

    /** For each column, the last row that named it. */
    private final int[] namedIn;

    /** Where the last row ends. */
    private int position;

    /** Null unless it has read the last row. It counts bytes and lines from its own start. */
    private @Nullable JsonParser parser;

    private int plainStart;
    private int bytesBeforeParser;
    private int linesBeforeParser;
    private int rows;
    private int linesBeforeRow;

    /** The text holds whole lines. */
    JsonRows(Places places, byte[] text, int length) {
        this.text = text;
        this.length = length;
        names = Names.of(places.names());
        row = new RowText(places);
        plain = new PlainObjects(places, text, length);
        namedIn = new int[names.size()];
    }

    /** The fields of all these lines in the order of their first use, or one more than {@code most} of them. */
    static List<String> fieldsOf(byte[] text, int length, int most) {
        Map<String, String> fields = new LinkedHashMap<>();
        int linesBefore = 0;
        try (JsonParser json = JSON.copy().createParser(ObjectReadContext.empty(), text, 0, length)) {
            try {
                while (fields.size() <= most && json.nextToken() != null) {
                    linesBefore = startOfRow(json);
                    for (String name; fields.size() <= most && (name = json.nextName()) != null; ) {
                        fields.putIfAbsent(Schema.fold(name), name.strip());
                        json.nextToken();
                        json.skipChildren();
                    }
                    checkEndOfRow(json, linesBefore);
                }
            } catch (JacksonException e) {
                throw notJson(json, linesBefore, e);
            }
        }
        return new ArrayList<>(fields.values());
    }

    @Override
    public boolean next() {
        try {
            return nextIfPlain() || nextByParser();
        } catch (CsvFault fault) {
            throw fault.after(linesBeforeParser);
        }
    }

    @Override
    public int lines() {
        return linesBeforeRow;
    }

    @Override
    public int linesBeforeRow() {
        return linesBeforeRow;
    }

    @Override
    public void addTo(ChunkBuffer rows) {
        if (parser == null) {
            plain.addTo(rows, plainStart, position);
        } else {
            row.addTo(rows);
        }
    }

    private boolean nextIfPlain() {
        int start = text[position] == '\r' && text[position + 1] == '\n' ? position + 1 : position;
        int lineBreaks = text[start] == '\n' ? 1 : 0;
        plainStart = start + lineBreaks;
        int end = plain.read(plainStart);
        if (end == PlainObjects.OTHER) {
            return false;
        }
        position = end;
        linesBeforeRow += lineBreaks;
        if (parser != null) {
            parser.close();
            parser = null;
        }
        return true;
    }

    private boolean nextByParser() {
        if (parser == null) {
            parser = parsers.createParser(ObjectReadContext.empty(), text, position, length - position);
            bytesBeforeParser = position;
            linesBeforeParser = linesBeforeRow;
        }
        JsonParser json = parser;
        int linesBefore = 0;
        try {
            if (json.nextToken() == null) {
                linesBeforeRow = linesBeforeParser + json.currentLocation().getLineNr() - 1;
                json.close();
                return false;
            }
            linesBefore = startOfRow(json);
            readRow(json, linesBefore);
            checkEndOfRow(json, linesBefore);
            linesBeforeRow = linesBeforeParser + linesBefore;
            position = bytesBeforeParser + (int) json.currentLocation().getByteOffset();
            return true;
        } catch (JacksonException e) {
            throw notJson(json, linesBefore, e);
        }
    }

    private void readRow(JsonParser json, int linesBefore) {
        rows++;
        row.clear();
        try {
            for (String name; (name = json.nextName()) != null; ) {
                int column = columnOf(name);
                readValue(json, json.nextToken());
                row.endValue(column);
            }
            row.finish();
        } catch (CsvFault fault) {
            throw fault.after(linesBefore);
        }
    }

    private void readValue(JsonParser json, JsonToken token) {
        if (token.isStructStart()) {
            int start = (int) json.currentTokenLocation().getByteOffset();
            json.skipChildren();
            row.append(
                    text,
                    bytesBeforeParser + start,
                    (int) json.currentLocation().getByteOffset() - start);
        } else if (token != JsonToken.VALUE_NULL) {
            row.append(json.getStringCharacters(), json.getStringOffset(), json.getStringLength());
        }
    }

    private int columnOf(String name) {
        Integer known = columnsBySpelling.get(name);
        int column = known != null ? known : Schema.indexOf(names, name);
        if (column < 0) {
            throw new CsvFault(
                    0,
                    "the field " + Problem.quote(name) + " is not among the columns, " + Problem.quote(names)
                            + ", which come from the top of the file unless they are given. Name them all with columns=.");
        }
        if (namedIn[column] == rows) {
            throw new CsvFault(0, "the row has the field " + Problem.quote(name) + " twice. Remove one.");
        }
        if (known == null) {
            columnsBySpelling.put(name, column);
        }
        namedIn[column] = rows;
        return column;
    }

    /** Returns the lines before it. */
    private static int startOfRow(JsonParser json) {
        int linesBefore = json.currentTokenLocation().getLineNr() - 1;
        if (json.currentToken() != JsonToken.START_OBJECT) {
            throw new CsvFault(linesBefore, "the line is not an object." + ONE_A_LINE);
        }
        return linesBefore;
    }

    /** Chunks are cut at line breaks, so an object that had one would be read or refused by chance. */
    private static void checkEndOfRow(JsonParser json, int linesBefore) {
        if (json.currentLocation().getLineNr() - 1 != linesBefore) {
            throw new CsvFault(linesBefore, "the object doesn't end on its line." + ONE_A_LINE);
        }
    }

    private static CsvFault notJson(JsonParser json, int linesBeforeRow, JacksonException e) {
        return new CsvFault(
                json.streamReadContext().inRoot() ? json.currentLocation().getLineNr() - 1 : linesBeforeRow,
                "the line is cut short or is not JSON: "
                        + Problem.quote(e.getOriginalMessage().replaceFirst("(?s): (was |expected |has ).*", "")) + "."
                        + ONE_A_LINE);
    }
}
