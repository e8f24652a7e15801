package almanac.checker.workload;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The folder of a {@link LocalClient}, seen as files whose format is unknown. */
final class LocalFolder {
    private static final int PAGE_BYTES = 4096;

    private final Path folder;
    private Map<Path, byte[]> earlier = Map.of();

    LocalFolder() {
        try {
            folder = Files.createTempDirectory("almanac-check-local");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    String path() {
        return folder.toString();
    }

    /** @param text in ASCII */
    boolean holds(String text) {
        return read().values().stream().anyMatch(bytes -> new String(bytes, ISO_8859_1).contains(text));
    }

    /** While no process has it. Half the time, some files are left as they were at the last call, cut, or with a page of that time. */
    void noteOrLosePower(RandomGenerator random) {
        Map<Path, byte[]> now = read();
        if (random.nextBoolean()) {
            now.forEach((file, bytes) -> {
                try {
                    Files.write(file, unsynced(bytes, earlier.getOrDefault(file, new byte[0]), random));
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        }
        earlier = now;
    }

    void empty() {
        read().keySet().forEach(file -> file.toFile().delete());
        earlier = Map.of();
    }

    void delete() {
        empty();
        folder.toFile().delete();
    }

    private static byte[] unsynced(byte[] written, byte[] before, RandomGenerator random) {
        int at = random.nextInt(written.length + 1);
        return switch (random.nextInt(8)) {
            case 0, 1 -> before;
            case 2 -> Arrays.copyOf(written, at);
            case 3 -> {
                int page = at / PAGE_BYTES * PAGE_BYTES;
                byte[] mixed = written.clone();
                byte[] old = Arrays.copyOf(before, written.length);
                System.arraycopy(old, page, mixed, page, Math.min(PAGE_BYTES, written.length - page));
                yield mixed;
            }
            default -> written;
        };
    }

    private Map<Path, byte[]> read() {
        Map<Path, byte[]> contents = new TreeMap<>();
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.toList()) {
                try {
                    contents.put(file, Files.readAllBytes(file));
                } catch (NoSuchFileException _) {
                    // It was renamed or deleted meanwhile.
                }
            }
        } catch (NoSuchFileException _) {
            // The run has ended.
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return contents;
    }
}
