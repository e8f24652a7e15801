package almanac.engine.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.Engine;
import almanac.engine.Tables;
import almanac.engine.admit.Charge;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.core.TableName;
import almanac.engine.history.Reads;
import almanac.engine.lookup.Allowance;
import almanac.engine.lookup.Answer;
import almanac.engine.lookup.Lookups;
import almanac.engine.protocol.Edit;
import almanac.format.cells.Cells;
import almanac.format.cells.Keys;
import almanac.format.cells.Schema;
import almanac.format.rows.StripeSet;
import almanac.format.snapshot.Commit;
import almanac.reference.Edited;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The clients that only read. All that they see must be the model at the version that it is labelled with. */
final class Readers {
    private static final long STALE_MILLIS = 5000;

    /** A row that a lookup found. */
    record Seen(long version, String key, Map<String, String> row, String etag) {}

    private record Exported(Schema schema, long version, List<Map<String, String>> rows) {}

    private final Workload work;
    private final Cluster cluster;
    private final Dice dice;
    private final Map<TableName, Seen> lastSeen = new HashMap<>();

    /** The highest version that each copy has shown, by node and table. */
    private final Map<String, Long> shown = new HashMap<>();

    Readers(Workload work) {
        this.work = work;
        this.cluster = work.cluster;
        this.dice = work.dice;
    }

    Seen lastSeen(Ledger ledger) {
        return lastSeen.get(ledger.name);
    }

    void step() {
        Ledger ledger = work.anyTable();
        CompletableFuture<?> reply = switch (dice.below(14)) {
            case 0 -> describe(ledger);
            case 1 -> commits(ledger);
            case 2 -> changes(ledger);
            case 3 -> pages(ledger);
            case 4 -> export(ledger);
            case 5 -> inspect(ledger);
            case 6 -> heldEdits(ledger);
            case 7 -> changedRows(ledger);
            default -> lookup(ledger);
        };
        cluster.outside.awaitDone(reply, 1000);
    }

    /** Looks at every copy on the fast path. */
    void probe(Ledger ledger) {
        for (Machine machine : cluster.with(Role.SERVE)) {
            List<String> keys = List.of(work.anyKey(), work.anyKey());
            Answer answer = machine.life.isAlive() && !machine.life.isPaused()
                    ? Asking.atOnce(machine.engine, ledger.name, asked(keys), 0)
                    : null;
            if (answer != null) {
                check(ledger, keys, answer, shown, cluster.world.nowMillis());
            }
        }
    }

    /** For a request that starts now, and that can be refused only for want of its table. */
    <T> Consumer<Client.Reply<T>> notFoundOnlyIfAbsent(Ledger ledger) {
        return checking(ledger, () -> false, _ -> {});
    }

    private <T> Consumer<Client.Reply<T>> checking(Ledger ledger, BooleanSupplier mayHaveExpired, Consumer<T> check) {
        int firstStep = ledger.lastStep();
        long sinceMillis = work.auditor.sinceMillis();
        return reply -> {
            switch (reply.refusal()) {
                case null -> check.accept(reply.value());
                case TABLE_NOT_FOUND ->
                    assertThat(ledger.since(firstStep).anyMatch(table -> !table.exists()))
                            .as("%s is absent", ledger.name)
                            .isTrue();
                case VERSION_EXPIRED ->
                    assertThat(mayHaveExpired.getAsBoolean() || ledger.isOlderThanHistory(sinceMillis))
                            .as("a version of %s has expired", ledger.name)
                            .isTrue();
                default -> throw new AssertionError("a read of " + ledger.name + " got " + reply.refusal());
            }
        };
    }

    private <T> CompletableFuture<?> read(
            String what, Ledger ledger, long oldestNeeded, Function<Engine, T> request, Consumer<T> check) {
        return work.client.once(
                what, cluster.machines, request, checking(ledger, () -> ledger.mayHaveExpired(oldestNeeded), check));
    }

    private CompletableFuture<?> lookup(Ledger ledger) {
        List<String> keys = Stream.generate(work::anyKey).limit(dice.spread(12)).toList();
        long token = dice.chance(0.5) ? ledger.now().version() : 0;
        Lookups.Lookup lookup = new Lookups.Lookup(ledger.name, asked(keys), token, dice.oneOf(0L, 50L, 2000L));
        Map<String, Long> before = new HashMap<>(shown);
        long startMillis = cluster.world.nowMillis();
        Consumer<Client.Reply<Answer>> strictly = checking(ledger, () -> false, answer -> {
            assertThat(answer.version()).isGreaterThanOrEqualTo(token);
            check(ledger, keys, answer, before, startMillis);
        });
        boolean[] stale = {false};
        Number[] droppedAt = {null};
        Function<Engine, Answer> request = engine -> {
            try {
                return lookUp(engine, lookup);
            } catch (AlmanacException e) {
                stale[0] = Boolean.TRUE.equals(e.problem().details().get("stale"));
                droppedAt[0] = (Number) e.problem().details().get(TableName.DROPPED_AT);
                throw e;
            }
        };
        return work.client.once("lookup", cluster.machines, request, reply -> {
            if (reply.refusal() == ErrorCode.TABLE_NOT_FOUND && droppedAt[0] != null) {
                assertThat(ledger.since(ledger.stepAt(startMillis - STALE_MILLIS)))
                        .as("%s, which is said to be dropped at %s", ledger.name, droppedAt[0])
                        .anyMatch(table -> !table.exists() && table.version() == droppedAt[0].longValue());
            }
            if (token > 0 || reply.refusal() != ErrorCode.TABLE_NOT_FOUND) {
                strictly.accept(reply);
            } else if (!stale[0]) {
                assertThat(ledger.since(ledger.stepAt(startMillis - STALE_MILLIS)))
                        .as("%s, which a node that isn't stale takes for absent", ledger.name)
                        .anyMatch(table -> !table.exists());
            }
        });
    }

    private void check(
            Ledger ledger, List<String> keys, Answer answer, Map<String, Long> shownBefore, long startMillis) {
        Model table = ledger.at(answer.version());
        String copy = answer.copy() + " " + ledger.name;
        table.checkSchema(answer.schema());
        assertThat(answer.version())
                .as("the copy %s, which may not go backward", copy)
                .isGreaterThanOrEqualTo(shownBefore.getOrDefault(copy, 0L));
        shown.merge(copy, answer.version(), Math::max);
        if (!answer.stale()) {
            assertThat(answer.version())
                    .as("the copy %s, which says that it isn't stale", copy)
                    .isGreaterThanOrEqualTo(ledger.versionAt(startMillis - STALE_MILLIS));
        }
        work.client.tally.merge(answer.stale() ? "answer stale" : "answer fresh", 1, Integer::sum);
        for (int index = 0; index < keys.size(); index++) {
            String key = StoryKeys.current().found(keys.get(index), table.rows().keySet());
            List<String> cells = answer.rows().cells(index);
            Map<String, String> row = Model.row(answer.schema(), cells);
            assertThat(row)
                    .as("%s on %s at version %d", keys.get(index), copy, answer.version())
                    .isEqualTo(table.rows().get(key));
            if (row != null) {
                lastSeen.put(ledger.name, new Seen(answer.version(), key, row, Cells.etag(answer.schema(), cells)));
            }
        }
    }

    private CompletableFuture<?> describe(Ledger ledger) {
        long latest = ledger.now().version();
        return read("describe", ledger, latest, engine -> engine.tables().describe(ledger.name), described -> {
            long version = described.table().version();
            assertThat(version).isGreaterThanOrEqualTo(latest);
            ledger.at(version).checkSchema(described.table().schema());
            assertThat(ledger.since(ledger.lastStepOf(version))
                            .map(table -> (long) table.rows().size()))
                    .as("rows")
                    .contains(described.rows());
            assertThat(described.oldestVersion() <= 1 || ledger.mayHaveLeftHistory(described.oldestVersion() - 1))
                    .as("the history starts at %d", described.oldestVersion())
                    .isTrue();
        });
    }

    private CompletableFuture<?> inspect(Ledger ledger) {
        return read("inspect", ledger, 0, engine -> engine.tables().inspect(ledger.name), inspection -> {
            for (Tables.CopyCheck copy : inspection.copies()) {
                if (copy.matches() != null) {
                    // Only a story with shards may have a copy that lacks any.
                    StripeSet stripes = work.cluster.settings.defaultShards() == null ? StripeSet.ALL : copy.stripes();
                    long rows = ledger.at(copy.version()).rows().keySet().stream()
                            .filter(key ->
                                    stripes.holds(inspection.table().hash().of(key.getBytes(UTF_8))))
                            .count();
                    assertThat(copy).isEqualTo(new Tables.CopyCheck(copy.node(), copy.version(), rows, stripes, true));
                }
            }
        });
    }

    private CompletableFuture<?> heldEdits(Ledger ledger) {
        int firstStep = ledger.lastStep();
        boolean onlyClashes = dice.chance(0.3);
        int limit = 3 + dice.below(40);
        return read(
                "held edits",
                ledger,
                ledger.now().version(),
                engine -> HeldEdits.read(engine, ledger.name, onlyClashes, limit),
                listed -> HeldEdits.check(ledger, firstStep, onlyClashes, listed));
    }

    /** Gives a request its charge, as a node's ports do. */
    static <T> T charged(Engine engine, Function<Charge, T> request) {
        try (Charge charge = engine.budget().open(Scene.TABLE.tenant())) {
            return request.apply(charge);
        }
    }

    static Answer lookUp(Engine engine, Lookups.Lookup lookup) {
        try (Charge charge = engine.budget().open(lookup.table().tenant())) {
            Lookups.chargeTask(charge, lookup.keys());
            return engine.node()
                    .await(engine.lookups()
                            .submit(lookup, () -> new Allowance(engine.node().scheduler(), charge)));
        }
    }

    private CompletableFuture<?> commits(Ledger ledger) {
        long latest = ledger.now().version();
        int limit = (int) dice.spread(40);
        return read(
                "history",
                ledger,
                Math.max(0, latest - limit),
                engine -> charged(engine, charge -> engine.reads().commits(ledger.name, null, limit, charge)),
                page -> {
                    long version = page.items().getFirst().version();
                    assertThat(version).isGreaterThanOrEqualTo(latest);
                    for (Reads.Committed committed : page.items()) {
                        assertThat(committed.version()).isEqualTo(version);
                        assertThat(committed.commit().kind())
                                .isEqualTo(ledger.stepOf(version--).kind());
                    }
                    assertThat(page.next() != null || version == 0 || ledger.changesMayHaveExpired(version))
                            .as("the history ends at %d", version)
                            .isTrue();
                });
    }

    private CompletableFuture<?> changes(Ledger ledger) {
        long latest = ledger.now().version();
        long after = work.recentVersion(latest);
        String only = dice.chance(0.4) ? work.anyKey() : null;
        int limit = (int) dice.spread(40);
        return work.client.once(
                "changes",
                cluster.machines,
                engine ->
                        charged(engine, charge -> engine.reads().changes(ledger.name, after, only, limit, 300, charge)),
                checking(ledger, () -> ledger.changesMayHaveExpired(after), page -> {
                    assertThat(page.through()).isGreaterThanOrEqualTo(Math.min(latest, after + 1));
                    List<String> expected = new ArrayList<>();
                    for (long version = after + 1; version <= page.through(); version++) {
                        Model table = ledger.at(version);
                        Set<String> keys =
                                ledger.editsOf(version).stream().map(Edit::key).collect(Collectors.toSet());
                        keys.stream()
                                .filter(key -> only == null || key.equals(only))
                                .forEach(key -> expected.add(table.version() + " " + key + " " + withKey(table, key)));
                        if (keys.isEmpty()) {
                            expected.add(version + " null null");
                        }
                    }
                    assertThat(page.changes()).isSortedAccordingTo(Comparator.comparingLong(Reads.Change::version));
                    assertThat(page.changes().stream()
                                    .map(change ->
                                            change.version() + " " + change.key() + " " + wholeRow(ledger, change))
                                    .sorted()
                                    .toList())
                            .isEqualTo(expected.stream().sorted().toList());
                }));
    }

    /** Each upload's rows are exactly those that differ from the version before, over however many pages. */
    private CompletableFuture<?> changedRows(Ledger ledger) {
        long latest = ledger.now().version();
        long after = work.recentVersion(latest);
        int limit = (int) dice.spread(40);
        Function<Engine, Reads.Changes> request = engine -> charged(engine, charge -> {
            List<Reads.Change> all = new ArrayList<>();
            Reads.Changes page = new Reads.Changes(List.of(), after, 0, true, null);
            do {
                page = engine.reads()
                        .changedRows(ledger.name, page.through(), page.listedRows(), null, limit, 0, charge);
                all.addAll(page.changes());
            } while (page.listedRows() > 0);
            return new Reads.Changes(all, page.through(), 0, page.more(), null);
        });
        BooleanSupplier mayHaveExpired = () -> ledger.changesMayHaveExpired(after) || ledger.mayHaveExpired(after);
        return work.client.once("changed rows", cluster.machines, request, checking(ledger, mayHaveExpired, pages -> {
            for (long version = after + 1; version <= pages.through(); version++) {
                checkUploadedRows(ledger, version, pages.changes());
            }
        }));
    }

    private void checkUploadedRows(Ledger ledger, long version, List<Reads.Change> changes) {
        Commit.Kind kind = ledger.stepOf(version).kind();
        if (kind != Commit.Kind.REPLACE && kind != Commit.Kind.RESTORE) {
            return;
        }
        List<Reads.Change> listed =
                changes.stream().filter(change -> change.version() == version).toList();
        Model before = ledger.at(version - 1);
        Model table = ledger.at(version);
        if (!listed.isEmpty() && listed.getLast().key() == null) {
            assertThat(!before.exists() || ledger.columnsChangedAt >= version || ledger.mayHaveLeftHistory(version - 1))
                    .as("the rows of version %d can't be listed", version)
                    .isTrue();
            return;
        }
        assertThat(listed.stream().map(change -> change.key() + " " + Model.fold(change.row())))
                .as("the rows that version %d changed", version)
                .containsExactlyInAnyOrderElementsOf(
                        Stream.concat(before.rows().keySet().stream(), table.rows().keySet().stream())
                                .distinct()
                                .filter(key -> !Objects.equals(withKey(before, key), withKey(table, key)))
                                .map(key -> key + " " + withKey(table, key))
                                .toList());
        work.client.tally.merge("uploaded rows", listed.size(), Integer::sum);
    }

    /** A change whose file has expired may leave out what lay in that. */
    private static Map<String, String> wholeRow(Ledger ledger, Reads.Change change) {
        Map<String, String> shown = Model.fold(change.row());
        if (!change.partial()) {
            return shown;
        }
        assertThat(ledger.mayHaveLeftHistory(change.version()))
                .as("the rows of %s have expired", change)
                .isTrue();
        Model table = ledger.at(change.version());
        Map<String, String> whole = withKey(table, change.key());
        if (shown == null) {
            assertThat(table.edited().get(change.key()).isHeld())
                    .as("%s holds a place", change)
                    .isFalse();
        } else {
            assertThat(whole).containsAllEntriesOf(shown);
            Edited edited = table.edited().get(change.key());
            assertThat(edited.columns())
                    .as("the cells of %s", change)
                    .allMatch(column -> shown.containsKey(column)
                            || edited.places().get(column).version() < change.version());
        }
        return whole;
    }

    private CompletableFuture<?> pages(Ledger ledger) {
        long latest = ledger.now().version();
        int limit = 3 + dice.below(40);
        long pauseMillis = dice.oneOf(0, 50, 1000);
        Function<Engine, Exported> request = engine -> {
            Reads.RowPage page = charged(engine, charge -> engine.reads().rows(ledger.name, null, limit, charge));
            Exported all = new Exported(
                    page.schema(), page.version(), new ArrayList<>(page.rows().items()));
            while (page.rows().next() != null) {
                engine.node().scheduler().sleep(pauseMillis);
                String cursor = page.rows().next();
                page = charged(engine, charge -> engine.reads().rows(ledger.name, cursor, limit, charge));
                assertThat(page.version()).isEqualTo(all.version());
                all.rows().addAll(page.rows().items());
            }
            return all;
        };
        int firstStep = ledger.lastStep();
        // A cursor names a place in the row files, and a purge erases those.
        BooleanSupplier mayHaveExpired = () -> ledger.mayHaveExpired(latest) || ledger.purgedStep > firstStep;
        return work.client.once(
                "pages",
                cluster.machines,
                request,
                checking(ledger, mayHaveExpired, all -> checkWhole(ledger, latest, all)));
    }

    private CompletableFuture<?> export(Ledger ledger) {
        long latest = ledger.now().version();
        long version = work.recentVersion(latest);
        Long asked = dice.chance(0.5) && ledger.at(version).exists() ? Long.valueOf(version) : null;
        long oldest = asked == null ? latest : version;
        Export export = new Export(cluster.outside, dice.oneOf(0, 20, 1000));
        Function<Engine, Exported> request = engine -> {
            export.read(engine, ledger.name, asked);
            return new Exported(export.schema, export.version, export.rows);
        };
        // An export that has begun holds a pin, which it loses only if the cleaner can't reach its node.
        // A purge cuts it off too.
        int firstStep = ledger.lastStep();
        BooleanSupplier mayHaveExpired = () -> ledger.mayHaveExpired(oldest) || ledger.purgedStep > firstStep;
        Consumer<Client.Reply<Exported>> check =
                checking(ledger, mayHaveExpired, all -> checkWhole(ledger, oldest, all));
        return work.client.once("export", cluster.machines, request, check.andThen(reply -> {
            assertThat(reply.refusal() == null
                            || export.schema == null
                            || work.hasFaults
                            || ledger.purgedStep > firstStep)
                    .as("an export breaks off")
                    .isTrue();
            assertThat(reply.refusal() != null || asked == null || export.version == version)
                    .isTrue();
        }));
    }

    private static void checkWhole(Ledger ledger, long atLeast, Exported all) {
        Model table = ledger.at(all.version());
        table.checkSchema(all.schema());
        assertThat(all.version()).isGreaterThanOrEqualTo(atLeast);
        assertThat(all.rows().stream()
                        .map(Model::fold)
                        .sorted(Comparator.comparing(row -> row.get(table.key())))
                        .toList())
                .as("%s at version %d", ledger.name, all.version())
                .isEqualTo(table.rows().keySet().stream()
                        .map(key -> withKey(table, key))
                        .toList());
    }

    private static Map<String, String> withKey(Model table, String key) {
        return table.withKey(key, table.rows().get(key));
    }

    private static Keys asked(List<String> keys) {
        return Keys.of(keys.stream().map(StoryKeys.current()::asked).toList());
    }
}
