package almanac.checker.workload;

import almanac.checker.record.Digest;
import almanac.checker.record.Entry.Call;
import almanac.checker.record.Entry.Step;
import almanac.checker.record.Json;
import almanac.checker.record.Keying;
import almanac.checker.record.Request;
import almanac.checker.workload.Cluster.Node;
import almanac.checker.workload.Http.Message;
import almanac.checker.workload.Http.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/** Reads what has happened to a table: its changes, its history, its held edits, and those that an upload met. */
final class Listings {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final Session session;
    private final Reader reader;

    /** Each version up to this has been read, has expired, is being read, or is in {@link #unread}. */
    private final AtomicLong claimedVersion = new AtomicLong();

    private final Queue<Span> unread = new ConcurrentLinkedQueue<>();

    private record Span(long after, long last) {}

    Listings(Session session, Reader reader) {
        this.session = session;
        this.reader = reader;
    }

    /** Collects a listing's pages, and returns the last reply. */
    static Reply pages(Session session, Node node, String path, int most, List<JsonNode> pages) {
        String cursor = "";
        while (true) {
            Reply page = session.http.send(node, Message.of("GET", session.path() + path + cursor), TIMEOUT);
            pages.add(page.json());
            if (page.status() != 200 || !page.json().hasNonNull("next_cursor") || pages.size() == most) {
                return page;
            }
            cursor = "&cursor=" + Session.encode(page.json().path("next_cursor").asString());
        }
    }

    void commits(RandomGenerator random) {
        boolean all = random.nextInt(20) == 0;
        session.call(session.anyNode(random), "", Step.READ, new Request.Commits(all), node -> {
            List<JsonNode> pages = new ArrayList<>();
            Reply last =
                    pages(session, node, "/history?limit=" + (all ? 1000 : 20), all ? Integer.MAX_VALUE : 3, pages);
            List<JsonNode> commits = pages.stream()
                    .flatMap(page -> page.path("commits").valueStream())
                    .toList();
            return last.status() == 200 ? Reply.of(200, Map.of("commits", commits)) : last;
        });
    }

    void heldEdits(RandomGenerator random) {
        boolean onlyClashes = random.nextBoolean();
        String path = "/edits?limit=" + Session.pick(random, List.of(100, 1000)) + (onlyClashes ? "&clashes=true" : "");
        session.call(
                session.anyNode(random),
                "",
                Step.READ,
                new Request.HeldEdits(onlyClashes),
                node -> edits(
                        node,
                        path,
                        edit -> List.of(
                                Keying.read(edit.path("key").asString()),
                                Digest.hash(Json.row(edit.path("row"))),
                                Digest.hash(Json.row(edit.path("file_row"))),
                                edit.path("columns"),
                                edit.path("clash"),
                                edit.path("version"))));
    }

    Call uploadEdits(RandomGenerator random, Request.UploadEdits request) {
        String path = "/uploads/" + request.upload() + "/edits?limit=" + Session.pick(random, List.of(100, 1000));
        return session.call(
                session.anyNode(random),
                "",
                Step.READ,
                request,
                node -> edits(
                        node,
                        path,
                        edit -> List.of(
                                edit.path("kind"),
                                Keying.read(edit.path("key").asString()),
                                Digest.hash(Json.row(edit.path("before"))),
                                Digest.hash(Json.row(edit.path("after"))))));
    }

    private Reply edits(Node node, String path, Function<JsonNode, List<?>> line) {
        List<JsonNode> pages = new ArrayList<>();
        Reply last = pages(session, node, path, Integer.MAX_VALUE, pages);
        List<?> edits = pages.stream()
                .flatMap(page -> page.path("edits").valueStream())
                .map(line)
                .toList();
        return last.status() == 200 ? Reply.of(200, Map.of("edits", edits)) : last;
    }

    /**
     * Reads the changes that an earlier call failed to, or else those that no other has taken on. So a slow page holds up no later
     * ones, which would expire. They show in which order the edits of one version were applied.
     */
    void follow(RandomGenerator random) {
        Span span = Objects.requireNonNullElseGet(unread.poll(), this::claim);
        long read = span.after();
        do {
            long after = read;
            read = readPage(random, after);
            claimedVersion.accumulateAndGet(read, Math::max);
            if (read == after) {
                break;
            }
        } while (read < span.last());
        if (read < span.last()) {
            unread.add(new Span(read, span.last()));
        }
    }

    /** Once no other call is under way: reads all that is left up to a version that some reply has shown. */
    void followThrough(RandomGenerator random, long version) {
        Session.await(Integer.MAX_VALUE, () -> {
            follow(random);
            return unread.isEmpty() && claimedVersion.get() >= version;
        });
    }

    private Span claim() {
        long last = session.newestVersion();
        return new Span(claimedVersion.getAndAccumulate(last, Math::max), last);
    }

    /** Returns the version up to which nothing is left to read. */
    private long readPage(RandomGenerator random, long after) {
        Message message = Message.of("GET", session.path() + "/changes?limit=1000&after=" + after);
        Call page = session.call(session.anyNode(random), "", Step.READ, new Request.Changes(after), message, TIMEOUT);
        long read = switch (page.status()) {
            case 200 -> page.version();
            case 410 ->
                reader.info(random, Step.READ).reply().path("oldest_version").asLong(after);
            default -> after;
        };
        return Math.max(after, read);
    }
}
