package almanac.cli.upload;

import java.nio.file.Path;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;

/** An upload's options as the text that an {@link Unsettled} record holds. Records outlast releases, so the order is fixed. */
final class TypedOptions {
    private static final int PART_SIZE = 6;

    private TypedOptions() {}

    static String of(FileOptions options, List<Path> paths, int partMegabytes, String givenKey) {
        return JsonMapper.shared()
                .writeValueAsString(List.of(
                        options.query(),
                        options.key.columns,
                        options.renames,
                        options.merge,
                        String.valueOf(options.format),
                        paths.stream()
                                .map(path -> Source.formatByName(path.toString()))
                                .distinct()
                                .toList(),
                        partMegabytes,
                        givenKey));
    }

    /** The size of the parts decides only how the bytes travel. */
    static boolean haveSameEffect(String one, String other) {
        return withoutPartSize(one).equals(withoutPartSize(other));
    }

    static int partMegabytes(String typed) {
        return JsonMapper.shared().readTree(typed).required(PART_SIZE).asInt();
    }

    private static JsonNode withoutPartSize(String typed) {
        ArrayNode all = (ArrayNode) JsonMapper.shared().readTree(typed);
        all.remove(PART_SIZE);
        return all;
    }
}
