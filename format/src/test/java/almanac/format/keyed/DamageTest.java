package almanac.format.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.format.Stacks;
import almanac.format.bytes.CorruptFileException;
import almanac.format.cells.Cells;
import almanac.format.cells.KeyHash;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import almanac.format.cells.Schema;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import almanac.format.view.TableView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import net.jqwik.api.Example;

/** A file changes under a view that is open. Each read is then right or refused. */
class DamageTest {
    private static final KeyHash HASH = new KeyHash(1);
    private static final int PAGE_BYTES = 96;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<String> keys =
            IntStream.range(0, 150).mapToObj(row -> "key-" + row).toList();
    private final List<Layer> layers = stack("a");
    private final List<OpenLayer> open = Stacks.open(layers);
    private final TableView view = new TableView(3, new Schema(List.of("id", "a"), 0), HASH, open, null);
    private final List<Supplier<Object>> reads = reads();
    private final List<Object> right = reads.stream().map(Supplier::get).toList();

    @Example
    void flipOfAnyByteBetweenHeaderAndTrailerIsNoticedAndNeverServed() {
        for (byte[] file : files(layers)) {
            for (int at = 0; at < file.length; at++) {
                int place = at;
                boolean read = at >= FileLayout.HEADER_BYTES && at < file.length - FileLayout.TRAILER_BYTES;
                assertThat(isRefused(file, bytes -> bytes[place] ^= (byte) (1 << random.nextInt(8))))
                        .isEqualTo(read);
                assertThat(isRefused(file, bytes -> bytes[place] ^= (byte) random.nextInt(1, 256)))
                        .isEqualTo(read);
            }
        }
    }

    @Example
    void zerosAreNeverTakenForAnEmptyBucketOrFilter() {
        for (byte[] file : files(layers)) {
            for (int length : new int[] {Long.BYTES, FileLayout.FILTER_SLOT_BYTES, PAGE_BYTES}) {
                for (int at = FileLayout.HEADER_BYTES; at + length < file.length; at += Integer.BYTES) {
                    int from = at;
                    var _ = isRefused(file, bytes -> Arrays.fill(bytes, from, from + length, (byte) 0));
                }
            }
            assertThat(isRefused(file, bytes -> Arrays.fill(bytes, (byte) 0))).isTrue();
        }
    }

    @Example
    void soundEntriesInTheWrongPlaceAreRefused() {
        for (byte[] file : files(layers)) {
            FileLayout layout = KeyedFile.of(file).layout();
            for (int slot = 1; slot < layout.filterWords(); slot++) {
                assertThat(isRefusedWhenMoved(
                                file, layout.filterOffset(slot), layout.filterOffset(0), FileLayout.FILTER_SLOT_BYTES))
                        .isTrue();
            }
            for (int bucket = 1; bucket < layout.buckets(); bucket++) {
                int withItsEnd = FileLayout.INDEX_ENTRY_BYTES + Integer.BYTES;
                assertThat(isRefusedWhenMoved(file, layout.indexOffset(bucket), layout.indexOffset(0), withItsEnd))
                        .isTrue();
            }
        }
    }

    /** The twin has the same keys and lengths, as the next upload of a table often does. */
    @Example
    void pagesOfATwinFileAreRefused() {
        byte[] file = files(layers).getLast();
        byte[] twin = files(stack("b")).getLast();
        assertThat(twin).hasSameSizeAs(file);
        for (int at = 0; at + PAGE_BYTES < file.length; at += PAGE_BYTES) {
            int from = at;
            assertThat(isRefused(file, bytes -> System.arraycopy(twin, from, bytes, from, PAGE_BYTES)))
                    .isTrue();
        }
        assertThat(isRefused(file, bytes -> System.arraycopy(twin, 0, bytes, 0, bytes.length)))
                .isTrue();
    }

    @Example
    void rowOf27BytesTakesAtMost32() {
        long rows = 1_000_000;
        assertThat(FileLayout.length(false, rows, 28 * rows)).isLessThanOrEqualTo(32 * rows);
    }

    private boolean isRefusedWhenMoved(byte[] file, int from, int to, int length) {
        return isRefused(file, bytes -> System.arraycopy(bytes, from, bytes, to, length));
    }

    /** Fails if a read gives a wrong answer. Undoes the damage. */
    private boolean isRefused(byte[] file, Consumer<byte[]> damage) {
        byte[] sound = file.clone();
        damage.accept(file);
        boolean refused = false;
        for (int index = 0; index < reads.size(); index++) {
            try {
                if (!reads.get(index).get().equals(right.get(index))) {
                    throw new AssertionError("read " + index + " is wrong");
                }
            } catch (CorruptFileException _) {
                refused = true;
            }
        }
        System.arraycopy(sound, 0, file, 0, file.length);
        return refused;
    }

    /** Each key alone, all at once, and each slice. */
    private List<Supplier<Object>> reads() {
        List<Supplier<Object>> all = new ArrayList<>();
        keys.forEach(key -> all.add(() -> lookup(List.of(key))));
        all.add(() -> lookup(keys));
        IntStream.range(0, 4).forEach(index -> all.add(() -> scan(new Slice(2, index))));
        return all;
    }

    private List<List<String>> lookup(List<String> wanted) {
        Rows rows = view.lookup(Keys.of(wanted), 10_000);
        return IntStream.range(0, wanted.size()).mapToObj(rows::cells).toList();
    }

    private Map<String, List<String>> scan(Slice slice) {
        Map<String, List<String>> rows = new TreeMap<>();
        MergeCursor cursor = new MergeCursor(
                open.stream().map(layer -> layer.fragment(slice)).toList(), HASH, slice);
        while (cursor.nextRow()) {
            rows.put(cursor.key().text(), Cells.decode(cursor.cells()));
        }
        return rows;
    }

    /** A base, a run that changes and deletes some of its rows, and one that undoes some of that. */
    private List<Layer> stack(String value) {
        Map<String, String> base = new TreeMap<>();
        Map<String, String> older = new TreeMap<>();
        Map<String, String> newer = new TreeMap<>();
        for (int row = 0; row < 100; row++) {
            base.put(keys.get(row), value.repeat(row % 40 + 1));
            if (row % 3 == 0) {
                older.put(keys.get(row + 15), row % 2 == 0 ? "" : "older");
            }
            if (row % 5 == 0) {
                newer.put(keys.get(row + 15), row % 2 == 0 ? "newer" : "");
            }
        }
        return Table.layers(
                List.of(Stacks.run(older, 2, HASH, 0), Stacks.run(newer, 3, HASH, 0)),
                FileLayer.keyed(Stacks.data(base, HASH, 1, false), true));
    }

    private static List<byte[]> files(List<Layer> layers) {
        return layers.stream()
                .flatMap(layer -> layer.files().files().stream())
                .map(Stacks::bytes)
                .toList();
    }
}
