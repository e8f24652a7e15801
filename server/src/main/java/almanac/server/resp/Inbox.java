package almanac.server.resp;

import almanac.format.bytes.Reused;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;

/**
 * Has all of a thread's connections read into one buffer. It suits only those whose handlers keep none of it, unlike TLS.
 *
 * <p>The buffer belongs to the thread that reads, and not to this object. Netty keeps a channel's first handle for good, also when
 * the channel moves to another thread or is given another allocator.
 */
final class Inbox extends DefaultMaxMessagesRecvByteBufAllocator {
    private static final int BYTES = 64 << 10;

    private static final FastThreadLocal<ByteBuf> OF_THREAD = new FastThreadLocal<>() {
        @Override
        protected ByteBuf initialValue() {
            return Unpooled.unreleasableBuffer(Unpooled.directBuffer(BYTES, BYTES));
        }
    };

    /** A connection that is behind must read several times as much as a turn answers. It stops earlier by itself if it isn't. */
    Inbox() {
        super(4);
    }

    @Override
    public ExtendedHandle newHandle() {
        return new MaxMessageHandle() {
            @Override
            public ByteBuf allocate(ByteBufAllocator allocator) {
                ByteBuf bytes = OF_THREAD.get();
                Reused.spoil(bytes.internalNioBuffer(0, BYTES), bytes.writerIndex());
                return bytes.clear();
            }

            @Override
            public int guess() {
                return BYTES;
            }
        };
    }
}
