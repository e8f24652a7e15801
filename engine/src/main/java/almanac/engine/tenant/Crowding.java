package almanac.engine.tenant;

import almanac.engine.admit.Budget;
import almanac.engine.catalog.Family;
import almanac.engine.catalog.Transaction;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.HeapShares;
import almanac.engine.core.Role;
import almanac.engine.node.Node;
import almanac.engine.task.Tasks;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/**
 * Stops new tables before they fill a heap. Every record of the map and every copy takes some that no cache can give
 * back, so a node that has as many as it can hold says so in the map.
 */
public final class Crowding {
    /** Both as measured, with the copies' small files and columns apart, which have a bound of their own. */
    private static final int RECORD_BYTES = 750;

    private static final int COPY_BYTES = 1900;

    /**
     * A table's pointer or placement on a node that follows only its share, with half of a dormant copy. They take 200, but a
     * restart holds the whole share a second time while it reads that.
     */
    private static final int SHARED_RECORD_BYTES = 350;

    private static final long CHECK_MILLIS = 250;
    private static final String WORK = "hold the records and copies of more tables";

    /** Marks a node, by its id. */
    public record Full(long heapBytes) {
        public static final Family<Full> FAMILY = Family.of("full/", Full.class);
    }

    private Crowding() {}

    /** Keeps this node's mark up to date. It is full past {@link HeapShares#tableBytes}. Any thread. */
    public static void watch(Node node, IntSupplier copies, long heapBytes) {
        Tasks.repeat(node.scheduler(), "count tables", CHECK_MILLIS, () -> {
            if (!node.catalog().isFollowing()) {
                return;
            }
            Versioned<Full> mark = node.catalog().read(Full.FAMILY, node.id());
            long mostBytes = new HeapShares(heapBytes, rolesOf(node, node.id())).tableBytes();
            boolean isFull = heldBytes(node, copies.getAsInt()) > mostBytes;
            if (isFull) {
                node.scheduler().troubles().failed(WORK, "", refusal(node.id(), heapBytes));
            } else {
                node.scheduler().troubles().ended(WORK, "");
            }
            if (isFull != (mark.value() != null)) {
                node.catalog().swap(new Transaction().replace(mark, isFull ? new Full(heapBytes) : null));
            }
        });
    }

    /** What the map's records, but for the node's own mark, and so many copies take of its heap. Tasks only. */
    public static long heldBytes(Node node, int copies) {
        long records = node.catalog().size() - (isFull(node, node.id()) ? 1L : 0L);
        long light = node.catalog().isWhole() ? 0 : node.catalog().tableRecords();
        return RECORD_BYTES * (records - light) + SHARED_RECORD_BYTES * light + (long) COPY_BYTES * copies;
    }

    /** So many bytes of the heap take as much room as so many copies that are awake. */
    public static int asCopies(long bytes) {
        return Math.toIntExact(bytes / COPY_BYTES);
    }

    /** How many copies may be awake beside the map's records, with slack before the node is full. Tasks only. */
    public static int roomForCopies(Node node, HeapShares heap) {
        return Math.clamp((heap.tableBytes() - heldBytes(node, 0)) * 3 / 4 / COPY_BYTES, 0, Integer.MAX_VALUE);
    }

    /** Whether the node has said that it can take no more copies. Any thread. */
    public static boolean isFull(Node node, String other) {
        return node.catalog().has(Full.FAMILY.key(other));
    }

    /** Throws 429 while any node at home that is alive is full. */
    static void requireRoom(Node node) {
        for (Versioned<Full> mark : node.catalog().list(Full.FAMILY, "")) {
            if (!rolesOf(node, mark.name()).isEmpty()
                    && node.members().isLive(mark.name())
                    && !node.members().sides().isRemote(mark.name())) {
                throw refusal(mark.name(), mark.get().heapBytes());
            }
        }
    }

    private static List<Role> rolesOf(Node node, String id) {
        return Stream.of(Role.values())
                .filter(role -> node.members().with(role).contains(id))
                .toList();
    }

    private static RuntimeException refusal(String node, long heapBytes) {
        return Budget.tooMany("Node " + node + " has as many tables as its heap of " + (heapBytes >> 20)
                + " MiB can hold, so the cluster takes no new ones. Drop tables, or ask the operator for more serving"
                + " nodes or a larger heap. Existing tables go on.");
    }
}
