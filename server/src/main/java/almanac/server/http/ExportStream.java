package almanac.server.http;

import almanac.engine.catalog.Exports;
import almanac.engine.catalog.Identity;
import almanac.engine.core.Cbor;
import almanac.engine.core.RangeAnswer;
import almanac.engine.core.TableName;
import almanac.engine.history.Reads;
import almanac.engine.node.Node;
import almanac.engine.port.RowBytes;
import almanac.format.cells.Schema;
import almanac.readers.parse.FileDigest;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerResponse;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends an export. The reply's head waits for the first rows, so that an early failure still gets its own status. */
final class ExportStream implements Reads.Output, AutoCloseable {
    private final Node node;
    private final Exchange exchange;
    private final TableName table;
    private final @Nullable String upload;
    private final ExportFormat format;
    private final ExportSelection selection;
    private final @Nullable String codingName;
    private final List<String> heldTags;
    private final boolean wantsBody;

    /** Of all but the version that decides the rows. */
    private final long choices;

    private final FileDigest digest = new FileDigest();
    private final RowBytes.Sum rowBytes = new RowBytes.Sum();
    private final AtomicLong rows = new AtomicLong();

    private volatile @Nullable ReplyCoding coding;
    private volatile long version;

    /** What goes before the next bytes: at first the file's header, and then any line break that was held back. */
    private volatile byte[] unsent = {};

    /** Whether the table takes a key without a length for the start of a range, so that a single address needs one. */
    private volatile boolean addsLengths;

    /** {@code upload} is the one in review whose rows these are, if any. */
    ExportStream(Exchange exchange, TableName table, @Nullable String upload, Node node) {
        this.node = node;
        Identity cluster = node.catalog().get(Identity.FAMILY, "");
        this.upload = upload;
        this.exchange = exchange;
        this.table = table;
        format = ExportFormat.of(exchange);
        selection = ExportSelection.of(exchange.options());
        codingName = format instanceof ExportFormat.Csv
                ? ReplyCoding.choose(exchange.request.headers().getAll(HttpHeaders.ACCEPT_ENCODING))
                : null;
        heldTags = Conditions.ifNoneMatch(exchange.request.headers());
        wantsBody = !exchange.request.method().equals(HttpMethod.HEAD);
        choices = Cbor.fingerprint(Arrays.asList(
                cluster == null ? null : cluster.cluster(),
                cluster == null ? null : cluster.line(),
                upload == null ? table.toString() : table + "/" + upload,
                format.extension(),
                exchange.options().flag("spreadsheet", false),
                selection));
    }

    @Override
    public boolean wants(long exported, Schema schema) {
        var _ = selection.schemaOf(schema);
        version = exported;
        RangeAnswer answer = node.placement(table).ranges();
        addsLengths = answer != null && answer.namesColumn();
        return wantsBody && !isHeld();
    }

    @Override
    public void begin(long exported, Schema schema) {
        unsent = format.start(exported, selection.schemaOf(schema));
        if (codingName != null) {
            exchange.charge().awaitInTurn(ReplyCoding.HELD_BYTES);
            coding = new ReplyCoding(codingName);
        }
    }

    @Override
    public byte[] format(Schema schema, List<byte[]> keys, List<byte[]> cells) {
        ExportSelection.Slice slice = selection.from(schema, keys, cells, addsLengths);
        rows.addAndGet(slice.keys().size());
        return format.format(slice.schema(), slice.keys(), slice.cells());
    }

    @Override
    public CompletableFuture<?> write(byte[] formatted) {
        return send(() -> {
            rowBytes.add(formatted, 0, formatted.length);
            return coded(format.next(formatted), false);
        });
    }

    /** Sends what a task writes to it. That returns who is to learn the file's digest, if that tells it from any source's file. */
    CompletableFuture<Reply> from(Supplier<BiConsumer<String, @Nullable RowBytes>> writeRows) {
        return exchange.capacity
                .run(() -> {
                    try (ExportStream _ = this) {
                        BiConsumer<String, @Nullable RowBytes> onDigest = writeRows.get();
                        node.await(finish());
                        if (rows.get() >= Exports.LEAST_ROWS) {
                            onDigest.accept(
                                    digest.finish(), format instanceof ExportFormat.Csv ? rowBytes.soFar() : null);
                        }
                        return this;
                    }
                })
                .thenApplyAsync(ExportStream::end, exchange::onLoop);
    }

    /** Sends what follows the last row. */
    private CompletableFuture<?> finish() {
        return wantsBody && !isHeld() ? send(() -> coded(format.end(), true)) : CompletableFuture.completedFuture(null);
    }

    /** On the event loop, once all rows are written. */
    private Reply end() {
        if (!exchange.request.response().closed()) {
            response().end();
        }
        return Reply.STREAMED;
    }

    @Override
    public void close() {
        ReplyCoding open = coding;
        if (open != null) {
            open.close();
        }
    }

    private boolean isHeld() {
        return heldTags.contains("*") || heldTags.contains(tag());
    }

    private String tag() {
        return "\"" + version + "-" + HexFormat.of().toHexDigits(addsLengths ? ~choices : choices) + '"';
    }

    /** Plain CSV has no end of its own. So no piece but the last ends with a line break, and a reply that stops between two shows it. */
    private byte[] coded(byte[] bytes, boolean isLast) {
        ReplyCoding open = coding;
        byte[] piece = bytes;
        if (unsent.length > 0) {
            piece = Arrays.copyOf(unsent, unsent.length + bytes.length);
            System.arraycopy(bytes, 0, piece, unsent.length, bytes.length);
        }
        int end = piece.length;
        boolean holdsBack = !isLast && open == null && format instanceof ExportFormat.Csv;
        while (holdsBack && end > 0 && (piece[end - 1] == '\n' || piece[end - 1] == '\r')) {
            end--;
        }
        unsent = Arrays.copyOfRange(piece, end, piece.length);
        piece = end == piece.length ? piece : Arrays.copyOf(piece, end);
        digest.add(piece);
        return open == null ? piece : open.pack(piece, isLast);
    }

    private CompletableFuture<?> send(Supplier<byte[]> next) {
        return CompletableFuture.supplyAsync(next, exchange.capacity.workers())
                .thenComposeAsync(
                        bytes -> {
                            response();
                            return exchange.write(bytes, bytes.length);
                        },
                        exchange::onLoop);
    }

    private HttpServerResponse response() {
        HttpServerResponse response = exchange.request.response();
        if (!response.headWritten()) {
            // The head tells the version.
            exchange.requireToken();
            // A part of a table, or an upload in review, must not pass for an export that can be saved back.
            String fileName = table.table() + (selection.isWhole() ? "" : ".selection")
                    + (upload == null ? ".v" + version : ".review-" + upload) + "." + format.extension();
            // The tag is weak, since one version's rows may come in another order.
            exchange.startReply(isHeld() ? 304 : 200, format.contentType())
                    .putHeader("Almanac-Version", Long.toString(version))
                    .putHeader(HttpHeaders.ETAG, "W/" + tag())
                    .putHeader(HttpHeaders.VARY, HttpHeaders.ACCEPT_ENCODING)
                    .putHeader("Content-Disposition", "attachment; filename=\"" + fileName + "\"")
                    .setChunked(!isHeld());
            if (codingName != null && !isHeld()) {
                response.putHeader(HttpHeaders.CONTENT_ENCODING, codingName);
            }
        }
        return response;
    }
}
