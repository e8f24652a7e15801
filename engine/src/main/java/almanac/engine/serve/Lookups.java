package almanac.engine.serve;

import static java.util.Objects.requireNonNull;

import almanac.engine.AlmanacException;
import almanac.engine.ErrorCode;
import almanac.engine.Node;
import almanac.engine.TableName;
import almanac.engine.cluster.Call;
import almanac.engine.quota.Rates;
import almanac.engine.quota.Shares;
import almanac.format.CorruptFileException;
import almanac.format.Keys;
import almanac.format.Rows;
import almanac.format.TableView;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers lookups from this node's copy, or from another node's if it has none. */
public final class Lookups {
    public static final long MAX_WAIT_MILLIS = 2000;
    private static final int MAX_ANSWER_BYTES = 64 << 20;
    private static final int SMALL_ANSWER_BYTES = 128 << 10;
    private static final int MAX_WAITING = 20_000;

    /** A copy short of {@code minVersion} waits up to {@code waitMillis}. */
    @JsonTypeName("lookup")
    public record Lookup(TableName table, Keys keys, long minVersion, long waitMillis) implements Call<Answer> {
        @Override
        public Class<Answer> replyType() {
            return Answer.class;
        }
    }

    private final Node node;
    private final @Nullable Copies copies;
    private final Rates rates;
    private final Losses losses;
    private final Shares waiting = new Shares(MAX_WAITING);

    /** {@code copies} is null on a node that doesn't serve. */
    public Lookups(Node node, @Nullable Copies copies, Rates rates) {
        this.node = node;
        this.copies = copies;
        this.rates = rates;
        this.losses = new Losses(node.catalog());
    }

    public void start() {
        node.calls().answer(Lookup.class, lookup -> bounded(lookup, () -> fromOwnCopy(lookup, lookup.waitMillis())));
    }

    public Losses losses() {
        return losses;
    }

    /** The fast path: any thread, no lock. Null means that {@link #lookup} must do it. */
    public @Nullable Answer tryHere(TableName table, Keys keys, long minVersion) {
        return read(table, keys, minVersion, /* charged= */ false, /* askedMillis= */ 0);
    }

    /** A lookup is charged once, on the node that the client asked. */
    private @Nullable Answer read(TableName table, Keys keys, long minVersion, boolean charged, long askedMillis) {
        Copy copy = copies == null ? null : copies.get(table);
        if (copy == null) {
            return null;
        }
        boolean stale = requireNonNull(copies).isStale(copy);
        TableView view = copy.view;
        if (view == null || view.version() < minVersion || (!charged && view.version() < copy.relayedVersion)) {
            return null;
        }
        losses.refuse(table, minVersion);
        if (!charged) {
            int left = copy.prepaidKeys - keys.count();
            copy.prepaidKeys = left >= 0 ? left : rates.prepayKeys(table.tenant(), -left);
        }
        Rows rows;
        try {
            rows = charged ? lookUpPaced(table, view, keys, askedMillis) : view.lookup(keys, MAX_ANSWER_BYTES);
        } catch (CorruptFileException | InternalError damage) {
            // The error is how Java reports a mapped page that can't be read.
            copies.reportDamage(copy, view);
            return null;
        } catch (IllegalStateException unmapped) {
            // This thread was held up for so long that the view's files are gone.
            return null;
        }
        if (rows == null) {
            throw ErrorCode.TOO_LARGE.because(
                    "These rows hold more than " + (MAX_ANSWER_BYTES >> 20) + " MiB. Look up fewer keys at a time.");
        }
        copy.keysLookedUp += keys.count();
        return new Answer(view.version(), stale, node.id(), view.schema(), rows);
    }

    /**
     * Lookups that waited or were forwarded are answered together, and no slow reader holds the next one back. A few
     * kilobytes of them could ask for more than the heap holds.
     */
    private @Nullable Rows lookUpPaced(TableName table, TableView view, Keys keys, long askedMillis) {
        Rows rows = view.lookup(keys, SMALL_ANSWER_BYTES);
        if (rows == null) {
            rates.chargeLargeAnswer(table.tenant(), 0, askedMillis);
            rows = view.lookup(keys, MAX_ANSWER_BYTES);
            rates.chargeLargeAnswer(table.tenant(), rows == null ? MAX_ANSWER_BYTES : rows.bytes().length, askedMillis);
        }
        return rows;
    }

    /** Waits and forwards as needed. Tasks only. */
    public Answer lookup(Lookup lookup) {
        rates.chargeKeys(lookup.table().tenant(), lookup.keys().count());
        return bounded(lookup, () -> {
            if (!node.catalog().hasSynced()) {
                node.catalog().sync();
            }
            losses.refuse(lookup.table(), lookup.minVersion());
            long floor = copies == null ? 0 : copies.floor(lookup.table());
            if (floor > lookup.minVersion()) {
                try {
                    return fromAnyCopy(new Lookup(lookup.table(), lookup.keys(), floor, 0));
                } catch (AlmanacException e) {
                    // With the copy that gave that version out of reach, an older answer is better than none.
                    if (e.code() != ErrorCode.VERSION_NOT_REACHED && e.code() != ErrorCode.UNAVAILABLE) {
                        throw e;
                    }
                }
            }
            return fromAnyCopy(lookup);
        });
    }

    private Answer fromAnyCopy(Lookup lookup) {
        long deadline = node.nowMillis() + Math.min(lookup.waitMillis(), MAX_WAIT_MILLIS);
        requireTable(lookup.table());
        List<String> holders = holdersInOrder(lookup.table());
        AlmanacException behind = null;
        for (String holder : holders) {
            long left = Math.max(0, deadline - node.nowMillis());
            try {
                return holder.equals(node.id()) ? fromOwnCopy(lookup, left) : relay(holder, lookup, left);
            } catch (AlmanacException e) {
                // The token may come from another copy that this node forwarded to, and which is further on.
                if (e.code() == ErrorCode.VERSION_NOT_REACHED && !holder.equals(node.id())) {
                    behind = e;
                } else if (e.code() != ErrorCode.UNAVAILABLE) {
                    throw e;
                }
            }
        }
        if (behind != null) {
            throw behind;
        }
        requireTable(lookup.table());
        throw ErrorCode.UNAVAILABLE.because("No copy of " + lookup.table() + " can answer. Try again.");
    }

    private Answer relay(String holder, Lookup lookup, long waitMillis) {
        Lookup relayed = new Lookup(lookup.table(), lookup.keys(), lookup.minVersion(), waitMillis);
        Answer answer = node.members().call(holder, relayed, waitMillis + 1000);
        if (copies != null) {
            copies.noteAnswered(lookup.table(), answer.version());
        }
        return answer;
    }

    /** "No such table" is said only after a barrier. */
    private void requireTable(TableName table) {
        if (!node.hasTable(table)) {
            node.catalog().sync();
            if (!node.hasTable(table)) {
                throw table.notFound();
            }
        }
    }

    /**
     * This node first if its copy is loaded, and last if it is still loading. Each node has its favourite among the
     * others that are fit.
     */
    private List<String> holdersInOrder(TableName table) {
        List<String> holders = new ArrayList<>(node.placement(table).holders());
        boolean holds = holders.remove(node.id());
        Collections.rotate(holders, node.id().hashCode());
        holders.sort(node.members().fitFirst(table.hashCode()));
        holders = node.members().liveFirst(holders);
        if (holds && copies != null) {
            Copy copy = copies.get(table);
            boolean loadsSoon = copies.isReady() && node.pointer(table).get().freshBytes() > 0;
            TableView view = copy == null ? null : copy.view;
            boolean first = view == null ? loadsSoon : view.version() >= requireNonNull(copy).relayedVersion;
            holders.add(first ? 0 : holders.size(), node.id());
        }
        return holders;
    }

    private Answer fromOwnCopy(Lookup lookup, long waitMillis) {
        long askedMillis = node.nowMillis();
        Answer answer = read(lookup.table(), lookup.keys(), lookup.minVersion(), /* charged= */ true, askedMillis);
        if (answer != null) {
            return answer;
        }
        Copy copy = copies == null ? null : copies.await(lookup.table(), lookup.minVersion(), waitMillis);
        TableView view = copy == null ? null : copy.view;
        answer = read(lookup.table(), lookup.keys(), lookup.minVersion(), /* charged= */ true, askedMillis);
        if (answer != null) {
            return answer;
        }
        // A view that is recent enough and gave no answer has a file that can't be read.
        if (view == null || view.version() >= lookup.minVersion()) {
            throw ErrorCode.UNAVAILABLE.because("Node " + node.id() + " has no copy of " + lookup.table() + " yet.");
        }
        throw ErrorCode.VERSION_NOT_REACHED
                .because("The copy on " + node.id() + " is at version " + view.version() + ", short of "
                        + lookup.minVersion() + ". Try again, or ask another node.")
                .with("version", view.version())
                .with("copy", node.id());
    }

    private Answer bounded(Lookup lookup, Supplier<Answer> work) {
        String tenant = lookup.table().tenant();
        if (!waiting.hasRoomFor(tenant)) {
            throw ErrorCode.TOO_MANY_REQUESTS.because(
                    "Too many of this tenant's lookups are waiting on node " + node.id() + ". Try again.");
        }
        return waiting.holding(tenant, 1, work);
    }
}
