package almanac.checker.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.checker.record.Entry.Call;
import almanac.checker.record.Entry.Step;
import almanac.checker.record.Keying;
import almanac.checker.record.Recorder;
import almanac.checker.record.Request;
import almanac.checker.workload.Cluster.Node;
import almanac.checker.workload.Http.Message;
import almanac.checker.workload.Http.Reply;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** What all clients of one table share: the way to the cluster, the record, and the newest version that they know. */
final class Session {
    private final Supplier<Cluster> cluster;
    final Http http;
    private final String secondToken;
    final Recorder recorder;
    final String tenant;
    final Profile profile;
    private final AtomicLong newestVersion = new AtomicLong();
    private final AtomicLong serial = new AtomicLong();

    Session(
            Supplier<Cluster> cluster,
            Http http,
            String secondToken,
            Recorder recorder,
            String tenant,
            Profile profile) {
        this.cluster = cluster;
        this.http = http;
        this.secondToken = secondToken;
        this.recorder = recorder;
        this.tenant = tenant;
        this.profile = profile;
    }

    Cluster cluster() {
        return cluster.get();
    }

    Keying keying() {
        return profile.keying();
    }

    String path() {
        return "/v1/tenants/" + tenant + "/tables/" + profile.table();
    }

    String rowPath(String key) {
        return path() + "/rows/" + encode(key);
    }

    static String encode(String text) {
        return URLEncoder.encode(text, UTF_8).replace("+", "%20");
    }

    long newestVersion() {
        return newestVersion.get();
    }

    /** A number that this table's clients have not used before. */
    long unique() {
        return serial.incrementAndGet();
    }

    Node anyNode(RandomGenerator random) {
        return pick(random, cluster().nodes());
    }

    static <T> T pick(RandomGenerator random, List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    Call call(Node node, String key, Step step, Request request, Message message, Duration timeout) {
        return call(node, key, step, request, target -> http.send(target, signed(request, message), timeout));
    }

    Message signed(Request request, Message message) {
        return request instanceof Request.Upload upload && upload.isOfSecondSender()
                ? message.with("Authorization", "Bearer " + secondToken)
                : message;
    }

    Call call(Node node, String key, Step step, Request request, Function<Node, Reply> attempt) {
        long start = recorder.nowMicros();
        return record(node, key, step, request, start, attempt.apply(node));
    }

    Call record(Node node, String key, Step step, Request request, long start, Reply reply) {
        long end = recorder.nowMicros();
        Call call = new Call(profile.table(), key, step, node.id(), start, end, reply.status(), request, reply.json());
        newestVersion.accumulateAndGet(call.version(), Math::max);
        return recorder.add(call);
    }

    /** Repeats an attempt, given its number, until it is good or the thread is interrupted. */
    static Call until(Predicate<Call> good, IntFunction<Call> attempt) {
        for (int number = 0; ; number++) {
            Call call = attempt.apply(number);
            if (good.test(call) || Thread.currentThread().isInterrupted()) {
                return call;
            }
            pause(Math.min(500, 20 + 10L * number));
        }
    }

    /** Returns whether the condition came to hold within so many seconds. */
    static boolean await(int seconds, BooleanSupplier condition) {
        long endNanos = System.nanoTime() + seconds * 1_000_000_000L;
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - endNanos > 0 || Thread.currentThread().isInterrupted()) {
                return false;
            }
            pause(200);
        }
        return true;
    }

    static void pause(long millis) {
        LockSupport.parkNanos(millis * 1_000_000);
    }
}
