package almanac.server.pointer;

import almanac.server.config.NodeConfig;
import java.util.List;
import tools.jackson.databind.json.JsonMapper;

/** The pointer nodes in a member's cluster.json, for a caller whose own file is older. */
record Roll(List<NodeConfig> members) {
    static Roll read(byte[] bytes) {
        return JsonMapper.shared().readValue(bytes, Roll.class);
    }

    byte[] toBytes() {
        return JsonMapper.shared().writeValueAsBytes(this);
    }
}
