package almanac.format.block;

import almanac.format.Keys;
import almanac.format.Rows;
import java.util.*;

/** The chosen design. */
class Sliced extends Contender {
    final List<Section> sections = new ArrayList<>();
    final List<Source.InMemory> sources = new ArrayList<>();
    final List<Source.InMemory> indexes = new ArrayList<>();
    Shard shard;

    private final Packer packer = new Packer(Bench.HASH, new Learner());
    private final SplittableRandom salts = new SplittableRandom(1);
    private final Set<Codec> codecs = new LinkedHashSet<>();
    private Section.Writer writer = new Section.Writer(Slices.ALL, memory::write);
    private Packer.Packed packed;
    private Finder finder;
    private double firstMillis;

    Sliced(long textBytes) {
        super(textBytes);
    }

    @Override
    void add(Chunk chunk) {
        packing.add(nanos(chunk.rows(), () -> packed = packer.pack(chunk, salts.nextLong())));
        firstMillis = packing.size() == 1 ? packing.getFirst() * chunk.rows() / 1e6 : firstMillis;
        codecs.add(packed.frame().codec());
        writer.add(packed);
        if (memory.used() - storedBytes > 30 << 20) {
            finish();
        }
    }

    @Override
    void finish() {
        sections.add(writer.finish());
        sources.add(new Source.InMemory(memory.take()));
        storedBytes = memory.used();
        writer = new Section.Writer(Slices.ALL, memory::write);
    }

    @Override
    void index() {
        memory.rewind(storedBytes);
        shard = new Shard(Bench.HASH, Slices.ALL, sections, sources);
        Indexer indexer = new Indexer(shard);
        indexes.clear();
        for (int slice = 0; slice < Slices.COUNT; slice++) {
            memory.write(indexer.index(slice, (_, _) -> {
                throw new AssertionError("a key is repeated");
            }));
            indexes.add(new Source.InMemory(memory.take()));
        }
        finder = new Finder(shard, indexes);
    }

    @Override
    Rows find(Keys keys) {
        return finder.find(keys);
    }

    @Override
    String remark() {
        StringBuilder forms = new StringBuilder();
        for (Column column : packed.frame().codec().columns().stream().limit(11).toList()) {
            forms.append(' ').append(column.form().getClass().getSimpleName().charAt(0)).append(column.form().bits());
            forms.append(column.symbols().isEmpty() ? "" : "s");
        }
        double mean = packing.stream().skip(packing.size() / 4).mapToDouble(each -> each).average().orElse(0);
        return "first %.0f ms, mean %.0f, %d codecs:%s".formatted(firstMillis, mean, codecs.size(), forms);
    }
}
