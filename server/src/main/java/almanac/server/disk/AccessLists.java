package almanac.server.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;

/** Files' POSIX access control lists, in the form in which Linux keeps them. No bytes stand for no list. */
public final class AccessLists {
    private static final String ATTRIBUTE = "system.posix_acl_access";
    private static final long MOST_BYTES = 64 << 10;
    private static final short OWN_GROUP = 4;

    private static final MethodHandle GET = Libc.returningLong("getxattr", ADDRESS, ADDRESS, ADDRESS, JAVA_LONG);
    private static final MethodHandle SET = Libc.function("setxattr", ADDRESS, ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT);

    private AccessLists() {}

    public static byte[] read(Path file) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment list = arena.allocate(MOST_BYTES);
            long length = Libc.call(GET, Libc.path(arena, file), arena.allocateFrom(ATTRIBUTE), list, MOST_BYTES);
            return list.asSlice(0, Math.max(0, length)).toArray(JAVA_BYTE);
        }
    }

    /** The same list, but for what the file's own group may do. */
    public static byte[] closedToTheGroup(byte[] list) {
        ByteBuffer entries = ByteBuffer.wrap(list.clone()).order(ByteOrder.LITTLE_ENDIAN);
        // After the version, each entry has a kind and rights of two bytes each, and an id of four.
        for (int at = Integer.BYTES; at < list.length; at += 8) {
            if (entries.getShort(at) == OWN_GROUP) {
                entries.putShort(at + 2, (short) 0);
            }
        }
        return entries.array();
    }

    /** A list also sets the file's mode. Returns false if it can't be written, as on a file system without lists. */
    public static boolean write(Path file, byte[] list) {
        try (Arena arena = Arena.ofConfined()) {
            return Libc.call(
                            SET,
                            Libc.path(arena, file),
                            arena.allocateFrom(ATTRIBUTE),
                            arena.allocateFrom(JAVA_BYTE, list),
                            (long) list.length,
                            0)
                    == 0;
        }
    }
}
