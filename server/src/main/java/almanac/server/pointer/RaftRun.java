package almanac.server.pointer;

import almanac.engine.Role;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.config.TlsFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.ExitUtils;

/** One life of a Ratis server, from an image and an empty log until it is closed. */
final class RaftRun implements AutoCloseable {
    private static final long MAX_PURGE_DELAY_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final RaftSettings settings;
    private final Path folder;
    private final PointerMap map;
    private final MapStateMachine machine;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final LeaderWatch watch;
    private final DiskWatch diskWatch;
    private long nextSnapshotAtBytes;
    private long purgedNanos = System.nanoTime();

    RaftRun(ClusterConfig cluster, NodeConfig node, Path folder, Image image, long term, Runnable onChange)
            throws IOException {
        this.settings = RaftSettings.of(cluster);
        this.folder = folder;
        this.map = new PointerMap(image, settings.ringBytes());
        this.machine = new MapStateMachine(map, term, onChange);
        this.nextSnapshotAtBytes = settings.snapshotBytes();

        RaftGate gate = new RaftGate(cluster.secret(), image.position().groupId());
        Parameters parameters = new Parameters();
        GrpcConfigKeys.Server.setServicesCustomizer(parameters, (builder, _) -> builder.intercept(gate));
        if (cluster.usesTls()) {
            TlsFiles files = TlsFiles.of(cluster, node.host());
            GrpcConfigKeys.TLS.setConf(
                    parameters,
                    new GrpcTlsConfig(
                            files.key().toFile(),
                            files.certificate().toFile(),
                            files.authorities().toFile(),
                            /* mTlsEnabled= */ false));
        }
        List<RaftPeer> peers = cluster.with(Role.POINTER).stream()
                .map(peer -> RaftPeer.newBuilder()
                        .setId(peer.id())
                        .setAddress(peer.host() + ":" + peer.raftPort())
                        .build())
                .toList();
        // Otherwise a port that is in use ends the whole process.
        ExitUtils.disableSystemExit();
        this.server = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(node.id()))
                .setGroup(RaftGroup.valueOf(gate.group(), peers))
                .setProperties(settings.properties(node, folder))
                .setParameters(parameters)
                .setStateMachine(machine)
                .setOption(RaftStorage.StartupOption.FORMAT)
                .build();
        try {
            server.start();
            this.division = server.getDivision(gate.group());
        } catch (IOException | RuntimeException e) {
            server.close();
            throw e;
        }
        this.watch = new LeaderWatch(server, division, settings);
        this.diskWatch = new DiskWatch(server, division, settings);
        diskWatch.start();
    }

    /** Commits an entry and returns its outcome. A repeat of a recent call gets the first one's outcome. */
    CompletableFuture<byte[]> submit(UUID client, long call, byte[] entry) {
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(ClientId.valueOf(client))
                .setCallId(call)
                .setServerId(server.getId())
                .setGroupId(division.getMemberId().getGroupId())
                .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
                .setType(RaftClientRequest.writeRequestType())
                .build();
        try {
            return server.submitClientRequestAsync(request)
                    .thenCompose(reply -> reply.isSuccess()
                            ? CompletableFuture.completedFuture(
                                    reply.getMessage().getContent().toByteArray())
                            : CompletableFuture.failedFuture(reply.getException()));
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /**
     * The log is kept back to the snapshot before, so that a follower that lags a little needs no image. It is kept
     * longer for a member that is catching up, whose image would otherwise be too old by the time it is installed.
     */
    void snapshotIfDue(boolean otherIsCatchingUp) throws IOException {
        long appliedBytes = machine.appliedBytes();
        if (appliedBytes >= nextSnapshotAtBytes) {
            long previousIndex = machine.getLatestSnapshot().getIndex();
            Image image = map.image();
            long snapshotBytes = MemberDisk.writeSnapshot(folder, image);
            machine.snapshotTaken(image.position());
            if (!otherIsCatchingUp || System.nanoTime() - purgedNanos > MAX_PURGE_DELAY_NANOS) {
                division.getRaftLog().purge(previousIndex);
                purgedNanos = System.nanoTime();
            }
            nextSnapshotAtBytes = appliedBytes + Math.max(settings.snapshotBytes(), snapshotBytes);
        }
    }

    /** gRPC backs off for up to two minutes from a peer that was away, which would hold up the next election. */
    void reconnect(String peer) {
        if (!division.getInfo().isLeader()) {
            server.getServerRpc().handleException(RaftPeerId.valueOf(peer), new IOException("it is back"), true);
        }
    }

    LeaderWatch watch() {
        return watch;
    }

    PointerMap map() {
        return map;
    }

    long term() {
        return division.getInfo().getCurrentTerm();
    }

    String role() {
        return division.getInfo().getCurrentRole().name().toLowerCase(Locale.ROOT);
    }

    /** True for a leader that has applied all that earlier leaders committed. */
    boolean leads() {
        return division.getInfo().isLeaderReady();
    }

    boolean knowsLeader() {
        return division.getInfo().getLeaderId() != null;
    }

    boolean isBehindLeadersLog() {
        return machine.isBehindLeadersLog() && !division.getInfo().isLeader();
    }

    /** Why this run can't go on, such as a full disk. */
    Optional<String> failure() {
        return division.getInfo().isAlive()
                ? Optional.ofNullable(machine.logFailure()).map(Throwable::toString)
                : Optional.of("Ratis has closed");
    }

    @Override
    public void close() throws IOException {
        diskWatch.close();
        server.close();
    }
}
