package almanac.client;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import javax.net.ServerSocketFactory;

/** A serving node's RESP port. Every table has the columns key and node, and every key but "absent" and "" has a row. */
final class FakeCopy implements AutoCloseable {
    final String id;
    /** Each lookup that it has read, as the words of a LOOKUP. */
    final List<List<String>> lookups = new CopyOnWriteArrayList<>();

    /** The names of the commands that it has read. */
    final Queue<String> commands = new ConcurrentLinkedQueue<>();

    /** Each refuses one whole BATCH. */
    final Queue<String> batchErrors = new ConcurrentLinkedQueue<>();

    /** Each is put before the results of one BATCH, as if the node had run other queries too. */
    final Queue<byte[]> strayResults = new ConcurrentLinkedQueue<>();

    /** Whole lines, without their dash. */
    final Map<String, String> errorsByTable = new ConcurrentHashMap<>();

    /** What a table's lookups wait for. */
    final Map<String, CompletableFuture<Void>> waitsByTable = new ConcurrentHashMap<>();

    volatile long version = 1;
    volatile long lostVersion = -1;
    volatile String secondColumn = "node";
    volatile boolean stale;
    volatile String error = "";

    /** The copy that it sends followers to, or its own id to take them on in silence. Null to greet none. */
    volatile String holders;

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
                List<byte[]> raw = new ArrayList<>();
                for (int left = length(in); left > 0; left--) {
                    raw.add(in.readNBytes(length(in)));
                    in.skipNBytes(2);
                }
                List<String> words = raw.stream()
                        .map(word -> new String(word, StandardCharsets.UTF_8))
                        .toList();
                commands.add(words.get(0).equals("TIMEOUTMS") ? String.join(" ", words) : words.get(0));
                if (words.get(0).equals("BATCH")) {
                    serveBatch(connection, raw.get(1));
                    continue;
                }
                if (words.get(0).equals("LOOKUP")) {
                    lookups.add(words);
                }
                awake.join();
                anyOrder |= words.get(0).equals("ANYORDER");
                if (words.get(0).equals("FOLLOWINFO") && holders != null) {
                    threads.submit(() -> keepAlive(connection));
                }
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

    /** Followers pass over such lines. It ends with the connection. */
    private static Void keepAlive(Socket connection) throws IOException, InterruptedException {
        while (true) {
            Thread.sleep(200);
            send(connection, "+OK\r\n");
        }
    }

    private record Asked(List<String> words, long digest, boolean isLater) {}

    /** Those that it has the client ask again are listed then. */
    private void serveBatch(Socket connection, byte[] payload) throws IOException {
        List<Asked> queries = new ArrayList<>();
        for (BinaryReader in = new BinaryReader(payload, 0, payload.length); in.remaining() > 0; ) {
            List<String> words = new ArrayList<>(List.of("LOOKUP", in.text(), Long.toString(in.number())));
            long digest = in.digest();
            for (long keys = in.number(); keys > 0; keys--) {
                words.add(in.text());
            }
            boolean isLater = waitsByTable.containsKey(words.get(1)) || version < Long.parseLong(words.get(2));
            queries.add(new Asked(words, digest, isLater));
        }
        lookups.addAll(queries.stream()
                .filter(each -> !each.isLater())
                .map(Asked::words)
                .toList());
        awake.join();
        String whole = batchErrors.poll();
        if (whole != null) {
            send(connection, "-" + whole + "\r\n");
            return;
        }
        BinaryWriter results = new BinaryWriter(64);
        byte[] stray = strayResults.poll();
        if (stray != null) {
            results.raw(stray, 0, stray.length);
        }
        queries.forEach(query -> writeResult(query, results));
        ByteArrayOutputStream reply = new ByteArrayOutputStream();
        reply.writeBytes(ExactText.utf8("$" + results.length() + "\r\n"));
        reply.writeBytes(results.toBytes());
        reply.writeBytes(ExactText.utf8("\r\n"));
        send(connection, reply.toByteArray());
    }

    private void writeResult(Asked query, BinaryWriter out) {
        long current = version;
        String refusal = refusal(query.words(), current);
        if (query.isLater()) {
            out.number(1);
        } else if (refusal != null && refusal.startsWith("TABLE_NOT_FOUND No.")) {
            out.number(refusal.endsWith("stale=1") ? 6 : 2);
        } else if (refusal != null) {
            out.number(3);
            out.text(ExactText.utf8(refusal));
        } else {
            List<String> names = List.of("key", secondColumn);
            long digest = names.hashCode();
            out.number((stale ? 4 : 0) + (query.digest() == digest ? 0 : 8));
            out.number(current);
            if (query.digest() != digest) {
                out.digest(digest);
                out.number(1);
                out.number(names.size());
                names.forEach(name -> out.text(ExactText.utf8(name)));
            }
            for (String key : query.words().subList(3, query.words().size())) {
                out.number(hasRow(key) ? id.length() + 2 : 0);
                if (hasRow(key)) {
                    out.text(ExactText.utf8(id));
                }
            }
        }
    }

    private static boolean hasRow(String key) {
        return !key.equals("absent") && !key.isEmpty();
    }

    private static Void send(Socket connection, String reply) throws IOException {
        return send(connection, reply.getBytes(StandardCharsets.UTF_8));
    }

    private static Void send(Socket connection, byte[] reply) throws IOException {
        synchronized (connection) {
            connection.getOutputStream().write(reply);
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
                || List.of("ANYORDER", "PING", "TIMEOUTMS").contains(words.get(0))) {
            return "+OK\r\n";
        } else if (words.get(0).equals("FOLLOWINFO")) {
            return holders == null
                    ? "-UNAVAILABLE * It has no map yet.\r\n"
                    : "*5\r\n$4\r\ninfo\r\n$1\r\nc\r\n$1\r\nl\r\n:0\r\n:-1\r\n";
        } else if (words.get(0).equals("FOLLOW")) {
            return holders.equals(id)
                    ? "+OK\r\n"
                    : "-UNAVAILABLE " + words.get(1) + " holders=" + holders + " Not here.\r\n";
        } else if (!words.get(0).equals("LOOKUP")) {
            return "-UNAUTHORIZED no\r\n";
        }
        long current = version;
        String refusal = refusal(words, current);
        if (refusal != null) {
            return "-" + refusal + "\r\n";
        }
        StringBuilder reply =
                new StringBuilder("*" + words.size() + "\r\n:" + current + "\r\n:" + (stale ? 1 : 0) + "\r\n");
        reply.append(array(List.of("key", secondColumn)));
        words.subList(3, words.size()).forEach(key -> reply.append(hasRow(key) ? array(List.of(key, id)) : "$-1\r\n"));
        return reply.toString();
    }

    private String refusal(List<String> words, long current) {
        long least = Long.parseLong(words.get(2));
        String ofAll = error;
        String ofTable = errorsByTable.get(words.get(1));
        if (!ofAll.isEmpty()) {
            return ofAll + " because";
        } else if (ofTable != null) {
            return ofTable;
        } else if (least == lostVersion) {
            return "VERSION_EXPIRED lost";
        }
        return current < least ? "VERSION_NOT_REACHED behind" : null;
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
