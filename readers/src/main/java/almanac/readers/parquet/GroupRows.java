package almanac.readers.parquet;

import almanac.engine.core.Problem;
import almanac.format.codec.ChunkBuffer;
import almanac.readers.csv.CsvFault;
import almanac.readers.csv.Places;
import almanac.readers.csv.RowSource;
import almanac.readers.csv.RowText;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of one row group, a chunk at a time. One thread at a time. */
public final class GroupRows implements RowSource {
    /** A guess at what a value takes as text, beyond its share of the pages. */
    private static final int VALUE_BYTES = 8;

    private final List<String> names;
    private final ColumnPages[] columns;
    private final RowText row;
    private final @Nullable PlainRows plainRows;
    private final long pageBytes;
    private final long likelyBytes;
    private long left;
    private int rowsInChunk;
    private int chunkBytes;
    private int mostChunkBytes;

    /** Reads no more than the pages' headers. */
    public GroupRows(Spool file, Footer footer, int number, Places places) {
        Footer.Group group = footer.groups().get(number);
        names = places.names();
        columns = new ColumnPages[names.size()];
        row = new RowText(places);
        left = group.rows();
        long held = 0;
        long packed = 0;
        long plain = 0;
        for (int column = 0; column < columns.length; column++) {
            Footer.Chunk chunk = group.chunks().get(column);
            ColumnPages.Sizes sizes = ColumnPages.measure(file, chunk, left);
            held += sizes.heldBytes();
            packed = Math.max(packed, sizes.packedBytes());
            plain += sizes.plainBytes();
            columns[column] = new ColumnPages(file, footer.columns().get(column), chunk, left);
        }
        plainRows = places.kind() == null ? new PlainRows(places, columns) : null;
        pageBytes = held + packed;
        likelyBytes = plain + VALUE_BYTES * left * columns.length;
    }

    /** The most memory that its pages take at once. */
    public long pageBytes() {
        return pageBytes;
    }

    /** A guess at the size of its records. */
    public long likelyBytes() {
        return likelyBytes;
    }

    /** The chunk ends with the row that takes its records to so many bytes. */
    public void startChunk(int mostBytes) {
        mostChunkBytes = mostBytes;
        chunkBytes = 0;
        rowsInChunk = 0;
    }

    public int chunkBytes() {
        return chunkBytes;
    }

    public boolean hasEnded() {
        return left == 0;
    }

    @Override
    public boolean next() {
        if (left == 0 || chunkBytes >= mostChunkBytes) {
            return false;
        }
        row.clear();
        int column = 0;
        try {
            for (; column < columns.length; column++) {
                ColumnPages values = columns[column];
                values.fill();
                row.append(values.batch.bytes, values.batch.starts[values.next], values.batch.lengths[values.next++]);
                row.endValue(column);
            }
            row.finish();
        } catch (CsvFault fault) {
            throw fault.after(rowsInChunk);
        } catch (Spool.DiskException disk) {
            throw disk;
        } catch (IOException | RuntimeException | AssertionError _) {
            // The decoders meet bad bytes with exceptions of every kind.
            throw new CsvFault(
                    rowsInChunk,
                    "the file is damaged in column " + Problem.quote(names.get(Math.min(column, columns.length - 1)))
                            + ". Write it again.");
        }
        left--;
        rowsInChunk++;
        return true;
    }

    @Override
    public int lines() {
        return rowsInChunk;
    }

    @Override
    public int linesBeforeRow() {
        return rowsInChunk - 1;
    }

    @Override
    public void addTo(ChunkBuffer rows) {
        chunkBytes += row.addTo(rows);
    }

    @Override
    public void addPlain(ChunkBuffer rows) {
        if (plainRows != null) {
            int before = rows.rows();
            chunkBytes += plainRows.add(rows, mostChunkBytes - chunkBytes);
            rowsInChunk += rows.rows() - before;
            left -= rows.rows() - before;
        }
    }
}
