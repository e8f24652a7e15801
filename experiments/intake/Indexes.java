import almanac.format.bytes.Address;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.FileRef;
import almanac.format.rows.*;
import java.lang.management.ManagementFactory;

/**
 * Indexes ROWS CLASSES...: makes an index with each build of the format in turn, and prints its median CPU time a row and the
 * checksum of its bytes. Compile it first, and put the product's jars on the class path.
 */
void main(String[] arguments) throws Exception {
    KeyHash hash = new KeyHash(42);
    Packing packing = new Packing(hash);
    List<Object[]> files = IntStream.range(0, Integer.parseInt(arguments[0]) / 1_200_000).parallel().mapToObj(file -> {
        RowPacker packer = packing.packer();
        for (long row = file * 1_200_000L; row < (file + 1) * 1_200_000L; row++) {
            long key = 100_000_000_000L + row * 2_654_435_761L % 900_000_000_000L;
            packer.add(Long.toString(key).getBytes(), ("\11" + (100_000_000 + key % 899_999_999)).getBytes());
            if (row % 150_000 == 149_999) packer.endFrame();
        }
        FileRef ref = RowFile.seal(List.of(packer.take()));
        Object[] fields = Stream.of(FileRef.class.getRecordComponents()).map(field -> call(() -> field.getAccessor().invoke(ref))).toArray();
        fields[0] = Arena.global().allocate(ref.length(), 4096).copyFrom(MemorySegment.ofArray(ref.inlineBytes()));
        return fields;
    }).toList();
    List<IntFunction<double[]>> builds = new ArrayList<>();
    for (String classes : List.of(arguments).subList(1, arguments.length)) {
        var loader = new URLClassLoader(Stream.of((classes + ":" + System.getProperty("java.class.path")).split(":"))
                .map(entry -> call(() -> Path.of(entry).toUri().toURL())).toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
        var make = loader.loadClass("Indexes").getDeclaredMethod("maker", List.class);
        make.setAccessible(true);
        builds.add((IntFunction<double[]>) make.invoke(null, files));
    }
    var rounds = IntStream.range(0, Integer.getInteger("rounds", 100)).mapToObj(round -> builds.stream().map(build -> build.apply(round)).toList()).toList();
    for (int build : IntStream.range(0, builds.size()).toArray()) {
        IO.println("%.1f ns, %.2f of the first's, checksum %.0f".formatted(
                rounds.stream().mapToDouble(round -> round.get(build)[0]).sorted().toArray()[rounds.size() / 2],
                rounds.stream().mapToDouble(round -> round.get(build)[0] / round.getFirst()[0]).sorted().toArray()[rounds.size() / 2],
                rounds.stream().mapToDouble(round -> round.get(build)[1]).sum()));
    }
}

static IntFunction<double[]> maker(List<Object[]> files) {
    RowSet set = new RowSet(files.stream().map(Object[]::clone).map(fields -> {
        fields[0] = new Address.Inline(new byte[0]);
        Class<?>[] types = Stream.of(FileRef.class.getRecordComponents()).map(field -> field.getType()).toArray(Class[]::new);
        return call(() -> FileRef.class.getConstructor(types).newInstance(fields));
    }).toList());
    OpenRows rows = new OpenRows(set, new KeyHash(42), files.stream().<Source>map(file -> new Source.InMemory((MemorySegment) file[0])).toList());
    IndexLayout layout = new IndexLayout(rows);
    return round -> {
        CRC32 crc = new CRC32();
        long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        IndexWriter.write(rows, layout, round % layout.files(), (bytes, length) -> crc.update(bytes, 0, length));
        return new double[] {(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start) * 1.0 * layout.files() / set.rows(), crc.getValue()};
    };
}

static <T> T call(Callable<T> work) {
    try {
        return work.call();
    } catch (Exception e) {
        throw new IllegalStateException(e);
    }
}
