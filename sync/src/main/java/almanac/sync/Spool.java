package almanac.sync;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Holds files on their way, in a folder that others may share. A file is uploaded only once all of it is here. */
public final class Spool {
    private static final String PREFIX = "almanac-sync-";
    private static final Pattern NAME = Pattern.compile(PREFIX + "(\\d{1,18})-.*");

    private final Path parent;

    /** Also deletes what killed processes have left there. */
    public Spool(Path parent) throws IOException {
        this.parent = parent;
        try (Stream<Path> all = Files.list(parent)) {
            all.filter(Spool::isLeftOver).forEach(file -> file.toFile().delete());
        }
    }

    /** Those of one pass. Thread-safe. */
    final class Batch implements AutoCloseable {
        private final Queue<Path> made = new ConcurrentLinkedQueue<>();

        Path create() throws IOException {
            Path file = Files.createTempFile(
                    parent, PREFIX + ProcessHandle.current().pid() + "-", "");
            made.add(file);
            return file;
        }

        @Override
        public void close() throws IOException {
            for (Path file : made) {
                Files.deleteIfExists(file);
            }
        }
    }

    private static boolean isLeftOver(Path file) {
        Matcher name = NAME.matcher(String.valueOf(file.getFileName()));
        return name.matches()
                && ProcessHandle.of(Long.parseLong(name.group(1)))
                        .filter(owner -> !owner.equals(ProcessHandle.current()))
                        .isEmpty();
    }
}
