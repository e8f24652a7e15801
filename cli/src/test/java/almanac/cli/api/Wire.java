package almanac.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A bare connection, for what no well-behaved client would send. */
final class Wire implements AutoCloseable {
    private final Socket socket;
    private final InputStream in;

    Wire(String host, int port) throws IOException {
        socket = new Socket(host, port);
        socket.setSoTimeout(60_000);
        in = new BufferedInputStream(socket.getInputStream());
    }

    /** Starts a request, and leaves its body to the caller. */
    static Wire request(Http via, String line, String... headers) throws IOException {
        Wire wire = new Wire(via.node().getHost(), via.node().getPort());
        wire.send(line + " HTTP/1.1\r\nHost: almanac\r\nAuthorization: Bearer " + via.token() + "\r\n");
        for (String header : headers) {
            wire.send(header + "\r\n");
        }
        return wire.send("\r\n");
    }

    Wire send(String text) throws IOException {
        return send(text.getBytes(UTF_8));
    }

    Wire send(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
        return this;
    }

    /** As if the client died. */
    void reset() throws IOException {
        socket.setSoLinger(true, 0);
        socket.close();
    }

    Wire endOutput() throws IOException {
        socket.shutdownOutput();
        return this;
    }

    /** Reads until the connection ends or breaks, and returns how many bytes came. */
    long skipRest() throws IOException {
        long bytes = 0;
        try {
            for (int read = 0; read >= 0; read = in.read(new byte[1 << 16])) {
                bytes += read;
            }
        } catch (SocketException _) {
            // A reset ends it too.
        }
        return bytes;
    }

    /** What the node has sent on this connection that is still in the kernel, at either end. */
    long bytesOnTheirWay() throws IOException {
        String own = ":%04X".formatted(socket.getLocalPort());
        String node = ":%04X".formatted(socket.getPort());
        long bytes = 0;
        for (Path sockets : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
            for (String line : Files.exists(sockets) ? Files.readAllLines(sockets) : List.<String>of()) {
                String[] fields = line.strip().split(" +");
                if (fields[1].endsWith(node) && fields[2].endsWith(own)) {
                    bytes += Long.parseLong(fields[4].split(":")[0], 16);
                } else if (fields[1].endsWith(own) && fields[2].endsWith(node)) {
                    bytes += Long.parseLong(fields[4].split(":")[1], 16);
                }
            }
        }
        return bytes;
    }

    String line() throws IOException {
        ByteArrayOutputStream line = new ByteArrayOutputStream();
        for (int next = in.read(); next != '\n'; next = in.read()) {
            assertThat(next)
                    .as("the connection ended after " + line.toString(UTF_8))
                    .isNotNegative();
            line.write(next);
        }
        return line.toString(UTF_8).strip();
    }

    byte[] bytes(int count) throws IOException {
        return in.readNBytes(count);
    }

    /** Reads an HTTP reply that has a length, or none. */
    Http.Reply reply() throws IOException {
        int status = Integer.parseInt(line().split(" ")[1]);
        Map<String, List<String>> headers = new HashMap<>();
        for (String header = line(); !header.isEmpty(); header = line()) {
            headers.put(header.split(": ")[0], List.of(header.split(": ", 2)[1]));
        }
        java.net.http.HttpHeaders all = java.net.http.HttpHeaders.of(headers, (_, _) -> true);
        int length = (int) all.firstValueAsLong("Content-Length").orElse(0);
        return new Http.Reply(status, all, new String(in.readNBytes(length), UTF_8));
    }

    /** All that comes until the node closes the connection. */
    String rest() throws IOException {
        return new String(in.readAllBytes(), UTF_8);
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
