package almanac.engine.port;

import java.lang.foreign.MemorySegment;
import java.util.Optional;

/** Memory that outlives a node's process and no reboot. No restored disk can roll it back. */
public interface Proof {

    /** What the last process left. */
    Optional<byte[]> left();

    /** Replaces that at one stroke. Each later store into the result is left to the next process too. */
    MemorySegment begin(byte[] content);

    /** Differs from other machines'. Where the machine has a lasting name, a reboot doesn't change it. */
    int machine();

    /** A clock that all the processes of this boot share, and that nobody sets. */
    long uptimeMillis();

    /** Whether the node's folder is of that era, and has seen no later revision. */
    boolean coversFolder(long era, long revision);
}
