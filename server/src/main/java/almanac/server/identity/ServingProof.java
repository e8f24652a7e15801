package almanac.server.identity;

import almanac.engine.port.Proof;
import almanac.server.disk.ProofFolder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Optional;

/** A serving node's file in its {@link ProofFolder}. */
public record ServingProof(ProofFolder folder, Witness witness) implements Proof {

    private static final String FILE = "serve";

    @Override
    @SuppressWarnings("ByteBufferBackingArray")
    public Optional<byte[]> left() {
        try {
            return folder.read(FILE).map(ByteBuffer::array);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public MemorySegment begin(byte[] content) {
        try {
            return folder.begin(FILE, content);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public boolean coversFolder(long era, long revision) {
        Point seen = witness.point();
        return seen != null && seen.era().id() == era && seen.revision() <= revision;
    }
}
