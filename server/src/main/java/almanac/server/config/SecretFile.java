package almanac.server.config;

import almanac.server.disk.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/**
 * A file with a secret. While it is rotated, a second file lists the old and the new one, and nodes accept both. Each step
 * of a rotation writes one file, and is safe to repeat.
 */
public record SecretFile(Path path) {
    private static final int BYTES = 24;

    /** The one that is sent. */
    public String current() {
        String secret = read(path).strip();
        if (secret.isEmpty()) {
            throw new IllegalArgumentException(path + " is empty. Copy it from the cluster's folder");
        }
        return secret;
    }

    /** All that are accepted, the current one first. */
    public List<String> accepted() {
        return Stream.concat(Stream.of(current()), inRotation().stream())
                .distinct()
                .toList();
    }

    /** For a machine that joins. */
    public void set(String secret) throws IOException {
        write(path, secret);
    }

    public Path rotationPath() {
        return path.resolveSibling(path.getFileName() + ".rotating");
    }

    /** Has a new secret accepted, unless a rotation has begun. */
    public void offerNew() throws IOException {
        if (!isRotating()) {
            write(rotationPath(), current() + "\n" + random());
        }
    }

    public boolean isRotating() {
        return !inRotation().isEmpty();
    }

    /** During a rotation. */
    public boolean usesNew() {
        return current().equals(inRotation().getLast());
    }

    public void useNew() throws IOException {
        write(path, inRotation().getLast());
    }

    /** The file is emptied, since a copy of the folder would not carry a deletion to other machines. */
    public void retireOld() throws IOException {
        write(rotationPath(), "");
    }

    void createUnlessThere() throws IOException {
        if (Files.notExists(path)) {
            renew(random());
        }
    }

    /** For a cluster that is stopped. */
    public void renew(String secret) throws IOException {
        set(secret);
        if (Files.exists(rotationPath())) {
            retireOld();
        }
    }

    private List<String> inRotation() {
        return Files.exists(rotationPath())
                ? read(rotationPath())
                        .lines()
                        .map(String::strip)
                        .filter(line -> !line.isEmpty())
                        .toList()
                : List.of();
    }

    public static String random() {
        byte[] secret = new byte[BYTES];
        new SecureRandom().nextBytes(secret);
        return HexFormat.of().formatHex(secret);
    }

    private static String read(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void write(Path file, String text) throws IOException {
        Disk.replace(file, text + "\n", "rw-------");
    }
}
