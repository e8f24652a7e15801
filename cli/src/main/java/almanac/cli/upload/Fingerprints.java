package almanac.cli.upload;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/** What tells a later run whether it has the same bytes, or is the same program. None of this leaves the machine. */
final class Fingerprints {
    /** A file is hashed in ranges of this size, side by side. One takes a few milliseconds. */
    static final long RANGE_BYTES = 32 << 20;

    private static final int READ_BYTES = 256 << 10;

    /** Two CRCs of different polynomials. The processor sums them at once, while a hash in Java would first have to be compiled. */
    static final class Running implements Checksum {
        private final Checksum high = new CRC32C();
        private final Checksum low = new CRC32();

        @Override
        public void update(int value) {
            high.update(value);
            low.update(value);
        }

        @Override
        public void update(byte[] bytes, int offset, int length) {
            high.update(bytes, offset, length);
            low.update(bytes, offset, length);
        }

        @Override
        public void update(ByteBuffer bytes) {
            high.update(bytes.duplicate());
            low.update(bytes);
        }

        @Override
        public long getValue() {
            return high.getValue() << Integer.SIZE | low.getValue();
        }

        @Override
        public void reset() {
            high.reset();
            low.reset();
        }
    }

    private Fingerprints() {}

    static long ofFile(Path path) {
        try (FileChannel file = FileChannel.open(path)) {
            return ofAll(LongStream.range(0, Math.ceilDiv(file.size(), RANGE_BYTES))
                    .parallel()
                    .map(range -> ofRange(file, range * RANGE_BYTES, RANGE_BYTES)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Their order counts. */
    static long ofAll(LongStream fingerprints) {
        Running all = new Running();
        fingerprints.forEachOrdered(
                each -> all.update(ByteBuffer.allocate(Long.BYTES).putLong(0, each)));
        return all.getValue();
    }

    /** Images and packages may give all builds the same path and times. The jars' manifests name the libraries' versions. */
    static String ofBuild() throws IOException {
        File program = new File(System.getProperty("java.class.path")).getAbsoluteFile();
        File[] jars = program.getParentFile().listFiles((_, name) -> name.matches("almanac-.*\\.jar"));
        CRC32C content = new CRC32C();
        for (File jar : new TreeSet<>(jars == null ? List.of() : List.of(jars))) {
            content.update(Files.readAllBytes(jar.toPath()));
        }
        return List.of(program, program.lastModified(), content.getValue(), Runtime.version())
                .toString();
    }

    private static long ofRange(FileChannel file, long from, long bytes) {
        Running hash = new Running();
        try (Arena arena = Arena.ofConfined()) {
            ByteBuffer piece = arena.allocate(READ_BYTES).asByteBuffer();
            for (long done = 0; done < bytes; done += piece.position()) {
                if (file.read(piece.clear().limit((int) Math.min(READ_BYTES, bytes - done)), from + done) < 0) {
                    break;
                }
                hash.update(piece.flip());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return hash.getValue();
    }
}
