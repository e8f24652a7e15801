package almanac.cli;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.Installation.Result;
import almanac.cli.RetriedWrites.Call;
import almanac.cli.RetriedWrites.Command;
import almanac.cli.RetriedWrites.Shape;
import almanac.cli.RetriedWrites.Target;
import almanac.client.Almanac;
import almanac.client.ColumnRule;
import almanac.client.Csv;
import almanac.client.Outcome;
import almanac.client.RefusedException;
import almanac.client.Reply;
import almanac.client.Table;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Each kind of write is cut off at each point, and sent again to another node after each kind of change. One key has one
 * outcome, and a write that had reached the cluster erases nothing that was saved since.
 *
 * <p>A command costs a process, so each meets one change at a cut, in turn. {@code -Dmatrix=all} gives each all of them.
 */
@Order(SharedCluster.LAST)
@ExtendWith(SharedCluster.Resolver.class)
class RetryMatrixTest {
    private enum Cut {
        /** For a write of several requests. */
        BEFORE_ITS_BASE,
        MID_BODY,
        BEFORE_ITS_COMMIT,
        AFTER_ITS_COMMIT;

        static List<Cut> of(Shape shape) {
            return List.of(values()).subList(shape == Shape.ONE_REQUEST ? 1 : 0, values().length);
        }

        CutLink link(URI node, Shape shape) throws IOException {
            return switch (this) {
                case BEFORE_ITS_BASE -> new CutLink(node, "POST ", CutLink.Point.BEFORE_REQUEST);
                case MID_BODY -> new CutLink(node, shape.sends, CutLink.Point.MID_REQUEST);
                case BEFORE_ITS_COMMIT -> new CutLink(node, shape.commits, CutLink.Point.BEFORE_REQUEST);
                case AFTER_ITS_COMMIT -> new CutLink(node, shape.commits, CutLink.Point.BEFORE_REPLY);
            };
        }
    }

    /** What a colleague does between the attempts. Most leave the row {@code between}. */
    private enum Change {
        NONE,
        EDIT,
        MERGE,
        UNDO_AND_MERGE,
        REPLACE,
        REPEAT,
        RESTORE_AND_EDIT,
        NEW_COLUMN,
        /** One that every written note breaks. */
        NEW_RULE,
        DROP;

        void applyTo(Table table) {
            String rows = "sku,note\nk1,colleague\nbetween,colleague\n";
            switch (this) {
                case NONE -> {}
                case EDIT -> table.put("between", Map.of("note", "colleague"));
                case MERGE -> table.merge(fitting(table, rows));
                case UNDO_AND_MERGE -> {
                    table.upload(table.merge(fitting(table, "sku,note\nk1,slip\n"))
                                    .upload())
                            .undo();
                    MERGE.applyTo(table);
                }
                case REPLACE -> table.replace(fitting(table, rows));
                case REPEAT -> table.replace(fitting(table, SECOND));
                case RESTORE_AND_EDIT -> {
                    table.restore(1);
                    EDIT.applyTo(table);
                }
                case NEW_COLUMN -> table.addColumns(List.of("colleagues"));
                case NEW_RULE -> table.setRules(Map.of("note", ColumnRule.ANY.maxLength(1)));
                case DROP -> table.drop();
            }
        }

        private static Csv fitting(Table table, String rows) {
            return Csv.of(table.info().columns().contains("owner") ? rows.replace("\n", ",owner\n") : rows);
        }
    }

    /** What the caller of one attempt is told. */
    private sealed interface Told {
        record Committed(long version) implements Told {}

        record Refused(String code) implements Told {}

        /** @param saysUnwritten as exit code 7 does */
        record Open(boolean saysUnwritten, String message) implements Told {}
    }

    private interface Sender {
        Told send(URI node, Target target) throws Exception;
    }

    /** @param holdsKey whether an attempt after the outcome is still the same write */
    private record Case(String name, Shape shape, Sender sender, boolean holdsKey, Cut cut, Change change) {
        /** It had not read all its bytes, so no later run is known to be its retry. */
        boolean isCutPipe() {
            return name.contains("--from")
                    ? cut == Cut.BEFORE_ITS_BASE || cut == Cut.MID_BODY
                    : name.contains("<(") && cut == Cut.BEFORE_ITS_BASE;
        }
    }

    /** @param version 0 for a table that is dropped */
    private record State(long version, boolean hasColleaguesRow) {
        static State of(Table table) {
            try {
                long version = table.info().version();
                return new State(
                        version,
                        table.rowsAt(version, List.of("between")).getFirst().isPresent());
            } catch (RefusedException refused) {
                assertThat(refused.code()).isEqualTo("table_not_found");
                return new State(0, false);
            }
        }
    }

    private static final String SECOND = "sku,note\nk1,second\nk2,second\n";
    private static final AtomicInteger TABLES = new AtomicInteger();

    private final SharedCluster cluster;
    private final Almanac colleague;
    private final RetriedWrites writes;

    RetryMatrixTest(SharedCluster cluster) throws IOException {
        this.cluster = cluster;
        this.colleague = cluster.client();
        colleague.createTenant("matrix");
        this.writes = new RetriedWrites(cluster.almanac(), colleague.table("matrix/scratch"));
    }

    @TestFactory
    List<DynamicTest> throughTheClient() throws IOException {
        List<Case> cases = new ArrayList<>();
        for (Call call : writes.calls()) {
            Sender sender = (node, target) -> send(call, node, target);
            for (Cut cut : Cut.of(call.shape())) {
                for (Change change : Change.values()) {
                    cases.add(new Case(call.name(), call.shape(), sender, /* holdsKey= */ true, cut, change));
                }
            }
        }
        return sideBySide(cases, 8);
    }

    @TestFactory
    List<DynamicTest> throughTheCommandLine() {
        List<Case> cases = new ArrayList<>();
        List<Change> changes = new ArrayList<>(List.of(Change.values()));
        int changesEach = "all".equals(System.getProperty("matrix")) ? changes.size() : 1;
        for (Command command : writes.commands()) {
            Sender sender = (node, target) -> run(command, node, target);
            boolean holdsKey = command.arguments().contains("{key}");
            for (Cut cut : Cut.of(command.shape())) {
                for (Change change : changes.subList(0, changesEach)) {
                    cases.add(new Case(command.arguments(), command.shape(), sender, holdsKey, cut, change));
                }
                Collections.rotate(changes, -1);
            }
        }
        return sideBySide(cases, Math.min(8, Runtime.getRuntime().availableProcessors()));
    }

    private void play(Case test) throws Exception {
        URI firstNode = cluster.nodes().config().node("build-1").url();
        URI otherNode = cluster.nodes().config().node("serve-2").url();
        Table table = colleague.table("matrix", "t" + TABLES.incrementAndGet());
        table.replace(Csv.of("sku,note\nk1,first\nk2,first\n"));
        String upload = table.replace(Csv.of(SECOND)).upload();
        if (test.shape() == Shape.LAST_FILE) {
            assertThat(test.sender().send(firstNode, new Target(table, upload, "last-night")))
                    .isEqualTo(new Told.Committed(3));
        }
        Target target = new Target(table, upload, "tonight");
        long base = table.info().version();
        boolean isSaved = test.cut() == Cut.AFTER_ITS_COMMIT;

        try (CutLink link = test.cut().link(firstNode, test.shape())) {
            assertThat(test.sender().send(link.url(), target))
                    .isInstanceOfSatisfying(
                            Told.Open.class,
                            open -> assertThat(isSaved && open.saysUnwritten()).isFalse());
            assertThat(link.isCut()).isTrue();
        }
        Installation.await(
                "the commit has landed", () -> !isSaved || State.of(table).version() != base);
        assertThat(State.of(table).version() != base).isEqualTo(isSaved);
        if (test.change() != Change.NONE && State.of(table).version() == 0) {
            table.restore(base);
        }
        test.change().applyTo(table);
        State before = State.of(table);

        Told outcome = test.sender().send(otherNode, target);

        State after = State.of(table);
        if (isSaved) {
            assertThat(outcome).isEqualTo(new Told.Committed(base + 1));
            assertThat(after).isEqualTo(before);
            return;
        }
        if (test.isCutPipe() && before.version() != base) {
            // It overwrites edits, and as a new upload it would end the colleague's.
            assertThat(outcome).isInstanceOfSatisfying(Told.Open.class, open -> {
                assertThat(open.saysUnwritten()).isFalse();
                assertThat(open.message()).contains("add --restart");
            });
            assertThat(after).isEqualTo(before);
            return;
        }
        judgeFirstOutcome(test, table, outcome, before, after);
        if (test.holdsKey()) {
            assertThat(test.sender().send(firstNode, target)).isEqualTo(outcome);
            assertThat(State.of(table)).isEqualTo(after);
        }
    }

    /** A write of which the cluster had nothing simply comes after the change. One that had its base must respect it. */
    private static void judgeFirstOutcome(Case test, Table table, Told outcome, State before, State after) {
        boolean hadBase = test.shape() != Shape.ONE_REQUEST && test.cut() != Cut.BEFORE_ITS_BASE && !test.isCutPipe();
        boolean isMerge = test.name().contains("merge");
        boolean meetsMerge = test.change() == Change.MERGE
                && (hadBase || isMerge || test.name().startsWith("undo"));
        if (test.change() == Change.NEW_COLUMN || test.change() == Change.NEW_RULE) {
            assertThat(outcome).isEqualTo(behindGate(test, table, hadBase, before));
        } else if (test.change() == Change.NONE
                || test.change() == Change.EDIT
                || meetsMerge
                || (isMerge && test.change() == Change.REPLACE)
                || (test.change() == Change.REPEAT && (isMerge || test.name().startsWith("undo")))) {
            assertThat(outcome).isEqualTo(new Told.Committed(before.version() + 1));
        } else if (hadBase) {
            assertThat(outcome).isEqualTo(new Told.Refused("conflict"));
        }
        switch (outcome) {
            case Told.Committed(long version) -> assertThat(after.version()).isIn(version, 0L);
            case Told.Refused _ -> assertThat(after).isEqualTo(before);
            case Told.Open open -> throw new AssertionError("the retry got no outcome: " + open.message());
        }
        if (hadBase || meetsMerge) {
            assertThat(after.hasColleaguesRow()).isEqualTo(before.hasColleaguesRow());
        }
    }

    /** An upload that is still open passes by the rules of its opening. For the columns, a base is enough. */
    private static Told behindGate(Case test, Table table, boolean hadBase, State before) {
        Told committed = new Told.Committed(before.version() + 1);
        boolean opensParts = test.shape() == Shape.PARTS || test.name().contains("--part-size");
        if (test.name().matches("(delete|restore|undo|drop|add|table)\\b.*") || (hadBase && opensParts)) {
            return committed;
        }
        if (test.change() == Change.NEW_RULE) {
            return new Told.Refused("rule_violation");
        }
        if (hadBase || test.name().matches("(put|patch|batch|.*as.edits).*")) {
            return committed;
        }
        // Half a body may or may not have opened the upload. The retry's base tells which.
        boolean wasOpened = test.cut() == Cut.MID_BODY
                && table.upload(table.uploads().getFirst().id()).status().base() < before.version();
        return wasOpened ? committed : new Told.Refused("schema_mismatch");
    }

    private Told send(Call call, URI node, Target target) {
        try (Almanac client =
                Almanac.connect(List.of(node), cluster.nodes().config().adminToken())) {
            Target there = new Target(client.table(target.table().name()), target.upload(), target.key());
            return switch (Outcome.ofRetry(() -> call.send().apply(there))) {
                case Outcome.Committed<Reply>(Reply reply) ->
                    new Told.Committed(reply.json().required("version").asLong());
                case Outcome.Refused<Reply> refused ->
                    new Told.Refused(refused.cause().code());
                case Outcome.Unknown<Reply> unknown ->
                    new Told.Open(false, unknown.cause().toString());
            };
        }
    }

    private Told run(Command command, URI node, Target target) throws Exception {
        String arguments = command.arguments()
                .replace("{table}", target.table().name().toString())
                .replace("{upload}", target.upload())
                .replace("{key}", target.key());
        Result result = cluster.almanac().run(arguments + " --json --token-file data/admin.token --url " + node);
        return switch (result.exit()) {
            case 0 -> new Told.Committed(result.json().required("version").asLong());
            case 3, 4, 5 -> new Told.Refused(result.json().at("/error/code").asString());
            case 7, 8 -> new Told.Open(result.exit() == 7, result.out());
            default -> throw new AssertionError(result.toString());
        };
    }

    private List<DynamicTest> sideBySide(List<Case> cases, int atOnce) {
        try (colleague) {
            return SideBySide.play(
                    cases, atOnce, test -> test.name() + ", cut " + test.cut() + ", then " + test.change(), this::play);
        }
    }
}
