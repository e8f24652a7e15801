package almanac.cli.terminal;

import static java.util.Objects.requireNonNull;

import almanac.client.Almanac;
import almanac.client.ClusterInfo;
import almanac.client.Commit;
import almanac.client.Table;
import almanac.client.TableName;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Parameters;

/** A command whose first argument is a table. */
public abstract class TableCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "TENANT/TABLE", description = "The table.")
    String tableName = "";

    private @Nullable Almanac connected;

    protected abstract Exit run(Table table) throws Exception;

    @Override
    protected final Exit run(Almanac almanac) throws Exception {
        connected = almanac;
        return run(almanac.table(tableName()));
    }

    protected final TableName tableName() {
        return TableName.parse(tableName);
    }

    /** Asks which cluster the command is running against. */
    protected final ClusterInfo cluster() {
        return requireNonNull(connected).cluster();
    }

    protected final Exit saved(String what, Commit commit) {
        output.result(commit.json(), () -> what + " at version " + commit.version() + ".");
        return Exit.OK;
    }
}
