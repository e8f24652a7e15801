package almanac.format.snapshot;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * What a table has added to the history, in a few spans of revisions, oldest first. A span expires whole.
 *
 * @param spans of its edits
 * @param leftovers of what its uploads have left behind. Always empty before level 7
 * @param lingering of its replaced files that stay until the history has passed them. Likewise
 */
public record HistoryBytes(List<Span> spans, List<Span> leftovers, List<Span> lingering) {
    public static final HistoryBytes NONE = new HistoryBytes(List.of(), List.of(), List.of());

    public record Span(long firstRevision, long lastRevision, long bytes) {}

    /**
     * @param expiredBefore the history's horizon
     * @param closedBefore a span that began before this revision takes no more
     */
    public HistoryBytes plus(long revision, long bytes, long expiredBefore, long closedBefore) {
        return new HistoryBytes(
                plus(spans, revision, bytes, expiredBefore, closedBefore),
                keptLeftovers(expiredBefore) > 0 ? leftovers : List.of(),
                keptLingering(expiredBefore) > 0 ? lingering : List.of());
    }

    /** As {@link #plus}. */
    public HistoryBytes plusLeftovers(long revision, long bytes, long expiredBefore, long closedBefore) {
        return new HistoryBytes(spans, plus(leftovers, revision, bytes, expiredBefore, closedBefore), lingering);
    }

    /** As {@link #plus}. */
    public HistoryBytes plusLingering(long revision, long bytes, long expiredBefore, long closedBefore) {
        return new HistoryBytes(spans, leftovers, plus(lingering, revision, bytes, expiredBefore, closedBefore));
    }

    private static List<Span> plus(List<Span> spans, long revision, long bytes, long expiredBefore, long closedBefore) {
        List<Span> next = new ArrayList<>(spans);
        next.removeIf(span -> span.lastRevision() < expiredBefore);
        Span open = next.isEmpty() || next.getLast().firstRevision() < closedBefore
                ? new Span(revision, revision, 0)
                : next.removeLast();
        next.add(new Span(open.firstRevision(), Math.max(revision, open.lastRevision()), open.bytes() + bytes));
        return next;
    }

    /** Of the edits. */
    public long kept(long expiredBefore) {
        return kept(spans, expiredBefore);
    }

    public long keptLeftovers(long expiredBefore) {
        return kept(leftovers, expiredBefore);
    }

    public long keptLingering(long expiredBefore) {
        return kept(lingering, expiredBefore);
    }

    private static long kept(List<Span> spans, long expiredBefore) {
        return spans.stream()
                .filter(span -> span.lastRevision() >= expiredBefore)
                .mapToLong(Span::bytes)
                .sum();
    }

    /** Only the edits. The others are fields of the {@link Snapshot}. */
    void encode(Encoder out) {
        encodeSpans(spans, out);
    }

    static void encodeSpans(List<Span> spans, Encoder out) {
        out.list(
                spans,
                (span, to) -> to.number(span.firstRevision())
                        .number(span.lastRevision())
                        .number(span.bytes()));
    }

    static List<Span> decodeSpans(Decoder in) {
        return in.list(from -> new Span(from.number(), from.number(), from.number()));
    }
}
