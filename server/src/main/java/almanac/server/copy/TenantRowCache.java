package almanac.server.copy;

import almanac.engine.port.RowCache;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Policy;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A Caffeine cache, which admits by frequency, for each tenant. They get equal shares, and what one leaves goes to the others. */
final class TenantRowCache implements RowCache {
    /** The objects around a key and its value, with references of eight bytes. */
    private static final int ENTRY_BYTES = 240;

    /** What a tenant starts with. A quarter of all is kept for these shares. */
    private static final int LEAST_SHARE_BYTES = 16 << 10;

    /** A tenant's rows go once it has asked for none in so many calls of {@link #divide}. */
    private static final int IDLE_ROUNDS = 240;

    /** Each round forgets one part in so many of the hits. */
    private static final int REMEMBERED_ROUNDS = 40;

    private static final Share NO_ROOM = new Share() {
        @Override
        public byte @Nullable [] get(long file, byte[] key) {
            return null;
        }

        @Override
        public void put(long file, byte[] key, byte[] value) {}
    };

    private record Key(long file, byte[] bytes) {
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Key key && file == key.file && Arrays.equals(bytes, key.bytes);
        }

        @Override
        public int hashCode() {
            return HASH.hashBytesToInt(bytes) + Long.hashCode(file);
        }
    }

    private record Claim(Own share, long bytes) {}

    private static final class Own implements Share {
        final Cache<Key, byte[]> rows = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(LEAST_SHARE_BYTES)
                .<Key, byte[]>weigher((key, value) -> ENTRY_BYTES + key.bytes().length + value.length)
                .build();
        final Policy.Eviction<Key, byte[]> size = rows.policy().eviction().orElseThrow();

        /** Of the rows that were found lately. Any thread adds to it without a lock, so it is rough. */
        long hitBytes;

        /** These three as of the last round. */
        long usedBytes;

        long grantedBytes;

        int idleRounds;

        @Override
        public byte @Nullable [] get(long file, byte[] key) {
            byte[] value = rows.getIfPresent(new Key(file, key));
            hitBytes += value == null ? 0 : ENTRY_BYTES + key.length + value.length;
            return value;
        }

        @Override
        public void put(long file, byte[] key, byte[] value) {
            rows.put(new Key(file, key), value);
        }
    }

    /** With a secret seed, so that nobody can choose keys that collide. */
    private static final Hasher64 HASH = Hashing.komihash5_0(new SecureRandom().nextLong());

    private final long mostBytes;
    private final Map<String, Own> shares = new ConcurrentHashMap<>();
    private volatile long bytes;

    TenantRowCache(long mostBytes) {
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

    /** Lets each share double, as far as the others' equal claims allow. Those that only a scan fills get what is left. One thread at a time. */
    void divide() {
        // When there is no room for more tenants, the quiet ones make way sooner.
        int mostIdle = shares.size() < mostBytes / 4 / LEAST_SHARE_BYTES ? IDLE_ROUNDS : IDLE_ROUNDS / 60;
        shares.values().removeIf(share -> share.idleRounds++ > mostIdle);
        List<Own> all = new ArrayList<>(shares.values());
        for (Own share : all) {
            share.usedBytes = share.size.weightedSize().orElseThrow();
            share.grantedBytes = 0;
            share.hitBytes -= Math.ceilDiv(share.hitBytes, REMEMBERED_ROUNDS);
        }
        long left = grant(all, mostBytes * 3 / 4, share -> 2 * Math.min(share.usedBytes, share.hitBytes));
        grant(all, left, share -> 2 * share.usedBytes - share.grantedBytes);
        all.forEach(share -> share.size.setMaximum(LEAST_SHARE_BYTES + share.grantedBytes));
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
