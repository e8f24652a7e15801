package almanac.server.pointer;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.task.Tasks;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.Message;

/**
 * Guards the Raft port. Each of Ratis's calls carries the group's id, so that id is an HMAC of the cluster's secret, and serves
 * as the token.
 *
 * <p>While the secret is rotated, members that started with different ones have different ids. The gate takes the id of any
 * accepted secret, and shows each side only its own.
 */
final class RaftGate {
    private static final String HMAC = "HmacSHA256";

    private static final long REREAD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Supplier<List<String>> secrets;
    private final long groupId;
    private final RaftGroupId group;
    private final String self;
    private List<ByteString> tokens;
    private long readAtNanos = System.nanoTime();

    /** {@code secrets} gives those that are accepted now, with the current one first. */
    RaftGate(Supplier<List<String>> secrets, long groupId, String self) {
        this.secrets = secrets;
        this.groupId = groupId;
        this.self = self;
        this.tokens = readTokens();
        this.group = RaftGroupId.valueOf(tokens.getFirst());
    }

    static RaftGroupId groupOf(String secret, long groupId) {
        try {
            Mac mac = Mac.getInstance(HMAC);
            mac.init(new SecretKeySpec(secret.getBytes(UTF_8), HMAC));
            ByteBuffer digest = ByteBuffer.wrap(mac.doFinal(("raft group " + groupId).getBytes(UTF_8)));
            return RaftGroupId.valueOf(new UUID(digest.getLong(), digest.getLong()));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    RaftGroupId group() {
        return group;
    }

    /** Throws unless the token is that of a secret which is accepted now. */
    void check(ByteString token) throws ProtocolException {
        for (ByteString known : accepted()) {
            if (MessageDigest.isEqual(known.toByteArray(), token.toByteArray())) {
                return;
            }
        }
        throw new ProtocolException("the caller is no member");
    }

    /** Returns a member's request as Ratis is to see it, and throws for anything else. */
    Message letIn(Message request) throws ProtocolException {
        RaftRpcRequestProto header = requestIn(request);
        ByteString token = header.getRaftGroupId().getId();
        check(token);
        // A member that took over another's address must not be counted twice.
        if (!header.getReplyId().toStringUtf8().equals(self)) {
            throw new ProtocolException("the call is for another member");
        }
        return token.equals(group.toByteString()) ? request : withToken(request, group.toByteString());
    }

    Message letOut(Message reply, Message request) {
        ByteString token = requestIn(request).getRaftGroupId().getId();
        return token.equals(group.toByteString()) ? reply : withToken(reply, token);
    }

    private static RaftRpcRequestProto requestIn(Message message) {
        return switch (message) {
            case AppendEntriesRequestProto append -> append.getServerRequest();
            case RequestVoteRequestProto vote -> vote.getServerRequest();
            case InstallSnapshotRequestProto notice -> notice.getServerRequest();
            case StartLeaderElectionRequestProto handOver -> handOver.getServerRequest();
            default -> RaftRpcRequestProto.getDefaultInstance();
        };
    }

    private synchronized List<ByteString> accepted() {
        if (System.nanoTime() - readAtNanos > REREAD_NANOS) {
            readAtNanos = System.nanoTime();
            Tasks.attempt("read the secrets", () -> tokens = readTokens());
        }
        return tokens;
    }

    private List<ByteString> readTokens() {
        return secrets.get().stream()
                .map(secret -> groupOf(secret, groupId).toByteString())
                .toList();
    }

    /** Every request and reply has the group's id in a header, which is one of its fields. */
    private static Message withToken(Message message, ByteString token) {
        RaftGroupIdProto id = RaftGroupIdProto.newBuilder().setId(token).build();
        Message.Builder copy = message.toBuilder();
        message.getAllFields().forEach((field, value) -> {
            if (value instanceof RaftRpcRequestProto request) {
                copy.setField(field, request.toBuilder().setRaftGroupId(id).build());
            } else if (value instanceof RaftRpcReplyProto reply) {
                copy.setField(field, reply.toBuilder().setRaftGroupId(id).build());
            }
        });
        return copy.build();
    }
}
