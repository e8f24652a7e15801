package almanac.client;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Carries lookups in batches to the client's own URLs, for a lane that reaches no serving node, as behind a load balancer.
 * Only its lane's thread touches it.
 */
final class HttpCarrier implements Carrier {
    private static final long TRIAL_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final int TRIAL_TABLES = 8;
    private static final int MOST_BATCHES = 8;
    private static final int MOST_ATTEMPTS = 5;
    private static final int BATCH_BYTES = 128 << 10;

    /**
     * A lane that has had a link sends nothing more while so many bytes are unanswered, late and repeated ones too. Its serving nodes
     * are probably loading their copies, and each lookup that waits there takes their time from that.
     */
    static final int STOPGAP_BYTES = 32 << 10;

    private final Lane lane;
    private final Loop loop;
    private final Transport transport;
    private final LookupOptions options;
    private final Rests rests;
    /** Those that may share a request with any. */
    private final Backlog backlog = new Backlog();
    /** By {@link PendingLookup.Trouble#company}, which take turns. */
    private final Map<Object, Backlog> queued = new LinkedHashMap<>();
    /** The batches that are neither answered nor late. */
    private final Set<Post> awaited = new HashSet<>();

    private final Set<KnownTable> confirming = new HashSet<>();

    /** For the next trial. */
    private final List<Query> untried = new ArrayList<>();

    private @Nullable Query lastAnswered;
    private long openBytes;
    private boolean hasAnswered;
    private boolean hasFailed;
    private long triedOutAtNanos = System.nanoTime() - TRIAL_GAP_NANOS;

    private static final class Post {
        final List<PendingLookup> lookups = new ArrayList<>();
        final List<HttpNode> tried = new ArrayList<>();
        final List<Future<?>> replies = new ArrayList<>();

        final List<Future<?>> timers = new ArrayList<>();
        int bytes;
        int open;
        boolean isThrottled;
        boolean hasEnded;

        void end() {
            timers.forEach(timer -> timer.cancel(false));
            replies.forEach(reply -> reply.cancel(true));
            hasEnded = true;
        }
    }

    HttpCarrier(Lane lane, Loop loop, Transport transport, LookupOptions options) {
        this.lane = lane;
        this.loop = loop;
        this.transport = transport;
        this.options = options;
        this.rests = new Rests(loop, () -> {});
    }

    @Override
    public Backlog backlog() {
        return backlog;
    }

    @Override
    public Rests rests() {
        return rests;
    }

    /** Whether a copy has answered a lookup this way, if only by a refusal, since {@link #forgetAnswers}. */
    boolean hasAnswered() {
        return hasAnswered;
    }

    /** Whether a trial has ever ended without that. */
    boolean hasFailed() {
        return hasFailed;
    }

    void forgetAnswers() {
        hasAnswered = false;
    }

    /** Now and then, asks some of the tables that have been given here for a key, only to learn whether this way works. One may be unwell by itself. */
    void tryOut(Query query) {
        if (untried.stream().noneMatch(other -> other.table().equals(query.table()))) {
            if (untried.size() == TRIAL_TABLES) {
                untried.remove(ThreadLocalRandom.current().nextInt(TRIAL_TABLES));
            }
            untried.add(new Query(query.table(), query.keys().subList(0, 1)));
        }
        long nowNanos = System.nanoTime();
        if (nowNanos - triedOutAtNanos < TRIAL_GAP_NANOS) {
            return;
        }
        triedOutAtNanos = nowNanos;
        List<Query> trials = List.copyOf(untried);
        untried.clear();
        Call call = call(
                trials.stream().map(trial -> trial.fields(0)).toList(),
                options.deadline().toNanos());
        ask(call, transport.choose(List.of()), response -> {
            for (int index = 0; response != null && !response.foreign() && index < trials.size(); index++) {
                noteResult(trials.get(index), resultAt(response, index));
            }
            hasFailed |= !hasAnswered;
        });
    }

    /** Asks for the present version of a table that {@linkplain KnownTable#isDenied was said to be dropped}, unless that is being done. */
    void confirm(KnownTable table) {
        if (confirming.add(table)) {
            long askedAtNanos = KnownTable.now();
            HttpNode node = transport.choose(List.of());
            ask(Call.describing(table.name), node, response -> {
                confirming.remove(table);
                if (response == null) {
                    node.suspect();
                } else if (response.isSuccess()) {
                    table.noteCurrent(response.json().required("version").asLong(), askedAtNanos);
                }
            });
        }
    }

    /** A node that only passes lookups on may be busy, or find a table unavailable, while no serving node is up. */
    private void noteResult(Query query, JsonTree result) {
        Problem problem = new Problem(0, result);
        if (!problem.isPassing() || Rests.isOverQuota(problem) || Lane.isOfLag(problem)) {
            hasAnswered = true;
            lastAnswered = query;
            lane.heard();
        } else if (hasAnswered && problem.isTooMany()) {
            lane.heard();
        } else if (hasAnswered && lastAnswered != null) {
            // In the place of a ping, so that one table's trouble isn't taken for an outage.
            tryOut(lastAnswered);
        }
    }

    static Call call(List<Map<String, Object>> items, long leftNanos) {
        return Call.query("/v1/lookup", Map.of("lookups", items, "wait_ms", 0))
                .expecting("results")
                .dueAt(System.nanoTime() + leftNanos);
    }

    /** @param ended gets null if no reply came by the deadline */
    private Future<?> ask(Call call, HttpNode node, Consumer<@Nullable Response> ended) {
        CompletableFuture<Response> reply = transport.attempt(call, node);
        Future<?> lost =
                loop.schedule(() -> reply.cancel(true), options.deadline().toNanos(), TimeUnit.NANOSECONDS);
        reply.whenCompleteAsync(
                (response, failure) -> loop.guard(() -> {
                    lost.cancel(false);
                    ended.accept(response);
                }),
                loop);
        return reply;
    }

    /** Lookups that are queued on the lane's thread together leave together. */
    @Override
    public void send(PendingLookup lookup) {
        if (queued.isEmpty()) {
            loop.execute(this::flush);
        }
        queued.computeIfAbsent(
                        lookup.trouble().company,
                        company -> company.equals(PendingLookup.Trouble.class) ? backlog : new Backlog())
                .add(lookup);
    }

    private void flush() {
        while (awaited.size() < MOST_BATCHES && room() > 0 && !queued.isEmpty()) {
            Object company = queued.keySet().iterator().next();
            Backlog queue = Objects.requireNonNull(queued.remove(company));
            Post batch = take(queue);
            if (!queue.isEmpty()) {
                queued.put(company, queue);
            }
            if (!batch.lookups.isEmpty()) {
                post(batch);
            }
        }
    }

    /** For the next request. */
    private long room() {
        return lane.hasHadLink() ? STOPGAP_BYTES - openBytes : BATCH_BYTES;
    }

    private Post take(Backlog queue) {
        Post batch = new Post();
        while (!queue.isEmpty() && batch.bytes < room()) {
            PendingLookup lookup = Objects.requireNonNull(queue.poll(any -> true));
            if (lookup.settled || lookup.ageNanos() > options.deadline().toNanos()) {
                lane.stopCountingOn(this, lookup);
            } else {
                batch.lookups.add(lookup);
                batch.bytes += lookup.bytes();
            }
        }
        return batch;
    }

    private void post(Post batch) {
        List<Map<String, Object>> items = batch.lookups.stream()
                .map(lookup -> lookup.query.fields(lookup.minVersion()))
                .toList();
        Call call = call(items, options.deadline().toNanos());
        awaited.add(batch);
        batch.timers.add(loop.schedule(() -> late(batch), options.lateNanos(), TimeUnit.NANOSECONDS));
        attempt(batch, call);
    }

    /** A balancer may give any request to a frozen node, so a silent one is repeated, and stays open. */
    private void attempt(Post batch, Call call) {
        HttpNode node = transport.choose(batch.tried);
        batch.tried.add(node);
        batch.open++;
        openBytes += batch.bytes;
        if (batch.tried.size() < MOST_ATTEMPTS) {
            Runnable repeat = () -> {
                if (awaited.contains(batch) && !batch.isThrottled && room() > 0) {
                    node.suspect();
                    attempt(batch, call);
                }
            };
            batch.timers.add(loop.schedule(repeat, options.longWaitNanos(), TimeUnit.NANOSECONDS));
        }
        batch.replies.add(ask(call, node, response -> {
            openBytes -= batch.bytes;
            if (!batch.hasEnded) {
                batch.open--;
                ended(batch, node, response);
            }
            flush();
        }));
    }

    /** The node may be frozen, so the batch is sent again whole. If it is late again, one table may be holding it up, and each is asked for apart. The first answer wins. */
    private void late(Post batch) {
        batch.tried.forEach(HttpNode::suspect);
        awaited.remove(batch);
        for (PendingLookup lookup : batch.lookups) {
            PendingLookup.Trouble trouble = lookup.trouble();
            if (trouble.wasLate && !lookup.equals(trouble.company)) {
                trouble.company = lookup.query.table();
            }
            trouble.wasLate = true;
            lane.stopCountingOn(this, lookup);
        }
        flush();
    }

    private void ended(Post batch, HttpNode node, @Nullable Response response) {
        boolean isUnanswered = response == null || (response.foreign() && response.isPassing());
        if (isUnanswered) {
            node.suspect();
        }
        if (batch.open > 0 && isUnanswered) {
            // Another of its requests may yet succeed.
            return;
        }
        if (batch.open > 0 && response != null && isThrottled(batch, response)) {
            // The repeat itself may be what the tenant has no room for.
            batch.isThrottled = true;
            deliverRows(batch, response);
            return;
        }
        // The lookups of a late one are on their way again, and only an answer that settles them may still count.
        boolean isCountedOn = awaited.remove(batch);
        batch.end();
        if (response == null || isUnanswered) {
            Problem none = Problem.noReply(
                    "Neither a serving node nor " + node.url() + " answers. Check that the cluster is up.");
            if (isCountedOn) {
                batch.lookups.forEach(lookup -> lane.failed(this, lookup, none));
            }
            return;
        }
        deliverRows(batch, response);
        for (int index = 0; index < batch.lookups.size(); index++) {
            PendingLookup lookup = batch.lookups.get(index);
            JsonTree result = resultAt(response, index);
            if (hasRows(result, lookup)) {
                continue;
            }
            Problem problem =
                    response.foreign() ? Problem.noReply(response.problem().message()) : new Problem(0, result);
            boolean isToBeSplit = problem.code().equals("too_large") && batch.lookups.size() > 1;
            if (!isCountedOn && (isToBeSplit || problem.isPassing())) {
                continue;
            }
            if (isToBeSplit) {
                lookup.trouble().company = lookup;
                lane.sendElsewhere(this, lookup);
            } else {
                if (problem.isTooMany() && !Rests.isOverQuota(problem)) {
                    rests.begin(lookup.tenant, problem, Math.min(response.retryAfterNanos(), options.lateNanos()));
                }
                lane.failed(this, lookup, problem);
            }
        }
    }

    private void deliverRows(Post batch, Response response) {
        for (int index = 0; index < batch.lookups.size(); index++) {
            PendingLookup lookup = batch.lookups.get(index);
            JsonTree result = resultAt(response, index);
            if (!response.foreign()) {
                noteResult(lookup.query, result);
            }
            if (hasRows(result, lookup)) {
                lane.answered(this, lookup, Rows.of(lookup.query, new LookupReply(result)));
            }
        }
    }

    static JsonTree resultAt(Response response, int index) {
        return response.isSuccess() ? response.json().path("results").path(index) : response.json();
    }

    private static boolean hasRows(JsonTree result, PendingLookup lookup) {
        return result.path("rows").size() == lookup.keys;
    }

    private static boolean isThrottled(Post batch, Response response) {
        return IntStream.range(0, batch.lookups.size())
                .anyMatch(index -> new Problem(0, resultAt(response, index)).isTooMany());
    }

    /** Lets the lookups that it has yet to send take a link. */
    void reroute() {
        takeQueued().forEach(lookup -> lane.sendElsewhere(this, lookup));
    }

    private List<PendingLookup> takeQueued() {
        List<PendingLookup> unsent = new ArrayList<>();
        queued.values().forEach(queue -> queue.removeAll(unsent::add));
        queued.clear();
        return unsent;
    }

    @Override
    public void abandonAll(Consumer<PendingLookup> settle) {
        takeQueued().forEach(settle);
        for (Post batch : awaited) {
            batch.end();
            batch.lookups.forEach(settle);
        }
        awaited.clear();
    }
}
