package almanac.server.pointer;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.util.ProtoUtils;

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
