package almanac.server.resp;

import java.util.ArrayDeque;
import java.util.Deque;

/** When a connection's bytes came, so that a command's wait for a version counts from then, and not from its turn. */
final class Arrivals {
    /** Bytes that came this close together count as of the later time, which bounds the marks. */
    private static final long STEP_NANOS = 50_000_000;

    private static final class Mark {
        final long firstNanos;
        long lastNanos;
        long endByte;

        Mark(long firstNanos) {
            this.firstNanos = firstNanos;
        }
    }

    private final Deque<Mark> marks = new ArrayDeque<>(1);
    private final long longestWaitNanos;
    private long bytes;

    Arrivals(long longestWaitNanos) {
        this.longestWaitNanos = longestWaitNanos;
    }

    void add(int more, long nowNanos) {
        if (marks.isEmpty() || nowNanos - marks.getLast().firstNanos > STEP_NANOS) {
            joinThoseWhoseWaitIsOver(nowNanos);
            marks.add(new Mark(nowNanos));
        }
        bytes += more;
        marks.getLast().lastNanos = nowNanos;
        marks.getLast().endByte = bytes;
    }

    /** When the last byte came of a command that has so many behind it. Some must have come. */
    long nanosOf(int bytesBehind) {
        for (Mark mark : marks) {
            if (mark.endByte >= bytes - bytesBehind) {
                return mark.lastNanos;
            }
        }
        throw new IllegalStateException("nothing has come");
    }

    private void joinThoseWhoseWaitIsOver(long nowNanos) {
        Mark over = null;
        while (!marks.isEmpty() && nowNanos - marks.getFirst().lastNanos > longestWaitNanos) {
            over = marks.removeFirst();
        }
        if (over != null) {
            marks.addFirst(over);
        }
    }
}
