package almanac.server.pointer;

import almanac.server.net.SocketStreams;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.SocketTimeoutException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.Message;

/**
 * One connection to a Raft port. The caller begins with its {@linkplain RaftGate token}. Then each of Ratis's messages travels as
 * a byte for its kind, four for its length, and its protobuf. One thread reads; any may write or close.
 */
final class RaftLink implements Closeable {
    /** How long a member may take over anything but a sync of entries. */
    static final int ANSWER_MILLIS = 3000;

    private static final int TOKEN_BYTES = 16;

    /** Ratis limits only the entries, and not what frames each of them. */
    private static final int MOST_BYTES = 2 * RaftSettings.APPEND_BYTES;

    /** A kind's number is its place here. */
    private static final List<Message> KINDS = List.of(
            AppendEntriesRequestProto.getDefaultInstance(),
            AppendEntriesReplyProto.getDefaultInstance(),
            RequestVoteRequestProto.getDefaultInstance(),
            RequestVoteReplyProto.getDefaultInstance(),
            InstallSnapshotRequestProto.getDefaultInstance(),
            InstallSnapshotReplyProto.getDefaultInstance(),
            StartLeaderElectionRequestProto.getDefaultInstance(),
            StartLeaderElectionReplyProto.getDefaultInstance());

    private static final List<?> CLASSES = KINDS.stream().map(Message::getClass).toList();

    private final SocketStreams streams;
    private final DataInputStream in;
    private final DataOutputStream out;
    private final AtomicInteger unanswered = new AtomicInteger();
    private volatile long waitsSinceNanos;

    RaftLink(SocketStreams streams) {
        this.streams = streams;
        this.in = new DataInputStream(new BufferedInputStream(streams.in()));
        this.out = new DataOutputStream(new BufferedOutputStream(streams.out(), 64 << 10));
    }

    synchronized void greet(ByteString token) throws IOException {
        token.writeTo(out);
        out.flush();
    }

    /** After it, a member may be silent for as long as it likes. */
    ByteString receiveGreeting() throws IOException {
        byte[] token = new byte[TOKEN_BYTES];
        in.readFully(token);
        streams.socket().setSoTimeout(0);
        return ByteString.copyFrom(token);
    }

    /** Blocks while the other side doesn't read, until the link is closed. */
    synchronized void send(Message message) throws IOException {
        out.writeByte(CLASSES.indexOf(message.getClass()));
        out.writeInt(message.getSerializedSize());
        message.writeTo(out);
        out.flush();
    }

    Message receive() throws IOException {
        return receiveRestOf(in.readUnsignedByte());
    }

    /** Sends a request whose answer {@link #awaitAnswer} is to expect. Answers may come in any order. */
    void ask(Message request) throws IOException {
        if (unanswered.get() == 0) {
            waitsSinceNanos = System.nanoTime();
        }
        unanswered.incrementAndGet();
        send(request);
    }

    /** Throws {@link SocketTimeoutException} once answers have been due for so long, and none has come. */
    <A extends Message> A awaitAnswer(Class<A> kind, int patienceMillis) throws IOException {
        int number = awaitKind(patienceMillis);
        streams.socket().setSoTimeout(patienceMillis);
        Message answer = receiveRestOf(number);
        waitsSinceNanos = System.nanoTime();
        if (unanswered.decrementAndGet() < 0 || !kind.isInstance(answer)) {
            throw new ProtocolException("nobody asked for a message of kind " + number);
        }
        return kind.cast(answer);
    }

    /** For a link with no other request under way. */
    <A extends Message> A call(Message request, Class<A> kind) throws IOException {
        ask(request);
        return awaitAnswer(kind, ANSWER_MILLIS);
    }

    private int awaitKind(int patienceMillis) throws IOException {
        for (long leftMillis = patienceMillis; ; ) {
            streams.socket().setSoTimeout((int) leftMillis);
            try {
                return in.readUnsignedByte();
            } catch (SocketTimeoutException e) {
                long waitedNanos = unanswered.get() == 0 ? 0 : System.nanoTime() - waitsSinceNanos;
                leftMillis = patienceMillis - TimeUnit.NANOSECONDS.toMillis(waitedNanos);
                if (leftMillis <= 0) {
                    throw e;
                }
            }
        }
    }

    private Message receiveRestOf(int kind) throws IOException {
        int length = in.readInt();
        if (kind >= KINDS.size() || length < 0 || length > MOST_BYTES) {
            throw new ProtocolException("there is no message of kind " + kind + " with " + length + " bytes");
        }
        byte[] bytes = new byte[length];
        in.readFully(bytes);
        return KINDS.get(kind).getParserForType().parseFrom(bytes);
    }

    @Override
    public void close() {
        streams.close();
    }
}
