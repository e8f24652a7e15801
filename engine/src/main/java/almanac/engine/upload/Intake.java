package almanac.engine.upload;

import almanac.engine.admit.NodeLimit;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ColumnRules;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.RangeAnswer;
import almanac.engine.node.Node;
import almanac.engine.port.Body;
import almanac.engine.port.DigestKind;
import almanac.engine.port.RowParser;
import almanac.engine.protocol.Origin;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadPlan;
import almanac.format.cells.InertCells;
import almanac.format.cells.Names;
import almanac.format.cells.Schema;
import almanac.format.snapshot.ColumnHistory;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One file on its way into the parser. Nothing is read until it is asked for. */
final class Intake implements AutoCloseable {
    private final Node node;
    private final Supplier<CompletableFuture<RowParser.Source>> opener;
    private final Function<DigestKind, CompletableFuture<String>> digester;
    private final RowParser.Dialect dialect;
    private final int part;
    /** The file's own names for those of the table's columns that it spells otherwise. */
    private final Map<String, String> spelled = new HashMap<>();

    private @Nullable CompletableFuture<RowParser.Source> source;
    private RowParser.@Nullable Reading<?> reading;
    private @Nullable CompletableFuture<String> digest;

    Intake(Node node, RowParser parser, Body body, RowParser.Dialect dialect, int part, long quotaBytes) {
        this.node = node;
        this.dialect = dialect;
        this.part = part;
        this.opener = () -> parser.open(body, dialect, part, quotaBytes);
        this.digester = kind -> parser.digest(body, dialect.encoding().compression(), kind);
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
        Names sent = Names.of(header);
        // By position, the folded names that are not the table's.
        SortedMap<Integer, String> unknown = new TreeMap<>();
        IntStream.range(0, header.size())
                .filter(at -> Schema.indexOf(columns, header.get(at)) < 0)
                .forEach(at -> unknown.put(at, Schema.fold(header.get(at))));
        for (String column : columns) {
            if (sent.find(column) >= 0) {
                continue;
            }
            boolean runsOn = column.equals(columns.getFirst());
            String folded = Schema.fold(column);
            unknown.entrySet().stream()
                    .filter(name -> InertCells.standsFor(name.getValue(), folded, runsOn))
                    .map(Map.Entry::getKey)
                    .findFirst()
                    .ifPresent(at -> {
                        unknown.remove(at);
                        spelled.put(column, names.set(at, column));
                    });
        }
        return names;
    }

    private List<String> tableColumns(Upload upload) {
        return upload.columns().expected(node.table(upload.table()));
    }

    <T> RowParser.Reading<T> read(
            Upload upload, Schema schema, ColumnRules rules, Supplier<RowParser.Handler<T>> handlers) {
        Schema asInFile = schema.withColumns(schema.columns().stream()
                .map(column -> spelled.getOrDefault(column, column))
                .toList());
        RowParser.Source file = node.await(source());
        RangeAnswer own =
                upload.plan() instanceof UploadPlan.AsEdits ? upload.options().rangesOf(asInFile) : null;
        // Whatever the option says of the rows that were added to an export, its own keys have their lengths.
        RangeAnswer ranges = own != null ? own : recalled(upload, schema);
        RowParser.Reading<T> rows = CheckedReading.of(
                ranges == null ? file : file.recalling(ranges),
                asInFile,
                rules,
                dialect.marksDeletions(),
                part,
                handlers);
        reading = rows;
        return rows;
    }

    /**
     * The table's answer about ranges, if it had that when the file was sent or exported, and each of the file's names means the column
     * that it meant when the answer was given.
     */
    private @Nullable RangeAnswer recalled(Upload upload, Schema schema) {
        RangeAnswer answer = node.placement(upload.table()).ranges();
        if (answer == null) {
            return null;
        }
        Origin.Opening opening =
                upload.origin() == null ? null : upload.origin().opening();
        boolean isLater = upload.plan() instanceof UploadPlan.AsEdits
                ? answer.since() > upload.base()
                : opening != null && answer.since() > opening.last();
        Table table = node.table(upload.table());
        ColumnHistory history = table.lineage().columns();
        if (isLater || !table.exists() || !history.reaches(answer.since())) {
            return null;
        }
        Map<Long, String> then =
                history.namesSince(answer.since(), table.columns()).getFirst();
        boolean meansTheSame = upload.columns().asRead(table, schema).names().entrySet().stream()
                .allMatch(column ->
                        Schema.fold(column.getValue()).equals(Schema.fold(then.getOrDefault(column.getKey(), ""))));
        return meansTheSame ? answer : null;
    }

    /** Reads to the end. Empty if the file can't be read. */
    Optional<String> digest() {
        try {
            return Optional.of(node.await(digesting()));
        } catch (AlmanacException e) {
            // A body that was damaged on its way is as good as cut short.
            if (!e.code().isRefusal() || e.code() == ErrorCode.DIGEST_MISMATCH) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /**
     * As {@link #digest}, but one that can be compared with a stored digest. Throws if only this node's memory keeps it from that,
     * or if the reading has begun with another kind. The next try then meets the stored digest before it reads.
     */
    Optional<String> digestLike(String stored) {
        DigestKind wanted = DigestKind.of(stored);
        DigestKind kind = source == null ? wanted : DigestKind.PIECES;
        if (source == null) {
            digest = digester.apply(kind);
        }
        try {
            if (DigestKind.of(node.await(digesting())) != wanted && kind != wanted) {
                throw Upload.overtaken();
            }
        } catch (AlmanacException e) {
            if (NodeLimit.isCauseOf(e) || !e.code().isRefusal()) {
                throw e;
            }
        }
        return digest();
    }

    /** Empty if the file is slow or unreadable. Throws if it was cut short, since no refusal may then bind its key. */
    Optional<String> digestWithin(long millis) {
        return node.scheduler().awaitDone(digesting(), millis) ? digest() : Optional.empty();
    }

    @Override
    public void close() {
        if (source != null) {
            source.thenAccept(RowParser.Source::close);
        }
    }

    private CompletableFuture<String> digesting() {
        if (digest == null && reading != null) {
            reading.discardRest();
            digest = reading.end().thenApply(RowParser.Totals::digest);
        } else if (digest == null) {
            digest = source().thenCompose(RowParser.Source::skip);
        }
        return digest;
    }

    private CompletableFuture<RowParser.Source> source() {
        if (source == null) {
            source = opener.get();
        }
        return source;
    }
}
