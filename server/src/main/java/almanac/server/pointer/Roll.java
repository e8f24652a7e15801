package almanac.server.pointer;

import almanac.server.config.NodeConfig;
import java.util.List;
import tools.jackson.databind.json.JsonMapper;

/** The pointer nodes that a member knows, for a caller that knows fewer. */
record Roll(List<NodeConfig> members) {
    static Roll read(byte[] bytes) {
        return JsonMapper.shared().readValue(bytes, Roll.class);
    }

    byte[] toBytes() {
        return JsonMapper.shared().writeValueAsBytes(this);
    }
}
