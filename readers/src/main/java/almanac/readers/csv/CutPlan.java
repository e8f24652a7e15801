package almanac.readers.csv;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.FileFormat;
import almanac.engine.core.Limits;
import almanac.engine.port.RowParser.Dialect;
import almanac.engine.port.SkippedLines;
import almanac.readers.gzip.Inflaters;
import java.util.Optional;

/**
 * How a client that can't read CSV makes parts of a file: each is a top, and then some of the file's rows as they are. The header and the
 * dialect are judged once, from the file's start, and every top states them.
 *
 * @param rowsFrom the offset in the file at which its rows begin
 */
public record CutPlan(int rowsFrom, String firstTop, String laterTop) {
    /** Empty unless the start leaves no doubt, and the rows are UTF-8 as RFC 4180 has them. */
    public static Optional<CutPlan> of(byte[] start, Dialect dialect) {
        if (start.length == 0
                || dialect.encoding().format() != FileFormat.CSV
                || dialect.encoding().charset() != null
                || !dialect.layout().hasStandardRows()) {
            return Optional.empty();
        }
        try (TextInput input = new TextInput(dialect, Limits.UPLOAD_BYTES, Inflaters.NONE, _ -> {})) {
            input.feed(start);
            Slice text = input.poll(start.length);
            HeaderSearch search = new HeaderSearch(dialect, 1);
            Header header = text == null ? null : search.add(text, false);
            if (header == null || header.doubt() != null || !input.isVerbatim()) {
                return Optional.empty();
            }
            return Optional.of(new CutPlan(
                    start.length - search.rest().length(),
                    header.topOfPart(header.above()),
                    header.topOfPart(SkippedLines.NONE)));
        } catch (AlmanacException | CsvFault _) {
            // The whole file's refusal tells it.
            return Optional.empty();
        }
    }
}
