package almanac.engine.members;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Draining;
import almanac.engine.catalog.Membership;
import almanac.engine.catalog.Membership.Entry;
import almanac.engine.catalog.Membership.State;
import almanac.engine.cluster.Calls;
import almanac.engine.core.Role;
import almanac.engine.port.Scheduler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Which nodes answer, and for how long each has or hasn't. It chooses the steps, and none is safe only if it is right. Tasks only. */
final class Survey {
    private static final long ANSWER_MILLIS = 2000;
    /** A longer time between two rounds means that this node was paused, and says nothing of the others. */
    private static final long LONGEST_ROUND_MILLIS = 2 * ANSWER_MILLIS;
    /** A leaving node is waited for this long. */
    private static final long SILENT_MILLIS = 5000;
    /** A replaced node must answer for this long before it is relied on again. */
    private static final long STEADY_MILLIS = 10_000;

    private final Scheduler scheduler;
    private final Catalog catalog;
    private final Calls calls;
    private final Policy policy;
    private final Map<String, Long> awayMillis = new HashMap<>();
    private final Map<String, Long> upMillis = new HashMap<>();
    private Map<String, Checkup> answers = Map.of();
    private boolean isOutage;
    private long askedMillis;

    Survey(Scheduler scheduler, Catalog catalog, Calls calls, Policy policy) {
        this.scheduler = scheduler;
        this.catalog = catalog;
        this.calls = calls;
        this.policy = policy;
        this.askedMillis = scheduler.monotonicMillis();
    }

    /** The answers of those that give one soon, by id. */
    Map<String, Checkup> ask(List<Entry> nodes) {
        Map<String, CompletableFuture<Checkup>> asked = new TreeMap<>();
        nodes.forEach(node -> asked.put(node.id(), calls.send(node.id(), new Checkup.Ask(), ANSWER_MILLIS)));
        Map<String, Checkup> given = new TreeMap<>();
        asked.forEach((id, answer) -> {
            if (scheduler.await(answer.handle((_, failure) -> failure == null))) {
                given.put(id, scheduler.await(answer));
            }
        });
        return given;
    }

    /** Asks the nodes that vote, store or drain. */
    void take(Membership membership) {
        List<Entry> nodes = membership.nodes().stream()
                .filter(node -> keepsData(node) || Draining.includes(catalog, node.id()))
                .toList();
        answers = ask(nodes);
        isOutage = !catalog.isFollowing() || areTooManyDown(nodes);
        long millis = Math.min(scheduler.monotonicMillis() - askedMillis, LONGEST_ROUND_MILLIS);
        askedMillis = scheduler.monotonicMillis();
        List<String> ids = nodes.stream().map(Entry::id).toList();
        upMillis.keySet().retainAll(answers.keySet());
        awayMillis.keySet().removeIf(id -> isUp(id) || !ids.contains(id));
        for (Entry node : nodes) {
            // In an outage the clocks stand, so the last nodes to return from it get their full time.
            long counted = isUp(node.id()) || node.isLeaving() || !keepsData(node) || !isOutage ? millis : 0;
            (isUp(node.id()) ? upMillis : awayMillis).compute(node.id(), (_, sum) -> sum == null ? 0 : sum + counted);
        }
    }

    /** More than one failure domain is more likely a partition or a restart than a loss. */
    private boolean areTooManyDown(List<Entry> surveyed) {
        List<Entry> nodes = surveyed.stream()
                .filter(node -> keepsData(node) && node.state() != State.REPLACED)
                .toList();
        return zonesOf(down(nodes)) > 1
                || Stream.of(Role.POINTER, Role.STORE)
                        .map(role ->
                                nodes.stream().filter(node -> node.has(role)).toList())
                        .anyMatch(
                                peers -> zonesOf(peers) == 1 && 3 * down(peers).size() > peers.size());
    }

    private List<Entry> down(List<Entry> nodes) {
        return nodes.stream().filter(node -> !isUp(node.id())).toList();
    }

    private static long zonesOf(List<Entry> nodes) {
        return nodes.stream().map(node -> node.member().zone()).distinct().count();
    }

    static boolean keepsData(Entry node) {
        return node.has(Role.POINTER) || node.has(Role.STORE);
    }

    List<String> up() {
        return List.copyOf(answers.keySet());
    }

    boolean isUp(String id) {
        return answers.containsKey(id);
    }

    boolean isSteady(String id) {
        return upMillis.getOrDefault(id, -1L) >= Math.min(STEADY_MILLIS, policy.replaceAfterMillis());
    }

    boolean isSilent(String id) {
        return awayMillis.getOrDefault(id, 0L) >= SILENT_MILLIS;
    }

    /** Whether it is time to replace the node. */
    boolean isOverdue(String id) {
        return !isOutage
                && policy.replaceAfterMillis() > 0
                && awayMillis.getOrDefault(id, 0L) >= policy.replaceAfterMillis();
    }

    boolean mayRunUploads(String id) {
        Checkup answer = answers.get(id);
        return answer == null ? !isSilent(id) : answer.runningUploads() > 0;
    }

    Optional<Checkup.Store> store(String id) {
        return Optional.ofNullable(answers.get(id)).map(Checkup::store);
    }
}
