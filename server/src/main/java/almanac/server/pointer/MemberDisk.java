package almanac.server.pointer;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import almanac.format.bytes.CorruptFileException;
import almanac.server.disk.Disk;
import almanac.server.identity.ForceMark;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.SizeInBytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A member's folder. Each run of Ratis gets a fresh subfolder {@code run-N} with a snapshot and the log after it; the
 * highest one that has a snapshot counts. Ratis never reopens a log, since after a failed sync it may look whole and not be.
 * What a new run needs of it is written anew.
 */
final class MemberDisk {
    private static final Logger LOG = LoggerFactory.getLogger(MemberDisk.class);
    private static final String RUN = "run-";
    private static final String SNAPSHOT = "snapshot";
    private static final int WRITE_BYTES = 1 << 20;

    private final Path folder;
    private final ForceMark forceMark;
    private boolean forceHasEnded;

    MemberDisk(Path folder) {
        this.folder = folder;
        this.forceMark = new ForceMark(folder);
    }

    /** Replaces all that the disk holds, atomically, and returns the new run's folder. */
    Path install(Image image) throws IOException {
        return install(image, List.of());
    }

    /** The same, with entries that follow the image and may not be committed. */
    Path install(Image image, List<LogEntryProto> entries) throws IOException {
        Files.createDirectories(folder);
        Optional<Path> current = currentRun();
        deleteRunsExcept(current);
        Path run = folder.resolve(RUN + (current.map(MemberDisk::number).orElse(0L) + 1));
        Files.createDirectory(run, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        if (!entries.isEmpty()) {
            writeSegment(run, entries);
        }
        writeSnapshot(run, image);
        syncFolders(folder, 3);
        deleteRunsExcept(Optional.of(run));
        endForce();
        return run;
    }

    private static void writeSegment(Path run, List<LogEntryProto> entries) throws IOException {
        Path file = run.resolve(
                "log_" + entries.getFirst().getIndex() + "-" + entries.getLast().getIndex());
        ByteBuffer buffer = ByteBuffer.allocate(RaftSettings.APPEND_BYTES + 8);
        try (var out = new SegmentedRaftLogOutputStream(file.toFile(), false, Long.MAX_VALUE, 1, buffer)) {
            for (LogEntryProto entry : entries) {
                out.write(entry);
            }
        }
        Disk.sync(file);
        syncFolders(run, 1);
    }

    /** Moves the entries that were installed with the image to where Ratis, which has just made that folder, looks. */
    static void handEntriesToRatis(Path run, Path logFolder) throws IOException {
        for (LogSegmentPath segment : segments(run)) {
            Files.move(
                    segment.getPath(),
                    logFolder.resolve(segment.getPath().getFileName()),
                    StandardCopyOption.ATOMIC_MOVE);
        }
    }

    /** The log's entries after those that were applied. Fails unless the disk still bears the promises out. */
    List<LogEntryProto> entriesAfter(Promises promises) throws IOException {
        Position applied = promises.applied().image().position();
        List<LogEntryProto> entries = new ArrayList<>();
        Path run = currentRun().orElseThrow(() -> new IOException(folder + " is empty"));
        for (LogSegmentPath segment : segmentsFrom(run, applied.index())) {
            read(segment, entry -> {
                if (entry.getIndex() == applied.index() && entry.getTerm() != applied.term()) {
                    throw new CorruptFileException("the log has another entry " + applied.index());
                }
                if (entry.getIndex() == applied.index() + entries.size() + 1) {
                    entries.add(entry);
                }
            });
        }
        if (applied.index() + entries.size() < promises.syncedIndex()) {
            throw new IOException("the log lacks entry " + (applied.index() + entries.size() + 1));
        }
        return entries;
    }

    /** Returns the snapshot's size in bytes. */
    static long writeSnapshot(Path run, Image image) throws IOException {
        long size;
        Path draft = run.resolve(SNAPSHOT + ".new");
        try (FileChannel file = FileChannel.open(draft, CREATE, WRITE, TRUNCATE_EXISTING)) {
            OutputStream out = Channels.newOutputStream(file);
            // Synced piece by piece, so that the log's syncs never queue behind the whole file.
            // Nor is it ever whole in the heap, where so large an array could stall a leader.
            image.write(WRITE_BYTES, (bytes, length) -> {
                out.write(bytes, 0, length);
                file.force(false);
            });
            size = file.size();
        } catch (IOException e) {
            Files.deleteIfExists(draft);
            throw e;
        }
        Files.move(draft, run.resolve(SNAPSHOT), StandardCopyOption.ATOMIC_MOVE);
        syncFolders(run, 1);
        return size;
    }

    /** The snapshot with the whole log applied, committed or not. Empty if there is none, or it is corrupt. */
    Optional<Image> load() throws IOException {
        Optional<Path> run = currentRun();
        if (run.isEmpty()) {
            return Optional.empty();
        }
        try {
            Image snapshot = Image.read(Disk.readOrCorrupt(run.get().resolve(SNAPSHOT)));
            PointerMap map = PointerMap.forReplay(snapshot);
            List<Voters> voters = new ArrayList<>(List.of(snapshot.voters()));
            for (LogSegmentPath segment :
                    segmentsFrom(run.get(), snapshot.position().index())) {
                read(segment, entry -> {
                    replay(entry, map);
                    if (entry.hasConfigurationEntry()
                            && entry.getIndex() > snapshot.position().index()) {
                        voters.add(Voters.of(entry.getConfigurationEntry()));
                    }
                });
            }
            return Optional.of(map.image().among(voters.getLast()));
        } catch (CorruptFileException e) {
            LOG.warn("{} counts as empty: {}", folder, e.getMessage());
            return Optional.empty();
        }
    }

    /** Without the log. Empty if there is none, or it is corrupt. */
    Optional<Image> snapshot() throws IOException {
        Path run = currentRun().orElse(null);
        try {
            return run == null ? Optional.empty() : Optional.of(Image.read(Disk.readOrCorrupt(run.resolve(SNAPSHOT))));
        } catch (CorruptFileException e) {
            return Optional.empty();
        }
    }

    boolean isEmpty() throws IOException {
        return runs().isEmpty();
    }

    void markForced() throws IOException {
        forceMark.set(Instant.now());
        forceHasEnded = false;
    }

    boolean isForced() {
        return !forceHasEnded && forceMark.holds();
    }

    /** It holds for this process even if the mark can't be deleted. */
    void endForce() throws IOException {
        forceHasEnded = true;
        forceMark.remove();
    }

    /** By names alone: a walk would fail on the files that Ratis renames in a folder that is in use. */
    static Optional<Path> openSegment(Path logFolder) throws IOException {
        try (Stream<Path> files = Files.list(logFolder)) {
            return files.filter(MemberDisk::isOpen).findAny();
        }
    }

    private static List<LogSegmentPath> segments(Path folder) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            return files.map(LogSegmentPath::matchLogSegment)
                    .filter(Objects::nonNull)
                    .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
                    .toList();
        }
    }

    /** The log is kept back to the snapshot before the last, so half of it may be of no use to a start. */
    private static List<LogSegmentPath> segmentsFrom(Path run, long index) throws IOException {
        return segments(run).stream()
                .filter(segment -> isOpen(segment.getPath()) || lastIndexOf(segment) >= index)
                .toList();
    }

    private static long lastIndexOf(LogSegmentPath closed) {
        String name = closed.getPath().getFileName().toString();
        return Long.parseLong(name.substring(name.lastIndexOf('-') + 1));
    }

    private static boolean isOpen(Path segment) {
        return segment.getFileName().toString().startsWith("log_inprogress");
    }

    /** Syncs a folder and those above it, {@code levels} in all. */
    static void syncFolders(Path deepest, int levels) throws IOException {
        Path next = deepest.toAbsolutePath();
        for (int level = 0; level < levels && next != null; level++, next = next.getParent()) {
            Disk.sync(next);
        }
    }

    private static void read(LogSegmentPath segment, Consumer<LogEntryProto> reader) {
        try {
            LogSegment.readSegmentFile(
                    segment.getPath().toFile(),
                    segment.getStartEnd(),
                    SizeInBytes.valueOf(RaftSettings.APPEND_BYTES),
                    CorruptionPolicy.EXCEPTION,
                    null,
                    reader);
        } catch (IOException | IllegalStateException e) {
            if (!isOpen(segment.getPath())) {
                throw new CorruptFileException(segment.getPath().getFileName() + " is damaged: " + e.getMessage());
            }
            // A power loss can tear the last write on every member at once, so what precedes the tear must count.
            LOG.warn("{} is readable only in part: {}", segment.getPath().getFileName(), e.toString());
        }
    }

    private static void replay(LogEntryProto entry, PointerMap map) {
        long expected = map.position().index() + 1;
        if (entry.getIndex() > expected) {
            throw new CorruptFileException("the log lacks entry " + expected);
        }
        if (entry.getIndex() == expected) {
            MapStateMachine.apply(entry, map);
        }
    }

    private Optional<Path> currentRun() throws IOException {
        return runs().stream()
                .filter(run -> Files.exists(run.resolve(SNAPSHOT)))
                .max(Comparator.comparingLong(MemberDisk::number));
    }

    private void deleteRunsExcept(Optional<Path> kept) throws IOException {
        for (Path run : runs()) {
            if (!kept.equals(Optional.of(run))) {
                FileUtils.deleteFully(run);
            }
        }
    }

    private List<Path> runs() throws IOException {
        if (Files.notExists(folder)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.getFileName().toString().matches(RUN + "\\d+"))
                    .toList();
        }
    }

    private static long number(Path run) {
        return Long.parseLong(run.getFileName().toString().substring(RUN.length()));
    }
}
