package almanac.client;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One connection on which tables are followed. It hands each its frames, and dates what the node says of their freshness. */
final class FollowLink extends ChannelInboundHandlerAdapter {
    /** A node speaks twice a second. Silence is counted in ticks, so that a pause of this process isn't taken for it. */
    private static final long SILENT_TICKS = 2000 / LocalTables.TICK_MILLIS;

    private static final long INFO_MILLIS = 10_000;

    /** How far two clocks may drift apart in that time. */
    private static final long DRIFT_MILLIS = 10;

    private static final int IDLE_BYTES = 16 << 10;

    final Routes.Target target;

    /** When the node was last known to be current. */
    long currentAsOfMillis = LocalClock.NEVER;

    /** When it last brought a part of a whole table, or of a change. Other tables may be waiting behind that. */
    long loadedAtMillis = LocalClock.NEVER;

    private final FollowLinks links;
    private final Loop loop;
    private final String token;
    private final Map<String, Followed> followed = new LinkedHashMap<>();

    /** For each name, the {@code UNFOLLOW}s that the node has yet to confirm. Its frames until then are for nobody. */
    private final Map<String, Integer> leaving = new HashMap<>();

    private @Nullable Channel channel;
    private byte[] buffer = new byte[IDLE_BYTES];
    private int buffered;
    private int silentTicks;
    private boolean isReady;
    private boolean isClosed;
    private boolean isFlushComing;
    private boolean awaitsInfo;
    private long infoAskedAtMillis;

    /** Added to a time of the node's, it gives one of this process that is no later. */
    private long clockOffsetMillis = LocalClock.NEVER;

    FollowLink(FollowLinks links, Loop loop, Routes.Target target, String token) {
        this.links = links;
        this.loop = loop;
        this.target = target;
        this.token = token;
    }

    void open(Channel connecting) {
        channel = connecting;
        connecting.closeFuture().addListener(unused -> loop.guard(this::close));
    }

    /** Whether the node has taken the token, and said which cluster it is of. */
    boolean isReady() {
        return isReady;
    }

    void follow(Followed one) {
        one.link = this;
        followed.put(one.name, one);
        send(one.command());
    }

    void unfollow(Followed one) {
        detach(one);
        leaving.merge(one.name, 1, Integer::sum);
        send(RespCommand.of("UNFOLLOW", one.name));
    }

    void tick(long nowMillis) {
        if (++silentTicks > SILENT_TICKS) {
            close();
        } else if (isReady && !awaitsInfo && nowMillis - infoAskedAtMillis > INFO_MILLIS) {
            askForInfo();
        }
    }

    void close() {
        if (!isClosed) {
            isClosed = true;
            isReady = false;
            Objects.requireNonNull(channel).close();
            List<Followed> orphans = List.copyOf(followed.values());
            orphans.forEach(this::detach);
            links.closed(this, orphans);
        }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        channel = context.channel();
        send(RespCommand.of("AUTH", token));
        askForInfo();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        int length = bytes.readableBytes();
        if (buffered + length > buffer.length) {
            buffer = Arrays.copyOf(buffer, buffered + length + buffered / 2);
        }
        bytes.readBytes(buffer, buffered, length).release();
        buffered += length;
        silentTicks = 0;
        int start = 0;
        try {
            while (!isClosed && start < buffered) {
                RespCursor cursor = new RespCursor(buffer, start, buffered);
                takeNext(cursor);
                start = cursor.position();
            }
        } catch (RespCursor.Incomplete moreToCome) {
            // The rest is in the next read.
        }
        buffered -= start;
        System.arraycopy(buffer, start, buffer, 0, start == 0 ? 0 : buffered);
        if (buffered == 0
                && buffer.length > IDLE_BYTES
                && LocalClock.now() - loadedAtMillis > LocalTables.TICK_MILLIS) {
            buffer = new byte[IDLE_BYTES];
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        links.placeWaiting();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        loop.breakIfError(failure);
        System.getLogger(FollowLink.class.getName())
                .log(System.Logger.Level.DEBUG, "Following tables at " + target.node() + " failed", failure);
        loop.guard(this::close);
    }

    private void takeNext(RespCursor cursor) {
        if (cursor.peek() == '+') {
            cursor.line();
        } else if (cursor.peek() == '-') {
            refused(FollowFrame.Refusal.of(cursor.line()));
        } else {
            FollowFrame frame = FollowFrame.read(cursor);
            switch (frame.kind()) {
                case "info" -> takeInfo(frame);
                case "fresh" -> takeFreshness(frame);
                case "unfollowed" ->
                    leaving.computeIfPresent(frame.text(1), (name, left) -> left > 1 ? left - 1 : null);
                default -> {
                    Followed one = addressee(frame.text(1));
                    if (one != null) {
                        one.take(frame);
                    }
                }
            }
        }
    }

    private @Nullable Followed addressee(String name) {
        return leaving.containsKey(name) ? null : followed.get(name);
    }

    private void refused(FollowFrame.Refusal refusal) {
        Followed one = addressee(refusal.name());
        if (!isReady || refusal.name().equals("*")) {
            close();
            links.refused(refusal.problem());
        } else if (one != null) {
            detach(one);
            links.refused(one, refusal);
        }
    }

    private void askForInfo() {
        awaitsInfo = true;
        infoAskedAtMillis = LocalClock.now();
        send(RespCommand.of("FOLLOWINFO"));
    }

    /** The node read its clock after it was asked. A reply that waited behind rows says less than an earlier one. */
    private void takeInfo(FollowFrame frame) {
        awaitsInfo = false;
        clockOffsetMillis = Math.max(clockOffsetMillis - DRIFT_MILLIS, infoAskedAtMillis - frame.number(3) - 1);
        long expiresAtMillis = frame.number(4) < 0 ? LocalClock.FOREVER : infoAskedAtMillis + frame.number(4);
        links.greeted(this, frame.text(1) + " " + frame.text(2), expiresAtMillis);
        isReady = !isClosed;
    }

    private void takeFreshness(FollowFrame frame) {
        long saidAtMillis = frame.number(1) + clockOffsetMillis;
        long usualAge = frame.number(2);
        Map<String, Long> ages = new HashMap<>();
        for (int index = 3; index < frame.size(); index += 2) {
            ages.put(frame.text(index), frame.number(index + 1));
        }
        currentAsOfMillis = usualAge < 0 ? LocalClock.NEVER : saidAtMillis - usualAge;
        for (Followed one : followed.values()) {
            long age = ages.isEmpty() ? usualAge : ages.getOrDefault(one.name, usualAge);
            if (one.isInStep && age >= 0) {
                one.noteCurrent(saidAtMillis - age);
            }
        }
        links.heardOfFreshness();
    }

    private void detach(Followed one) {
        followed.remove(one.name);
        one.link = null;
        one.isInStep = false;
        one.detached();
    }

    private void send(RespCommand command) {
        Channel open = Objects.requireNonNull(channel);
        ByteBuf bytes = open.alloc().buffer(command.length());
        command.writeTo(bytes);
        open.write(bytes, open.voidPromise());
        if (!isFlushComing) {
            isFlushComing = true;
            open.eventLoop().execute(() -> {
                isFlushComing = false;
                open.flush();
            });
        }
    }
}
