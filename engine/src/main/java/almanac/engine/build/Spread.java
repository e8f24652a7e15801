package almanac.engine.build;

import almanac.engine.port.MappedFiles;
import almanac.format.keyed.FileRef;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides who fetches which file from whom. With many copies, the store sends each file once and the copies pass it on,
 * so that no link carries much more than one pass of the table.
 */
final class Spread {

    /** The files that one node receives at once. Each more lengthens the queue ahead of its lookups. */
    private static final int RECEIVED_AT_ONCE = 2;
    /** The same for a node that lags, which sends nothing and is waited for by all. */
    private static final int LAGGING_AT_ONCE = 5;
    /** More than are received, so that a file that few nodes have seldom waits for one of them. */
    private static final int SENT_AT_ONCE = 3;

    /** A node that lacks so many more files than most is left to receive, so that it neither waits nor is waited for. */
    private static final int LAG_FILES = 6;

    /** Nobody waits for a fetch that is older than this, since its node may be stuck. */
    static final long PATIENCE_MILLIS = 3000;

    /** A null source is the store. */
    record Fetch(String holder, Piece piece, @Nullable String source, long startMillis) {
        MappedFiles.Route route() {
            return new MappedFiles.Route(source == null ? List.of() : List.of(source), piece.passedOn);
        }
    }

    static final class Piece {
        final FileRef file;
        private final boolean passedOn;
        private final List<Holder> arrivedAt = new ArrayList<>();
        private @Nullable Fetch fromStore;

        private Piece(FileRef file, boolean passedOn) {
            this.file = file;
            this.passedOn = passedOn;
        }
    }

    private static final class Holder {
        final String id;
        final Set<Piece> unasked = new LinkedHashSet<>();
        final List<Fetch> receiving = new ArrayList<>();
        final List<Fetch> sending = new ArrayList<>();
        int sentFiles;
        boolean lagging;
        long progressMillis;

        Holder(String id) {
            this.id = id;
        }
    }

    private final Predicate<String> isLive;
    private final int mostFromStore;
    private final List<Piece> pieces = new ArrayList<>();
    private final Map<String, Holder> holders = new TreeMap<>();

    /** If no more nodes than {@code mostFromStore} want a file, they all fetch it from the store. */
    Spread(Predicate<String> isLive, int mostFromStore) {
        this.mostFromStore = mostFromStore;
        this.isLive = isLive;
    }

    void add(FileRef file, List<String> wantedBy) {
        Piece piece = new Piece(file, wantedBy.size() > mostFromStore);
        for (String id : wantedBy) {
            // A holder that joins halfway wants the earlier files too.
            if (!holders.containsKey(id)) {
                holder(id).unasked.addAll(pieces);
            }
            holder(id).unasked.add(piece);
        }
        pieces.add(piece);
    }

    /** The fetches that can start now. Each must be {@link #ended} later. */
    List<Fetch> next(long nowMillis) {
        List<Fetch> started = new ArrayList<>();
        markLagging();
        // Those that have sent least choose first, so that the work of passing on goes round.
        List<Holder> inTurn = new ArrayList<>(holders.values());
        inTurn.sort(Comparator.comparingInt(holder -> holder.sentFiles));
        for (Holder holder : inTurn) {
            for (var unasked = holder.unasked.iterator(); unasked.hasNext(); ) {
                Piece piece = unasked.next();
                int most = holder.lagging ? LAGGING_AT_ONCE : RECEIVED_AT_ONCE;
                if (piece.passedOn && (holder.receiving.size() >= most || !isLive.test(holder.id))) {
                    break;
                }
                Fetch fetch = start(holder, piece, nowMillis);
                if (fetch != null) {
                    unasked.remove();
                    holder.receiving.add(fetch);
                    holder.progressMillis = nowMillis;
                    started.add(fetch);
                }
            }
        }
        return started;
    }

    void ended(Fetch fetch, boolean arrived, long nowMillis) {
        Holder holder = holder(fetch.holder());
        holder.receiving.remove(fetch);
        holder.progressMillis = nowMillis;
        if (fetch.source() != null) {
            holder(fetch.source()).sending.remove(fetch);
        }
        if (fetch.equals(fetch.piece().fromStore)) {
            fetch.piece().fromStore = null;
        }
        if (arrived) {
            fetch.piece().arrivedAt.add(holder);
        }
    }

    /** Whether a live node still lacks a file, and has started or ended a fetch since that time. */
    boolean isProgressingSince(long millis) {
        return progressingSince(millis).findAny().isPresent();
    }

    /** The nodes of which that holds. */
    Stream<String> progressingSince(long millis) {
        return holders.values().stream()
                .filter(holder -> !(holder.unasked.isEmpty() && holder.receiving.isEmpty())
                        && isLive.test(holder.id)
                        && holder.progressMillis >= millis)
                .map(holder -> holder.id);
    }

    /** Forgets what is outstanding, so that a node that was waited for once isn't waited for again. */
    void giveUp() {
        holders.clear();
        pieces.clear();
    }

    private @Nullable Fetch start(Holder holder, Piece piece, long nowMillis) {
        Optional<Holder> source = piece.arrivedAt.stream()
                .filter(other -> piece.passedOn && isLive.test(other.id))
                .min(Comparator.<Holder, Boolean>comparing(other -> other.lagging)
                        .thenComparingInt(other -> sending(other, nowMillis))
                        .thenComparingInt(other -> other.sentFiles));
        if (source.isEmpty()) {
            boolean onItsWay = piece.fromStore != null && isAwaited(piece.fromStore, nowMillis);
            if (piece.passedOn && (onItsWay || (holder.lagging && isWantedByAQuickerNode(piece)))) {
                return null;
            }
            piece.fromStore = new Fetch(holder.id, piece, null, nowMillis);
            return piece.fromStore;
        }
        if (sending(source.get(), nowMillis) >= SENT_AT_ONCE) {
            return null;
        }
        source.get().sentFiles++;
        source.get().sending.add(new Fetch(holder.id, piece, source.get().id, nowMillis));
        return source.get().sending.getLast();
    }

    private void markLagging() {
        int[] backlogs = holders.values().stream()
                .filter(holder -> isLive.test(holder.id))
                .mapToInt(holder -> holder.unasked.size())
                .sorted()
                .toArray();
        int usual = backlogs.length == 0 ? 0 : backlogs[backlogs.length / 2];
        holders.values().forEach(holder -> holder.lagging = holder.unasked.size() > usual + LAG_FILES);
    }

    private boolean isWantedByAQuickerNode(Piece piece) {
        return holders.values().stream()
                .anyMatch(other -> !other.lagging && isLive.test(other.id) && other.unasked.contains(piece));
    }

    private int sending(Holder source, long nowMillis) {
        int count = 0;
        for (Fetch fetch : source.sending) {
            count += isAwaited(fetch, nowMillis) ? 1 : 0;
        }
        return count;
    }

    private boolean isAwaited(Fetch fetch, long nowMillis) {
        return nowMillis - fetch.startMillis() < PATIENCE_MILLIS && isLive.test(fetch.holder());
    }

    private Holder holder(String id) {
        return holders.computeIfAbsent(id, Holder::new);
    }
}
