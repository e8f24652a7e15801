package almanac.engine.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The lists of store nodes under which objects may lie. There is one, except during a change. */
public record StoreLists(List<Use> uses) {
    public static final Family<StoreLists> FAMILY = Family.of("stores", StoreLists.class);

    /** A list, and the committers and builders whose latest process writes under it. */
    public record Use(List<String> nodes, List<String> writers) {}

    public static StoreLists of(Catalog catalog) {
        return Objects.requireNonNullElse(catalog.get(FAMILY, ""), new StoreLists(List.of()));
    }

    public List<String> writersOf(List<String> nodes) {
        return uses.stream()
                .filter(use -> use.nodes().equals(nodes))
                .flatMap(use -> use.writers().stream())
                .toList();
    }

    public List<Use> otherThan(List<String> nodes) {
        return uses.stream().filter(use -> !use.nodes().equals(nodes)).toList();
    }

    /** The writer's former list stays, because its objects do. */
    public StoreLists with(String writer, List<String> nodes) {
        List<Use> next = new ArrayList<>();
        for (Use use : otherThan(nodes)) {
            next.add(new Use(
                    use.nodes(),
                    use.writers().stream().filter(id -> !id.equals(writer)).toList()));
        }
        next.add(new Use(
                nodes,
                Stream.concat(writersOf(nodes).stream(), Stream.of(writer)).toList()));
        return new StoreLists(next);
    }
}
