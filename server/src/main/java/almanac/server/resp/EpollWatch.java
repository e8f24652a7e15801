package almanac.server.resp;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.Native;
import java.lang.reflect.Method;

/**
 * Keeps a half-closed connection in its epoll set. Netty 4.2.21 takes a socket out once no event is wanted, and then fails to put
 * it back: the next wait to read or write closes it. So a flag that names no new event stays set. On the connection's event loop.
 */
final class EpollWatch {
    private static final Method SET_FLAG = findSetFlag();

    private EpollWatch() {}

    /** The kernel reports errors whether or not they are asked for. */
    static void keep(Channel channel) {
        if (channel instanceof EpollSocketChannel) {
            set(channel, Native.EPOLLERR);
        }
    }

    /** Nothing reads from here on, so a reset would be reported again and again until the next write. */
    static void inputEnded(Channel channel) {
        if (channel instanceof EpollSocketChannel) {
            set(channel, Native.EPOLLET);
        }
    }

    private static void set(Channel channel, int flag) {
        try {
            SET_FLAG.invoke(channel, flag);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    private static Method findSetFlag() {
        try {
            Method method = Class.forName(
                            "io.netty.channel.epoll.AbstractEpollChannel", false, Channel.class.getClassLoader())
                    .getDeclaredMethod("setFlag", int.class);
            method.setAccessible(true);
            return method;
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("This Netty has no setFlag", e);
        }
    }
}
