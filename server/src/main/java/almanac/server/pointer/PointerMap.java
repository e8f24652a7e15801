package almanac.server.pointer;

import static java.util.Objects.requireNonNull;

import almanac.engine.catalog.Membership;
import almanac.engine.catalog.Shares;
import almanac.engine.catalog.Shares.Notice;
import almanac.engine.port.PointerStore.Change;
import almanac.engine.port.PointerStore.Changes;
import almanac.engine.port.PointerStore.Condition;
import almanac.engine.port.PointerStore.Swap;
import almanac.engine.port.PointerStore.Update;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The replicated state: the map, and a bounded ring of its latest changes. Thread-safe. */
final class PointerMap {
    /** Keys point into a dense list, so that an image is one array copy and doesn't hold up the log. */
    private final Map<String, Integer> slots = new HashMap<>();

    private final List<Change> entries = new ArrayList<>();
    private final boolean feeds;
    private final ChangeRing ring;
    private final Shares shares = new Shares(this::find);

    /** For each serving node, the last revision that changed a table of its own. */
    private final Map<String, Long> ownNews = new ConcurrentHashMap<>();

    /** The last revision of which every node hears. */
    private volatile long publicNews;

    private volatile long revision;
    private volatile Position position;
    private volatile @Nullable Membership membership;

    PointerMap(Image image, long ringLimitBytes) {
        this(image, ringLimitBytes, true);
    }

    /** For finding what a log leads to. It has no feed, which is most of the work. */
    static PointerMap forReplay(Image image) {
        return new PointerMap(image, 0, false);
    }

    private PointerMap(Image image, long ringLimitBytes, boolean feeds) {
        this.feeds = feeds;
        this.position = image.position();
        this.revision = image.map().revision();
        this.ring = new ChangeRing(revision, ringLimitBytes);
        this.publicNews = revision;
        image.map().changes().forEach(this::put);
        if (feeds) {
            image.map().changes().forEach(shares::load);
        }
    }

    /** Applies one log entry, and returns its outcome as {@link Wire#outcome}. */
    synchronized byte[] apply(long term, long index, List<Swap> swaps) {
        long before = revision;
        long next = before;
        boolean[] applied = new boolean[swaps.size()];
        for (int number = 0; number < applied.length; number++) {
            Swap swap = swaps.get(number);
            applied[number] = holds(swap.conditions()) && fit(swap.updates());
            if (applied[number]) {
                next++;
                for (Update update : swap.updates()) {
                    Change change = new Change(update.key(), next, update.value());
                    if (feeds) {
                        shares.route(change, this::note);
                    }
                    put(change);
                }
            }
        }
        revision = next;
        position = position.at(term, index);
        return Wire.outcome(before, applied);
    }

    long revision() {
        return revision;
    }

    Position position() {
        return position;
    }

    Optional<Membership> membership() {
        return Optional.ofNullable(membership);
    }

    synchronized long ringFloor() {
        return ring.floor();
    }

    /** Whether there are changes after that revision for a reader. {@code holder} is null for one of the whole map. */
    boolean hasChangesAfter(long after, @Nullable String holder) {
        return revision > after && (holder == null || Math.max(publicNews, ownNews.getOrDefault(holder, 0L)) > after);
    }

    /** Null if the ring no longer reaches back that far. */
    synchronized @Nullable Changes changesAfter(long after, @Nullable String holder) {
        return ring.after(after, revision, holder);
    }

    synchronized Image image() {
        return new Image(position, new Changes(revision, true, new ArrayList<>(entries)));
    }

    private void note(Notice notice) {
        ring.add(notice);
        if (notice.kind() == Notice.Kind.QUIET) {
            requireNonNull(notice.holders()).forEach(holder -> ownNews.put(holder, notice.revision()));
        } else {
            publicNews = notice.revision();
        }
    }

    synchronized @Nullable Change find(String key) {
        Integer slot = slots.get(key);
        return slot == null ? null : entries.get(slot);
    }

    private boolean holds(List<Condition> conditions) {
        for (Condition condition : conditions) {
            Integer slot = slots.get(condition.key());
            if (condition.generation() != (slot == null ? 0 : entries.get(slot).generation())) {
                return false;
            }
        }
        return true;
    }

    private boolean fit(List<Update> updates) {
        for (Update update : updates) {
            if (update.over() != null) {
                Integer slot = slots.get(update.key());
                if (slot == null || !Arrays.equals(entries.get(slot).value(), update.over())) {
                    return false;
                }
            }
        }
        return true;
    }

    private void put(Change change) {
        if (change.value() == null) {
            remove(change.key());
            return;
        }
        if (change.key().equals(Membership.FAMILY.prefix())) {
            membership = Membership.FAMILY.decoder().apply(change.value());
        }
        Integer slot = slots.putIfAbsent(change.key(), entries.size());
        if (slot == null) {
            entries.add(change);
        } else {
            entries.set(slot, change);
        }
    }

    private void remove(String key) {
        Integer slot = slots.remove(key);
        if (slot != null) {
            Change last = entries.removeLast();
            if (slot < entries.size()) {
                entries.set(slot, last);
                slots.put(last.key(), slot);
            }
        }
    }
}
