package almanac.engine.upload;

import almanac.engine.admit.Budget;
import almanac.engine.catalog.Catalog;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Problem;
import almanac.engine.protocol.KeyedWrites;
import almanac.engine.protocol.Operation;
import almanac.engine.protocol.Outcome;
import almanac.engine.protocol.SmallFile;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadHead;
import almanac.engine.protocol.UploadPlan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Begins uploads. It limits a tenant's that outlast their requests, whose records every node holds in memory. Tasks only. */
final class Openings {
    private static final int MAX_PER_TABLE = 100;
    private static final int MAX_PER_TENANT = 1000;
    private static final int MAX_TENANT_BYTES = 2 << 20;

    private final Catalog catalog;
    private final UploadLog log;
    private final KeyedWrites keyed;

    /** Those that this node has let in, and that the mirror may still lack. */
    private final Map<Long, UploadHead> begun = new HashMap<>();

    Openings(Catalog catalog, UploadLog log, KeyedWrites keyed) {
        this.log = log;
        this.keyed = keyed;
        this.catalog = catalog;
    }

    /** Returns the opening, or else the outcome that its key has, or the end of a small file. A refusal is thrown. */
    Outcome open(Upload draft, @Nullable SmallFile small) {
        try {
            if (draft.savesParts()) {
                keyed.checkUnlessRetried(draft.table(), draft.request(), () -> {
                    log.checkRoom(draft);
                    begin(draft);
                });
            } else if (!draft.plan().commits() && !(draft.plan() instanceof UploadPlan.Restore)) {
                // Once it is open, even its refusal would be stored.
                keyed.checkUnlessRetried(
                        draft.table(),
                        draft.request(),
                        () -> log.workshop().quotas().requireFewLeftovers(draft.table(), false));
            }
            Outcome outcome = log.writes().send(draft.table(), new Operation.OpenUpload(draft, small));
            if (outcome instanceof Outcome.Refused(Problem problem)) {
                throw new AlmanacException(problem);
            }
            return outcome;
        } finally {
            begun.remove(draft.id());
        }
    }

    /** Throws 429 if the upload would be one too many. */
    private void begin(Upload draft) {
        UploadHead head = UploadHead.of(draft);
        List<UploadHead> open = Stream.concat(
                        UploadHead.all(catalog).stream().filter(other -> !begun.containsKey(other.id())),
                        begun.values().stream())
                .filter(other -> other.table().tenant().equals(head.table().tenant()))
                .toList();
        if (open.stream().filter(other -> other.table().equals(head.table())).count() >= MAX_PER_TABLE) {
            throw Budget.tooMany("The table has " + MAX_PER_TABLE + " open uploads. Commit or abort some first.");
        }
        if (open.size() >= MAX_PER_TENANT
                || head.bytes() + open.stream().mapToLong(UploadHead::bytes).sum() > MAX_TENANT_BYTES) {
            throw Budget.tooMany("A tenant may have " + MAX_PER_TENANT + " open uploads, with "
                    + (MAX_TENANT_BYTES >> 20) + " MiB of names and options. Commit or abort some first.");
        }
        begun.put(head.id(), head);
    }
}
