package almanac.server.resp;

import almanac.format.bytes.Words;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** What reading and writing RESP needs beside {@link Words}. */
final class Bytes {
    static final short LINE_BREAK = '\r' | '\n' << 8;

    /** How far past its end a {@link Words#copy} may write. */
    static final int SLACK = 2 * Long.BYTES;

    private static final VarHandle SHORTS =
            MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);

    private Bytes() {}

    static short shortAt(byte[] bytes, int at) {
        return (short) SHORTS.get(bytes, at);
    }

    /** Whether an array's bytes are at a place in another, which is long enough. */
    static boolean areAt(byte[] word, byte[] bytes, int from) {
        int last = word.length - Long.BYTES;
        if (last < 0 || last > Long.BYTES) {
            return Arrays.equals(word, 0, word.length, bytes, from, from + word.length);
        }
        return Words.get(word, 0) == Words.get(bytes, from) && Words.get(word, last) == Words.get(bytes, from + last);
    }
}
