import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.concurrent.atomic.LongAdder;

/**
 * The closed loop of {@code almanac bench lookups}, against Valkey: 50 connections on 4 threads, and uniformly random
 * keys that are all present. Arguments: the CSV file, the port, the server's process id, and the seconds for each style.
 */
record ValkeyLookups(Csv csv, int port, int depth, int batch) {
    private static final int CONNECTIONS = 50;
    private static final int THREADS = 4;

    public static void main(String[] arguments) throws Exception {
        Csv csv = Csv.map(arguments[0]);
        int port = Integer.parseInt(arguments[1]);
        ProcessHandle server = ProcessHandle.of(Long.parseLong(arguments[2])).orElseThrow();
        int seconds = Integer.parseInt(arguments[3]);
        new ValkeyLookups(csv, port, 1, 1).measure("single", server, seconds);
        new ValkeyLookups(csv, port, 16, 1).measure("pipelined", server, seconds);
        new ValkeyLookups(csv, port, 1, 100).measure("batch", server, seconds);
    }

    private void measure(String style, ProcessHandle server, int seconds) throws Exception {
        run(2);
        double cpuBefore = cpuSeconds(server);
        double keys = run(seconds);
        Peer.print(style + "_keys_per_second", keys / seconds);
        Peer.print(style + "_keys_per_core_second", keys / (cpuSeconds(server) - cpuBefore));
    }

    /** Returns how many keys were answered. */
    private long run(int seconds) throws Exception {
        LongAdder keys = new LongAdder();
        long startNanos = System.nanoTime();
        byte[] command = Resp.command(batch == 1 ? "GET" : "MGET", batch);
        Peer.parallel(THREADS, THREADS, thread -> {
            ByteBuffer buffer = ByteBuffer.allocateDirect(1 << 16);
            try (Selector selector = Selector.open()) {
                for (int number = thread; number < CONNECTIONS; number += THREADS) {
                    SocketChannel channel = SocketChannel.open(new InetSocketAddress("127.0.0.1", port));
                    channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
                    send(channel.register(selector, SelectionKey.OP_READ), command, buffer);
                }
                while (Peer.secondsSince(startNanos) < seconds) {
                    selector.select(100);
                    for (SelectionKey connection : selector.selectedKeys()) {
                        if (receive(connection, buffer)) {
                            keys.add(depth * batch);
                            send(connection, command, buffer);
                        }
                    }
                    selector.selectedKeys().clear();
                }
                for (SelectionKey connection : selector.keys()) {
                    connection.channel().close();
                }
            }
        });
        return keys.sum();
    }

    /** Attaches the number of lines that the replies will have. */
    private void send(SelectionKey connection, byte[] command, ByteBuffer buffer) throws IOException {
        buffer.clear();
        for (int request = 0; request < depth; request++) {
            buffer.put(command);
            for (int key = 0; key < batch; key++) {
                Resp.argument(buffer, csv.randomKey(), 0, Csv.KEY_BYTES);
            }
        }
        connection.attach(depth * (2 * batch + (batch > 1 ? 1 : 0)));
        for (buffer.flip(); buffer.hasRemaining(); ) {
            ((SocketChannel) connection.channel()).write(buffer);
        }
    }

    /** Returns true once all the replies have come. */
    private static boolean receive(SelectionKey connection, ByteBuffer buffer) throws IOException {
        int lines = (Integer) connection.attachment();
        int length = ((SocketChannel) connection.channel()).read(buffer.clear());
        for (int i = 0; i < length; i++) {
            Peer.check(buffer.get(i) != '-', "a key is missing, or a command failed");
            lines -= buffer.get(i) == '\n' ? 1 : 0;
        }
        connection.attach(lines);
        return lines == 0;
    }

    private static double cpuSeconds(ProcessHandle process) {
        return process.info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
    }
}
