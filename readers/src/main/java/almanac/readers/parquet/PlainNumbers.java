package almanac.readers.parquet;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.apache.parquet.column.values.ValuesReader;

/** Numbers that lie end to end in a page. The library would take each through two streams. */
final class PlainNumbers extends ValuesReader {
    private final ByteBuffer page;

    PlainNumbers(ByteBuffer page) {
        this.page = page.slice().order(ByteOrder.LITTLE_ENDIAN);
    }

    @Override
    public int readInteger() {
        return page.getInt();
    }

    @Override
    public long readLong() {
        return page.getLong();
    }

    @Override
    public float readFloat() {
        return page.getFloat();
    }

    @Override
    public double readDouble() {
        return page.getDouble();
    }

    @Override
    public void skip() {
        throw new UnsupportedOperationException("every value is read");
    }
}
