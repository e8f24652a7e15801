package almanac.engine.core;

import java.util.List;

/**
 * How a node divides its heap. Each role of a node with several fills bounds of its own, so those are smaller there, and
 * add up to less than the heap.
 */
public record HeapShares(long heapBytes, List<Role> roles) {
    /** About what a store node's list holds for one object. */
    public static final int OBJECT_BYTES = 400;

    /** Tables and objects take nothing from requests until they fill this much of their shares. */
    private static final double SPARE_UNTIL = 0.25;

    public static HeapShares ofThisProcess(List<Role> roles) {
        return new HeapShares(Runtime.getRuntime().maxMemory(), roles);
    }

    /**
     * The default of what requests may hold, while tables take so many bytes and a store lists so many objects. It gives way
     * to those, since all shares don't fit at once: in a small heap, buffers of a few megabytes take up to twice their size.
     */
    public long budgetBytes(long heldTableBytes, long objects) {
        long most = heapBytes / (roles.contains(Role.BUILD) ? 4 : 3);
        long least = roles.contains(Role.BUILD) && !buildsBesideStorage() ? most : heapBytes / 8;
        double filled =
                Math.max((double) heldTableBytes / tableBytes(), (double) objects * OBJECT_BYTES / objectBytes());
        return least + (long) ((most - least) * Math.clamp((1 - filled) / (1 - SPARE_UNTIL), 0.0, 1.0));
    }

    /** The default of {@link Settings#cacheBytes}, of which each role holds one or more. */
    public long cacheBytes() {
        if (roles.size() != 1) {
            return heapBytes / 32;
        }
        return switch (roles.getFirst()) {
            case BUILD -> heapBytes / 8;
            case COMMIT -> heapBytes / 16;
            case POINTER, STORE, SERVE -> heapBytes / 32;
        };
    }

    /** For the map's records and the node's copies. */
    public long tableBytes() {
        if (buildsBesideStorage()) {
            return heapBytes / 16;
        }
        if (roles.size() == 1) {
            return switch (roles.getFirst()) {
                case BUILD -> heapBytes / 8;
                case STORE -> heapBytes / 4;
                case POINTER, COMMIT -> heapBytes * 2 / 5;
                case SERVE -> heapBytes / 2;
            };
        }
        return heapBytes / (roles.stream().allMatch(HeapShares::isStorage) ? 5 : 8);
    }

    /** For a store node's list of its objects. */
    public long objectBytes() {
        if (buildsBesideStorage()) {
            return heapBytes / 16;
        }
        return heapBytes / (hasSeveralRoles() ? 8 : 3);
    }

    private boolean hasSeveralRoles() {
        return roles.size() > 1;
    }

    private boolean buildsBesideStorage() {
        return roles.contains(Role.BUILD) && roles.stream().anyMatch(HeapShares::isStorage);
    }

    private static boolean isStorage(Role role) {
        return role == Role.POINTER || role == Role.STORE;
    }
}
