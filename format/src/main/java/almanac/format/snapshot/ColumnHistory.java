package almanac.format.snapshot;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Rename;
import almanac.format.cells.Schema;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What became of a table's columns, as far as later writes must know.
 *
 * @param renames the last ones, oldest first
 * @param added the columns that were added without a file, oldest first
 */
public record ColumnHistory(List<Renamed> renames, List<Added> added) {
    public static final ColumnHistory NONE = new ColumnHistory(List.of(), List.of());

    private static final int MOST_RENAMES = 64;

    public record Renamed(Rename rename, long version) {}

    public record Added(String column, long version) {}

    public ColumnHistory renamed(List<Rename> more, long version) {
        List<Renamed> all = Stream.concat(renames.stream(), more.stream().map(each -> new Renamed(each, version)))
                .toList();
        return new ColumnHistory(List.copyOf(all.subList(Math.max(0, all.size() - MOST_RENAMES), all.size())), added);
    }

    /** After the commit that gave the table these columns, of which the last so many are new. */
    public ColumnHistory widened(Schema schema, int count, long version) {
        List<String> names = schema.columns();
        List<String> old = names.subList(0, names.size() - count);
        Stream<Added> staying = added.stream().filter(each -> Schema.indexOf(old, each.column()) >= 0);
        return new ColumnHistory(
                renames,
                Stream.concat(staying, names.stream().skip(old.size()).map(name -> new Added(name, version)))
                        .toList());
    }

    /** The last version that added any, or 0. */
    public long widenedAt() {
        return added.isEmpty() ? 0 : added.getLast().version();
    }

    /** Those of the present columns that were added after a version. */
    public List<String> addedAfter(long version, Schema present) {
        return added.stream()
                .filter(each -> each.version() > version && Schema.indexOf(present.columns(), each.column()) >= 0)
                .map(Added::column)
                .toList();
    }

    /** What takes back all renames after a version, in one step. */
    public List<Rename> backTo(long version) {
        Map<Long, List<Rename>> commits = renames.stream()
                .filter(each -> each.version() > version)
                .collect(groupingBy(Renamed::version, TreeMap::new, mapping(Renamed::rename, toList())));
        Map<String, Rename> back = new TreeMap<>();
        Set<String> givenUp = new HashSet<>();
        for (List<Rename> together : commits.values()) {
            Map<String, Rename> moved = new TreeMap<>();
            for (Rename rename : together) {
                Rename before = back.remove(Schema.fold(rename.from()));
                // A name that is given up again, and that no rename gave, is that of a column which came since.
                if (givenUp.add(Schema.fold(rename.from())) || before != null) {
                    String first = before == null ? rename.from() : before.to();
                    moved.put(Schema.fold(rename.to()), new Rename(rename.to(), first));
                }
            }
            back.putAll(moved);
        }
        return back.values().stream()
                .filter(each -> !each.from().equals(each.to()))
                .toList();
    }

    void encode(Encoder out) {
        out.list(renames, (each, to) -> {
                    each.rename().encode(to);
                    to.number(each.version());
                })
                .list(added, (each, to) -> to.text(each.column()).number(each.version()));
    }

    static ColumnHistory decode(Decoder in) {
        return new ColumnHistory(
                in.list(from -> new Renamed(Rename.decode(from), from.number())),
                in.list(from -> new Added(from.text(), from.number())));
    }
}
