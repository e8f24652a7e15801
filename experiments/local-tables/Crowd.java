import almanac.client.Almanac;
import almanac.client.Csv;
import almanac.client.Lookups;
import almanac.client.Table;
import almanac.client.TableName;
import almanac.client.UploadOptions;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/**
 * Many followers start at once on one serving node, each with two tables that all share, a large and a small, and some tenants' tables of Events, while those
 * two are edited and others are looked up. Arguments: the URL, the admin token, the RESP port, followers, tenants for each, all tenants,
 * and the shared table's rows.
 */
public final class Crowd {
    static final String PREFIX = System.getProperty("tenants", "t");
    static final Map<Long, Long> SENT = new ConcurrentHashMap<>();
    static final List<long[]> LOOKUPS = Collections.synchronizedList(new ArrayList<>()), EDITS = Collections.synchronizedList(new ArrayList<>());
    static final List<long[]> ARRIVALS = new ArrayList<>(), BUSY_ARRIVALS = new ArrayList<>(), HELD_ARRIVALS = new ArrayList<>();
    static final Map<Long, Long> BUSY_SENT = new ConcurrentHashMap<>();

    static final class Follower {
        final ByteBuffer in = ByteBuffer.allocate(256 << 10);
        int tablesLeft;
        long busyVersion, busySince, sharedVersion, sharedSince;
    }

    public static void main(String[] arguments) throws Exception {
        int port = Integer.parseInt(arguments[2]), followers = Integer.parseInt(arguments[3]), each = Integer.parseInt(arguments[4]), tenants = Integer.parseInt(arguments[5]);
        Almanac almanac = Almanac.connect(arguments[0], arguments[1]);
        almanac.createTenant("t0");
        Table shared = almanac.table("t0/shared");
        StringBuilder csv = new StringBuilder("id,value\n");
        for (int row = Integer.parseInt(arguments[6]); row > 0; row--) {
            csv.append("key-").append(row).append(",value-").append(row).append('\n');
        }
        shared.replace(Csv.of(csv.toString()), UploadOptions.DEFAULT.allowShrink(true));
        Lookups lookups = almanac.openLookups();
        repeat(2_000_000, LOOKUPS, number -> lookups.get(new TableName(PREFIX + number % tenants, "hosts"), "web-1"));
        repeat(20_000_000, EDITS, number -> {
            long sent = System.nanoTime();
            SENT.put(shared.put("edited", Map.of("value", "v" + number)).version(), sent);
        });
        Table busy = almanac.table("t0/busy");
        busy.replace(Csv.of("id,value\nedited,0\n"));
        repeat(50_000_000, new ArrayList<>(), number -> {
            long sent = System.nanoTime();
            BUSY_SENT.put(busy.put("edited", Map.of("value", "v" + number)).version(), sent);
        });
        Thread.sleep(5000);
        Selector selector = Selector.open();
        Map<SocketChannel, String> sockets = new java.util.LinkedHashMap<>();
        long loaded = 0, bytes = 0;
        for (int follower = 0; follower < followers; follower++) {
            SocketChannel socket = SocketChannel.open(new InetSocketAddress("127.0.0.1", port));
            StringBuilder commands = new StringBuilder("AUTH " + arguments[1] + "\r\nFOLLOW t0/busy 0\r\nFOLLOW t0/shared 0\r\n");
            for (int own = 0; own < each; own++) {
                for (String table : List.of("hosts", "teams", "skus", "nets")) {
                    commands.append("FOLLOW " + PREFIX).append((follower * each + own) % tenants).append('/').append(table).append(" 0\r\n");
                }
            }
            Follower state = new Follower();
            state.tablesLeft = 4 * each;
            socket.configureBlocking(false).register(selector, SelectionKey.OP_READ, state);
            sockets.put(socket, commands.toString());
        }
        long start = System.nanoTime();
        for (var socket : sockets.entrySet()) {
            socket.getKey().write(ByteBuffer.wrap(socket.getValue().getBytes(StandardCharsets.UTF_8)));
        }
        int left = followers;
        while (loaded == 0 || System.nanoTime() - loaded < 4e9) {
            selector.select(100);
            for (SelectionKey key : selector.selectedKeys()) {
                Follower state = (Follower) key.attachment();
                bytes += ((SocketChannel) key.channel()).read(state.in);
                left -= take(state) ? 1 : 0;
            }
            selector.selectedKeys().clear();
            loaded = loaded == 0 && left == 0 ? System.nanoTime() : loaded;
        }
        System.out.printf("%d followers had all their tables after %.1f s; %d MB in all%n", followers, (loaded - start) / 1e9, bytes >> 20);
        long[][] spans = {{start - 4_000_000_000L, start}, {start, loaded}, {loaded + 2_000_000_000L, Long.MAX_VALUE}};
        List<long[]> delays = ARRIVALS.stream().filter(one -> SENT.containsKey(one[0])).map(one -> new long[] {SENT.get(one[0]), one[1] - SENT.get(one[0])}).toList();
        List<long[]> busyDelays = held(BUSY_ARRIVALS, BUSY_SENT), heldDelays = held(HELD_ARRIVALS, SENT);
        for (int span = 0; span < spans.length; span++) {
            System.out.printf("%-8s lookups %s, edits %s, at followers: of the large table %s, once they had it %s, of the small one %s%n", List.of("before", "starting", "after").get(span),
                    spread(LOOKUPS, spans[span]), spread(EDITS, spans[span]), spread(delays, spans[span]), spread(heldDelays, spans[span]), spread(busyDelays, spans[span]));
        }
        System.exit(0);
    }

    /** Every edit that was sent after a follower had the table, until it had that version or a later one. */
    static List<long[]> held(List<long[]> arrivals, Map<Long, Long> sent) {
        return arrivals.stream().filter(one -> sent.getOrDefault(one[0], Long.MIN_VALUE) > one[2])
                .map(one -> new long[] {sent.get(one[0]), one[1] - sent.get(one[0])}).toList();
    }

    /** Returns whether the follower has just got its last table. It goes by lines, and passes over long strings. */
    static boolean take(Follower state) {
        ByteBuffer in = state.in.flip();
        while (true) {
            in.mark();
            try {
                String head = line(in);
                if (head.startsWith("-")) {
                    throw new IllegalStateException(head);
                } else if (head.startsWith("$") && bulk(in, head).equals("at")) {
                    String name = bulk(in, line(in));
                    boolean isShared = name.equals("t0/shared");
                    long version = Long.parseLong(line(in).substring(1));
                    if (name.equals("t0/busy")) {
                        state.busySince = state.busyVersion == 0 ? System.nanoTime() : state.busySince;
                        for (long each = state.busyVersion + 1; state.busyVersion > 0 && each <= version; each++) {
                            BUSY_ARRIVALS.add(new long[] {each, System.nanoTime(), state.busySince});
                        }
                        state.busyVersion = version;
                        continue;
                    }
                    if (isShared) {
                        ARRIVALS.add(new long[] {version, System.nanoTime()});
                        state.sharedSince = state.sharedVersion == 0 ? System.nanoTime() : state.sharedSince;
                        for (long each = state.sharedVersion + 1; state.sharedVersion > 0 && each <= version; each++) {
                            HELD_ARRIVALS.add(new long[] {each, System.nanoTime(), state.sharedSince});
                        }
                        state.sharedVersion = version;
                    }
                    state.tablesLeft -= isShared ? 0 : 1;
                    if (isShared && state.tablesLeft == 0 && !DONE.containsKey(state)) {
                        DONE.put(state, true);
                    }
                }
            } catch (java.nio.BufferUnderflowException | IllegalArgumentException incomplete) {
                in.reset().compact();
                return DONE.replace(state, true, false);
            }
        }
    }

    static final Map<Follower, Boolean> DONE = new ConcurrentHashMap<>();

    static String line(ByteBuffer in) {
        int start = in.position();
        while (in.get() != '\n') {}
        return new String(in.array(), start, in.position() - start - 2, StandardCharsets.ISO_8859_1);
    }

    static String bulk(ByteBuffer in, String head) {
        int length = Integer.parseInt(head.substring(1)), start = in.position();
        in.position(start + length + 2);
        return length > 64 ? "" : new String(in.array(), start, length, StandardCharsets.ISO_8859_1);
    }

    /** One call at a time, each timed from its start. */
    static void repeat(long gapNanos, List<long[]> times, java.util.function.IntConsumer call) {
        Thread.ofPlatform().daemon().start(() -> {
            long due = System.nanoTime();
            for (int number = 0; ; number++) {
                due += gapNanos;
                LockSupport.parkNanos(due - System.nanoTime());
                long start = System.nanoTime();
                call.accept(number);
                times.add(new long[] {start, System.nanoTime() - start});
                due = Math.max(due, System.nanoTime() - gapNanos);
            }
        });
    }

    static String spread(List<long[]> times, long[] span) {
        long[] sorted = List.copyOf(times).stream().filter(one -> one[0] >= span[0] && one[0] < span[1]).mapToLong(one -> one[1]).sorted().toArray();
        return sorted.length == 0 ? "none" : "%.1f / %.1f / %.1f ms".formatted(sorted[sorted.length / 2] / 1e6, sorted[(int) (sorted.length * 0.99)] / 1e6, sorted[sorted.length - 1] / 1e6);
    }
}
