package almanac.client;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import javax.net.ServerSocketFactory;

/** A serving node's RESP port. Every table has the columns key and node, and every key but "absent" and "" has a row. */
final class FakeCopy implements AutoCloseable {
    final String id;
    /** Each lookup that it has read, as its words. */
    final List<List<String>> lookups = new CopyOnWriteArrayList<>();

    /** Whole lines, without their dash. */
    final Map<String, String> errorsByTable = new ConcurrentHashMap<>();

    /** What a table's lookups wait for. */
    final Map<String, CompletableFuture<Void>> waitsByTable = new ConcurrentHashMap<>();

    volatile long version = 1;
    volatile long lostVersion = -1;
    volatile boolean stale;
    volatile String error = "";

    private final ServerSocket server;
    private final List<Socket> connections = new CopyOnWriteArrayList<>();
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private volatile CompletableFuture<Void> awake = CompletableFuture.completedFuture(null);
    private volatile boolean dead;

    FakeCopy(String id) {
        this(id, ServerSocketFactory.getDefault());
    }

    FakeCopy(String id, ServerSocketFactory sockets) {
        this.id = id;
        server = Ports.bindFree(address -> sockets.createServerSocket(address.getPort(), 50, address.getAddress()));
        threads.submit(this::accept);
    }

    int port() {
        return server.getLocalPort();
    }

    boolean wasConnectedTo() {
        return !connections.isEmpty();
    }

    void freeze() {
        awake = new CompletableFuture<>();
    }

    void kill() throws IOException {
        dead = true;
        for (Socket connection : connections) {
            connection.close();
        }
    }

    void revive() {
        dead = false;
        awake.complete(null);
    }

    private Void accept() throws IOException {
        while (true) {
            Socket connection = server.accept();
            connections.add(connection);
            threads.submit(() -> serve(connection));
        }
    }

    private Void serve(Socket connection) throws IOException {
        try (connection) {
            connection.setTcpNoDelay(true);
            InputStream in = new BufferedInputStream(connection.getInputStream());
            boolean anyOrder = false;
            long putOff = 0;
            while (!dead) {
                List<String> words = new ArrayList<>();
                for (int left = length(in); left > 0; left--) {
                    words.add(new String(in.readNBytes(length(in)), StandardCharsets.UTF_8));
                    in.skipNBytes(2);
                }
                if (words.get(0).equals("LOOKUP")) {
                    lookups.add(words);
                }
                awake.join();
                anyOrder |= words.get(0).equals("ANYORDER");
                CompletableFuture<Void> wait = words.get(0).equals("LOOKUP") ? waitsByTable.get(words.get(1)) : null;
                if (wait == null) {
                    send(connection, answer(words));
                } else if (anyOrder) {
                    send(connection, "+LATER\r\n");
                    long number = ++putOff;
                    wait.thenRun(() -> threads.submit(() -> send(connection, ":" + number + "\r\n" + answer(words))));
                } else {
                    wait.join();
                    send(connection, answer(words));
                }
            }
            return null;
        }
    }

    private static Void send(Socket connection, String reply) throws IOException {
        synchronized (connection) {
            connection.getOutputStream().write(reply.getBytes(StandardCharsets.UTF_8));
        }
        return null;
    }

    private static int length(InputStream in) throws IOException {
        in.skipNBytes(1);
        int length = 0;
        for (int digit = in.read(); digit >= '0'; digit = in.read()) {
            length = 10 * length + digit - '0';
        }
        in.skipNBytes(1);
        return length;
    }

    private String answer(List<String> words) {
        if (words.equals(List.of("AUTH", "secret"))) {
            return "+OK\r\n";
        } else if (words.equals(List.of("WAITMS", "0"))
                || List.of("ANYORDER", "PING").contains(words.get(0))) {
            return "+OK\r\n";
        } else if (!words.get(0).equals("LOOKUP")) {
            return "-UNAUTHORIZED no\r\n";
        } else if (!error.isEmpty()) {
            return "-" + error + " because\r\n";
        }
        String refusal = errorsByTable.get(words.get(1));
        if (refusal != null) {
            return "-" + refusal + "\r\n";
        }
        if (Long.parseLong(words.get(2)) == lostVersion) {
            return "-VERSION_EXPIRED lost\r\n";
        }
        long current = version;
        if (current < Long.parseLong(words.get(2))) {
            return "-VERSION_NOT_REACHED behind\r\n";
        }
        StringBuilder reply =
                new StringBuilder("*" + words.size() + "\r\n:" + current + "\r\n:" + (stale ? 1 : 0) + "\r\n");
        reply.append(array(List.of("key", "node")));
        words.subList(3, words.size())
                .forEach(key ->
                        reply.append(key.equals("absent") || key.isEmpty() ? "$-1\r\n" : array(List.of(key, id))));
        return reply.toString();
    }

    static String array(List<String> values) {
        StringBuilder array = new StringBuilder("*" + values.size() + "\r\n");
        values.forEach(
                value -> array.append("$" + value.getBytes(StandardCharsets.UTF_8).length + "\r\n" + value + "\r\n"));
        return array.toString();
    }

    @Override
    public void close() throws IOException {
        server.close();
        kill();
        awake.complete(null);
        threads.shutdownNow();
    }
}
