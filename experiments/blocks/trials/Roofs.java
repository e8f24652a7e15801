package almanac.format.block;

import com.dynatrace.hash4j.hashing.*;
import java.lang.foreign.*;
import java.security.MessageDigest;
import java.util.*;
import java.util.zip.CRC32C;

/** What the bare steps cost on this machine, now. They take turns, and each figure is a median. */
final class Roofs {
    private static final Hasher64 KOMI = Hashing.komihash5_0(), XXH3 = Hashing.xxh3_64();
    private static final int COUNT = 1 << 20;
    static long sink;

    public static void main(String[] args) throws Exception {
        byte[] bytes = new byte[1 << 20];
        new SplittableRandom(1).nextBytes(bytes);
        Memory memory = new Memory(1 << 30);
        for (int piece = 0; piece < 1024; piece++) memory.write(bytes, bytes.length);
        MemorySegment large = memory.take();
        int[] places = new SplittableRandom(2).ints(COUNT, 0, 1 << 30).toArray();
        CRC32C crc = new CRC32C();
        Map<String, Runnable> steps = new LinkedHashMap<>();
        for (int size : new int[] {12, 60, 124, 252}) {
            steps.put("komihash of " + size, () -> { for (int at = 0; at < COUNT; at++) sink += KOMI.hashBytesToLong(bytes, at * 64 & 8191, size); });
            steps.put("XXH3 of " + size, () -> { for (int at = 0; at < COUNT; at++) sink += XXH3.hashBytesToLong(bytes, at * 64 & 8191, size); });
            steps.put("CRC-32C of " + size, () -> { for (int at = 0; at < COUNT; at++) { crc.reset(); crc.update(bytes, at * 64 & 8191, size); sink += crc.getValue(); } });
        }
        steps.put("a miss, overlapped", () -> { int sum = 0; for (int place : places) sum += large.get(ValueLayout.JAVA_BYTE, place); sink += sum; });
        steps.put("a miss, alone", () -> { int last = 0; for (int place : places) last = large.get(ValueLayout.JAVA_BYTE, place ^ last & 1); sink += last; });
        steps.put("copying 64 bytes from memory", () -> { long from = (sink++ & 15) << 26; for (int at = 0; at < 1024; at++) MemorySegment.copy(large, ValueLayout.JAVA_BYTE, from + (at << 16), bytes, 0, 1 << 16); });
        for (String name : List.of("SHA-256", "SHA-512")) for (int piece : new int[] {4 << 10, 64 << 10, 1 << 20}) {
            MessageDigest digest = MessageDigest.getInstance(name);
            steps.put(name + " of 27 bytes, in pieces of " + piece, () -> { for (int at = 0; at < 27 * COUNT / piece; at++) { digest.update(bytes, 0, piece); sink += digest.digest()[0]; } });
        }
        steps.put("XXH3-128 of 27 bytes", () -> { for (int at = 0; at < 27; at++) sink += Hashing.xxh3_128().hashBytesTo128Bits(bytes).getAsLong(); });
        Map<String, List<Double>> times = new LinkedHashMap<>();
        for (int run = 0; run < 9; run++) steps.forEach((name, step) -> times.computeIfAbsent(name, _ -> new ArrayList<>()).add(Contender.nanos(COUNT, step)));
        times.forEach((name, all) -> System.out.printf("%-45s %.1f ns%n", name, Contender.median(all)));
    }
}
