package almanac.format.view;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.format.AnyRows;
import almanac.format.rows.Loaded;
import almanac.format.rows.Packing;
import almanac.format.rows.RowPacker;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class RowMatcherTest {
    @Property(seed = "1", tries = 40)
    void tellsEachRowAsRepeatedChangedOrNewInAnyOrder(@ForAll long seed, @ForAll boolean isEven) {
        SplittableRandom random = new SplittableRandom(seed);
        List<List<String>> before = IntStream.range(10_000, 16_000)
                .mapToObj(row -> List.of(
                        "k" + row,
                        isEven
                                ? "c" + random.nextInt(100_000, 1_000_000) + "x" + random.nextInt(1_000_000, 5_000_000)
                                : AnyRows.cell(random, 8, "")))
                .toList();
        Loaded previous =
                new Loaded(before.stream().gather(Gatherers.windowFixed(2500)).toList(), seed, 0);
        List<List<String>> after = new ArrayList<>();
        for (List<String> row : before) {
            switch (random.nextInt(40)) {
                case 0 -> {}
                case 1 -> after.add(List.of(row.getFirst(), AnyRows.oneBitOff(random, row.getLast())));
                case 2 -> after.addAll(List.of(List.of("new" + row.getFirst(), "added"), row));
                default -> after.add(row);
            }
        }
        Collections.shuffle(after.subList(random.nextInt(2000), random.nextInt(2000, after.size())), random);
        LongStream.Builder repeated = LongStream.builder();
        LongStream.Builder replaced = LongStream.builder();
        RowMatcher.Matches matches = new RowMatcher.Matches() {
            @Override
            public void add(long first, long end) {
                LongStream.range(first, end).forEach(repeated);
            }

            @Override
            public void replace(long row) {
                replaced.add(row);
            }
        };
        RowMatcher matcher = new RowMatcher(previous.view());
        RowPacker others = new Packing(previous.hash).packer();

        matcher.match(AnyRows.chunk(after), matches, others::add);
        matcher.finish(matches);

        Set<List<String>> old = Set.copyOf(before);
        assertThat(AnyRows.of(others.take().frames().getFirst()::read))
                .isEqualTo(after.stream().filter(row -> !old.contains(row)).toList());
        assertThat(keysOf(previous, repeated)).isEqualTo(keysOf(after, old::contains));
        assertThat(keysOf(previous, replaced))
                .isEqualTo(keysOf(after, row -> !old.contains(row) && !row.contains("added")));
    }

    private static List<String> keysOf(Loaded file, LongStream.Builder numbers) {
        return file.view().rows().all().keysOf(numbers.build().toArray()).stream()
                .map(key -> new String(key, UTF_8))
                .sorted()
                .toList();
    }

    private static List<String> keysOf(List<List<String>> rows, Predicate<List<String>> isWanted) {
        return rows.stream().filter(isWanted).map(List::getFirst).sorted().toList();
    }
}
