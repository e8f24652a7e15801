package almanac.client;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One query of a {@link Batch} on a way of its own. It holds all that its lane needs, so that the table's record is read only once. */
final class PendingLookup {
    private static final byte[] LOOKUP = ExactText.utf8("LOOKUP");
    private static final int MAX_KEYS = 10_000;
    private static final int MAX_COMMAND_BYTES = 16 << 20;
    /** The rows of more keys would seldom fit in the reply to a {@code BATCH}. */
    private static final int MOST_KEYS_IN_BATCH = 256;

    private static final int LONGEST_NAME_IN_BATCH = 512;
    private static final int USUAL_QUERY_BYTES = 32;
    private static final int USUAL_KEY_BYTES = 20;
    private static final byte[] NOTHING = {};

    /** What only a lookup needs that doesn't get its rows from the first copy. */
    static final class Trouble {
        /** The links that owe it a reply, though it no longer counts on them. */
        final List<Link> owedBy = new ArrayList<>(1);
        /** Those that have failed it since its last pause. */
        final List<Carrier> asked = new ArrayList<>(1);

        /** Over HTTP, only lookups with equal values here share a request. */
        Object company = Trouble.class;

        /** A node's word that its tenant is over its quota. */
        @Nullable
        Problem overQuota;

        @Nullable
        Problem lastProblem;

        int pauses;
        /** Whether it counts against its tenant's {@link Shares share}. */
        boolean stuck;

        /** Whether it has been in a batch over HTTP that was late. */
        boolean wasLate;
    }

    private final Batch batch;
    private final int index;
    private final byte[] encoded;
    private final int encodedAt;
    private final int encodedBytes;

    final Query query;
    final int keys;
    /** Its {@link TableName#tenantNumber}. */
    final int tenant;

    final @Nullable KnownTable table;
    /** Whether its table {@linkplain KnownTable#isDenied was said to be dropped} when it began. */
    final boolean followsDenial;
    /** The newest version that the client had seen when it began. */
    final long seen;
    /** Those whose digest it sends. */
    final Columns columns;

    final Routes.@Nullable Target preferred;

    /** Whether it goes as a {@code LOOKUP} of its own, which may wait at the node. */
    boolean alone;

    /** The carrier that it counts on, or null while it waits for one. */
    @Nullable
    Carrier current;

    /** The one behind it in a {@link Backlog}. */
    @Nullable
    PendingLookup next;

    /** Null while it goes by {@link #preferred}. */
    @Nullable
    Route route;

    @Nullable
    Trouble trouble;

    boolean settled;

    private @Nullable RespCommand command;

    /** Limits are checked here, since a node may answer an oversized command by closing a connection that others share. */
    PendingLookup(Batch batch, int index) {
        this.batch = batch;
        this.index = index;
        this.query = batch.queries[index];
        this.table = batch.tables[index];
        this.keys = query.keys().size();
        this.tenant = table == null ? query.table().tenantNumber() : table.tenant;
        this.followsDenial = table != null && table.isDenied();
        this.seen = table == null ? 0 : table.seen();
        this.columns = table == null ? Columns.NONE : table.columns;
        this.preferred = table == null ? null : table.preferred;
        this.encodedAt = 0;
        if (fitsInBatch(query, table)) {
            BinaryWriter out = writerFor(1, keys);
            encode(query, table, seen, columns, out);
            encoded = out.array();
            encodedBytes = out.length();
            alone = table != null && table.slow;
            return;
        }
        encoded = NOTHING;
        encodedBytes = 0;
        alone = true;
        try {
            command = makeCommand();
        } catch (RefusedException unsendable) {
            trouble().lastProblem = unsendable.problem();
        }
    }

    PendingLookup(SubBatch from, int place) {
        this.batch = from.batch;
        this.index = from.index[place];
        this.query = batch.queries[index];
        this.table = batch.tables[index];
        this.keys = from.keysOf[place];
        this.tenant = from.tenant(place);
        this.followsDenial = false;
        this.seen = from.seen[place];
        this.columns = from.columns[place];
        this.preferred = from.target;
        this.encoded = from.encoded.array();
        this.encodedAt = from.encodedFrom(place);
        this.encodedBytes = from.encodedTo(place) - encodedAt;
    }

    static boolean fitsInBatch(Query query, @Nullable KnownTable table) {
        int keys = query.keys().size();
        return keys > 0
                && keys <= MOST_KEYS_IN_BATCH
                && (table != null
                        || (isPlain(query.table().tenant())
                                && isPlain(query.table().table())));
    }

    boolean isLarge() {
        return keys > MOST_KEYS_IN_BATCH;
    }

    private static boolean isPlain(String name) {
        return name.length() <= LONGEST_NAME_IN_BATCH && ExactText.isWhole(name);
    }

    static BinaryWriter writerFor(int queries, int keys) {
        return new BinaryWriter(USUAL_QUERY_BYTES * queries + USUAL_KEY_BYTES * keys);
    }

    /** As a query of a {@code BATCH}, in which it must {@link #fitsInBatch fit}. */
    static void encode(Query query, @Nullable KnownTable table, long seen, Columns columns, BinaryWriter out) {
        List<String> keys = query.keys();
        out.text(table == null ? ExactText.utf8(query.table().toString()) : table.nameBytes);
        out.number(SeenVersions.Floor.minVersion(query.minVersion(), seen));
        out.digest(columns.digest());
        out.number(keys.size());
        for (int key = 0; key < keys.size(); key++) {
            out.key(keys.get(key));
        }
    }

    private RespCommand makeCommand() {
        if (keys == 0) {
            throw new RefusedException(Problem.of(0, "invalid_request", "A lookup needs at least one key."));
        }
        if (keys > MAX_KEYS) {
            throw tooLarge(MAX_KEYS + " keys");
        }
        RespCommand made = new RespCommand(3 + keys);
        made.add(LOOKUP);
        made.add(query.table().toString());
        made.add(Long.toString(minVersion()));
        for (String key : query.keys()) {
            made.add(Query.keyBytes(key));
            if (made.length() > MAX_COMMAND_BYTES) {
                throw tooLarge(MAX_COMMAND_BYTES + " bytes");
            }
        }
        return made;
    }

    private static RefusedException tooLarge(String limit) {
        return new RefusedException(Problem.of(0, "too_large", "A lookup may have " + limit + ". Split it."));
    }

    /** As a {@code LOOKUP}. */
    RespCommand command() {
        return command == null ? makeCommand() : command;
    }

    void writeTo(BinaryWriter out) {
        out.raw(encoded, encodedAt, encodedBytes);
    }

    int bytes() {
        return command == null ? encodedBytes : command.length();
    }

    long minVersion() {
        return SeenVersions.Floor.minVersion(query.minVersion(), seen);
    }

    SeenVersions.Floor floor() {
        return new SeenVersions.Floor(query.table(), query.minVersion(), seen);
    }

    long startedAtNanos() {
        return batch.startedAtNanos;
    }

    long ageNanos() {
        return System.nanoTime() - batch.startedAtNanos;
    }

    Trouble trouble() {
        if (trouble == null) {
            trouble = new Trouble();
        }
        return trouble;
    }

    @Nullable
    Problem lastProblem() {
        return trouble == null ? null : trouble.lastProblem;
    }

    boolean isOwedBy(Link link) {
        return trouble != null && trouble.owedBy.contains(link);
    }

    boolean hasAsked(Carrier carrier) {
        return trouble != null && trouble.asked.contains(carrier);
    }

    boolean hasAskedAny() {
        return trouble != null && !trouble.asked.isEmpty();
    }

    void answer(Rows rows) {
        batch.answer(index, rows);
    }
}
