package almanac.engine.simulation;

import almanac.engine.port.Proof;
import java.lang.foreign.MemorySegment;
import java.util.Optional;
import java.util.function.LongSupplier;

/** One machine's memory, until its next reboot. The folder tells nothing, as if it were always rolled back. */
public final class FakeProof implements Proof {
    int machine;

    LongSupplier uptime = () -> 0;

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
    public long uptimeMillis() {
        return uptime.getAsLong();
    }

    @Override
    public boolean coversFolder(long era, long revision) {
        return true;
    }
}
