package almanac.readers.parse;

import static almanac.readers.parse.Uploads.body;
import static almanac.readers.parse.Uploads.refusal;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import almanac.engine.port.RowParser;
import almanac.engine.port.SkippedLines;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No line of a file is left out in silence. */
class LeftOutLinesTest {
    private final ParallelRowParser parser = Uploads.parser(2, 1 << 20);

    @AfterEach
    void stop() {
        parser.close();
    }

    static Stream<Arguments> skips() {
        return Stream.of(
                arguments("sep=;\n\nk;v\n\n;\na;1\n", "", ""),
                arguments("k,v\ncat,cats\ndog,dogs\nk,v\n", "report_lines=skip", "4 REPEATED_HEADER"),
                arguments("k,v\ncat,1\ndog,2\nk,v\n", "", "4 REPEATED_HEADER"),
                arguments("land,os\n----,--\nde,bsd\n\n(1 row)\n", "", "2 REPORT, 5 REPORT"),
                arguments("Hosts,\nMarch,\n,\nk,v\na,1\n", "", "1 TITLE, 2 TITLE"),
                arguments("a,1\nb,2\nk,v\nc,3\n", "skip_lines=1&columns=k,v", "1 TITLE, 3 REPEATED_HEADER"),
                arguments("# a\r\nk,v\ra,\"\r\n#\"\n# b\r\n#", "comment=#", "1 COMMENT, 5 COMMENT, 6 COMMENT"),
                arguments(" # a\nk\nb # c\n\t# d\n", "comment=#&trailing_comments=skip", "1 COMMENT, 4 COMMENT"));
    }

    @ParameterizedTest
    @MethodSource("skips")
    void everySkippedLineIsTold(String file, String options, String expected) {
        for (int pieceBytes : new int[] {1, 1000}) {
            SkippedLines skipped = skipped(file, options, pieceBytes);
            assertThat(describe(skipped)).isEqualTo(expected);
            assertThat(skipped.count()).isEqualTo(skipped.first().size());
        }
    }

    @Test
    void manyCommentsHideNoLineOfALaterChunk() {
        SkippedLines skipped = skipped("k,v\n" + "a,1\n#\n".repeat(100_000) + "k,v\n", "comment=#", 40_001);
        assertThat(skipped.count()).isEqualTo(100_001);
        assertThat(describe(skipped))
                .isEqualTo("3 COMMENT, 5 COMMENT, 7 COMMENT, 9 COMMENT, 11 COMMENT, 200002 REPEATED_HEADER");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "# host,team\n",
                "#host,team\n#\n",
                "## host, team\n\n",
                "#Fields: host,team\n",
                "# \"host\",\"team\"\n"
            })
    void headerAmongTheCommentsCostsNoRow(String marked) {
        String file = "# Owners of hosts\n" + marked + "web1,shop\ndb1,pay\n";
        for (String options : List.of("comment=#", "comment=#&skip_lines=1")) {
            assertThat(refusal(() -> rows(file, options))).hasMessageContainingAll("Line 2", "with columns=");
        }
        assertThat(rows(file, "comment=#&columns=host,team")).isEqualTo("[[web1, shop], [db1, pay]]");
        assertThat(rows(file, "comment=#&skip_lines=" + (marked.lines().count() + 1)))
                .isEqualTo("[[db1, pay]]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"# K,V\nk,v\na,x\n", "# Ann,Bob\nk,v\na,1\n", "# Made on Monday, by Ann\nk,v\na,x\n"})
    void commentAboveAPlainHeaderIsNone(String file) {
        assertThat(rows(file, "comment=#")).startsWith("[[a, ");
    }

    @Test
    void tableWithTheHeadersColumnsSettlesTheDoubt() {
        try (RowParser.Source source = parser.open(
                        body("# Ann,Bob\nk,v\na,x\n"), Uploads.dialect("comment=#"), 1, Long.MAX_VALUE)
                .join()) {
            assertThat(source.headerFor(() -> List.of("V", "k"))).containsExactly("k", "v");
            assertThat(refusal(() -> source.headerFor(() -> List.of("Ann", "Bob"))))
                    .hasMessageContaining("columns=");
        }
    }

    static Stream<Arguments> trailing() {
        return Stream.of(
                arguments("k\na\nb.com #Vendor, \"A\nc\t# d", "comment=#", 3, "[[a], [b.com], [c]]"),
                arguments(
                        "k,v\r\na,\"x #y\"  # z\r\nb, #\r\nc,u#v \r\n",
                        "comment=#",
                        2,
                        "[[a, x #y], [b, ], [c, u#v ]]"),
                arguments("k\na / b /\n/ // c\nd /", "comment=//", 3, "[[a / b /], [/], [d /]]"),
                arguments("; Drop\n10.0.0.0/8 ; REF1\n", "comment=;&columns=k", 2, "[[10.0.0.0/8]]"),
                arguments("  # Hosts\nk # names\na\n", "comment=#&trim=true", 1, "[[a]]"));
    }

    @ParameterizedTest
    @MethodSource("trailing")
    void markAfterASpaceIsNeitherStoredNorDroppedUnasked(String file, String options, int line, String rows) {
        for (int pieceBytes : new int[] {1, 1000}) {
            assertThat(refusal(() -> parse(file, options, pieceBytes)))
                    .hasMessageContainingAll("Line " + line + ":", "trailing_comments=skip", "trailing_comments=keep");
        }
        assertThat(rows(file, options + "&trailing_comments=skip")).isEqualTo(rows);
    }

    @Test
    void markAfterASpaceStaysIfItIsTextOrSeparates() {
        assertThat(rows("k,v\na,Suite #5\n", "comment=#&trailing_comments=keep"))
                .isEqualTo("[[a, Suite #5]]");
        assertThat(rows("Order #,v\na,#fff\n", "comment=#")).isEqualTo("[[a, #fff]]");
        assertThat(rows("; Drop\na ; REF1\n", "comment=;&columns=k,v&trim=true"))
                .isEqualTo("[[a, REF1]]");
    }

    private String rows(String file, String options) {
        List<List<String>> rows = parse(file, options, 1000).rows();
        assertThat(parse(file, options, 1).rows()).isEqualTo(rows);
        return rows.toString();
    }

    private SkippedLines skipped(String file, String options, int pieceBytes) {
        return requireNonNull(RowParser.Totals.skippedIn(
                List.of(parse(file, options, pieceBytes).totals())));
    }

    private Uploads.Parsed parse(String file, String options, int pieceBytes) {
        return Uploads.parse(parser, body(file.getBytes(UTF_8), () -> pieceBytes), Uploads.dialect(options), 1);
    }

    private static String describe(SkippedLines skipped) {
        return skipped.first().stream().map(at -> at.line() + " " + at.reason()).collect(Collectors.joining(", "));
    }
}
