package almanac.server.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.lang.management.MemoryUsage;
import javax.management.NotificationEmitter;

/**
 * Keeps ZGC's soft limit a little above what the node holds. Left alone, ZGC takes memory until the heap is full, and
 * that memory is the copies' page cache. Collecting by the clock would bound it too, but such a cycle takes all of the
 * collector's threads at once, and edits wait for that: see journal/edit-tail.md.
 */
public final class HeapGoal {
    private static final String OPTION = "SoftMaxHeapSize";
    private static final long MOST_ROOM_BYTES = 512 << 20;

    private HeapGoal() {}

    /** Does nothing under another collector, or if the operator has set the limit or a clock for young collections. */
    public static void follow() {
        HotSpotDiagnosticMXBean options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        if (!Boolean.parseBoolean(options.getVMOption("UseZGC").getValue())
                || options.getVMOption(OPTION).getOrigin() == VMOption.Origin.VM_CREATION
                || Double.parseDouble(
                                options.getVMOption("ZCollectionIntervalMinor").getValue())
                        > 0) {
            return;
        }
        MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
        Runnable adjust = () -> options.setVMOption(OPTION, Long.toString(after(memory.getHeapMemoryUsage())));
        adjust.run();
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            if (collector.getName().endsWith("Cycles")) {
                ((NotificationEmitter) collector).addNotificationListener((_, _) -> adjust.run(), null, null);
            }
        }
    }

    /** The size up to which the heap may grow before it is collected. */
    static long now() {
        return Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption(OPTION)
                .getValue());
    }

    /** The limit for a heap that has just been collected. What it was given at the start is there to be used. */
    static long after(MemoryUsage heap) {
        long roomBytes = Math.min(MOST_ROOM_BYTES, heap.getMax() / 4);
        return Math.min(heap.getMax(), Math.max(heap.getInit(), heap.getUsed() * 3 / 2 + roomBytes));
    }
}
