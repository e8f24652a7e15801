package almanac.checker.nemesis;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.checker.record.Json;
import almanac.checker.workload.Cluster;
import almanac.checker.workload.Cluster.Node;
import almanac.checker.workload.Http;
import almanac.checker.workload.Http.Message;
import almanac.checker.workload.Http.Reply;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Another tenant sends one committer more edits, and one serving node more lookups, than they can answer, while the workload goes on.
 * Another committer freezes meanwhile. An edit that was refused must be absent, and its key free for another request. One that was saved must be there.
 */
final class Surge {
    private static final String TENANT = "/v1/tenants/surge";

    /** So many that each committer is likely to have one. */
    private static final List<String> TABLES = List.of("flags", "b", "c", "d");

    private static final int EDITORS = 2500;

    /** One editor in so many sends many edits at a time, which use up the committers' memory. */
    private static final int MANY_EVERY = 25;

    private static final int MANY_EDITS = 500;
    private static final int KEYS_PER_LOOKUP = 5000;

    /** Before the freeze, and after it. */
    private static final Duration LENGTH = Duration.ofSeconds(4);

    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final int SETTLE_SECONDS = 60;

    /** Each round is answered 1, 0 and PONG, so a reply that is out of its place shows. */
    private static final String ROUND = "EXISTS surge/flags:first\r\nEXISTS surge/flags:never\r\nPING\r\n";

    private static final List<String> ANSWERS = List.of(":1", ":0", "+PONG");

    private final Scene scene;
    private final Cluster cluster;
    private final Queue<String> broken = new ConcurrentLinkedQueue<>();

    /** Whether each edit was told that it is saved or that it is refused, by table and key. */
    private final Map<String, Map<String, Boolean>> outcomes = new ConcurrentHashMap<>();

    private final LongAdder refusedEdits = new LongAdder();
    private final LongAdder refusedLookups = new LongAdder();
    private volatile boolean isOver;

    Surge(Scene scene) {
        this.scene = scene;
        cluster = scene.local().cluster();
    }

    void run() throws IOException, InterruptedException {
        Node committer = scene.oneOf("commit");
        Node serving = scene.oneOf("serve");
        try (Http http = new Http(cluster, cluster.adminToken())) {
            http.send(committer, Message.of("PUT", TENANT), TIMEOUT);
            if (!TABLES.stream().allMatch(table -> make(http, committer, serving, table))) {
                scene.missed(Kind.SURGE, "its tables could not be made");
                return;
            }
            long start = scene.nowMicros();
            try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
                for (int editor = 0; editor < EDITORS; editor++) {
                    String name = start + "-" + editor;
                    String table = TABLES.get(editor % TABLES.size());
                    clients.execute(
                            editor % MANY_EVERY == 0
                                    ? () -> keepSendingMany(http, committer, name, table)
                                    : () -> keepEditing(http, committer, name, table));
                }
                clients.execute(() -> keepLookingUp(serving, clients));
                try {
                    Thread.sleep(LENGTH);
                    freezeACommitter(committer);
                    Thread.sleep(LENGTH);
                } finally {
                    isOver = true;
                }
            }
            scene.note(Kind.SURGE.label(), List.of(committer, serving), start);
            System.out.println("  refused " + refusedEdits + " edits and " + refusedLookups + " lookups");
            for (String table : TABLES) {
                checkOutcomes(http, committer, table);
                http.send(committer, Message.destroying(pathOf(table)), TIMEOUT);
            }
        }
        if (!broken.isEmpty()) {
            throw new BrokenClusterException("In a surge, " + broken.element());
        }
    }

    private static boolean make(Http http, Node committer, Node serving, String table) {
        Reply made = http.send(committer, withBody("POST", pathOf(table) + "/replace", "k,v\nfirst,1\n"), TIMEOUT);
        String first = pathOf(table) + "/rows/first?min_version=" + made.json().path("version");
        return made.status() == 200
                && http.send(serving, Message.of("GET", first), TIMEOUT).status() == 200;
    }

    /** Its writes are then passed on to the other committers, which have the least room while the first may yet save them. */
    private void freezeACommitter(Node flooded) throws IOException, InterruptedException {
        List<Node> others = cluster.withRole("commit").stream()
                .filter(node -> !node.equals(flooded) && node.roles().size() == 1)
                .toList();
        if (!others.isEmpty()) {
            new Faults(scene).make(Kind.PAUSE, List.of(scene.pick(others)));
        }
    }

    private void keepEditing(Http http, Node node, String name, String table) {
        for (int number = 0; !isOver; number++) {
            String key = name + "-" + number;
            note(table, key, http.send(node, put(table, key, key), TIMEOUT).status());
        }
    }

    private void keepSendingMany(Http http, Node node, String name, String table) {
        for (int number = 0; !isOver; number++) {
            String prefix = name + "-" + number + "-";
            List<String> keys = IntStream.range(0, MANY_EDITS)
                    .mapToObj(index -> prefix + index)
                    .toList();
            Object edits = keys.stream()
                    .map(key -> Map.of(
                            "tenant",
                            "surge",
                            "table",
                            table,
                            "op",
                            "put",
                            "key",
                            key,
                            "idempotency_key",
                            key,
                            "row",
                            Map.of("v", "1")))
                    .toList();
            Reply reply = http.send(
                    node,
                    withBody("POST", "/v1/edits", Json.MAPPER.writeValueAsString(Map.of("edits", edits))),
                    TIMEOUT);
            for (int index = 0; index < keys.size(); index++) {
                JsonNode result = reply.json().path("results").path(index);
                note(table, keys.get(index), result.path("status").asInt(reply.status()));
            }
        }
    }

    private void note(String table, String key, int status) {
        if (status == 200 || status == 429) {
            refusedEdits.add(status == 429 ? 1 : 0);
            outcomes.computeIfAbsent(table, _ -> new ConcurrentHashMap<>()).put(key, status == 200);
        } else if (status != 0 && status != 503) {
            broken.add("an edit got " + status);
        }
    }

    private void checkOutcomes(Http http, Node node, String table) {
        Map<String, Boolean> told = outcomes.getOrDefault(table, Map.of());
        String refused = told.entrySet().stream()
                .filter(outcome -> !outcome.getValue())
                .map(Map.Entry::getKey)
                .findAny()
                .orElse("unused-" + scene.nowMicros());
        Reply other = settle(http, node, put(table, "other", refused));
        if (other.status() != 200) {
            broken.add(other.status() == 422 ? "a refusal bound the key " + refused : "the next edit got " + other);
            return;
        }
        List<String> all = List.copyOf(told.keySet());
        for (int from = 0; from < all.size(); from += KEYS_PER_LOOKUP) {
            List<String> keys = all.subList(from, Math.min(all.size(), from + KEYS_PER_LOOKUP));
            Object lookup = Map.of("keys", keys, "min_version", other.json().path("version"));
            Reply found = settle(
                    http, node, withBody("POST", pathOf(table) + "/lookup", Json.MAPPER.writeValueAsString(lookup)));
            if (found.status() != 200) {
                broken.add("the lookup of its edits got " + found);
                return;
            }
            for (int index = 0; index < keys.size(); index++) {
                boolean isThere = !found.json().path("rows").path(index).isNull();
                if (!Boolean.valueOf(isThere).equals(told.get(keys.get(index)))) {
                    broken.add("the edit " + keys.get(index) + (isThere ? " was refused, and saved" : " was lost"));
                }
            }
        }
    }

    /** The backlog may still be clearing. */
    private static Reply settle(Http http, Node node, Message message) {
        return Reply.await(SETTLE_SECONDS, () -> http.send(node, message, TIMEOUT), Reply::isFinal);
    }

    /** It sends as fast as the node reads, and never waits for a reply. */
    private void keepLookingUp(Node node, ExecutorService clients) {
        boolean encrypted = node.url().getScheme().equals("https");
        try (Socket socket = encrypted ? cluster.tls().getSocketFactory().createSocket() : new Socket()) {
            socket.connect(new InetSocketAddress(node.url().getHost(), node.respPort()));
            socket.setSoTimeout((int) TIMEOUT.toMillis());
            OutputStream commands = socket.getOutputStream();
            BufferedReader replies = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
            commands.write(("AUTH " + cluster.adminToken() + "\r\n").getBytes(UTF_8));
            String greeting = replies.readLine();
            if (!"+OK".equals(greeting)) {
                scene.missed(Kind.SURGE, "its AUTH got " + greeting);
                return;
            }
            var _ = clients.submit(() -> {
                byte[] rounds = ROUND.repeat(1000).getBytes(UTF_8);
                while (!isOver) {
                    commands.write(rounds);
                }
                commands.write("QUIT\r\n".getBytes(UTF_8));
                return true;
            });
            checkReplies(replies);
        } catch (IOException e) {
            broken.add("a RESP connection failed: " + e);
        }
    }

    private void checkReplies(BufferedReader replies) throws IOException {
        int place = 0;
        String last = null;
        for (String reply = replies.readLine(); !"+OK".equals(reply); reply = replies.readLine()) {
            boolean isRefusal = reply != null && reply.startsWith("-TOO_MANY_REQUESTS ");
            boolean mayFail = place < 2 && reply != null && (isRefusal || reply.startsWith("-UNAVAILABLE "));
            if (!mayFail && !ANSWERS.get(place).equals(reply)) {
                broken.add("the reply " + reply + " came in place of " + ANSWERS.get(place) + ", after " + last);
                return;
            }
            refusedLookups.add(isRefusal ? 1 : 0);
            last = reply;
            place = (place + 1) % ANSWERS.size();
        }
    }

    private static String pathOf(String table) {
        return TENANT + "/tables/" + table;
    }

    private static Message put(String table, String key, String idempotencyKey) {
        return withBody("PUT", pathOf(table) + "/rows/" + key, "{\"v\":\"1\"}").with("Idempotency-Key", idempotencyKey);
    }

    private static Message withBody(String method, String path, String body) {
        return new Message(method, path, BodyPublishers.ofString(body), Map.of());
    }
}
