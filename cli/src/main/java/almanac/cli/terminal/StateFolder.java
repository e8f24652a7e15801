package almanac.cli.terminal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.UUID;
import java.util.stream.Stream;

/** One kind of thing that commands remember between runs, a file each, under {@code XDG_STATE_HOME}. */
public record StateFolder(Path folder, Duration lifetime) {
    public static StateFolder of(String kind, Duration lifetime) {
        String state = System.getenv().getOrDefault("XDG_STATE_HOME", "");
        Path home = state.isEmpty() ? Path.of(System.getProperty("user.home"), ".local", "state") : Path.of(state);
        return new StateFolder(home.resolve("almanac", kind), lifetime);
    }

    public static StateFolder lasting(String kind) {
        return of(kind, ChronoUnit.MILLENNIA.getDuration());
    }

    /** Any text can be a subject. */
    public Path fileFor(String subject) {
        return folder.resolve(UUID.nameUUIDFromBytes(subject.getBytes(UTF_8)).toString());
    }

    /** Makes the folder, and deletes what has outlived its time. */
    public Path prepare() throws IOException {
        long oldestMillis = Instant.now().minus(lifetime).toEpochMilli();
        try (Stream<Path> files = Files.list(Files.createDirectories(folder))) {
            files.map(Path::toFile)
                    .filter(file -> file.lastModified() < oldestMillis)
                    .forEach(File::delete);
        }
        return folder;
    }
}
