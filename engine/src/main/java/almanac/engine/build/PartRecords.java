package almanac.engine.build;

import almanac.engine.admit.Budget;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.Cbor;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limit;
import almanac.engine.node.Node;
import almanac.engine.protocol.Part;
import almanac.engine.protocol.Received;
import almanac.engine.protocol.UploadHead;
import java.util.HashMap;
import java.util.Map;

/** Limits the records of saved parts, which every node holds in memory, and the room that their rows take. Tasks only. */
public final class PartRecords {
    /** A tenant gets more only while it has less than is free. Half is enough for an upload's most and longest records. */
    private static final long CLUSTER_BYTES = 48 << 20;
    /** What a mirror holds for a record beside its value. */
    private static final int RECORD_BYTES = 250;
    /** Other builders' parts go unseen for this long. */
    private static final long COUNT_MILLIS = 1000;

    /** The parts of open uploads count toward no quota, so that an abandoned one stops no other. They may take so many times its size. */
    private static final int OPEN_QUOTAS = 3;

    private record Rows(long generation, long bytes) {}

    private final Node node;
    private final Map<String, Long> rowBytesByTenant = new HashMap<>();
    private Map<String, Rows> rowsByPart = Map.of();
    private final Map<String, Long> byTenant = new HashMap<>();
    private long allBytes;
    private long countedMillis = Long.MIN_VALUE / 2;

    PartRecords(Node node) {
        this.node = node;
    }

    /** Throws 429 or 507 unless the tenant may save another part. */
    public void requireRoom(String tenant, long quotaBytes) {
        // Uploads may have ended since the last count.
        if (node.nowMillis() - countedMillis >= COUNT_MILLIS || isPast(tenant, quotaBytes)) {
            count();
        }
        if (isPast(tenant, quotaBytes)) {
            throw ErrorCode.STORAGE_FULL
                    .because("The parts of tenant " + tenant + "'s open uploads take " + OPEN_QUOTAS
                            + " times its quota of " + quotaBytes + " bytes. Commit or abort some uploads first.")
                    .with("limit", Limit.STORAGE_BYTES.label());
        }
        if (byTenant.getOrDefault(tenant, 0L) >= CLUSTER_BYTES - allBytes) {
            throw Budget.tooMany(
                    "The records of open uploads' parts may take " + (CLUSTER_BYTES >> 20)
                            + " MiB, and this tenant has its share of that. Commit or abort some uploads first, or send larger parts.");
        }
    }

    /** Counts a part that is about to be saved, until the next count finds its record. */
    public void expect(String tenant, Received part) {
        add(tenant, Cbor.encode(part).length + Part.INLINE_BYTES);
        rowBytesByTenant.merge(tenant, part.recordBytes(), Long::sum);
    }

    private boolean isPast(String tenant, long quotaBytes) {
        return rowBytesByTenant.getOrDefault(tenant, 0L) / OPEN_QUOTAS > quotaBytes;
    }

    private void add(String tenant, long valueBytes) {
        byTenant.merge(tenant, RECORD_BYTES + valueBytes, Long::sum);
        allBytes += RECORD_BYTES + valueBytes;
    }

    /** Those of ended uploads are nobody's, until the cleaner deletes them. */
    private void count() {
        Map<Long, String> tenants = new HashMap<>();
        UploadHead.all(node.catalog())
                .forEach(head -> tenants.put(head.id(), head.table().tenant()));
        byTenant.clear();
        allBytes = 0;
        rowBytesByTenant.clear();
        Map<String, Rows> seen = new HashMap<>();
        for (Versioned<Integer> record : node.catalog().list(Part.SIZES, "")) {
            String tenant = tenants.getOrDefault(Part.uploadOf(record), "");
            add(tenant, record.get());
            Rows rows = rowsByPart.get(record.name());
            if (rows == null || rows.generation() != record.generation()) {
                Part part = node.catalog().get(Part.FAMILY, record.name());
                rows = new Rows(record.generation(), part == null ? 0 : part.recordBytes());
            }
            seen.put(record.name(), rows);
            rowBytesByTenant.merge(tenant, rows.bytes(), Long::sum);
        }
        rowsByPart = seen;
        countedMillis = node.nowMillis();
    }
}
