package almanac.format.block;

import almanac.format.Keys;
import almanac.format.Rows;
import java.util.ArrayList;
import java.util.List;

/** One design in {@link Bench}. Its times are the medians of its chunks or runs, in nanoseconds of CPU for a row. */
abstract class Contender {
    final List<Double> packing = new ArrayList<>();

    /** A copy's work while the rows arrive. */
    final List<Double> arriving = new ArrayList<>();

    final Memory memory;
    long storedBytes;

    Contender(long textBytes) {
        memory = new Memory(2 * textBytes + (256 << 20));
    }

    abstract void add(Chunk chunk);

    abstract void finish();

    /** A copy's work after the last byte. It may be called again. */
    abstract void index();

    abstract Rows find(Keys keys);

    String remark() {
        return "";
    }

    static double median(List<Double> values) {
        return values.isEmpty() ? 0 : values.stream().sorted().toList().get((values.size() - 1) / 2);
    }

    static double nanos(long each, Runnable work) {
        long before = Memory.cpuNanos();
        work.run();
        return (double) (Memory.cpuNanos() - before) / each;
    }
}
