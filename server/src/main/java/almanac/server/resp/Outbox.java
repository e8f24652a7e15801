package almanac.server.resp;

import almanac.format.bytes.Reused;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Holds a turn's replies until they go straight to their sockets. Through a channel's own buffers and handlers, a short
 * reply costs about as much as finding its row. One for each loop.
 */
final class Outbox {
    private static final int BYTES = 512 << 10;

    private final ByteBuffer bytes = ByteBuffer.allocateDirect(BYTES);
    private int size;

    int size() {
        return size;
    }

    /** Takes all that the writer holds, if there is room. */
    boolean take(RespWriter out) {
        boolean fits = out.size() <= BYTES - size;
        if (fits) {
            size += out.moveTo(bytes, size);
        }
        return fits;
    }

    /** Returns how far the socket took them. A failure is left for the channel to meet. */
    int send(FileDescriptor socket, int from, int to) {
        try {
            return from + socket.write(bytes, from, to);
        } catch (IOException _) {
            return from;
        }
    }

    ByteBuf copy(Channel connection, int from, int to) {
        return connection.alloc().ioBuffer(to - from).writeBytes(bytes.slice(from, to - from));
    }

    void clear() {
        Reused.spoil(bytes, size);
        size = 0;
    }
}
