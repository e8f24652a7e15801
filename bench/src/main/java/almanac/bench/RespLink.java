package almanac.bench;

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
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One pipelined RESP connection, made again when it is lost. Lookups sent in one turn of the loop share one write. */
final class RespLink implements Link {
    private static final int MOST_IN_FLIGHT = 50_000;
    private static final int RECONNECT_MILLIS = 50;

    /** A command and what becomes of its reply. */
    interface Exchange {
        void write(RespCommands commands);

        /** Takes and checks the reply, if all of it has come. */
        boolean read(RespReplies replies);

        Lookup.Listener listener();
    }

    private final EventLoop loop;
    private final InetSocketAddress address;
    private final Credentials credentials;
    private final Model model;
    private final Checker checker;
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
        send(new LookupExchange(lookup, checker));
    }

    @Override
    public void send(MixedLookup lookup) {
        send(new MgetExchange(lookup, checker));
    }

    void send(Exchange exchange) {
        if (connection == null) {
            connection = new Connection();
            connection.open();
        }
        connection.send(exchange);
    }

    private record LookupExchange(Lookup lookup, Checker checker) implements Exchange {
        @Override
        public void write(RespCommands commands) {
            commands.begin("LOOKUP", 2 + lookup.keys().length);
            commands.table(lookup.table());
            commands.number(lookup.minVersion());
            for (int key : lookup.keys()) {
                commands.key(lookup.table(), key);
            }
        }

        @Override
        public boolean read(RespReplies replies) {
            if (!replies.next(lookup)) {
                return false;
            }
            String error = replies.error();
            if (error == null) {
                checker.check(lookup, replies.version(), replies.rows());
            } else {
                checker.checkError(lookup, error);
            }
            return true;
        }

        @Override
        public Lookup.Listener listener() {
            return lookup.listener();
        }
    }

    private record MgetExchange(MixedLookup lookup, Checker checker) implements Exchange {
        @Override
        public void write(RespCommands commands) {
            commands.begin("MGET", lookup.parts().length);
            for (Lookup part : lookup.parts()) {
                commands.tableAndKey(part.table(), part.keys()[0]);
            }
        }

        @Override
        public boolean read(RespReplies replies) {
            if (!replies.next(lookup)) {
                return false;
            }
            if (replies.error() == null) {
                checker.checkLabelled(lookup.parts(), replies.versions(), replies.rows());
            }
            return true;
        }

        @Override
        public Lookup.Listener listener() {
            return lookup.listener();
        }
    }

    private final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
        private final Queue<Exchange> inFlight = new ArrayDeque<>();
        private final RespReplies replies = new RespReplies(model.dataset);
        private final RespCommands unsent = new RespCommands(model);
        private final Runnable flush = this::flush;
        private @Nullable Channel channel;
        private boolean authenticated;

        void open() {
            unsent.begin("AUTH", 1);
            unsent.text(credentials.token());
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

        void send(Exchange exchange) {
            if (inFlight.size() == MOST_IN_FLIGHT) {
                loop.execute(() -> exchange.listener().done("backlog_full"));
                return;
            }
            if (unsent.isEmpty()) {
                loop.execute(flush);
            }
            inFlight.add(exchange);
            exchange.write(unsent);
        }

        private void flush() {
            if (channel != null && !unsent.isEmpty()) {
                unsent.sendOn(channel);
            }
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf received) {
            replies.append(received);
            authenticated = authenticated || replies.nextOk();
            while (authenticated && !inFlight.isEmpty() && inFlight.element().read(replies)) {
                inFlight.remove().listener().done(replies.error());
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
    }
}
