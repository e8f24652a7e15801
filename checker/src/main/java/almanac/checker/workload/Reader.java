package almanac.checker.workload;

import almanac.checker.record.DataFile;
import almanac.checker.record.Digest;
import almanac.checker.record.Entry.Call;
import almanac.checker.record.Entry.Step;
import almanac.checker.record.Json;
import almanac.checker.record.Request;
import almanac.checker.record.Request.Lookup;
import almanac.checker.record.Request.Route;
import almanac.checker.record.Request.Scan;
import almanac.checker.workload.Cluster.Node;
import almanac.checker.workload.Http.Message;
import almanac.checker.workload.Http.Reply;
import almanac.client.AlmanacClientException;
import almanac.client.Lookups;
import almanac.client.Query;
import almanac.client.Rows;
import almanac.client.TableName;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Reads a table in every way that the API offers. */
final class Reader {
    static final String CLIENT = "client";

    private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(20);

    private final Session session;
    private final Lookups client;
    private volatile long followedVersion;

    Reader(Session session, Lookups client) {
        this.session = session;
        this.client = client;
    }

    void lookup(RandomGenerator random) {
        Route route = Session.pick(random, List.of(Route.values()));
        List<String> keys = new ArrayList<>(List.of(Editor.anyKey(random)));
        for (int more = route == Route.ROW ? 0 : random.nextInt(8); more > 0; more--) {
            keys.add(more % 3 == 0 ? DataFile.key(random.nextInt(session.profile.fileSpan())) : Editor.anyKey(random));
        }
        long minVersion = switch (random.nextInt(20)) {
            case 0 -> session.newestVersion() + 1;
            case 1, 2, 3, 4, 5, 6 -> session.newestVersion();
            default -> 0;
        };
        Node node = route == Route.RESP || random.nextBoolean()
                ? Session.pick(random, session.cluster.withRole("serve"))
                : session.anyNode(random);
        lookup(node, Step.READ, new Lookup(keys, minVersion, route));
    }

    Call lookup(Node node, Step step, Lookup lookup) {
        return session.call(node, "", step, lookup, _ -> switch (lookup.route()) {
            case ROW -> {
                String path = session.rowPath(lookup.keys().getFirst()) + "?min_version=" + lookup.minVersion();
                yield session.http.send(node, Message.of("GET", path), LOOKUP_TIMEOUT);
            }
            case KEYS ->
                session.http.send(node, Message.of("POST", session.path() + "/lookup", body(lookup)), LOOKUP_TIMEOUT);
            case TABLES -> amongTables(node, lookup);
            case RESP -> Resp.lookup(node, session.http.token, name().toString(), lookup);
            case CLIENT -> throughClient(lookup);
        });
    }

    private TableName name() {
        return new TableName(session.tenant, session.profile.table());
    }

    private static Map<String, Object> body(Lookup lookup) {
        return new HashMap<>(Map.of("keys", lookup.keys(), "min_version", lookup.minVersion()));
    }

    private Reply amongTables(Node node, Lookup lookup) {
        Map<String, Object> body = body(lookup);
        body.putAll(Map.of("tenant", session.tenant, "table", session.profile.table()));
        Message message = Message.of("POST", "/v1/lookup", Map.of("lookups", List.of(body)));
        Reply reply = session.http.send(node, message, LOOKUP_TIMEOUT);
        if (reply.status() != 200) {
            return reply;
        }
        JsonNode result = reply.json().path("results").path(0);
        return new Reply(
                result.has("error") ? Resp.status(result.at("/error/code").asString("")) : 200, result);
    }

    /** The client promises to read forward across copies, so it is recorded as if it were one. */
    private Reply throughClient(Lookup lookup) {
        try {
            Rows rows = client.get(new Query(name(), lookup.keys(), lookup.minVersion()));
            List<?> found = IntStream.range(0, rows.size())
                    .mapToObj(index -> rows.row(index).orElse(null))
                    .toList();
            return Reply.of(
                    200, Map.of("version", rows.version(), "stale", rows.stale(), "copy", CLIENT, "rows", found));
        } catch (AlmanacClientException e) {
            return Reply.thrown(Resp.status(e.code()), e);
        }
    }

    void scan(RandomGenerator random) {
        Long version = random.nextBoolean() ? null : Math.max(1, session.newestVersion() - random.nextInt(300));
        boolean paged = version == null && !session.profile.stages() && random.nextBoolean();
        scan(session.anyNode(random), Step.READ, new Scan(version, paged));
    }

    Call scan(Node node, Step step, Scan scan) {
        Message export = Message.of(
                "GET", session.path() + "/export" + (scan.version() == null ? "" : "?version=" + scan.version()));
        return session.call(
                node,
                "",
                step,
                scan,
                _ -> scan.paged() ? pages(node) : session.http.send(node, export, SCAN_TIMEOUT, Reader::exported));
    }

    /** The workload's cells need no quotes, so a line splits at its commas. */
    private static Reply exported(HttpResponse<String> response) {
        if (response.statusCode() != 200) {
            return Http.json(response);
        }
        Digest digest = Digest.EMPTY;
        List<String> lines = response.body().lines().toList();
        for (int line = 1; line < lines.size(); line++) {
            String[] header = lines.getFirst().split(",");
            String[] cells = lines.get(line).split(",", -1);
            Map<String, String> row = new HashMap<>();
            for (int i = 0; i < cells.length; i++) {
                row.put(i < header.length ? header[i] : "", cells[i]);
            }
            digest = digest.plus(row);
        }
        long version = response.headers().firstValueAsLong("Almanac-Version").orElse(-1);
        return Reply.of(200, Map.of("version", version, "digest", digest));
    }

    private Reply pages(Node node) {
        Digest digest = Digest.EMPTY;
        String cursor = "";
        while (true) {
            Reply page = session.http.send(
                    node, Message.of("GET", session.path() + "/rows?limit=1000" + cursor), SCAN_TIMEOUT);
            if (page.status() != 200) {
                return cursor.isEmpty() ? page : Reply.of(0, Map.of("failure", page.json()));
            }
            for (JsonNode row : page.json().path("rows")) {
                digest = digest.plus(Json.row(row));
            }
            if (!page.json().hasNonNull("next_cursor")) {
                return Reply.of(200, Map.of("version", page.json().path("version"), "digest", digest));
            }
            cursor = "&cursor=" + Session.encode(page.json().path("next_cursor").asString());
        }
    }

    void trespass(RandomGenerator random, String revokedToken) {
        Message message =
                Message.of("GET", session.rowPath(DataFile.key(0))).with("Authorization", "Bearer " + revokedToken);
        session.call(session.anyNode(random), "", Step.READ, new Request.Revoked(), message, LOOKUP_TIMEOUT);
    }

    Call info(RandomGenerator random, Step step) {
        Message message = Message.of("GET", session.path());
        return session.call(session.anyNode(random), "", step, new Request.Info(), message, LOOKUP_TIMEOUT);
    }

    /** Reads the next page of changes. They show in which order the edits of one version were applied. */
    Call follow(RandomGenerator random) {
        long after = followedVersion;
        Message message = Message.of("GET", session.path() + "/changes?limit=1000&after=" + after);
        Call page = session.call(
                session.anyNode(random), "", Step.READ, new Request.Changes(after), message, Duration.ofSeconds(10));
        if (page.status() == 200) {
            followedVersion = Math.max(after, page.version());
        } else if (page.status() == 410) {
            followedVersion =
                    info(random, Step.READ).reply().path("oldest_version").asLong(after);
        }
        return page;
    }
}
