package almanac.server.store;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.storage.ObjectNames;
import almanac.format.bytes.Address;
import almanac.format.bytes.CorruptFileException;
import almanac.server.disk.Disk;
import almanac.server.disk.PageCache;
import almanac.server.disk.Seal;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A folder with a file for each large object, called {@code name.with.dots_number}. No path is used twice, so a
 * reader, a delete and a new put of one name never meet in a file.
 */
final class LargeObjectFiles {
    private static final Pattern FILE = Pattern.compile("([a-z0-9][a-z0-9.-]{0,127})_([0-9a-f]{16})");
    private static final String DRAFT = "_draft";

    private final Path folder;
    private final AtomicLong numbers = new AtomicLong();
    private final BulkSyncs bulkSyncs;
    private final CachedFiles cached = new CachedFiles();

    LargeObjectFiles(Path folder, BulkSyncs bulkSyncs) {
        this.folder = folder;
        this.bulkSyncs = bulkSyncs;
    }

    /** The objects from earlier runs. One whose header is unreadable stays known, and each read tries that again. */
    List<Stored.InFile> recover() throws IOException {
        List<Stored.InFile> found = new ArrayList<>();
        for (Path path : Disk.durableFiles(folder)) {
            Matcher file = FILE.matcher(path.getFileName().toString());
            if (file.matches()) {
                numbers.accumulateAndGet(HexFormat.fromHexDigitsToLong(file.group(2)), Math::max);
                found.add(new Stored.InFile(sealOf(file.group(1).replace('.', '/'), path), path));
            } else if (path.toString().endsWith(DRAFT)) {
                Files.delete(path);
            }
        }
        return found;
    }

    /** Blocks until the object is durable. Bulk data goes to the disk slice by slice. */
    Stored.InFile write(SealedReader reader, Lane lane) throws IOException {
        Seal seal = reader.seal();
        String file = "%s_%016x".formatted(seal.name().replace('/', '.'), numbers.incrementAndGet());
        Path draft = folder.resolve(file + DRAFT);
        boolean isOfUpload = seal.name().startsWith(ObjectNames.prefix(Address.Kind.BASE));
        if (isOfUpload) {
            cached.makeWay(seal.length(), System.nanoTime()).forEach(LargeObjectFiles::forget);
        }
        try (FileChannel channel = FileChannel.open(draft, CREATE_NEW, WRITE)) {
            Disk.write(channel, 0, reader.prefix());
            long[] synced = {0};
            reader.readContent((position, piece) -> {
                if (lane == Lane.BULK && position - synced[0] >= bulkSyncs.sliceBytes()) {
                    bulkSyncs.writeBack(draft, position - synced[0]);
                    synced[0] = position;
                }
                Disk.write(channel, seal.prefixBytes() + position, piece);
            });
            sync(channel, lane, seal.length() - synced[0]);
            Path path = Files.move(draft, folder.resolve(file), StandardCopyOption.ATOMIC_MOVE);
            Disk.sync(folder);
            if (isOfUpload) {
                cached.add(path, seal.length(), System.nanoTime());
            }
            return new Stored.InFile(seal, path);
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    private static void forget(Path file) {
        try {
            PageCache.forget(file, 0);
        } catch (IOException _) {
            // It has been deleted.
        }
    }

    private void sync(FileChannel channel, Lane lane, long bytes) throws IOException {
        if (lane == Lane.BULK) {
            bulkSyncs.sync(channel, bytes);
        } else {
            channel.force(false);
        }
    }

    private static Seal sealOf(String name, Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            return Seal.read(name, header -> header.put(Disk.readOrCorrupt(channel, 0, Seal.HEADER_BYTES)));
        } catch (CorruptFileException e) {
            return Seal.unreadable(name, Files.size(path));
        }
    }
}
