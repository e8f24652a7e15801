package almanac.engine.maintain;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Claims;
import almanac.engine.catalog.Hold;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Recovered;
import almanac.engine.catalog.Transaction;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.TableName;
import almanac.engine.history.ObjectWriter;
import almanac.engine.history.Rebuilder;
import almanac.engine.history.Remnant;
import almanac.engine.node.Node;
import almanac.engine.port.PointerStore.Change;
import almanac.engine.port.PointerStore.Changes;
import almanac.engine.protocol.Operation;
import almanac.engine.protocol.Writes;
import almanac.engine.storage.Damage;
import almanac.engine.storage.Label;
import almanac.engine.task.Tasks;
import almanac.engine.tenant.Token;
import almanac.format.keyed.Run;
import almanac.format.snapshot.Commit;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a cluster on from a map that may lack its latest swaps. The pointer node {@linkplain #mapAfter marks that map}, and a builder then
 * visits every table:
 *
 * <ul>
 *   <li>A run that a lost merge replaced is back in the table, though the cleaner may have deleted it. One of edits is rebuilt from its
 *       {@link Remnant}, and one of outcomes is given up.
 *   <li>The table's version jumps. That takes it past every lost version that a floor, a feed or a client remembers.
 * </ul>
 *
 * <p>Only lost snapshots name the runs that those remnants lead to, so the cleaner condemns nothing until the mark is gone.
 */
public final class ForcedStart {
    private static final Logger LOG = LoggerFactory.getLogger(ForcedStart.class);
    private static final String WORK = "take a table on after a forced start";
    private static final long PAUSE_MILLIS = 500;
    private static final int TABLES_AT_ONCE = 64;

    /** A committer makes the jump before any write, and this one changes nothing else. */
    private static final Operation JUMP = new Operation.Compact(List.of(), Commit.NO_CHANGE, 0, List.of());

    private final Node node;
    private final Catalog catalog;
    private final Writes writes;
    private final Rebuilder rebuilder;

    /** Of the mark that {@link #unsettled} is for. */
    private long generation;

    private List<TableName> unsettled = List.of();

    public ForcedStart(Node node, Writes writes) {
        this.node = node;
        this.catalog = node.catalog();
        this.writes = writes;
        this.rebuilder = new Rebuilder(node);
    }

    /** The lost swaps may have given out versions and revoked tokens. The map must have its new revision already. */
    public static Changes mapAfter(Changes map, long wallMillis) {
        List<Change> changes = new ArrayList<>(map.changes());
        changes.addAll(Recovered.ofForcedStart(map, map.revision(), wallMillis));
        Token.FAMILY.in(map).forEach((id, token) -> {
            if (!token.revoked()) {
                changes.add(new Change(
                        Token.FAMILY.key(id),
                        map.revision(),
                        Token.FAMILY.encoder().apply(token.suspend())));
            }
        });
        changes.add(new Change(
                Hold.FAMILY.key(Hold.FORCED_START),
                map.revision(),
                Hold.FAMILY.encoder().apply(new Hold(wallMillis))));
        Map<String, Change> latest = new LinkedHashMap<>();
        changes.forEach(change -> latest.put(change.key(), change));
        return new Changes(map.revision(), true, List.copyOf(latest.values()));
    }

    public void start(BooleanSupplier isOnDuty) {
        Tasks.repeat(node.scheduler(), "go on after a forced start", PAUSE_MILLIS, () -> {
            if (Hold.followsForcedStart(catalog) && isOnDuty.getAsBoolean()) {
                visitAll();
            }
        });
    }

    /** A table is settled once a visit finds nothing to do, since a committer whose mirror lags may take a write for needless. */
    private void visitAll() {
        catalog.sync();
        Versioned<Hold> mark = catalog.read(Hold.FAMILY, Hold.FORCED_START);
        if (mark.value() == null) {
            return;
        }
        if (generation != mark.generation()) {
            generation = mark.generation();
            unsettled = catalog.stream(Pointer.FAMILY, "", "")
                    .map(pointer -> TableName.parse(pointer.name()))
                    .toList();
        }
        List<TableName> tables = unsettled;
        List<TableName> left = new ArrayList<>();
        Tasks.forEach(node.scheduler(), tables.size(), TABLES_AT_ONCE, index -> {
            TableName name = tables.get(index);
            boolean[] isSettled = {false};
            node.scheduler().troubles().attempt(WORK, name, () -> isSettled[0] = !unlessLost(name, () -> visit(name)));
            if (!isSettled[0]) {
                left.add(name);
            }
        });
        unsettled = left;
        if (left.isEmpty()) {
            catalog.swap(new Transaction().delete(mark.unchanged()));
        }
    }

    /** Returns whether it has sent a write. A dropped table has no runs, and jumps when its name is next used. */
    private boolean visit(TableName name) {
        Versioned<Pointer> pointer = node.pointer(name);
        if (pointer.value() == null || !pointer.get().exists()) {
            return false;
        }
        Table table = node.snapshots().at(pointer.get());
        boolean hasSent = false;
        for (Run run : table.snapshot().outcomes()) {
            hasSent |= giveUpIfDeleted(name, run);
        }
        for (Run run : table.snapshot().edits()) {
            hasSent |= unlessLost(name, () -> rebuildIfReplaced(name, pointer, table, run));
        }
        Recovered recovered = catalog.get(Recovered.FAMILY, "");
        if (!hasSent && recovered != null && recovered.isDueFor(table)) {
            writes.send(name, JUMP);
            return true;
        }
        return hasSent;
    }

    private boolean giveUpIfDeleted(TableName name, Run outcomes) {
        if (Remnant.find(node, outcomes) == null
                || node.damage()
                        .lostAmong(outcomes.files(), Damage.Check.LAST_BYTE)
                        .isEmpty()) {
            return false;
        }
        writes.send(name, new Operation.Compact(List.of(outcomes), Commit.NO_CHANGE, 0, List.of()));
        return true;
    }

    /** Also one that is still there. The history would go by its remnant, whose successor won't last as long. */
    private boolean rebuildIfReplaced(TableName name, Versioned<Pointer> pointer, Table table, Run run) {
        Remnant remnant = Remnant.find(node, run);
        if (remnant == null) {
            return false;
        }
        try (Claims.Held claim = node.claims().open(pointer.get().snapshot(), Claims.Source.of(pointer))) {
            ObjectWriter objects = new ObjectWriter(node, claim.id(), 0).labelled(new Label(name, claim.id()));
            Run rebuilt = rebuilder.rebuild(remnant, table.hash(), objects);
            writes.send(name, new Operation.Compact(List.of(run), rebuilt, 0, List.of(claim.guard())));
        }
        return true;
    }

    /** No later try would do better, and the table then shows as damaged. */
    private static boolean unlessLost(TableName name, BooleanSupplier step) {
        try {
            return step.getAsBoolean();
        } catch (RuntimeException e) {
            if (!Damage.isLoss(e)) {
                throw e;
            }
            LOG.warn("The store no longer has all that {} needs after the forced start", name, e);
            return false;
        }
    }
}
