package almanac.engine.admit;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Keeps one tenant's flood of edits from delaying the others', which a share of memory doesn't. While quiet tenants' edits are slow, it narrows the
 * window of edits that any one tenant may have under way, and the rest wait here, where they cost nothing. Otherwise the
 * window widens, so a tenant that harms nobody has the whole committer. Tasks only.
 */
public final class Pace {
    /** About 50 edits of one row. A tenant with less under way is quiet. */
    private static final long LEAST_WINDOW_BYTES = 64 << 10;

    /** A mean above this puts the tail near the 100 ms in which an edit should be visible. */
    private static final long SLOW_MILLIS = 30;
    /** Where even the fastest edit is slow, as with a distant store, it takes this many times as long to count. */
    private static final int SLOW_FACTOR = 3;

    private static final long FASTEST_SPAN_MILLIS = 30_000;
    /** As long as any other work may wait for its turn and its room. */
    private static final long LONGEST_HOLD_MILLIS = 2 * Budget.PATIENCE_MILLIS;
    /** After so long without harm the window opens wide, or it would hold back the backlog of the next election. */
    private static final long CALM_MILLIS = 5000;

    private record Held(String tenant, long bytes, long sinceMillis, CompletableFuture<?> outcome, Runnable start) {}

    private static final class Tenant {
        final Deque<Held> held = new ArrayDeque<>(0);
        long bytesUnderWay;
        boolean releasing;

        boolean isQuiet() {
            return bytesUnderWay < LEAST_WINDOW_BYTES && held.isEmpty();
        }
    }

    private final LongSupplier clockMillis;
    private final String node;
    private final long widestBytes;
    /** Those with edits under way. */
    private final Map<String, Tenant> tenants = new HashMap<>();

    private long windowBytes;
    private long narrowedAtMillis = Long.MIN_VALUE;
    private double meanMillis;
    private long fastestMillis = Integer.MAX_VALUE;
    private long fastestBeforeMillis = Integer.MAX_VALUE;
    private long spanEndMillis = Long.MIN_VALUE;

    public Pace(LongSupplier clockMillis, String node, long widestBytes) {
        this.clockMillis = clockMillis;
        this.node = node;
        this.widestBytes = widestBytes;
        this.windowBytes = widestBytes;
    }

    /**
     * Starts an edit now, or in its turn among its tenant's. {@code start} must not throw, and must see to it that a task
     * completes the outcome.
     */
    public void start(String name, long bytes, CompletableFuture<?> outcome, Runnable start) {
        Held edit = new Held(name, bytes, clockMillis.getAsLong(), outcome, start);
        Tenant tenant = tenants.computeIfAbsent(name, _ -> new Tenant());

        if (edit.sinceMillis() - CALM_MILLIS > narrowedAtMillis) {
            windowBytes = widestBytes;
        }
        tenant.held.add(edit);
        release(tenant);
    }

    private void release(Tenant tenant) {
        // An edit that fails as it starts comes back here.
        if (tenant.releasing) {
            return;
        }
        tenant.releasing = true;
        while (!tenant.held.isEmpty()
                && clockMillis.getAsLong() - tenant.held.element().sinceMillis() > LONGEST_HOLD_MILLIS) {
            tenant.held.remove().outcome().completeExceptionally(Budget.refusal(node));
        }
        while (tenant.bytesUnderWay < windowBytes && !tenant.held.isEmpty()) {
            Held edit = tenant.held.remove();
            tenant.bytesUnderWay += edit.bytes();
            boolean quiet = tenant.isQuiet();
            long startMillis = clockMillis.getAsLong();
            edit.outcome().whenComplete((_, failure) -> {
                if (quiet && failure == null && tenant.isQuiet()) {
                    observe(startMillis);
                }
                ended(tenant, edit);
            });
            edit.start().run();
        }
        tenant.releasing = false;
    }

    private void ended(Tenant tenant, Held edit) {
        tenant.bytesUnderWay -= edit.bytes();
        if (!tenant.held.isEmpty()) {
            // An eighth wider for each window that passes.
            windowBytes = Math.min(widestBytes, windowBytes + edit.bytes() / 8);
            release(tenant);
        }
        if (tenant.bytesUnderWay == 0 && tenant.held.isEmpty()) {
            tenants.remove(edit.tenant());
        }
    }

    /** Takes in how long a quiet tenant's edit took. One that began before the last narrowing says nothing new. */
    private void observe(long startMillis) {
        long nowMillis = clockMillis.getAsLong();
        long millis = nowMillis - startMillis;
        long slowMillis = Math.max(SLOW_MILLIS, SLOW_FACTOR * fastest(nowMillis, millis));
        if (startMillis <= narrowedAtMillis) {
            return;
        }
        // Capped, so that one edit that is slow for a reason of its own changes nothing.
        meanMillis += (Math.min(millis, 4 * slowMillis) - meanMillis) / 8;
        if (meanMillis > slowMillis) {
            long mostBytes = 0;
            for (Tenant tenant : tenants.values()) {
                mostBytes = Math.max(mostBytes, tenant.bytesUnderWay);
            }
            if (mostBytes > LEAST_WINDOW_BYTES) {
                long fittingBytes = Math.min(mostBytes, windowBytes) * slowMillis / Math.max(millis, slowMillis);
                windowBytes = Math.max(LEAST_WINDOW_BYTES, fittingBytes * 3 / 4);
            }
            narrowedAtMillis = nowMillis;
            meanMillis = slowMillis;
        }
    }

    /** The fastest quiet edit of this span and the one before. */
    private long fastest(long nowMillis, long millis) {
        if (nowMillis > spanEndMillis) {
            spanEndMillis = nowMillis + FASTEST_SPAN_MILLIS;
            fastestBeforeMillis = fastestMillis;
            fastestMillis = millis;
        }
        fastestMillis = Math.min(fastestMillis, millis);
        return Math.min(fastestMillis, fastestBeforeMillis);
    }
}
