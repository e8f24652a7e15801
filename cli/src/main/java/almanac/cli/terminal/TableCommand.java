package almanac.cli.terminal;

import almanac.client.Almanac;
import almanac.client.Commit;
import almanac.client.Table;
import picocli.CommandLine.Parameters;

/** A command whose first argument is a table. */
public abstract class TableCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "TENANT/TABLE", description = "The table.")
    String tableName = "";

    protected abstract Exit run(Table table) throws Exception;

    @Override
    protected final Exit run(Almanac almanac) throws Exception {
        return run(almanac.table(tableName));
    }

    protected final Exit saved(String what, Commit commit) {
        output.result(commit.json(), () -> what + " at version " + commit.version() + ".");
        return Exit.OK;
    }
}
