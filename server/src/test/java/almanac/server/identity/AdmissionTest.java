package almanac.server.identity;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.Role;
import almanac.server.config.NodeConfig;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdmissionTest {
    private static final FolderTag LAST_USED = FolderTag.random().at(50);

    private final History history = new History();
    private final Point own = history.begin(100);

    /** Each letter is a node: empty, wiped though the map names its folder, marked, inherited, opened but never used (n), healing, settled, forced, replaced since, rolled back (b), stamped ahead of the map, replaced before the upgrade (u), of another cluster, or silent (?). Spaces part zones. */
    @ParameterizedTest
    @CsvSource({
        "e, admitted",
        "eeee, admitted",
        "eeem, admitted",
        "eee?, waits",
        "iiii, admitted",
        "eeii, admitted",
        "eeei, refused",
        "nnii, admitted",
        "nnni, waits",
        "eeni, waits",
        "es, admitted",
        "ees, admitted",
        "e?s, admitted",
        "e??, waits",
        "eeh, refused",
        "eess, admitted",
        "emms, admitted",
        "eees, refused",
        "eeessss, refused",
        "eehs, refused",
        "eeos, refused",
        "e??s, waits",
        "eefs, admitted",
        "r, refused",
        "rrs, admitted",
        "rrr, refused",
        "rrrs, refused",
        "erhs, refused",
        "rrfs, admitted",
        "r??s, waits",
        "b, refused",
        "bbs, admitted",
        "bba, admitted",
        "bbb, refused",
        "bbbs, refused",
        "brws, refused",
        "bb?, waits",
        "uuu, refused",
        "uuuu, refused",
        "uus, admitted",
        "uu?, waits",
        "w, refused",
        "wwww, refused",
        "wwwm, refused",
        "wwws, refused",
        "wrhs, refused",
        "wws, admitted",
        "wwfs, admitted",
        "w??s, waits",
        "eee sss, admitted",
        "eee ess, refused",
        "eee eee sss, admitted",
        "ess ess ess, refused"
    })
    void emptyNodeIsAdmittedOnlyWhileEveryObjectHasAnotherReplica(String store, String expected) {
        assertThat(verdict(roll(store))).isEqualTo(expected);
    }

    @Test
    void folderThatAnEarlierReleaseOnlyOpenedIsNotInherited(@TempDir Path opened) throws IOException {
        Files.createFile(opened.resolve("format-1"));

        assertThat(Standing.open(opened)).isEqualTo(Standing.UNUSED);

        Files.createFile(opened.resolve("large/copied.1"));
        assertThat(Standing.open(opened)).isEqualTo(Standing.UNUSED);
    }

    @Test
    void folderIsInheritedOnlyIfAStoreUsedItBeforeThisReleaseDid(@TempDir Path earlier, @TempDir Path fresh)
            throws IOException {
        assertThat(Standing.open(fresh)).isEqualTo(Standing.NEW);
        Files.createFile(earlier.resolve("format-1"));
        Files.createFile(Files.createDirectory(earlier.resolve("large")).resolve("base.1"));
        Files.createFile(fresh.resolve("format-1"));

        assertThat(Standing.open(earlier)).isEqualTo(Standing.INHERITED);
        assertThat(Standing.open(fresh)).isEqualTo(Standing.NEW);
    }

    private static String verdict(Admission.Roll roll) {
        try {
            roll.requireRoomForAnEmptyNode();
            return "admitted";
        } catch (Refusal _) {
            return "refused";
        } catch (AlmanacException _) {
            return "waits";
        }
    }

    private Admission.Roll roll(String store) {
        List<NodeConfig> nodes = new ArrayList<>();
        Map<String, Testimony> answers = new HashMap<>();
        Map<String, FolderTag> lastUsed = new HashMap<>();
        int zone = 0;
        for (int i = 0; i < store.length(); i++) {
            char kind = store.charAt(i);
            if (kind == ' ') {
                zone++;
                continue;
            }
            String id = "store-" + nodes.size();
            nodes.add(new NodeConfig(
                            id, List.of(Role.STORE), URI.create("http://127.0.0.1:1"), id, null, 2, 3, null, null)
                    .in("zone-" + zone, null));
            // An empty folder is judged before its node has a map, and the first releases' maps name no folder.
            if (kind != 'e' && kind != 'i' && kind != 'n') {
                lastUsed.put(id, LAST_USED);
            }
            if (kind != '?') {
                answers.put(id, word(kind));
            }
        }
        return new Admission.Roll(own, nodes, answers, lastUsed::get);
    }

    private Testimony word(char kind) {
        Point seen = switch (kind) {
            case 'e', 'w', 'f', 'i', 'n' -> null;
            case 'o' -> history.begin(7);
            default -> own;
        };
        Standing standing = switch (kind) {
            case 'e', 'w', 'm' -> Standing.NEW;
            case 'i', 'u' -> Standing.INHERITED;
            case 'n' -> Standing.UNUSED;
            case 'h' -> Standing.HEALING;
            default -> Standing.SETTLED;
        };
        FolderTag tag = switch (kind) {
            case 'e', 'w', 'f', 'i', 'n', 'u' -> null;
            case 'r' -> FolderTag.random();
            case 'b' -> LAST_USED.at(49);
            case 'a' -> LAST_USED.at(51);
            default -> LAST_USED;
        };
        return new Testimony("a node", seen, false, null, standing, tag, 0);
    }
}
