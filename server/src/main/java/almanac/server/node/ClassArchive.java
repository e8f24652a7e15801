package almanac.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.core.Sha256;
import almanac.server.copy.FreeMemory;
import almanac.server.disk.ProofFolder;
import almanac.server.disk.Threads;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's classes, parsed and verified, in a file that its next JVM maps. That nearly halves the processor time of a start.
 * An archive fits only one JVM and one build, so each node makes its own: a process without one lists the classes that it
 * loads, and after a while has another JVM archive them. See journal/start-up.md.
 */
public final class ClassArchive {

    private static final String DESTINATION = "almanac.classes";
    private static final String GROWING_LIST = "almanac.classes.list";
    private static final String LIST = "loaded";

    /** An archive takes about 70 MB, which a disk that is nearly full needs for more. */
    private static final long LEAST_FREE_BYTES = 2L << 30;

    /** Twice what the other JVM takes. It takes that at once, and in a full cgroup the kernel would kill the node for it. */
    private static final long LEAST_FREE_MEMORY_BYTES = 1L << 30;

    private ClassArchive() {}

    /** What a JVM with these other options needs to use the node's archive, or else to make one. */
    public static List<String> options(Path nodeFolder, String classPath, List<String> others) {
        Path folder = nodeFolder.toAbsolutePath().resolve("classes");
        List<File> jars =
                Stream.of(classPath.split(File.pathSeparator)).map(File::new).toList();
        // The JVM archives no folder of classes, and reads these characters in a path as a list or a pattern.
        if (!jars.stream().allMatch(File::isFile) || folder.toString().matches(".*[:%].*")) {
            return List.of();
        }
        String fit = fingerprint(jars, others);
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.toList()) {
                // The JVM would crash on a damaged one, at every start.
                String name = file.getFileName().toString();
                if (name.startsWith(fit) && name.equals(fit + checksum(file))) {
                    return List.of("-XX:SharedArchiveFile=" + file);
                }
            }
        } catch (IOException _) {
            // There is none yet, or it can't be read.
        }
        try {
            // Whichever thread loads a class writes to the list, so on a disk that hangs it would stop the node.
            Path list = ProofFolder.fileBeside(nodeFolder, ".classes");
            return List.of(
                    "-XX:DumpLoadedClassList=" + list,
                    "-D" + GROWING_LIST + "=" + list,
                    "-D" + DESTINATION + "=" + folder.resolve(fit));
        } catch (IOException _) {
            return List.of();
        }
    }

    /** The list of classes that this JVM writes, if it does. It is unlinked, so that it goes with the process. */
    static @Nullable InputStream takeList() {
        String list = System.getProperty(GROWING_LIST);
        try {
            return list == null ? null : Files.newInputStream(Path.of(list), StandardOpenOption.DELETE_ON_CLOSE);
        } catch (IOException _) {
            return null;
        }
    }

    /** If this process lists its classes, archives them after that long, or up to twice as long so that nodes take turns. */
    static void makeAfter(Duration delay, @Nullable InputStream classes) {
        String destination = System.getProperty(DESTINATION);
        if (destination == null || classes == null || delay.isZero()) {
            return;
        }
        Logger log = LoggerFactory.getLogger(ClassArchive.class);
        Threads.yielding("class-archive")
                .newThread(() -> {
                    try {
                        Thread.sleep(
                                delay.plusMillis(ThreadLocalRandom.current().nextLong(delay.toMillis())));
                        make(Path.of(destination), classes, new FreeMemory(Path.of("/")));
                    } catch (IOException | InterruptedException | RuntimeException e) {
                        log.info("This node's next start will have no archive of its classes: {}", e.toString());
                    }
                })
                .start();
    }

    static void make(Path destination, InputStream classes, FreeMemory memory)
            throws IOException, InterruptedException {
        Path folder = Files.createDirectories(destination.resolveSibling(""));
        empty(folder);
        if (folder.toFile().getUsableSpace() < LEAST_FREE_BYTES) {
            throw new IOException("the disk is nearly full");
        }
        if (memory.read().bytes() < LEAST_FREE_MEMORY_BYTES) {
            throw new IOException("too little memory is free");
        }
        // The JVM may be in the middle of a line.
        String listed = new String(classes.readAllBytes(), UTF_8);
        Path list = Files.writeString(folder.resolve(LIST), listed.substring(0, listed.lastIndexOf('\n') + 1));
        Path draft = folder.resolve("draft");
        List<String> command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        command.addAll(layoutOptions(ManagementFactory.getRuntimeMXBean().getInputArguments()));
        command.addAll(List.of("-Xshare:dump", "-XX:SharedClassListFile=" + list, "-XX:SharedArchiveFile=" + draft));
        command.addAll(List.of("-cp", System.getProperty("java.class.path")));
        Path output = folder.resolve("output");
        ProcessBuilder dump =
                new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(output.toFile());
        // They are among this JVM's arguments, and may name agents or ports.
        dump.environment().keySet().removeAll(List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS"));
        if (dump.start().waitFor() != 0) {
            throw new IOException("Java could not make it; see " + output);
        }
        publish(draft, destination);
        Files.delete(list);
        Files.delete(output);
    }

    static Path publish(Path draft, Path destination) throws IOException {
        return Files.move(draft, Path.of(destination + checksum(draft)), StandardCopyOption.ATOMIC_MOVE);
    }

    private static void empty(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.toList()) {
                Files.delete(file);
            }
        }
    }

    /** Those that decide how objects are laid out, in which an archive and its user must agree. */
    private static List<String> layoutOptions(List<String> options) {
        return options.stream()
                .filter(option ->
                        option.matches("-Xmx.*|--(enable-native-access|add-exports).*|-XX:[+-]Use(\\w+GC|Comp\\w+)"))
                .toList();
    }

    private static String fingerprint(List<File> jars, List<String> options) {
        List<String> parts = new ArrayList<>(layoutOptions(options));
        parts.addAll(List.of(System.getProperty("java.home"), System.getProperty("java.vm.version")));
        jars.forEach(jar -> parts.add(jar + " " + jar.length() + " " + jar.lastModified()));
        return HexFormat.of().formatHex(Sha256.of(String.join("\n", parts)), 0, 8);
    }

    private static String checksum(Path file) throws IOException {
        CRC32C crc = new CRC32C();
        try (InputStream in = new CheckedInputStream(Files.newInputStream(file), crc)) {
            in.transferTo(OutputStream.nullOutputStream());
        }
        return "-" + Long.toHexString(crc.getValue()) + ".jsa";
    }
}
