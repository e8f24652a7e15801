package almanac.server.sort;

import almanac.engine.port.RowSorter;
import almanac.format.KeyHash;

/** A file that has been read to its end. {@code recordBytes} is the size of its rows as base records. */
record SpilledRows(
        SortMemory.Shelf shelf,
        KeyHash hash,
        long rows,
        long recordBytes,
        long bytes,
        String digest,
        boolean endsInsideLine)
        implements RowSorter.Spill {
    @Override
    public void close() {
        shelf.close();
    }
}
