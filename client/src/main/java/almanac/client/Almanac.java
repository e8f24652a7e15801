package almanac.client;

import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * A client of one cluster. Share one between all threads: it reads its own writes, and its reads of a table never go back.
 *
 * <p>Calls block. They fail with {@link RefusedException} (nothing was written), {@link OutcomeUnknownException} (a write
 * may have been saved) or {@link UnavailableException} (a read got no answer).
 *
 * <pre>{@code
 * Almanac almanac = Almanac.connect("http://127.0.0.1:7410", token);
 * Table prices = almanac.table("acme/prices");
 * prices.put("sku-1", Map.of("price", "9.50"));
 * prices.get("sku-1").row();
 * }</pre>
 */
public final class Almanac {
    private final Transport transport;
    private final String token;
    private final SeenVersions seen = new SeenVersions();

    private Almanac(Transport transport, String token) {
        this.token = token;
        this.transport = transport;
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
        return new Almanac(new Transport(urls.stream().map(Almanac::nodeUrl).toList(), token, options), token);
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
        return Page.read(
                transport, () -> Call.get(Call.tenantPath(tenant) + "/tables"), paging, "tables", TableSummary::new);
    }

    /** Opens the fast path for lookups, and fetches the placement for it. The caller closes it. */
    public Lookups openLookups() {
        return openLookups(LookupOptions.DEFAULT);
    }

    public Lookups openLookups(LookupOptions options) {
        return new Lookups(this, token, transport.options().tls(), seen, options);
    }

    /** Looks up keys in many tables with one HTTP request. Each query succeeds or fails alone. */
    public List<LookupReply> lookup(List<Query> queries) {
        List<Map<String, Object>> lookups = queries.stream()
                .map(query -> Map.<String, Object>of(
                        "tenant",
                        query.table().tenant(),
                        "table",
                        query.table().table(),
                        "keys",
                        query.keys(),
                        "min_version",
                        seen.atLeast(query.table(), query.minVersion())))
                .toList();
        JsonNode json = transport.json(Call.query("/v1/lookup", Map.of("lookups", lookups)), "results");
        List<LookupReply> replies = Json.list(json.required("results"), LookupReply::new);
        for (int i = 0; i < replies.size(); i++) {
            if (replies.get(i).error().isEmpty()) {
                seen.saw(queries.get(i).table(), replies.get(i).version());
            }
        }
        return replies;
    }

    /** Makes the tenant unless it exists. Needs the admin token. */
    public JsonNode createTenant(String tenant) {
        return transport.json(Call.write("PUT", Call.tenantPath(tenant)), "tenant");
    }

    /** A tenant's limits, and what it uses. */
    public JsonNode limits(String tenant) {
        return transport.json(Call.get(Call.tenantPath(tenant)), "tenant");
    }

    /** Each value is a number, or "default" for the cluster's. Needs the admin token. */
    public JsonNode setLimits(String tenant, Map<String, ?> changes) {
        // Sent to one node at a time, so that no second attempt lands after a later change.
        return transport.json(
                Call.write("PATCH", Call.tenantPath(tenant)).json(changes).lengthy(), "tenant");
    }

    public Token createToken(String tenant, Token.Access access) {
        return createTokenAt(Call.tenantPath(tenant), access);
    }

    /** A token that reads every tenant, for enrichment. Needs the admin token. */
    public Token createReadAllToken() {
        return createTokenAt("/v1", Token.Access.READ);
    }

    private Token createTokenAt(String scope, Token.Access access) {
        Map<String, String> body = Map.of("access", access.name().toLowerCase(Locale.ROOT));
        return new Token(transport.json(Call.write("POST", scope + "/tokens").json(body), "token"));
    }

    public JsonNode revokeToken(String tenant, String id) {
        return transport.json(Call.write("DELETE", Call.tenantPath(tenant) + "/tokens/" + Call.escape(id)), "revoked");
    }

    public JsonNode revokeReadAllToken(String id) {
        return transport.json(Call.write("DELETE", "/v1/tokens/" + Call.escape(id)), "revoked");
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

    /** Nodes, disks, lag and running workflows. Needs the admin token. */
    public JsonNode status() {
        return transport.json(Call.get("/v1/status").lengthy(), "nodes");
    }
}
