package almanac.bench;

import static java.util.Objects.requireNonNull;

import almanac.client.Lookups;
import almanac.server.config.NodeConfig;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One event loop's way to the copies. Every answer that comes through it is checked. Use it only on that loop. */
final class Reader {
    enum Protocol {
        RESP,
        HTTP,
        LIBRARY
    }

    private static final int HTTP_CONNECTIONS = 32;
    private static final int CATCH_UP_MILLIS = 20;
    private static final int RETRY_MILLIS = 10;
    private static final int LONGEST_RETRY_MILLIS = 500;
    private static final long PATIENCE_NANOS = TimeUnit.MINUTES.toNanos(2);

    final EventLoop loop;
    private final Model model;
    final Checker checker;
    private final Link[][] links;
    private final @Nullable Link viaLibrary;

    /** Over RESP it has so many connections to each serving node; HTTP, which does not pipeline, may open more. */
    Reader(
            EventLoop loop,
            List<NodeConfig> serving,
            Credentials credentials,
            Model model,
            Protocol protocol,
            int connections,
            Supplier<Lookups> library) {
        this.loop = loop;
        this.model = model;
        checker = new Checker(model);
        links = new Link[serving.size()][connections];
        viaLibrary = protocol == Protocol.LIBRARY ? new LibraryLink(loop, library.get(), model.dataset, checker) : null;
        for (int copy = 0; copy < links.length; copy++) {
            NodeConfig node = serving.get(copy);
            if (viaLibrary != null) {
                Arrays.fill(links[copy], viaLibrary);
            } else if (protocol == Protocol.HTTP) {
                Arrays.fill(
                        links[copy],
                        new HttpLink(
                                new HttpNode(loop, node.url(), credentials, Math.max(connections, HTTP_CONNECTIONS)),
                                model.dataset,
                                checker));
            } else {
                InetSocketAddress address = new InetSocketAddress(node.host(), requireNonNull(node.respPort()));
                Arrays.setAll(links[copy], _ -> new RespLink(loop, address, credentials, model, checker));
            }
        }
        loop.execute(this::keepChecking);
    }

    /** Between two timers the loop looks at its sockets. */
    private void keepChecking() {
        loop.schedule(
                this::keepChecking,
                checker.catchUp() ? 1 : TimeUnit.MILLISECONDS.toNanos(CATCH_UP_MILLIS),
                TimeUnit.NANOSECONDS);
    }

    /** Takes the connections in turn, each for about a millisecond, so that lookups sent together can share a write. */
    static int connectionAt(long nanos) {
        return (int) (nanos >> 20);
    }

    /** Sends a lookup on the copy's connection of that number, modulo how many there are. */
    void send(int connection, int table, int copy, int[] keys, long minVersion, Lookup.Listener listener) {
        link(connection, copy)
                .send(new Lookup(table, copy, keys, minVersion, model.seenVersion(table, copy), listener));
    }

    void send(int connection, MixedLookup lookup) {
        link(connection, lookup.parts()[0].copy()).send(lookup);
    }

    /** The same, as a request for each key. */
    void sendEach(int connection, MixedLookup lookup) {
        link(connection, lookup.parts()[0].copy()).sendEach(lookup);
    }

    private Link link(int connection, int copy) {
        return links[copy][Math.floorMod(connection, links[copy].length)];
    }

    /** Asks each of the copies until it has answered at the version. The listener is told once, when the last has. */
    void sendToAll(int table, int[] holders, int[] keys, long version, Lookup.Listener listener) {
        int[] copies = viaLibrary == null ? holders : Arrays.copyOf(holders, 1);
        Lookup.Listener last = Lookup.Listener.afterAll(copies.length, listener);
        for (int copy : copies) {
            insist(table, copy, keys, version, last, System.nanoTime());
        }
    }

    private void insist(int table, int copy, int[] keys, long version, Lookup.Listener listener, long startNanos) {
        send(connectionAt(System.nanoTime()), table, copy, keys, version, error -> {
            if (error == null || System.nanoTime() - startNanos > PATIENCE_NANOS) {
                listener.done(error == null ? null : model.describe(table, copy) + " keeps answering " + error);
            } else {
                model.findings.error("probe " + error);
                // As a client backs off. Otherwise the probes of an outage would take cores from the nodes that start.
                long waitedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
                loop.schedule(
                        () -> insist(table, copy, keys, version, listener, startNanos),
                        Math.clamp(waitedMillis / 4, RETRY_MILLIS, LONGEST_RETRY_MILLIS),
                        TimeUnit.MILLISECONDS);
            }
        });
    }

    /** Judges the answers that still wait. Call it from another thread, once all writes have ended. */
    void finish() {
        loop.submit(checker::finish).syncUninterruptibly();
    }
}
