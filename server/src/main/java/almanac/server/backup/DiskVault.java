package almanac.server.backup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import almanac.format.bytes.CorruptFileException;
import almanac.format.keyed.FileRef;
import almanac.server.disk.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** A local or mounted folder. */
record DiskVault(Path path) implements Vault {
    static final String DRAFT = ".partial";
    private static final List<String> FOLDERS = List.of(BackupFolder.OBJECTS, Link.STEPS, "");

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

    @Override
    public String locate(String name) {
        return path.resolve(name).toString();
    }

    /** It also makes the folder, and removes what an interrupted backup left. */
    @Override
    public Closeable lock() throws IOException {
        for (String folder : FOLDERS.reversed()) {
            Disk.createPrivateFolder(path.resolve(folder));
        }
        FileChannel lock = FileChannel.open(path.resolve("lock"), CREATE, WRITE);
        if (lock.tryLock() == null) {
            lock.close();
            throw BackupFolder.busy(locate(""));
        }
        delete(list(BackupFolder.OBJECTS).stream()
                .filter(name -> name.endsWith(DRAFT))
                .toList());
        return lock;
    }

    @Override
    public void requireLock() {
        // The kernel keeps it for as long as this process lives.
    }

    @Override
    public List<String> list(String folder) throws IOException {
        if (!folder.isEmpty() && Files.notExists(path.resolve(folder))) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(path.resolve(folder))) {
            return files.map(file -> folder + file.getFileName()).sorted().toList();
        }
    }

    @Override
    public InputStream read(String name) throws IOException {
        return Files.newInputStream(path.resolve(name));
    }

    @Override
    public boolean has(String name, FileRef file) throws IOException {
        return isIntact(path.resolve(name), file);
    }

    @Override
    public Path draft() throws IOException {
        return Files.createTempFile(path.resolve(BackupFolder.OBJECTS), "", DRAFT);
    }

    @Override
    public void publish(Path draft, String name) throws IOException {
        Disk.sync(draft);
        Files.move(draft, path.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void delete(List<String> names) throws IOException {
        for (String name : names) {
            Files.deleteIfExists(path.resolve(name));
        }
    }

    @Override
    public void sync() throws IOException {
        for (String folder : FOLDERS) {
            Disk.sync(path.resolve(folder));
        }
    }

    @Override
    public void note(String name) throws IOException {
        if (Files.isWritable(path)) {
            Files.write(path.resolve(name), new byte[0]);
            Disk.sync(path);
        }
    }

    @Override
    public void close() {}
}
