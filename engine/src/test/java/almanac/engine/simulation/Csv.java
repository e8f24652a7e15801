package almanac.engine.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import almanac.engine.core.ErrorCode;
import almanac.engine.port.Body;
import almanac.engine.protocol.Duplicates;
import almanac.engine.protocol.UploadOptions;
import almanac.format.cells.Schema;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * A file to upload. Its rows are by column name in lower case.
 *
 * @param ragged whether its last line is too long
 * @param unended whether that line lacks its line break
 */
record Csv(List<String> header, List<Map<String, String>> rows, boolean ragged, boolean unended) {
    static final String DELETE_COLUMN = "gone";

    Csv(List<String> header, List<Map<String, String>> rows, boolean ragged) {
        this(header, rows, ragged, false);
    }

    String text() {
        StringBuilder text =
                new StringBuilder(String.join(",", StoryKeys.current().columns(header))).append('\n');
        for (Map<String, String> row : rows) {
            text.append(header.stream()
                            .map(column -> requireNonNull(row.get(Schema.fold(column)), column))
                            .collect(Collectors.joining(",")))
                    .append('\n');
        }
        text.append(ragged ? "x,".repeat(StoryKeys.current().columns(header).size()) + "x\n" : "");
        return text.substring(0, text.length() - (unended ? 1 : 0));
    }

    /** The table that the parts hold. Throws their refusal if they have one. */
    static Model read(List<Csv> parts, String key, UploadOptions options) {
        if (parts.stream().anyMatch(Csv::ragged)) {
            throw ErrorCode.INVALID_CSV.because("");
        }
        Set<String> columns = new TreeSet<>();
        parts.getFirst().header().forEach(column -> columns.add(Schema.fold(column)));
        columns.remove(key);
        Map<String, Map<String, String>> rows = new TreeMap<>();
        for (Map<String, String> line :
                parts.stream().flatMap(part -> part.rows().stream()).toList()) {
            rows.merge(line.get(key), Model.project(line, columns), (first, last) -> {
                if (!first.equals(last) && options.duplicates() == Duplicates.REFUSE) {
                    throw ErrorCode.DUPLICATE_KEY.because("");
                }
                return options.duplicates() == Duplicates.LAST ? last : first;
            });
        }
        if (rows.isEmpty() && !options.allowEmpty()) {
            throw ErrorCode.EMPTY_UPLOAD.because("");
        }
        Long expected = options.rule() == null ? null : options.rule().expectRows();
        if (expected != null && expected != rows.size()) {
            throw ErrorCode.ROW_COUNT_MISMATCH.because("");
        }
        return new Model(0, key, columns, rows, rows, parts.stream().noneMatch(Csv::unended), Map.of(), 0, Map.of());
    }

    /** The table's file with the rows of a merge put in or taken out. They keep their cells in the columns that it lacks. */
    static Model merged(Model merge, Model table) {
        Set<String> columns = new TreeSet<>(table.exists() ? table.columns() : merge.columns());
        columns.remove(DELETE_COLUMN);
        Map<String, Map<String, String>> rows = new TreeMap<>(table.file());
        merge.file().forEach((key, row) -> {
            Map<String, String> cells = new TreeMap<>(rows.getOrDefault(key, Map.of()));
            cells.putAll(row);
            rows.compute(key, (_, _) -> isRemoval(row) ? null : Model.project(cells, columns));
        });
        boolean endsLines = table.sizeAsSent().rows() == 0 ? merge.endsLines() : table.endsLines();
        return new Model(0, merge.key(), columns, rows, rows, endsLines, Map.of(), 0, Map.of());
    }

    static boolean isRemoval(Map<String, String> row) {
        return Set.of("true", "1").contains(row.getOrDefault(DELETE_COLUMN, ""));
    }

    /** The text in a few pieces, with a pause before each. If it is {@code cut}, the connection breaks on the way. */
    Body body(Life sender, long pauseMillis, boolean cut) {
        byte[] bytes = text().getBytes(UTF_8);
        Dice dice = sender.world.dice;
        int end = cut ? dice.below(bytes.length + 1) : bytes.length;
        int[] sent = {0};
        Body pieces = () -> sender.timer(dice.between(0, pauseMillis)).thenApply(_ -> {
            if (cut && sent[0] == end) {
                throw ErrorCode.REQUEST_TIMEOUT.because("The connection was cut.");
            }
            int from = sent[0];
            sent[0] = Math.min(end, from + 1 + dice.below(bytes.length));
            return Arrays.copyOfRange(bytes, from, sent[0]);
        });
        return new Body() {
            @Override
            public CompletableFuture<byte[]> next() {
                return pieces.next();
            }

            @Override
            public Optional<CompletableFuture<Body>> unasked() {
                return Optional.of(
                        cut
                                ? new CompletableFuture<>()
                                : sender.timer(dice.between(0, pauseMillis)).thenApply(_ -> Body.of(bytes)));
            }
        };
    }
}
