package almanac.readers.zstd;

import static almanac.readers.zstd.Frame.number;
import static almanac.readers.zstd.Frame.require;

import almanac.format.bytes.Words;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A block whose headers have been read (RFC 8878, 3.1.1.3). With what it takes over from those before it, any thread can decode it. */
@SuppressWarnings("ByteBufferBackingArray") // Its content wraps a whole array.
final class Block {
    static final int HEADER_BYTES = 3;
    static final int MOST_BYTES = 128 << 10;

    // The types of a block, and of its literals. Those may also be coded with the last tree.
    private static final int RUN = 1;
    private static final int CODED = 2;

    /** Some bytes, which under that header make a block of {@code count} literals. A coded one then lacks its last byte, a 0. */
    record Literals(int header, byte[] bytes, int from, int length, int count) {
        void writeTo(ByteBuffer frame) {
            frame.putShort((short) header).put((byte) (header >> Short.SIZE)).put(bytes, from, length);
            if (typeOf(header) == CODED) {
                frame.put((byte) 0);
            }
        }
    }

    /** Has its content, and a word of slack after the end of that. */
    final byte[] bytes;

    final int end;

    final Literals literals;

    /** The last literals of its frame that brought a Huffman tree, before it. */
    final @Nullable Literals earlierTree;

    /** By {@link CodeTable.Kind}: the last that its frame had. */
    final @Nullable CodeTable[] tables;

    final int sequences;

    /** Where the sequences' bits start. */
    final int bitsFrom;

    private final @Nullable Literals lastTree;

    /** @param before the one before it in its frame */
    Block(int header, ByteBuffer rest, @Nullable Block before) {
        bytes = rest.array();
        end = rest.limit();
        earlierTree = before == null ? null : before.lastTree;
        tables = before == null ? new CodeTable[CodeTable.Kind.values().length] : before.tables.clone();
        boolean isCoded = typeOf(header) == CODED;
        literals = isCoded
                ? readLiterals(rest)
                : new Literals(header & ~1, bytes, rest.position(), rest.remaining(), header >> 3);
        lastTree = isCoded && (bytes[literals.from()] & 3) == CODED ? literals : earlierTree;
        sequences = isCoded ? readCount(rest) : 0;
        if (sequences > 0) {
            int modes = rest.get();
            require((modes & 3) == 0);
            for (int kind = 0; kind < tables.length; kind++) {
                tables[kind] =
                        CodeTable.read(CodeTable.Kind.values()[kind], modes >> (6 - 2 * kind) & 3, rest, tables[kind]);
            }
        }
        require(!isCoded || rest.hasRemaining() == (sequences > 0));
        bitsFrom = rest.position();
    }

    static boolean isLast(int header) {
        return (header & 1) != 0;
    }

    static int contentBytes(int header) {
        require(typeOf(header) <= CODED && header >> 3 <= MOST_BYTES);
        return typeOf(header) == RUN ? 1 : header >> 3;
    }

    private static int typeOf(int header) {
        return header >> 1 & 3;
    }

    private static Literals readLiterals(ByteBuffer from) {
        int start = from.position();
        long header = Words.get(from.array(), start);
        int type = (int) header & 3;
        int format = (int) header >> 2 & 3;
        int count;
        int length;
        if (type < CODED) {
            int headerBytes = format % 2 == 0 ? 1 : 2 + format / 2;
            count = (int) (header & Words.firstBytes(headerBytes)) >> (headerBytes == 1 ? 3 : 4);
            length = headerBytes + (type == RUN ? 1 : count);
        } else {
            int bits = 6 + 4 * Math.max(1, format);
            count = (int) (header >> 4) & ~(-1 << bits);
            length = (4 + 2 * bits) / Byte.SIZE + ((int) (header >> (4 + bits)) & ~(-1 << bits));
        }
        require(count <= MOST_BYTES && length < from.remaining());
        from.position(start + length);
        return new Literals((length + 1) << 3 | CODED << 1, from.array(), start, length, count);
    }

    private static int readCount(ByteBuffer from) {
        long first = number(from, 1);
        long count =
                first < 128 ? first : first < 255 ? (first - 128) * 256 + number(from, 1) : 0x7F00 + number(from, 2);
        require(count * CodeTable.SHORTEST_MATCH <= MOST_BYTES);
        return (int) count;
    }
}
