package almanac.engine.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.Caller;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.Outcome;
import almanac.reference.Edited;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** A client that purges tables, while deleted rows are brought back and a copy falls behind. */
final class Purger {
    private final Workload work;
    private final Cluster cluster;
    private final Dice dice;

    Purger(Workload work) {
        this.work = work;
        this.cluster = work.cluster;
        this.dice = work.dice;
    }

    void step() {
        Ledger ledger = work.anyTable();
        List<String> deleted = ledger.now().file().keySet().stream()
                .filter(_ -> dice.chance(0.1))
                .limit(4)
                .toList();
        deleted.forEach(key -> cluster.outside.awaitDone(edit(ledger, Edit.Op.DELETE, key), 200));
        deleted.stream()
                .filter(_ -> dice.chance(0.5))
                .forEach(key -> cluster.outside.after(100 * dice.spread(300), () -> edit(ledger, Edit.Op.CLEAR, key)));
        int firstStep = ledger.lastStep();
        Model before = ledger.now();
        if (work.hasFaults && dice.chance(0.5)) {
            holdCopyBack();
        }
        Caller caller = new Caller("admin", work.uniqueKey());
        ledger.isBeingPurged = true;
        work.client.once(
                "purge",
                cluster.with(Role.BUILD),
                engine -> engine.builder().purges().purge(ledger.name, caller),
                reply -> {
                    if (reply.refusal() == null) {
                        check(ledger, firstStep, before, reply.value());
                    } else {
                        assertThat(reply.refusal())
                                .isEqualTo(
                                        before.version() == 0 && reply.refusal() != ErrorCode.CONFLICT
                                                ? ErrorCode.TABLE_NOT_FOUND
                                                : ErrorCode.CONFLICT);
                    }
                });
    }

    private CompletableFuture<?> edit(Ledger ledger, Edit.Op op, String key) {
        Ask ask = work.auditor.ask(ledger, new Batch(List.of(new Batch.Step(Edit.of(op, key, Map.of()), null))));
        return work.client.once(
                "edit " + ask.caller.token(),
                cluster.machines,
                engine -> Scene.edit(engine, ask.table(), ask.caller, ((Batch) ask.intent).edits()),
                _ -> {});
    }

    /** It goes on answering, but can't fetch the purged table for a while. */
    private void holdCopyBack() {
        String copy = dice.among(cluster.with(Role.SERVE)).id;
        Network.Hold hold = cluster.network.holdRequests(
                Scene.starting("get").and(message -> message.from().equals(copy)));
        cluster.outside.after(1000 * dice.between(200, 2000), hold::release);
    }

    /** The {@link Auditor} has seen that no row changed. */
    private void check(Ledger ledger, int firstStep, Model before, Outcome.Erased reply) {
        Model purged = ledger.lastPurged();
        assertThat(ledger.purgedStep).as("the step of the purge").isGreaterThan(firstStep);
        assertThat(List.of(before.version(), reply.through(), reply.oldestVersion(), purged.version()))
                .isSorted();
        Set<String> due = new TreeSet<>(ledger.at(reply.through()).edited().keySet());
        ledger.since(firstStep)
                .limit(ledger.purgedStep - firstStep + 1L)
                .filter(table -> table.version() >= reply.through())
                .forEach(table -> due.removeIf(key ->
                        !table.edited().getOrDefault(key, Edited.not(null)).isDeletion()));
        assertThat(due).as("deleted rows").noneMatch(purged.file()::containsKey);
        work.client.tally.merge("erased rows", purged.erased().size(), Integer::sum);
    }
}
