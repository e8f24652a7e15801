import static java.nio.charset.StandardCharsets.ISO_8859_1;

/**
 * Turns FOLDER SHAPES STYLES SIDE...: drives running servers in turn, and prints each one's median and range in ns of its process's
 * CPU for a key. A shape is FOLDER/SHAPE.csv, loaded as bench/SHAPE. A side is NAME=PORT:PID_FILE[:TOKEN_FILE]; one without
 * a token is Valkey. Replies are only counted: bench lookups checks them.
 */
record Side(String name, int port, long pid, String token) {}

record Style(int depth, int batch, boolean stock, int missingPercent) {}

final Map<String, Style> styles = Map.of(
        "single", new Style(1, 1, false, 0), "deep", new Style(128, 1, false, 0), "batch", new Style(1, 100, false, 0),
        "mget", new Style(1, 100, true, 0), "http", new Style(1, 100, false, -1), "missing", new Style(128, 1, false, 5));

void main(String[] args) throws Exception {
    List<Side> sides = new ArrayList<>();
    for (String side : Arrays.copyOfRange(args, 3, args.length)) {
        String[] parts = side.split("[=:]");
        sides.add(new Side(parts[0], Integer.parseInt(parts[1]), Long.parseLong(text(parts[2])), parts.length > 3 ? text(parts[3]) : null));
    }
    for (String shape : args[1].split(",")) {
        byte[] csv = Files.readAllBytes(Path.of(args[0], shape + ".csv"));
        int[] lines = IntStream.range(1, csv.length).filter(at -> csv[at - 1] == '\n').toArray();
        int columns = new String(csv, 0, lines[0], ISO_8859_1).split(",").length;
        for (String name : args[2].split(",")) {
            Map<Side, List<Double>> times = new LinkedHashMap<>();
            Map<Side, Rounds> rounds = new HashMap<>();
            sides.forEach(side -> times.put(side, new ArrayList<>()));
            sides.forEach(side -> rounds.put(side, new Rounds(side, styles.get(side.name.endsWith("5%") ? "missing" : name), shape, csv, lines, columns)));
            for (int run = -Integer.getInteger("warm", 2); run < Integer.getInteger("runs", 5); run++) {
                boolean counts = run >= 0;
                // Together, and held to one core, the sides meet the same noise of a busy machine.
                (Boolean.getBoolean("together") ? sides.parallelStream() : sides.stream()).forEach(side -> {
                    long before = cpu(side), keys = drive(side, rounds.get(side));
                    if (counts) times.get(side).add((double) (cpu(side) - before) / keys);
                });
            }
            System.out.printf("%-7s %-8s", shape, name);
            times.forEach((side, all) -> {
                all.sort(null);
                System.out.printf(" | %s %.0f (%.0f to %.0f)", side.name, all.get(all.size() / 2), all.getFirst(), all.getLast());
            });
            System.out.println();
        }
    }
}

/** Requests made beforehand, for more keys than any cache holds, and the lines of each one's replies. */
static class Rounds {
    final List<byte[]> bytes = new ArrayList<>();
    final List<Integer> replyLines = new ArrayList<>();
    final int keys;
    /** Then the port is the one before, and braces are counted for lines. */
    final boolean http;
    int next;

    Rounds(Side side, Style style, String shape, byte[] csv, int[] lines, int columns) {
        keys = style.depth * style.batch;
        http = style.missingPercent < 0;
        var random = new SplittableRandom();
        boolean stock = style.stock || side.token == null;
        for (int round = 0; round < 2_000_000 / keys; round++) {
            var out = new StringBuilder();
            int expected = 0;
            for (int command = 0; command < style.depth; command++) {
                boolean missing = !stock && random.nextInt(100) < style.missingPercent;
                out.append('*').append(style.batch + (stock ? 1 : 3)).append("\r\n");
                if (stock) bulk(out, style.batch == 1 ? "GET" : "MGET");
                else List.of("LOOKUP", "bench/" + (missing ? "none" + random.nextInt(Integer.getInteger("names", 30_000)) : shape), "0").forEach(word -> bulk(out, word));
                for (int key = 0; key < style.batch; key++) {
                    int from = lines[random.nextInt(lines.length)], to = from;
                    while (csv[to] != ',') to++;
                    bulk(out, (stock && side.token != null ? "bench/" + shape + ":" : "") + new String(csv, from, to - from, ISO_8859_1));
                }
                expected += missing ? 1 : stock ? 2 * style.batch + (style.batch > 1 ? 1 : 0) : 4 + 2 * columns + (1 + 2 * columns) * style.batch;
            }
            if (http) {
                String[] words = out.toString().split("\r\n");
                String body = IntStream.range(0, keys).mapToObj(key -> words[8 + 2 * key]).collect(Collectors.joining("\",\"", "{\"keys\":[\"", "\"]}"));
                out.replace(0, out.length(), "POST /v1/tenants/bench/tables/%s/lookup HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s".formatted(shape, side.token, body.length(), body));
                expected = keys + 1;
            }
            bytes.add(out.toString().getBytes(ISO_8859_1));
            replyLines.add(expected);
        }
    }

    static void bulk(StringBuilder out, String word) {
        out.append('$').append(word.length()).append("\r\n").append(word).append("\r\n");
    }
}

long drive(Side side, Rounds rounds) {
    long end = System.nanoTime() + Long.getLong("millis", 1000) * 1_000_000;
    return IntStream.range(0, 2).parallel().mapToLong(_ -> {
        try (Selector selector = Selector.open()) {
            ByteBuffer buffer = ByteBuffer.allocateDirect(1 << 17).order(ByteOrder.LITTLE_ENDIAN);
            for (int number = 0; number < 25; number++) {
                var channel = SocketChannel.open(new InetSocketAddress("127.0.0.1", side.port - (rounds.http ? 1 : 0)));
                channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
                channel.write(rounds.http ? ByteBuffer.wrap(rounds.bytes.getFirst()) : ISO_8859_1.encode(side.token == null ? "PING\r\n" : "AUTH " + side.token + "\r\n"));
                channel.configureBlocking(false).register(selector, SelectionKey.OP_READ, new int[] {rounds.http ? rounds.keys + 1 : 1});
            }
            long keys = 0;
            while (!selector.keys().isEmpty()) {
                selector.select(10);
                if (System.nanoTime() > end + 20_000_000_000L) throw new IllegalStateException("a key is missing, or a command failed");
                for (SelectionKey key : selector.selectedKeys()) {
                    var channel = (SocketChannel) key.channel();
                    int[] left = (int[]) key.attachment();
                    int length = channel.read(buffer.clear());
                    buffer.putLong(length, 0);
                    for (int at = 0; at < length; at += 8) {
                        long word = buffer.getLong(at) ^ (rounds.http ? '}' : '\n') * 0x0101010101010101L, low = 0x7f7f7f7f7f7f7f7fL;
                        left[0] -= Long.bitCount(~(((word & low) + low) | word | low));
                    }
                    if (left[0] < 0) throw new IllegalStateException("a reply is too long");
                    if (left[0] == 0 && System.nanoTime() > end) channel.close();
                    else if (left[0] == 0) {
                        int round = Math.floorMod(rounds.next++, rounds.bytes.size());
                        left[0] = rounds.replyLines.get(round);
                        for (buffer.clear().put(rounds.bytes.get(round)).flip(); buffer.hasRemaining(); ) channel.write(buffer);
                        keys += rounds.keys;
                    }
                }
                selector.selectedKeys().clear();
            }
            return keys;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }).sum();
}

/** Without the compilers, which a short run leaves no time to finish. With -Dloops=true, only the threads that answer. */
long cpu(Side side) {
    long nanos = 0;
    for (File task : new File("/proc/" + side.pid + "/task").listFiles()) {
        try {
            if (text(task + "/comm").matches(Boolean.getBoolean("loops") ? ".*(eventloo|valkey).*" : "(?!.*Compiler).*")) nanos += Long.parseLong(text(task + "/schedstat").split(" ")[0]);
        } catch (IOException ended) {
            // Its time is lost.
        }
    }
    return nanos;
}

String text(String file) throws IOException {
    return Files.readString(Path.of(file)).strip();
}
