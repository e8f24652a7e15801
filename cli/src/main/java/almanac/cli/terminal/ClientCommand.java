package almanac.cli.terminal;

import almanac.client.Almanac;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;

/** A command that talks to a cluster. It ends well by returning, and otherwise throws what {@link Failure} explains. */
public abstract class ClientCommand implements Callable<Integer> {
    @Mixin
    protected final Output output = new Output();

    @Mixin
    protected final Connection connection = new Connection();

    protected abstract Exit run(Almanac almanac) throws Exception;

    @Override
    public Integer call() throws Exception {
        // An open client's thread waits in the kernel, for which Java holds its exit back by 300 ms.
        try (Almanac almanac = connection.open()) {
            return run(almanac).code();
        }
    }
}
