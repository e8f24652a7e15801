package almanac.server.pointer;

import almanac.engine.catalog.Membership;
import almanac.engine.core.Role;
import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;

/**
 * The voters at some point of a log, sorted. Both lists are empty where that isn't known.
 *
 * @param before during a change, those from before it, whose majority is needed too; otherwise empty
 */
record Voters(List<String> now, List<String> before) {
    static final Voters UNKNOWN = of(List.of());

    static Voters of(List<String> settled) {
        return new Voters(settled, List.of());
    }

    static Voters of(RaftConfigurationProto entry) {
        return new Voters(
                idsOf(ProtoUtils.toRaftPeers(entry.getPeersList())),
                idsOf(ProtoUtils.toRaftPeers(entry.getOldPeersList())));
    }

    static List<String> idsOf(Collection<RaftPeer> peers) {
        return peers.stream().map(peer -> peer.getId().toString()).sorted().toList();
    }

    /** A cold start from this log waits for {@linkplain #all all} of these, and the {@linkplain #certain certain} ones vote. */
    static Voters ofColdStart(Image log, @Nullable Membership inLog, ClusterConfig known) {
        Voters voters = log.voters();
        if (log.position().equals(Position.FORMATTED)) {
            voters = of(known.policy()
                    .firstVoters(known.with(Role.POINTER).stream()
                            .map(NodeConfig::member)
                            .toList()));
        } else if (voters.equals(UNKNOWN)) {
            // Up to release 0.2.0, every pointer node voted.
            voters = of(namesOf(known.voters()));
        }
        if (voters.all().size() > 1) {
            return voters;
        }
        if (inLog != null && inLog.voters().size() > 1 && inLog.voters().containsAll(voters.now())) {
            return of(inLog.voters());
        }
        // No other voter can tell a sole one that its disk is from before the group grew, so it waits for the spares
        // too.
        Membership members = known.membership();
        Stream<String> spares = namesOf(known.with(Role.POINTER)).stream()
                .filter(id -> members == null
                        || members.find(id).stream().allMatch(spare -> spare.state() == Membership.State.STAYING));
        return new Voters(
                voters.now(),
                Stream.concat(voters.now().stream(), spares).distinct().sorted().toList());
    }

    static List<String> namesOf(List<NodeConfig> nodes) {
        return nodes.stream().map(NodeConfig::id).sorted().toList();
    }

    static Voters read(Decoder in) {
        return new Voters(in.list(Decoder::text), in.list(Decoder::text));
    }

    Encoder write(Encoder out) {
        return out.list(now, (id, _) -> out.text(id)).list(before, (id, _) -> out.text(id));
    }

    /** Those that a later entry may have reached. */
    List<String> all() {
        return Stream.concat(now.stream(), before.stream()).distinct().sorted().toList();
    }

    /** Those that vote whether or not the change takes effect. */
    List<String> certain() {
        return before.isEmpty() ? now : now.stream().filter(before::contains).toList();
    }
}
