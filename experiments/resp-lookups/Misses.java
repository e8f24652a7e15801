import static java.lang.foreign.ValueLayout.JAVA_BYTE;

/** Misses FOLDER: ns for a block of 128 bytes at a random place of a copy's files, 128 at a time, by several ways of loading ahead. */
static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
static final int N = 128;
final MemorySegment[] in = new MemorySegment[N];
final long[] at = new long[N], address = new long[N];
final byte[] out = new byte[N * 128];
int sum;

void main(String[] args) throws Exception {
    Arena arena = Arena.ofShared();
    List<MemorySegment> list = new ArrayList<>();
    for (Path path : Files.walk(Path.of(args[0])).filter(p -> p.toFile().length() > 1 << 20).toList()) {
        list.add(FileChannel.open(path).map(FileChannel.MapMode.READ_ONLY, 0, Files.size(path), arena));
        list.getLast().load();
    }
    MemorySegment[] files = list.toArray(MemorySegment[]::new);
    Map<String, Runnable> ways = new LinkedHashMap<>();
    ways.put("nothing", () -> {});
    ways.put("copy", this::copy);
    ways.put("checked one", () -> { checked(0); copy(); });
    ways.put("checked both", () -> { checked(0); checked(64); copy(); });
    ways.put("checked pair", () -> { pair(); copy(); });
    ways.put("raw one", () -> { raw(0); copy(); });
    ways.put("raw both", () -> { raw(0); raw(64); copy(); });
    ways.put("raw pair", () -> { rawPair(); copy(); });
    Map<String, List<Long>> times = new LinkedHashMap<>();
    var random = new SplittableRandom();
    for (int run = 0; run < 15; run++) ways.forEach((name, way) -> {
        long start = System.nanoTime();
        for (int pass = 0; pass < 2000; pass++) { choose(files, random); way.run(); }
        times.computeIfAbsent(name, _ -> new ArrayList<>()).add((System.nanoTime() - start) / 2000 / N);
    });
    times.forEach((name, all) -> IO.println(name + " " + all.stream().sorted().toList().get(7)));
}

void choose(MemorySegment[] files, SplittableRandom random) {
    for (int i = 0; i < N; i++) {
        long r = random.nextLong();
        in[i] = files[(int) ((r >>> 32) * files.length >>> 32)];
        at[i] = ((r & 0xffffffffL) * (in[i].byteSize() - 128) >>> 32) & -128;
        address[i] = in[i].address() + at[i];
    }
}

void copy() { for (int i = 0; i < N; i++) MemorySegment.copy(in[i], JAVA_BYTE, at[i], out, i * 128, 128); }
void checked(int by) { int s = 0; var in = this.in; var at = this.at; for (int i = 0; i < N; i++) s += in[i].get(JAVA_BYTE, at[i] + by); sum += s; }
void pair() { int s = 0; var in = this.in; var at = this.at; for (int i = 0; i < N; i++) s += in[i].get(JAVA_BYTE, at[i]) + in[i].get(JAVA_BYTE, at[i] + 64); sum += s; }
void raw(int by) { int s = 0; for (long a : address) s += ALL.get(JAVA_BYTE, a + by); sum += s; }
void rawPair() { int s = 0; for (long a : address) s += ALL.get(JAVA_BYTE, a) + ALL.get(JAVA_BYTE, a + 64); sum += s; }
