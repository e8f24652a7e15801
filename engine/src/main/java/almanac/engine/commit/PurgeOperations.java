package almanac.engine.commit;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Erasure;
import almanac.engine.catalog.Ids;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.protocol.Operation;
import almanac.engine.protocol.Outcome;
import almanac.engine.protocol.Purged;
import almanac.engine.protocol.Remembered;
import almanac.engine.protocol.Upload;
import almanac.format.bytes.Address;
import almanac.format.cells.Key;
import almanac.format.keyed.Run;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.ColumnHistory;
import almanac.format.snapshot.Commit;
import almanac.format.snapshot.Snapshot;
import almanac.format.snapshot.Table;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Enters in a draft the end of a table's history, with the {@link Erasure} that has the cleaner remove its bytes. */
public final class PurgeOperations {
    private final Node node;
    private final Draft draft;

    PurgeOperations(Node node, Draft draft) {
        this.node = node;
        this.draft = draft;
    }

    /** An open upload may rest on the previous file, or hold its rows. A merge that does is built again. Those in review come last, since a purge ends them. */
    public static Optional<Upload> holdingUp(Catalog catalog, TableName name) {
        return Upload.of(catalog, name)
                .filter(upload -> !upload.outlastsPurges())
                .min(Comparator.comparing(upload -> upload.progress().state() == Upload.State.IN_REVIEW));
    }

    public static void requireNoUpload(Catalog catalog, TableName name) {
        holdingUp(catalog, name).ifPresent(upload -> {
            throw ErrorCode.CONFLICT.because(
                    "The upload " + Ids.text(upload.id())
                            + " is open, and may hold rows that the purge would erase. Wait for it or abort it, then purge again.");
        });
    }

    Outcome purge(Operation.Purge purge) {
        Table table = draft.table();
        // An upload is opened by a swap of the table's pointer. So the mirror now has all that this swap can follow.
        node.catalog().awaitRevision(draft.generation());
        draft.readOutcomes(List.of(draft.keyOf(purge.request())));
        Remembered earlier = draft.outcome(draft.keyOf(purge.request()));
        boolean isRetry = earlier != null && earlier.isFinal();
        Purged runs = isRetry ? purge.runs() : lastRound(purge, table);
        if (runs == null) {
            return new Outcome.Fenced();
        }
        return draft.once(purge.request(), () -> {
            requireNoUpload(node.catalog(), draft.name());
            Base.Content content = table.base().content() instanceof Base.Live live
                    ? live.with(purge.file(), purge.notes())
                    : table.base().content();
            // A commit ends their listings, and may have brought back a row that they lack.
            List<Base.Past> orders = runs.first() == table.version() ? purge.earlierOrders() : List.of();
            cut(
                    table,
                    content,
                    purge.stamps(),
                    orders,
                    runs,
                    purge.guards().getFirst().generation());
            return purge.isUnused()
                    ? new Outcome.Refused(
                            node.notFound(draft.name(), table.version()).problem())
                    : new Outcome.Erased(runs.first(), table.version());
        });
    }

    /** Null if the builder has to do another round, or to start over. */
    private @Nullable Purged lastRound(Operation.Purge purge, Table table) {
        if (table.base().version() != purge.baseVersion()
                || table.base().foldedAt() != purge.foldedAt()
                || !purge.runs().canAdvanceTo(table.snapshot())
                || purge.runs().bytesBehind(table.snapshot()) > purge.mostBytesBehind()
                || !draft.guard(purge.guards())) {
            return null;
        }
        Purged runs = purge.runs().advance(node, draft.name(), table, null);
        List<Key> needed = purge.erased().neededBy(node, table, runs.editsSince(purge.runs()), Lane.PROMPT);
        return needed.isEmpty() ? runs : null;
    }

    /** Keeps only the version. A table that is made under the name again must not meet the old one's idempotency keys. */
    Outcome wipe(Operation.Wipe wipe) {
        Table table = draft.table();
        node.catalog().awaitRevision(draft.generation());
        if (Upload.of(node.catalog(), draft.name()).findAny().isPresent() || !draft.guard(List.of(wipe.guard()))) {
            return new Outcome.Fenced();
        }
        if (table.exists()) {
            draft.replace(Commit.Kind.DROP, null, draft.nextBase(Base.NONE.content()));
        }
        if (draft.generation() > 0) {
            new DraftPlacement(node, draft).remove();
            cut(table, Base.NONE.content(), List.of(), List.of(), Purged.NOTHING, 0);
        }
        return new Outcome.Done();
    }

    private void cut(
            Table before, Base.Content content, List<Run> stamps, List<Base.Past> orders, Purged runs, long spared) {
        Snapshot was = draft.table().snapshot();
        Base old = draft.table().base();
        Base base = new Base(
                old.version(),
                old.replacedAt(),
                content,
                orders,
                was.version(),
                old.lineage()
                        .purged(was.version())
                        .with(draft.table().deliveries())
                        .with(old.lineage().standing().with(stamps))
                        .with(draft.table().exists() ? old.lineage().columns().with(List.of()) : ColumnHistory.NONE));
        Snapshot snapshot = was.purged(base.encode(), runs.edits(), runs.outcomes(), runs.newestDropped());
        new DraftPlacement(node, draft).showRewritten(old, base);
        draft.set(new Table(snapshot, base));
        Versioned<Erasure> earlier =
                node.catalog().read(Erasure.FAMILY, draft.name().toString());
        draft.transaction()
                .replace(
                        earlier,
                        new Erasure(draft.tag(), draft.revision(), spared, ownersOf(before, earlier.value()), false));
    }

    /** With those that an earlier purge has left for the cleaner, whose record this one replaces. */
    private static List<Long> ownersOf(Table table, @Nullable Erasure earlier) {
        Stream<Long> present = Stream.concat(table.snapshot().files().stream(), table.base().files().stream())
                .flatMap(file ->
                        file.address() instanceof Address.Stored stored ? Stream.of(stored.owner()) : Stream.empty());
        Stream<Long> past = table.base().past().stream().flatMap(base -> base.owners().stream());
        Stream<Long> pending = earlier == null || earlier.isDone() ? Stream.empty() : earlier.formerOwners().stream();
        return Stream.of(present, past, pending)
                .flatMap(owners -> owners)
                .distinct()
                .toList();
    }
}
