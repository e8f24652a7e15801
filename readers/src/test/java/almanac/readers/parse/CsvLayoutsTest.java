package almanac.readers.parse;

import static almanac.readers.parse.Uploads.body;
import static almanac.readers.parse.Uploads.refusal;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.Encoding;
import almanac.engine.core.ErrorCode;
import almanac.engine.port.SkippedLines;
import almanac.engine.protocol.Duplicates;
import almanac.format.cells.Cells;
import almanac.format.cells.Schema;
import almanac.readers.csv.CsvExport;
import almanac.readers.csv.HeaderSearch;
import almanac.readers.csv.Slice;
import almanac.readers.options.CsvOptions;
import almanac.readers.parse.Uploads.Table;
import almanac.reference.KnownBug;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A table is written as its header and its sorted rows, with {@code /} between rows and {@code ¦} between cells. */
class CsvLayoutsTest {
    private ParallelRowParser parser;

    @BeforeEach
    void start() {
        parser = Uploads.parser(2, 4 << 20);
    }

    @AfterEach
    void stop() {
        parser.close();
    }

    static Stream<Arguments> plain() {
        return Stream.of(
                arguments("#TYPE System.Diagnostics.Process\r\n\"k\",\"v\"\r\n\"a\",\"1\"\r\n", "k¦v/a¦1"),
                arguments("k,v\na,1\nk,v\nk,v\r\nb,2\nk,v", "k¦v/a¦1/b¦2"),
                arguments("\uFEFF\"k\";\"v\"\na;1\n\uFEFF\"k\";\"v\"\nb;2\n", "k¦v/a¦1/b¦2"),
                arguments("key,v\n---,-\na,1\n\n(1 rows affected)\nkey,v\n---,-\n\n(0 rows affected)\n", "key¦v/a¦1"),
                arguments("k|v\na|1\n(1 row)\n", "k¦v/a¦1"),
                arguments("k,v\na,1\n\n1 row selected.\n", "k¦v/a¦1"),
                arguments("Hosts\nMarch\n\nk;v\na;1\n", "k¦v/a¦1"),
                arguments("k,v\n\nweb-01,x\nweb-02,y\n", "k¦v/web-01¦x/web-02¦y"),
                arguments("k,v\n\na,x\n\nb,y\n", "k¦v/a¦x/b¦y"));
    }

    @ParameterizedTest
    @MethodSource("plain")
    void whatIsPlainIsReadUnasked(String file, String table) {
        assertReads(file, "", table);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "#ip,reason\n192.0.2.1,spam\n",
                "#,name\n1,x\n",
                "# of items,name\n1,x\n2,y\n",
                "#color,name\n#000,black\n#fff,white\n",
                "#color\n#000\n#fff\n",
                "#ip\n192.0.2.1\n",
                "ip\n# note\n192.0.2.1\n",
                "2024 sales\n17\n",
                "site,visits from example.com\na,12.5\n",
                "domain\na.com\nb.com\n",
                "country,2019\nNL,17\n",
                "quantile,0.5,0.9\nget,1,2\n",
                "0,1,2\n5,6,7\n",
                "user.name,host.id\nann.lee,a.b\n",
                "[id],<b>\n1,<html>\n",
                "k,v\n-,-\na,1\n",
                "k,v\n(3 rows affected),x\n---,---\nk,other\nv,k\n",
                "host,team\nweb-01,payments\nweb-02,payments\n",
                "field_1,field_2\nitem_1,value_1\nitem_2,value_2\n",
                "ISO,sha256\nDEU,ab12cd34\nFRA,ef34ab56\nNLD,cd56ef78\n",
                "name,Address 2\nann,Suite 100\nbob,Flat 3\n",
                "ticker,price\nSTX,80.1\nSUM,45.2\nSUN,51\n",
                "name,Address Line 1,city\nann,12 High Street,Leeds\nbob,4 Elm Road,York\n",
                "name,date-of-birth\nann,01-Feb-1990\nbob,03-Feb-1991\n",
                "k,v\nTotal,oil\nTotalEnergies,3\ntotal,5\n",
                "k\n(3 rows)\n---\nz\n",
                "k,v,w\na,1,1\nb,2,1\ntotal,3,1\n",
                "k,v\na,0\nb,0\nother,0\ntotal,0\n",
                "Field\nid\nname\nprice\n",
                "word\nname\nplace\n",
                "k,v\na, 1\nb,2 \nc d,5 \"x\"\n",
                "k,v\na,C:\\\nb,\\n\n",
                "ORC,PAR1\nBZh9,x\n"
            })
    void wellFormedFilesThatResembleOthersComeBackAsWritten(String file) {
        assertReads(file, "", file.strip().replace(',', '¦').replace('\n', '/'));
    }

    /** Each file, the line and a word of its refusal, and an option that the refusal names with what it then gives. */
    static Stream<Arguments> inDoubt() {
        return Stream.of(
                arguments("1,a.com\n2,b.com\n", 1, "header", "columns=n,site", "n¦site/1¦a.com/2¦b.com"),
                arguments("1,a.com\n2,b.com\n", 1, "header", "skip_lines=0", "1¦a.com/2¦b.com"),
                arguments("a.com\nb.ninja\n", 1, "a domain", "columns=site", "site/a.com/b.ninja"),
                arguments("2001:db8::1\n", 1, "an address", "columns=ip", "ip/2001:db8::1"),
                arguments("ann;30\nbob;25\n", 1, "a number", "columns=k,v", "k¦v/ann¦30/bob¦25"),
                arguments("\"1\",\"US\"\n\"2\",\"NL\"\n", 1, "header", "columns=k,v", "k¦v/1¦US/2¦NL"),
                arguments("web-01,a\ndb-02,b\n", 1, "shape", "columns=k,v", "k¦v/db-02¦b/web-01¦a"),
                arguments("ab-cd-ef,a\n12-ab-34,b\n", 1, "shape", "columns=k,v", "k¦v/12-ab-34¦b/ab-cd-ef¦a"),
                arguments("web1,a\nmail,b\nweb2,c\n", 1, "shape", "columns=k,v", "k¦v/mail¦b/web1¦a/web2¦c"),
                arguments("US,a\nDE,b\nFR,c\nNL,d\n", 1, "shape", "columns=k,v", "k¦v/DE¦b/FR¦c/NL¦d/US¦a"),
                arguments("AL,4,1,9\nAK,6,3,7\n", 1, "a number", "columns=k,a,b,c", "k¦a¦b¦c/AK¦6¦3¦7/AL¦4¦1¦9"),
                arguments("ann,red\nbob,red\n", 1, "comes again", "columns=k,v", "k¦v/ann¦red/bob¦red"),
                arguments("k,v\na,v\n", 1, "comes again", "skip_lines=0", "k¦v/a¦v"),
                arguments("cc,os\n--,--\nde,bsd\n", 2, "dashes", "report_lines=keep", "cc¦os/--¦--/de¦bsd"),
                arguments("k,v\na,1\nb,2\nTotal,3\n", 4, "totals", "report_lines=skip", "k¦v/a¦1/b¦2"),
                arguments("k,v\na,1\nb,2\nSUM,3\n", 4, "totals", "report_lines=skip", "k¦v/a¦1/b¦2"),
                arguments("k,v\na,1\nb,2\nSUM,3\n", 4, "totals", "report_lines=keep", "k¦v/SUM¦3/a¦1/b¦2"),
                arguments(
                        "k;v;w\na;x;1,50\nb;y;2,25\nTotaal maart;;3,75",
                        4,
                        "totals",
                        "report_lines=skip",
                        "k¦v¦w/a¦x¦1,50/b¦y¦2,25"),
                arguments("Staff\nname\nalice\nbob\n", 2, "title", "skip_lines=1", "name/alice/bob"),
                arguments("Staff\nname\nalice\nbob\n", 2, "title", "skip_lines=0", "Staff/alice/bob/name"),
                arguments("k,v\na,1\nTotal,3", 3, "totals", "report_lines=keep", "k¦v/Total¦3/a¦1"),
                arguments(
                        "k;v;w\na;x;1\nSubtotal:;;1,00 €\nb;y;2\n",
                        3,
                        "totals",
                        "report_lines=skip",
                        "k¦v¦w/a¦x¦1/b¦y¦2"),
                arguments(
                        "\"k\",\"v\"\n\"a\",\"1\"\n\"GRAND TOTAL\",\"1\"\n",
                        3,
                        "totals",
                        "report_lines=skip",
                        "k¦v/a¦1"),
                arguments("# Hosts\r#\nk;v\n# \"x\na;1\n", 1, "comment", "comment=#", "k¦v/a¦1"),
                arguments("# On Monday, 3 March\nk,v\na,x\n", 1, "comment", "comment=#", "k¦v/a¦x"),
                arguments("#Blocked\nip\n192.0.2.1\n", 1, "comment", "comment=#", "ip/192.0.2.1"),
                arguments("// Hosts\nk,v\n/a,\"\n//\"\n/,2", 1, "comment", "comment=//", "k¦v//¦2//a¦\n//"),
                arguments("# hosts\n1\n", 1, "comment", "skip_lines=0", "# hosts/1"),
                arguments("k,v\na,1\n# end\n", 3, "comment", "comment=#", "k¦v/a¦1"),
                arguments("Prices,March\n\nsku,price\na,1\n", 3, "title", "skip_lines=2", "sku¦price/a¦1"),
                arguments("k,v\n\nann,red\nbob,blue\n", 3, "title", "skip_lines=0", "k¦v/ann¦red/bob¦blue"),
                arguments("A,B\nby,me\n,\nk,v\na,1\nb,2\n", 4, "title", "skip_lines=3", "k¦v/a¦1/b¦2"),
                arguments("Hosts\nk,v\na,1\n", 2, "title", "skip_lines=1", "k¦v/a¦1"),
                arguments("tag\nred\n\na|b\nc|d\n", 4, "single", "delimiter=comma", "tag/a|b/c|d/red"),
                arguments("pattern\n\nfoo|bar\nred|blue\n", 3, "single", "delimiter=comma", "pattern/foo|bar/red|blue"),
                arguments("my tags\n\na|b\nc|d\n", 3, "single", "delimiter=comma", "my tags/a|b/c|d"),
                arguments("0,1\na,x\n0,1\nb,y\n", 3, "header", "report_lines=skip", "0¦1/a¦x/b¦y"),
                arguments("0,1\na,x\n0,1\n", 3, "header", "report_lines=keep", "0¦1/0¦1/a¦x"),
                arguments("\"a,b\",\"c,d\"\na,x\n\"a,b\",\"c,d\"\n", 3, "header", "report_lines=skip", "a,b¦c,d/a¦x"),
                arguments(
                        "\"a,b\",\"c,d\"\r\na,x\r\n\"a,b\",\"c,d\"\r\n",
                        3,
                        "header",
                        "report_lines=skip",
                        "a,b¦c,d/a¦x"),
                arguments("k,v\ncat,cats\nk,v\n", 3, "header", "report_lines=keep", "k¦v/cat¦cats/k¦v"),
                arguments("k,v\ncat,cats\nk,v\n", 3, "header", "report_lines=skip", "k¦v/cat¦cats"),
                arguments("k,v\n a, 1\na , 2\nbcd, 3\n", 2, "spaces", "trim=false", "k¦v/ a¦ 1/a ¦ 2/bcd¦ 3"),
                arguments("ip\na\nip\nb\n", 3, "header", "report_lines=skip", "ip/a/b"),
                arguments("ip\na\nip\nb\n", 3, "header", "report_lines=keep", "ip/a/b/ip"),
                arguments("ip\n(0 rows)\n\n", 2, "(0 rows)", "report_lines=skip", "ip"),
                arguments("ip\r\na\r\n(1 row)", 3, "(1 row)", "report_lines=keep", "ip/(1 row)/a"),
                arguments("k,v\n---,---\na,1\n", 2, "dashes", "report_lines=skip", "k¦v/a¦1"),
                arguments("k,v\n---,---\na,1\n", 2, "dashes", "report_lines=keep", "k¦v/---¦---/a¦1"),
                arguments(
                        "host\n----\n\n(0 rows affected)\n\nCompletion time: 2026-03-03T10:00:00\n",
                        2,
                        "dashes",
                        "report_lines=skip",
                        "host"),
                arguments("cc\n--\nde\ncc\n", 2, "dashes", "report_lines=keep", "cc/--/cc/de"),
                arguments(
                        "0.0.0.0 a.com\n0.0.0.0 b.net\n",
                        1,
                        "an address",
                        "columns=k",
                        "k/0.0.0.0 a.com/0.0.0.0 b.net"),
                arguments("a.com #Vendor\nb.ninja\n", 1, "a domain", "columns=k", "k/a.com #Vendor/b.ninja"),
                arguments(
                        "server=/a.com/\nserver=/b.net/\n",
                        1,
                        "a domain",
                        "columns=k",
                        "k/server=/a.com//server=/b.net/"),
                arguments("deny 192.0.2.1\ndeny ::1\n", 1, "an address", "columns=k", "k/deny 192.0.2.1/deny ::1"),
                arguments("64500 spam\n64501 scan\n", 1, "a number", "columns=k", "k/64500 spam/64501 scan"),
                arguments("0-0.top\na.com\nb.net\n", 1, "domains", "columns=k", "k/0-0.top/a.com/b.net"),
                arguments("url.domain\na.com\n", 1, "domains", "skip_lines=0", "url.domain/a.com"),
                arguments("; Ranges\n; Expires soon\nk;v\na;1\n", 1, "comment", "comment=;", "k¦v/a¦1"),
                arguments(";; Ranges\nk;v;w\na;1;2\n", 1, "comment", "comment=;", "k¦v¦w/a¦1¦2"),
                arguments("k;v\na;1\n; End\n", 3, "comment", "comment=;", "k¦v/a¦1"),
                arguments("k,v\na,1\n// End\n", 3, "comment", "comment=//", "k¦v/a¦1"),
                arguments("k, v\na, 1\n", 2, "spaces", "trim=true", "k¦v/a¦1"),
                arguments("k, v\na, 1\n", 2, "spaces", "trim=false", "k¦v/a¦ 1"),
                arguments("k,v\nabc,1\nd  ,2\n", 3, "spaces", "trim=true", "k¦v/abc¦1/d¦2"),
                arguments(" k | v \n---+---\n a | 1\n(1 row)\n", 3, "spaces", "trim=true", "k¦v/a¦1"),
                arguments("k,v\na, \" x \"\n", 2, "spaces", "trim=true", "k¦v/a¦ x "),
                arguments("k,v\na, \"x,y\"\n", 2, "space", "trim=true", "k¦v/a¦x,y"),
                arguments("\"k\" ,v\na,1\n", 1, "spaces", "trim=true", "k¦v/a¦1"),
                arguments("k,v\na,\"\\\"x\\\\\\\"\\N\"\n", 2, "backslash", "escape=backslash", "k¦v/a¦\"x\\\"\\N"),
                arguments("k|v\na|x\\|y\\\nz\n", 2, "backslash", "escape=backslash", "k¦v/a¦x|y\nz"),
                arguments("k\tv\na\t\"Up\" II\nb\t\"\n", 2, "quote", "quote=none", "k¦v/a¦\"Up\" II/b¦\""),
                arguments("\"k;v\"\n\"a;1\"\n", 1, "quotes", "delimiter=comma", "k;v/a;1"),
                arguments("<html>\n<p>\n", 1, "HTML", "skip_lines=0", "<html>/<p>"));
    }

    @ParameterizedTest
    @MethodSource("inDoubt")
    void whatIsInDoubtIsRefusedWithTheOptionThatSettlesIt(
            String file, long line, String cause, String option, String table) {
        for (int pieceBytes : new int[] {1, 1000}) {
            AlmanacException refusal = refusal(() -> read(file.getBytes(UTF_8), "", pieceBytes));
            assertThat(refusal.problem().details()).containsEntry("line", line);
            assertThat(refusal).hasMessageContainingAll(cause, option.startsWith("columns") ? "columns=" : option);
        }
        assertReads(file, option, table);
    }

    static Stream<Arguments> otherFormats() {
        return Stream.of(
                arguments("\n<!doctype HTML>\n<html lang=\"en\">", "HTML"),
                arguments("<?xml version=\"1.0\"?>\n<Error>\n", "XML"),
                arguments("{\"error\": \"denied\"}", "JSON"),
                arguments("{\"k\":1}\n{\"k\":2}\n", "JSON Lines"),
                arguments("[\n  {\n    \"k\": 1\n  }\n]\n", "JSON"),
                arguments("------x\r\nContent-Disposition: form-data\r\n\r\nk\r\na\r\n------x--\r\n", "curl -F"),
                arguments("```csv\nk\na\n```\n", "Markdown"),
                arguments("PAR1\025\004\025", "Parquet"),
                arguments("(\265/\375\0", "Content-Encoding: zstd"),
                arguments("BZh91AY&SY\n", "bzip2"),
                arguments("\3757zXZ\0\0", "xz"),
                arguments("\320\317\021\340\241", ".xls"),
                arguments("a.csv" + "\0".repeat(252) + "ustar", "tar"));
    }

    @ParameterizedTest(name = "{1}")
    @MethodSource("otherFormats")
    void anotherFormatIsNamed(String bytes, String name) {
        for (String options : List.of("", "columns=k", "charset=latin1")) {
            assertThat(refusal(() -> read(bytes.getBytes(ISO_8859_1), options, 1)))
                    .hasMessageContaining(name);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"columns=", "columns=a,A", "columns=a,,b", "columns=a\nb", "comment=", "comment=\""})
    void badOptionsAreRefused(String option) {
        assertThat(refusal(() -> read("k\n".getBytes(UTF_8), option, 9)).code()).isEqualTo(ErrorCode.INVALID_REQUEST);
    }

    @Test
    void optionsWorkTogetherAndKeepTheFilesLineNumbers() {
        String file = "\"Feed\n# k,v\r a , \"x\\\"\n#\" \n";
        String options = "skip_lines=1&comment=#&columns=k,v&trim=true&escape=backslash";
        assertReads(file, options, "k¦v/a¦x\"\n#");
        for (String flaw : List.of("b", "b,\"x", "b,\"x\" \"", "b," + "x".repeat(3 << 20))) {
            byte[] flawed = (file + "#\r#\n" + flaw).getBytes(UTF_8);
            assertThat(refusal(() -> read(flawed, options, 5000)).problem().details())
                    .containsEntry("line", 7L);
        }
    }

    static Stream<Arguments> undecodable() {
        return Stream.of(
                arguments("k,v\na,1\n# \377\nb,2\n", "comment=#", 3),
                arguments("k,v\r\n" + "a,1\r\n".repeat(50_000) + "#\377\r\nb,2\r\n", "comment=#", 50_002),
                arguments("#\r#\377\nk,v\na,1\n", "comment=#", 2),
                arguments("Prices \377\nk,v\na,1\n", "skip_lines=1", 1),
                arguments("Prices \377\na,1\n", "skip_lines=1&columns=k,v", 1),
                arguments("k,v\na,\"two\nlines \377\"\nb,2\n", "comment=#", 2));
    }

    @ParameterizedTest(name = "{1}, line {2}")
    @MethodSource("undecodable")
    void bytesThatAreNotTextNeverEndAFileAsIfWhole(String file, String options, long line) {
        for (int pieceBytes : new int[] {1, 1000}) {
            AlmanacException refusal =
                    refusal(() -> read(file.getBytes(ISO_8859_1), options + "&charset=shift_jis", pieceBytes));
            assertThat(refusal).hasMessageContaining("aren't text");
            assertThat(refusal.problem().details()).containsEntry("line", line);
        }
    }

    @Test
    void byteThatAOneByteCharsetLacksCostsOnlyALineThatIsLeftOutAnyway() {
        String options = "skip_lines=1&comment=#&charset=windows-1252";
        String file = "Prices \235\nk,v\na,\374\n# \235\235\nb,2\n#\235";
        for (int pieceBytes : new int[] {1, 1000}) {
            assertThat(read(file.getBytes(ISO_8859_1), options, pieceBytes).rows())
                    .isEqualTo(Map.of("a", List.of("ü"), "b", List.of("2")));
            assertThat(refusal(() -> read((file + "\nc,\235\nd,4\n").getBytes(ISO_8859_1), options, pieceBytes)))
                    .hasMessageContainingAll("Line 7", "aren't text");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"\n", "\r", "\r\n"})
    void backslashEscapesAWholeLineBreak(String end) {
        assertReads("k\none\\\ntwo\nz\n".replace("\n", end), "escape=backslash", "k/one" + end + "two/z");
        assertReads("k,v\na,x\\\n\nb,y\n".replace("\n", end), "escape=backslash", "k¦v/a¦x" + end + "/b¦y");
        assertReads("In C:\\\n\n\nk,v\na,1\nb,2\n".replace("\n", end), "escape=backslash", "k¦v/a¦1/b¦2");
    }

    @Test
    void trimmedLineBetweenTwoLineBreaksStillCounts() {
        assertReads("\r \nk,v\na,1\n", "trim=true", "k¦v/a¦1");
        assertThat(refusal(() -> read("k,v\r \na\n".getBytes(UTF_8), "trim=true", 9))
                        .problem()
                        .details())
                .containsEntry("line", 3L);
    }

    @Test
    void markAtTheStartOfALaterRowIsNeverStoredUnasked() {
        String joined = "\uFEFFa,1\n\uFEFFb,2\n";
        AlmanacException refusal = refusal(() -> read(joined.getBytes(UTF_8), "columns=k,v", 9));
        assertThat(refusal).hasMessageContainingAll("byte-order mark", "report_lines=keep");
        assertThat(refusal.problem().details()).containsEntry("line", 2L);
        assertReads(joined, "columns=k,v&report_lines=keep", "k¦v/a¦1/\uFEFFb¦2");
    }

    @Test
    void repeatedHeaderOfTwoLinesBehindAMarkGoesWhole() {
        String top = "\uFEFF\"item\ncode\",price\r\n";
        byte[] joined = (top + "a,1\r\n" + top + "b,2\r\n").getBytes(UTF_8);
        assertThat(read(joined, "", 1000)).isEqualTo(read((top + "a,1\r\nb,2\r\n").getBytes(UTF_8), "", 1000));
    }

    @ParameterizedTest
    @ValueSource(strings = {"item\n", "item,", "item\ncode"})
    void quoteBehindALaterMarkOpensItsCellWhereverTheFileIsCut(String name) {
        String top = "\uFEFF\"" + name + "\",price\r\n";
        String before = rowsOf("a", 3000) + "\"two\nlines\",1\r\n";
        String after = rowsOf("b", 3000) + "c, 1 \r\n\"more\nlines\",1\r\n";
        for (String options : List.of("trim=false", "trim=true")) {
            Table expected = read((top + before + after).getBytes(UTF_8), options, 1 << 20);
            for (int pieceBytes : List.of(7, 40_000, before.length() + top.length() + 12)) {
                assertThat(read((top + before + top + after).getBytes(UTF_8), options, pieceBytes))
                        .isEqualTo(expected);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"last\\, first", "\\\"last", "last\\\nfirst"})
    void laterMarkIsNoticedBeforeACellWithEscapes(String cell) {
        String top = "\uFEFF" + cell + ",v\n";
        for (int pieceBytes : List.of(1, 1000)) {
            assertThat(read((top + "a,1\n" + top + "b,2\n").getBytes(UTF_8), "escape=backslash", pieceBytes))
                    .isEqualTo(read((top + "a,1\nb,2\n").getBytes(UTF_8), "escape=backslash", pieceBytes));
            assertThat(refusal(() -> read(("k,v\na,1\n" + top).getBytes(UTF_8), "escape=backslash", pieceBytes)))
                    .hasMessageContaining("starts with a byte-order mark");
        }
    }

    @Test
    void rowsFarBelowSuchAQuoteAreNotLeftOut() {
        String top = "\uFEFF\"item\n\",price\r\n";
        String rows = rowsOf("b", 50_000);
        assertThat(read((top + "a,1\r\n" + top + rows).getBytes(UTF_8), "", 64 << 10)
                        .equals(read((top + "a,1\r\n" + rows).getBytes(UTF_8), "", 64 << 10)))
                .isTrue();
    }

    private static String rowsOf(String prefix, int count) {
        return IntStream.range(0, count)
                .mapToObj(row -> prefix + row + "," + "9".repeat(60) + "\r\n")
                .collect(Collectors.joining());
    }

    @Test
    void laterLineThatNamesTheSeparatorIsNeverStoredUnasked() {
        String joined = "sep=;\nk;v\na;1\nsep=;\nk;v\nb;2\n";
        AlmanacException refusal = refusal(() -> read(joined.getBytes(UTF_8), "", 9));
        assertThat(refusal).hasMessageContainingAll("separator", "report_lines=skip");
        assertThat(refusal.problem().details()).containsEntry("line", 4L);
        assertReads(joined, "report_lines=skip", "k¦v/a¦1/b¦2");
        assertReads("sep=;\nk;v;w\na;1;2\nSEP=;; \nk;v;w\n", "report_lines=skip", "k¦v¦w/a¦1¦2");
        assertReads("sep=;\nk;v\nsep=;x\n", "", "k¦v/sep=¦x");
        assertReads("sep=;\nk;v\nsep=;\n", "report_lines=keep", "k¦v/sep=¦");
        assertReads("sep=;\nk;v\n\"sep=\";\n", "", "k¦v/sep=¦");
    }

    @Test
    void aPartHasTheRowsOfTheFileThatItWasCutFrom() {
        String file = "k;v\na;1\nsep=;\n";
        assertReads(asPart(file), "report_lines=skip", "k¦v/a¦1/sep=¦");
        assertReads(asPart(file), "", "k¦v/a¦1/sep=¦");
        assertReads(asPart("sep=;\n" + file), "report_lines=skip", "k¦v/a¦1");
    }

    private static String asPart(String file) {
        HeaderSearch search = new HeaderSearch(CsvOptions.dialect(Map.of(), Encoding.Compression.NONE), 1);
        String top = search.add(Slice.of(file.getBytes(UTF_8)), true).topOfPart(SkippedLines.NONE);
        Slice rows = search.rest();
        return top + new String(rows.array(), rows.from(), rows.length(), UTF_8);
    }

    @Test
    void joinedPowerShellFilesLoseTheirTypeLines() {
        String top = "#TYPE Selected.System.ServiceProcess.ServiceController\r\n\"Name\"\r\n";
        assertReads(top + "\"a\"\r\n" + top + "\"b\"\r\n", "report_lines=skip", "Name/a/b");
    }

    @Test
    void shortReportLosesItsTitleAndItsCountAsALongOneDoes() {
        for (String separator : List.of("\t", ";", "|", ",")) {
            String file = "Price list\n\nsku,price\na,1.50\nb,2.50\n\n(2 rows affected)\n";
            assertReads(file.replace(",", separator), "", "sku¦price/a¦1.50/b¦2.50");
        }
    }

    @Test
    void tableBelowATitleIsNeverReadAsOneColumn() {
        Map<String, Integer> linesAboveHeader = Map.of(
                "Price list\n\nsku;price\na;1\nEnd of report\n",
                2,
                "Price list\nsku;price\na;1\nb;2\nEnd of report\n",
                1,
                "Price list\n\nsku;price\n",
                2,
                "Price list\n\n sku | price\n-----+------\n a   | 1\n",
                2,
                "Price list\nNorth|South\n\nsku;price\na;1\n",
                3,
                "Price list\n".repeat(11) + "\nsku;price\na;1\n",
                12);
        linesAboveHeader.forEach((file, lines) -> assertThat(refusal(() -> read(file.getBytes(UTF_8), "", 9)))
                .hasMessageContaining("skip_lines=" + lines + "."));
    }

    static Stream<Arguments> reportsWithFewRows() {
        return Stream.of(
                arguments("Price list\n\nsku,price\nEnd of report\n", 2),
                arguments("Prices\n\nsku,price\nEnd\n", 2),
                arguments("Price list\nsku,price\n", 1),
                arguments("Prices\nsku,price\na,1\nEnd of report\nPrinted today\n", 1),
                arguments("Price list\nNorth|South\n\nsku,price\nEnd of report\nPrinted today\n", 3),
                arguments("Prices\n\n2024,2025\n1,2\nEnd\n", 2),
                arguments("Prices\n".repeat(12) + "sku,price\n" + "a,1\n".repeat(40), 12),
                arguments("Prices\n".repeat(21) + "sku,price\n" + "a,1\n".repeat(40), 21),
                arguments("Prices\n".repeat(30) + "sku,price\n" + "a,1\n".repeat(40), 30),
                arguments("Prices\n".repeat(100) + "sku,price\n" + "a,1\n".repeat(400), 100),
                arguments("Prices\n".repeat(50) + "sku,price\n" + "a,1\n".repeat(3), 50),
                arguments("Prices\n".repeat(31) + "\nsku,price\n" + "a,1\n".repeat(40), 32));
    }

    @ParameterizedTest
    @MethodSource("reportsWithFewRows")
    void reportIsInDoubtHoweverFewOfItsLinesAreRows(String file, int linesAboveHeader) {
        for (String separator : List.of("\t", ";", "|")) {
            assertThat(refusal(() -> read(file.replace(",", separator).getBytes(UTF_8), "", 9)))
                    .hasMessageContaining("skip_lines=" + linesAboveHeader + ".");
        }
    }

    @Test
    void listWhoseValuesHoldASeparatorNowAndThenIsOneColumn() {
        assertReads("name\na\n\nb\nc;d\ne\n", "", "name/a/b/c;d/e");
        assertReads("user agent\ncurl\n\nOpera (X11; Linux)\nwget\n", "", "user agent/Opera (X11; Linux)/curl/wget");
        assertReads("name\na\n\nb;c\nd\ne\n", "", "name/a/b;c/d/e");
        String rest = IntStream.range(0, 40).mapToObj(row -> "n" + row + "\n").collect(Collectors.joining());
        assertThat(read(("full name\na\tz\n\nb;c\n" + rest).getBytes(UTF_8), "", 9)
                        .rows())
                .hasSize(42);
    }

    @Test
    void fewValuesWithASeparatorPutNoListInDoubt() {
        assertReads("message\ndisk full\ntimed out; retrying\n", "", "message/disk full/timed out; retrying");
        assertReads("page\nHome page\nPricing | Acme\n", "", "page/Home page/Pricing | Acme");
        assertReads("name\nred cup\tx\nc\nb\na\n", "", "name/a/b/c/red cup\tx");
        for (int above = 11; above < 40; above++) {
            List<String> values = new ArrayList<>(
                    IntStream.range(0, 50).mapToObj(row -> "user" + row).toList());
            values.addAll(above, List.of("auth0|5f7c8ec7", "github|octocat"));
            byte[] file = ("account\n" + String.join("\n", values) + "\n").getBytes(UTF_8);
            assertThat(read(file, "", 9).rows().keySet()).containsExactlyInAnyOrderElementsOf(values);
        }
    }

    static Stream<String> reportsThatLookLikeLists() {
        return Stream.of(
                "Prices\n".repeat(22) + "sku;price\n" + "a;1\n".repeat(40),
                "Prices\n".repeat(32) + "\nsku;price\n" + "a;1\n".repeat(40),
                "Prices\n".repeat(30) + "sku;price\n" + "a;1\n".repeat(40),
                "Prices\nsku;price\nEnd\n",
                "Price list\nsku | price\nEnd of report\n",
                "Staff\n\nname\nalice\nbob\n",
                "Staff list\nAs of March\n\nname\nalice\nbob\n");
    }

    @ParameterizedTest
    @MethodSource("reportsThatLookLikeLists")
    void titleOfAReportThatLooksLikeAListIsInDoubt(String file) {
        assertThat(refusal(() -> read(file.getBytes(UTF_8), "", 9))).hasMessageContaining("skip_lines=");

        List<String> lines = file.lines().filter(line -> !line.isEmpty()).toList();
        Table table = read(file.getBytes(UTF_8), "skip_lines=0&report_lines=keep", 9);
        assertThat(table.columns()).containsExactly(lines.getFirst());
        assertThat(table.rows().keySet()).hasSameElementsAs(lines.subList(1, lines.size()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"k,v\nlate  ,x", "k,v\n\tlate,x", "k,v\nlate, \"x\"", "k, v\nlate, x", "k\nlate "})
    void paddingIsRefusedWhereverItBegins(String headerAndRow) {
        List<String> lines = headerAndRow.lines().toList();
        String rest = lines.getFirst().contains(",") ? ",y\n" : "\n";
        for (int above : new int[] {0, 33, 5000}) {
            String file = IntStream.range(0, above + 500)
                    .mapToObj(row -> row == above ? lines.getLast() + "\n" : "h" + row + rest)
                    .collect(Collectors.joining("", lines.getFirst() + "\n", ""));
            AlmanacException refusal = refusal(() -> read(file.getBytes(UTF_8), "", 1 << 16));
            assertThat(refusal).hasMessageContainingAll("trim=true", "trim=false");
            assertThat(refusal.problem().details()).containsEntry("line", above + 2L);
            assertThat(read(file.getBytes(UTF_8), "trim=true", 1 << 16).rows()).containsKey("late");
        }
    }

    /** It is also an ordinary file with a header. */
    @Test
    @KnownBug("rows-that-look-like-a-header")
    void listOfThreeWordsKeepsThemAll() {
        assertThat(read("alice\nbob\ncarol\n".getBytes(UTF_8), "", 1000).rows()).hasSize(3);
    }

    /** It is also an ordinary list with a header. */
    @Test
    @KnownBug("report-lines-that-look-like-rows")
    void titleJustAboveTheHeaderOfAListOfWordsIsNotItsColumn() {
        assertThat(read("Staff\nsurname\nadams\nbaker\n".getBytes(UTF_8), "", 1000)
                        .rows())
                .hasSize(2);
    }

    /** Only a file's first rows are added up. */
    @Test
    @KnownBug("report-lines-that-look-like-rows")
    void totalsWithAnUnusualLabelAreRefusedBelowManyRows() {
        String rows =
                IntStream.range(0, 100).mapToObj(row -> "h" + row + ",2\n").collect(Collectors.joining());

        assertThat(refusal(() -> read(("host,cores\n" + rows + "SUM,200\n").getBytes(UTF_8), "", 1000)))
                .hasMessageContaining("totals");
    }

    /** It is also a list of codes without a header. */
    @Test
    @KnownBug("header-that-looks-like-a-row")
    void nameAboveCodesOfItsOwnShapeIsTheirHeader() {
        byte[] file = "EAN13\nABC21\nABD22\nXYZ23\n".getBytes(UTF_8);

        assertThatNoException().isThrownBy(() -> read(file, "", 1000));
    }

    static Stream<Arguments> titledTops() {
        return Stream.of(
                arguments("Price list,\n,\nk,v\n", ""),
                arguments("\uFEFFPrices,March\r\nBy,me\r\nk,v\r\n", "skip_lines=2"),
                arguments("Prices, March\nk, v\n", "skip_lines=1&trim=true"),
                arguments("key,value\n", "skip_lines=1&columns=k,v"));
    }

    @ParameterizedTest
    @MethodSource("titledTops")
    void titleOfTheTablesWidthThatComesAgainIsNeverStoredUnasked(String top, String options) {
        String joined = top + "a,1\n" + top + "b,2\n";
        assertThat(refusal(() -> read(joined.getBytes(UTF_8), options, 9)))
                .hasMessageContainingAll("joined", "report_lines=skip", "report_lines=keep");
        assertReads(joined, options + "&report_lines=skip", "k¦v/a¦1/b¦2");
        assertReads(top + "a,1\n", options, "k¦v/a¦1");
    }

    @Test
    void headerThatComesAgainIsInDoubtIfAnotherTitleWouldPassForARow() {
        String top = "Prices of March,\n,\nk,v\na,1\n";
        String differing = top + "Prices of April,\n,\nk,v\nb,2\n";
        String alike = top + top.replace("a,1", "b,2");
        assertThat(refusal(() -> read(differing.getBytes(UTF_8), "", 9))).hasMessageContaining("title");
        assertThat(refusal(() -> read(asPart(differing).getBytes(UTF_8), "skip_lines=2", 9)))
                .hasMessageContaining("title");
        assertReads(asPart(alike), "skip_lines=2&report_lines=skip", "k¦v/a¦1/b¦2");
        assertReads("Prices of March\n\nk,v\na,1\nk,v\nb,2\n", "", "k¦v/a¦1/b¦2");
    }

    @Test
    void headerWithAnUnnamedFirstColumnIsNotTakenForATitle() {
        AlmanacException refusal = refusal(() -> read(",team\nweb,a\ndb,b\n".getBytes(UTF_8), "", 9));
        assertThat(refusal).hasMessageContaining("no name").hasMessageNotContaining("skip_lines=1");
    }

    static Stream<Arguments> awkwardTables() {
        return Stream.of(
                arguments(List.of("k"), List.of("Done.\nCompletion time: 2024-05-01T10:00:00")),
                arguments(List.of("k"), List.of("3 rows in set (" + "x".repeat(60) + ")")),
                arguments(List.of("k"), List.of("3 rows in set (" + "x".repeat(108) + ")")),
                arguments(List.of("k"), List.of("#TYPE a")),
                arguments(List.of("k", "v"), List.of("Total", "3")),
                arguments(List.of("Region, state", "n"), List.of("Total", "3")),
                arguments(List.of("Region, state", "Sales, net"), List.of("Total", "3")),
                arguments(List.of("Region, state", "Sales, net"), List.of("Total, net", "3")),
                arguments(List.of("Region, state", "Sales, net"), List.of("Total \"net\"", "3")),
                arguments(List.of("name", "type"), List.of("text", "type")),
                arguments(List.of("0"), List.of("0")),
                arguments(List.of("0", "1"), List.of("0", "1")),
                arguments(List.of("a, b", "c, d"), List.of("a, b", "c, d")));
    }

    @ParameterizedTest
    @MethodSource("awkwardTables")
    void exportComesBackUnchanged(List<String> columns, List<String> row) {
        Schema schema = new Schema(columns, 0);
        List<String> cells = row.subList(1, row.size());
        byte[] rows = CsvExport.rows(schema, List.of(row.getFirst().getBytes(UTF_8)), List.of(Cells.encode(cells)));
        assertThat(read((new String(CsvExport.header(schema), UTF_8) + new String(rows, UTF_8)).getBytes(UTF_8), "", 9))
                .isEqualTo(new Table(columns, Map.of(row.getFirst(), cells)));
    }

    @Test
    void exportWhoseLastRowAddsUpTheOthersComesBackUnderAnyHeader() {
        Map<String, List<String>> rows = Map.of("1a", List.of("1"), "2b", List.of("2"), "Totaal", List.of("3"));
        List<String> keys = List.of("1a", "2b", "Totaal");
        for (List<String> columns : List.of(List.of("Region, state", "n"), List.of("Region, state", "Sales, net"))) {
            Schema schema = new Schema(columns, 0);
            byte[] lines = CsvExport.rows(
                    schema,
                    keys.stream().map(key -> key.getBytes(UTF_8)).toList(),
                    keys.stream()
                            .map(key -> Cells.encode(requireNonNull(rows.get(key))))
                            .toList());
            String file = new String(CsvExport.header(schema), UTF_8) + new String(lines, UTF_8);

            assertThat(read(file.getBytes(UTF_8), "", 9)).isEqualTo(new Table(columns, rows));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"Region\",\"n\"",
                "\"Region\",2024",
                "\"Region, state\",\"n\"",
                "\"Region, state\",\"Sales, net\""
            })
    void quotedTotalsAreRefusedWhereTheWriterQuotesAnyText(String header) {
        for (String end : List.of("\n", "\r\n")) {
            for (String label : List.of("Total", "Totaal")) {
                String file = String.join(end, header, "\"1a\",1", "\"2b\",2", '"' + label + "\",3", "");

                assertThat(refusal(() -> read(file.getBytes(UTF_8), "", 9))).hasMessageContaining("totals");
            }
        }
    }

    @Test
    void oneOptionHidesNoOtherDoubt() {
        byte[] file = "# Blocked\nk,v\na, \"x\"\n".getBytes(UTF_8);
        assertThat(refusal(() -> read(file, "comment=#", 9))).hasMessageContaining("trim=true");
    }

    @Test
    void aLargeFileInAnotherSyntaxReadsAlikeHoweverItIsCut() {
        Random random = new Random(1);
        List<String> atoms = List.of("a", " ", "\"", "\\", ",", "\n", "\r\n", "#", "é");
        Map<String, List<String>> rows = new HashMap<>();
        StringBuilder file = new StringBuilder("k , v\n");
        for (int row = 0; row < 30_000; row++) {
            String value = random.ints(6, 0, atoms.size()).mapToObj(atoms::get).collect(Collectors.joining());
            rows.put("r" + row, List.of(value));
            String escaped = value.replace("\\", "\\\\").replace("\"", "\\\"");
            file.append(" r" + row + " , \"" + escaped + "\" \n" + (row % 7 == 0 ? "# it's \"\nk , v\n" : ""));
        }
        for (int pieceBytes : new int[] {7, 40_001, 1 << 22}) {
            assertThat(read(file.toString().getBytes(UTF_8), "trim=true&escape=backslash&comment=#", pieceBytes))
                    .isEqualTo(new Table(List.of("k", "v"), rows));
        }
    }

    private void assertReads(String file, String options, String expected) {
        for (int pieceBytes : new int[] {1, 1000}) {
            Table table = read(file.getBytes(UTF_8), options, pieceBytes);
            Stream<String> rows = table.rows().keySet().stream()
                    .sorted()
                    .map(key -> key
                            + table.rows().get(key).stream()
                                    .map(cell -> "¦" + cell)
                                    .collect(Collectors.joining()));
            assertThat(String.join("¦", table.columns())
                            + rows.map(row -> "/" + row).collect(Collectors.joining()))
                    .isEqualTo(expected);
        }
    }

    private Table read(byte[] file, String options, int pieceBytes) {
        return Uploads.table(parser, body(file, () -> pieceBytes), Uploads.dialect(options), Duplicates.REFUSE);
    }
}
