package almanac.engine;

import java.util.List;

/**
 * How a node divides its heap. Each role of a node with several fills bounds of its own, so those are smaller there, and
 * add up to less than the heap.
 */
public record HeapShares(long heapBytes, List<Role> roles) {
    public static HeapShares ofThisProcess(List<Role> roles) {
        return new HeapShares(Runtime.getRuntime().maxMemory(), roles);
    }

    /** The default of what requests may hold. In a small heap, their buffers of a few megabytes take up to twice their size. */
    public long budgetBytes() {
        if (roles.contains(Role.BUILD)) {
            return heapBytes / (buildsBesideStorage() ? 8 : 4);
        }
        return heapBytes / (hasSeveralRoles() ? 8 : 3);
    }

    /** The default of {@link Settings#cacheBytes}, of which each role holds one or more. */
    public long cacheBytes() {
        return heapBytes / (hasSeveralRoles() ? 32 : 8);
    }

    /** For the map's records and the node's copies. */
    public long tableBytes() {
        if (buildsBesideStorage()) {
            return heapBytes / 16;
        }
        if (!hasSeveralRoles()) {
            return heapBytes / (roles.contains(Role.BUILD) ? 8 : 2);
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
