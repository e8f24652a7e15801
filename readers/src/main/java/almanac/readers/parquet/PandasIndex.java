package almanac.readers.parquet;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.parquet.format.FileMetaData;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** pandas writes a frame's index last in Parquet, and first in CSV. A new table's key is its first column, so it goes first here too. */
final class PandasIndex {
    private static final String UNNAMED = "__index_level_";

    private PandasIndex() {}

    /** The positions of the file's columns, with those of a named index before the others. */
    static List<Integer> order(FileMetaData file, List<String> names) {
        List<Integer> index = !file.isSetKey_value_metadata()
                ? List.of()
                : file.getKey_value_metadata().stream()
                        .filter(entry -> entry.getKey().equals("pandas") && entry.isSetValue())
                        .flatMap(entry -> indexIn(entry.getValue()).stream())
                        .filter(name -> !name.startsWith(UNNAMED))
                        .map(names::indexOf)
                        .filter(position -> position >= 0)
                        .toList();
        return IntStream.concat(index.stream().mapToInt(Integer::intValue), IntStream.range(0, names.size()))
                .distinct()
                .boxed()
                .toList();
    }

    private static List<String> indexIn(String json) {
        try {
            return JsonMapper.shared()
                    .readTree(json)
                    .path("index_columns")
                    .valueStream()
                    .filter(JsonNode::isString)
                    .map(JsonNode::asString)
                    .toList();
        } catch (JacksonException _) {
            // It is only a hint, and the rows don't depend on it.
            return List.of();
        }
    }
}
