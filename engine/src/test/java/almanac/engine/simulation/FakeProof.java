package almanac.engine.simulation;

import almanac.engine.port.Proof;
import java.lang.foreign.MemorySegment;
import java.util.Optional;

/** One machine's memory, until its next reboot. The folder tells nothing, as if it were always rolled back. */
public final class FakeProof implements Proof {
    int machine;

    private byte[] memory;

    @Override
    public Optional<byte[]> left() {
        return Optional.ofNullable(memory).map(byte[]::clone);
    }

    @Override
    public MemorySegment begin(byte[] content) {
        memory = content.clone();
        return MemorySegment.ofArray(memory);
    }

    @Override
    public int machine() {
        return machine;
    }

    @Override
    public boolean coversFolder(long era, long revision) {
        return true;
    }
}
