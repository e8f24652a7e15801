package almanac.cli.api;

import static java.net.URLEncoder.encode;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.reference.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** An export for a spreadsheet comes back as edits, with apostrophes in its keys and its header. */
class GuardedExportsTest extends ApiContract {
    @Test
    void keyThatComesBackWithSomeOfItsApostrophesNamesTheSameRow() {
        http.send("POST", table + "/replace?key=a&key=b", "a,b,c\n-1,@Bob,x\n'=own,=Y,y\nk,'=a =b,z\n".getBytes(UTF_8))
                .ok();
        String changed = http.get(table + "/export?spreadsheet=true")
                .text()
                .replace("'-1", "-1")
                .replace(",y", ",new");

        JsonNode reply = http.send("POST", table + "/replace?as_edits=true&base=1", changed.getBytes(UTF_8))
                .ok();

        assertHas(reply, "{'added':0,'changed':1,'removed':0}");
        assertThat(rows()).containsExactlyInAnyOrder("-1,@Bob,x", "'=own,=Y,new", "k,'=a =b,z");
    }

    /** The same bytes may be a file whose values have those apostrophes. */
    @Test
    @KnownBug("export-apostrophes-by-cli")
    void exportForASpreadsheetThatReplacesItsTableStoresNoApostrophes() {
        http.post(table + "/replace", "name,phone\nann,+44 20\n").ok();
        byte[] export = http.get(table + "/export?spreadsheet=true").text().getBytes(UTF_8);

        http.send("POST", table + "/replace", export);

        assertThat(rows()).containsExactly("ann,+44 20");
    }

    @Test
    void keyThatMayStandForTwoRowsIsRefused() {
        http.send("POST", table + "/replace", "handle,state\n@bob,blocked\n'@bob,blocked\n@cy,open\n".getBytes(UTF_8))
                .ok();
        byte[] export = http.get(table + "/export?spreadsheet=true").text().getBytes(UTF_8);

        String reply = http.send("POST", table + "/replace?as_edits=true&base=1", export)
                .text();

        assertThat(rows()).containsExactlyInAnyOrder("@bob,blocked", "'@bob,blocked", "@cy,open");
        assertThat(reply).contains("duplicate_key", "may stand for");
        byte[] exact =
                http.get(table + "/export").text().replace("open", "shut").getBytes(UTF_8);
        http.send("POST", table + "/replace?as_edits=true&base=1", exact).ok();
        assertThat(rows()).containsExactlyInAnyOrder("@bob,blocked", "'@bob,blocked", "@cy,shut");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {"id,+phone|id,+phone|a,1", "id,+phone|id,'+phone|a,1", "@id|@id|a", "=a;b|=a;b|a"})
    void rowThatEqualsTheGuardedHeaderComesBack(String header, String row, String other) {
        String file = other + "\n" + other.replace('a', 'b') + "\n" + row + "\n";
        http.send(
                        "POST",
                        table + "/replace?report_lines=keep&delimiter=,&columns=" + encode(header, UTF_8),
                        file.getBytes(UTF_8))
                .ok();
        List<String> before = rows();
        byte[] export = http.get(table + "/export?spreadsheet=true").text().getBytes(UTF_8);

        http.send("POST", table + "/replace?as_edits=true&base=1", export).ok();

        assertThat(rows()).isEqualTo(before);
        assertHas(http.get(table).ok(), "{'version':1,'rows':3}");
    }

    @Test
    void apostrophesInAnExportsHeaderNameTheSameColumns() {
        http.post(table + "/replace", "@id,Growth +/-,c\na,1,x\nb,2,y\n").ok();
        String export = http.get(table + "/export?spreadsheet=true").text();
        assertThat(export).startsWith("'@id,Growth '+/-,c");

        http.send(
                        "POST",
                        table + "/replace?as_edits=true&base=1",
                        export.replace("a,1", "a,3").getBytes(UTF_8))
                .ok();
        String upload = table + "/uploads/"
                + http.post(table + "/uploads?as_edits=true&base=1", "")
                        .ok()
                        .path("upload")
                        .asString();
        http.send("PUT", upload + "/parts/1", export.replace("b,2", "b,4").getBytes(UTF_8))
                .ok();
        http.post(upload + "/commit", "{\"parts\":1}").ok();

        assertThat(rows()).containsExactly("a,3,x", "b,4,y");
    }
}
