package almanac.cli.table;

import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import almanac.cli.terminal.TableCommand;
import almanac.cli.terminal.Text;
import almanac.cli.terminal.Trees;
import almanac.client.CopyReply;
import almanac.client.LookupReply;
import almanac.client.RowReply;
import almanac.client.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

@Command(
        name = "get",
        description = {
            "Look up rows by key.",
            "Shows every write that was saved before the command began. Exits with 3 if a key has no row."
        },
        footer = {
            "  almanac get acme/prices sku-1 sku-2",
            "  almanac get acme/prices sku-1 --column price",
            "  almanac get acme/prices -- -key-that-starts-with-a-dash"
        })
public final class GetCommand extends TableCommand {
    @Parameters(index = "1..*", arity = "1..*", paramLabel = "KEY", description = "The rows' keys.")
    List<String> keys = List.of();

    @Option(
            names = "--min-version",
            paramLabel = "N",
            description = "Accept any copy that has this version. 0 works even while nothing can be committed.")
    @Nullable
    Long minVersion;

    @Option(names = "--column", paramLabel = "NAME", description = "Print only this column's value, exactly as it is.")
    @Nullable
    String column;

    @Option(
            names = "--upload",
            paramLabel = "UPLOAD",
            description = "Show the rows as this upload in review would leave them.")
    @Nullable
    String upload;

    @Override
    protected Exit run(Table table) {
        if (upload != null) {
            if (minVersion != null) {
                throw new Failure(Exit.USAGE, "give either --upload or --min-version");
            }
            List<Optional<Map<String, String>>> rows = table.upload(upload).lookup(keys);
            return print(
                    Map.of(
                            "upload",
                            upload,
                            "rows",
                            rows.stream().map(row -> row.orElse(null)).toList()),
                    rows);
        }
        // Each run is a new client, which would otherwise not be sure to see what the last run wrote.
        long version = minVersion != null ? minVersion : table.info().version();
        if (keys.size() > 1) {
            LookupReply reply = table.lookup(keys, version);
            return print(reply, Trees.of(reply.json()), reply.rows(), "");
        }
        RowReply reply = table.get(keys.getFirst(), version);
        ObjectNode json = JsonNodeFactory.instance
                .objectNode()
                .put("version", reply.version())
                .put("stale", reply.stale())
                .put("copy", reply.copy())
                .put("etag", reply.etag().orElse(null))
                .set("row", Trees.of(reply.json()).get("row"));
        return print(
                reply,
                json,
                List.of(reply.row()),
                reply.etag().map(", ETag "::concat).orElse(""));
    }

    private Exit print(CopyReply reply, JsonNode json, List<Optional<Map<String, String>>> rows, String etag) {
        Exit exit = print(json, rows);
        if (column == null || reply.stale()) {
            output.remark("Version " + reply.version() + " from " + reply.copy() + etag
                    + (reply.stale() ? ". This copy is cut off, and may be behind." : ""));
        }
        return exit;
    }

    private Exit print(Object json, List<Optional<Map<String, String>>> rows) {
        List<Map<String, String>> found =
                rows.stream().flatMap(Optional::stream).toList();
        output.result(json, () -> column == null ? asTable(found) : values(rows, column));
        for (int i = 0; i < rows.size(); i++) {
            if (rows.get(i).isEmpty()) {
                output.remark("No row has the key '" + Text.inert(keys.get(i)) + "'.");
            }
        }
        return found.size() == rows.size() ? Exit.OK : Exit.NOT_FOUND;
    }

    private static String asTable(List<Map<String, String>> rows) {
        List<List<String>> lines = new ArrayList<>();
        rows.stream().limit(1).forEach(row -> lines.add(List.copyOf(row.keySet())));
        rows.forEach(row -> lines.add(List.copyOf(row.values())));
        return Text.table(lines);
    }

    /** An absent row leaves an empty line, so that the lines keep to the keys. */
    private static String values(List<Optional<Map<String, String>>> rows, String column) {
        return rows.stream()
                .map(row -> row.map(cells -> cell(cells, column)).orElse(""))
                .collect(Collectors.joining("\n"));
    }

    private static String cell(Map<String, String> row, String column) {
        String value = row.get(column);
        if (value == null) {
            throw new Failure(
                    Exit.USAGE, "the table has no column '" + column + "'. It has: " + String.join(", ", row.keySet()));
        }
        return value;
    }
}
