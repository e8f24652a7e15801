package almanac.server.copy;

import almanac.engine.port.RowCache;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Some {@link RowPage}s for each tenant. They get equal shares, and what one leaves goes to the others. */
final class TenantRowCache implements RowCache {
    /** What a tenant starts with. A quarter of all is kept for these shares. */
    private static final int LEAST_SHARE_BYTES = RowPage.BYTES;

    /** A tenant's rows go once it has asked for none in so many calls of {@link #divide}. */
    private static final int IDLE_ROUNDS = 240;

    /** Each round forgets one part in so many of the hits. */
    private static final int REMEMBERED_ROUNDS = 40;

    /** Each page ages once in so many, five minutes. A row that nobody finds, such as a purged one, is erased by the fourth time. */
    static final int AGING_ROUNDS = 1200;

    private static final Share NO_ROOM = new Share() {
        @Override
        public byte @Nullable [] get(long file, byte[] key) {
            return null;
        }

        @Override
        public void put(long file, byte[] key, byte[] value) {}
    };

    private record Claim(Own share, long bytes) {}

    private final class Own implements Share {
        volatile RowPage[] pages = {new RowPage()};

        /** Of the rows that were found lately. Any thread adds to it without a lock, so it is rough. */
        long hitBytes;

        /** These three as of the last round. */
        long usedBytes;

        long grantedBytes;

        int idleRounds;

        @Override
        public byte @Nullable [] get(long file, byte[] key) {
            long hash = hashOf(file, key);
            byte[] value = pageOf(hash).get(hash, file, key);
            hitBytes += value == null ? 0 : RowPage.bytesOf(key, value);
            return value;
        }

        @Override
        public void put(long file, byte[] key, byte[] value) {
            long hash = hashOf(file, key);
            pageOf(hash).put(hash, file, key, value);
        }

        /** By linear hashing, so that most keys keep their page when there are a few more or fewer. */
        RowPage pageOf(long hash) {
            RowPage[] all = pages;
            int half = Integer.highestOneBit(all.length);
            int place = (int) hash & (2 * half - 1);
            return all[place < all.length ? place : place - half];
        }

        /** Beyond the least share. Growing loses the rows whose page changes, so it goes in few steps. */
        long wantedBytes() {
            long bytes = (long) pages.length * RowPage.BYTES;
            return (usedBytes > bytes / 2 ? 2 * bytes : bytes) - LEAST_SHARE_BYTES;
        }

        void resize() {
            RowPage[] old = pages;
            int count = 1 + (int) (grantedBytes / RowPage.BYTES);
            if (count != old.length) {
                RowPage[] next = new RowPage[count];
                Arrays.setAll(next, place -> place < old.length ? old[place] : new RowPage());
                pages = next;
            }
        }

        long hashOf(long file, byte[] key) {
            return hasher.hashLongLongToLong(file, hasher.hashBytesToLong(key));
        }
    }

    private final Hasher64 hasher;
    private final long mostBytes;
    private final Map<String, Own> shares = new ConcurrentHashMap<>();
    private volatile long bytes;
    private int agingPlace;

    /** The seed is secret, so that nobody can choose keys that collide. */
    TenantRowCache(long mostBytes, long seed) {
        this.hasher = Hashing.komihash5_0(seed);
        this.mostBytes = mostBytes;
    }

    @Override
    public Share of(String tenant) {
        Own share = shares.get(tenant);
        if (share == null) {
            return shares.size() < mostBytes / 4 / LEAST_SHARE_BYTES
                    ? shares.computeIfAbsent(tenant, _ -> new Own())
                    : NO_ROOM;
        }
        share.idleRounds = 0;
        return share;
    }

    @Override
    public long bytes() {
        return bytes;
    }

    /** Lets each share grow, as far as the others' equal claims allow. Those that only a scan fills get what is left. One thread at a time. */
    void divide() {
        // When there is no room for more tenants, the quiet ones make way sooner.
        int mostIdle = shares.size() < mostBytes / 4 / LEAST_SHARE_BYTES ? IDLE_ROUNDS : IDLE_ROUNDS / 60;
        shares.values().removeIf(share -> share.idleRounds++ > mostIdle);
        List<Own> all = new ArrayList<>(shares.values());
        agingPlace = (agingPlace + AGING_ROUNDS - 1) % AGING_ROUNDS;
        for (Own share : all) {
            for (int place = agingPlace; place < share.pages.length; place += AGING_ROUNDS) {
                share.pages[place].age();
            }
            share.usedBytes =
                    Arrays.stream(share.pages).mapToLong(RowPage::usedBytes).sum();
            share.grantedBytes = 0;
            share.hitBytes -= Math.ceilDiv(share.hitBytes, REMEMBERED_ROUNDS);
        }
        long left = grant(all, mostBytes * 3 / 4, share -> Math.min(share.wantedBytes(), 4 * share.hitBytes));
        grant(all, left, share -> share.wantedBytes() - share.grantedBytes);
        all.forEach(Own::resize);
        bytes = all.stream().mapToLong(share -> share.usedBytes).sum();
    }

    /** Divides bytes equally, giving none more than it wants. Returns what is left. */
    private static long grant(List<Own> all, long bytes, ToLongFunction<Own> wanted) {
        List<Claim> claims = all.stream()
                .map(share -> new Claim(share, wanted.applyAsLong(share)))
                .sorted(Comparator.comparingLong(Claim::bytes))
                .toList();
        long left = bytes;
        for (int index = 0; index < claims.size(); index++) {
            long more = Math.min(claims.get(index).bytes(), left / (claims.size() - index));
            claims.get(index).share().grantedBytes += more;
            left -= more;
        }
        return left;
    }
}
