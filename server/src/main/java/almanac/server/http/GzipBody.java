package almanac.server.http;

import almanac.engine.admit.Budget;
import almanac.engine.core.Limits;
import almanac.engine.port.Body;
import java.util.concurrent.CompletableFuture;

/** A body that the parser unzips. It is charged for that text, which may be a thousand times what was sent. */
final class GzipBody implements Body {
    /** The longest line of JSON, and the lines that name the columns. */
    private static final int MOST_HELD_BYTES = 9 * Limits.ROW_BYTES;

    private final Body zipped;
    private final Budget budget;
    private final StreamCharge charge;

    GzipBody(Body zipped, Exchange exchange) {
        this.zipped = zipped;
        this.budget = exchange.capacity.budget();
        this.charge = new StreamCharge(exchange.charge(), MOST_HELD_BYTES);
    }

    @Override
    public CompletableFuture<byte[]> next() {
        return zipped.next();
    }

    @Override
    public boolean isChecked() {
        return zipped.isChecked();
    }

    @Override
    public void unzipped(int bytes) {
        if (!charge.pass(bytes)) {
            throw budget.refusal();
        }
    }
}
