import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Valkey's bulk load: MSETs of 100 rows piped into each instance, until their append-only files are synced. Arguments: the
 * CSV file, the first port, and the number of instances, on ports in a row.
 */
final class ValkeyLoad {
    private static final int BATCH_ROWS = 100;
    private static final byte[] FULL_BATCH = Resp.command("MSET", 2 * BATCH_ROWS);

    /** One chunk's commands for one instance. */
    private static final class Commands {
        private final ByteBuffer batch = ByteBuffer.allocate(2 * BATCH_ROWS * Csv.LINE_BYTES);
        private final ByteBuffer all;
        private int rows;

        Commands(int capacityBytes) {
            all = ByteBuffer.allocate(capacityBytes);
        }

        void add(byte[] lines, int offset) {
            Resp.argument(batch, lines, offset, Csv.KEY_BYTES);
            Resp.argument(batch, lines, offset + Csv.VALUE_OFFSET, Csv.VALUE_BYTES);
            if (++rows == BATCH_ROWS) {
                endBatch();
            }
        }

        void writeTo(Process pipe) throws IOException {
            if (rows > 0) {
                endBatch();
            }
            synchronized (pipe) {
                pipe.getOutputStream().write(all.array(), 0, all.position());
            }
        }

        private void endBatch() {
            all.put(rows == BATCH_ROWS ? FULL_BATCH : Resp.command("MSET", 2 * rows)).put(batch.flip());
            batch.clear();
            rows = 0;
        }
    }

    public static void main(String[] arguments) throws Exception {
        int firstPort = Integer.parseInt(arguments[1]);
        int instances = Integer.parseInt(arguments[2]);
        long startNanos = System.nanoTime();
        Csv csv = Csv.map(arguments[0]);
        Process[] pipes = new Process[instances];
        for (int instance = 0; instance < instances; instance++) {
            pipes[instance] = client(firstPort + instance, "--pipe");
        }
        Peer.parallel(2 * instances, csv.chunks(), chunk -> send(csv.chunk(chunk), chunk, pipes));
        Peer.parallel(instances, instances, instance -> {
            try (OutputStream out = pipes[instance].getOutputStream()) {
                out.write("CONFIG SET appendfsync always\r\nWAITAOF 1 0 0\r\n".getBytes());
            }
            Peer.check(pipes[instance].waitFor() == 0, "a command failed");
        });
        Peer.print("load_seconds", Peer.secondsSince(startNanos));

        long keys = 0;
        long bytes = 0;
        for (int instance = 0; instance < instances; instance++) {
            String info = new String(client(firstPort + instance, "info").getInputStream().readAllBytes());
            keys += field(info, "db0:keys=");
            bytes += field(info, "used_memory:");
        }
        Peer.check(keys == csv.rows(), "rows are missing");
        Peer.print("bytes_per_row", (double) bytes / keys);
    }

    private static void send(byte[] lines, int chunk, Process[] pipes) throws IOException {
        Commands[] commands = new Commands[pipes.length];
        Arrays.setAll(commands, _ -> new Commands(3 * lines.length / pipes.length + 4096));
        for (int offset = 0; offset < lines.length; offset += Csv.LINE_BYTES) {
            int hash = 0;
            for (int i = offset; i < offset + Csv.KEY_BYTES; i++) {
                hash = (hash + lines[i]) * 0x9E3779B1;
            }
            commands[(hash >>> 16) % pipes.length].add(lines, offset);
        }
        // Each chunk starts at another instance, so that all of them stay busy.
        for (int turn = chunk; turn < chunk + pipes.length; turn++) {
            commands[turn % pipes.length].writeTo(pipes[turn % pipes.length]);
        }
    }

    private static Process client(int port, String argument) throws IOException {
        return new ProcessBuilder("valkey-cli", "-p", Integer.toString(port), argument).start();
    }

    private static long field(String info, String name) {
        return Long.parseLong(info.substring(info.indexOf(name) + name.length()).split("\\D", 2)[0]);
    }
}
