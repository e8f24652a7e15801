package almanac.checker.workload;

import almanac.checker.record.Entry.Probe;
import almanac.checker.record.Entry.Topic;
import almanac.checker.record.Recorder;
import almanac.checker.workload.Http.Reply;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;

/**
 * The workload's {@link LocalClient}. It may fail any one lookup, and its frequent restarts would hide that it has stopped answering.
 * So while it has failed all lookups of a table for some seconds, it is left alone, and must come to answer. Thread-safe.
 */
final class WatchedClient {
    private static final long SUSPECT_MICROS = 3_000_000;

    /** It must reach a node, which a fault may put off. */
    private static final int ANSWER_SECONDS = 150;

    /** The first of the lookups that have failed in a row. */
    private record Failure(List<String> keys, long micros) {}

    private final LocalClient client;
    private final Recorder recorder;
    private final Map<String, Failure> failing = new ConcurrentHashMap<>();

    WatchedClient(LocalClient client, Recorder recorder) {
        this.client = client;
        this.recorder = recorder;
    }

    Reply lookUp(String table, List<String> keys, long minVersion) {
        Reply reply = client.lookUp(table, keys, minVersion);
        if (isAnswer(reply)) {
            failing.remove(table);
        } else if (minVersion == 0) {
            failing.putIfAbsent(table, new Failure(keys, recorder.nowMicros()));
        }
        return reply;
    }

    /** Freezes or restarts it. */
    void disturb(RandomGenerator random) {
        if (random.nextInt(3) == 0) {
            client.freeze(1 + random.nextInt(8));
            return;
        }
        checkAnswers();
        client.restart(random);
        failing.clear();
    }

    private void checkAnswers() {
        boolean runs = !client.hasEndedByItself();
        expect("It still runs", runs);
        long suspectMicros = recorder.nowMicros() - SUSPECT_MICROS;
        Map<String, Failure> suspects = new HashMap<>(failing);
        suspects.values().removeIf(failure -> failure.micros() > suspectMicros);
        if (runs && !suspects.isEmpty()) {
            boolean answers = Session.await(ANSWER_SECONDS, () -> {
                suspects.entrySet()
                        .removeIf(table -> isAnswer(
                                client.lookUp(table.getKey(), table.getValue().keys(), 0)));
                return suspects.isEmpty();
            });
            expect("It answers again, with these left: " + suspects.keySet(), answers);
        }
    }

    /** One table is dropped now and then. */
    private static boolean isAnswer(Reply reply) {
        return reply.status() == 200 || reply.status() == 404;
    }

    private void expect(String what, boolean holds) {
        recorder.add(new Probe(Topic.LOCAL_CLIENT, what, "true", Boolean.toString(holds), recorder.nowMicros()));
    }
}
