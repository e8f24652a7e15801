package almanac.server.pointer;

import almanac.engine.catalog.Membership;
import almanac.engine.core.Role;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.protocol.RaftPeer;

/** The pointer nodes that this process knows: the members and seeds that it was given, and those that others have named. Any thread. */
final class Contacts {
    private final MemberCalls calls;
    private final Map<String, NodeConfig> heard = new ConcurrentHashMap<>();
    private volatile ClusterConfig given;

    Contacts(ClusterConfig given, MemberCalls calls) {
        this.given = given;
        this.calls = calls;
    }

    void learn(ClusterConfig cluster) {
        given = cluster;
        heard.clear();
    }

    ClusterConfig given() {
        return given;
    }

    List<NodeConfig> all() {
        Map<String, NodeConfig> all = new TreeMap<>(heard);
        given.with(Role.POINTER).forEach(node -> all.put(node.id(), node));
        return List.copyOf(all.values());
    }

    Optional<NodeConfig> find(String id) {
        return all().stream().filter(node -> node.id().equals(id)).findAny();
    }

    NodeConfig known(String id) {
        return find(id).orElseThrow(() -> new IllegalStateException("the address of " + id + " is unknown"));
    }

    RaftPeer peer(String id) {
        return Admission.peer(id, known(id).host() + ":" + known(id).raftPort());
    }

    /** Looks up those of the nodes that are strangers. */
    void lookUp(List<String> ids, Membership members) {
        strangersAmong(ids).forEach(id -> members.find(id).ifPresent(node -> heard.put(id, NodeConfig.of(node))));
    }

    /** Adds the pointer nodes among members that are later than those given. */
    void hear(Membership members) {
        if (members.epoch() > given.epoch()) {
            lookUp(
                    members.nodes().stream()
                            .filter(node -> node.has(Role.POINTER))
                            .map(Membership.Entry::id)
                            .toList(),
                    members);
        }
    }

    /** Asks a member about the strangers that its report names. */
    void inquire(NodeConfig member, Report report) {
        List<String> strangers = strangersAmong(report.listed());
        if (!strangers.isEmpty()) {
            calls.context()
                    .runOnContext(_ -> calls.post(member, Wire.MEMBERS, MemberCalls.EMPTY, MemberCalls.ANSWER_MILLIS)
                            .map(Roll::read)
                            .onSuccess(roll -> roll.members().stream()
                                    .filter(node -> strangers.contains(node.id()))
                                    .forEach(node -> heard.put(node.id(), node))));
        }
    }

    private List<String> strangersAmong(List<String> ids) {
        return ids.stream().filter(id -> find(id).isEmpty()).toList();
    }
}
