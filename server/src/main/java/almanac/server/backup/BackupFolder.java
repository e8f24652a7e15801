package almanac.server.backup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import almanac.engine.storage.ObjectNames;
import almanac.format.bytes.Address;
import almanac.format.bytes.CorruptFileException;
import almanac.format.keyed.FileRef;
import almanac.server.disk.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A folder of backups, which share their large files. A file gets its name only once it is whole and synced, and a
 * backup's own file comes last.
 *
 * <pre>
 * 20270105T120000.000Z.backup   a {@link BackupFile}
 * objects/                      data files and large runs
 * recovered-at-VERSION          an empty note of each recovery from this folder
 * </pre>
 */
record BackupFolder(Path path) {
    /** The cure for a backup that can't be read. */
    static final String SET_ASIDE = "Move it away, with a copy of objects/, where --keep would delete its files";

    private static final String BACKUP = ".backup";
    private static final String DRAFT = ".partial";
    private static final String RECOVERED = "recovered-at-";
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'").withZone(ZoneOffset.UTC);

    static BackupException damaged(Path file) {
        return new BackupException(file + " is missing or damaged. Use another copy of it, or another backup");
    }

    /** Makes the folder, keeps other backups out of it until closed, and removes what an interrupted one left. */
    Closeable lock() throws IOException {
        Disk.createPrivateFolder(path);
        Disk.createPrivateFolder(objects());
        FileChannel lock = FileChannel.open(path.resolve("lock"), CREATE, WRITE);
        if (lock.tryLock() == null) {
            lock.close();
            throw new BackupException("another backup is being written to " + path + "; wait for it");
        }
        for (Path draft : list(objects(), "", DRAFT)) {
            Files.delete(draft);
        }
        return lock;
    }

    /** The complete ones. {@link Shelf} orders them. */
    List<Path> backups() throws IOException {
        return list(path, "", BACKUP);
    }

    /** A name that no backup has, even if the clock has been here before. */
    Path backupAt(long wallMillis) {
        return LongStream.iterate(wallMillis, millis -> millis + 1)
                .mapToObj(millis -> path.resolve(TIME.format(Instant.ofEpochMilli(millis)) + BACKUP))
                .filter(name -> !Files.exists(name))
                .findFirst()
                .orElseThrow();
    }

    /** The checksum is part of the name, so that two clusters' objects of one name can't be mixed up. */
    Path objectOf(FileRef file) {
        String name = ObjectNames.of((Address.Stored) file.address()).replace('/', '-');
        return objects().resolve(name + "-" + HexFormat.of().toHexDigits(file.checksum()));
    }

    /** An empty file that only its owner can read. */
    Path draft() throws IOException {
        return Files.createTempFile(objects(), "", DRAFT);
    }

    void publish(Path draft, Path name) throws IOException {
        Disk.sync(draft);
        Files.move(draft, name, StandardCopyOption.ATOMIC_MOVE);
    }

    /** Publishes a backup's own file, once it has been read back and the names of its objects are safe. */
    void complete(Path draft, Path name) throws IOException {
        try {
            objectsOf(draft);
        } catch (RuntimeException e) {
            throw new BackupException("the new backup can't be read back, so none was made. " + e.getMessage());
        }
        Disk.sync(objects());
        publish(draft, name);
        Disk.sync(path);
    }

    /** Reads the whole file. */
    static boolean isIntact(Path copy, FileRef file) throws IOException {
        try (FileChannel channel = FileChannel.open(copy, READ);
                Arena arena = Arena.ofConfined()) {
            file.verifyMapped(channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena));
            return true;
        } catch (NoSuchFileException | CorruptFileException e) {
            return false;
        }
    }

    /** Deletes these backups, and the objects that no other needs. If any other can't be read, it deletes nothing. */
    void delete(List<Path> superseded) throws IOException {
        Set<Path> needed = new HashSet<>();
        for (Path backup : backups()) {
            if (!superseded.contains(backup)) {
                try {
                    needed.addAll(objectsOf(backup));
                } catch (IOException | RuntimeException e) {
                    throw new BackupException("the new backup is complete, but --keep deleted nothing, since it can't"
                            + " tell which files " + backup + " needs. " + SET_ASIDE + ". " + e.getMessage());
                }
            }
        }
        for (Path backup : superseded) {
            Files.delete(backup);
        }
        Disk.sync(path);
        for (Path object : list(objects(), "", "")) {
            if (!needed.contains(object)) {
                Files.delete(object);
            }
        }
    }

    /** The highest version that a recovery from this folder is known to have jumped to, or 0. */
    long lastRecovery() throws IOException {
        return list(path, RECOVERED, "").stream()
                .map(note -> note.getFileName().toString().substring(RECOVERED.length()))
                .filter(version -> version.matches("[0-9]{1,16}"))
                .mapToLong(Long::parseLong)
                .max()
                .orElse(0);
    }

    /** A backup on a read-only disk can be recovered too, and then only the clock keeps two recoveries apart. */
    void noteRecovery(long version) throws IOException {
        if (Files.isWritable(path)) {
            Files.createFile(path.resolve(RECOVERED + version));
            Disk.sync(path);
        }
    }

    /** Reads all of a backup's own file. */
    private List<Path> objectsOf(Path backup) throws IOException {
        try (BackupFile.Reader reader = new BackupFile.Reader(backup)) {
            return reader.tables()
                    .flatMap(table -> table.objects().stream())
                    .map(this::objectOf)
                    .toList();
        }
    }

    private Path objects() {
        return path.resolve("objects");
    }

    private static List<Path> list(Path folder, String start, String end) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.getFileName().toString().startsWith(start)
                            && file.getFileName().toString().endsWith(end))
                    .sorted()
                    .toList();
        }
    }
}
