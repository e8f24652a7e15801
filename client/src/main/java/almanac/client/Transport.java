package almanac.client;

import java.net.URI;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Sends calls to the cluster's nodes in turn, passing over those that have not been answering. Thread-safe. */
final class Transport {
    private static final int MOST_COMMITTERS = 200_000;

    private final Connections http;
    private final SeenVersions seen = new SeenVersions();
    private final List<HttpNode> nodes;
    private final ClientOptions options;
    private final String token;
    private final TenantIds tenantIds;
    private final Map<TableName, HttpNode> committers = new ConcurrentHashMap<>();
    private final Map<String, HttpNode> builders = new ConcurrentHashMap<>();
    private final Packing packing;
    private final EditTurns editTurns = new EditTurns();
    private final EditBacklog editBacklog = new EditBacklog(editTurns);
    private final ResendTurns resentReads = new ResendTurns();
    private final ResendTurns resentWrites = new ResendTurns();
    private final RetryBudget retries = new RetryBudget(System::nanoTime);
    private final AtomicInteger turn =
            new AtomicInteger(ThreadLocalRandom.current().nextInt());

    Transport(List<URI> urls, String token, ClientOptions options) {
        this.http = new Connections(options.tls());
        this.nodes = urls.stream().map(url -> new HttpNode(http, url)).toList();
        this.packing = new Packing(
                System::nanoTime,
                ZstdFrames::busyNanos,
                urls.stream()
                        .allMatch(url -> String.valueOf(url.getHost()).matches("localhost|127\\.[\\d.]+|\\[::1]")));
        this.token = token;
        this.tenantIds = new TenantIds(token, this::send);
        this.options = options;
    }

    ClientOptions options() {
        return options;
    }

    Connections connections() {
        return http;
    }

    String token() {
        return token;
    }

    SeenVersions seen() {
        return seen;
    }

    TenantIds tenantIds() {
        return tenantIds;
    }

    EditTurns editTurns() {
        return editTurns;
    }

    EditBacklog editBacklog() {
        return editBacklog;
    }

    /** Reads have turns of their own, since they can be answered while no write can. */
    ResendTurns resends(Call call) {
        return call.idempotencyKey() == null ? resentReads : resentWrites;
    }

    RetryBudget retries() {
        return retries;
    }

    boolean isClosed() {
        return http.isClosed();
    }

    void close() {
        http.close();
    }

    boolean hasPromptNode() {
        return nodes.stream()
                .anyMatch(node -> node.savesPromptly(options.patience().toNanos()));
    }

    boolean hasSavingNode() {
        return nodes.stream()
                .anyMatch(node -> node.hasSavedWithin(options.patience().toNanos()));
    }

    int nodeCount() {
        return nodes.size();
    }

    /** The reply to a call that succeeded. Any other end is an {@link AlmanacClientException}. */
    Response send(Call call) {
        call.actFor(options.actor());
        TableName table = call.table();
        long sentAtNanos = KnownTable.now();
        Response response;
        try {
            response = new Exchange(this, call, options).run();
        } catch (OutcomeUnknownException unknown) {
            tenantIds.leftOpen(call);
            throw unknown;
        } catch (RefusedException refused) {
            if (table != null) {
                seen.saw(table, refused.problem().detail("version").asLong(0));
                seen.noteIfDenied(table, refused.problem());
            }
            throw refused;
        }
        retries.noteSuccess();
        tenantIds.settled(call);
        if (table != null) {
            seen.sawIn(table, response);
            if (call.getsPresentVersion()) {
                seen.noteCurrent(table, response.json().path("version").asLong(0), sentAtNanos);
            }
        }
        TableName edited = call.edited();
        if (edited != null) {
            response.headers().firstValue("Almanac-Committer").ifPresent(url -> noteCommitter(edited, url));
        }
        return response;
    }

    /** For rows of a table that {@linkplain KnownTable#isDenied was said to be dropped}. Throws if it still is. Otherwise, look them up again. */
    void confirm(TableName table) {
        if (seen.isDenied(table)) {
            send(Call.describing(table));
        }
    }

    /** Only a node that the user has named counts, so the token goes to no other. */
    private void noteCommitter(TableName table, String url) {
        if (committers.size() >= MOST_COMMITTERS) {
            committers.clear();
        }
        committers.compute(table, (same, former) -> given(url).orElse(null));
    }

    /**
     * Null unless the reply came from a node that the user has named by its own URL. Whoever goes through a proxy or a tunnel may not
     * reach the builders, or find others at their addresses, so the nodes then spread the parts.
     */
    @Nullable
    Crew crewOf(Response opening) {
        String entry = opening.headers().firstValue("Almanac-Node").orElse("");
        if (given(entry).isEmpty()) {
            return null;
        }
        return new Crew(opening.builders().stream()
                .filter(url -> url.startsWith(URI.create(entry).getScheme() + "://"))
                .map(url -> given(url).orElseGet(() -> builders.computeIfAbsent(url, this::unprobed)))
                .toList());
    }

    private Optional<HttpNode> given(String url) {
        return nodes.stream().filter(node -> node.url().toString().equals(url)).findFirst();
    }

    private HttpNode unprobed(String url) {
        HttpNode node = new HttpNode(http, URI.create(url));
        node.suspect();
        return node;
    }

    /** @param field one that Almanac's reply to this call always has */
    JsonTree json(Call call, String field) {
        return send(call.expecting(field)).json();
    }

    /** As {@link #json}, with the file as the call's body. */
    JsonTree upload(Call call, Csv file, String field) {
        Call whole = file.applyTo(call, packing);
        packing.callBegan();
        try {
            return json(whole, field);
        } finally {
            packing.callEnded();
        }
    }

    CompletableFuture<Response> attempt(Call call, HttpNode node) {

        return http.send(call.to(node.url(), token), Response.reader(call));
    }

    /** An edit goes first to its table's committer, if that is known. After its restart, most of what is known is old. */
    HttpNode choose(Call call, List<HttpNode> tried) {
        HttpNode committer = call.edited() == null ? null : committers.get(call.edited());
        return committer != null
                        && tried.isEmpty()
                        && (!committer.isSuspect() || areAllSuspect())
                        && !committer.sitsOut()
                ? committer
                : choose(tried);
    }

    /** As after an outage. It has them probed. */
    private boolean areAllSuspect() {
        boolean all = nodes.stream().allMatch(HttpNode::isSuspect);
        if (all) {
            nodes.forEach(HttpNode::probe);
        }
        return all;
    }

    /** The next node: one not yet tried if there is any, and among those one that is not suspect. */
    HttpNode choose(List<HttpNode> tried) {
        int first = Math.floorMod(turn.getAndIncrement(), nodes.size());
        HttpNode best = nodes.get(first);
        int bestCost = Integer.MAX_VALUE;
        for (int i = 0; i < nodes.size() && bestCost > 0; i++) {
            HttpNode node = nodes.get((first + i) % nodes.size());
            int cost = 2 * Collections.frequency(tried, node);
            if (node.isSuspect()) {
                node.probe();
                cost += 3;
            } else if (node.sitsOut()) {
                cost += 1;
            }
            if (cost < bestCost) {
                best = node;
                bestCost = cost;
            }
        }
        return best;
    }
}
