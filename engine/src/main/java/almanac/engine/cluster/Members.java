package almanac.engine.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import almanac.engine.AlmanacException;
import almanac.engine.ErrorCode;
import almanac.engine.Role;
import almanac.engine.port.Scheduler;
import almanac.engine.task.Tasks;
import almanac.format.KeyHash;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who is in the cluster and who seems to be alive. This steers work and nothing else: nodes may disagree without harm.
 * Any thread may read it.
 */
public final class Members {
    private static final long PING_TIMEOUT_MILLIS = 700;
    /** A new process has neither compiled code nor caches, so it asks for its tables bit by bit, over this long. */
    private static final long WARM_UP_MILLIS = 10_000;

    private static final int ALL = 100;
    private static final KeyHash RANKING = new KeyHash(0);

    /** Answered with the percentage of its usual work that the node is fit for. */
    public record Ping() implements Call<Integer> {
        @Override
        public Class<Integer> replyType() {
            return Integer.class;
        }
    }

    private final Scheduler scheduler;
    private final Calls calls;
    private final Set<String> watched = new HashSet<>();
    /** For each node, what ends the calls that wait for it. */
    private final Map<String, Set<Runnable>> whenDown = new HashMap<>();

    private volatile Map<Role, List<String>> byRole;
    private volatile Predicate<String> isDraining = _ -> false;
    private final Set<String> down = ConcurrentHashMap.newKeySet();
    private final Map<String, Integer> percentages = new ConcurrentHashMap<>();
    private @Nullable Long fitSinceMillis;

    public Members(List<Member> members, Scheduler scheduler, Calls calls) {
        this.scheduler = scheduler;
        this.calls = calls;
        this.byRole = byRole(members);
    }

    /** Starts watching the others. Draining nodes get work only when no other is alive. */
    public void start(BooleanSupplier isFit, Predicate<String> isDraining) {
        this.isDraining = isDraining;
        calls.answer(Ping.class, _ -> isFit.getAsBoolean() ? ownPercentage() : 0);
        watch();
    }

    /** Takes in a new list of nodes. A newcomer counts as down until it has answered. Tasks only. */
    public void replace(List<Member> members) {
        Map<Role, List<String>> next = byRole(members);
        Stream.of(Role.SERVE, Role.BUILD, Role.COMMIT)
                .flatMap(role -> requireNonNull(next.get(role)).stream())
                .filter(node -> !watched.contains(node))
                .forEach(down::add);
        byRole = next;
        watch();
    }

    public List<String> with(Role role) {
        return requireNonNull(byRole.get(role));
    }

    public boolean isLive(String node) {
        return !down.contains(node);
    }

    /** The nodes of a role in the order in which they should take on a piece of work: live ones first. */
    public List<String> ranked(Role role, String work) {
        long workHash = RANKING.of(work.getBytes(UTF_8));
        List<String> nodes = new ArrayList<>(with(role));
        nodes.sort(Comparator.comparingLong(node -> mix(workHash + node.hashCode() * 0x9E3779B97F4A7C15L)));
        if (role == Role.COMMIT && nodes.stream().anyMatch(node -> percentage(node) == ALL)) {
            int place = Math.floorMod(workHash, ALL);
            nodes.sort(Comparator.comparing(node -> isLive(node) && percentage(node) <= place));
        }
        nodes.sort(Comparator.comparing(isDraining::test));
        return liveFirst(nodes);
    }

    public List<String> liveFirst(List<String> nodes) {
        List<String> ordered = new ArrayList<>(nodes.size());
        int live = 0;
        for (String node : nodes) {
            ordered.add(isLive(node) ? live++ : ordered.size(), node);
        }
        return ordered;
    }

    /**
     * Calls a node, and gives up early with {@code UNAVAILABLE} if it is seen to go down, so that a frozen node costs
     * little even when the call may take long. Tasks only.
     */
    public <R> R call(String node, Call<R> call, long timeoutMillis) {
        CompletableFuture<R> reply = calls.send(node, call, timeoutMillis);
        // A node that seemed down beforehand gets a fair chance: it may be back.
        if (!isLive(node) && !scheduler.awaitDone(reply, PING_TIMEOUT_MILLIS) && !isLive(node)) {
            throw silent(node);
        }
        Runnable giveUp = () -> reply.completeExceptionally(silent(node));
        Set<Runnable> waiting = whenDown.computeIfAbsent(node, _ -> new LinkedHashSet<>());
        waiting.add(giveUp);
        try {
            return scheduler.await(reply);
        } finally {
            waiting.remove(giveUp);
        }
    }

    private void markDown(String node) {
        down.add(node);
        List.copyOf(whenDown.getOrDefault(node, Set.of())).forEach(Runnable::run);
    }

    private static AlmanacException silent(String node) {
        return ErrorCode.UNAVAILABLE.because("Node " + node + " doesn't answer. Try again.");
    }

    /** Committers are watched most closely, because edits wait on them. */
    private void watch() {
        Map<String, Integer> pauses = new TreeMap<>();
        with(Role.SERVE).forEach(node -> pauses.put(node, 1000));
        with(Role.BUILD).forEach(node -> pauses.put(node, 400));
        with(Role.COMMIT).forEach(node -> pauses.put(node, 150));
        pauses.forEach((node, pause) -> {
            if (watched.add(node)) {
                Tasks.repeat(scheduler, "ping " + node, pause, () -> ping(node));
            }
        });
    }

    private static Map<Role, List<String>> byRole(List<Member> members) {
        Map<Role, List<String>> byRole = new HashMap<>();
        for (Role role : Role.values()) {
            byRole.put(
                    role,
                    members.stream()
                            .filter(member -> member.roles().contains(role))
                            .map(Member::id)
                            .toList());
        }
        return byRole;
    }

    private void ping(String node) {
        int percentage = scheduler.await(
                calls.send(node, new Ping(), PING_TIMEOUT_MILLIS).exceptionally(_ -> 0));
        percentages.put(node, percentage);
        if (percentage > 0) {
            down.remove(node);
        } else {
            markDown(node);
        }
    }

    private int percentage(String node) {
        return percentages.getOrDefault(node, ALL);
    }

    private int ownPercentage() {
        if (fitSinceMillis == null) {
            fitSinceMillis = scheduler.monotonicMillis();
        }
        return Math.clamp((scheduler.monotonicMillis() - fitSinceMillis) * ALL / WARM_UP_MILLIS, 1, ALL);
    }

    private static long mix(long value) {
        long mixed = (value ^ value >>> 30) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ mixed >>> 27) * 0x94D049BB133111EBL;
        return mixed ^ mixed >>> 31;
    }
}
