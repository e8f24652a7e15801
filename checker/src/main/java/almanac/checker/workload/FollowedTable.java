package almanac.checker.workload;

import almanac.checker.record.Entry.Probe;
import almanac.checker.record.Entry.Topic;
import almanac.checker.record.Recorder;
import almanac.checker.workload.Cluster.Node;
import almanac.checker.workload.Http.Message;
import almanac.checker.workload.Http.Reply;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * A table of a new tenant, which three processes keep local through a forced start: one runs, one is down until the tokens are resumed, and
 * one starts while they are suspended. Each write puts the next key, so the table's state says how many writes it has.
 */
public final class FollowedTable implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final int PATIENCE_SECONDS = 120;
    private static final int KEPT = 20;
    private static final int DOOMED = 20;
    private static final String TABLE = "followed";

    /** The last is put after the forced start. */
    private static final List<String> KEYS = IntStream.rangeClosed(0, KEPT + DOOMED)
            .mapToObj(index -> index + ":")
            .toList();

    private final Cluster cluster;
    private final Recorder recorder;
    private final Random random;
    private final Http admin;
    private final String path;
    private final String token;
    private final List<LocalClient> followers;

    /** Of the writes before the forced start. */
    private final List<Long> versions = new ArrayList<>();

    public FollowedTable(Cluster cluster, Recorder recorder, Random random) {
        this.cluster = cluster;
        this.recorder = recorder;
        this.random = random;
        admin = new Http(cluster, cluster.adminToken());
        String tenant = "forced-" + recorder.nowMicros();
        String tenantPath = "/v1/tenants/" + tenant;
        path = tenantPath + "/tables/" + TABLE;
        settle(Message.of("PUT", tenantPath));
        token = settle(Message.of("POST", tenantPath + "/tokens", Map.of("access", "write")))
                .json()
                .path("token")
                .asString("");
        write(new Message("POST", path + "/replace", BodyPublishers.ofString("k,a\nfirst,\n"), Map.of()));
        followers = IntStream.range(0, 3)
                .mapToObj(_ -> new LocalClient(() -> cluster, token, tenant))
                .toList();
        followers.forEach(FollowedTable::start);
    }

    /** Writes that the forced node has. */
    public void writeKept() {
        writeNext(KEPT);
    }

    /** Writes that it lacks. Every follower has them, in its folder too, before two of them are killed. */
    public void writeDoomed() {
        writeNext(DOOMED);
        for (LocalClient follower : followers) {
            checkFollower(follower, versions.getLast(), KEYS.subList(0, versions.size()));
            String last = cellOf(KEYS.get(versions.size() - 1));
            expect(
                    "A folder gets the last write",
                    true,
                    Session.await(PATIENCE_SECONDS, () -> follower.folder.holds(last)));
        }
        followers.get(1).kill();
        followers.get(2).kill();
    }

    public void checkSuspended() {
        start(followers.get(2));
        expect(
                "A suspended token's write",
                401,
                settle(withToken(put("suspended:"))).status());
    }

    /** Returns whether any write was lost. The store's copy of the map may have saved some that the forced node lacked. */
    public boolean checkResumed() {
        start(followers.get(1));
        // A node may take a moment to hear that the token works again.
        Message next = withToken(put(KEYS.getLast())).withNewKey();
        Reply saved = await(() -> send(next), reply -> reply.status() == 200);
        long version = saved.json().path("version").asLong(0);
        expect("The next version is above " + versions.getLast() + ": " + saved, true, version > versions.getLast());

        List<String> held = keysIn(settle(lookup(version)));
        int left = Math.clamp(held.size() - 1L, KEPT, versions.size());
        List<String> due = new ArrayList<>(KEYS.subList(0, left));
        due.add(KEYS.getLast());
        for (Node node : cluster.withRole("serve")) {
            expect("The rows of " + node.id(), due, keysIn(settleAt(node, lookup(version))));
            expect(
                    "A kept version at " + node.id(),
                    200,
                    settleAt(node, lookup(versions.get(left - 1))).status());
            if (left < versions.size()) {
                expect(
                        "A lost version at " + node.id(),
                        410,
                        settleAt(node, lookup(versions.get(left))).status());
            }
        }
        followers.forEach(follower -> checkFollower(follower, version, due));
        return left < versions.size();
    }

    /** It must get to that version unasked, and answer from a table of its own. */
    private void checkFollower(LocalClient follower, long version, List<String> due) {
        Predicate<Reply> isCurrent = reply -> reply.json().path("version").asLong(0) == version
                && reply.json().path("local").asBoolean(false)
                && !reply.json().path("stale").asBoolean(true);
        String name = "Follower " + followers.indexOf(follower);
        Reply first = await(() -> follower.lookUp(TABLE, KEYS, version), reply -> reply.status() == 200);
        expect(name + ", asked for version " + version, due, keysIn(first));
        Reply last = await(() -> follower.lookUp(TABLE, KEYS, 0), isCurrent);
        expect(name + ", from its own table", due, isCurrent.test(last) ? keysIn(last) : last);
    }

    private static void start(LocalClient follower) {
        follower.start(LocalClient.LARGE_BYTES, /* keepsTenant= */ true);
    }

    private void writeNext(int count) {
        for (int made = 0; made < count; made++) {
            versions.add(write(put(KEYS.get(versions.size()))));
        }
    }

    private long write(Message message) {
        Reply reply = settle(message.withNewKey());
        expect(message.method() + " " + message.path(), 200, reply.status() == 200 ? 200 : reply);
        return reply.json().path("version").asLong(0);
    }

    private Message put(String key) {
        return Message.of("PUT", path + "/rows/" + Session.encode(key), Map.of("a", cellOf(key)));
    }

    private static String cellOf(String key) {
        return "the cell of " + key;
    }

    private Message lookup(long minVersion) {
        return Message.of("POST", path + "/lookup", Map.of("keys", KEYS, "min_version", minVersion));
    }

    /** A row with a wrong cell, or a failure, stands for itself. */
    private static List<String> keysIn(Reply reply) {
        if (reply.status() != 200) {
            return List.of(reply.toString());
        }
        return reply.json()
                .path("rows")
                .valueStream()
                .filter(JsonNode::isObject)
                .map(row -> {
                    String key = row.path("k").asString("");
                    return row.path("a").asString("").equals(cellOf(key)) ? key : row.toString();
                })
                .toList();
    }

    private Message withToken(Message message) {
        return message.with("Authorization", "Bearer " + token);
    }

    private Reply send(Message message) {
        return admin.send(Session.pick(random, cluster.nodes()), message, TIMEOUT);
    }

    private Reply settle(Message message) {
        return await(() -> send(message), Reply::isFinal);
    }

    private Reply settleAt(Node node, Message message) {
        return await(() -> admin.send(node, message, TIMEOUT), Reply::isFinal);
    }

    private static Reply await(Supplier<Reply> attempt, Predicate<Reply> good) {
        return Reply.await(PATIENCE_SECONDS, attempt, good);
    }

    private void expect(String what, Object expected, Object got) {
        recorder.add(new Probe(
                Topic.FORCED_START, path + ": " + what, expected.toString(), got.toString(), recorder.nowMicros()));
    }

    @Override
    public void close() {
        followers.forEach(LocalClient::close);
        admin.close();
    }
}
