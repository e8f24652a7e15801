package almanac.format.keyed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.format.Stacks;
import almanac.format.bytes.CorruptFileException;
import almanac.format.cells.KeyHash;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import almanac.format.cells.Schema;
import almanac.format.view.TableView;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class OutlineTest {
    private static final KeyHash HASH = new KeyHash(1);

    private static final class Disk implements Pages {
        final KeyedFile file;
        Outline outline;
        int reads;

        Disk(byte[] bytes) {
            file = new KeyedFile(MemorySegment.ofArray(bytes), this);
        }

        Disk outlined() {
            outline = new Outline(file, MemorySegment.ofArray(Outline.read(file)));
            reads = 0;
            return this;
        }

        List<List<String>> lookUp(int keys) {
            OpenLayer base = new OpenLayer(Layer.Kind.BASE, new KeyedFile[] {file});
            Rows rows = new TableView(1, new Schema(List.of("id", "a"), 0), HASH, List.of(base), null)
                    .lookup(
                            Keys.of(IntStream.range(0, keys)
                                    .mapToObj(row -> "key-" + row)
                                    .toList()),
                            Integer.MAX_VALUE);
            return IntStream.range(0, keys).mapToObj(rows::cells).toList();
        }

        @Override
        public boolean isOnDisk() {
            return true;
        }

        @Override
        public Outline outline() {
            return outline;
        }

        @Override
        public void request(MemorySegment file, long offset, int length) {}

        @Override
        public void await(MemorySegment file, long offset, int length) {
            reads++;
        }
    }

    @Property(tries = 200)
    void eachKeyTakesOneReadAndGetsTheAnswerThatTheIndexGives(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Map<String, String> rows = new TreeMap<>();
        int widest = 1 + random.nextInt(15);
        for (int row = random.nextInt(1 << random.nextInt(12)); row >= 0; row--) {
            rows.put("key-" + row, "x".repeat(1 + random.nextInt(1 << random.nextInt(widest))));
        }
        byte[] bytes = fileOf(rows);
        Disk disk = new Disk(bytes);
        List<List<String>> right = disk.lookUp(2 * rows.size());

        Arrays.fill(
                bytes, FileLayout.HEADER_BYTES, disk.outlined().file.layout().recordsOffset(), (byte) 0);
        assertThat(disk.lookUp(2 * rows.size())).isEqualTo(right);
        assertThat(disk.reads).isEqualTo(2 * rows.size());
    }

    @Example
    void anyDamageToTheRecordsIsRefused() {
        byte[] sound = narrowFile("a");
        byte[] twin = narrowFile("b");
        byte[] bytes = sound.clone();
        Disk disk = new Disk(bytes).outlined();
        int end = bytes.length - FileLayout.TRAILER_BYTES;
        for (int at = disk.file.layout().recordsOffset(); at < end; at++) {
            for (int damage = 0; damage < Byte.SIZE + 3; damage++) {
                switch (damage - Byte.SIZE) {
                    case 0 -> Arrays.fill(bytes, at, end, (byte) 0);
                    case 1 -> Arrays.fill(bytes, at, end, (byte) -1);
                    case 2 -> System.arraycopy(twin, at, bytes, at, end - at);
                    default -> bytes[at] ^= (byte) (1 << damage);
                }
                assertThatThrownBy(() -> disk.lookUp(200)).isInstanceOf(CorruptFileException.class);
                System.arraycopy(sound, 0, bytes, 0, bytes.length);
            }
        }
    }

    @Example
    void outlineThatWasMadeOfATwinOrOfZerosIsRefused() {
        byte[] twin = narrowFile("b");
        for (byte[] other : List.of(twin, new byte[twin.length])) {
            byte[] bytes = narrowFile("a");
            Disk disk = new Disk(bytes);
            System.arraycopy(other, 0, bytes, 0, bytes.length);
            disk.outlined();
            assertThatThrownBy(() -> disk.lookUp(1)).isInstanceOf(CorruptFileException.class);
        }
    }

    private static byte[] narrowFile(String value) {
        Map<String, String> rows = new TreeMap<>();
        IntStream.range(0, 200).forEach(row -> rows.put("key-" + row, value.repeat(1 + row % 5)));
        return fileOf(rows);
    }

    private static byte[] fileOf(Map<String, String> rows) {
        return Stacks.bytes(Stacks.data(rows, HASH, 0, false).files().getFirst());
    }
}
