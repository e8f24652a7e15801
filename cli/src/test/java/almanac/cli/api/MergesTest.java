package almanac.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Files that don't replace the table: merges, and exports that are saved as edits. */
class MergesTest extends ApiContract {
    private static final String CHANGES = "price,Gone,sku,name\n20,,b,Bean\n,TRUE,c,\n4,0,d,Date\n";

    @Test
    void mergeCountsItsChangesAndARetryGetsTheSameReply() {
        http.post(table + "/replace", PRICES).ok();
        Http keyed = http.with("Idempotency-Key", "hourly");

        JsonNode reply = keyed.post(table + "/merge?delete_column=gone&expect_rows=3", CHANGES)
                .ok();

        assertHas(reply, "{'version':2,'mode':'merge','rows':3,'added':1,'changed':1,'removed':1}");
        assertThat(rows()).containsExactly("a,Apple,1", "b,Bean,20", "d,Date,4");
        assertHas(http.get(table + "/history").ok().path("commits").get(0), "{'added':1,'changed':1,'removed':1}");
        assertThat(keyed.post(table + "/merge?delete_column=gone&expect_rows=3", CHANGES)
                        .ok())
                .isEqualTo(reply);
    }

    @Test
    void feedsThatOverlapEachOtherAndAReplaceAreAllSaved() {
        http.post(table + "/replace", PRICES).ok();
        String upload = table + "/uploads/"
                + http.post(table + "/uploads", "").ok().path("upload").asString();
        http.put(upload + "/parts/1", "sku,name,price\na,Apricot,9\nfeed0,Old,0\n")
                .ok();

        IntStream.range(0, 4)
                .boxed()
                .gather(Gatherers.mapConcurrent(
                        4,
                        feed -> IntStream.rangeClosed(1, 10)
                                .mapToObj(price -> http.post(
                                        table + "/merge", "sku,name,price\nfeed" + feed + ",Fed," + price + "\n"))
                                .toList()))
                .flatMap(List::stream)
                .forEach(reply -> reply.ok());

        assertHas(
                http.post(upload + "/commit", "{\"parts\":1}").ok(),
                "{'rebased_merges':40,'rows':2,'previous_rows':3}");
        assertThat(rows())
                .containsExactly("a,Apricot,9", "feed0,Fed,10", "feed1,Fed,10", "feed2,Fed,10", "feed3,Fed,10");
    }

    @Test
    void fileThatWasSentFourTimesIsUndoneByItsFirstSending() {
        http.post(table + "/replace", PRICES).ok();
        List<JsonNode> sent = IntStream.range(0, 4)
                .mapToObj(_ -> http.post(table + "/replace", "sku,name,price\na,Wrong,0\n")
                        .ok())
                .toList();
        String first = sent.getFirst().path("upload").asString();
        http.post(table + "/merge?delete_column=gone", CHANGES).ok();

        assertHas(sent.getLast(), "{'repeat':true,'first':'" + first + "'}");
        JsonNode described = http.get(table).ok();
        assertHas(described, "{'oldest_version':1,'kept_versions':[1]}");
        assertHas(described.path("undoable"), "{'version':2,'upload':'" + first + "'}");
        assertHas(
                http.post(table + "/uploads/" + sent.getLast().path("upload").asString() + "/undo", "")
                        .fails(409, "conflict"),
                "{'first':'" + first + "'}");
        assertHas(http.post(table + "/uploads/" + first + "/undo", "").ok(), "{'rebased_merges':1}");
        assertThat(rows()).containsExactly("a,Apple,1", "b,Bean,20", "d,Date,4");
    }

    @Test
    void deleteColumnIsNotCountedAmongATablesColumns() {
        List<String> names = IntStream.range(0, 500).mapToObj(n -> "c" + n).toList();
        String header = String.join(",", names);
        String cells = ",".repeat(499);
        http.post(table + "/replace", header + "\na" + cells + "\nb" + cells + "\nc" + cells + "\n")
                .ok();
        String merge = table + "/merge?delete_column=gone";
        String fields =
                names.stream().skip(1).map(name -> ",\"" + name + "\":null").collect(joining());

        assertHas(http.post(merge, header + ",gone\na" + cells + ",1\n").ok(), "{'removed':1}");
        assertHas(
                http.post(merge + "&format=jsonl", "{\"c0\":\"b\"" + fields + ",\"gone\":true}\n")
                        .ok(),
                "{'removed':1}");

        http.post(table + "2/merge?delete_column=gone", header + ",more,gone\na" + cells + ",,\n")
                .fails(400, "invalid_csv");
        http.post(table + "2/merge", header + ",more\na" + cells + ",\n").fails(400, "invalid_csv");
    }

    @Test
    void keyOfAMergeIsNotThatOfAReplace() {
        Http keyed = http.with("Idempotency-Key", "once");
        keyed.post(table + "/merge", PRICES).ok();

        keyed.post(table + "/replace", PRICES).fails(422, "idempotency_key_reused");
    }

    @Test
    void optionsThatDontFitAreRefusedAndChangeNothing() {
        http.post(table + "/replace", PRICES).ok();

        http.post(table + "/merge?allow_schema_change=true", CHANGES).fails(409, "schema_mismatch");
        http.post(table + "/merge?delete_column=deleted", CHANGES).fails(400, "unknown_column");
        http.post(table + "/merge?delete_column=price", PRICES).fails(400, "invalid_request");
        http.post(table + "/merge?rename=price:cost", PRICES).fails(400, "invalid_request");
        http.post(table + "/replace?delete_column=gone", CHANGES).fails(400, "invalid_request");
        http.post(table + "/replace?mode=merge", PRICES).fails(400, "unknown_option");
        http.post(table + "/replace?as_edits=true", PRICES).fails(400, "invalid_request");
        http.post(table + "/replace?as_edits=true&base=1", CHANGES).fails(409, "schema_mismatch");
        http.post(table + "/uploads?as_edits=true&base=1&mode=merge", "").fails(400, "invalid_request");

        assertHas(http.get(table).ok(), "{'version':1}");
    }

    @Test
    void apostrophesOfASpreadsheetsExportAreNoChanges() {
        String rows = "id,phone,name\n-5,+44 20,Ann\n@bob,-,Bob\nc,'=kept,Cy\nd,a;=b,Di\ne,-1,Ed\n";
        http.send("POST", table + "/replace", rows.getBytes(UTF_8)).ok();
        String changed = http.get(table + "/export?spreadsheet=true")
                .text()
                .replace("Bob", "Rob")
                .replace("''=kept", "=kept")
                .replace("-1", "'-1");

        JsonNode reply = http.send("POST", table + "/replace?as_edits=true&base=1", changed.getBytes(UTF_8))
                .ok();

        assertHas(reply, "{'added':0,'changed':3,'removed':0}");
        assertThat(rows()).containsExactly("-5,+44 20,Ann", "@bob,-,Rob", "c,=kept,Cy", "d,\"a;=b\",Di", "e,'-1,Ed");
        assertHas(
                http.post(table + "/edits/lookup", "{\"keys\":[\"@bob\"]}")
                        .ok()
                        .path("edits")
                        .get(0),
                "{'columns':['name']}");
    }

    @Test
    void apostrophesInAKeyOfSeveralColumnsNameTheSameRow() {
        http.post(table + "/replace?key=a&key=b&match=ignore_case", "a,b,c\n-1,@Bob,x\nk,=Y,y\nk,=Z,z\n")
                .ok();
        String changed = http.get(table + "/export?spreadsheet=true")
                .text()
                .replace(",x", ",new")
                .replace("=Z", "=z");

        JsonNode reply = http.send("POST", table + "/replace?as_edits=true&base=1", changed.getBytes(UTF_8))
                .ok();

        assertHas(reply, "{'added':0,'changed':2,'removed':0}");
        assertThat(rows()).containsExactly("-1,@Bob,new", "k,=Y,y", "k,=z,z");
    }

    @ParameterizedTest
    @CsvSource({"exact,a,b,b", "ignore_case,a,Bob,BOB", "cidr,10.0.0.0/8,11.0.0.1,11.0.0.1"})
    void listOfKeysKeepsALaterDeletionAndALaterPut(String match, String listed, String added, String deleted) {
        http.post(table + "/replace?match=" + match, "id\n" + listed + "\n").ok();
        String put = "{\"op\":\"put\",\"key\":\"" + listed + "\",\"row\":{}}";
        String delete = "{\"op\":\"delete\",\"key\":\"" + deleted + "\"}";
        http.post(table + "/edits", "{\"edits\":[" + put + "," + delete + "]}").ok();

        Http.Reply refused = http.post(table + "/replace?as_edits=true&base=1", "id\n" + added + "\n");

        refused.fails(409, "conflict");
        assertHas(refused.json().path("error"), "{'conflicting_rows':2}");
        assertThat(refused.json().path("error").path("conflicts"))
                .hasSize(2)
                .allSatisfy(conflict -> assertHas(conflict, "{'columns':[]}"));
        assertThat(rows()).containsExactly(listed);
    }

    @Test
    void conflictOfAChangedExportListsBothRows() {
        http.post(table + "/replace", PRICES).ok();
        http.post(table + "/edits", "{\"edits\":[{\"op\":\"delete\",\"key\":\"a\"}]}")
                .ok();
        String asEdits = table + "/replace?as_edits=true&base=1";

        Http.Reply refused = http.post(asEdits, PRICES.replace("Apple", "Apricot"));

        refused.fails(409, "conflict");
        assertHas(
                refused.json().path("error").path("conflicts").get(0),
                "{'key':'a','columns':['name'],'row':null,'file_row':{'sku':'a','name':'Apricot','price':'1'}}");
        assertHas(
                http.post(asEdits, PRICES.replace("Bean", "Beet")).ok(),
                "{'version':3,'mode':'edits','added':0,'changed':1,'removed':0}");
        assertThat(rows()).containsExactly("b,Beet,2", "c,Corn,3");
    }
}
