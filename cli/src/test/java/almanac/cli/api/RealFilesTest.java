package almanac.cli.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.reference.KnownBug;
import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Files as programs write them, sent through a node that is not the builder. */
class RealFilesTest extends ApiContract {
    private static final String NIGHTLY = "a,b,c\n10.0.0.0,10.0.0.255,10.0.3.255\n";

    static Stream<Named<JsonNode>> cases() throws IOException {
        return JsonMapper.shared()
                .readTree(input("cases.json"))
                .valueStream()
                .map(entry -> Named.of(entry.required("file").asString(), entry));
    }

    @ParameterizedTest
    @MethodSource("cases")
    void aFileIsReadRightlyOrRefusedWithItsCause(JsonNode entry) throws IOException {
        if (entry.has("existing")) {
            upload(entry.required("existing").asString(), "").ok();
        }
        JsonNode before = http.get(table).json().path("version");
        Http.Reply reply = upload(
                entry.required("file").asString(), entry.required("query").asString());
        if (reply.status() == 200) {
            assertThat(rowsByKey()).isEqualTo(entry.required("expect").findValue("rows"));
            return;
        }
        assertThat(reply.status()).isEqualTo(400);
        for (JsonNode word : entry.required("expect").findValue("error_mentions")) {
            assertThat(reply.json().at("/error/message").asString()).containsIgnoringCase(word.asString());
        }
        assertThat(http.get(table).json().path("version")).isEqualTo(before);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ' ', textBlock = """
            no-header.csv columns=range,country,city 192.0.2.0/24,NL,Utrecht 3
            comments-one-column.csv comment=%23 192.0.2.15 2
            comments-above-header.csv skip_lines=3 db-01,data 3
            spaces-around-keys.csv trim=true&key=host data,db-01 3
            space-before-quote.csv trim=true db-01,data 3
            space-after-quote.csv trim=true db-01,data 3
            rows-taken-for-title.csv delimiter=comma curl/8.5.0 4
            backslash-escapes.csv escape=backslash 8,{} 2
            repeated-header.csv report_lines=keep db-01,data 4
            """)
    void anOptionSettlesTheRefusal(String file, String options, String row, int rows) throws IOException {
        upload(file, options).ok();
        assertThat(rows()).hasSize(rows).contains(row);
    }

    @Test
    void theCharsetOfContentTypeCountsUnlessTheOptionSaysOtherwise() {
        Http latin = http.with("Content-Type", "text/csv; charset=\"ISO-8859-1\"; header=present");
        latin.send("POST", table + "/replace", "city,n\nKöln,1\n".getBytes(ISO_8859_1))
                .ok();
        assertThat(rows()).containsExactly("Köln,1");
        latin.send("POST", table + "/replace?charset=utf-8", "city,n\nMalmö,1\n".getBytes(UTF_8))
                .ok();
        assertThat(rows()).containsExactly("Malmö,1");
        http.with("Content-Type", "text/csv; charset=klingon")
                .post(table + "/replace", PRICES)
                .fails(400, "invalid_request");
    }

    /** Part 2 comes first and has another order of columns, so the builder reads it again from the store. */
    @Test
    void aPartKeepsItsCompressionAndCharset() {
        String upload = table + "/uploads/"
                + http.post(table + "/uploads", "").ok().required("upload").asString();
        http.with("Content-Encoding", "zstd")
                .with("Content-Type", "text/csv;charset=latin1")
                .send("PUT", upload + "/parts/2", Zstd.compress("n,city\nx,Köln\n".getBytes(ISO_8859_1)))
                .ok();
        http.put(upload + "/parts/1", "city,n\nBonn,y\n").ok();
        http.post(upload + "/commit", "{'parts':2}").ok();
        assertThat(rows()).containsExactly("Bonn,y", "Köln,x");
    }

    @Test
    void everyWayInTellsTheSkippedLines() {
        String file = "Prices\n\nsku,price\na,1\nsku,price\nb,%d\n";
        JsonNode told = JsonMapper.shared().readTree("""
                {"count": 2, "first": [
                  {"part": 1, "line": 1, "reason": "title"}, {"part": 1, "line": 5, "reason": "repeated_header"}]}""");
        int price = 0;
        for (String way : List.of(
                "replace?dry_run=true",
                "replace",
                "merge",
                "replace?as_edits=true&base=",
                "replace?as_edits=true&dry_run=true&base=")) {
            String base =
                    way.endsWith("=") ? http.get(table).ok().required("version").asString() : "";
            Http keyed = http.with("Idempotency-Key", UUID.randomUUID().toString());
            String sent = file.formatted(++price);
            for (int attempt = 0; attempt < 2; attempt++) {
                assertThat(keyed.post(table + "/" + way + base, sent).ok().path("skipped_lines"))
                        .as(way)
                        .isEqualTo(told);
            }
        }
        for (int unchanged = 0; unchanged < 2; unchanged++) {
            assertThat(replace("", file.formatted(0)).ok().path("skipped_lines"))
                    .isEqualTo(told);
        }
        String upload = table + "/uploads/"
                + http.post(table + "/uploads", "").ok().required("upload").asString();
        http.put(upload + "/parts/1", "sku,price\nc,3\n").ok();
        http.put(upload + "/parts/2", file.formatted(0)).ok();
        told.required("first").forEach(line -> ((ObjectNode) line).put("part", 2));
        assertThat(http.post(upload + "/commit", "{'parts':2}").ok().path("skipped_lines"))
                .isEqualTo(told);
        assertThat(http.get(upload).ok().at("/result/skipped_lines")).isEqualTo(told);
    }

    @Test
    void aMergeKnowsTheUsualSpellingsOfYesAndNoAndRefusesOthers() {
        String merge = table + "/merge?delete_column=gone";
        for (String marks : List.of("t/f", "Y/N", "yes/no", "1.0/0.0", " True/NULL", "1/\\N", "TRUE/")) {
            replace("", "k,v\na,1\nb,2\n").ok();
            http.post(merge, "k,v,gone\na,," + marks.replace("/", "\nb,3,") + "\n")
                    .ok();
            assertThat(rows()).as(marks).containsExactly("b,3");
        }
        Http.Reply unknown = http.post(merge, "k,v,gone\nc,4,f\nb,,D\n");
        unknown.fails(400, "invalid_file");
        assertThat(unknown.text()).contains("'b' has 'D'");
        assertThat(rows()).containsExactly("b,3");
    }

    @Test
    void aFileOfFirstAndLastAddressesAnswersForAllBetweenThem() {
        String file = "start_ip,end_ip,cc\n192.0.2.0,192.0.2.191,AA\n";
        assertThat(replace("match=cidr", file).text()).contains("range_end=end_ip");
        replace("range_end=end_ip", file).fails(400, "invalid_request");
        replace("match=cidr&range_end=last", file).fails(400, "unknown_column");
        long version = replace("match=cidr&range_end=end_ip", file)
                .ok()
                .required("version")
                .asLong();
        JsonNode found = http.post(
                        table + "/lookup", "{'keys':['192.0.2.191','192.0.2.192'],'min_version':" + version + "}")
                .ok();
        assertThat(found.at("/rows/0/cc").asString()).isEqualTo("AA");
        assertThat(found.at("/rows/1").isNull()).isTrue();
        replace("", http.get(table + "/export").text()).ok();
        assertThat(rows()).containsExactly("192.0.2.0/25,192.0.2.191,AA", "192.0.2.128/26,192.0.2.191,AA");
    }

    @Test
    void aTableRemembersHowItsRangesAreWrittenWhileItsColumnsStay() {
        replace("match=cidr&range_end=b", "a,b\n10.0.0.0,10.0.0.1\n").ok();
        replace("", "B,A\n10.0.0.3,10.0.0.0\n").ok();
        http.post(table + "/merge?delete_column=gone", "a,b,gone\n10.0.1.0,10.0.1.255,0\n")
                .ok();
        assertThat(rows()).containsExactly("10.0.0.0/30,10.0.0.3", "10.0.1.0/24,10.0.1.255");

        String hosts = "a,b\n10.0.0.4,10.0.0.7\n";
        replace("range_end=none&dry_run=true", hosts).ok();
        replace("overwrite_edits=true", hosts).ok();
        assertThat(rows()).contains("10.0.0.4/30,10.0.0.7");
        replace("range_end=none", hosts).ok();
        replace("", hosts).ok();
        assertThat(rows()).contains("10.0.0.4,10.0.0.7");

        assertThat(replace("allow_schema_change=true", "a,b,c\n10.0.0.4,,10.0.0.7\n")
                        .text())
                .contains("range_end=c");
    }

    @Test
    void anAnswerAboutRangesIsTakenBackWithTheFileThatGaveIt() {
        String ranges = "a,b\n10.0.0.0,10.0.0.3\n";
        replace("match=cidr&range_end=b", "a,b\n10.0.0.0,10.0.0.1\n").ok();
        replace("range_end=b", ranges).ok();
        http.post(table + "/restore", "{'version':1}").ok();
        replace("", ranges).ok();

        String wrong = replace("range_end=none", ranges).ok().required("upload").asString();
        http.post(table + "/uploads/" + wrong + "/undo", "").ok();
        assertThat(replace("", ranges).text()).contains("range_end=b");

        long version = replace("range_end=b", ranges).version();
        replace("range_end=none", ranges).ok();
        http.post(table + "/restore", "{'version':" + version + "}").ok();
        assertThat(replace("", ranges).text()).contains("range_end=b");
        assertThat(rows()).containsExactly("10.0.0.0/30,10.0.0.3");
    }

    /** Each is a path, and a body after a space. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "/merge?range_end=none a,b,c\n10.9.9.9,,\n",
                "/merge?range_end=c a,b,c\n10.9.9.8,,10.9.9.9\n",
                "/replace?as_edits=true&base=1&range_end=none a,b,c\n10.0.0.0/24,10.0.0.255,10.0.3.255\n10.9.9.9,10.9.9.10,\n",
                "/edits {'edits':[{'op':'put','key':'10.0.0.9','row':{'b':'10.0.0.255'}},{'op':'put','key':'::9','row':{}}]}"
            })
    void noOtherWriteChangesHowTheNextFileOrAnExportIsRead(String write) {
        replace("match=cidr&range_end=b", NIGHTLY).ok();
        String[] request = write.split(" ", 2);
        long version = http.post(table + request[0], request[1]).version();

        String export = http.get(table + "/export").text();
        long added = replace("as_edits=true&base=" + version, export + "10.5.0.0,10.5.0.255,\n")
                .version();
        assertThat(rows())
                .containsExactlyInAnyOrderElementsOf(
                        Stream.concat(export.lines().skip(1), Stream.of("10.5.0.0/24,10.5.0.255,"))
                                .toList());
        assertThat(http.get(table + "/export?version=" + added).text().lines().skip(1))
                .allMatch(line -> line.contains("/"));

        List<String> before = rows();
        replace("overwrite_edits=true", http.get(table + "/export").text()).ok();
        assertThat(rows()).isEqualTo(before);

        replace("overwrite_edits=true&allow_shrink=true", NIGHTLY).ok();
        assertThat(rows()).containsExactly("10.0.0.0/24,10.0.0.255,10.0.3.255");
    }

    @Test
    void theLengthThatAnExportGaveAKeyIsNoChange() {
        replace("match=cidr&range_end=b", NIGHTLY).ok();
        long version = http.put(table + "/rows/10.0.0.9", "{'b':'10.0.0.255'}").version();

        String export = http.get(table + "/export").text();
        assertThat(export).contains("10.0.0.9/32,");
        assertThat(replace("as_edits=true&base=" + version, export).version()).isEqualTo(version);
        String named = http.get(
                        table + "/export?columns=" + export.lines().findFirst().orElseThrow())
                .text();
        assertThat(named).contains("10.0.0.9/32,");
    }

    @Test
    @KnownBug("try-inputs-2")
    void theLengthThatAnExportGaveAKeyIsNoClash() {
        replace("match=cidr&range_end=b", NIGHTLY).ok();
        http.put(table + "/rows/10.0.0.9", "{'b':'10.0.0.255'}").ok();

        assertHas(replace("", http.get(table + "/export").text()).ok(), "{'clashes':0}");
    }

    @Test
    void exportWithAQuotedFirstNameAndTheKeyTotalLoadsAgain() {
        replace("report_lines=keep", "\"Region, state\",n\nTotal,3\n").ok();
        http.put(table + "/rows/North", "{'n':'1'}").ok();
        http.put(table + "/rows/South", "{'n':'2'}").ok();

        replace("", http.get(table + "/export").text()).ok();
    }

    @Test
    void anAnswerAboutRangesNeverPassesToAnotherColumnOfItsName() {
        replace("match=cidr&range_end=b", NIGHTLY).ok();
        assertThat(replace("rename=b:c&rename=c:b", NIGHTLY).text()).contains("may be a range");

        http.post(table + "/columns", "{'rename':{'b':'c','c':'b'}}").ok();
        assertThat(replace("", NIGHTLY).text()).contains("may be a range");

        replace("range_end=b", NIGHTLY).ok();
        replace("", NIGHTLY).ok();
        http.post(table + "/columns", "{'remove':['b']}").ok();
        long version = http.post(table + "/columns", "{'add':['b']}").version();
        assertThat(replace("", NIGHTLY).text()).contains("may be a range");

        String changed = http.get(table + "/export").text() + "10.5.0.0,,10.5.0.255\n";
        assertThat(replace("as_edits=true&base=" + version, changed).text()).contains("range_end=b");
        replace("as_edits=true&range_end=b&base=" + version, changed).ok();
        assertThat(rows()).contains("10.5.0.0/24,,10.5.0.255");
    }

    @Test
    void rangesThatWereReadUnderAGuessedKeyAreNeverStored() {
        String upload = table + "/uploads/"
                + http.post(table + "/uploads?match=cidr&range_end=b", "")
                        .ok()
                        .required("upload")
                        .asString();
        http.put(upload + "/parts/2", "b,a\n10.0.1.255,10.0.1.0\n").ok();
        http.put(upload + "/parts/1", "a,b\n10.0.0.0,10.0.0.255\n").ok();

        assertThat(http.post(upload + "/commit", "{'parts':2}").text()).contains("invalid_csv", "key=");
    }

    @Test
    void curlsOtherWaysOfSendingAFileAreNamed() {
        Http.Reply form =
                http.with("Content-Type", "multipart/form-data; boundary=x").post(table + "/replace", PRICES);
        assertThat(form.text()).contains("--data-binary");
        replace("", PRICES).ok();
        assertThat(replace("", PRICES.replace("\n", "")).text())
                .contains("--data-binary")
                .doesNotContain("allow_");
    }

    private Http.Reply upload(String file, String options) throws IOException {
        return http.send("POST", table + "/replace?" + options, input(file));
    }

    private JsonNode rowsByKey() {
        String key = http.get(table).ok().required("key").asString();
        ObjectNode rows = JsonMapper.shared().createObjectNode();
        http.get(table + "/rows")
                .ok()
                .required("rows")
                .forEach(row -> rows.set(row.required(key).asString(), row));
        return rows;
    }

    private static byte[] input(String name) throws IOException {
        try (InputStream file = requireNonNull(RealFilesTest.class.getResourceAsStream("/inputs/" + name))) {
            return file.readAllBytes();
        }
    }
}
