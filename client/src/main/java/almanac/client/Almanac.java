package almanac.client;

import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A client of one cluster. Share one between all threads: it reads its own writes, and its reads of a table never go back.
 *
 * <p>Calls block. They fail with {@link RefusedException} (nothing was written), {@link OutcomeUnknownException} (a write
 * may have been saved) or {@link UnavailableException} (a read got no answer). {@link Outcome} gives a write's end as a value.
 *
 * <pre>{@code
 * Almanac almanac = Almanac.connect("http://127.0.0.1:7410", token);
 * Table prices = almanac.table("acme/prices");
 * prices.put("sku-1", Map.of("price", "9.50"));
 * prices.get("sku-1").row();
 * }</pre>
 */
public final class Almanac implements AutoCloseable {
    final Transport transport;
    final SeenVersions seen;
    private final Set<Lookups> opened = ConcurrentHashMap.newKeySet();
    private @Nullable Lookups ofEnrichers;

    private Almanac(Transport transport) {
        this.transport = transport;
        this.seen = transport.seen();
    }

    /** @param urls one node's URL, or several with commas between them */
    public static Almanac connect(String urls, String token) {
        return connect(
                Arrays.stream(urls.split(","))
                        .map(url -> URI.create(url.strip()))
                        .toList(),
                token);
    }

    public static Almanac connect(List<URI> urls, String token) {
        return connect(urls, token, ClientOptions.DEFAULT);
    }

    /** Opens no connection yet. Any nodes will do; with two or more, calls outlive the loss of one. */
    public static Almanac connect(List<URI> urls, String token, ClientOptions options) {
        if (urls.isEmpty()) {
            throw new IllegalArgumentException("Give the URL of at least one node.");
        }
        if (!token.matches("[!-~]+")) {
            throw new IllegalArgumentException(
                    "The token is empty, or holds a space or a line break. Pass it as it was issued.");
        }
        return new Almanac(new Transport(urls.stream().map(Almanac::nodeUrl).toList(), token, options));
    }

    private static URI nodeUrl(URI url) {
        if (url.getHost() == null || !("http".equals(url.getScheme()) || "https".equals(url.getScheme()))) {
            throw new IllegalArgumentException(
                    "'" + url + "' is not a node's URL. Write it like http://127.0.0.1:7410.");
        }
        return URI.create(url.toString().replaceFirst("/+$", ""));
    }

    /** A handle on {@code tenant/table}, which need not exist yet. */
    public Table table(String name) {
        return table(TableName.parse(name));
    }

    public Table table(String tenant, String table) {
        return table(new TableName(tenant, table));
    }

    public Table table(TableName name) {
        return new Table(transport, seen, name);
    }

    public Page<TableSummary> tables(String tenant, Paging paging) {
        return Page.read(transport, () -> Call.get(Call.tenantPath(tenant) + "/tables"), paging, "tables", json -> {
            TableSummary table = new TableSummary(json);
            seen.saw(new TableName(tenant, table.name()), table.version());
            return table;
        });
    }

    /** Each can be restored for a week, by default. */
    public Page<TableSummary> droppedTables(String tenant, Paging paging) {
        return Page.read(
                transport,
                () -> Call.get(Call.tenantPath(tenant) + "/tables").option("dropped", true),
                paging,
                "tables",
                TableSummary::new);
    }

    /** Opens the fast path for lookups, and its first connection. If the cluster is down, this returns within a second and connects later. */
    public Lookups openLookups() {
        return openLookups(LookupOptions.DEFAULT);
    }

    public Lookups openLookups(LookupOptions options) {
        Lookups lookups = new Lookups(this, transport, options);
        opened.add(lookups);
        if (transport.isClosed()) {
            lookups.close();
        }
        return lookups;
    }

    /**
     * A stage for a pipeline. All that this client gives share one {@link Lookups}, which has the options {@link LookupOptions#LOCAL}, and
     * is closed with the client. For a folder or another budget, use {@link Lookups#enricher}.
     */
    public synchronized <E> Enricher<E> enricher(EnrichmentPlan<E> plan) {
        if (ofEnrichers == null || !opened.contains(ofEnrichers)) {
            ofEnrichers = openLookups(LookupOptions.LOCAL);
        }
        return ofEnrichers.enricher(plan);
    }

    void forget(Lookups closed) {
        opened.remove(closed);
    }

    /** Looks up keys in many tables with one HTTP request. Each query succeeds or fails alone. */
    public List<LookupReply> lookup(List<Query> queries) {
        long askedAtNanos = KnownTable.now();
        List<Boolean> wereDenied =
                queries.stream().map(query -> seen.isDenied(query.table())).toList();
        List<LookupReply> replies =
                lookup(queries, queries.stream().map(this::floorOf).toList());
        return IntStream.range(0, replies.size())
                .mapToObj(i -> wereDenied.get(i)
                                && replies.get(i).error().isEmpty()
                                && !seen.admits(queries.get(i).table(), replies.get(i), askedAtNanos)
                        ? lookUpOnceConfirmed(queries.get(i))
                        : replies.get(i))
                .toList();
    }

    private SeenVersions.Floor floorOf(Query query) {
        return seen.floor(query.table(), query.minVersion());
    }

    private LookupReply lookUpOnceConfirmed(Query query) {
        try {
            transport.confirm(query.table());
            return lookup(List.of(query), List.of(floorOf(query))).get(0);
        } catch (AlmanacClientException failure) {
            return new LookupReply(failure.problem().json());
        }
    }

    private List<LookupReply> lookup(List<Query> queries, List<SeenVersions.Floor> floors) {
        List<Map<String, Object>> lookups = IntStream.range(0, queries.size())
                .mapToObj(i -> queries.get(i).fields(floors.get(i).minVersion()))
                .toList();
        JsonTree json = transport.json(Call.query("/v1/lookup", Map.of("lookups", lookups)), "results");
        List<LookupReply> replies = new ArrayList<>(Json.list(json.required("results"), LookupReply::new));
        for (int i = 0; i < replies.size(); i++) {
            Optional<Problem> error = replies.get(i).error();
            if (error.isPresent()) {
                seen.noteIfDenied(queries.get(i).table(), error.get());
            }
            SeenVersions.Floor again = error.isPresent()
                    ? seen.refused(floors.get(i), error.get())
                    : seen.answered(floors.get(i), replies.get(i).version());
            if (again != null) {
                replies.set(i, lookup(List.of(queries.get(i)), List.of(again)).get(0));
            }
        }
        return List.copyOf(replies);
    }

    /**
     * Saves edits of any tables, in few requests. Each is a write of its own, which fails alone and is retried like any other. A
     * table's edits are saved in their order, so after one whose outcome is unknown, so are those of its later ones.
     *
     * @return their outcomes, in the same order
     */
    public List<Outcome<Commit>> edit(List<TableEdit> edits) {
        return new ManyEdits(transport, edits).send();
    }

    /** Makes the tenant unless it exists. A deleted tenant's name is refused while idempotency keys last. Needs the admin token. */
    public JsonTree createTenant(String tenant) {
        return makeOrDelete(tenant, Call.write("PUT", Call.tenantPath(tenant)));
    }

    /** As {@link #createTenant}, even under a name that still rests. Make sure that no write to the old tenant is still retried. */
    public JsonTree createTenantReusingName(String tenant) {
        return makeOrDelete(tenant, Call.write("PUT", Call.tenantPath(tenant)).option("reuse_name", true));
    }

    /** Deletes a tenant for good, with its tokens, tables and history. Needs the admin token. */
    public JsonTree deleteTenant(String tenant) {
        JsonTree reply = makeOrDelete(
                tenant,
                Call.write("DELETE", Call.tenantPath(tenant)).confirming(tenant).lengthy());
        transport.seen().noteDeleted(tenant);
        return reply;
    }

    private JsonTree makeOrDelete(String tenant, Call call) {
        try {
            return transport.json(call, "tenant");
        } finally {
            transport.tenantIds().forget(tenant);
        }
    }

    /**
     * What the tenants or tables that this token may see have used lately, the largest first.
     *
     * @param minutes how far back to count, from 1 to 1,440
     */
    public Page<Usage> usage(Usage.By by, int minutes, Usage.Figure sort, Paging paging) {
        return Page.read(
                transport,
                () -> Call.get("/v1/usage")
                        .option("by", Usage.label(by))
                        .option("minutes", minutes)
                        .option("sort", Usage.label(sort))
                        .lengthy(),
                paging,
                "usage",
                Usage::new);
    }

    /** A tenant's limits, and what it uses. */
    public JsonTree limits(String tenant) {
        return transport.json(Call.get(Call.tenantPath(tenant)), "tenant");
    }

    /** Each value is a number, or "default" for the cluster's. Needs the admin token. */
    public JsonTree setLimits(String tenant, Map<String, ?> changes) {
        // Sent to one node at a time, so that no second attempt lands after a later change.
        return transport.json(
                Call.write("PATCH", Call.tenantPath(tenant)).json(changes).lengthy(), "tenant");
    }

    public Token createToken(String tenant, Token.Access access) {
        return createToken(tenant, access, null);
    }

    /** @param name what listings and the history call the token, such as "nightly job" */
    public Token createToken(String tenant, Token.Access access, @Nullable String name) {
        return createToken(tenant, TokenOptions.of(access).withName(name));
    }

    /** Needs the admin token, or one of that tenant with manage access. */
    public Token createToken(String tenant, TokenOptions options) {
        return createTokenAt(Call.tenantPath(tenant), options);
    }

    /** A token that reads every tenant, for enrichment. Needs the admin token. */
    public Token createReadAllToken() {
        return createClusterToken(Token.Access.READ, null);
    }

    /** A token of no tenant, which reads either every tenant or only metrics. Needs the admin token. */
    public Token createClusterToken(Token.Access access, @Nullable String name) {
        return createClusterToken(TokenOptions.of(access).withName(name));
    }

    public Token createClusterToken(TokenOptions options) {
        return createTokenAt("/v1", options);
    }

    private Token createTokenAt(String scope, TokenOptions options) {
        return new Token(transport.json(Call.write("POST", scope + "/tokens").json(options.json()), "token"));
    }

    /** A tenant's tokens that have not ended. Needs the admin token, or manage access. */
    public Page<TokenSummary> tokens(String tenant, Paging paging) {
        return tokens(() -> Call.get(Call.tenantPath(tenant) + "/tokens"), paging);
    }

    /** The tokens of every tenant, and those of none. Needs the admin token. */
    public Page<TokenSummary> allTokens(Paging paging) {
        return tokens(() -> Call.get("/v1/tokens").option("all", true), paging);
    }

    private Page<TokenSummary> tokens(Supplier<Call> call, Paging paging) {
        return Page.read(transport, call, paging, "tokens", TokenSummary::new);
    }

    /** Resumes all tokens that a recovery suspended, and returns how many. Needs the admin token. */
    public int resumeTokens() {
        return resume(Map.of());
    }

    public int resumeTokens(List<String> ids) {
        return resume(Map.of("ids", ids));
    }

    private int resume(Map<String, ?> body) {
        return transport
                .json(Call.write("POST", "/v1/tokens/resume").json(body).lengthy(), "resumed")
                .required("resumed")
                .asInt();
    }

    /**
     * Revokes a token, and those that it made. The reply's {@code unconfirmed_nodes} may still answer them, for at most
     * {@code token_lease_seconds}. Repeat the call for the present list.
     */
    public JsonTree revokeToken(String tenant, String id) {
        return transport.json(revocation(tenant, id), "revoked");
    }

    /** As {@link #revokeToken}, but the tokens that it made stay valid. */
    public JsonTree revokeTokenKeepingIssued(String tenant, String id) {
        return transport.json(revocation(tenant, id).option("keep_issued", true), "revoked");
    }

    private static Call revocation(String tenant, String id) {
        return Call.write("DELETE", Call.tenantPath(tenant) + "/tokens/" + Call.segment(id));
    }

    public JsonTree revokeReadAllToken(String id) {
        return transport.json(Call.write("DELETE", "/v1/tokens/" + Call.segment(id)), "revoked");
    }

    /** The copies of every table that the token may read. */
    public Placement placement() {
        return new Placement(transport.json(Call.get("/v1/placement"), "nodes"));
    }

    public Placement placement(TableName table) {
        return new Placement(transport.json(Call.get("/v1/placement").option("table", table), "nodes"));
    }

    /** Only the tables whose nodes have changed after an earlier reply's {@code revision}, or with 0 all. */
    Placement placementSince(long revision) {
        return new Placement(transport.json(Call.get("/v1/placement").option("since", revision), "nodes"));
    }

    /** Which cluster this is, whatever its addresses. Any token may ask. */
    public ClusterInfo cluster() {
        return new ClusterInfo(transport.json(Call.get("/v1/whoami"), "access"));
    }

    /** Nodes, disks, lag and running workflows. Needs the admin token. */
    public JsonTree status() {
        return transport.json(Call.get("/v1/status").lengthy(), "nodes");
    }

    /** Closes its {@link Lookups} and connections, and ends its threads. Calls under way end as if no node had answered. */
    @Override
    public void close() {
        transport.close();
        opened.forEach(Lookups::close);
    }
}
