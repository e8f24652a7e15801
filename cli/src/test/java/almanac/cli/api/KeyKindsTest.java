package almanac.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Keys of several columns, keys that ignore case, and ranges. */
class KeyKindsTest extends ApiContract {
    private static final String PORTS = "name,port,proto\nhttps,443,tcp\nquic,443,udp\nodd,\"1,2\",tcp\nany,,icmp\n";

    @Test
    void keyThatIsTooLongAsSpelledIsRefusedThoughItFoldsToLess() {
        assertThat(replace("match=ignore_case", "k,v\n" + "ſ".repeat(1100) + ",1\n")
                        .fails(400, "invalid_csv")
                        .toString())
                .contains("2048 bytes");
        replace("match=ignore_case", "k,v\n" + "ſ".repeat(1024) + ",1\n").ok();
    }

    @Test
    void severalColumnsAreOneLineOfCsvInTheKeysOrder() {
        assertHas(http.post(table + "/replace?key=proto&key=port", PORTS).ok(), "{'key':['proto','port'],'rows':4}");

        assertThat(cells(
                        "name",
                        "tcp,443",
                        "\\\"udp\\\",443",
                        "tcp,\\\"1,2\\\"",
                        "icmp,",
                        "443,tcp",
                        "tcp",
                        "tcp,\\\"1"))
                .containsExactly("https", "quic", "odd", "any", "", "", "");
        http.put(table + "/rows/tcp,22", "{'name':'ssh'}").ok();
        assertHas(
                http.get(table + "/rows/tcp%2C22?min_version=2").ok().path("row"),
                "{'name':'ssh','port':'22','proto':'tcp'}");
        http.get(table + "/row?key=tcp,22&min_version=2").ok();
        http.get(table + "/row?key=tcp&key=22").fails(400, "invalid_request");
        http.put(table + "/rows/tcp", "{}").fails(400, "invalid_request");
        http.delete(table + "/rows/tcp,22,x").fails(400, "invalid_request");
        http.patch(table + "/rows/tcp,22", "{'port':'23'}").fails(400, "invalid_request");
        http.post(table + "/replace", PORTS + "none,,\n").fails(400, "invalid_csv");
    }

    @Test
    void editsOutlastARenameOfAKeyColumn() {
        http.post(table + "/replace?key=proto&key=port", PORTS).ok();
        http.patch(table + "/rows/udp,443", "{'name':'h3','proto':'udp'}").ok();

        JsonNode reply = http.post(table + "/replace?rename=proto:kind", PORTS.replace("proto", "kind"))
                .ok();

        assertHas(reply, "{'key':['kind','port'],'kept_edits':1}");
        assertHas(http.get(table + "/edits").ok().path("edits").get(0), "{'key':'udp,443','columns':['name']}");
        assertThat(http.get(table + "/export").text().lines())
                .contains("name,port,kind", "h3,443,udp", "odd,\"1,2\",tcp");
    }

    @Test
    void restoreOfTheKeysEarlierNameOverwritesNoEdit() {
        http.post(table + "/replace?key=proto&key=port", PORTS).ok();
        http.put(table + "/rows/tcp,443", "{'name':'https'}").ok();
        http.post(table + "/replace?rename=proto:kind", PORTS.replace("proto", "kind"))
                .ok();

        assertHas(
                http.post(table + "/restore", "{'version':1}").ok(), "{'key':['proto','port'],'overwritten_edits':0}");
    }

    @Test
    void anyLetterCaseFindsTheSpellingLastWritten() {
        http.put(table, "{'key':'user','match':'ignore_case','columns':['user','team']}")
                .ok();
        http.post(table + "/replace", "user,team\nAlice,red\nStraße,blue\nΟδός,green\n")
                .ok();
        assertThat(cells("user", "ALICE", "STRASSE", "ΟΔΌΣ")).containsExactly("Alice", "Straße", "Οδός");

        http.patch(table + "/rows/aLICE", "{'team':'pink'}").ok();
        assertThat(cells("user", "alice")).containsExactly("Alice");
        http.put(table + "/rows/ALICE", "{'team':'gray'}").ok();
        assertThat(cells("user", "alice")).containsExactly("ALICE");
        http.post(table + "/replace", "user,team\nBob,red\nBOB,red\n").fails(400, "duplicate_key");
        assertHas(http.get(table).ok(), "{'key':'user','match':'ignore_case','rows':3}");
    }

    @Test
    void patchHoldsASpellingThatTheRowHasAlready() {
        http.post(table + "/replace?match=ignore_case", "user,team\nALICE,red\n")
                .ok();
        http.patch(table + "/rows/alice", "{'user':'ALICE'}").ok();

        assertHas(http.post(table + "/replace", "user,team\nAlice,red\n").ok(), "{'kept_edits':1,'clashes':1}");
        assertThat(cells("user", "alice")).containsExactly("ALICE");

        http.patch(table + "/rows/alice", "{'user':'ALICE'}").ok();
        assertHas(
                http.post(table + "/replace?on_clash=file", "user,team\nAlice,red\n")
                        .ok(),
                "{'kept_edits':1,'overwritten_edits':0}");
        assertThat(cells("user", "alice")).containsExactly("ALICE");
    }

    @Test
    void spellingThatWasChangedInAnExportIsSavedAsAnEdit() {
        http.post(table + "/replace?match=ignore_case", "user,team\nalice,red\n")
                .ok();

        assertHas(
                http.post(table + "/replace?as_edits=true&base=1", "user,team\nAlice,red\n")
                        .ok(),
                "{'changed':1}");

        assertHas(http.post(table + "/replace", "user,team\nalice,red\n").ok(), "{'kept_edits':1}");
        assertThat(cells("user", "ALICE")).containsExactly("Alice");
    }

    @Test
    void addressFindsTheLongestRangeAndADeletedOneFallsThrough() {
        String file = "net,owner\n10.0.0.0/8,a\n10.1.0.0/16,b\n10.1.2.3,c\n2001:DB8::/32,d\n";
        http.post(table + "/replace?match=cidr", file).ok();
        assertThat(cells("net", "10.9.9.9", "10.1.2.4", "10.1.2.3", "2001:db8:1::1", "11.0.0.1", "junk", "10.1.0.0/17"))
                .containsExactly("10.0.0.0/8", "10.1.0.0/16", "10.1.2.3", "2001:DB8::/32", "", "", "");

        http.delete(table + "/rows/10.1.0.0%2F16").ok();
        http.put(table + "/rows/0.0.0.0%2F0", "{'owner':'all'}").ok();
        http.post(table + "/replace", file).ok();

        assertThat(cells("owner", "10.1.2.4", "11.0.0.1", "::ffff:10.1.2.3", "::1"))
                .containsExactly("a", "all", "c", "");
        http.delete(table + "/rows/0.0.0.0%2F0").ok();
        http.put(table + "/rows/::%2F0", "{'owner':'six'}").ok();
        assertThat(cells("owner", "11.0.0.1", "::ffff:11.0.0.1", "10.0.0.0/8")).containsExactly("", "six", "a");
        http.put(table + "/rows/10.0.0.0%2F33", "{}").fails(400, "invalid_request");
        assertHas(http.post(table + "/replace", file + "10.0.0.256,e\n").fails(400, "invalid_csv"), "{'line':6}");
        http.post(table + "/replace", file + "10.1.2.3/32,e\n").fails(400, "duplicate_key");
    }

    @Test
    void tableKeepsItsKindOfKey() {
        http.post(table + "/replace?key=proto&key=port", PORTS).ok();

        http.post(table + "/replace?key=port&key=proto", PORTS).fails(409, "conflict");
        http.post(table + "/replace?match=ignore_case", PORTS).fails(409, "conflict");
        http.post(table + "/replace?key=port&key=proto&match=cidr", PORTS).fails(400, "invalid_request");
        http.post(table + "/replace?key=port&key=PORT", PORTS).fails(400, "invalid_request");
        http.put(table, "{'key':'proto','columns':['name','port','proto']}").fails(409, "table_exists");
        http.put(table, "{'key':[],'columns':['name']}").fails(400, "invalid_request");
    }

    /** One column of the latest version's rows, empty for a miss. */
    private List<String> cells(String column, String... keys) {
        String body = Stream.of(keys).collect(Collectors.joining("','", "{'keys':['", "'],'min_version':"));
        return http.post(table + "/lookup", body + http.get(table).version() + "}")
                .ok()
                .path("rows")
                .valueStream()
                .map(row -> row.path(column).asString(""))
                .toList();
    }
}
