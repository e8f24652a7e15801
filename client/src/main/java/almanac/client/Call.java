package almanac.client;

import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One HTTP call, apart from the node that it goes to. Every attempt at it sends the same bytes. */
final class Call {
    static final String IDEMPOTENCY_KEY = "Idempotency-Key";
    static final String ACTOR = "Almanac-Actor";
    static final String TIMEOUT = "Almanac-Timeout-Ms";

    private static final Pattern PLAIN = Pattern.compile("[\\w-][\\w.-]*");

    private static final Pattern TENANT = Pattern.compile("/v1/tenants/([^/?]+)");
    private static final Pattern TABLE = Pattern.compile("/v1/tenants/([^/?]+)/tables/([^/?]+)");

    private final String method;
    private final StringBuilder target;
    private final Map<String, String> headers = new HashMap<>();
    private BodyPublisher body = BodyPublishers.noBody();
    private @Nullable TableName edited;
    private @Nullable Supplier<TableEdit> asOneOfMany;
    private @Nullable String expected;
    private @Nullable String madeKey;
    private @Nullable String keyInside;
    private @Nullable Crew crew;
    private @Nullable Long dueAtNanos;
    private long partBytes;
    private boolean lengthy;
    private boolean streamed;
    private boolean hadOtherAttempt;

    private Call(String method, String path) {
        this.method = method;
        this.target = new StringBuilder(path);
    }

    static Call get(String path) {
        return new Call("GET", path);
    }

    /** A POST that changes nothing. */
    static Call query(String path, Object json) {
        return new Call("POST", path).json(json);
    }

    static Call write(String method, String path) {
        Call call = new Call(method, path);
        call.madeKey = UUID.randomUUID().toString();
        return call.header(IDEMPOTENCY_KEY, call.madeKey);
    }

    /** A write of several edits, which have their own keys. Errors name the one that is given. */
    static Call writeWithKeysInside(String path, String firstKey) {
        Call call = new Call("POST", path);
        call.keyInside = firstKey;
        return call;
    }

    /** Percent-encodes text for a query. */
    static String escape(String text) {
        return URLEncoder.encode(ExactText.whole(text), StandardCharsets.UTF_8).replace("+", "%20");
    }

    /** Whether the text may stand in a path. A proxy that decodes and normalises paths leaves only such text alone. */
    static boolean isPlain(String text) {
        return PLAIN.matcher(text).matches();
    }

    /** A name or an id for a path. None that the cluster accepts needs escaping. */
    static String segment(String name) {
        if (!isPlain(name)) {
            throw new RefusedException(Problem.of(
                    0,
                    "invalid_request",
                    "'" + name + "' is not a name or an id. Use letters, digits, '_', '-' and '.', and no dot first."));
        }
        return name;
    }

    static String tenantPath(String tenant) {
        return "/v1/tenants/" + segment(tenant);
    }

    static String tablePath(TableName name) {
        return tenantPath(name.tenant()) + "/tables/" + segment(name.table());
    }

    /** Its reply has the table's present version, whichever node gives it. */
    static Call describing(TableName name) {
        return get(tablePath(name)).expecting("version");
    }

    Call option(String name, @Nullable Object value) {
        if (value != null) {
            target.append(target.indexOf("?") < 0 ? '?' : '&')
                    .append(escape(name))
                    .append('=')
                    .append(escape(value.toString()));
        }
        return this;
    }

    Call optionIfPositive(String name, long value) {
        return value > 0 ? option(name, value) : this;
    }

    boolean hasUncheckedFile() {
        return payload() != null && !headers.containsKey("Content-Digest") && !headers.containsKey("Unencoded-Digest");
    }

    /** For a call that destroys the table or tenant of that name. */
    Call confirming(String name) {
        return header("Almanac-Confirm", escape(name));
    }

    Call header(String name, String value) {
        headers.put(name, ExactText.header(name, value));
        return this;
    }

    /** Only for a write that names nobody itself. */
    void actFor(@Nullable String person) {
        if (person != null && idempotencyKey() != null) {
            headers.putIfAbsent(ACTOR, escape(person));
        }
    }

    /** Fields are sorted, so that a later process that repeats the call under its key sends the same bytes. */
    Call json(Object value) {
        Object sorted = value instanceof Map<?, ?> fields ? new TreeMap<Object, Object>(fields) : value;
        return body("application/json", BodyPublishers.ofByteArray(Json.bytes(sorted)));
    }

    Call body(String contentType, BodyPublisher bytes) {
        body = bytes;
        return header("Content-Type", contentType);
    }

    /** Names a field that the reply has if it is Almanac's, and not that of something on the way. */
    Call expecting(String field) {
        expected = field;
        return this;
    }

    /** Marks a call that may rightly take minutes, so that silence alone is no reason to send it again. */
    Call lengthy() {
        lengthy = true;
        return this;
    }

    /** Each attempt then tells its node how much time is left, so that none begins work that nobody waits for. */
    Call dueAt(long nanos) {
        dueAtNanos = nanos;
        return this;
    }

    /** Marks a call whose successful reply is handed over as a stream. */
    Call streamed() {
        streamed = true;
        return lengthy();
    }

    /** Marks an edit of a table's rows, which is best sent to the table's committer. */
    Call editing(TableName table) {
        edited = table;
        return this;
    }

    /** Marks an edit of one row, which can also travel among others. */
    Call ofOneRow(Supplier<Edit> edit, WriteOptions options) {
        asOneOfMany = () -> TableEdit.of(
                Objects.requireNonNull(edited),
                edit.get(),
                options.idempotencyKey(Objects.requireNonNull(idempotencyKey())),
                tenantId());
        return options.applyTo(this);
    }

    /** The same write, under its present key. Null unless it is an edit of one row. */
    @Nullable
    TableEdit asOneOfMany() {
        return asOneOfMany == null ? null : asOneOfMany.get();
    }

    boolean isEdit() {
        return edited != null;
    }

    /** Marks a part of so many bytes, or -1, which is best sent to one of its upload's builders. */
    Call sharedBy(@Nullable Crew builders, long bytes) {
        crew = builders;
        partBytes = bytes;
        return this;
    }

    Crew.@Nullable Turn takeTurn(List<HttpNode> tried) {
        Crew.Turn turn =
                crew == null ? null : crew.take(partBytes, Objects.requireNonNull(payload())::wasSentWhole, tried);
        if (turn == null) {
            headers.remove(Crew.DIRECT_HEADER);
        } else {
            headers.put(Crew.DIRECT_HEADER, "true");
        }
        return turn;
    }

    /** Whether it is a part, and another of its upload has been saved since then. */
    boolean hasCompanySince(long nanos) {
        return crew != null && crew.hasSavedSince(nanos);
    }

    /** Whether its key is new with this call, and not the caller's. */
    boolean hasMadeKey() {
        return madeKey != null && headers.getOrDefault(IDEMPOTENCY_KEY, "").startsWith(madeKey);
    }

    /**
     * Whether its reply's version was the table's present one at some time during the call. A caller's own key, or an upload's id, may
     * bring back an old outcome, and a dry run commits nothing.
     */
    boolean getsPresentVersion() {
        Matcher path = TABLE.matcher(target);
        if (!"version".equals(expected) || !path.lookingAt()) {
            return false;
        }
        String below = target.substring(path.end());
        return hasMadeKey()
                ? !below.startsWith("/uploads") && !below.contains("dry_run=true")
                : method.equals("GET") && below.isEmpty();
    }

    /** Does nothing to a key that the caller gave. */
    void endMadeKeyWith(String end) {
        if (hasMadeKey()) {
            header(IDEMPOTENCY_KEY, madeKey + end);
        }
    }

    /** The tenant that its path names, if any. */
    @Nullable
    String tenant() {
        Matcher path = TENANT.matcher(target);
        return path.lookingAt() ? path.group(1) : null;
    }

    @Nullable
    String tenantId() {
        return headers.get(TenantIds.HEADER);
    }

    /** The table that its path names, if any. */
    @Nullable
    TableName table() {
        Matcher path = TABLE.matcher(target);
        return path.lookingAt() ? new TableName(path.group(1), path.group(2)) : null;
    }

    @Nullable
    TableName edited() {
        return edited;
    }

    @Nullable
    String expected() {
        return expected;
    }

    /** Null unless the call sends a file. */
    @Nullable
    Payload payload() {
        return body instanceof Payload file ? file : null;
    }

    /** Asks whether any node has this write in hand. */
    Call question() {
        return get("/v1/in-hand")
                .header(IDEMPOTENCY_KEY, Objects.requireNonNull(idempotencyKey()))
                .expecting("in_hand");
    }

    void noteOtherAttempt() {
        hadOtherAttempt = true;
    }

    /** For a write that has its reply: whether another of its attempts may have been saved, or may be yet. */
    boolean hadOtherAttempt() {
        return hadOtherAttempt;
    }

    boolean isLengthy() {
        return lengthy;
    }

    boolean isStreamed() {
        return streamed;
    }

    /** Null for a read. */
    @Nullable
    String idempotencyKey() {
        return keyInside != null ? keyInside : headers.get(IDEMPOTENCY_KEY);
    }

    HttpRequest to(URI node, String token) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(node.toString() + target))
                .method(method, body)
                .header("Authorization", "Bearer " + token);
        headers.forEach(request::header);
        if (dueAtNanos != null) {
            long leftMillis = TimeUnit.NANOSECONDS.toMillis(dueAtNanos - System.nanoTime());
            request.header(TIMEOUT, Long.toString(Math.max(1, leftMillis)));
        }
        return request.build();
    }
}
