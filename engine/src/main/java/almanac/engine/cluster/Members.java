package almanac.engine.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.port.Scheduler;
import almanac.engine.task.Signal;
import almanac.format.cells.KeyHash;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who is in the cluster and who seems to be alive. This steers work and nothing else: nodes may disagree without harm.
 * Any thread may read it.
 */
public final class Members {
    /** The percentage of a node that is fit for all its work. */
    public static final int ALL = 100;
    /** The percentage of a node that has just lost the pointer service or the store. If all have, none is better. */
    public static final int CUT_OFF = 1;
    /** Stands for the percentage of a node that is stopping. It ends what it has begun, and is the last to get more. */
    public static final int LEAVING = -1;

    private static final long PING_TIMEOUT_MILLIS = 700;

    /** For a committer whose tables another can take. Edits must be through again within a second of its freezing. */
    private static final long COMMITTER_TIMEOUT_MILLIS = 400;

    private static final long COMMITTER_PAUSE_MILLIS = 100;
    private static final long IDLE_PAUSE_MILLIS = 1000;
    /** Committers are watched closely for this long after a call to one. */
    private static final long ALERT_MILLIS = 10_000;

    /** Others take a builder's work once it has been cut off for this long. They have to start it over. */
    private static final long BUILDER_CUT_OFF_MILLIS = 2000;

    private static final KeyHash RANKING = new KeyHash(0);

    /** This node's own state. */
    public interface Self {
        boolean hasStarted();

        /** How much of its usual work it is fit for. With 0 it counts as down. */
        int percentage();
    }

    @JsonTypeName("ping")
    public record Ping() implements Call<Health> {
        @Override
        public Class<Health> replyType() {
            return Health.class;
        }
    }

    /** A node's {@link Self#percentage}, and what its {@link Pace} says. */
    public record Health(int percentage, long delayMillis, boolean slow) {}

    /** Spares the others the wait for their next ping. */
    @JsonTypeName("leaving")
    public record Leaving(String node) implements Call<Boolean> {
        @Override
        public Class<Boolean> replyType() {
            return Boolean.class;
        }
    }

    private final Scheduler scheduler;
    private final Calls calls;
    private final Set<String> watched = new HashSet<>();
    /** For each node, what ends the calls that wait for it. Any thread may add one, or take one out. */
    private final Map<String, Set<Runnable>> whenDown = new ConcurrentHashMap<>();

    private final Sides sides;
    private final Detours detours;
    private final Stalls stalls;
    private final Pace pace;
    private final Set<String> slow = ConcurrentHashMap.newKeySet();
    /** The committers whose last ping took long. */
    private final Set<String> late = new HashSet<>();
    /** Since when each builder has been cut off while another was not. */
    private final Map<String, Long> cutOffSinceMillis = new HashMap<>();

    private final Set<String> cutOffBuilders = ConcurrentHashMap.newKeySet();
    private volatile Map<Role, List<String>> byRole;
    private volatile Map<String, String> zones;
    private volatile Predicate<String> isDraining = _ -> false;
    private final Set<String> down = ConcurrentHashMap.newKeySet();
    private final Map<String, Integer> percentages = new ConcurrentHashMap<>();
    private final Signal alerted = new Signal();
    private final Signal committerIsFit = new Signal();
    private boolean isWatching;
    private volatile long alertUntilMillis = Long.MIN_VALUE;

    public Members(List<Member> members, RemoteZones remote, Scheduler scheduler, Calls calls) {
        this.sides = new Sides(calls.self(), remote, this::zoneOf);
        this.scheduler = scheduler;
        this.calls = calls;
        this.detours = new Detours(scheduler, calls);
        this.stalls = new Stalls(scheduler, calls);
        this.pace = new Pace(scheduler, stalls);
        this.byRole = byRole(members);
        this.zones = zones(members);
    }

    /** Starts watching the others. Draining nodes get work only when no other is alive. */
    public void start(Self self, Predicate<String> isDraining) {
        this.isDraining = isDraining;
        calls.answerLater(
                Ping.class,
                _ -> CompletableFuture.completedFuture(
                        new Health(self.percentage(), pace.delayMillis(), pace.isSlow())));
        calls.answer(Leaving.class, leaving -> {
            percentages.put(leaving.node(), LEAVING);
            return true;
        });
        stalls.answerOthers();
        // In a cold start, pings would only take processor time from the pointer service.
        scheduler.startVital("watch", () -> {
            while (!self.hasStarted()) {
                scheduler.sleep(20);
            }
            isWatching = true;
            watch();
            pace.watch(
                    this::alike,
                    () -> with(Role.COMMIT).contains(calls.self())
                            || with(Role.POINTER).contains(calls.self()));
        });
    }

    /** Gives how long a synced write takes now, which counts toward this node's being {@linkplain #isSlow slow}. */
    public void watchDisk(LongSupplier millis) {
        pace.watchDisk(millis);
    }

    /** The one listener is told whenever this node turns {@linkplain #isSlow slow}, or well. It must not wait. */
    public void onSlowness(Consumer<Boolean> listener) {
        pace.onChange(listener);
    }

    /** Takes in a new list of nodes. A newcomer counts as down until it has answered. Tasks only. */
    public void replace(List<Member> members) {
        Map<Role, List<String>> next = byRole(members);
        Stream.of(Role.SERVE, Role.BUILD, Role.COMMIT)
                .flatMap(role -> requireNonNull(next.get(role)).stream())
                .filter(node -> !watched.contains(node) && (isWatching || !zones.containsKey(node)))
                .forEach(down::add);
        zones = zones(members);
        byRole = next;
        if (isWatching) {
            watch();
        }
    }

    public List<String> with(Role role) {
        return requireNonNull(byRole.get(role));
    }

    public List<String> all() {
        return byRole.values().stream()
                .flatMap(List::stream)
                .distinct()
                .sorted()
                .toList();
    }

    /** Empty for a node that has none. */
    public String zoneOf(String node) {
        return zones.getOrDefault(node, "");
    }

    public Sides sides() {
        return sides;
    }

    /** The nodes at home that mirror every table, in the order in which to ask them about one: live committers first. */
    public List<String> withWholeMap(String table) {
        Set<String> nodes = new LinkedHashSet<>();
        Stream.of(Role.COMMIT, Role.BUILD, Role.POINTER).forEach(role -> nodes.addAll(ranked(role, table)));
        return liveFirst(List.copyOf(nodes));
    }

    public boolean isLive(String node) {
        return !down.contains(node);
    }

    /**
     * Whether it has been far slower than its like for some seconds. It should get only the work that no other can take, and
     * nothing should wait for it. Known of this node, and of those that commit, build or serve. When all are slow, none is.
     */
    public boolean isSlow(String node) {
        return node.equals(calls.self()) ? pace.isSlow() : slow.contains(node);
    }

    /** Whether to wait for one of some nodes that do the same work: it is live, and not slow unless all live ones are. */
    public boolean isPromptAmong(String node, List<String> alike) {
        return isLive(node)
                && (!isSlow(node) || alike.stream().filter(this::isLive).allMatch(this::isSlow));
    }

    /** Whether it is live, or at least answers by way of another node. {@link #call} takes that way. */
    public boolean isReachable(String node) {
        return isLive(node) || detours.wayTo(node) != null;
    }

    /** Whether a request that is with this builder can be expected to end. */
    public boolean isWorthWaitingFor(String builder) {
        return isLive(builder) && !isCutOff(builder);
    }

    /** Whether this builder answers, but lacks the store or the pointer service while another has both. */
    public boolean isCutOff(String builder) {
        return cutOffBuilders.contains(builder);
    }

    public boolean isLeaving(String node) {
        return percentage(node) == LEAVING;
    }

    /**
     * The nodes of a role in the order in which they should take on a piece of work: live ones first. A committer need
     * only be reachable, since a second one would lose its swaps to it.
     */
    public List<String> ranked(Role role, String work) {
        List<String> all = with(role);
        if (all.size() <= 1) {
            return all;
        }
        long workHash = RANKING.of(work.getBytes(UTF_8));
        List<String> nodes = new ArrayList<>(all);
        nodes.sort(Comparator.comparingLong(node -> mix(workHash + node.hashCode() * 0x9E3779B97F4A7C15L)));
        if (role == Role.COMMIT && isAnyCommitterFitForAll()) {
            nodes.sort(fitFirst(workHash));
        }
        if (role != Role.SERVE) {
            nodes.sort(Comparator.comparing(this::isSlow));
        }
        if (role == Role.COMMIT) {
            nodes.sort(Comparator.comparing(node -> percentage(node) == CUT_OFF));
        }
        nodes.sort(Comparator.comparing(isDraining::test));
        nodes.sort(Comparator.comparing(this::isLeaving));
        if (role == Role.BUILD) {
            nodes.sort(Comparator.comparing(this::isCutOff));
        }
        return first(role == Role.COMMIT ? this::isReachable : this::isLive, nodes);
    }

    /** Puts last the nodes whose percentage doesn't yet, or no longer, take in the work that has this hash. */
    public Comparator<String> fitFirst(long workHash) {
        return Comparator.comparing(node -> isLive(node) && !isFitFor(node, workHash));
    }

    public boolean isFitFor(String node, long workHash) {
        return percentage(node) > Math.floorMod(workHash, ALL) && !isSlow(node);
    }

    public boolean isAnotherCommitterFitForAll(String self) {
        return with(Role.COMMIT).stream().anyMatch(node -> !node.equals(self) && percentage(node) == ALL);
    }

    /** Whether any can be expected to save a write. One that is stopping still does. */
    public boolean isAnyCommitterFit() {
        return with(Role.COMMIT).stream().anyMatch(node -> isReachable(node) && percentage(node) != CUT_OFF);
    }

    /** Returns whether there is one. Tasks only. */
    public boolean awaitFitCommitter(long mostMillis) {
        return committerIsFit.awaitUntil(scheduler, this::isAnyCommitterFit, mostMillis);
    }

    /** Tells every node that this one is stopping, and waits a little for them to have heard. Tasks only. */
    public void announceLeaving(String self) {
        CompletableFuture<?>[] told = all().stream()
                .map(node -> calls.send(node, new Leaving(self), PING_TIMEOUT_MILLIS))
                .toArray(CompletableFuture[]::new);
        scheduler.awaitDone(CompletableFuture.allOf(told), PING_TIMEOUT_MILLIS);
    }

    /** The slow ones come last of those. */
    public List<String> liveFirst(List<String> nodes) {
        return first(this::isLive, slow.isEmpty() ? nodes : first(node -> !isSlow(node), nodes));
    }

    private static List<String> first(Predicate<String> goesFirst, List<String> nodes) {
        List<String> ordered = new ArrayList<>(nodes.size());
        int ahead = 0;
        for (String node : nodes) {
            ordered.add(goesFirst.test(node) ? ahead++ : ordered.size(), node);
        }
        return ordered;
    }

    /**
     * Calls a node, and gives up early with {@code UNAVAILABLE} if it is seen to go down, so that a frozen node costs
     * little even when the call may take long. Any task, as far as {@link Calls#send} allows.
     */
    public <R> R call(String node, Call<R> call, long timeoutMillis) {
        return call(node, call, timeoutMillis, UnaryOperator.identity());
    }

    /** The same, but it also gives up on a committer that turns slow beside a prompt one. */
    public <R> R callCommitter(String node, Call<R> call, long timeoutMillis) {
        return call(node, call, timeoutMillis, reply -> untilDown(whilePrompt(node), node, reply));
    }

    private <R> R call(String node, Call<R> call, long timeoutMillis, UnaryOperator<CompletableFuture<R>> watching) {
        String way = isLive(node) ? null : detours.wayTo(node);
        if (way != null) {
            alertFor(node);
            return scheduler.await(untilDown(
                    roundabout(node), node, watching.apply(calls.sendThrough(way, node, call, timeoutMillis))));
        }
        CompletableFuture<R> reply = watching.apply(send(node, call, timeoutMillis));
        // A node that seemed down beforehand gets a fair chance: it may be back.
        if (!isLive(node) && !scheduler.awaitDone(reply, PING_TIMEOUT_MILLIS) && !isLive(node)) {
            throw silent(node);
        }
        return scheduler.await(untilDown(node, node, reply));
    }

    /** As {@link #call} without the wait, for a node that seems alive. It also gives up on a committer that turns slow beside a prompt one. Any thread, as far as {@link Calls#send} allows. */
    public <R> CompletableFuture<R> callLive(String node, Call<R> call, long timeoutMillis) {
        return untilDown(briskly(node), node, send(node, call, timeoutMillis));
    }

    private <R> CompletableFuture<R> send(String node, Call<R> call, long timeoutMillis) {
        CompletableFuture<R> reply = calls.send(node, call, timeoutMillis);
        alertFor(node);
        return reply;
    }

    private void alertFor(String node) {
        if (with(Role.COMMIT).contains(node)) {
            alert();
        }
    }

    /** What the calls wait for that reach a node through another. */
    private static String roundabout(String node) {
        return "round to " + node;
    }

    /** What those of {@link #callLive} wait for. */
    private static String briskly(String node) {
        return "briskly to " + node;
    }

    /** And those of {@link #callCommitter}, whichever way they take. */
    private static String whilePrompt(String node) {
        return "while prompt to " + node;
    }

    private <R> CompletableFuture<R> untilDown(String link, String node, CompletableFuture<R> reply) {
        Runnable giveUp = () -> reply.completeExceptionally(silent(node));
        Set<Runnable> waiting = whenDown.computeIfAbsent(link, _ -> Collections.synchronizedSet(new LinkedHashSet<>()));
        waiting.add(giveUp);
        reply.whenComplete((_, _) -> waiting.remove(giveUp));
        return reply;
    }

    private void giveUpCallsTo(String node) {
        giveUpCallsOn(node);
        giveUpCallsOn(briskly(node));
    }

    private void giveUpCallsOn(String link) {
        List.copyOf(whenDown.getOrDefault(link, Set.of())).forEach(Runnable::run);
    }

    private static AlmanacException silent(String node) {
        return ErrorCode.UNAVAILABLE.because("Node " + node + " doesn't answer. Try again.");
    }

    /** Committers are watched most closely while this node calls them, because edits wait on them. */
    private void watch() {
        Map<String, Long> pauses = new TreeMap<>();
        with(Role.SERVE).forEach(node -> pauses.put(node, IDLE_PAUSE_MILLIS));
        with(Role.COMMIT).forEach(node -> pauses.put(node, IDLE_PAUSE_MILLIS));
        with(Role.BUILD).forEach(node -> pauses.put(node, 400L));
        pauses.forEach((node, pause) -> {
            if (watched.add(node)) {
                scheduler.startVital("watch", () -> watchWhileMember(node, pause));
            }
        });
    }

    /** A node that was removed may still be ending calls, so it is watched until those are over. */
    private void watchWhileMember(String node, long pauseMillis) {
        BooleanSupplier isUrgent = () -> isAlert() && with(Role.COMMIT).contains(node);
        while (byRole.values().stream().anyMatch(nodes -> nodes.contains(node))
                || Stream.of(node, briskly(node))
                        .anyMatch(link -> !whenDown.getOrDefault(link, Set.of()).isEmpty())) {
            scheduler.troubles().attempt("ping", node, () -> ping(node));
            scheduler.sleep(COMMITTER_PAUSE_MILLIS);
            alerted.awaitUntil(scheduler, isUrgent, pauseMillis - COMMITTER_PAUSE_MILLIS);
        }
        watched.remove(node);
        whenDown.remove(node);
        whenDown.remove(briskly(node));
        whenDown.remove(whilePrompt(node));
        giveUpCallsOn(roundabout(node));
        whenDown.remove(roundabout(node));
        percentages.remove(node);
        slow.remove(node);
        late.remove(node);
        pace.forget(node);
        detours.forget(node);
        cutOffSinceMillis.remove(node);
        cutOffBuilders.remove(node);
        // Placements may name it for a while yet.
        down.add(node);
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

    private static Map<String, String> zones(List<Member> members) {
        return members.stream().collect(Collectors.toMap(Member::id, Member::zone));
    }

    private void ping(String node) {
        long timeoutMillis = with(Role.COMMIT).contains(node) && isAnotherCommitterFitForAll(node)
                ? COMMITTER_TIMEOUT_MILLIS
                : PING_TIMEOUT_MILLIS;
        boolean wasLeaving = isLeaving(node);
        long sentMillis = scheduler.monotonicMillis();
        AtomicLong endMillis = new AtomicLong();
        CompletableFuture<Optional<Health>> answer = calls.send(node, new Ping(), PING_TIMEOUT_MILLIS)
                .whenComplete((_, _) -> endMillis.set(scheduler.monotonicMillis()))
                .thenApply(Optional::of)
                .exceptionally(_ -> Optional.empty());
        boolean isOverdue = timeoutMillis < PING_TIMEOUT_MILLIS && !scheduler.awaitDone(answer, timeoutMillis);
        Optional<Health> reply = isOverdue ? Optional.empty() : scheduler.await(answer);
        if (isOverdue) {
            endMillis.set(scheduler.monotonicMillis());
            scheduler.start(
                    "overdue ping",
                    () -> noteOverdue(node, scheduler.await(answer).isPresent()));
        }
        // The news that a node is stopping may overtake its last answer.
        int percentage = reply.map(said -> !wasLeaving && isLeaving(node) ? LEAVING : said.percentage())
                // A remote node that has lost home is of use only to its own zone.
                .filter(said -> said != CUT_OFF || !sides.isRemote(node) || sides.isOnOwnSide(node))
                .orElse(0);
        // In an election all lose the pointer service, and by a second ping the others have said so too.
        boolean stillCutOff = percentage == CUT_OFF && percentage(node) == CUT_OFF;
        percentages.put(node, percentage);
        if (percentage != 0) {
            down.remove(node);
        } else {
            down.add(node);
        }
        if (percentage == 0 || (stillCutOff && with(Role.COMMIT).contains(node) && isAnyFitForSome(Role.COMMIT))) {
            giveUpCallsTo(node);
        }
        if (reply.isPresent()) {
            detours.forget(node);
        } else if (with(Role.COMMIT).contains(node) || with(Role.BUILD).contains(node)) {
            detours.seek(node, liveBesides(node));
        }
        if (percentage == 0 && detours.wayTo(node) == null) {
            giveUpCallsOn(roundabout(node));
        }
        if (isAnyCommitterFit()) {
            committerIsFit.raise();
        }
        noteWhetherCutOff(node);
        notePace(node, reply.orElse(null), endMillis.get() - sentMillis);
    }

    private void notePace(String node, @Nullable Health health, long roundTripMillis) {
        if (health == null || health.percentage() == 0 || node.equals(calls.self())) {
            pace.forget(node);
        } else {
            pace.heard(node, health.delayMillis(), roundTripMillis);
        }
        boolean keepsBeingLate = noteLateness(node, roundTripMillis);
        if (health != null && (health.slow() || keepsBeingLate)) {
            noteSlow(node);
        } else if (health != null) {
            slow.remove(node);
        }
    }

    /** A committer that answers in the end is slow and not cut off, so no detour should lead to it. */
    private void noteOverdue(String node, boolean hasAnswered) {
        if (hasAnswered && late.contains(node) && isAnyCommitterPunctual()) {
            noteSlow(node);
        }
    }

    /** This node's pings to itself pass none of its queues. Two busy committers would each take itself for the prompt one. */
    private boolean isAnyCommitterPunctual() {
        return with(Role.COMMIT).stream()
                .anyMatch(node -> !node.equals(calls.self()) && isLive(node) && !late.contains(node));
    }

    /**
     * Whether this committer has been late with two pings in a row, while another is prompt. One that runs only for moments
     * answers just in time, and may need seconds to find out that it is slow.
     */
    private boolean noteLateness(String node, long roundTripMillis) {
        if (roundTripMillis <= COMMITTER_TIMEOUT_MILLIS / 2
                || !with(Role.COMMIT).contains(node)) {
            late.remove(node);
            return false;
        }
        return !late.add(node) && isAnyCommitterPunctual();
    }

    private void noteSlow(String node) {
        if (slow.add(node) && !isPromptAmong(node, with(Role.COMMIT))) {
            giveUpCallsOn(briskly(node));
            giveUpCallsOn(whilePrompt(node));
        }
    }

    /** The other watched nodes that could take this one's work, or all of them if there are none. */
    private Collection<String> alike() {
        List<String> alike = Stream.of(Role.COMMIT, Role.BUILD, Role.SERVE)
                .map(this::with)
                .filter(nodes -> nodes.contains(calls.self()))
                .flatMap(List::stream)
                .filter(sides::isOnOwnSide)
                .distinct()
                .toList();
        return alike.size() > 1 ? alike : watched;
    }

    private List<String> liveBesides(String node) {
        return Stream.of(Role.COMMIT, Role.BUILD, Role.SERVE)
                .flatMap(role -> with(role).stream())
                .distinct()
                .filter(other -> isLive(other) && !other.equals(node) && !other.equals(calls.self()))
                .toList();
    }

    private void noteWhetherCutOff(String node) {
        long nowMillis = scheduler.monotonicMillis();
        if (percentage(node) != CUT_OFF || !with(Role.BUILD).contains(node) || !isAnyFitForSome(Role.BUILD)) {
            cutOffSinceMillis.remove(node);
            cutOffBuilders.remove(node);
        } else if (nowMillis - cutOffSinceMillis.computeIfAbsent(node, _ -> nowMillis) >= BUILDER_CUT_OFF_MILLIS
                && cutOffBuilders.add(node)) {
            giveUpCallsTo(node);
        }
    }

    private int percentage(String node) {
        return percentages.getOrDefault(node, ALL);
    }

    private boolean isAnyFitForSome(Role role) {
        return with(role).stream().anyMatch(node -> percentage(node) > CUT_OFF);
    }

    private boolean isAnyCommitterFitForAll() {
        return with(Role.COMMIT).stream().anyMatch(node -> percentage(node) == ALL);
    }

    private void alert() {
        long nowMillis = scheduler.monotonicMillis();
        long wasUntilMillis = alertUntilMillis;
        // Each write would take the field's cache line from all the threads that send edits.
        if (nowMillis + ALERT_MILLIS > wasUntilMillis) {
            alertUntilMillis = nowMillis + ALERT_MILLIS;
        }
        if (nowMillis >= wasUntilMillis) {
            scheduler.start("alert", alerted::raise);
        }
    }

    private boolean isAlert() {
        return scheduler.monotonicMillis() < alertUntilMillis;
    }

    private static long mix(long value) {
        long mixed = (value ^ value >>> 30) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ mixed >>> 27) * 0x94D049BB133111EBL;
        return mixed ^ mixed >>> 31;
    }
}
