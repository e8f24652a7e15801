package almanac.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One pipelined RESP connection, made again when it is lost. Lookups sent in one turn of the loop share one write. */
final class RespLink implements Link {
    private static final int MOST_IN_FLIGHT = 50_000;
    private static final int RECONNECT_MILLIS = 50;
    private static final byte[] LOOKUP = "LOOKUP".getBytes(US_ASCII);

    private final EventLoop loop;
    private final InetSocketAddress address;
    private final Credentials credentials;
    private final Model model;
    private final Checker checker;
    private final byte[] scratch = new byte[RowStyle.MOST_CELL_BYTES];
    private @Nullable Connection connection;

    RespLink(EventLoop loop, InetSocketAddress address, Credentials credentials, Model model, Checker checker) {
        this.loop = loop;
        this.address = address;
        this.credentials = credentials;
        this.model = model;
        this.checker = checker;
    }

    @Override
    public void send(Lookup lookup) {
        if (connection == null) {
            connection = new Connection();
            connection.open();
        }
        connection.send(lookup);
    }

    private final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
        private final Queue<Lookup> inFlight = new ArrayDeque<>();
        private final RespReplies replies = new RespReplies(model.dataset);
        private final Runnable flush = this::flush;
        private @Nullable Channel channel;
        private byte[] unsent = new byte[16 << 10];
        private int unsentBytes;
        private boolean authenticated;

        void open() {
            header('*', 2);
            bulk("AUTH".getBytes(US_ASCII));
            bulk(credentials.token().getBytes(US_ASCII));
            Bootstrap bootstrap = EventLoops.bootstrap(loop, address).handler(this);
            ChannelFuture connecting = bootstrap.connect();
            connecting.addListener(connected -> {
                if (connected.isSuccess()) {
                    channel = connecting.channel();
                    credentials.secure(channel, address);
                    flush();
                }
            });
            // The delay keeps a node that is down from being asked for a connection with every lookup.
            connecting
                    .channel()
                    .closeFuture()
                    .addListener(_ -> loop.schedule(this::lost, RECONNECT_MILLIS, TimeUnit.MILLISECONDS));
        }

        void send(Lookup lookup) {
            if (inFlight.size() == MOST_IN_FLIGHT) {
                loop.execute(() -> lookup.listener().done("backlog_full"));
                return;
            }
            if (unsentBytes == 0) {
                loop.execute(flush);
            }
            inFlight.add(lookup);
            header('*', 3 + lookup.keys().length);
            bulk(LOOKUP);
            bulk(model.nameBytes(lookup.table()));
            bulk(scratch, Row.writeDigits(lookup.minVersion(), Row.digitCount(lookup.minVersion()), scratch, 0));
            RowStyle style = model.dataset.text(lookup.table()).style();
            for (int key : lookup.keys()) {
                bulk(scratch, style.writeKey(model.dataset.sku(key), scratch, 0));
            }
        }

        private void flush() {
            if (channel != null && unsentBytes > 0) {
                channel.writeAndFlush(channel.alloc().ioBuffer(unsentBytes).writeBytes(unsent, 0, unsentBytes));
                unsentBytes = 0;
            }
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf received) {
            replies.append(received);
            authenticated = authenticated || replies.next(null);
            while (authenticated && !inFlight.isEmpty() && replies.next(inFlight.element())) {
                Lookup lookup = inFlight.remove();
                String error = replies.error();
                if (error == null) {
                    checker.check(lookup, replies.version(), replies.rows());
                } else {
                    checker.checkError(lookup, error);
                }
                lookup.listener().done(error);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (!(cause instanceof IOException)) {
                model.findings.violation(() -> "a reply from " + address + " can't be read: " + cause);
            }
            context.close();
        }

        private void lost() {
            connection = null;
            while (!inFlight.isEmpty()) {
                inFlight.remove().listener().done("no_reply");
            }
        }

        private void bulk(byte[] text) {
            bulk(text, text.length);
        }

        private void bulk(byte[] text, int length) {
            header('$', length);
            makeRoom(length + 2);
            System.arraycopy(text, 0, unsent, unsentBytes, length);
            endLine(unsentBytes + length);
        }

        private void header(char type, int number) {
            makeRoom(16);
            unsent[unsentBytes] = (byte) type;
            endLine(Row.writeDigits(number, Row.digitCount(number), unsent, unsentBytes + 1));
        }

        private void endLine(int at) {
            unsent[at] = '\r';
            unsent[at + 1] = '\n';
            unsentBytes = at + 2;
        }

        private void makeRoom(int bytes) {
            if (unsentBytes + bytes > unsent.length) {
                unsent = Arrays.copyOf(unsent, 2 * (unsentBytes + bytes));
            }
        }
    }
}
