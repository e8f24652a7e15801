package almanac.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.server.s3.Bucket;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * No lock stops a request that is on its way to a bucket already. So a writer leaves a note of the objects before it deletes
 * them, or publishes a full backup that needs them, and takes the note away once it has the answer. While a note stands,
 * no writer relies on objects that may yet be deleted, or deletes those that may yet be needed. Any thread.
 */
final class Intents {
    /** No attempt at the request begins later than this after its note. */
    private static final Duration SENDING = Duration.ofMinutes(2);

    /** S3 takes a signature for 15 minutes, and a reader's clock may be as far from its own. */
    private static final Duration LANDING = SENDING.plusMinutes(30);

    private static final String FOLDER = "intents/";
    private static final Pattern NAME = Pattern.compile(FOLDER + "([0-9]{1,15})-[0-9a-f-]+\\.(DELETE|PUBLISH)");

    enum Kind {
        DELETE,
        PUBLISH
    }

    interface Request {
        void send(Instant latest) throws IOException;
    }

    private record Intent(Kind kind, Instant ends, Set<String> objects) {}

    private final Bucket bucket;
    private final Map<String, Intent> standing = new ConcurrentHashMap<>();

    Intents(Bucket bucket) {
        this.bucket = bucket;
    }

    /** Learns of those that earlier writers left. Call it once the lock is taken. */
    void read() throws IOException {
        Set<String> names = bucket.list(FOLDER).keySet();
        standing.keySet().retainAll(names);
        for (String name : names) {
            Matcher parts = NAME.matcher(name);
            if (parts.matches()) {
                Instant ends =
                        Instant.ofEpochMilli(Long.parseLong(parts.group(1))).plus(LANDING);
                if (ends.isBefore(Instant.now())) {
                    bucket.delete(List.of(name));
                } else {
                    bucket.readText(name)
                            .map(note -> note.text().lines().collect(Collectors.toSet()))
                            .ifPresent(objects ->
                                    standing.put(name, new Intent(Kind.valueOf(parts.group(2)), ends, objects)));
                }
            }
        }
    }

    /** When the last such note that names the object ends, if any stands. */
    Optional<Instant> until(Kind kind, String object) {
        return standing.values().stream()
                .filter(intent -> intent.kind() == kind && intent.objects().contains(object))
                .map(Intent::ends)
                .filter(Instant.now()::isBefore)
                .max(Instant::compareTo);
    }

    /** Sends the request only if the lock is held once the note is there, so that every later holder sees the note. */
    void announce(Kind kind, Collection<String> objects, BucketLock lock, Request request) throws IOException {
        Instant now = Instant.now();
        String name = FOLDER + now.toEpochMilli() + "-" + UUID.randomUUID() + "." + kind;
        bucket.write(name, String.join("\n", objects).getBytes(UTF_8));
        if (!lock.isHeld()) {
            bucket.delete(List.of(name));
            throw new BackupException.Ousted(bucket.locate(""));
        }
        standing.put(name, new Intent(kind, now.plus(LANDING), Set.copyOf(objects)));
        request.send(now.plus(SENDING));
        standing.remove(name);
        bucket.delete(List.of(name));
    }
}
