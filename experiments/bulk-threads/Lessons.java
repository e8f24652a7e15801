import almanac.format.cells.KeyHash;
import almanac.format.codec.*;

/** Lessons THREADS FILE...: the median ms until so many threads have packed a file's first chunk, and a sum of the bytes. Cells must have no quotes. */
void main(String[] arguments) throws Exception {
    for (String file : List.of(arguments).subList(1, arguments.length)) {
        ChunkBuffer rows = new ChunkBuffer();
        String[] lines = new String(new FileInputStream(file).readNBytes(4 << 20), StandardCharsets.ISO_8859_1).split("\n");
        for (String line : List.of(lines).subList(1, lines.length - 1)) {
            Stream.of(line.split(",", -1)).map(cell -> cell.getBytes(StandardCharsets.ISO_8859_1)).forEach(cell -> rows.addField(cell, 0, cell.length));
            rows.endRow();
        }
        Set<Integer> sums = ConcurrentHashMap.newKeySet();
        long[] millis = new long[9];
        for (int round = 0; round < millis.length; round++) {
            var packing = new almanac.format.rows.Packing(new KeyHash(1), new Learner(0));
            long start = System.nanoTime();
            try (var threads = Executors.newCachedThreadPool()) {
                for (int thread = 0; thread < Integer.parseInt(arguments[0]); thread++) {
                    threads.execute(() -> {
                        var packer = packing.packer();
                        packer.add(rows.chunk());
                        sums.add(almanac.format.rows.RowFile.seal(List.of(packer.take())).checksum());
                    });
                }
            }
            millis[round] = (System.nanoTime() - start) / 1_000_000;
        }
        Arrays.sort(millis);
        IO.println(Path.of(file).getFileName() + " " + millis[millis.length / 2] + " ms " + sums);
    }
}
