package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.file;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.Caller;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limit;
import almanac.engine.core.TableName;
import almanac.engine.lookup.Allowance;
import almanac.engine.lookup.Lookups;
import almanac.engine.lookup.Pass;
import almanac.engine.lookup.Queries;
import almanac.engine.lookup.Queries.Later;
import almanac.engine.lookup.Queries.Verdict;
import almanac.engine.protocol.Edit;
import almanac.format.cells.Keys;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One pass over the keys of many tables. */
class MixedLookupsTest {
    private static final TableName OTHER = new TableName("acme", "other");
    private static final TableName MISSING = new TableName("acme", "missing");
    private static final int KEYS = 40;

    @Test
    void eachKeyHasItsOwnTablesRowThroughEditsReplacesAndDrops() {
        Scene.small(scene -> {
            Machine node = withTables(scene);
            Pass pass = node.engine.lookups().newPass();
            Queries queries = new Queries(Later.RETURNED, 1, 1, 0);
            Random random = new Random(1);
            Map<TableName, Map<String, String>> tables = new HashMap<>();
            for (int round = 0; round < 12; round++) {
                for (int write = 0; write < 60; write++) {
                    write(scene, anyTable(random), tables, random);
                }
                scene.outside.sleep(500);
                List<Lookups.Lookup> asked = IntStream.range(0, 300)
                        .mapToObj(_ -> lookup(anyTable(random), 0, anyKey(random), anyKey(random)))
                        .toList();
                queries.clear();
                asked.forEach(queries::add);

                pass.answer(queries);

                for (int query = 0; query < asked.size(); query++) {
                    assertHasRows(
                            queries,
                            query,
                            asked.get(query).keys(),
                            tables.get(asked.get(query).table()));
                }
            }
        });
    }

    @Test
    void keysOfOneTableHaveOneVersionThoughACommitComesMeanwhile() {
        Scene.small(scene -> {
            Machine node = withTables(scene);
            knowAbsent(scene, node);
            List<Lookups.Lookup> asked = new ArrayList<>(List.of(lookup(TABLE, 0, "k0"), lookup(MISSING, 0, "k0")));
            asked.addAll(Collections.nCopies(300, lookup(OTHER, 0, "k0")));
            asked.add(lookup(TABLE, 0, "k0"));
            // A pass tells of a missing table as it meets it.
            node.engine.lookups().reportKeysTo((_, table, _) -> {
                if (table == null) {
                    scene.put("k0", "a=new");
                    scene.outside.sleep(500);
                }
            });

            Queries queries = pass(node, Later.RETURNED, asked.toArray(Lookups.Lookup[]::new));

            assertThat(queries.answer(0, "").rows().cells(0)).containsExactly("old");
            assertThat(queries.answer(asked.size() - 1, "").rows().cells(0)).containsExactly("old");
            assertThat(Scene.copy(node, "k0").rows().cells(0)).containsExactly("new");
        });
    }

    @Test
    void tableThatMustWaitOrIsRefusedHoldsUpNoOther() {
        Scene.small(scene -> {
            Machine node = withTables(scene);
            knowAbsent(scene, node);
            String[] many = Collections.nCopies(2000, "k0").toArray(String[]::new);

            Queries queries = pass(
                    node,
                    Later.RETURNED,
                    lookup(TABLE, 9, "k0"),
                    lookup(MISSING, 0, "k0"),
                    lookup(OTHER, 0, many),
                    lookup(TABLE, 1, "k0"));

            assertThat(IntStream.range(0, 4).mapToObj(queries::verdict))
                    .containsExactly(Verdict.LATER, Verdict.NO_TABLE, Verdict.HEAVY, Verdict.NOW);
        });
    }

    @Test
    void rowsThatFindNoRoomInOnePassAreAnsweredByTheNext() {
        Scene.small(scene -> {
            Machine node = withTables(scene);
            String wide = "w".repeat(50_000);
            long version = scene.put("wide", "a=" + wide);
            scene.awaitCopy(node);
            int left = 20;
            for (int passes = 0; left > 0; passes++) {
                assertThat(passes).isLessThan(20);
                Lookups.Lookup[] asked = Collections.nCopies(left, lookup(TABLE, version, "wide"))
                        .toArray(Lookups.Lookup[]::new);
                Queries queries = pass(node, Later.RETURNED, asked);
                assertThat(queries.heldBytes()).isLessThan(1 << 20);
                for (int query = 0; query < asked.length; query++) {
                    if (queries.hasRows(query)) {
                        assertThat(queries.answer(query, "").rows().cells(0)).containsExactly(wide);
                        left--;
                    }
                }
            }
        });
    }

    @Test
    void everyKeyCountsOnceOnTheNodeThatWasAsked() {
        Scene.small(scene -> {
            Machine node = withTables(scene);
            Machine forwarding = scene.cluster.machine("build-1");
            knowAbsent(scene, node);
            Map<String, Long> counted = new HashMap<>();
            for (Machine machine : scene.cluster.machines) {
                machine.engine
                        .lookups()
                        .reportKeysTo((tenant, table, keys) ->
                                counted.merge(machine.id + " " + tenant + "/" + table, keys, Long::sum));
            }

            pass(
                    node,
                    Later.RETURNED,
                    lookup(TABLE, 0, "k0", "none"),
                    lookup(MISSING, 0, "k0"),
                    lookup(TABLE, 9, "k0"));
            pass(
                    node,
                    Later.RETURNED,
                    lookup(OTHER, 0, "k0"),
                    lookup(TABLE, 0, "k1").paid());
            scene.outside.await(forwarding.serve(engine -> Readers.lookUp(engine, lookup(TABLE, 0, "a", "b", "c"))));
            scene.send(scene.auditor.ask(scene.auditor.ledger(OTHER), new Intent.Drop()));
            scene.outside.sleep(11_000);

            assertThat(counted)
                    .isEqualTo(Map.of(
                            "serve-1 acme/prices", 2L,
                            "serve-1 acme/other", 1L,
                            "serve-1 acme/null", 1L,
                            "build-1 acme/prices", 3L));
        });
    }

    @Test
    void lookupThatAPassHasChargedAndLeftIsNotChargedAgain() {
        Scene.small(scene -> {
            Machine node = withTables(scene);
            scene.put("wide", "a=" + "w".repeat(50_000));
            scene.call(engine -> {
                engine.limits().change("acme", new Caller("", "rate"), Map.of(Limit.KEYS_PER_SECOND, 1L), Set.of());
                return true;
            });
            scene.outside.sleep(1000);
            Lookups.Lookup large =
                    lookup(TABLE, 0, Collections.nCopies(10, "wide").toArray(String[]::new));

            // The first puts the tenant in debt. The second has what that one paid and didn't use.
            assertThat(pass(node, Later.RETURNED, large).verdict(0)).isEqualTo(Verdict.HEAVY);
            Queries again = pass(node, Later.SUBMITTED, large);

            assertThat(again.verdict(0)).isEqualTo(Verdict.HEAVY);
            assertThat(again.isPaid(0)).isTrue();
            Allowance allowance = new Allowance(
                    node.engine.node().scheduler(), node.engine.budget().open("acme"));
            assertThat(scene.outside
                            .await(node.serve(engine -> Asking.waiting(engine, large.paid(), allowance)))
                            .rows()
                            .countFound(0, 10))
                    .isEqualTo(10);
            assertThat(pass(node, Later.SUBMITTED, lookup(TABLE, 0, "k0"))
                            .problem(0)
                            .code())
                    .isEqualTo(ErrorCode.TOO_MANY_REQUESTS);
        });
    }

    private static void write(Scene scene, TableName table, Map<TableName, Map<String, String>> tables, Random random) {
        Map<String, String> rows = tables.get(table);
        String value = table.table() + "-" + random.nextInt(1000);
        if (rows == null) {
            int count = 1 + random.nextInt(KEYS);
            scene.send(scene.upload(table, "", file(count, value)));
            tables.put(table, new HashMap<>());
            IntStream.range(0, count).forEach(row -> tables.get(table).put("k" + row, value));
        } else if (random.nextInt(8) == 0) {
            scene.send(scene.auditor.ask(scene.auditor.ledger(table), new Intent.Drop()));
            tables.remove(table);
        } else {
            for (int edits = 1 + random.nextInt(6); edits > 0; edits--) {
                String key = anyKey(random);
                boolean deletes = rows.containsKey(key) && random.nextInt(3) == 0;
                Edit.Op op = deletes ? Edit.Op.DELETE : rows.containsKey(key) ? Edit.Op.PATCH : Edit.Op.PUT;
                scene.send(deletes ? scene.edit(table, op, key) : scene.edit(table, op, key, "a=" + value));
                rows.compute(key, (_, _) -> deletes ? null : value);
            }
        }
    }

    private static void assertHasRows(Queries queries, int query, Keys keys, Map<String, String> rows) {
        assertThat(queries.hasRows(query)).isEqualTo(rows != null);
        for (int place = 0; rows != null && place < keys.count(); place++) {
            String key = new String(keys.bytes(), keys.start(place), keys.length(place), UTF_8);
            assertThat(queries.answer(query, "").rows().cells(place))
                    .isEqualTo(rows.containsKey(key) ? List.of(rows.get(key)) : null);
        }
    }

    private static TableName anyTable(Random random) {
        int number = random.nextInt(1 + random.nextInt(60));
        // Some names differ only beyond the words that a head has of them.
        return new TableName("acme", "t".repeat(1 + number % 3 * 26) + number);
    }

    private static String anyKey(Random random) {
        return "k" + random.nextInt(KEYS);
    }

    private static Machine withTables(Scene scene) {
        scene.call(engine -> {
            Scene.makeTenant(engine, "acme");
            return true;
        });
        scene.replace("", file(3, "old"));
        scene.send(scene.upload(OTHER, "", file(3, "other")));
        scene.outside.sleep(1000);
        return scene.cluster.machine("serve-1");
    }

    /** The first lookup of a name takes a barrier. */
    private static void knowAbsent(Scene scene, Machine node) {
        Scene.assertRefused(
                ErrorCode.TABLE_NOT_FOUND,
                () -> scene.outside.await(node.serve(engine -> Readers.lookUp(engine, lookup(MISSING, 0, "k0")))));
    }

    private static Lookups.Lookup lookup(TableName table, long minVersion, String... keys) {
        return new Lookups.Lookup(table, Keys.of(List.of(keys)), minVersion, 0);
    }

    private static Queries pass(Machine node, Later later, Lookups.Lookup... lookups) {
        Queries queries = new Queries(later, 1, 1, 0);
        List.of(lookups).forEach(queries::add);
        node.engine.lookups().answer(queries);
        return queries;
    }
}
