package almanac.format.snapshot;
import almanac.format.cells.Rename;
import java.util.List;
import java.util.stream.Stream;
import java.util.ArrayList;
import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Schema;
import java.util.Collection;

/**
 * What became of a table's columns, as far as later writes must know.
 *
 * @param renames the last ones, oldest first
 */
public record ColumnHistory(List<Rename> renames) {
public static final ColumnHistory NONE = new ColumnHistory(List.of());

private static final int MOST_RENAMES = 64;

public ColumnHistory renamed(List<Rename> more) {
List<Rename> all = Stream.concat(renames.stream(), more.stream()).toList();
return new ColumnHistory(List.copyOf(all.subList(Math.max(0, all.size() - MOST_RENAMES), all.size())));
}

/** For those of the columns that an earlier schema lacks, the names that it has them under. */
public List<Rename> backTo(Schema earlier, Collection<String> columns) {
List<Rename> back = new ArrayList<>();
for (String column : columns) {
String name = column;
for (Rename rename : renames.reversed()) {
boolean goesOn = Schema.indexOf(earlier.columns(), name) < 0 && Schema.fold(rename.to()).equals(Schema.fold(name));
name = goesOn ? rename.from() : name;
}
if (!name.equals(column) && Schema.indexOf(earlier.columns(), name) >= 0) {
back.add(new Rename(column, name));
}
}
return back;
}

void encode(Encoder out) {
out.list(renames, Rename::encode);
}

static ColumnHistory decode(Decoder in) {
return new ColumnHistory(in.list(Rename::decode));
}
}
