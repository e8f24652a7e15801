package almanac.cli.terminal;

import almanac.client.Page;
import almanac.client.Paging;
import almanac.client.Reply;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Prints the start of a paged list. */
public final class Listing {
    private static final int LARGEST_PAGE = 1000;

    @Option(
            names = {"-n", "--limit"},
            paramLabel = "N",
            description = "Show at most this many. Default: 100.")
    int limit = 100;

    /** @param name what the items are, in the plural; also their field in the JSON */
    public Exit print(Output output, String name, Function<Paging, Page<? extends Reply>> list) {
        if (limit < 1) {
            throw new Failure(Exit.USAGE, "--limit must be at least 1");
        }
        List<JsonNode> found = list.apply(Paging.first((int) Math.min(limit + 1L, LARGEST_PAGE)))
                .all()
                .limit(limit + 1L)
                .map(Reply::json)
                .toList();
        boolean more = found.size() > limit;
        List<JsonNode> shown = more ? found.subList(0, limit) : found;
        output.result(
                Map.of(name, shown, "more", more), () -> shown.isEmpty() ? "No " + name + "." : Text.records(shown));
        if (more) {
            output.remark("There are more " + name + ". Raise --limit to see them.");
        }
        return Exit.OK;
    }
}
