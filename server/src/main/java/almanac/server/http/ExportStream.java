package almanac.server.http;

import almanac.engine.core.TableName;
import almanac.engine.history.Reads;
import almanac.format.cells.Schema;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Sends an export. The reply's head waits for the first rows, so that an early failure still gets its own status. */
final class ExportStream implements Reads.Output {

    private final Exchange exchange;
    private final TableName table;
    private final ExportFormat format;
    private volatile long version;
    private volatile byte[] header = {};

    ExportStream(Exchange exchange, TableName table) {
        this.exchange = exchange;
        this.table = table;
        this.format = ExportFormat.of(exchange);
    }

    @Override
    public void begin(long exported, Schema schema) {
        version = exported;
        header = format.start(exported, schema);
    }

    @Override
    public byte[] format(Schema schema, List<byte[]> keys, List<byte[]> cells) {
        return format.format(schema, keys, cells);
    }

    @Override
    public CompletableFuture<?> write(byte[] formatted) {
        return send(() -> format.next(formatted));
    }

    /** Sends what follows the last row. */
    CompletableFuture<?> finish() {
        return send(format::end);
    }

    /** On the event loop, once all rows are written. */
    Reply end() {
        if (!exchange.request.response().closed()) {
            response().end();
        }
        return Reply.STREAMED;
    }

    private CompletableFuture<?> send(Supplier<byte[]> next) {
        return CompletableFuture.supplyAsync(next, exchange.capacity.workers())
                .thenComposeAsync(
                        bytes -> {
                            // The head has the version and the columns.
                            exchange.requireToken();
                            response();
                            return exchange.write(bytes, bytes.length);
                        },
                        exchange::onLoop);
    }

    private HttpServerResponse response() {
        HttpServerResponse response = exchange.request.response();
        if (!response.headWritten()) {
            String fileName = table.table() + ".v" + version + "." + format.extension();
            exchange.startReply(200, format.contentType())
                    .putHeader("Almanac-Version", Long.toString(version))
                    .putHeader("Content-Disposition", "attachment; filename=\"" + fileName + "\"")
                    .setChunked(true)
                    .write(Buffer.buffer(header));
        }
        return response;
    }
}
