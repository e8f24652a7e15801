package almanac.cli.crosstalk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.util.RedisInputStream;
import redis.clients.jedis.util.RedisOutputStream;

/** A connection that leaves it to its caller when commands are sent and replies read. */
final class Resp implements AutoCloseable {
    static final Duration PATIENCE = Duration.ofSeconds(60);

    private final Socket socket;
    private final RedisInputStream in;
    private final RedisOutputStream out;

    Resp(Socket socket, String token) throws IOException {
        this.socket = socket;
        socket.setTcpNoDelay(true);
        socket.setSoTimeout((int) PATIENCE.toMillis());
        in = new RedisInputStream(socket.getInputStream());
        out = new RedisOutputStream(socket.getOutputStream());
        assertThat(call(List.of("AUTH", token))).isEqualTo("OK");
    }

    Object call(List<String> command) throws IOException {
        add(command);
        flush();
        return next();
    }

    void add(List<String> command) {
        CommandArguments arguments =
                new CommandArguments(() -> command.getFirst().getBytes(StandardCharsets.UTF_8));
        command.subList(1, command.size()).forEach(arguments::add);
        Protocol.sendCommand(out, arguments);
    }

    void flush() throws IOException {
        out.flush();
    }

    /** Null, a number, text or a list of those. An error is thrown. */
    Object next() {
        return decoded(Protocol.read(in));
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private static Object decoded(Object reply) {
        return switch (reply) {
            case byte[] bytes -> new String(bytes, StandardCharsets.ISO_8859_1);
            case List<?> items -> items.stream().map(Resp::decoded).toList();
            case null, default -> reply;
        };
    }
}
