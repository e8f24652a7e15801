package almanac.engine.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.Engine;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Caller;
import almanac.engine.core.EditPolicy;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.ManyEdits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** A client that makes, edits, configures and drops tables. */
final class Editor {
    private final Workload work;
    private final Dice dice;

    Editor(Workload work) {
        this.work = work;
        this.dice = work.dice;
    }

    void step() {
        Ledger ledger = work.anyTable();
        if (dice.chance(ledger.now().exists() ? 0.01 : 0.2)) {
            create(ledger);
        } else if (dice.chance(0.006)) {
            Ask ask = work.auditor.ask(ledger, new Intent.Drop());
            send("drop", ask, engine -> engine.tables().drop(ask.table(), ask.caller));
        } else if (dice.chance(work.hasFeeds && ledger.settings.policy().settleHours() == null ? 0.5 : 0.03)) {
            configure(ledger);
        } else if (dice.chance(0.1)) {
            editMany(ledger);
        } else {
            edit(ledger);
        }
    }

    private void create(Ledger ledger) {
        Model shape = work.shapeFor(ledger.now());
        StoryKeys keys = StoryKeys.current();
        List<String> columns = keys.columns(work.headerFor(shape));
        Ask ask = work.auditor.ask(ledger, new Intent.Create(shape));
        send(
                "create",
                ask,
                engine -> engine.tables().create(ask.table(), ask.caller, keys.ofNewTable(shape.key()), columns));
    }

    void configure(Ledger ledger) {
        int copies = dice.oneOf(1, 2, 3, 3, 5);
        boolean overwrite = dice.chance(0.2);
        // No story lasts an hour, so that no agreement's age is in doubt. The short merge_hours are 1.8 and 7.2
        // seconds.
        EditPolicy policy = new EditPolicy(
                work.anyOnClash(),
                dice.oneOf(null, 0.0, 0.0, 1.5),
                dice.oneOf(null, null, false, true),
                null,
                null,
                dice.oneOf(null, EditPolicy.NEVER, 1L),
                dice.oneOf(null, null, 0.0, 0.0005, 0.002, 12.0),
                dice.oneOf(null, null, EditPolicy.ANY_CHANGE, 0.0, 10.0, 25.0, 60.0, 150.0));
        Caller caller = new Caller("admin", work.uniqueKey());
        work.client.once(
                "configure",
                work.cluster.machines,
                engine -> engine.tables().configure(ledger.name, caller, copies, overwrite, policy),
                work.readers.notFoundOnlyIfAbsent(ledger));
    }

    private void edit(Ledger ledger) {
        List<Batch.Step> steps = new ArrayList<>();
        for (long count = dice.chance(0.8) ? 1 : dice.spread(20); count > 0; count--) {
            steps.add(anyEdit(ledger, steps.isEmpty()));
        }
        Ask earlier = work.recentAsk(ledger);
        boolean reusesKey = earlier != null && dice.chance(0.02);
        if (reusesKey) {
            steps.add(new Batch.Step(Edit.of(Edit.Op.DELETE, work.uniqueKey(), Map.of()), null));
        }
        Batch batch = new Batch(steps);
        Ask ask = reusesKey ? work.auditor.ask(ledger, earlier.binding, batch) : work.auditor.ask(ledger, batch);
        send(
                "edit",
                ask,
                engine -> Scene.edit(
                                engine,
                                ask.table(),
                                ask.caller,
                                batch.edits().stream()
                                        .map(StoryKeys.current()::respelled)
                                        .toList())
                        .version());
    }

    /** It sends them all until each has its outcome, and then one of them alone, which must get the same. */
    private void editMany(Ledger mostly) {
        List<Ask> asks = new ArrayList<>();
        List<Edit> edits = new ArrayList<>();
        for (long count = 1 + dice.spread(12); count > 0; count--) {
            Ledger ledger = dice.chance(0.6) ? mostly : work.anyTable();
            Batch.Step step = anyEdit(ledger, true);
            asks.add(work.auditor.ask(ledger, new Batch(List.of(step))));
            edits.add(StoryKeys.current().respelled(step.edit()));
        }
        work.client.write(
                "edit many " + asks.getFirst().caller.token(),
                work.cluster.machines,
                engine -> {
                    ManyEdits many = engine.tables().manyEdits();
                    for (int index = 0; index < asks.size(); index++) {
                        many.add(asks.get(index).table(), asks.get(index).caller, edits.get(index));
                    }
                    return Scene.decided(many);
                },
                reply -> checkMany(asks, reply.value()));
        Ask again = dice.among(asks);
        List<Edit> alone = List.of(edits.get(asks.indexOf(again)));
        send(
                "edit",
                again,
                engine -> Scene.edit(engine, again.table(), again.caller, alone).version());
    }

    private void checkMany(List<Ask> asks, List<ManyEdits.Result> results) {
        Map<Ledger, Long> versions = new HashMap<>();
        for (int index = 0; index < asks.size(); index++) {
            Ask ask = asks.get(index);
            switch (results.get(index)) {
                case ManyEdits.Result.Saved(long version) -> {
                    work.replies.committed(ask, version);
                    if (ask.ledger.nowMillis() - ask.madeMillis < work.cluster.settings.idempotencyMillis()) {
                        assertThat(version)
                                .as("the order of %s", ask)
                                .isGreaterThanOrEqualTo(versions.getOrDefault(ask.ledger, 0L));
                    }
                    versions.put(ask.ledger, version);
                }
                case ManyEdits.Result.Failed(RuntimeException cause) ->
                    work.replies.refused(ask, ((AlmanacException) cause).code());
            }
        }
    }

    /** Only the first edit of a batch is likely to fail, so that long batches commit too. */
    private Batch.Step anyEdit(Ledger ledger, boolean isFirst) {
        Model table = ledger.now();
        String key = work.anyKey();
        Map<String, String> row = table.rows().get(key);
        Edit.Op op = dice.chance(0.07)
                ? Edit.Op.CLEAR
                : dice.oneOf(Edit.Op.PUT, Edit.Op.PATCH, Edit.Op.PATCH, Edit.Op.DELETE);
        op = op == Edit.Op.PATCH && row == null && !(isFirst && dice.chance(0.2)) ? Edit.Op.PUT : op;
        Map<String, String> cells = new TreeMap<>();
        for (String column : dice.chance(0.01) ? Workload.COLUMNS : table.columns()) {
            if ((op == Edit.Op.PUT || op == Edit.Op.PATCH) && dice.chance(op == Edit.Op.PUT ? 0.7 : 0.4)) {
                cells.put(column, work.anyValue());
            }
        }
        if (!isFirst || dice.chance(0.8)) {
            boolean expires = op != Edit.Op.CLEAR && (op != Edit.Op.PATCH || cells.isEmpty()) && dice.chance(0.2);
            return new Batch.Step(
                    Edit.of(op, key, cells).expiringIn(expires ? dice.oneOf(EditPolicy.NEVER, 1L, 1L, 2L) : null),
                    null);
        }
        Readers.Seen seen = work.readers.lastSeen(ledger);
        if (seen == null || dice.chance(0.4)) {
            boolean ifAbsent = dice.chance(0.5);
            return new Batch.Step(new Edit(op, key, cells, ifAbsent ? null : List.of("*"), ifAbsent), null);
        }
        return new Batch.Step(new Edit(op, seen.key(), cells, List.of(seen.etag()), false), seen);
    }

    private void send(String verb, Ask ask, Function<Engine, Long> request) {
        work.remember(ask);
        work.client.write(verb + " " + ask.caller.token(), work.cluster.machines, request, reply -> {
            if (reply.refusal() == null) {
                work.replies.committed(ask, reply.value());
            } else {
                work.replies.refused(ask, reply.refusal());
            }
        });
    }
}
