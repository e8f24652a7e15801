package almanac.engine.upload;

import almanac.engine.admit.NodeLimit;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.node.Node;
import almanac.engine.port.Body;
import almanac.engine.port.FileDigests;
import almanac.engine.port.RowParser;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadPlan;
import almanac.format.cells.InertCells;
import almanac.format.cells.Schema;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One file on its way into the parser. Nothing is read until it is asked for. */
final class Intake implements AutoCloseable {
    private final Node node;
    private final Supplier<CompletableFuture<RowParser.Source>> opener;
    private final RowParser.Dialect dialect;
    /** The file's own names for those of the table's columns that it spells otherwise. */
    private final Map<String, String> spelled = new HashMap<>();

    private @Nullable CompletableFuture<RowParser.Source> source;
    private RowParser.@Nullable Reading<?> reading;
    private @Nullable CompletableFuture<FileDigests> digests;

    Intake(Node node, RowParser parser, Body body, RowParser.Dialect dialect, int part, long quotaBytes) {
        this.node = node;
        this.dialect = dialect;
        this.opener = () -> parser.open(body, dialect, part, quotaBytes);
    }

    RowParser.Dialect dialect() {
        return dialect;
    }

    /** An export that comes back as edits names the table's columns, though it may spell them with a spreadsheet's apostrophes. */
    List<String> header(Upload upload) {
        List<String> header = node.await(source()).headerFor(() -> tableColumns(upload));
        if (!(upload.plan() instanceof UploadPlan.AsEdits)) {
            return header;
        }
        List<String> columns = tableColumns(upload);
        List<String> names = new ArrayList<>(header);
        for (String column : columns) {
            boolean runsOn = column.equals(columns.getFirst());
            for (int at = 0; at < names.size() && Schema.indexOf(names, column) < 0; at++) {
                String name = names.get(at);
                if (Schema.indexOf(columns, name) < 0
                        && InertCells.standsFor(Schema.fold(name), Schema.fold(column), runsOn)) {
                    spelled.put(column, name);
                    names.set(at, column);
                }
            }
        }
        return names;
    }

    private List<String> tableColumns(Upload upload) {
        Table table = node.table(upload.table());
        return table.exists() ? table.schema().columns() : List.of();
    }

    <T> RowParser.Reading<T> read(Schema schema, Supplier<RowParser.Handler<T>> handlers) {
        Schema asInFile = schema.withColumns(schema.columns().stream()
                .map(column -> spelled.getOrDefault(column, column))
                .toList());
        RowParser.Reading<T> rows = node.await(source()).read(asInFile, handlers);
        reading = rows;
        return rows;
    }

    /** Reads to the end. A file that can't be read as CSV has empty digests, which no committed file has. */
    FileDigests digests() {
        try {
            return node.await(digesting());
        } catch (AlmanacException e) {
            // A body that was damaged on its way is as good as cut short.
            if (!e.code().isRefusal() || e.code() == ErrorCode.DIGEST_MISMATCH) {
                throw e;
            }
            return new FileDigests("", "");
        }
    }

    /** Reads to the end, and throws if only this node's memory keeps it from the file's digests. */
    void requireRoomToRead() {
        try {
            node.await(digesting());
        } catch (AlmanacException e) {
            if (NodeLimit.isCauseOf(e)) {
                throw e;
            }
        }
    }

    /** Empty if the file is slow or unreadable. Throws if it was cut short, since no refusal may then bind its key. */
    Optional<String> digestWithin(long millis) {
        return node.scheduler().awaitDone(digesting(), millis) ? digest() : Optional.empty();
    }

    /** As {@link #digestWithin}, however long it takes. */
    Optional<String> digest() {
        return Optional.of(digests().sha256()).filter(found -> !found.isEmpty());
    }

    @Override
    public void close() {
        if (source != null) {
            source.thenAccept(RowParser.Source::close);
        }
    }

    /** An earlier build's outcome is met before any rows are read, so only a file that is skipped needs its XXH3. */
    private CompletableFuture<FileDigests> digesting() {
        if (digests == null && reading != null) {
            reading.discardRest();
            digests = reading.end().thenApply(totals -> new FileDigests(totals.digest(), ""));
        } else if (digests == null) {
            digests = source().thenCompose(RowParser.Source::skip);
        }
        return digests;
    }

    private CompletableFuture<RowParser.Source> source() {
        if (source == null) {
            source = opener.get();
        }
        return source;
    }
}
