package almanac.engine.follow;

import static java.util.Objects.requireNonNull;

import almanac.engine.admit.Charge;
import almanac.engine.core.TableName;
import almanac.engine.history.OpenTable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A followed table. It gives its subscriptions frames from the node's caches, and asks the feed once for those that are missing. A
 * method that returns null has done that, and the subscription will be woken.
 */
final class TableTopic extends Topic {
    /** A version that is being sent whole. Those who begin later join it, so that its frames serve them too. */
    static final class Transfer {
        final WholeTable table;
        final Set<TableSubscription> readers = new LinkedHashSet<>(2);
        final Set<Long> askedPlaces = new HashSet<>(2);
        boolean isOver;

        Transfer(WholeTable table) {
            this.table = table;
        }
    }

    private record Epoch(TableTopic topic, int number) {}

    private final TableFeed feed;
    private final Set<Long> askedVersions = new HashSet<>(2);

    /** Oldest first. */
    private final List<Transfer> transfers = new ArrayList<>(0);

    private final Set<TableSubscription> waiting = new LinkedHashSet<>(2);
    private @Nullable Latest head;
    private boolean isAskingForWhole;

    TableTopic(Followers followers, Charge charge, TableName table) {
        super(followers, charge);
        this.feed = new TableFeed(followers.feeds, table, this);
    }

    @Override
    Feed feed() {
        return feed;
    }

    @Override
    Subscription subscribe(Subscriber subscriber, long version, long maxBytes) {
        return new TableSubscription(subscriber, this, version, maxBytes);
    }

    @Override
    void remove(Subscription subscription) {
        waiting.remove(subscription);
        super.remove(subscription);
    }

    /** Null until the feed has a version. */
    @Nullable
    Latest head() {
        return head;
    }

    /** @param change from the last head, or null if the rows are the same or the epoch is another */
    void moved(Latest now, @Nullable Change change) {
        Latest was = head;
        head = now;
        boolean isNewEpoch = was == null || was.epoch() != now.epoch();
        if (change != null) {
            keep(change);
        }
        if (isNewEpoch || (change != null && change.needsWholeTable())) {
            List.copyOf(transfers).forEach(this::end);
        }
        if (isNewEpoch || change != null) {
            wakeAll();
        }
    }

    /** Whether a barrier that was asked for after that time shows the head to be the table's latest version. */
    boolean isCurrentSince(long millis, TableSubscription asker) {
        if (followers.asOfMillis(feed.name) > millis) {
            return true;
        }
        waiting.add(asker);
        followers.revisitAtNextBeat(this);
        return false;
    }

    @Nullable
    Change changeSince(long version, TableSubscription asker) {
        Latest now = requireNonNull(head);
        Change change = followers.changes.get(new Epoch(this, now.epoch()), version);
        if (change == null) {
            waiting.add(asker);
            if (askedVersions.add(version)) {
                WholeTable sent = transfers.stream()
                        .map(transfer -> transfer.table)
                        .filter(table -> table.head.version() == version)
                        .findAny()
                        .orElse(null);
                followers.errandsFor(now).run(this, () -> feed.changeSince(version, sent), found -> {
                    askedVersions.remove(version);
                    if (found != null && found.epoch() == now.epoch()) {
                        keep(found);
                    }
                    arrived(found != null);
                });
            }
        }
        return change;
    }

    /** One of a later version than the asker's. It counts as a reader until it {@link #leave}s. */
    @Nullable
    Transfer join(long version, TableSubscription asker) {
        if (!transfers.isEmpty() && transfers.getLast().table.head.version() > version) {
            transfers.getLast().readers.add(asker);
            return transfers.getLast();
        }
        waiting.add(asker);
        if (!isAskingForWhole) {
            isAskingForWhole = true;
            askForWhole();
        }
        return null;
    }

    void leave(Transfer transfer, TableSubscription reader) {
        transfer.readers.remove(reader);
        if (transfer.readers.isEmpty()) {
            followers.revisitAtNextBeat(this);
        }
    }

    OpenTable.@Nullable Part<List<byte[]>> partOf(Transfer transfer, long place, TableSubscription asker) {
        OpenTable.Part<List<byte[]>> part = followers.parts.get(transfer, place);
        if (part == null) {
            waiting.add(asker);
            if (transfer.askedPlaces.add(place)) {
                followers.errandsFor(transfer.table.head).run(this, () -> transfer.table.partAt(place), found -> {
                    transfer.askedPlaces.remove(place);
                    if (found == null) {
                        end(transfer);
                    } else {
                        followers.parts.put(transfer, place, found, found.made(), followers.node.nowMillis());
                    }
                    arrived(found != null);
                });
            }
        }
        return part;
    }

    /** Ends the transfers that nobody reads, and has those who wait try again. */
    void revisit() {
        transfers.stream()
                .filter(transfer -> transfer.readers.isEmpty())
                .toList()
                .forEach(this::end);
        List.copyOf(waiting).forEach(asker -> asker.subscriber.wake(asker));
        waiting.clear();
    }

    private void askForWhole() {
        followers.errandsFor(requireNonNull(head)).run(this, feed::whole, table -> {
            isAskingForWhole = false;
            if (table != null) {
                Transfer transfer = new Transfer(table);
                transfers.add(transfer);
                followers.revisitAtNextBeat(this);
                if (table.head.epoch() != requireNonNull(head).epoch()) {
                    end(transfer);
                }
            }
            arrived(table != null);
        });
    }

    /** Those who wait send before anything else can take the frames' place in a cache. After a failure, they pause first. */
    private void arrived(boolean hasSucceeded) {
        if (!hasSucceeded) {
            followers.revisitAtNextBeat(this);
            return;
        }
        List<TableSubscription> woken = List.copyOf(waiting);
        waiting.clear();
        woken.forEach(asker -> asker.subscriber.sendNow(asker));
    }

    private void keep(Change change) {
        followers.changes.put(
                new Epoch(this, change.epoch()), change.from(), change, change.chunks(), followers.node.nowMillis());
    }

    private void end(Transfer transfer) {
        if (transfers.remove(transfer)) {
            transfer.isOver = true;
            waiting.addAll(transfer.readers);
            followers.node.scheduler().start("end a transfer", transfer.table::close);
        }
    }
}
