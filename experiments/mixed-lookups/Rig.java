import java.io.*;
import java.net.*;
import java.net.http.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * Loads a cluster once, and then times any build of its serving node on those tables, in turn with Valkey.
 *
 * <pre>
 * java Rig.java load HTTP_PORT TOKEN FIRST_TABLE END_TABLE
 * java Rig.java valkey PORT TABLES
 * java -Dms=100 Rig.java run 0 TOKEN 0 0 0 TABLES uniform|zipf KEYS ROUNDS STYLE:PORT:PID,...
 * </pre>
 *
 * Each turn lasts -Dms, and draws from -Dn keys. It counts the event loops' time, or with -Dall=true the whole process's.
 */
public class Rig {
    static final String[] TABLES = {"hosts", "teams", "skus", "services"};
    static final String[] KEYS = {"web-", "team-", "sku-00", "checkout.api-"};
    static final String[][] COLUMNS = {{"host", "team", "env"}, {"team", "oncall"}, {"sku", "price"}, {"service", "owner", "tier"}};
    static final int ALL = 100_000;
    static final int[] ROWS = new int[ALL];
    static final List<Map<Integer, List<String>>> EDITS = new ArrayList<>();

    static String name(int t) { return "tenant-" + t / 4 + "/" + TABLES[t % 4]; }
    static String key(int t, int row) { return KEYS[t % 4] + row; }
    static int asked(int t) { return ROWS[t] + (ROWS[t] + 10) / 20; }

    static List<String> columns(int t) {
        List<String> all = new ArrayList<>(List.of(COLUMNS[t % 4]));
        if (t % 11 == 0) all.set(1, all.get(1) + "_" + t);
        return all;
    }

    static List<String> cells(int t, int row) {
        return switch (t % 4) {
            case 0 -> List.of("team-" + (row + t) % 20, row % 3 == 0 ? "staging" : "prod");
            case 1 -> List.of("person" + row + "@t" + t / 4 + ".example");
            case 2 -> List.of((row + t) % 5000 + ".50");
            default -> List.of("group-" + (row * 7 + t) % 300, "" + row % 4);
        };
    }

    static String json(int t, int row) {
        List<String> cells = EDITS.get(t).containsKey(row) ? EDITS.get(t).get(row) : row < ROWS[t] ? cells(t, row) : null;
        return cells == null ? null : json(t, row, cells);
    }

    static String json(int t, int row, List<String> cells) {
        StringBuilder out = new StringBuilder();
        List<String> columns = columns(t);
        for (int c = 0; c < columns.size(); c++)
            out.append(c == 0 ? "{\"" : ",\"").append(columns.get(c)).append("\":\"").append(c == 0 ? key(t, row) : cells.get(c - 1)).append('"');
        return out + "}";
    }

    public static void main(String[] a) throws Exception {
        Random random = new Random(1);
        for (int t = 0; t < ALL; t++) {
            ROWS[t] = (int) Math.min(20_000, 1 + 40 * Math.exp(1.3 * random.nextGaussian()));
            Map<Integer, List<String>> held = new LinkedHashMap<>();
            for (int left = random.nextInt(9); left > 0; left--) {
                int row = random.nextInt(asked(t));
                held.put(row, random.nextInt(5) == 0 ? null : cells(t, row + 1000 + left));
            }
            EDITS.add(held);
        }
        int port = Integer.parseInt(a[1]);
        switch (a[0]) {
            case "load" -> load(port, a[2], Integer.parseInt(a[3]), Integer.parseInt(a[4]));
            case "valkey" -> valkey(port, Integer.parseInt(a[2]));
            default -> run(a);
        }
    }

    static void load(int port, String token, int first, int end) throws Exception {
        HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        try (ExecutorService pool = Executors.newFixedThreadPool(96)) {
            for (int tenant = first / 4; tenant < end / 4; tenant++) {
                int n = tenant;
                pool.execute(() -> {
                    String root = "http://127.0.0.1:" + port + "/v1/tenants/tenant-" + n;
                    send(http, token, "PUT", root, "", "t");
                    for (int t = 4 * n; t < 4 * n + 4; t++) {
                        StringBuilder csv = new StringBuilder(String.join(",", columns(t)) + "\n");
                        for (int row = 0; row < ROWS[t]; row++) csv.append(key(t, row)).append(',').append(String.join(",", cells(t, row))).append('\n');
                        String table = root + "/tables/" + TABLES[t % 4];
                        send(http, token, "POST", table + "/replace", csv.toString(), "r");
                        // Up to three edits share a commit, which leaves about the runs that single ones would.
                        List<String> edits = new ArrayList<>();
                        for (var edit : EDITS.get(t).entrySet())
                            edits.add("{\"key\":\"" + key(t, edit.getKey()) + "\",\"op\":" + (edit.getValue() == null ? "\"delete\"}" : "\"put\",\"row\":" + json(t, edit.getKey(), edit.getValue()) + "}"));
                        for (int at = 0; at < edits.size(); at += 3)
                            send(http, token, "POST", table + "/edits", "{\"edits\":[" + String.join(",", edits.subList(at, Math.min(at + 3, edits.size()))) + "]}", "e" + at);
                    }
                    if (n % 1000 == 0) System.out.println(4 * n);
                });
            }
        }
        System.out.println("loaded");
    }

    static void send(HttpClient http, String token, String method, String url, String body, String key) {
        String last = "";
        for (int tries = 0; tries < 100; tries++) {
            try {
                HttpResponse<String> reply = http.send(HttpRequest.newBuilder(URI.create(url)).header("Authorization", "Bearer " + token)
                        .header("Idempotency-Key", key).method(method, HttpRequest.BodyPublishers.ofString(body)).build(), HttpResponse.BodyHandlers.ofString());
                if (reply.statusCode() < 300) return;
                last = reply.body();
                if (reply.statusCode() < 500 && reply.statusCode() != 429) break;
                Thread.sleep(300);
            } catch (Exception e) {
                last = e.toString();
            }
        }
        System.out.println(url + ": " + last);
        System.exit(1);
    }

    static byte[] command(List<String> words) {
        StringBuilder out = new StringBuilder("*" + words.size() + "\r\n");
        words.forEach(word -> out.append('$').append(word.length()).append("\r\n").append(word).append("\r\n"));
        return out.toString().getBytes(java.nio.charset.StandardCharsets.ISO_8859_1);
    }

    static void valkey(int port, int tables) throws Exception {
        try (Socket socket = new Socket("127.0.0.1", port)) {
            for (int t = 0; t < tables; t++) {
                List<String> words = new ArrayList<>(List.of("MSET", "x", "y"));
                for (int row = 0; row < asked(t); row++)
                    if (json(t, row) != null) words.addAll(List.of(name(t) + ":" + key(t, row), json(t, row)));
                socket.getOutputStream().write(command(words));
                socket.getInputStream().readNBytes(5);
            }
        }
    }

    static void run(String[] a) throws Exception {
        int tables = Integer.parseInt(a[6]), keys = Integer.parseInt(a[8]), rounds = Integer.parseInt(a[9]);
        Random random = new Random(System.nanoTime());
        int[][][] draws = new int[Integer.getInteger("n", 300_000) / keys][keys][];
        for (int[][] batch : draws)
            for (int k = 0; k < keys; k++) {
                int rank = (int) Math.exp(random.nextDouble() * Math.log(tables / 4 + 1)) - 1;
                int t = a[7].equals("zipf") ? (int) (rank * 7919L % (tables / 4)) * 4 + random.nextInt(4) : random.nextInt(tables);
                batch[k] = new int[] {t, random.nextInt(asked(t))};
            }
        List<Side> sides = new ArrayList<>();
        for (String style : a[10].split(","))
            { String[] p = style.split(":"); Side side = new Side(p[0], Integer.parseInt(p[1]), p[0].equals("valkey") ? null : a[2], p[2], draws); side.label = p[0]+":"+p[1]; sides.add(side); }
        for (int round = 0; round <= rounds; round++)
            for (Side side : sides) {
                double nanos = side.time(keys);
                if (round > 0) side.times.add(nanos);
            }
        for (Side side : sides) if (sides.size() == 1) System.out.printf("%.1f bytes a key%n", Arrays.stream(side.lengths).average().orElseThrow() / keys);
        List<Double> first = new ArrayList<>(sides.getFirst().times);
        for (Side side : sides) {
            List<Double> ratios = new ArrayList<>();
            for (int r = 0; r < rounds; r++) ratios.add(side.times.get(r) / first.get(r));
            Collections.sort(ratios);
            System.out.printf("x%.3f (%.2f to %.2f)  ", ratios.get(rounds / 2), ratios.get(rounds / 4), ratios.get(3 * rounds / 4));
            Collections.sort(side.times);
            System.out.printf("%s %s %s: %.0f ns (%.0f to %.0f)%n", a[6], a[7], side.label, side.times.get(rounds / 2), side.times.getFirst(), side.times.getLast());
        }
    }

    static class Side {
        final String style, pid; String label;
        final Socket socket;
        final DataInputStream in;
        final byte[][] commands;
        final int[] lengths, sums;
        final List<Double> times = new ArrayList<>();
        final Map<Integer, String> digests = new HashMap<>();
        final ByteArrayOutputStream seen = new ByteArrayOutputStream();

        /** Checks each command's first reply against the model. Later ones must have the same bytes. */
        Side(String style, int port, String token, String pid, int[][][] draws) throws Exception {
            this.style = style;
            this.pid = pid;
            socket = new Socket("127.0.0.1", port);
            socket.setTcpNoDelay(true);
            in = new DataInputStream(new BufferedInputStream(socket.getInputStream(), 1 << 16));
            if (token != null) {
                socket.getOutputStream().write(command(List.of("AUTH", token)));
                line();
            }
            commands = new byte[draws.length][];
            lengths = new int[draws.length];
            sums = new int[draws.length];
            for (int n = 0; n < draws.length; n++) {
                for (int pass = style.equals("batch") ? 0 : 1; pass < 2; pass++) {
                    commands[n] = encode(draws[n]);
                    seen.reset();
                    socket.getOutputStream().write(commands[n]);
                    check(draws[n]);
                }
                lengths[n] = seen.size();
                sums[n] = sum(seen.toByteArray(), seen.size());
            }
        }

        byte[] encode(int[][] batch) throws Exception {
            List<String> words = new ArrayList<>(List.of("MGET"));
            ByteArrayOutputStream each = new ByteArrayOutputStream();
            StringBuilder payload = new StringBuilder();
            for (int[] d : batch) {
                String name = name(d[0]), key = key(d[0], d[1]);
                words.add(name + ":" + key);
                each.write(command(List.of("LOOKUP", name, "0", key)));
                payload.append((char) name.length()).append(name).append('\0').append(digests.getOrDefault(d[0], "\0".repeat(8))).append('\1').append((char) key.length()).append(key);
            }
            return style.equals("batch") ? command(List.of("BATCH", payload.toString())) : style.equals("lookup") ? each.toByteArray() : command(words);
        }

        void check(int[][] batch) throws Exception {
            if (style.equals("batch")) {
                StringReader reply = new StringReader((String) value());
                for (int[] d : batch) {
                    int flags = reply.read();
                    if ((flags & 7) != 0) throw new Error("flags " + flags);
                    number(reply);
                    if (flags == 8) {
                        digests.put(d[0], text(reply, 8));
                        number(reply);
                        for (int left = number(reply); left > 0; left--) text(reply, number(reply));
                    }
                    List<String> cells = number(reply) == 0 ? null : new ArrayList<>();
                    while (cells != null && cells.size() < COLUMNS[d[0] % 4].length - 1) cells.add(text(reply, number(reply)));
                    expect(d, cells == null ? null : json(d[0], d[1], cells));
                }
            } else if (style.equals("lookup")) {
                for (int[] d : batch) {
                    List<String> row = (List<String>) ((List<?>) value()).get(3);
                    expect(d, row == null ? null : json(d[0], d[1], row.subList(1, row.size())));
                }
            } else {
                List<String> rows = (List<String>) value();
                for (int k = 0; k < batch.length; k++)
                    expect(batch[k], rows.get(k) == null || !rows.get(k).contains(",\"@") ? rows.get(k) : rows.get(k).substring(0, rows.get(k).indexOf(",\"@")) + "}");
            }
        }

        static void expect(int[] d, String json) {
            if (!Objects.equals(json, json(d[0], d[1]))) throw new Error(name(d[0]) + " " + d[1] + ": " + json + " for " + json(d[0], d[1]));
        }

        static int number(StringReader in) throws Exception {
            int next = in.read();
            return next < 128 ? next : next - 128 + 128 * number(in);
        }

        static String text(StringReader in, int length) throws Exception {
            char[] text = new char[length];
            in.read(text);
            return new String(text);
        }

        String line() throws Exception {
            StringBuilder line = new StringBuilder();
            for (int next = 0; next != '\n'; line.append((char) next)) seen.write(next = in.readUnsignedByte());
            return line.substring(0, line.length() - 2);
        }

        Object value() throws Exception {
            String line = line();
            if (line.charAt(0) == '-') throw new Error(line);
            if (line.charAt(0) == ':' || line.equals("$-1")) return null;
            int count = Integer.parseInt(line.substring(1));
            if (line.charAt(0) == '$') {
                byte[] bytes = in.readNBytes(count + 2);
                seen.write(bytes);
                return new String(bytes, 0, count, java.nio.charset.StandardCharsets.ISO_8859_1);
            }
            List<Object> all = new ArrayList<>();
            while (all.size() < count) all.add(value());
            return all;
        }

        static int sum(byte[] bytes, int length) {
            var crc = new java.util.zip.CRC32C();
            crc.update(bytes, 0, length);
            return (int) crc.getValue();
        }

        double seconds() throws Exception {
            long sum = 0;
            try (var tasks = Files.list(Path.of("/proc/" + pid + "/task"))) {
                for (Path task : tasks.toList()) try {
                    String name = Files.readString(task.resolve("comm"));
                    if (Boolean.getBoolean("all") || name.contains("eventloo") || name.contains("valkey")) sum += Long.parseLong(Files.readString(task.resolve("schedstat")).split(" ")[0]);
                } catch (IOException gone) {}
            }
            return sum / 1e9;
        }

        /** Four commands are under way. */
        double time(int keys) throws Exception {
            byte[] reply = new byte[4 << 20];
            double before = seconds();
            int sent = 0, got = 0, odd = 0;
            for (long end = System.nanoTime() + Long.getLong("ms", 1000) * 1_000_000L; System.nanoTime() < end || got < sent; got++) {
                while (sent < got + 4 && System.nanoTime() < end) socket.getOutputStream().write(commands[sent++ % commands.length]);
                if (got == sent) break;
                int n = got % commands.length;
                in.readFully(reply, 0, lengths[n]);
                if (sum(reply, lengths[n]) != sums[n]) throw new Error("a reply changed: " + new String(reply, 0, 300));
            }
            return (seconds() - before) * 1e9 / got / keys;
        }
    }
}
