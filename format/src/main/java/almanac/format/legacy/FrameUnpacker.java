package almanac.format.legacy;

import almanac.format.bytes.LittleEndian;
import almanac.format.bytes.Span;
import almanac.format.keyed.KeyedFile;
import almanac.format.keyed.Records;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Unpacks frames that have passed their check. One thread at a time. */
final class FrameUnpacker implements AutoCloseable {
    /** A call to copy a cell costs about as much as so many words. */
    private static final int MOST_COPIED_WORDS = 3;

    private final ZstdDecompressCtx zstd = new ZstdDecompressCtx();
    private final List<Column> columns = new ArrayList<>();
    private byte[] plain = new byte[0];

    /** For each row, where its next cell goes. */
    private int[] places = new int[0];

    private byte[] source = new byte[0];
    private int position;
    private int rows;

    /** The records are in a buffer that is used again. */
    Records unpack(byte[] frame, int from, int packedBytes, int length) {
        if (plain.length < length + FrameForm.PADDING_BYTES) {
            plain = new byte[length + length / 4 + FrameForm.PADDING_BYTES];
        }
        source = frame;
        position = from;
        rows = number();
        if (rows == 0) {
            decompress(packedBytes - 1, plain, length);
        } else {
            Arrays.fill(plain, 0, length, (byte) 0);
            unpackColumns(number());
        }
        return new Records(plain, 0, length);
    }

    @Override
    public void close() {
        zstd.close();
    }

    private void unpackColumns(int count) {
        places = places.length >= rows ? places : new int[2 * rows];
        Arrays.fill(places, 0, rows, 0);
        while (columns.size() < count) {
            columns.add(new Column());
        }
        for (int column = 0; column < count; column++) {
            columns.get(column).read();
            if (column > 0) {
                addLengths(columns.get(column).lengths);
            }
        }
        startRecords(columns.getFirst().lengths);
        for (int column = 0; column < count; column++) {
            columns.get(column).write();
            if (column + 1 < count) {
                startCells(columns.get(column).lengths, columns.get(column + 1).lengths);
            }
        }
    }

    private void addLengths(byte[] lengths) {
        for (int row = 0; row < rows; row++) {
            places[row] += 1 + lengths[row];
        }
    }

    /** Turns the lengths of the values into the places of the keys. */
    private void startRecords(byte[] keyLengths) {
        for (int row = 0, at = 0; row < rows; row++) {
            int valueLength = places[row];
            plain[at] = keyLengths[row];
            plain[at + 1] = (byte) valueLength;
            places[row] = at + 2;
            at += 2 + keyLengths[row] + valueLength;
        }
    }

    private void startCells(byte[] lengthsBefore, byte[] lengths) {
        for (int row = 0; row < rows; row++) {
            int at = places[row] + lengthsBefore[row];
            plain[at] = lengths[row];
            places[row] = at + 1;
        }
    }

    private int number() {
        long span = KeyedFile.varint(source, position);
        position = Span.start(span);
        return Span.length(span);
    }

    private void decompress(int packedBytes, byte[] target, int length) {
        if (zstd.decompressByteArray(target, 0, length, source, position, packedBytes) != length) {
            throw LegacyRowFile.damage();
        }
        position += packedBytes;
    }

    /** Returns where a stream of a number for each row starts, and moves past it. */
    private int stream(long mask) {
        int start = position;
        position += BitStream.bytes(rows, Long.bitCount(mask));
        return start;
    }

    private final class Column {
        byte[] lengths = new byte[0];
        private FrameForm form = FrameForm.TEXT;
        private byte[] text = new byte[0];
        private int[] starts = new int[0];
        private int words;
        private int firstMask;
        private int firstStream;

        void read() {
            if (lengths.length < rows) {
                lengths = new byte[2 * rows];
                starts = new int[2 * rows];
            }
            form = FrameForm.values()[number()];
            switch (form) {
                case BITS -> readBits();
                case DICTIONARY -> readDictionary(number());
                case TEXT -> readText(rows, lengths, starts);
            }
        }

        void write() {
            if (form == FrameForm.BITS) {
                spreadBits();
            } else if (words > MOST_COPIED_WORDS) {
                copyCells();
            } else {
                IntStream.range(0, words).forEach(word -> copyWords(word * Long.BYTES));
            }
        }

        private void spreadBits() {
            position = firstStream;
            for (int word = 0; word < words; word++) {
                long constant = (long) LittleEndian.LONGS.get(source, firstMask + (2 * word + 1) * Long.BYTES);
                spread(stream(mask(word)), mask(word), constant, word * Long.BYTES);
            }
        }

        private void readBits() {
            int shortest = number();
            int longest = number();
            words = FrameForm.words(longest);
            firstMask = position;
            position += 2 * words * Long.BYTES;
            long mask = BitStream.maskFor(longest - shortest);
            int stream = stream(mask);
            Arrays.fill(lengths, 0, rows, (byte) shortest);
            for (int row = 0, width = Long.bitCount(mask); width > 0 && row < rows; row++) {
                lengths[row] += (byte) (BitStream.read(source, stream, width, row) & mask);
            }
            firstStream = position;
            for (int word = 0; word < words; word++) {
                stream(mask(word));
            }
        }

        private long mask(int word) {
            return (long) LittleEndian.LONGS.get(source, firstMask + 2 * word * Long.BYTES);
        }

        private void readDictionary(int entries) {
            byte[] entryLengths = new byte[entries];
            int[] entryStarts = new int[entries];
            readText(entries, entryLengths, entryStarts);
            long mask = BitStream.maskFor(entries - 1);
            int stream = stream(mask);
            for (int row = 0, width = Long.bitCount(mask); row < rows; row++) {
                int entry = (int) (BitStream.read(source, stream, width, row) & mask);
                lengths[row] = entryLengths[entry];
                starts[row] = entryStarts[entry];
            }
        }

        private void readText(int count, byte[] cellLengths, int[] cellStarts) {
            int length = (int) LittleEndian.INTS.get(source, position);
            int packedBytes = (int) LittleEndian.INTS.get(source, position + Integer.BYTES);
            position += 2 * Integer.BYTES;
            text = text.length >= length + FrameForm.PADDING_BYTES
                    ? text
                    : new byte[2 * length + FrameForm.PADDING_BYTES];
            decompress(packedBytes, text, length);
            System.arraycopy(text, 0, cellLengths, 0, count);
            int longest = 0;
            for (int index = 0, at = count; index < count; at += text[index++]) {
                cellStarts[index] = at;
                longest = Math.max(longest, text[index]);
            }
            words = FrameForm.words(longest);
        }

        private void copyCells() {
            for (int row = 0; row < rows; row++) {
                System.arraycopy(text, starts[row], plain, places[row], lengths[row]);
            }
        }

        private void copyWords(int offset) {
            for (int row = 0; row < rows; row++) {
                place(row, offset, (long) LittleEndian.LONGS.get(text, starts[row] + offset));
            }
        }

        private void spread(int stream, long mask, long constant, int offset) {
            int width = Long.bitCount(mask);
            for (int row = 0; row < rows; row++) {
                place(row, offset, Long.expand(BitStream.read(source, stream, width, row), mask) | constant);
            }
        }

        /** A word may reach into its neighbours' bytes, and leaves them as they are. */
        private void place(int row, int offset, long word) {
            int at = places[row] + offset;
            long bytes = word & FrameForm.firstBytes(lengths[row] - offset);
            LittleEndian.LONGS.set(plain, at, (long) LittleEndian.LONGS.get(plain, at) | bytes);
        }
    }
}
