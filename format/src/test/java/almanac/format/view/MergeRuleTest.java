package almanac.format.view;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.format.Stacks;
import almanac.format.cells.Cells;
import almanac.format.cells.Key;
import almanac.format.cells.KeyHash;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import almanac.format.cells.Schema;
import almanac.format.keyed.Layer;
import almanac.format.keyed.MergeCursor;
import almanac.format.keyed.OpenLayer;
import almanac.format.keyed.Run;
import almanac.format.keyed.RunBuffer;
import almanac.format.keyed.Slice;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;

/** Lookups, scans and merges of a stack of layers all agree with a plain map. */
class MergeRuleTest {
    record Stack(KeyHash hash, FileLayer data, List<Run> runs, Map<String, String> rows, List<String> everyKey) {}

    @Provide
    Arbitrary<Stack> stacks() {
        return Combinators.combine(Stacks.rows(), Stacks.rows().list().ofMaxSize(5), Arbitraries.longs())
                .as((base, edits, seed) -> {
                    KeyHash hash = new KeyHash(seed);
                    SplittableRandom random = new SplittableRandom(seed);
                    Map<String, String> rows = new TreeMap<>(base);
                    List<String> everyKey = new ArrayList<>(base.keySet());
                    List<Run> runs = new ArrayList<>();
                    for (Map<String, String> edit : edits) {
                        Map<String, String> change = new TreeMap<>(edit);
                        change.replaceAll((key, value) -> switch (random.nextInt(5)) {
                            case 0 -> "";
                            case 1 -> "clear";
                            case 2 -> base.containsKey(key) ? "patch" + value : value;
                            default -> value;
                        });
                        change.forEach((key, value) -> rows.compute(
                                key, (_, _) -> value.isEmpty() ? null : value.equals("clear") ? base.get(key) : value));
                        everyKey.addAll(change.keySet());
                        runs.add(Stacks.run(change, runs.size() + 1, hash, random.nextInt(3)));
                    }
                    everyKey.add("never written");
                    return new Stack(
                            hash,
                            base.isEmpty()
                                    ? FileLayer.EMPTY
                                    : FileLayer.keyed(Stacks.data(base, hash, random.nextInt(3), false), true),
                            runs,
                            rows,
                            everyKey);
                });
    }

    @Property(seed = "1", tries = 200)
    void lookupShowsTheNewestLayersRow(@ForAll("stacks") Stack stack) {
        Rows found = view(stack).lookup(Keys.of(stack.everyKey()), Integer.MAX_VALUE);
        for (int index = 0; index < stack.everyKey().size(); index++) {
            assertThat(found.found(index) ? found.cells(index).get(1) : null)
                    .isEqualTo(stack.rows().get(stack.everyKey().get(index)));
        }
    }

    @Property(seed = "2", tries = 50)
    void lookupKeepsToItsLimit(@ForAll("stacks") Stack stack) {
        Keys keys = Keys.of(stack.everyKey());
        int bytes = view(stack).lookup(keys, Integer.MAX_VALUE).bytes().length;
        assertThat(view(stack).lookup(keys, bytes)).isNotNull();
        assertThat(view(stack).lookup(keys, bytes - 1)).isNull();
    }

    @Property(seed = "3", tries = 200)
    void slicesOfAnySizeShowEachRowOnceInOrder(
            @ForAll("stacks") Stack stack, @ForAll @IntRange(min = 100, max = 20_000) int sliceBytes) {
        assertThat(scan(Table.layers(stack.runs(), stack.data()), stack.hash(), sliceBytes))
                .isEqualTo(stack.rows());
    }

    @Property(seed = "4", tries = 200)
    void mergingAdjacentRunsChangesNoRow(
            @ForAll("stacks") Stack stack, @ForAll @IntRange(max = 5) int one, @ForAll @IntRange(max = 5) int other) {
        List<Run> runs = new ArrayList<>(stack.runs());
        List<Run> inputs =
                runs.subList(Math.min(runs.size(), Math.min(one, other)), Math.min(runs.size(), Math.max(one, other)));
        RunBuffer merged = new RunBuffer();
        cursors(Run.layers(inputs), stack.hash(), 1000).forEach(cursor -> merged.addAll(cursor, _ -> true));
        inputs.clear();
        inputs.add(merged.toRun());
        assertThat(scan(Table.layers(runs, stack.data()), stack.hash(), 1000)).isEqualTo(stack.rows());
    }

    @Property(seed = "5")
    void slicesTileTheHashRange(@ForAll long hash, @ForAll @IntRange(max = 30) int bits) {
        Slice slice = new Slice(bits, KeyHash.partition(hash, bits));
        assertThat(List.of(slice.firstHash(), hash, slice.lastHash()))
                .isSortedAccordingTo(Long::compareUnsigned)
                .allMatch(slice::holds);
        assertThat(slice.lastHash() + 1).isEqualTo(slice.isLast() ? 0 : new Slice(bits, slice.index() + 1).firstHash());
    }

    private static TableView view(Stack stack) {
        return new TableView(
                1,
                new Schema(List.of("id", "a", "b"), 0),
                stack.hash(),
                Stacks.open(Table.layers(stack.runs(), stack.data())),
                null);
    }

    private static List<MergeCursor> cursors(List<Layer> layers, KeyHash hash, int sliceBytes) {
        int bits = Slice.bitsFor(layers, sliceBytes);
        List<OpenLayer> open = Stacks.open(layers);
        return IntStream.range(0, 1 << bits)
                .mapToObj(index -> new Slice(bits, index))
                .map(slice -> new MergeCursor(
                        open.stream().map(layer -> layer.fragment(slice)).toList(), hash, slice))
                .toList();
    }

    private static Map<String, String> scan(List<Layer> layers, KeyHash hash, int sliceBytes) {
        Map<String, String> rows = new TreeMap<>();
        List<Key> order = new ArrayList<>();
        for (MergeCursor cursor : cursors(layers, hash, sliceBytes)) {
            while (cursor.nextRow()) {
                order.add(cursor.key());
                rows.put(cursor.key().text(), Cells.decode(cursor.cells()).get(1));
            }
        }
        assertThat(order).isSorted().hasSize(rows.size());
        return rows;
    }
}
