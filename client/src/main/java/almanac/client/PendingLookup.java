package almanac.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A lookup on its way. The caller's thread makes it; after that it belongs to one {@link Lane}. */
final class PendingLookup {
    private static final byte[] LOOKUP = ExactText.utf8("LOOKUP");
    private static final int MAX_KEYS = 10_000;

    private static final int MAX_COMMAND_BYTES = 16 << 20;

    final TableName table;
    final int keys;
    final Query query;
    final SeenVersions.Floor floor;
    final RespCommand command;
    private final long startedAtNanos = System.nanoTime();
    final CompletableFuture<Rows> result;

    /** The links that owe it a reply. */
    final List<Link> sentOn = new ArrayList<>(1);
    /** Those that it has been sent to since its last pause. */
    final List<Routes.Target> asked = new ArrayList<>(1);

    Route route;

    /** The carrier that it counts on, or null while it waits for one. */
    @Nullable
    Carrier current;

    /** Over HTTP, only lookups with equal values here share a request. */
    Object company = PendingLookup.class;

    /** A node's word that its tenant is over its quota. */
    @Nullable
    Problem overQuota;

    @Nullable
    Problem lastProblem;

    int pauses;
    /** Whether it counts against its tenant's {@link Shares share}. */
    boolean stuck;

    boolean settled;

    /** Whether it has been in a batch over HTTP that was late. */
    boolean wasLate;

    /** Limits are checked here, since a node may answer an oversized command by closing a connection that others share. */
    PendingLookup(Query query, SeenVersions.Floor floor, Route route, CompletableFuture<Rows> result) {
        this.query = query;
        this.result = result;
        this.table = query.table();
        this.keys = query.keys().size();
        this.floor = floor;
        this.route = route;
        if (keys == 0) {
            throw new RefusedException(Problem.of(0, "invalid_request", "A lookup needs at least one key."));
        }
        checkLimit(keys <= MAX_KEYS, "A lookup may have " + MAX_KEYS + " keys. Split it.");
        command = new RespCommand(3 + keys);
        command.add(LOOKUP);
        command.add(table.toString());
        command.add(Long.toString(floor.minVersion()));
        for (String key : query.keys()) {
            command.add(Query.keyBytes(key));
            checkLimit(
                    command.length() <= MAX_COMMAND_BYTES,
                    "A lookup may have " + MAX_COMMAND_BYTES + " bytes. Split it.");
        }
    }

    long ageNanos() {
        return System.nanoTime() - startedAtNanos;
    }

    private static void checkLimit(boolean within, String message) {
        if (!within) {
            throw new RefusedException(Problem.of(0, "too_large", message));
        }
    }
}
