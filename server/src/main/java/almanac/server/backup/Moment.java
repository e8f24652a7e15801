package almanac.server.backup;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Gatherers.windowFixed;

import almanac.format.bytes.Address;
import almanac.format.keyed.FileRef;
import almanac.server.disk.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One point that can be recovered: a full backup, with any steps applied to it. One thread. */
final class Moment implements Closeable {
    private static final int STEPS_AT_ONCE = 16;

    private final BackupFolder folder;
    private final String full;
    private final Map<String, byte[]> records = new TreeMap<>();

    /** Each small file of these is {@linkplain SavedTable#carried carried} from the full backup, or in the spool. */
    private final Map<String, SavedTable> changed = new HashMap<>();

    private final Set<String> removed = new HashSet<>();
    private BackupFile.Header last;
    private @Nullable FileChannel spool;

    private Moment(BackupFolder folder, String full) throws IOException {
        this.folder = folder;
        this.full = full;
        this.last = folder.headerOf(full);
        records.putAll(last.records());
    }

    /** Reads all steps up to that file, if it is one. */
    static Moment of(BackupFolder folder, String file) throws IOException {
        List<String> parts = Link.named(file).filter(link -> !link.isFull()).isPresent()
                ? BackupFolder.partsOf(file, folder.files())
                : List.of(file);
        if (parts.isEmpty()) {
            throw new BackupException(folder.locate(file)
                    + " rests on a file that is missing. Name a .backup file, or a step from before the gap");
        }
        Moment moment = new Moment(folder, parts.getFirst());
        try {
            for (List<String> steps :
                    parts.stream().skip(1).gather(windowFixed(STEPS_AT_ONCE)).toList()) {
                moment.apply(steps);
            }
            return moment;
        } catch (IOException | RuntimeException e) {
            moment.close();
            throw e;
        }
    }

    /** As a full backup of this point would have it. */
    BackupFile.Header header() {
        return last.asFull(records);
    }

    /** With all small files inline. */
    void forEachTable(Consumer<SavedTable> action) throws IOException {
        Map<String, SavedTable> rest = new TreeMap<>(changed);
        long[] count = {0};
        Consumer<SavedTable> counted = action.andThen(_ -> count[0]++);
        try (BackupFile.Reader reader = folder.open(full)) {
            reader.tables().forEach(saved -> {
                SavedTable newer = rest.remove(saved.name());
                if (newer != null) {
                    counted.accept(newer.after(saved).move(this::unspool));
                } else if (!removed.contains(saved.name())) {
                    counted.accept(saved);
                }
            });
        }
        rest.values().forEach(table -> counted.accept(table.after(null).move(this::unspool)));
        if (count[0] != last.allTables()) {
            throw BackupFolder.damaged(folder.locate(full));
        }
    }

    /** Writes those of its tables as a full backup, and returns that file's bytes. */
    long saveAs(String name, BackupFile.Header header, Predicate<String> isSaved) throws IOException {
        Path draft = folder.vault().draft();
        try {
            try (BackupFile.Writer writer = new BackupFile.Writer(draft, header)) {
                forEachTable(table -> {
                    if (isSaved.test(table.name())) {
                        writer.add(table);
                    }
                });
            }
            long bytes = Files.size(draft);
            folder.complete(draft, name);
            return bytes;
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    @Override
    public void close() throws IOException {
        if (spool != null) {
            spool.close();
        }
    }

    /** Opens them all at once. Each holds a connection to a bucket, so all are closed whichever fails. */
    private void apply(List<String> steps) throws IOException {
        List<Future<BackupFile.Reader>> readers;
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            readers = steps.stream()
                    .map(step -> threads.submit(() -> folder.open(step)))
                    .toList();
        }
        try {
            for (Future<BackupFile.Reader> reader : readers) {
                if (reader.state() == Future.State.FAILED) {
                    if (reader.exceptionNow() instanceof RuntimeException failure) {
                        throw failure;
                    }
                    throw new IOException(reader.exceptionNow().getMessage(), reader.exceptionNow());
                }
                apply(reader.resultNow());
            }
        } finally {
            readers.stream()
                    .filter(reader -> reader.state() == Future.State.SUCCESS)
                    .forEach(reader -> discard(reader.resultNow()));
        }
    }

    private static void discard(BackupFile.Reader reader) {
        try {
            reader.close();
        } catch (IOException _) {
            // Nothing more is wanted of it.
        }
    }

    private void apply(BackupFile.Reader reader) {
        BackupFile.Header header = reader.header();
        BackupFile.Step step = header.step();
        if (step == null || step.after() != last.revision() || !header.lineage().includes(last.lineage())) {
            throw BackupFolder.damaged(reader.location());
        }
        records.putAll(header.records());
        step.removedRecords().forEach(records::remove);
        step.removedTables().forEach(changed::remove);
        removed.addAll(step.removedTables());
        reader.tables().forEach(table -> {
            SavedTable spooled = table.move(this::spool);
            changed.merge(table.name(), spooled, (before, now) -> now.after(before));
        });
        last = header;
    }

    /** The steps may hold more than fits in memory. */
    private FileRef spool(FileRef file) {
        if (!(file.address() instanceof Address.Inline(byte[] bytes))) {
            return file;
        }
        try {
            if (spool == null) {
                spool = FileChannel.open(Files.createTempFile("almanac-steps-", ""), READ, WRITE, DELETE_ON_CLOSE);
            }
            long position = spool.size();
            Disk.write(spool, position, ByteBuffer.wrap(bytes));
            return file.at(new Address.Packed(position, 1, 0));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private FileRef unspool(FileRef file) {
        if (spool == null || !(file.address() instanceof Address.Packed at)) {
            return file;
        }
        try {
            byte[] bytes = new byte[file.length()];
            Disk.read(spool, at.claim(), bytes.length).get(bytes);
            file.verify(MemorySegment.ofArray(bytes));
            return file.at(new Address.Inline(bytes));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
