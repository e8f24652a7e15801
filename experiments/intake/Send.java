import almanac.client.*;

/** Send URL TOKEN: replaces a table through the Java client for each line "TABLE FILE" of its input. ways.py runs it. */
void main(String[] args) throws IOException {
    try (Almanac almanac = Almanac.connect(args[0], args[1])) {
        for (String line; (line = IO.readln()) != null; ) {
            Csv file = Csv.of(Path.of(line.split(" ")[1]));
            file = line.contains(".parquet") ? file.parquet() : line.contains(".jsonl") ? file.jsonLines() : file;
            file = line.endsWith(".gz") ? file.gzipped() : line.endsWith(".zst") ? file.zstdCompressed() : file;
            IO.println(almanac.table(line.split(" ")[0]).replace(file).rows());
        }
    }
}
