package almanac.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class AccessListsTest {
    @Test
    void closingAListToTheGroupKeepsTheOtherEntries() {
        assertThat(AccessLists.closedToTheGroup(withGroup("0600"))).isEqualTo(withGroup("0000"));
    }

    /** The version, and the entries of the owner, user 4, the group, the mask and others. */
    private static byte[] withGroup(String rights) {
        return HexFormat.of()
                .parseHex("02000000" + "01000600ffffffff" + "0200040004000000" + "0400" + rights + "ffffffff"
                        + "10000600ffffffff" + "20000400ffffffff");
    }
}
