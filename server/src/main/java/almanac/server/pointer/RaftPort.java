package almanac.server.pointer;

import almanac.server.disk.Threads;
import almanac.server.net.Sockets;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.thirdparty.com.google.protobuf.Message;
import org.apache.ratis.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where other members call Ratis. Each connection has a thread, so a long message holds up no heartbeat or vote.
 * Whatever is refused or fails closes its connection without a word, since Ratis's errors would give the token away.
 */
final class RaftPort implements Closeable {
    /** Beyond so many callers that have yet to show a token, the oldest is closed. */
    static final int MOST_STRANGERS = 64;

    private static final int GREETING_MILLIS = 60_000;
    private static final Logger LOG = LoggerFactory.getLogger(RaftPort.class);

    private final Sockets sockets;
    private final RaftGate gate;
    private final SyncedAppends ratis;
    private final ServerSocket listener = new ServerSocket();
    private final Set<Socket> open = ConcurrentHashMap.newKeySet();
    private final SequencedSet<Socket> strangers = new LinkedHashSet<>();
    private final Thread accepting;

    RaftPort(InetSocketAddress address, Sockets sockets, RaftGate gate, SyncedAppends ratis) throws IOException {
        this.sockets = sockets;
        this.gate = gate;
        this.ratis = ratis;
        try {
            listener.setReuseAddress(true);
            listener.bind(address, 16 * MOST_STRANGERS);
        } catch (IOException e) {
            listener.close();
            throw new IOException("can't listen on " + address + ": " + e.getMessage(), e);
        }
        this.accepting = Thread.ofPlatform().name("raft-port").daemon().start(this::acceptAll);
    }

    private void acceptAll() {
        while (!listener.isClosed()) {
            try {
                Socket socket = listener.accept();
                open.add(socket);
                synchronized (strangers) {
                    if (strangers.add(socket) && strangers.size() > MOST_STRANGERS) {
                        IOUtils.cleanup(LOG, strangers.removeFirst());
                    }
                }
                Thread.ofPlatform().name("raft-called").daemon().start(() -> serve(socket));
            } catch (IOException e) {
                if (!listener.isClosed()) {
                    LOG.debug("the Raft port can't accept a connection now", e);
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
                }
            }
        }
    }

    private void serve(Socket socket) {
        try (socket;
                RaftLink link = new RaftLink(sockets.accept(socket, GREETING_MILLIS))) {
            gate.check(link.receiveGreeting());
            forgetStranger(socket);
            while (true) {
                Message request = link.receive();
                ratis.answer(gate.letIn(request)).whenComplete((reply, failure) -> {
                    if (failure != null || !trySend(link, gate.letOut(reply, request))) {
                        link.close();
                    }
                });
            }
        } catch (IOException | RuntimeException e) {
            LOG.debug("a connection to the Raft port has ended", e);
        } finally {
            forgetStranger(socket);
            open.remove(socket);
        }
    }

    private void forgetStranger(Socket socket) {
        synchronized (strangers) {
            strangers.remove(socket);
        }
    }

    private static boolean trySend(RaftLink link, Message reply) {
        try {
            link.send(reply);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** The port is free when it returns. */
    @Override
    public void close() throws IOException {
        listener.close();
        try {
            Threads.join(accepting);
        } finally {
            open.forEach(socket -> IOUtils.cleanup(LOG, socket));
        }
    }
}
