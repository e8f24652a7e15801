package almanac.server.identity;

import almanac.engine.core.Sha256;
import almanac.engine.port.Proof;
import almanac.server.disk.ProofFolder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Optional;

/** What a node notes of its answers to lookups, in its {@link ProofFolder}. */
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

    /**
     * A container has no id as a rule, and may keep its name on another host. A clone may have the id of its original. A process whose proofs are in
     * another place can't void those of the last, so it too counts as on another machine.
     */
    @Override
    public int machine() {
        try {
            String id = Files.readString(Path.of("/etc/machine-id")).strip();
            if (id.matches("[0-9a-f]{32}")) {
                String host = Files.readString(Path.of("/proc/sys/kernel/hostname"));
                return ByteBuffer.wrap(Sha256.of(id + host + folder.place())).getInt();
            }
        } catch (IOException _) {
            // It then passes for another machine, which is safe.
        }
        return new SecureRandom().nextInt();
    }

    /** On Linux this is the kernel's monotonic clock. */
    @Override
    public long uptimeMillis() {
        return System.nanoTime() / 1_000_000;
    }

    @Override
    public boolean coversFolder(long era, long revision) {
        Point seen = witness.point();
        return seen != null && seen.era().id() == era && seen.revision() <= revision;
    }
}
