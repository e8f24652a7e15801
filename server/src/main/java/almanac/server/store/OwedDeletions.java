package almanac.server.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import almanac.server.disk.Seal;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The objects that this node has deleted, and another store node may still hold. It drops them when it is told, so that it gives
 * no purged rows back. While it is away they wait in a file, whose first line says when it last answered. What was put after that
 * isn't noted, so the file stays smaller than a listing of this node. Any thread; calls may block.
 *
 * <p>Nothing rests on it but how soon garbage goes. If the file is lost, the cleaner deletes those objects again.
 */
final class OwedDeletions {
    /** So many are saved at once, even while the node answers. */
    static final int PAGE = 4096;
    /** The position after the last page. That of the first is 0. */
    static final long END = -1;

    record Page(List<Seal> seals, long next) {
        static final Page NONE = new Page(List.of(), END);
    }

    private static final Logger LOG = LoggerFactory.getLogger(OwedDeletions.class);
    /** For the clocks of the objects' writers. */
    private static final long SKEW_MILLIS = 10 * 60_000;

    private static final int MOST_IN_MEMORY = 2 * PAGE;
    private static final int PAGE_BYTES = 128 << 10;

    private final Path file;
    private final LongSupplier wallMillis;
    private final List<Seal> recent = new ArrayList<>();
    private long answeredMillis;
    private boolean isAway = true;
    private boolean hasFile;
    private long saves;

    /** @param wallMillis by the clock that is furthest ahead, of this node and the objects' writers */
    OwedDeletions(Path file, LongSupplier wallMillis) {
        this.file = file;
        this.wallMillis = wallMillis;
        hasFile = Files.exists(file);
        answeredMillis = wallMillis.getAsLong();
        try {
            soundLines(read(0))
                    .findFirst()
                    .filter(fields -> fields.length == 1)
                    .ifPresent(fields -> answeredMillis = Long.parseLong(fields[0]));
        } catch (IOException e) {
            LOG.debug("{} can't be read", file, e);
        }
    }

    synchronized void add(List<Seal> deleted) {
        deleted.stream()
                .filter(seal -> !isAway || seal.putAtMillis() <= answeredMillis + SKEW_MILLIS)
                .limit(MOST_IN_MEMORY - recent.size())
                .forEach(recent::add);
        if (isAway || recent.size() >= PAGE) {
            save();
        }
    }

    /** Tells the node all that it is owed, and then calls it. Both fail if it is away. One thread at a time. */
    <T> T settleBefore(Consumer<List<Seal>> tell, Supplier<T> call) {
        try {
            long savesBefore;
            List<Seal> told;
            synchronized (this) {
                savesBefore = saves;
                told = List.copyOf(recent);
            }
            for (long position = 0; position != END; ) {
                Page page = page(position);
                tell.accept(page.seals);
                position = page.next;
            }
            T answer = call.get();
            forget(savesBefore, told);
            return answer;
        } catch (RuntimeException e) {
            noteAbsence();
            throw e;
        }
    }

    /** The position is an offset in the file. The last page also has what is not yet saved. */
    synchronized Page page(long position) {
        try {
            String text = read(position);
            if (text.length() < PAGE_BYTES) {
                return new Page(Stream.concat(sealsIn(text), recent.stream()).toList(), END);
            }
            // Only damage makes a line as long as a page.
            int lastLine = text.lastIndexOf('\n');
            int taken = lastLine > 0 ? lastLine : PAGE_BYTES;
            return new Page(sealsIn(text.substring(0, taken)).toList(), position + taken);
        } catch (IOException e) {
            LOG.debug("{} can't be read", file, e);
            return Page.NONE;
        }
    }

    synchronized void noteAbsence() {
        if (!isAway) {
            // It may have saved objects since its last answer.
            answeredMillis = wallMillis.getAsLong();
        }
        isAway = true;
        save();
    }

    /** After a save the file has more than was told, so it is told again next time. */
    private synchronized void forget(long savesBefore, List<Seal> told) {
        isAway = false;
        answeredMillis = wallMillis.getAsLong();
        recent.removeAll(Set.copyOf(told));
        if (hasFile && saves == savesBefore) {
            hasFile = false;
            var _ = file.toFile().delete();
        }
    }

    private void save() {
        if (recent.isEmpty()) {
            return;
        }
        // A line ends where the next begins, so a torn one spoils no other.
        StringBuilder text = new StringBuilder(hasFile ? "" : line(Long.toString(answeredMillis)));
        recent.forEach(seal -> text.append('\n')
                .append(line(seal.name() + " " + seal.length() + " " + seal.putAtMillis() + " " + seal.digest())));
        try {
            Files.writeString(file, text, ISO_8859_1, CREATE, APPEND);
            hasFile = true;
            saves++;
            recent.clear();
        } catch (IOException e) {
            LOG.debug("{} can't be written", file, e);
        }
    }

    private static String line(String fields) {
        return HexFormat.of().toHexDigits(Seal.checksum(ByteBuffer.wrap(fields.getBytes(ISO_8859_1)))) + " " + fields;
    }

    private String read(long position) throws IOException {
        if (!hasFile) {
            return "";
        }
        try (InputStream in = Files.newInputStream(file)) {
            in.skipNBytes(position);
            return new String(in.readNBytes(PAGE_BYTES), ISO_8859_1);
        }
    }

    /** The fields of those that pass their checksums. */
    private static Stream<String[]> soundLines(String text) {
        return text.lines().mapMulti((line, sound) -> {
            String fields = line.substring(line.indexOf(' ') + 1);
            if (line.equals(line(fields))) {
                sound.accept(fields.split(" ", -1));
            }
        });
    }

    private static Stream<Seal> sealsIn(String text) {
        return soundLines(text).filter(fields -> fields.length > 1).map(OwedDeletions::sealOf);
    }

    private static Seal sealOf(String[] fields) {
        return new Seal(fields[0], Integer.parseInt(fields[1]), Long.parseLong(fields[2]), Integer.parseInt(fields[3]));
    }
}
