package almanac.server.pointer;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import java.util.Comparator;

/**
 * How far a log reaches. Each cold start begins a new <em>era</em>: a new Raft group, whose terms and indexes start
 * again. {@code groupId} is random, and tells apart two attempts at the same era.
 */
record Position(long era, long groupId, long term, long index) {
    /** An empty or corrupt disk. */
    static final Position NONE = new Position(0, 0, 0, 0);

    static final Position FORMATTED = firstOf(1, 0);

    static final Comparator<Position> ORDER = Comparator.comparingLong(Position::era)
            .thenComparingLong(Position::term)
            .thenComparingLong(Position::index);

    /** Not term 0, whose votes Ratis ignores as those of an empty log. */
    static Position firstOf(long era, long groupId) {
        return new Position(era, groupId, 1, 1);
    }

    static Position read(Decoder in) {
        return new Position(in.number(), in.number(), in.number(), in.number());
    }

    Encoder write(Encoder out) {
        return out.number(era).number(groupId).number(term).number(index);
    }

    Position at(long newTerm, long newIndex) {
        return new Position(era, groupId, newTerm, newIndex);
    }

    boolean isAfter(Position other) {
        return ORDER.compare(this, other) > 0;
    }
}
