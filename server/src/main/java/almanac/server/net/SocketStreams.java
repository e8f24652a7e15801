package almanac.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** A blocking socket's streams. One thread may read while another writes, and any may close it, which ends their waits. */
public record SocketStreams(Socket socket, InputStream in, OutputStream out) implements Closeable {
    public static SocketStreams plain(Socket socket) throws IOException {
        return new SocketStreams(socket, socket.getInputStream(), socket.getOutputStream());
    }

    /** Blocks for the handshake. Java's own TLS sockets would be cold code in a node, and slow just when an election needs them. */
    static SocketStreams secured(Socket socket, SslHandler tls) throws IOException {
        Decrypted in = new Decrypted(socket, tls);
        try {
            for (in.sendCoded(); !tls.handshakeFuture().isSuccess(); ) {
                in.receive();
            }
        } catch (IOException | RuntimeException e) {
            in.close();
            throw e;
        }
        return new SocketStreams(socket, in, in.new Encrypted());
    }

    @Override
    public void close() {
        try (in) {
            socket.close();
        } catch (IOException _) {
            // Nothing more was wanted of it.
        }
    }

    /** Its lock guards the codec, and is never held while the socket is waited for. */
    private static final class Decrypted extends InputStream {
        private static final int PIECE_BYTES = 32 << 10;

        private final Socket socket;
        private final EmbeddedChannel codec;
        private final ReentrantLock sending = new ReentrantLock();
        private final byte[] received = new byte[PIECE_BYTES];
        private @Nullable Throwable failure;

        Decrypted(Socket socket, SslHandler tls) {
            this.socket = socket;
            this.codec = new EmbeddedChannel(tls, new ChannelInboundHandlerAdapter() {
                @Override
                public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                    failure = cause;
                }
            });
        }

        @Override
        public int read() throws IOException {
            return Byte.toUnsignedInt(readNBytes(1)[0]);
        }

        /** The end of the stream is an {@link EOFException}. */
        @Override
        public int read(byte[] bytes, int offset, int most) throws IOException {
            int length;
            while ((length = takePlain(bytes, offset, most)) == 0 && most > 0) {
                receive();
            }
            return length;
        }

        private synchronized int takePlain(byte[] bytes, int offset, int most) {
            int taken = 0;
            while (taken < most && codec.inboundMessages().peek() instanceof ByteBuf plain) {
                int length = Math.min(most - taken, plain.readableBytes());
                if (!plain.readBytes(bytes, offset + taken, length).isReadable()) {
                    codec.<ByteBuf>readInbound().release();
                }
                taken += length;
            }
            return taken;
        }

        private void receive() throws IOException {
            int length = socket.getInputStream().read(received);
            if (length < 0) {
                throw new EOFException("the other node has closed the connection");
            }
            code(open -> open.writeInbound(Unpooled.copiedBuffer(received, 0, length)));
            // TLS may want to answer. A writer that is under way, or else the next, sends that too.
            if (sending.tryLock()) {
                try {
                    sendCoded();
                } finally {
                    sending.unlock();
                }
            }
        }

        private synchronized void code(Consumer<EmbeddedChannel> step) throws IOException {
            if (!codec.isOpen()) {
                throw new EOFException("the connection is closed");
            }
            step.accept(codec);
            if (failure != null) {
                throw new SSLException(failure);
            }
        }

        private void sendCoded() throws IOException {
            for (byte[] coded; (coded = takeCoded()) != null; ) {
                socket.getOutputStream().write(coded);
            }
        }

        private synchronized byte @Nullable [] takeCoded() {
            ByteBuf coded = codec.readOutbound();
            if (coded == null) {
                return null;
            }
            try {
                return ByteBufUtil.getBytes(coded);
            } finally {
                coded.release();
            }
        }

        @Override
        public synchronized void close() {
            codec.finishAndReleaseAll();
        }

        private final class Encrypted extends OutputStream {
            @Override
            public void write(int value) throws IOException {
                write(new byte[] {(byte) value});
            }

            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                sending.lock();
                try {
                    for (int sent = 0; sent < length; sent += PIECE_BYTES) {
                        ByteBuf piece =
                                Unpooled.copiedBuffer(bytes, offset + sent, Math.min(PIECE_BYTES, length - sent));
                        code(open -> open.writeOutbound(piece));
                        sendCoded();
                    }
                } finally {
                    sending.unlock();
                }
            }
        }
    }
}
