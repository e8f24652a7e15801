package almanac.server.store;

import almanac.format.bytes.CorruptFileException;
import almanac.server.disk.Seal;
import com.github.benmanes.caffeine.cache.Cache;
import java.nio.ByteBuffer;

/** A store node's side of {@link UnpackingStore}. Calls block. */
final class UnpackedReads {
    /** Ends a read with the answer that one of its parts got. */
    private static final class Unanswered extends RuntimeException {
        final Wire.Found found;

        Unanswered(Wire.Found found) {
            super(null, null, false, false);
            this.found = found;
        }
    }

    private final Catalog catalog;
    private final LocalReads reads;
    private final Cache<Seal, Frames> tables = Frames.newCache();

    UnpackedReads(Catalog catalog, LocalReads reads) {
        this.catalog = catalog;
        this.reads = reads;
    }

    Wire.Answer range(String name, int offset, int length) {
        try {
            return new Wire.Answer(Wire.Found.YES, ByteBuffer.wrap(unpack(name, offset, length)));
        } catch (Unanswered e) {
            return new Wire.Answer(e.found, ByteBuffer.allocate(0));
        } catch (CorruptFileException _) {
            // The bytes passed their seal, so every replica has the same.
            return new Wire.Answer(Wire.Found.OUTSIDE, ByteBuffer.allocate(0));
        }
    }

    private byte[] unpack(String name, int offset, int length) {
        Stored stored = catalog.find(name);
        if (stored == null) {
            throw new Unanswered(Wire.Found.NO);
        }
        Frames frames = tables.getIfPresent(stored.seal());
        if (frames == null) {
            int prefixBytes = Frames.prefixBytes(read(name, 0, Frames.HEADER_BYTES));
            frames = prefixBytes == 0 ? Frames.NONE : Frames.read(read(name, 0, prefixBytes));
            tables.put(stored.seal(), frames);
        }
        if (frames.equals(Frames.NONE)) {
            return read(name, offset, length);
        }
        if (length > frames.plainBytes() - offset) {
            throw new Unanswered(Wire.Found.OUTSIDE);
        }
        int start = frames.start(offset);
        return frames.range(read(name, start, frames.end(offset + length) - start), offset, length);
    }

    private byte[] read(String name, int offset, int length) {
        Wire.Answer answer = reads.range(new Wire.Range(name, offset, length));
        if (answer.found() != Wire.Found.YES) {
            throw new Unanswered(answer.found());
        }
        byte[] bytes = new byte[length];
        answer.bytes().get(bytes);
        return bytes;
    }
}
