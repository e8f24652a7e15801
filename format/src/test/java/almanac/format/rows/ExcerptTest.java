package almanac.format.rows;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.format.AnyRows;
import almanac.format.bytes.CorruptFileException;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Output;
import almanac.format.cells.KeyHash;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import almanac.format.cells.Schema;
import almanac.format.keyed.FileRef;
import almanac.format.view.PartialLookup;
import almanac.format.view.RowMatcher;
import almanac.format.view.TableView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;

/** The holder of some shards answers for their keys as a whole copy does, and for no others. */
class ExcerptTest {
    /** What a holder makes of a set, and what that costs the store. */
    private static final class Holder {
        final List<byte[]> excerpts = new ArrayList<>();
        final List<Source> sources = new ArrayList<>();
        final IndexedRows rows;
        long fetchedBytes;
        int requests;

        Holder(Loaded whole, int shards, StripeSet stripes, int gapBytes) {
            this(whole, shards, stripes, gapBytes, null);
        }

        Holder(Loaded whole, int shards, StripeSet stripes, int gapBytes, @Nullable Holder before) {
            for (FileRef file : whole.set.files()) {
                Source held = before == null ? null : before.sources.get(sources.size());
                ExcerptWriter writer =
                        new ExcerptWriter(file, stripes, storeOf(file.inlineBytes()), gapBytes, held).fetchRows();
                excerpts.add(written(writer::write));
                assertThat(excerpts.getLast()).hasSize((int) writer.bytes());
                sources.add(new Excerpt(file, Source.of(excerpts.getLast())));
            }
            OpenRows open = new OpenRows(whole.set.inShards(shards), whole.hash, sources);
            IndexLayout layout = new IndexLayout(open);
            rows = new IndexedRows(
                    open,
                    layout,
                    stripes,
                    stripes.shards(layout.files()).stream()
                            .map(partition ->
                                    Source.of(written(out -> IndexWriter.write(open, layout, partition, out))))
                            .toList());
        }

        ExcerptWriter.Store storeOf(byte[] file) {
            return stretches -> stretches.stream()
                    .map(stretch -> {
                        requests++;
                        fetchedBytes += stretch.length();
                        return Arrays.copyOfRange(file, stretch.start(), stretch.end());
                    })
                    .toList();
        }

        TableView view(KeyHash hash) {
            return new TableView(1, new Schema(List.of("id"), 0), hash, List.of(), rows);
        }
    }

    @Property(seed = "1", tries = 150)
    void aHolderAnswersForItsShardsAndLeavesTheRestToOthers(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        var chunks = AnyRows.chunks(random, 1 + random.nextInt(6), 1 << random.nextInt(13));
        Loaded whole = new Loaded(chunks, seed, 0);
        int shards = 1 << random.nextInt(9);
        StripeSet stripes = StripeSet.ofShards(
                random.ints(random.nextInt(6), 0, shards).boxed().toList(), shards);
        Holder holder = new Holder(whole, shards, stripes, random.nextInt(3) * 1000);
        Keys keys = keysOf(chunks);
        Rows expected = whole.view().lookup(keys, Integer.MAX_VALUE);

        PartialLookup lookup = holder.view(whole.hash).begin(keys, Integer.MAX_VALUE);
        Rows found = lookup.finish(whole.view().lookup(lookup.missing(), Integer.MAX_VALUE));

        assertThat(stripes.intersection(StripeSet.of(lookup.missing(), whole.hash)))
                .isEqualTo(StripeSet.NONE);
        for (int index = 0; index < keys.count(); index++) {
            assertThat(found.stored(index)).isEqualTo(expected.stored(index));
            Keys one = keys.at(new int[] {index});
            long hash = whole.hash.of(one.bytes());
            if (stripes.holds(hash)) {
                assertThat(numberOf(holder.rows, hash, one)).isEqualTo(numberOf(whole.rows, hash, one));
            } else if (index % 64 == 0) {
                assertThatThrownBy(() -> holder.view(whole.hash).lookup(one, Integer.MAX_VALUE))
                        .isInstanceOf(MissingShardException.class);
            }
        }
    }

    @Property(seed = "1", tries = 60)
    void holdersMatchAFrameAndNameRowsAsAWholeCopyDoes(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        var chunks = AnyRows.chunks(random, 1 + random.nextInt(4), 1 << random.nextInt(13));
        Loaded whole = new Loaded(chunks, seed, 0);
        int shards = 2 << random.nextInt(8);
        StripeSet some = StripeSet.ofShards(random.ints(4, 0, shards).boxed().toList(), shards);
        List<StripeSet> shares = List.of(some, StripeSet.ALL.without(some));
        RowPacker packer = (random.nextBoolean() ? whole.packing() : new Packing(whole.hash)).packer();
        packer.add(AnyRows.chunk(chunks.getFirst()));
        PackedFrame frame = packer.take().frames().getFirst();
        long[] numbers = LongStream.range(0, whole.set.firstRow(1))
                .filter(_ -> random.nextInt(4) > 0)
                .toArray();
        Set<Long> matched = new TreeSet<>();
        List<Long> named = new ArrayList<>();

        for (StripeSet share : shares) {
            Holder holder = new Holder(whole, shards, share, 0);
            matched.addAll(matches(holder.view(whole.hash), FramePart.of(frame, share)));
            long[] own = holder.rows.all().amongStripes(0, numbers, share);
            assertThat(holder.rows.all().keysOf(own))
                    .containsExactlyElementsOf(whole.rows.all().keysOf(own));
            LongStream.of(own).forEach(named::add);
        }

        assertThat(named.stream().sorted())
                .containsExactlyElementsOf(LongStream.of(numbers).boxed().toList());
        if (!whole.rows.repeatsKeys()) {
            assertThat(matched)
                    .hasSize(frame.frame().rows())
                    .isEqualTo(matches(whole.view(), FramePart.of(frame, StripeSet.ALL)));
        }
    }

    private static Set<Long> matches(TableView previous, FramePart rows) {
        Set<Long> numbers = new TreeSet<>();
        RowMatcher.Matches matches = new RowMatcher.Matches() {
            @Override
            public void add(long first, long end) {
                LongStream.range(first, end).forEach(numbers::add);
            }

            @Override
            public void replace(long row) {}

            @Override
            public void keep(int offset) {}
        };
        RowMatcher.match(previous, new HiddenRows(previous.rows(), 1 << 20), rows, matches);
        return numbers;
    }

    @Example
    void aHolderFetchesAndKeepsLittleMoreThanItsShare() {
        Loaded whole = new Loaded(List.of(numbered(0, 150_000), numbered(150_000, 300_000)), 1, 0);
        int fileBytes = whole.set.files().getFirst().length();

        Holder holder = new Holder(whole, 16, StripeSet.ofShards(List.of(3, 9), 16), 1000);

        assertThat(holder.excerpts.getFirst().length).isLessThan(fileBytes / 7);
        assertThat(holder.fetchedBytes).isLessThan(fileBytes / 6);
        assertThat(holder.requests).isLessThanOrEqualTo(7);
    }

    @Property(seed = "1", tries = 100)
    void anExcerptThatIsCutFromAnotherHasTheSameBytes(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Loaded whole = new Loaded(AnyRows.chunks(random, 1 + random.nextInt(6), 1 << random.nextInt(13)), seed, 0);
        int shards = 2 << random.nextInt(4);
        StripeSet had = StripeSet.ofShards(random.ints(4, 0, shards).boxed().toList(), shards);
        StripeSet wanted = StripeSet.ofShards(random.ints(4, 0, shards).boxed().toList(), shards);
        int gapBytes = random.nextInt(3) * 1000;

        Holder after = new Holder(whole, shards, wanted, gapBytes, new Holder(whole, shards, had, gapBytes));

        assertThat(after.excerpts).containsExactlyElementsOf(new Holder(whole, shards, wanted, gapBytes).excerpts);
    }

    @Example
    void aHolderWhoseShareChangesFetchesOnlyTheShardsThatItLacks() {
        Loaded whole = new Loaded(List.of(numbered(0, 50_000), numbered(50_000, 100_000)), 1, 0);
        Holder before = new Holder(whole, 16, StripeSet.ofShards(List.of(3, 4, 6), 16), 1000);

        Holder more = new Holder(whole, 16, StripeSet.ofShards(List.of(3, 4, 5, 6), 16), 1000, before);
        Holder fewer = new Holder(whole, 16, StripeSet.ofShards(List.of(4, 6), 16), 1000, before);

        assertThat(more.fetchedBytes).isBetween(1L, whole.set.files().getFirst().length() / 16L);
        assertThat(fewer.requests).isZero();
    }

    @Property(seed = "1", tries = 200)
    void damageInAnExcerptReachesNoBlockOfOneThatIsCutFromIt(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Loaded whole = new Loaded(List.of(numbered(0, 300)), seed, 0);
        StripeSet wanted = StripeSet.ofShards(List.of(0, 1, 2), 4);
        Holder before = new Holder(whole, 4, StripeSet.ofShards(List.of(0, 2), 4), 0);
        byte[] damaged = before.excerpts.getFirst();
        damaged[damaged.length - 1 - random.nextInt(random.nextBoolean() ? 32 : damaged.length)] ^=
                (byte) (1 << random.nextInt(8));
        Holder sound = new Holder(whole, 4, wanted, 0);
        Holder after;
        try {
            before.sources.set(0, new Excerpt(whole.set.files().getFirst(), Source.of(damaged)));
            after = new Holder(whole, 4, wanted, 0, before);
        } catch (CorruptFileException _) {
            return;
        }

        for (int partition : wanted.shards(4)) {
            assertThat(written(out -> IndexWriter.write(after.rows.all(), after.rows.layout(), partition, out)))
                    .isEqualTo(
                            written(out -> IndexWriter.write(sound.rows.all(), sound.rows.layout(), partition, out)));
        }
    }

    @Example
    void smallFramesAreFetchedTogether() {
        Loaded whole = new Loaded(List.of(numbered(0, 2000), numbered(2000, 4000)), 1, 0);

        Holder holder = new Holder(whole, 16, StripeSet.ofShards(List.of(3, 5, 9), 16), 32 << 10);

        assertThat(holder.requests).isLessThanOrEqualTo(3);
    }

    @Property(seed = "1", tries = 200)
    void damageInTheStoreOrInAnExcerptGivesNoWrongAnswer(@ForAll long seed, @ForAll boolean isInStore) {
        SplittableRandom random = new SplittableRandom(seed);
        var chunks = List.of(numbered(0, 300));
        Loaded whole = new Loaded(chunks, seed, 0);
        StripeSet stripes = StripeSet.ofShards(List.of(0, 2), 4);
        Holder holder = new Holder(whole, 4, stripes, 0);
        FileRef file = whole.set.files().getFirst();
        byte[] sound = holder.excerpts.getFirst();
        byte[] damaged = (isInStore ? file.inlineBytes() : sound).clone();
        damaged[damaged.length - 1 - random.nextInt(random.nextBoolean() ? 32 : damaged.length)] ^=
                (byte) (1 << random.nextInt(8));
        try {
            byte[] kept = isInStore
                    ? written(new ExcerptWriter(file, stripes, holder.storeOf(damaged), 0, null).fetchRows()::write)
                    : damaged;
            OpenRows open = new OpenRows(holder.rows.set(), whole.hash, List.of(new Excerpt(file, Source.of(kept))));
            for (int partition : stripes.shards(4)) {
                assertThat(written(out -> IndexWriter.write(open, holder.rows.layout(), partition, out)))
                        .isEqualTo(written(
                                out -> IndexWriter.write(holder.rows.all(), holder.rows.layout(), partition, out)));
            }
        } catch (CorruptFileException _) {
            // It is fetched again.
        }
    }

    private static long numberOf(IndexedRows rows, long hash, Keys one) {
        RowSearch search = rows.search(1);
        return search.find(hash, one.bytes(), 0, one.bytes().length) ? search.number() : -1;
    }

    private static List<List<String>> numbered(int from, int to) {
        return IntStream.range(from, to)
                .mapToObj(row ->
                        List.of("key" + (1_000_000 + row), Long.toString(1_000_000_000 + row * 7919L % 1_000_000_000)))
                .toList();
    }

    /** Each row's, and an absent one for each chunk. */
    private static Keys keysOf(List<List<List<String>>> chunks) {
        List<String> keys = chunks.stream()
                .flatMap(chunk -> Stream.concat(chunk.stream().map(List::getFirst), Stream.of("absent" + chunk.size())))
                .toList();
        return Keys.of(keys.size(), index -> keys.get(index).getBytes(ISO_8859_1));
    }

    private static byte[] written(Consumer<Output> content) {
        Encoder bytes = new Encoder();
        content.accept((piece, length) -> bytes.raw(piece, 0, length));
        return bytes.toBytes();
    }
}
