package almanac.server.resp;

/** Counts for one event loop. A run of commands of one tenant reaches its {@link Tally} in one step. */
final class Meter {
    private Tally tally = new Tally();
    private long nanosOfEach;
    private int commands;
    private int keys;
    private int hits;

    void commands(Tally of, int count, long nanos) {
        if (nanos != nanosOfEach || !of.equals(tally)) {
            flush();
            tally = of;
            nanosOfEach = nanos;
        }
        commands += count;
    }

    void keys(Tally of, int asked, int found) {
        if (!of.equals(tally)) {
            flush();
            tally = of;
        }
        keys += asked;
        hits += found;
    }

    void flush() {
        long micros = nanosOfEach / 1000;
        tally.add(Tally.bucketOf(micros), commands);
        tally.add(Tally.MICROS, micros * commands);
        tally.add(Tally.KEYS, keys);
        tally.add(Tally.MISSES, keys - hits);
        commands = 0;
        keys = 0;
        hits = 0;
    }
}
