package almanac.server.node;

import com.github.luben.zstd.util.Native;
import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;

/** What a node needs of its process. It is proven at the start, and not hours later by the first large upload. */
final class Needs {
    private static final long LEAST_DESCRIPTORS = 1024;
    private static final String MORE_DESCRIPTORS = "Raise the limit with ulimit -n, or LimitNOFILE under systemd.";

    private Needs() {}

    static void proveDescriptors() {
        if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                && system.getMaxFileDescriptorCount() < LEAST_DESCRIPTORS) {
            throw new UnmetNeedException("a node needs at least %d file descriptors, and this one may open %d. %s"
                    .formatted(LEAST_DESCRIPTORS, system.getMaxFileDescriptorCount(), MORE_DESCRIPTORS));
        }
    }

    /** How many are enough depends on the clients, so this is asked again and again. */
    static void checkSpareDescriptors() throws IOException {
        if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system) {
            long most = system.getMaxFileDescriptorCount();
            long open;
            try {
                open = system.getOpenFileDescriptorCount();
            } catch (InternalError noneToCountThemWith) {
                open = most;
            }
            if (open > most - most / 10) {
                throw new IOException(
                        "%d of %d file descriptors are in use. %s".formatted(open, most, MORE_DESCRIPTORS));
            }
        }
    }

    /**
     * The library is unpacked into the temporary folder or, where that may not hold programs, into the node's. Row files
     * and uploads need it whatever the settings.
     */
    static void proveZstd(Path nodeFolder) {
        try {
            Native.load();
        } catch (LinkageError inTemporaryFolder) {
            System.setProperty("ZstdTempFolder", nodeFolder.toString());
            System.setProperty("org.xerial.snappy.tempdir", nodeFolder.toString());
            try {
                Native.load();
            } catch (LinkageError e) {
                throw new UnmetNeedException("zstd's native library can't be loaded from the temporary folder or from "
                        + nodeFolder
                        + " ("
                        + String.valueOf(e.getMessage()).lines().findFirst().orElse("")
                        + "). Make one of them writable, and mount it without noexec.");
            }
        }
    }
}
