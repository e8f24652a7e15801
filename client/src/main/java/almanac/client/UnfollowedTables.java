package almanac.client;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Erases the local tables that a current node answers for over HTTP, but that can't be followed, as in a client that reaches no RESP port, or only a copy that is cut off. Only
 * following tells of a purge, which makes no version. On the local tables' thread.
 */
final class UnfollowedTables {
    private static final long GAP_MILLIS = 500;

    /** When an outage ends, HTTP may answer first. Links have this long to come back. */
    private static final long PATIENCE_MILLIS = 3000;

    private static final long ANSWER_MILLIS = 2000;
    private static final int TABLES_AT_ONCE = 1000;

    private static final Set<String> GONE = Set.of("table_not_found", "tenant_not_found", "unauthorized", "forbidden");

    private final LocalTables owner;
    private final Transport transport;
    private long askAtMillis = LocalClock.now() + GAP_MILLIS;

    UnfollowedTables(LocalTables owner, Transport transport) {
        this.owner = owner;
        this.transport = transport;
    }

    /** In an outage it asks about only one table at a time. */
    void tick(long nowMillis) {
        if (nowMillis < askAtMillis) {
            return;
        }
        askAtMillis = nowMillis + GAP_MILLIS;
        List<LocalTable> unfollowed = unfollowedSince(nowMillis);
        if (!unfollowed.isEmpty()) {
            LocalTable any = unfollowed.get(ThreadLocalRandom.current().nextInt(unfollowed.size()));
            ask(List.of(any), answered -> askAboutAllLater(nowMillis));
        }
    }

    private void askAboutAllLater(long sinceMillis) {
        askAtMillis = LocalClock.now() + PATIENCE_MILLIS + GAP_MILLIS;
        owner.loop.schedule(() -> askAboutAll(sinceMillis), PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void askAboutAll(long sinceMillis) {
        List<LocalTable> all = unfollowedSince(sinceMillis);
        for (int from = 0; from < all.size(); from += TABLES_AT_ONCE) {
            ask(all.subList(from, Math.min(all.size(), from + TABLES_AT_ONCE)), table -> {
                if (isUnfollowedSince(table, sinceMillis)) {
                    table.needsCurrentNode = true;
                    owner.release(table);
                }
            });
        }
    }

    private List<LocalTable> unfollowedSince(long millis) {
        return owner.byName.values().stream()
                .filter(table -> isUnfollowedSince(table, millis))
                .toList();
    }

    private static boolean isUnfollowedSince(LocalTable table, long millis) {
        FollowLink link = table.link;
        // A link that is bringing rows may only be slow to say that it is current.
        boolean isCutOff = link == null
                || Math.max(link.currentAsOfMillis, link.loadedAtMillis) < millis - LocalClock.STALE_MILLIS;
        return table.image != null && isCutOff && table.currentAsOfMillis < millis;
    }

    /** @param answered gets each table of which a current node has said anything final */
    private void ask(List<LocalTable> tables, Consumer<LocalTable> answered) {
        Call call = HttpCarrier.call(
                tables.stream()
                        .map(table -> new Query(table.table, List.of("")).fields(0))
                        .toList(),
                TimeUnit.MILLISECONDS.toNanos(ANSWER_MILLIS));
        CompletableFuture<Response> reply = transport.attempt(call, transport.choose(List.of()));
        owner.loop.schedule(() -> reply.cancel(true), ANSWER_MILLIS, TimeUnit.MILLISECONDS);
        var unused = reply.thenAccept(response -> owner.later(() -> {
            for (int index = 0; index < tables.size() && !response.foreign(); index++) {
                if (isFinal(HttpCarrier.resultAt(response, index))) {
                    answered.accept(tables.get(index));
                }
            }
        }));
    }

    private static boolean isFinal(JsonTree result) {
        return !result.path("stale").asBoolean(false)
                && (result.has("version") || GONE.contains(new Problem(0, result).code()));
    }
}
