package almanac.server.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.AlmanacException;
import almanac.engine.ErrorCode;
import almanac.format.Keys;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/**
 * Cuts a stream of bytes into commands: arrays of bulk strings, or inline lines. It takes the bytes in any pieces, and
 * allocates only for those that have come, never for a length that was merely announced.
 */
final class RespParser {
    static final int MAX_ARGUMENTS = 1 << 16;
    static final int MAX_ARGUMENT_BYTES = 64 << 10;

    /** Holds the most keys of the greatest length. */
    static final int MAX_COMMAND_BYTES = 21 << 20;

    private static final int SMALL_BYTES = 2 << 10;
    private static final int KEPT_BYTES = 256 << 10;
    private static final int MAX_DIGITS = 18;
    private static final int INCOMPLETE = -1;

    private byte[] input = new byte[SMALL_BYTES];
    private int position;
    private int limit;

    /** Where the line that {@link #length} last read ends. */
    private int afterLength;

    /** How much of an unfinished inline command is known to hold no line break. */
    private int scanned;

    private byte[] arguments = new byte[SMALL_BYTES];
    private int[] ends = new int[16];
    private int count;
    private int missing;

    void feed(ByteBuf bytes) {
        int more = bytes.readableBytes();
        if (more > input.length - limit) {
            int unread = limit - position;
            byte[] target = unread + more > input.length ? new byte[Math.max(unread + more, 2 * unread)] : input;
            System.arraycopy(input, position, target, 0, unread);
            input = target;
            position = 0;
            limit = unread;
        }
        bytes.readBytes(input, limit, more);
        limit += more;
    }

    /**
     * Moves to the next command, if all of it has come. After an exception the stream can't be read further.
     *
     * @param maxBytes the most that the command's arguments may hold
     */
    boolean next(int maxBytes) {
        while (missing == 0) {
            startCommand();
            if (position == limit) {
                return false;
            }
            if (input[position] != '*') {
                if (!inline()) {
                    return false;
                }
                if (count > 0) {
                    return true;
                }
                continue;
            }
            int announced = length(MAX_ARGUMENTS, "arguments in a command");
            if (announced == INCOMPLETE) {
                return false;
            }
            missing = announced;
            position = afterLength;
        }
        for (; missing > 0; missing--) {
            if (!bulk(maxBytes)) {
                return false;
            }
        }
        return true;
    }

    boolean isMidCommand() {
        return missing > 0 || position < limit;
    }

    /** Lets go of its buffers. The stream can't be read further. */
    void discard() {
        input = new byte[0];
        arguments = input;
        position = 0;
        limit = 0;
        count = 0;
    }

    /** The memory that it holds. */
    long heldBytes() {
        return input.length + arguments.length + (long) Integer.BYTES * ends.length;
    }

    int count() {
        return count;
    }

    byte[] bytes(int index) {
        return Arrays.copyOfRange(arguments, start(index), ends[index]);
    }

    String text(int index) {
        return new String(arguments, start(index), ends[index] - start(index), UTF_8);
    }

    /** Whether an argument is a word, given in capitals, in any letter case. */
    boolean is(int index, String word) {
        int start = start(index);
        boolean same = ends[index] - start == word.length();
        for (int at = 0; same && at < word.length(); at++) {
            same = (arguments[start + at] & ~0x20) == word.charAt(at);
        }
        return same;
    }

    /** An argument as a whole number, or -1 if it is none. */
    long number(int index) {
        long value = ends[index] == start(index) ? -1 : 0;
        for (int at = start(index); value >= 0 && at < ends[index]; at++) {
            int digit = arguments[at] - '0';
            value = digit < 0 || digit > 9 || value > Long.MAX_VALUE / 10 ? -1 : 10 * value + digit;
        }
        return Math.max(value, -1);
    }

    /** Whether an argument is exactly these bytes. */
    boolean is(int index, byte[] bytes) {
        return Arrays.equals(arguments, start(index), ends[index], bytes, 0, bytes.length);
    }

    /** The size of the arguments from {@code first} on. */
    int bytesFrom(int first) {
        return start(count) - start(first);
    }

    /** Copies the arguments from {@code first} on end to end, and notes where each ends. */
    void copyFrom(int first, byte[] bytes, int position, int[] keyEnds, int index) {
        int start = start(first);
        System.arraycopy(arguments, start, bytes, position, bytesFrom(first));
        for (int argument = first; argument < count; argument++) {
            keyEnds[index++] = position + ends[argument] - start;
        }
    }

    /** A copy of the arguments from {@code first} on. */
    Keys keysFrom(int first) {
        Keys keys = new Keys(new byte[bytesFrom(first)], new int[count - first]);
        copyFrom(first, keys.bytes(), 0, keys.ends(), 0);
        return keys;
    }

    private int start(int index) {
        return index == 0 ? 0 : ends[index - 1];
    }

    private void startCommand() {
        count = 0;
        if (arguments.length > KEPT_BYTES) {
            arguments = new byte[SMALL_BYTES];
            ends = new int[16];
        }
        if (position == limit) {
            input = input.length > KEPT_BYTES ? new byte[SMALL_BYTES] : input;
            position = 0;
            limit = 0;
        }
    }

    private boolean bulk(int maxBytes) {
        if (position == limit) {
            return false;
        }
        if (input[position] != '$') {
            throw malformed();
        }
        int length = length(MAX_ARGUMENT_BYTES, "bytes in an argument");
        if (length == INCOMPLETE) {
            return false;
        }
        if (length > maxBytes - start(count)) {
            throw tooLarge(maxBytes, "bytes in a command");
        }
        int end = afterLength + length;
        if (end + 2 > limit) {
            return false;
        }
        if (input[end] != '\r' || input[end + 1] != '\n') {
            throw malformed();
        }
        add(afterLength, length);
        position = end + 2;
        return true;
    }

    /** Reads the number after the type's byte, without moving on. */
    private int length(int most, String ofWhat) {
        int value = 0;
        int first = position + 1;
        for (int at = first; at < limit; at++) {
            int digit = input[at] - '0';
            if (digit >= 0 && digit <= 9 && at - first < MAX_DIGITS) {
                value = 10 * value + digit;
                if (value > most) {
                    throw tooLarge(most, ofWhat);
                }
            } else if (at == first || input[at] != '\r' || (at + 1 < limit && input[at + 1] != '\n')) {
                throw malformed();
            } else {
                afterLength = at + 2;
                return afterLength <= limit ? value : INCOMPLETE;
            }
        }
        return INCOMPLETE;
    }

    /** Words between spaces, as typed into a terminal. There is no quoting. */
    private boolean inline() {
        int end = position + scanned;
        while (end < limit && input[end] != '\n') {
            end++;
        }
        if (end - position > MAX_ARGUMENT_BYTES) {
            throw tooLarge(MAX_ARGUMENT_BYTES, "bytes in a line");
        }
        if (end == limit) {
            scanned = end - position;
            return false;
        }
        int word = position;
        for (int at = position; at <= end; at++) {
            if (input[at] == ' ' || input[at] == '\t' || input[at] == '\r' || at == end) {
                if (at > word) {
                    add(word, at - word);
                }
                word = at + 1;
            }
        }
        position = end + 1;
        scanned = 0;
        return true;
    }

    private void add(int from, int length) {
        int start = start(count);
        if (length > arguments.length - start) {
            arguments = Arrays.copyOf(arguments, Math.max(start + length, start + start / 2));
        }
        if (count == ends.length) {
            ends = Arrays.copyOf(ends, 2 * count);
        }
        System.arraycopy(input, from, arguments, start, length);
        ends[count++] = start + length;
    }

    private static AlmanacException malformed() {
        return ErrorCode.INVALID_REQUEST.because("This is not RESP. Send each command as an array of bulk strings.");
    }

    private static AlmanacException tooLarge(int most, String ofWhat) {
        return ErrorCode.TOO_LARGE.because("The limit is " + most + " " + ofWhat + ". Send less at a time.");
    }
}
