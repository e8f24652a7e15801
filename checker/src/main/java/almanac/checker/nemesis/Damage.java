package almanac.checker.nemesis;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.Objects;
import java.util.Random;

/** Damages files as a bad disk would: in place, leaving their size and time alone. */
final class Damage {
    private static final int PAGE_BYTES = 4096;

    /** All but the first come in enough places that the workload's reads would show them. */
    private enum Form {
        ONE_BIT(Long.MAX_VALUE),
        MANY_BITS(512),
        ZEROED_PAGES(8 * PAGE_BYTES),
        /** A page that is whole, but from elsewhere in the file. */
        MISPLACED_PAGES(8 * PAGE_BYTES);

        final long bytesPerHit;

        Form(long bytesPerHit) {
            this.bytesPerHit = bytesPerHit;
        }
    }

    private Damage() {}

    /** Damages two thirds of the files in a folder and below. They may be in use, and may come and go. */
    static void inflict(Path folder, Random random) throws IOException {
        String[] names = Objects.requireNonNullElse(folder.toFile().list(), new String[0]);
        Arrays.sort(names);
        for (String name : names) {
            Path path = folder.resolve(name);
            if (Files.isDirectory(path)) {
                inflict(path, random);
            } else if (random.nextInt(3) > 0) {
                try {
                    inflict(path, Form.values()[random.nextInt(Form.values().length)], random);
                } catch (NoSuchFileException _) {
                    // Its node has deleted it.
                }
            }
        }
    }

    private static void inflict(Path path, Form form, Random random) throws IOException {
        FileTime time = Files.getLastModifiedTime(path);
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            long size = file.size();
            for (long hit = 0; size > 0 && hit <= size / form.bytesPerHit; hit++) {
                long position = random.nextLong(size);
                ByteBuffer bytes;
                if (form == Form.ONE_BIT || form == Form.MANY_BITS) {
                    bytes = ByteBuffer.allocate(1);
                    file.read(bytes, position);
                    bytes.put(0, (byte) (bytes.get(0) ^ 1 << random.nextInt(8)));
                } else {
                    position -= position % PAGE_BYTES;
                    bytes = ByteBuffer.allocate((int) Math.min(PAGE_BYTES, size - position));
                    if (form == Form.MISPLACED_PAGES) {
                        file.read(bytes, random.nextLong(size) / PAGE_BYTES * PAGE_BYTES);
                    }
                }
                file.write(bytes.clear(), position);
                // After each write, since a node that looks at the time in between would be warned.
                Files.setLastModifiedTime(path, time);
            }
        }
    }
}
