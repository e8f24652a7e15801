package almanac.cli.crosstalk;

import almanac.client.Almanac;
import almanac.client.TableName;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.random.RandomGenerator;

/** A tenant with its own token and client. Only its last table is written while it is read. */
record Tenant(String name, String token, Almanac client, Callable<Socket> respPort) {
    static final List<String> TABLES = List.of("hosts", "prices", "live");

    TableName live() {
        return new TableName(name, TABLES.getLast());
    }

    TableName anyTable(RandomGenerator random) {
        return new TableName(name, TABLES.get(random.nextInt(TABLES.size())));
    }

    Resp connect() throws Exception {
        Socket socket = respPort.call();
        try {
            return new Resp(socket, token);
        } catch (IOException | RuntimeException e) {
            socket.close();
            throw e;
        }
    }
}
