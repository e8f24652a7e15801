package almanac.cli.operate;

import almanac.cli.terminal.ClientCommand;
import almanac.cli.terminal.Exit;
import almanac.cli.terminal.TableCommand;
import almanac.cli.terminal.Text;
import almanac.cli.terminal.Trees;
import almanac.client.Almanac;
import almanac.client.JsonTree;
import almanac.client.Table;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

/** Looking at a cluster or a table from outside. */
public final class StatusCommands {
    private StatusCommands() {}

    @Command(
            name = "status",
            description = "Show the cluster's nodes, or a table's version and copies.",
            footer = {"  almanac status", "  almanac status acme/prices"})
    public static final class Status extends ClientCommand {
        private static final List<String> OF_A_HEALTHY_NODE =
                List.of("id", "roles", "url", "zone", "levels", "draining", "safe_to_stop", "free_bytes");

        @Parameters(arity = "0..1", paramLabel = "TENANT/TABLE", description = "A table. Default: the cluster.")
        @Nullable
        String table;

        @Override
        protected Exit run(Almanac almanac) {
            JsonTree status = table == null
                    ? almanac.status()
                    : almanac.table(table).info().json();
            output.result(status, () -> table == null ? verdictFirst(status) : Text.outline(status));
            return Exit.OK;
        }

        private static String verdictFirst(JsonTree status) {
            ObjectNode rest = (ObjectNode) Trees.of(status);
            rest.remove(List.of("verdict", "reasons"));
            if (status.path("verdict").asString("").equals("ok")) {
                rest.removeIf(field -> field.isContainer() && field.isEmpty());
                rest.path("nodes").forEach(node -> ((ObjectNode) node).retain(OF_A_HEALTHY_NODE));
            }
            return "verdict  " + Text.inert(status.path("verdict").asString("unknown"))
                    + status.path("reasons")
                            .valueStream()
                            .map(reason -> "\n  " + Text.inert(reason.asString()))
                            .collect(Collectors.joining())
                    + "\n\n" + Text.outline(rest);
        }
    }

    @Command(
            name = "inspect",
            description = {
                "Show a table's snapshot and files, and verify its copies.",
                "Needs the admin token. Exits with 1 if a copy's content differs from the snapshot's."
            },
            footer = "  almanac inspect acme/prices")
    public static final class Inspect extends TableCommand {
        @Override
        protected Exit run(Table table) {
            JsonTree report = table.inspect();
            output.result(report, () -> Text.outline(report));
            List<JsonTree> verdicts = report.required("copies")
                    .valueStream()
                    .map(copy -> copy.path("matches"))
                    .toList();
            if (verdicts.stream().anyMatch(verdict -> !verdict.asBoolean(true))) {
                output.remark("A copy's content differs from the snapshot's.");
                return Exit.FAILED;
            }
            if (!verdicts.stream().allMatch(verdict -> verdict.asBoolean(false))) {
                output.remark("A copy did not answer, and so was not verified.");
                return Exit.UNAVAILABLE;
            }
            return Exit.OK;
        }
    }
}
