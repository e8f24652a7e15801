package almanac.engine.simulation;

import almanac.engine.Engine;
import almanac.engine.admit.Charge;
import almanac.engine.core.TableName;
import almanac.engine.history.Reads;
import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Cells;
import almanac.format.cells.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The reader of an export, which pauses after each piece. */
final class Export implements Reads.Output {
    final List<Map<String, String>> rows = new ArrayList<>();
    long version;

    /** Null until the export begins. */
    Schema schema;

    private final Life reader;
    private final long pauseMillis;

    Export(Life reader, long pauseMillis) {
        this.reader = reader;
        this.pauseMillis = pauseMillis;
    }

    void read(Engine engine, TableName table, Long asked) {
        try (Charge charge = engine.budget().open(table.tenant())) {
            engine.reads().export(table, asked, this, charge);
        }
    }

    void readReview(Engine engine, TableName table, long upload) {
        try (Charge charge = engine.budget().open(table.tenant())) {
            engine.builder().reviews().export(table, "", upload, this, charge);
        }
    }

    @Override
    public void begin(long exported, Schema columns) {
        version = exported;
        schema = columns;
    }

    @Override
    public byte[] format(Schema columns, List<byte[]> keys, List<byte[]> cells) {
        Encoder out = new Encoder();
        for (int row = 0; row < keys.size(); row++) {
            out.bytes(keys.get(row)).bytes(cells.get(row));
        }
        return out.toBytes();
    }

    @Override
    public CompletableFuture<?> write(byte[] formatted) {
        for (Decoder in = new Decoder(formatted); in.hasMore(); ) {
            rows.add(schema.named(in.text(), Cells.decode(in.bytes())));
        }
        reader.world.lastPieceMillis.put(this, reader.world.nowMillis());
        return reader.timer(pauseMillis);
    }
}
