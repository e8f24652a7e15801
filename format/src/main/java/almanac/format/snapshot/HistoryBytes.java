package almanac.format.snapshot;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import java.util.ArrayList;
import java.util.List;

/** What a table's edits have added to the history, in a few spans of revisions, oldest first. A span expires whole. */
public record HistoryBytes(List<Span> spans) {
    public static final HistoryBytes NONE = new HistoryBytes(List.of());

    public record Span(long firstRevision, long lastRevision, long bytes) {}

    /**
     * @param expiredBefore the history's horizon
     * @param closedBefore a span that began before this revision takes no more
     */
    public HistoryBytes plus(long revision, long bytes, long expiredBefore, long closedBefore) {
        List<Span> next = new ArrayList<>(spans);
        next.removeIf(span -> span.lastRevision() < expiredBefore);
        Span open = next.isEmpty() || next.getLast().firstRevision() < closedBefore
                ? new Span(revision, revision, 0)
                : next.removeLast();
        next.add(new Span(open.firstRevision(), Math.max(revision, open.lastRevision()), open.bytes() + bytes));
        return new HistoryBytes(next);
    }

    public long kept(long expiredBefore) {
        return spans.stream()
                .filter(span -> span.lastRevision() >= expiredBefore)
                .mapToLong(Span::bytes)
                .sum();
    }

    void encode(Encoder out) {
        out.list(
                spans,
                (span, to) -> to.number(span.firstRevision())
                        .number(span.lastRevision())
                        .number(span.bytes()));
    }

    static HistoryBytes decode(Decoder in) {
        return new HistoryBytes(in.list(from -> new Span(from.number(), from.number(), from.number())));
    }
}
