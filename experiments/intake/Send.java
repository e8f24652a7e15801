import almanac.client.*;

/** Send URL TOKEN: replaces a table through the Java client for each line "TABLE FILE" of its input. ways.py runs it. */
void main(String[] args) throws IOException {
    try (Almanac almanac = Almanac.connect(args[0], args[1])) {
        for (String line; (line = IO.readln()) != null; ) {
            Csv file = Csv.of(Path.of(line.split(" ")[1]));
            IO.println(almanac.table(line.split(" ")[0]).replace(switch (line.replaceAll(".*\\.", "")) {
                case "gz" -> file.gzipped();
                case "zst" -> file.zstdCompressed();
                case "parquet" -> file.parquet();
                case "jsonl" -> file.jsonLines();
                default -> file;
            }).rows());
        }
    }
}
