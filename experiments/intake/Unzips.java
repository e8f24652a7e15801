import almanac.readers.gzip.Inflaters;
import almanac.readers.zstd.ZstdStream;
import com.github.luben.zstd.ZstdInputStream;
import java.lang.management.ManagementFactory;

/** Unzips FILE.zst...: the library and ZstdStream in turn, the last of four times. Figures are ns for each byte that comes out. */
final int count = Integer.getInteger("threads", 8);

final ExecutorService threads = Executors.newFixedThreadPool(count, Thread.ofPlatform().daemon().factory());

void main(String[] files) throws Exception {
    for (String file : files) {
        byte[] zipped = Files.readAllBytes(Path.of(file));
        String line = "";
        for (int run = 0; run < 4; run++) {
            line = timed(each -> {
                try (var in = new ZstdInputStream(new ByteArrayInputStream(zipped))) {
                    byte[] piece = new byte[1 << 20];
                    for (int count; (count = in.read(piece)) > 0; ) each.accept(ByteBuffer.wrap(piece, 0, count));
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }) + " | ours " + timed(each -> {
                try (var stream = new ZstdStream(new Inflaters(threads, count, 1 << 30))) {
                    stream.feed(zipped);
                    for (byte[] piece; (piece = stream.poll()).length > 0; ) each.accept(ByteBuffer.wrap(piece));
                }
            });
        }
        IO.println(Path.of(file).getFileName() + " library " + line);
    }
}

String timed(Consumer<Consumer<ByteBuffer>> unzip) {
    var system = ManagementFactory.getPlatformMXBean(com.sun.management.OperatingSystemMXBean.class);
    var own = ManagementFactory.getThreadMXBean();
    long wall = System.nanoTime(), caller = own.getCurrentThreadCpuTime(), process = system.getProcessCpuTime();
    CRC32C sum = new CRC32C();
    double[] bytes = {0};
    unzip.accept(piece -> {
        bytes[0] += piece.remaining();
        sum.update(piece);
    });
    return "%08x wall %.2f caller %.2f all %.2f".formatted(sum.getValue(), (System.nanoTime() - wall) / bytes[0],
            (own.getCurrentThreadCpuTime() - caller) / bytes[0], (system.getProcessCpuTime() - process) / bytes[0]);
}
