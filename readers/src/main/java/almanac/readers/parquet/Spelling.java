package almanac.readers.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.core.Limits;
import almanac.format.bytes.Buffer;
import almanac.format.bytes.Words;
import almanac.readers.csv.RowText;
import java.nio.ByteBuffer;

/** The text of values that a page doesn't hold as text, end to end. */
final class Spelling {
    final Buffer text = new Buffer(0);

    void append(ByteBuffer bytes) {
        int length = bytes.remaining();
        if (length > Limits.ROW_BYTES) {
            throw RowText.tooLong();
        }
        bytes.get(bytes.position(), text.reach(text.size + length), text.size, length);
        text.size += length;
    }

    void append(String value) {
        append(ByteBuffer.wrap(value.getBytes(UTF_8)));
    }

    /** Appends a word's first bytes. */
    void appendAscii(long word, int length) {
        Words.set(text.reach(text.size), text.size, word);
        text.size += length;
    }
}
