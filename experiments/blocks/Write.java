/** Write SHAPE MEGABYTES FILE: a CSV file of a {@link Shape}. */
void main(String[] args) throws IOException {
    Shape shape = Shape.valueOf(args[0].toUpperCase(Locale.ROOT));
    StringBuilder line = new StringBuilder();
    shape.write(line, 0);
    int columns = line.toString().replaceAll("\"[^\"]*\"", "").split(",", -1).length;
    try (var out = Files.newBufferedWriter(Path.of(args[2]))) {
        out.write(IntStream.range(0, columns).mapToObj(at -> "col_" + at).collect(Collectors.joining(",", "", "\n")));
        for (long row = 0, left = Long.parseLong(args[1]) * 1_000_000; left > 0; left -= line.length()) {
            line.setLength(0);
            shape.write(line, row++);
            out.append(line);
        }
    }
}
