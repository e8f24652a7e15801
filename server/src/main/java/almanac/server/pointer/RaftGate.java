package almanac.server.pointer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.UUID;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;

/**
 * Guards the Raft port. Ratis can't add a header to its calls, but each one carries the group's id, so that id is an
 * HMAC of the cluster's secret and serves as the token. Only votes, appends, snapshot notices and hand-overs get
 * through: Ratis's own refusals and its admin calls would give the id away.
 */
final class RaftGate implements ServerInterceptor {
    private static final String HMAC = "HmacSHA256";

    private final RaftGroupId group;
    private final byte[] token;
    private final String self;

    RaftGate(String secret, long groupId, String self) {
        this.self = self;
        try {
            Mac mac = Mac.getInstance(HMAC);
            mac.init(new SecretKeySpec(secret.getBytes(UTF_8), HMAC));
            ByteBuffer digest = ByteBuffer.wrap(mac.doFinal(("raft group " + groupId).getBytes(UTF_8)));
            this.group = RaftGroupId.valueOf(new UUID(digest.getLong(), digest.getLong()));
            this.token = group.toByteString().toByteArray();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    RaftGroupId group() {
        return group;
    }

    @Override
    public <Q, A> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
        return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
            private boolean refused;

            @Override
            public void onMessage(Q message) {
                if (!refused && !isFromMember(message)) {
                    refused = true;
                    call.close(Status.PERMISSION_DENIED, new Metadata());
                }
                if (!refused) {
                    super.onMessage(message);
                }
            }

            @Override
            public void onHalfClose() {
                if (!refused) {
                    super.onHalfClose();
                }
            }
        };
    }

    private boolean isFromMember(Object message) {
        RaftRpcRequestProto request = switch (message) {
            case AppendEntriesRequestProto append -> append.getServerRequest();
            case RequestVoteRequestProto vote -> vote.getServerRequest();
            case InstallSnapshotRequestProto notice -> notice.getServerRequest();
            case StartLeaderElectionRequestProto handOver -> handOver.getServerRequest();
            default -> RaftRpcRequestProto.getDefaultInstance();
        };
        // A member that took over another's address must not be counted twice.
        return MessageDigest.isEqual(token, request.getRaftGroupId().getId().toByteArray())
                && request.getReplyId().toStringUtf8().equals(self);
    }
}
