package almanac.format.block;

import almanac.format.CorruptFileException;
import java.util.zip.CRC32C;

/**
 * The four bytes after a block or a line of an index. They cover its content, its number and a salt, so zeros fail, and so
 * do sound bytes of another place or frame. One thread at a time.
 */
final class Checks {
    private final CRC32C crc = new CRC32C();

    void seal(byte[] bytes, int from, int length, long salt, int number) {
        Words.setInt(bytes, from + length, of(bytes, from, length, salt, number));
    }

    void verify(byte[] bytes, int from, int length, long salt, int number) {
        if (Words.getInt(bytes, from + length) != of(bytes, from, length, salt, number)) {
            throw new CorruptFileException("a block of a table's rows or index fails its check");
        }
    }

    private int of(byte[] bytes, int from, int length, long salt, int number) {
        crc.reset();
        crc.update(bytes, from, length);
        return (int) (crc.getValue() ^ ((salt + number) * 0x9e3779b97f4a7c15L >>> 32));
    }
}
