package almanac.engine.build;

import almanac.engine.core.ErrorCode;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore;
import almanac.engine.protocol.Received;
import almanac.engine.task.Tasks;
import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.keyed.FileRef;
import almanac.format.rows.RowSet;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.buffer.ImmutableRoaringBitmap;

/** The numbers of the previous file's rows that an upload repeats, and of those that it replaces. One thread at a time, or any that only read. */
public final class Repeats {
    private static final int FORMAT_VERSION = 1;
    private static final int READS_AT_ONCE = 16;

    private final RoaringBitmap rows = new RoaringBitmap();
    private final RoaringBitmap replaced = new RoaringBitmap();
    private boolean isAllCompared = true;

    /** Those of all the parts, which must have been compared with that row set. */
    public static Repeats of(Node node, List<Received> parts, RowSet previous) {
        List<FileRef> files =
                parts.stream().map(Received::repeated).filter(Objects::nonNull).toList();
        Repeats all = new Repeats();
        all.isAllCompared = files.size() == parts.size();
        Tasks.forEach(node.scheduler(), files.size(), READS_AT_ONCE, index -> {
            byte[] file = node.await(node.files().readOnce(files.get(index), ObjectStore.Lane.BULK));
            Decoder in = new Decoder(file).expectFormat(FORMAT_VERSION, "a list of repeated rows");
            if (in.number() != previous.id()) {
                throw ErrorCode.UPLOAD_CLOSED.because(
                        "The table's files were rewritten while the upload was open. Start a new one.");
            }
            all.rows.or(decode(in.bytes()));
            all.replaced.or(decode(in.bytes()));
            all.isAllCompared &= in.flag();
        });
        return all;
    }

    public void add(Matched chunk) {
        RoaringBitmap repeated = chunk.repeated();
        if (repeated != null) {
            rows.or(repeated);
            replaced.or(chunk.replaced());
        }
        isAllCompared &= repeated != null || chunk.fresh().rows() == 0;
    }

    /** Null unless it is complete, and no key is both repeated and replaced. */
    @Nullable
    RoaringBitmap replaced() {
        return isAllCompared && !RoaringBitmap.intersects(rows, replaced) ? replaced : null;
    }

    public boolean isEmpty() {
        return rows.isEmpty();
    }

    RoaringBitmap rows() {
        return rows;
    }

    public FileRef toFile(long rowSetId) {
        return FileRef.seal(new Encoder()
                .number(FORMAT_VERSION)
                .number(rowSetId)
                .bytes(encode(rows))
                .bytes(encode(replaced))
                .flag(isAllCompared));
    }

    private static byte[] encode(RoaringBitmap numbers) {
        numbers.runOptimize();
        ByteBuffer bytes = ByteBuffer.allocate(numbers.serializedSizeInBytes());
        numbers.serialize(bytes);
        return bytes.array();
    }

    private static RoaringBitmap decode(byte[] bytes) {
        return new ImmutableRoaringBitmap(ByteBuffer.wrap(bytes)).toRoaringBitmap();
    }
}
