package almanac.engine.history;

import almanac.engine.catalog.Deadlines;
import almanac.engine.catalog.SteadyClock;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.Request;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.storage.LayerReader;
import almanac.format.cells.Key;
import almanac.format.keyed.EntryTags;
import almanac.format.keyed.Run;
import almanac.format.keyed.Value;
import almanac.format.rule.Notes;
import almanac.format.snapshot.Table;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Makes the {@link EntryTags} of one commit's edits: who made each, and when it expires. One thread at a time. */
public final class EditTags {
    private final long wallMillis;
    private final long deletionSeconds;

    /** The latest that the steady time may be, so that nothing expires early. */
    private final long steadyMillis;

    private long firstDueMillis = Deadlines.NEVER;

    // A batch's edits mostly have the same.
    private @Nullable Request lastRequest;
    private long lastSeconds;
    private boolean wasByDefault;
    private byte[] last = new byte[0];

    /** Tasks only. {@code mayExpire} says whether any edit has an expiry of its own. */
    public EditTags(Node node, EditPolicy policy, boolean mayExpire) {
        deletionSeconds = policy.effectiveDeletionsExpireIn();
        SteadyClock.Reading now = mayExpire || hasDefault() ? node.clock().read() : new SteadyClock.Reading(0, 0);
        steadyMillis = now.millis() + now.doubtMillis();
        wallMillis = node.scheduler().wallMillis();
    }

    /** Whether a deletion's tags depend on the last file. */
    public boolean hasDefault() {
        return deletionSeconds != EditPolicy.NEVER;
    }

    /** Those of the keys whose rows a purge has erased. The last file counts as having them, since the next may bring them back. Tasks only. */
    public Set<Key> erasedAmong(LayerReader reader, Table table, Collection<Key> keys, Lane lane) {
        if (!hasDefault() || table.snapshot().purgedThrough() == 0) {
            return Set.of();
        }
        Map<Key, Value> notes =
                new HashMap<>(reader.find(Run.layers(table.base().notes()), keys, lane));
        notes.values()
                .removeIf(noted -> !Notes.areOfErasedRow(noted, table.columns().storedCells()));
        return notes.keySet();
    }

    /**
     * @param expiresIn the edit's own, if it gives one
     * @param deletesUnfiled whether it deletes a key that the last file lacks
     */
    public byte[] of(Request request, @Nullable Long expiresIn, boolean deletesUnfiled) {
        long seconds = expiresIn != null ? expiresIn : deletesUnfiled ? deletionSeconds : EditPolicy.NEVER;
        boolean byDefault = expiresIn == null;
        if (lastRequest == null
                || !request.token().equals(lastRequest.token())
                || !request.actor().equals(lastRequest.actor())
                || seconds != lastSeconds
                || byDefault != wasByDefault) {
            EntryTags.Expiry expiry = seconds == EditPolicy.NEVER
                    ? null
                    : new EntryTags.Expiry(steadyMillis + 1000 * seconds, wallMillis + 1000 * seconds, byDefault);
            firstDueMillis = expiry == null ? firstDueMillis : Math.min(firstDueMillis, expiry.dueMillis());
            last = new EntryTags(expiry, new EntryTags.Author(wallMillis, request.token(), request.actor()), null)
                    .encode();
            lastRequest = request;
            lastSeconds = seconds;
            wasByDefault = byDefault;
        }
        return last;
    }

    /** With the deadlines that it has given. */
    public Deadlines addTo(Deadlines before) {
        return before.and(firstDueMillis);
    }
}
