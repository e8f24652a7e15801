package almanac.cli.operate;

import almanac.cli.terminal.ClientCommand;
import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Text;
import almanac.client.Almanac;
import almanac.client.JsonTree;
import almanac.engine.core.Limit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "limits",
        description = {
            "Show or change a tenant's limits.",
            "They are edits_per_second and keys_per_second on each node, and storage_bytes and tables in all."
        },
        footer = {
            "  almanac tenant limits acme",
            "  almanac tenant limits acme --set edits_per_second=500 --set tables=default"
        })
final class LimitsCommand extends ClientCommand {
    @Parameters(paramLabel = "TENANT", description = "The tenant's name.")
    String tenant = "";

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A number, or `default` for the cluster's.")
    Map<String, String> changes = new LinkedHashMap<>();

    @Override
    protected Exit run(Almanac almanac) {
        JsonTree limits = changes.isEmpty() ? almanac.limits(tenant) : almanac.setLimits(tenant, changes);
        output.result(limits, () -> describe(limits));
        return Exit.OK;
    }

    private static String describe(JsonTree limits) {
        List<String> overridden =
                limits.path("overridden").valueStream().map(JsonTree::asString).toList();
        List<List<String>> rows = new ArrayList<>(List.of(List.of("LIMIT", "VALUE", "FROM", "USED")));
        for (Limit limit : Limit.values()) {
            JsonTree used = limits.path("used").path(limit.label());
            rows.add(List.of(
                    limit.label(),
                    Text.number(limits.path(limit.label()).asLong()),
                    overridden.contains(limit.label()) ? "tenant" : "default",
                    used.isMissingNode() ? "" : Text.number(used.asLong())));
        }
        return Text.table(rows);
    }
}
