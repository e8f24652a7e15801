package almanac.server.pointer;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import java.util.List;
import org.apache.ratis.protocol.RaftPeer;

/** What a member starts Ratis from: an image, and the group's voters at that point of the log. It only travels. */
record Admission(List<RaftPeer> voters, Image image) {

    Admission {
        image = image.among(Voters.of(Voters.idsOf(voters)));
    }

    static Admission read(byte[] bytes) {
        Decoder in = new Decoder(bytes);
        return new Admission(in.list(_ -> peer(in.text(), in.text())), Image.read(in.bytes()));
    }

    static RaftPeer peer(String id, String address) {
        return RaftPeer.newBuilder().setId(id).setAddress(address).build();
    }

    byte[] toBytes() {
        Encoder out = new Encoder();
        out.list(voters, (voter, _) -> out.text(voter.getId().toString()).text(voter.getAddress()));
        return out.bytes(image.toBytes()).toBytes();
    }
}
