package almanac.server.resp;

import almanac.engine.core.TableName;
import org.jspecify.annotations.Nullable;

/** What an event loop remembers of a table's name that it has lately been asked for. */
final class AskedTable {
    /** As it was sent. */
    final byte[] spelling;

    /** Null if no table can have that name. */
    final @Nullable TableName name;

    Tally tally;

    /** What a key added to the last reply, by which the next is judged before it is made. */
    int bytesPerKey;

    /** Where its keys go while commands are being gathered. */
    Reads.@Nullable Part part;

    /** Those of its last answer, if they are small. */
    @Nullable
    Labels labels;

    AskedTable(byte[] spelling, @Nullable TableName name, Tally tally) {
        this.spelling = spelling;
        this.name = name;
        this.tally = tally;
    }

    /** Whether a {@code tenant/table:key} is one of this table. */
    boolean starts(byte[] bytes, int from, int length) {
        return name != null
                && spelling.length < length
                && bytes[from + spelling.length] == ':'
                && Bytes.areAt(spelling, bytes, from);
    }
}
