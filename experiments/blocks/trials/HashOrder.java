package almanac.format.block;

import almanac.format.*;
import java.util.*;

/** Lost: after the last byte a copy sorts each slice's packed rows into buckets of about four, and keeps no index of rows. It knows one codec, and no duplicates. */
final class HashOrder extends Sliced {
    private final Memory sorted;
    private final Shard.Placed[] streams = new Shard.Placed[Slices.COUNT];
    private final int[][] buckets = new int[Slices.COUNT][];
    private final RowReader reader = new RowReader();
    private final Buffer found = new Buffer(0);
    private final int[] slices = new int[128], starts = new int[128], ends = new int[128];
    private long rows;
    int loaded;

    HashOrder(long textBytes) {
        super(textBytes);
        sorted = new Memory(2 * textBytes);
    }

    @Override
    void index() {
        shard = new Shard(Bench.HASH, Slices.ALL, sections, sources);
        sorted.rewind(0);
        rows = 0;
        Codec codec = shard.frame(0).frame().codec();
        StripeKeys keys = new StripeKeys(Bench.HASH);
        Buffer in = new Buffer(0), out = new Buffer(0), blocks = new Buffer(0);
        Checks checks = new Checks();
        for (int slice = 0; slice < Slices.COUNT; slice++) {
            int count = 0;
            for (int frame = 0; frame < shard.frames(); frame++) count += shard.frame(frame).frame().rows(slice);
            int[] offsets = new int[count + 1], homes = new int[count], next = new int[count / 4 + 3], done = {0};
            in.size = 0;
            for (int number = 0; number < shard.frames(); number++) {
                Frame frame = shard.frame(number).frame();
                keys.forEach(shard.frame(number), slice, () -> {
                    for (int row = 0; row < keys.count; row++) {
                        offsets[done[0]] = in.size + keys.places[row] * frame.unit();
                        homes[done[0]++] = bucket(keys.hashes[row], next);
                    }
                });
                int start = reader.load(shard.frame(number), frame.start(slice), frame.end(slice)), length = frame.end(slice) - frame.start(slice);
                System.arraycopy(reader.bytes(), start, in.reach(in.size + length), in.size, length);
                in.size += length;
            }
            offsets[count] = in.size;
            for (int row = 0; row < count; row++) next[homes[row] + 2] += offsets[row + 1] - offsets[row];
            for (int bucket = 1; bucket < next.length; bucket++) next[bucket] += next[bucket - 1];
            out.reach(in.size + Blocks.BYTES);
            for (int row = 0; row < count; row++) {
                System.arraycopy(in.bytes, offsets[row], out.bytes, next[homes[row] + 1], offsets[row + 1] - offsets[row]);
                next[homes[row] + 1] += offsets[row + 1] - offsets[row];
            }
            blocks.reach(Blocks.upTo(in.size) * Blocks.BYTES);
            for (int block = 0; block < Blocks.upTo(in.size); block++) {
                System.arraycopy(out.bytes, block * Blocks.PAYLOAD_BYTES, blocks.bytes, block * Blocks.BYTES, Blocks.PAYLOAD_BYTES);
                checks.seal(blocks.bytes, block * Blocks.BYTES, Blocks.PAYLOAD_BYTES, 1, block);
            }
            sorted.write(blocks.bytes, Blocks.upTo(in.size) * Blocks.BYTES);
            streams[slice] = new Shard.Placed(new Frame(codec, 1, 0, 0, next, next), new Source.InMemory(sorted.take()), 0);
            buckets[slice] = next;
            rows += count;
        }
    }

    @Override
    Rows find(Keys keys) {
        long[] spans = new long[keys.count()];
        for (int key = 0; key < spans.length; key++) {
            long hash = Bench.HASH.of(keys.bytes(), keys.start(key), keys.length(key));
            slices[key] = Slices.of(hash);
            starts[key] = bucket(hash, buckets[slices[key]]);
        }
        for (int key = 0; key < spans.length; key++) { ends[key] = buckets[slices[key]][starts[key] + 1]; starts[key] = buckets[slices[key]][starts[key]]; }
        for (int key = 0; key < spans.length; key++) {
            if (ends[key] > starts[key]) loaded += streams[slices[key]].source().expect(Blocks.of(starts[key]) * Blocks.BYTES, (Blocks.upTo(ends[key]) - Blocks.of(starts[key])) * Blocks.BYTES);
        }
        found.size = 0;
        for (int key = 0; key < spans.length; key++) {
            Codec codec = streams[slices[key]].frame().codec();
            spans[key] = -1;
            for (int at = reader.load(streams[slices[key]], starts[key], ends[key]), end = at + ends[key] - starts[key], start = found.size; at < end && spans[key] < 0; at += codec.rowBytes(reader.bytes(), at)) {
                codec.unpack(reader.bytes(), at, 1, found);
                int cells = found.size;
                found.size = start;
                if (Arrays.equals(found.bytes, start + 1, cells, keys.bytes(), keys.start(key), keys.ends()[key])) {
                    codec.unpack(reader.bytes(), at, codec.fields(), found);
                    spans[key] = (long) cells << 32 | found.size - cells;
                }
            }
        }
        return new Rows(Arrays.copyOf(found.bytes, found.size), spans);
    }

    private static int bucket(long hash, int[] starts) {
        return (int) Math.unsignedMultiplyHigh(hash << Slices.BITS, starts.length - 2);
    }

    @Override
    String remark() {
        return "memory with the buckets' offsets %.1f, and twice the rows while it sorts".formatted(1 + (double) sorted.used() / rows);
    }
}
