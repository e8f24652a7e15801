package almanac.readers.gzip;

import almanac.format.bytes.Words;
import org.jspecify.annotations.Nullable;

/** A decoder at some place in gzip data. It can stop between any two codes, and go on in other arrays. One thread at a time. */
final class Inflation {
    /** Whether a block is its member's last, and its type. */
    static final int TYPE_BITS = 3;

    private static final int MOST_COPY_BITS = 48;
    private static final int OWN_CODES = 2;

    private enum State {
        FRAMING,
        BETWEEN_BLOCKS,
        STORED,
        CODED,
        DAMAGED
    }

    private final BlockCodes ownCodes = new BlockCodes();
    private final MemberFraming framing = new MemberFraming();
    private State state = State.FRAMING;
    private BlockCodes codes = ownCodes;
    private boolean isLastBlock;
    private int storedBytes;

    private Piece input = Piece.NONE;
    private int bit;

    /** The offset in the stretch below which no copy may start, or below which none has while {@link #lacksStart}. */
    private int floor = Stretch.START;

    /** Whether it began inside the member that it is in. */
    private boolean lacksStart;

    private int windowNeeded;

    /** One at the first block that seems to start between two offsets of a piece, if any does. */
    static @Nullable Inflation search(Piece piece, int from, int to) {
        Inflation found = new Inflation();
        found.input = piece;
        found.bit = found.ownCodes.search(piece.bytes(), Byte.SIZE * from, Byte.SIZE * to, piece.endBit());
        found.state = State.BETWEEN_BLOCKS;
        found.lacksStart = true;
        return found.bit < 0 ? null : found;
    }

    /** In bits from the start of the data. */
    long position() {
        return Byte.SIZE * input.start() + bit;
    }

    /** The piece holds its position. */
    void readFrom(Piece piece) {
        bit = (int) (position() - Byte.SIZE * piece.start());
        input = piece;
    }

    boolean isBetweenBlocks() {
        return state == State.BETWEEN_BLOCKS;
    }

    boolean isBetweenMembers() {
        return state == State.FRAMING && framing.isBetweenMembers();
    }

    boolean isDamaged() {
        return state == State.DAMAGED;
    }

    /** How far it has copied from before the block at which it was found. */
    int windowNeeded() {
        return windowNeeded;
    }

    /** Before the next stretch: the member has had so many bytes. */
    void follow(long memberBytes) {
        lacksStart = false;
        floor = Stretch.START - Character.BYTES * (int) Math.min(memberBytes, Stretch.WINDOW);
    }

    /** Goes on until the stretch is full, the input ends or is damaged, or a search could find the next block from that position on. */
    void fill(Stretch out, long position) {
        boolean goesOn = true;
        while (goesOn && !out.isFull()) {
            goesOn = switch (state) {
                case FRAMING -> frame(out);
                case BETWEEN_BLOCKS -> startBlock(position);
                case STORED -> copyStored(out);
                case CODED -> decodeUsual(out) && decodeOne(out);
                case DAMAGED -> false;
            };
        }
    }

    private boolean frame(Stretch out) {
        if (bit + Byte.SIZE > input.endBit()) {
            return false;
        }
        MemberFraming.Event event = framing.add(input.bytes()[bit / Byte.SIZE] & 0xff);
        bit += Byte.SIZE;
        switch (event) {
            case FLAW -> state = State.DAMAGED;
            case TRAILER -> out.memberEnds.add(new Stretch.MemberEnd(out.bytes(), framing.trailer()));
            case DATA -> {
                state = State.BETWEEN_BLOCKS;
                lacksStart = false;
                floor = out.end;
            }
            case NONE -> {}
        }
        return true;
    }

    private boolean startBlock(long stop) {
        int first = (int) Words.bitsFrom(input.bytes(), 0, bit);
        int type = first >> 1 & 3;
        int next = bit + TYPE_BITS;
        if (next > input.endBit() || (type == OWN_CODES && position() >= stop)) {
            return false;
        }
        next = switch (type) {
            case 0 -> readStoredLength(Math.ceilDiv(next, Byte.SIZE));
            case 1 -> next;
            case OWN_CODES -> ownCodes.read(input.bytes(), next, input.endBit());
            default -> BlockCodes.FLAWED;
        };
        if (next < 0) {
            state = next == BlockCodes.FLAWED ? State.DAMAGED : state;
            return false;
        }
        bit = next;
        isLastBlock = (first & 1) != 0;
        codes = type == OWN_CODES ? ownCodes : BlockCodes.FIXED;
        state = type == 0 ? State.STORED : State.CODED;
        return true;
    }

    private int readStoredLength(int at) {
        int next = Byte.SIZE * (at + Integer.BYTES);
        if (next > input.endBit()) {
            return BlockCodes.CUT;
        }
        storedBytes = Words.getChar(input.bytes(), at);
        return storedBytes + Words.getChar(input.bytes(), at + Character.BYTES) == 0xffff ? next : BlockCodes.FLAWED;
    }

    private boolean copyStored(Stretch out) {
        int count = Math.min(
                storedBytes, Math.min((input.endBit() - bit) / Byte.SIZE, (out.limit - out.end) / Character.BYTES));
        byte[] bytes = input.bytes();
        for (int at = 0, from = bit / Byte.SIZE, to = out.end; at < count; at++) {
            Words.setShort(out.symbols, to + Character.BYTES * at, (short) (Stretch.WINDOW | bytes[from + at] & 0xff));
        }
        out.end += Character.BYTES * count;
        bit += Byte.SIZE * count;
        storedBytes -= count;
        return storedBytes == 0 && endBlock();
    }

    private boolean endBlock() {
        state = State.BETWEEN_BLOCKS;
        if (isLastBlock) {
            bit = Byte.SIZE * Math.ceilDiv(bit, Byte.SIZE);
            framing.endData();
            state = State.FRAMING;
        }
        return true;
    }

    private boolean decodeOne(Stretch out) {
        long bits = Words.bitsFrom(input.bytes(), 0, bit);
        int entry = codes.lengths.find(bits);
        boolean isCopy = entry >= BlockCodes.LEAST_LENGTH_ENTRY;
        int far = isCopy ? codes.distances.find(bits >>> entry) : 0;
        boolean isUnknown = entry == 0 || (isCopy && far == 0);
        int next = bit + (isUnknown ? MOST_COPY_BITS : PrefixCode.bitsOf(entry) + PrefixCode.bitsOf(far));
        if (next > input.endBit()) {
            return false;
        }
        int from = out.end - Character.BYTES * PrefixCode.valueOf(far, bits >>> entry);
        if (isUnknown || (from < floor && !lacksStart)) {
            state = State.DAMAGED;
            return false;
        }
        bit = next;
        if (from < floor) {
            floor = from;
            windowNeeded = (Stretch.START - from) / Character.BYTES;
        }
        if (isCopy) {
            int end = out.end + Character.BYTES * PrefixCode.valueOf(entry, bits);
            copy(out.symbols, from, out.end, end);
            out.end = end;
        } else if (entry < 0) {
            Words.setShort(out.symbols, out.end, (short) (entry >> 16));
            out.end += Character.BYTES;
        }
        return isCopy || entry < 0 || endBlock();
    }

    /** Stops near the end of either array, and before a code that is long, ends the block or copies from below the floor. False if the stretch is full. */
    private boolean decodeUsual(Stretch out) {
        byte[] bytes = input.bytes();
        byte[] symbols = out.symbols;
        int[] table = codes.table;
        int lastBit = input.endBit() - Long.SIZE;
        int limit = out.limit;
        int lowest = floor;
        int at = bit;
        int to = out.end;
        while (at <= lastBit && to < limit) {
            long bits = Words.bitsFrom(bytes, 0, at);
            int entry = table[(int) bits & ~(-1 << BlockCodes.LENGTH_BITS)];
            if (entry < 0) {
                Words.setShort(symbols, to, (short) (entry >> 16));
                to += Character.BYTES;
                at += PrefixCode.bitsOf(entry);
                bits >>>= entry;
                entry = table[(int) bits & ~(-1 << BlockCodes.LENGTH_BITS)];
                if (entry < 0) {
                    Words.setShort(symbols, to, (short) (entry >> 16));
                    to += Character.BYTES;
                    at += PrefixCode.bitsOf(entry);
                    continue;
                }
            }
            long farBits = bits >>> entry;
            int far = table[BlockCodes.DISTANCES_AT + ((int) farBits & ~(-1 << BlockCodes.DISTANCE_BITS))];
            int from = to - Character.BYTES * PrefixCode.valueOf(far, farBits);
            if (entry < BlockCodes.LEAST_LENGTH_ENTRY || far == 0 || from < lowest) {
                break;
            }
            at += PrefixCode.bitsOf(entry + far);
            int end = to + Character.BYTES * PrefixCode.valueOf(entry, bits);
            copy(symbols, from, to, end);
            to = end;
        }
        bit = at;
        out.end = to;
        return to < limit;
    }

    /** It may write over two words more. */
    private static void copy(byte[] symbols, int from, int to, int end) {
        do {
            Words.set(symbols, to, Words.get(symbols, from));
            Words.set(symbols, to + Long.BYTES, Words.get(symbols, from + Long.BYTES));
            if (to - from < Long.BYTES) {
                // Only so much was right, and the pattern is now twice as long.
                to += to - from;
            } else {
                from += 2 * Long.BYTES;
                to += 2 * Long.BYTES;
            }
        } while (to < end);
    }
}
