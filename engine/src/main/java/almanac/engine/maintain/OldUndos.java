package almanac.engine.maintain;

import almanac.engine.build.Compactor;
import almanac.engine.core.TableName;
import almanac.engine.history.History;
import almanac.engine.history.ObjectWriter;
import almanac.engine.node.Node;
import almanac.engine.protocol.Operation;
import almanac.engine.protocol.Writes;
import almanac.engine.storage.Damage;
import almanac.engine.storage.Label;
import almanac.engine.task.Tasks;
import almanac.format.keyed.Run;
import almanac.format.snapshot.Kept;
import almanac.format.snapshot.Table;
import almanac.format.snapshot.Tenure;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Keeps the last upload of release 0.2.0 or earlier undoable beyond the history, which alone tells of it. Tasks only. */
public final class OldUndos {
    private static final String WORK = "keep an earlier release's undo";
    private static final int AT_ONCE = 4;

    private final Node node;
    private final Writes writes;
    private final History history;
    private final Set<String> done = new HashSet<>();
    private boolean isRunning;

    public OldUndos(Node node, Writes writes) {
        this.node = node;
        this.writes = writes;
        this.history = new History(node);
    }

    /** Goes through the tables in the background, unless it is still at it. */
    public void keep(List<String> tables) {
        List<String> due =
                tables.stream().filter(table -> !done.contains(table)).toList();
        if (isRunning || due.isEmpty()) {
            return;
        }
        isRunning = true;
        node.scheduler().start(WORK, () -> {
            Tasks.forEach(node.scheduler(), due.size(), AT_ONCE, index -> {
                String table = due.get(index);
                node.scheduler().troubles().attempt(WORK, table, () -> {
                    if (!tryToKeep(TableName.parse(table))) {
                        done.add(table);
                    }
                });
            });
            isRunning = false;
        });
    }

    /** Returns false if there is nothing to keep. */
    private boolean tryToKeep(TableName name) {
        Tenure tenure = history.recordedTenure(node.table(name));
        if (tenure == null || node.settings().pastUploads() == 0) {
            return false;
        }
        if (tenure.created()) {
            writes.send(name, new Operation.KeepUndo(tenure, List.of(), List.of()));
            return true;
        }
        try (History.Pinned pinned = history.pin(name, tenure.version() - 1)) {
            Kept kept = Kept.of(withOwnRun(name, pinned), tenure.revision());
            writes.send(
                    name,
                    new Operation.KeepUndo(
                            tenure, List.of(kept), List.of(pinned.claim().guard())));
            return true;
        } catch (RuntimeException e) {
            if (!Damage.isLoss(e)) {
                throw e;
            }
            return false;
        }
    }

    /** The table may have merged that version's runs of edits away since. */
    private Table withOwnRun(TableName name, History.Pinned pinned) {
        Table table = pinned.table();
        List<Run> edits = table.snapshot().edits();
        if (edits.isEmpty()) {
            return table;
        }
        long claim = pinned.claim().id();
        // Epoch 0 is the pin's.
        ObjectWriter objects = new ObjectWriter(node, claim, 1).labelled(new Label(name, claim));
        Run copy = Compactor.merge(node, Run.layers(edits), table.hash(), () -> objects, Compactor.Sieve.ALL);
        return new Table(table.snapshot().compact(edits, copy, 0), table.base());
    }
}
