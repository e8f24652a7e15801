package almanac.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.format.bytes.CorruptFileException;
import almanac.format.keyed.FileRef;
import almanac.server.s3.Bucket;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A folder of backups, which share their large files. A file gets its name only once it is whole and synced, and a
 * backup's own file comes last.
 *
 * <pre>
 * 20270105T120000.000Z.backup                a {@link BackupFile}
 * 20270105T120000.000Z-CHAIN-7.backup        the same, as a {@link Link} of a chain
 * steps/20270105T120002.000Z-CHAIN-8.step    what changed since point 7
 * 20270105T120000.000Z-ID-LINE-rescued.backup the last state of damaged tables: see {@link Rescues}
 * objects/                                   a {@link Copy} of each data file and large run
 * generations/                               an empty note of each {@link Generation} that is confirmed
 * generations/abandoned-ID                   the names of copies that were deleted without having been confirmed
 * recovered-at-VERSION                       an empty note of each recovery from this folder
 * </pre>
 */
record BackupFolder(Vault vault) {
    /** The cure for a backup that can't be read. */
    static final String SET_ASIDE = "Move it away, with a copy of objects/, where --keep would delete its files";

    static final String OBJECTS = "objects/";
    static final String GENERATIONS = "generations/";

    /** The folder itself is the last. */
    static final List<String> FOLDERS = List.of(OBJECTS, GENERATIONS, Link.STEPS, "");

    private static final Logger LOG = LoggerFactory.getLogger(BackupFolder.class);
    private static final Pattern NOTE = Pattern.compile(GENERATIONS + Copy.GENERATION);
    private static final String ABANDONED = GENERATIONS + "abandoned-";
    private static final String RECOVERED = "recovered-at-";

    static BackupException damaged(String file) {
        return new BackupException(file + " is missing or damaged. Use another copy of it, or another backup");
    }

    static BackupException busy(String folder) {
        return new BackupException("another backup is being written to " + folder + "; wait for it");
    }

    /** Whether a backup could have given a point or a copy that name. */
    static boolean isOwn(String name) {
        return Copy.isName(name) || Link.named(name).isPresent() || name.matches("[0-9T.]{19}Z[^/]*\\" + Link.FULL);
    }

    String locate(String name) {
        return vault.locate(name);
    }

    /** The full backups and the steps. {@link Shelf} orders them. */
    List<String> files() throws IOException {
        return Stream.concat(
                        vault.list("").stream().filter(name -> name.endsWith(Link.FULL)),
                        vault.list(Link.STEPS).stream()
                                .filter(name -> Link.named(name).isPresent()))
                .toList();
    }

    static List<Link> linksAmong(Collection<String> files) {
        return files.stream().flatMap(name -> Link.named(name).stream()).toList();
    }

    /** The files that a recovery of that full backup or step reads, in order. Empty if one of them is missing. */
    static List<String> partsOf(String point, Collection<String> files) {
        return Link.named(point)
                .map(link ->
                        link.madeOf(linksAmong(files)).stream().map(Link::name).toList())
                .orElse(files.contains(point) ? List.of(point) : List.of());
    }

    /** The steps of chains whose full backups have all been deleted. Nothing can be recovered from them. */
    static List<String> orphansAmong(Collection<String> files) {
        List<Link> links = linksAmong(files);
        Set<String> founded =
                links.stream().filter(Link::isFull).map(Link::chain).collect(Collectors.toSet());
        return links.stream()
                .filter(link -> !founded.contains(link.chain()))
                .map(Link::name)
                .toList();
    }

    /** A name that no backup has, even if the clock has been here before. */
    String backupAt(long wallMillis) throws IOException {
        List<String> taken = vault.list("");
        return LongStream.iterate(wallMillis, millis -> millis + 1)
                .mapToObj(millis -> Link.TIME.format(Instant.ofEpochMilli(millis)) + Link.FULL)
                .filter(name -> !taken.contains(name))
                .findFirst()
                .orElseThrow();
    }

    BackupFile.Reader open(String name) throws IOException {
        return new BackupFile.Reader(locate(name), vault.read(name));
    }

    BackupFile.Header headerOf(String name) throws IOException {
        try (BackupFile.Reader reader = open(name)) {
            return reader.header();
        }
    }

    int levelOf(String name) throws IOException {
        try (BackupFile.Reader reader = open(name)) {
            return reader.level();
        }
    }

    /** Publishes a backup's own file, once it has been read back and the names of its objects are safe. It may be tried again. */
    void complete(Path draft, String name) throws IOException {
        if (!Files.notExists(draft)) {
            try {
                var _ = objectsIn(new BackupFile.Reader(draft.toString(), Files.newInputStream(draft)));
            } catch (RuntimeException e) {
                throw new BackupException("the new backup can't be read back, so none was made. " + e.getMessage());
            }
            vault.sync();
            vault.publish(draft, name);
        } else if (vault.stamp(name).isEmpty()) {
            throw new BackupException(draft + " was deleted before it became " + locate(name) + ". Run it again");
        }
        vault.sync();
    }

    /** Verified. */
    byte[] read(Copy copy) throws IOException {
        FileRef object = copy.file();
        try (InputStream in = vault.read(copy.name())) {
            byte[] bytes = new byte[object.length()];
            if (in.readNBytes(bytes, 0, bytes.length) == bytes.length && in.read() < 0) {
                object.verify(MemorySegment.ofArray(bytes));
                return bytes;
            }
        } catch (NoSuchFileException | CorruptFileException _) {
            // As for one of the wrong length.
        }
        throw damaged(locate(copy.name()));
    }

    /** Deletes these backups, any orphaned steps, and the objects that no other needs. If any other can't be read, it deletes nothing. */
    void delete(List<String> superseded) throws IOException {
        List<String> settled = settled();
        List<String> files = files();
        Set<String> going = new LinkedHashSet<>(superseded);
        going.addAll(orphansAmong(files));
        Set<String> needed = new HashSet<>();
        for (String file : files) {
            if (!going.contains(file)) {
                needed.addAll(objectsOf(file));
            }
        }
        deleteNow(List.copyOf(going));
        deleteCopies(beside(settled, needed));
    }

    /** Takes the lock, once it has made what room it can. */
    void lock() throws IOException {
        deleteStrays();
        vault.lock();
    }

    /** Deletes the copies that an interrupted backup left, unless a file that may name them can't be read. */
    private void deleteStrays() throws IOException {
        if (unconfirmedAmong(vault.list(OBJECTS)).isEmpty()) {
            return;
        }
        Set<String> strays = unconfirmedAmong(settled());
        try {
            for (String file : files()) {
                Optional<Set<String>> named = objectsIfSound(file);
                if (named.isEmpty()) {
                    return;
                }
                named.get().forEach(strays::remove);
            }
        } catch (Bucket.Archived _) {
            return;
        }
        deleteCopies(List.copyOf(strays));
    }

    /** Another writer may have sent their deletion, so a point that names one can't stand in for an earlier one. */
    Set<String> unconfirmedAmong(Collection<String> copies) throws IOException {
        Set<String> notes = Set.copyOf(vault.list(GENERATIONS));
        return copies.stream()
                .filter(copy -> !Generation.isConfirmed(copy, notes))
                .collect(Collectors.toCollection(HashSet::new));
    }

    /** The copies and notes whose other writers have all finished. Any that the files listed afterwards don't name can go. */
    List<String> settled() throws IOException {
        List<String> listed = Stream.concat(
                        vault.list(OBJECTS).stream().filter(Copy::isName),
                        vault.list(GENERATIONS).stream().filter(NOTE.asMatchPredicate()))
                .toList();
        vault.requireNoOtherWriter();
        return listed;
    }

    /** All but the needed copies and the notes of their generations. */
    static List<String> beside(List<String> settled, Set<String> needed) {
        Set<String> notes = needed.stream()
                .flatMap(copy -> Copy.generationOf(copy).stream())
                .map(GENERATIONS::concat)
                .collect(Collectors.toSet());
        return settled.stream()
                .filter(name -> !needed.contains(name) && !notes.contains(name))
                .toList();
    }

    /**
     * The point that names an unconfirmed copy may still arrive. A note tells it from one whose folder was copied in part. A full
     * target may take that note only afterwards.
     */
    void deleteCopies(List<String> names) throws IOException {
        Set<String> abandoned = names.isEmpty() ? Set.of() : unconfirmedAmong(names);
        boolean isNoted = abandoned.isEmpty() || noteAbandoned(abandoned);
        deleteNow(names);
        if (!isNoted && !noteAbandoned(abandoned)) {
            LOG.warn("{} took no note that an interrupted backup's files were deleted", locate(""));
        }
    }

    private boolean noteAbandoned(Set<String> copies) {
        try {
            Path draft = vault.draft();
            try {
                vault.publish(Files.write(draft, copies), ABANDONED + UUID.randomUUID());
                return true;
            } finally {
                Files.deleteIfExists(draft);
            }
        } catch (IOException _) {
            return false;
        }
    }

    /** Whether the point arrived after another writer had given its copies up. It was then never reported as complete. */
    boolean cameTooLate(String file) throws IOException {
        List<String> notes = vault.list(GENERATIONS).stream()
                .filter(name -> name.startsWith(ABANDONED))
                .toList();
        if (notes.isEmpty()) {
            return false;
        }
        Set<String> doubtful = unconfirmedAmong(objectsIfSound(file).orElse(Set.of()));
        for (String note : doubtful.isEmpty() ? List.<String>of() : notes) {
            try (InputStream in = vault.read(note)) {
                if (new String(in.readAllBytes(), UTF_8).lines().anyMatch(doubtful::contains)) {
                    return true;
                }
            }
        }
        return false;
    }

    void deleteNow(List<String> names) throws IOException {
        vault.delete(names);
        vault.sync();
    }

    /** The highest version that a recovery from this folder is known to have jumped to, or 0. */
    long lastRecovery() throws IOException {
        return vault.list("").stream()
                .filter(name -> name.matches(RECOVERED + "[0-9]{1,16}"))
                .mapToLong(name -> Long.parseLong(name.substring(RECOVERED.length())))
                .max()
                .orElse(0);
    }

    /** A backup on a read-only or full disk can be recovered too, and then only the clock keeps two recoveries apart. */
    void noteRecovery(long version) {
        try {
            vault.note(RECOVERED + version);
        } catch (IOException e) {
            LOG.warn("This recovery leaves no note, so give the next one --above-version: {}", e.getMessage());
        }
    }

    /** Reads all of a full backup or a step. */
    Set<String> objectsOf(String file) {
        try {
            return objectsIn(open(file));
        } catch (IOException | RuntimeException e) {
            throw new BackupException("the new backup is complete, but --keep deleted nothing, since it can't"
                    + " tell which files " + locate(file) + " needs. " + SET_ASIDE + ". " + e.getMessage());
        }
    }

    /** The same, but empty if the file is missing or damaged. A failure to read it is thrown. */
    Optional<Set<String>> objectsIfSound(String file) throws IOException {
        try {
            return Optional.of(objectsIn(open(file)));
        } catch (NoSuchFileException | BackupException | CorruptFileException _) {
            return Optional.empty();
        }
    }

    private static Set<String> objectsIn(BackupFile.Reader reader) throws IOException {
        try (reader) {
            return reader.tables()
                    .flatMap(table -> table.objects().stream())
                    .map(Copy::name)
                    .collect(Collectors.toSet());
        }
    }
}
