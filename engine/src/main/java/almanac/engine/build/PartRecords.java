package almanac.engine.build;

import almanac.engine.admit.Budget;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.Cbor;
import almanac.engine.node.Node;
import almanac.engine.protocol.Part;
import almanac.engine.protocol.Received;
import almanac.engine.protocol.UploadHead;
import java.util.HashMap;
import java.util.Map;

/** Limits the records of saved parts, which every node holds in memory. Tasks only. */
public final class PartRecords {
    /** A tenant gets more only while it has less than is free. Half is enough for an upload's most and longest records. */
    private static final long CLUSTER_BYTES = 48 << 20;
    /** What a mirror holds for a record beside its value. */
    private static final int RECORD_BYTES = 250;
    /** Other builders' parts go unseen for this long. */
    private static final long COUNT_MILLIS = 1000;

    private final Node node;
    private final Map<String, Long> byTenant = new HashMap<>();
    private long allBytes;
    private long countedMillis = Long.MIN_VALUE / 2;

    PartRecords(Node node) {
        this.node = node;
    }

    /** Throws 429 unless the tenant may save another part. */
    public void requireRoom(String tenant) {
        if (node.nowMillis() - countedMillis >= COUNT_MILLIS) {
            count();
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
        for (Versioned<Integer> record : node.catalog().list(Part.SIZES, "")) {
            add(tenants.getOrDefault(Part.uploadOf(record), ""), record.get());
        }
        countedMillis = node.nowMillis();
    }
}
