package almanac.format.block;

import almanac.format.KeyHash;
import almanac.format.Keys;
import almanac.format.Rows;
import java.util.*;

/** Bench SHAPE-OR-FILE MEGABYTES DESIGN...: the designs take turns on one thread, and every answer is compared with the input. */
final class Bench {
    static final KeyHash HASH = new KeyHash(42);
    private static final int PROBES = 1_000_000;

    /** The hash of the cells is 0 for an absent key. */
    record Probe(byte[] key, long cellsHash) {}

    public static void main(String[] args) throws Exception {
        long bytes = Long.parseLong(args[1]) * 1_000_000;
        List<Contender> designs = new ArrayList<>();
        for (String name : List.of(args).subList(2, args.length)) {
            designs.add((Contender) Class.forName("almanac.format.block." + name).getDeclaredConstructor(long.class).newInstance(bytes));
        }
        Input input = new Input(args[0], bytes);
        List<Probe> present = load(input, bytes, designs);
        List<Probe> absent = absent(present);
        double[] indexing = inTurn(designs, 3, input.rows, Contender::index);
        for (Contender design : designs) {
            verify(design::find, present);
            verify(design::find, absent);
        }
        List<Probe> cached = Collections.nCopies(present.size() / 500, present.subList(0, 500)).stream().flatMap(List::stream).toList();
        double[][] lookups = {lookUp(designs, present, 100), lookUp(designs, absent, 100), lookUp(designs, present, 1), lookUp(designs, cached, 100)};
        for (int at = 0; at < designs.size(); at++) {
            Contender design = designs.get(at);
            double rows = input.rows;
            System.out.printf(
                    "%-7s %-9s %5.1fM rows | B: text %.1f stored %.1f memory %.1f | ns: pack %.1f arrive %.1f index %.1f | find: batch %.0f absent %.0f single %.0f cached %.0f | %s%n",
                    args[0].replaceAll(".*/", ""), args[2 + at], rows / 1e6, input.bytes / rows, design.storedBytes / rows, design.memory.used() / rows,
                    Contender.median(design.packing), Contender.median(design.arriving), indexing[at],
                    lookups[0][at], lookups[1][at], lookups[2][at], lookups[3][at], design.remark());
        }
    }

    /** Returns some of the rows, in no order. */
    static List<Probe> load(Input input, long bytes, List<? extends Contender> designs) {
        SplittableRandom random = new SplittableRandom(7);
        List<Probe> probes = new ArrayList<>();
        for (Chunk chunk = input.next(); chunk != null; chunk = input.next()) {
            for (Contender design : designs) {
                design.add(chunk);
            }
            for (long left = Math.min(chunk.rows(), (long) PROBES * Input.CHUNK_BYTES / bytes); left > 0; left--) {
                int row = random.nextInt(chunk.rows());
                probes.add(new Probe(chunk.cell(row, 0), HASH.of(Input.cells(chunk, row))));
            }
        }
        designs.forEach(Contender::finish);
        Collections.shuffle(probes, random);
        return probes;
    }

    static List<Probe> absent(List<Probe> present) {
        return present.stream().map(probe -> {
            byte[] key = Arrays.copyOf(probe.key(), probe.key().length + 1);
            key[key.length - 1] = '~';
            return new Probe(key, 0);
        }).toList();
    }

    static List<Keys> batches(List<Probe> probes, int size) {
        List<Keys> batches = new ArrayList<>();
        for (int from = 0; from + size <= probes.size(); from += size) {
            List<Probe> some = probes.subList(from, from + size);
            batches.add(Keys.of(size, key -> some.get(key).key()));
        }
        return batches;
    }

    static void verify(java.util.function.Function<Keys, Rows> design, List<Probe> probes) {
        Iterator<Probe> expected = probes.iterator();
        for (Keys keys : batches(probes, 100)) {
            Rows rows = design.apply(keys);
            for (int key = 0; key < keys.count(); key++) {
                if (expected.next().cellsHash() != (rows.found(key) ? HASH.of(rows.stored(key)) : 0)) {
                    throw new AssertionError("a wrong answer");
                }
            }
        }
    }

    private static double[] lookUp(List<Contender> designs, List<Probe> probes, int size) {
        List<Keys> batches = batches(probes, size);
        return inTurn(designs, 5, (long) batches.size() * size, design -> batches.forEach(design::find));
    }

    private static double[] inTurn(List<Contender> designs, int runs, long each, java.util.function.Consumer<Contender> work) {
        List<List<Double>> times = designs.stream().<List<Double>>map(_ -> new ArrayList<>()).toList();
        for (int run = 0; run < runs; run++) {
            for (Contender design : designs) {
                times.get(designs.indexOf(design)).add(Contender.nanos(each, () -> work.accept(design)));
            }
        }
        return times.stream().mapToDouble(Contender::median).toArray();
    }
}
