package almanac.server.pointer;

import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.util.AutoCloseableLock;

/** Ratis purges only closed segments, and has no call that closes one. These are its own steps after it has installed a snapshot. */
final class OpenSegment {
    private OpenSegment() {}

    /** Has the next entry begin a new file. False if it must be tried again. */
    static boolean close(RaftLog log) {
        try (AutoCloseableLock _ = ((SegmentedRaftLog) log).writeLock()) {
            Object cache = field(log, "cache");
            Object open = method(cache, "getOpenSegment").invoke(cache);
            if (open == null) {
                return true;
            }
            // Closing counts its entries as written, but only its first flush syncs the folder.
            if ((long) method(open, "getStartIndex").invoke(open) > log.getFlushIndex()) {
                return false;
            }
            Object worker = field(log, "fileLogWorker");
            method(worker, "closeLogSegment", LogSegment.class).invoke(worker, open);
            method(cache, "rollOpenSegment", boolean.class).invoke(cache, false);
            return true;
        } catch (InvocationTargetException e) {
            throw new IllegalStateException("the log's segment can't be closed", e.getCause());
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis has another log", e);
        }
    }

    private static Object field(RaftLog log, String name) throws ReflectiveOperationException {
        Field field = SegmentedRaftLog.class.getDeclaredField(name);
        field.setAccessible(true);
        return field.get(log);
    }

    private static Method method(Object owner, String name, Class<?>... parameters) throws NoSuchMethodException {
        Method method = owner.getClass().getDeclaredMethod(name, parameters);
        method.setAccessible(true);
        return method;
    }
}
