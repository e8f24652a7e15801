package almanac.format.snapshot;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Rename;
import almanac.format.cells.Schema;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * What became of a table's columns, as far as later writes must know.
 *
 * @param renames the last ones, oldest first
 * @param added the columns that were added without a file, oldest first
 */
public record ColumnHistory(List<Rename> renames, List<Added> added) {
    public static final ColumnHistory NONE = new ColumnHistory(List.of(), List.of());

    private static final int MOST_RENAMES = 64;

    public record Added(String column, long version) {}

    public ColumnHistory renamed(List<Rename> more) {
        List<Rename> all = Stream.concat(renames.stream(), more.stream()).toList();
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

    /** For those of the columns that an earlier schema lacks, the names that it has them under. */
    public List<Rename> backTo(Schema earlier, Collection<String> columns) {
        List<Rename> back = new ArrayList<>();
        for (String column : columns) {
            String name = column;
            for (Rename rename : renames.reversed()) {
                boolean goesOn = Schema.indexOf(earlier.columns(), name) < 0
                        && Schema.fold(rename.to()).equals(Schema.fold(name));
                name = goesOn ? rename.from() : name;
            }
            if (!name.equals(column) && Schema.indexOf(earlier.columns(), name) >= 0) {
                back.add(new Rename(column, name));
            }
        }
        return back;
    }

    void encode(Encoder out) {
        out.list(renames, Rename::encode)
                .list(added, (each, to) -> to.text(each.column()).number(each.version()));
    }

    static ColumnHistory decode(Decoder in) {
        return new ColumnHistory(in.list(Rename::decode), in.list(from -> new Added(from.text(), from.number())));
    }
}
