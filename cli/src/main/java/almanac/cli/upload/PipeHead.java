package almanac.cli.upload;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CheckedInputStream;

/**
 * The first bytes of a pipe. Nothing else tells the rerun of a pipe that was cut off from another program's. Where it ended
 * tells nothing, since its writer may have been killed with it.
 */
record PipeHead(long bytes, long fingerprint) {
    interface Listener {
        void grew(PipeHead head) throws IOException;
    }

    /** Sums a pipe, and tells of its head at its end and whenever that has grown by a third. */
    static final class Tap extends CheckedInputStream {
        private Listener listener = _ -> {};
        private long toldBytes;
        private long bytes;

        Tap(InputStream pipe) {
            super(pipe, new Fingerprints.Running());
        }

        void tell(Listener next) {
            listener = next;
        }

        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
            int read = super.read(buffer, offset, length);
            bytes += Math.max(0, read);
            if (bytes - toldBytes > (read < 0 ? 0 : toldBytes / 3)) {
                toldBytes = bytes;
                listener.grew(new PipeHead(bytes, getChecksum().getValue()));
            }
            return read;
        }
    }

    boolean isOf(Path spooled) throws IOException {
        try (FileChannel file = FileChannel.open(spooled)) {
            return file.size() >= bytes && Fingerprints.ofRange(file, 0, bytes) == fingerprint;
        }
    }
}
