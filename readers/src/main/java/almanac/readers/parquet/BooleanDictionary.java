package almanac.readers.parquet;

import java.util.Objects;
import org.apache.parquet.column.Dictionary;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.values.ValuesReader;
import org.apache.parquet.column.values.dictionary.DictionaryValuesReader;

/** The format allows a dictionary of any type, but the library reads none of booleans. */
final class BooleanDictionary extends Dictionary {
    private final byte[] bits;
    private final int count;

    BooleanDictionary(byte[] bits, int count) {
        super(Encoding.PLAIN);
        this.bits = bits;
        this.count = count;
    }

    ValuesReader reader() {
        return new DictionaryValuesReader(this) {
            @Override
            public boolean readBoolean() {
                return decodeToBoolean(readValueDictionaryId());
            }
        };
    }

    @Override
    public int getMaxId() {
        return count - 1;
    }

    @Override
    public boolean decodeToBoolean(int id) {
        return (bits[Objects.checkIndex(id, count) / Byte.SIZE] & (1 << (id % Byte.SIZE))) != 0;
    }
}
