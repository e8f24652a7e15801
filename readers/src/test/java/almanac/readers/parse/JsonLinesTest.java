package almanac.readers.parse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.Encoding;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.FileFormat;
import almanac.engine.port.Body;
import almanac.engine.port.CsvLayout;
import almanac.engine.port.RowParser.Dialect;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** JSON is written with single quotes here. */
class JsonLinesTest {
    private static final int MANY = 60_000;
    private static final String MANY_LINES = IntStream.range(0, MANY)
            .mapToObj(row -> "{'id':'k" + row + "','v':" + row + "}\n")
            .collect(Collectors.joining());

    private final ParallelRowParser parser = Uploads.parser(3, 4 << 20);

    @AfterEach
    void memoryIsGivenBack() throws InterruptedException {
        Uploads.awaitEmpty(parser);
        parser.close();
    }

    @Test
    void valuesAreTheTextThatTheyWereWrittenIn() {
        String file = "\uFEFF{'id':'007','v':1.50}\r\n\r\n{'V':-0,'id':1e3,'w':NaN}\n"
                + "{'id':'é\\u00e9\\ud83d\\ude00\\n','v':null,'w':[1, {'a': 2}]}";

        assertThat(parse(file, null).rows())
                .containsExactly(
                        List.of("007", "1.50", ""),
                        List.of("1e3", "-0", "NaN"),
                        List.of("éé😀\n", "", "[1, {\"a\": 2}]"));
    }

    /** A line that starts with a tab always goes to the full parser. */
    @Test
    void plainLinesAreReadAndRefusedAsTheFullParserWould() {
        List<String> values = List.of(
                "'a'",
                "''",
                "'é€'",
                "'longer than two words'",
                "'\\n'",
                "'a \\'b\\' and then \\\\\\/\\b\\f\\r\\t'",
                "'\\u00e9\\u20AC\\u0000z'",
                "'\\ud83d\\ude00'",
                "0",
                "-12.50",
                "1e3",
                "true",
                "false",
                "null",
                "[1]");
        String slips = "'\\{}[]:,.-0 e\t\r\0é";
        Random random = new Random(1);
        for (int round = 0; round < 3000; round++) {
            List<String> lines = new ArrayList<>();
            for (int row = 0; row < 6; row++) {
                List<String> fields = new ArrayList<>(List.of("'id':'k" + "\\t".repeat(row % 2) + row + "'"));
                for (String name : List.of("v", "w", random.nextInt(30) == 0 ? "v" : "é")) {
                    if (random.nextInt(4) > 0) {
                        fields.add("'" + name + "':" + " ".repeat(random.nextInt(2))
                                + values.get(random.nextInt(values.size())));
                    }
                }
                Collections.shuffle(fields, random);
                StringBuilder line = new StringBuilder("{" + String.join(",", fields) + "}" + "\r".repeat(round % 2));
                if (row > 0 && random.nextInt(6) == 0) {
                    int at = random.nextInt(line.length());
                    int slip = random.nextInt(slips.length());
                    line.replace(at, at + random.nextInt(2), slips.substring(slip, slip + random.nextInt(2)));
                }
                lines.add(line.toString());
            }
            String file = String.join("\n", lines);

            assertThat(outcome(file)).as(file).isEqualTo(outcome("\t" + String.join("\n\t", lines)));
        }
    }

    private String outcome(String file) {
        try {
            Uploads.Parsed parsed = parse(file, "id,v,w,é");
            return parsed.rows() + " to line "
                    + parsed.lines().lineOf(parsed.rows().size() - 1);
        } catch (RuntimeException refused) {
            return ((AlmanacException) AlmanacException.unwrap(refused))
                    .problem()
                    .toString();
        }
    }

    @Test
    void fileThatStopsRightAfterAnObjectLooksCut() {
        assertThat(parse("{'id':'a'}\n{'id':'b'}", null).totals().endsInsideLine())
                .isTrue();
        assertThat(parse("{'id':'a'}\n{'id':'b'}\n", null).totals().endsInsideLine())
                .isFalse();
    }

    @Test
    void largeFileKeepsItsOrderAndLines() {
        Uploads.Parsed parsed = parse("\n" + MANY_LINES, null);

        assertThat(parsed.rows().stream()
                        .map(List::getLast)
                        .map(Integer::valueOf)
                        .toList())
                .isEqualTo(IntStream.range(0, MANY).boxed().toList());
        assertThat(parsed.lines().lineOf(MANY - 1)).isEqualTo(MANY + 1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'id':'a','v':",
                "{'id':'a'",
                "{'id':'a\n{'id':'b'}",
                "{'id':\n'a'}",
                "[1]",
                "7",
                "id,v",
                "{'v':1}",
                "{'id':'a','ID':'b'}",
                "{'id':'\\ud83d'}",
                "{'id':'a'},\n"
            })
    void flawIsNamedByItsLineAtTheTopAndFarBelow(String flawed) {
        for (String before : List.of("{'id':'k','v':1}\n", MANY_LINES)) {
            AlmanacException refusal = Uploads.refusal(() -> parse(before + flawed, null));

            assertThat(refusal.code()).isEqualTo(ErrorCode.INVALID_FILE);
            assertThat(refusal).hasMessageContaining("Line " + (before.lines().count() + 1) + ": ");
        }
    }

    /** Overlong forms of "/" and NUL, a pair of surrogates spelled one by one, and a number past the last character. */
    @ParameterizedTest
    @ValueSource(strings = {"c0af", "c080", "e080af", "f08080af", "eda0bdedb880", "f4908080"})
    void bytesThatAreNotUtf8AreRefusedInAValueAndInAName(String hex) {
        String flaw = new String(HexFormat.of().parseHex(hex), ISO_8859_1);
        for (String flawed : List.of("{'id':'a" + flaw + "'}\n", "{'id':'a','v" + flaw + "':1}\n")) {
            for (String before : List.of("{'id':'k','v':1}\r\n", MANY_LINES)) {
                AlmanacException refusal = Uploads.refusal(() -> parse(before + flawed, null, ISO_8859_1));

                assertThat(refusal.code()).isEqualTo(ErrorCode.INVALID_FILE);
                assertThat(refusal)
                        .hasMessageContaining("Line " + (before.lines().count() + 1) + ": ");
            }
        }
    }

    @Test
    void fieldThatFirstComesLateMustBeNamed() {
        String file = MANY_LINES + "{'id':'z','late':1}\n";

        assertThat(Uploads.refusal(() -> parse(file, null))).hasMessageContainingAll("late", "columns=");
        assertThat(parse(file, "id,v,late").rows().getLast()).containsExactly("z", "", "1");
    }

    @Test
    void endlessLineAndEmptyFileAreRefused() {
        assertThat(Uploads.refusal(() -> parse(MANY_LINES + "{'id':'" + "x".repeat(9 << 20), null)))
                .hasMessageContaining("Line " + (MANY + 1) + ": the line is over the limit");
        assertThat(Uploads.refusal(() -> parse("\n", null)).code()).isEqualTo(ErrorCode.EMPTY_UPLOAD);
    }

    @Test
    void gzipMemberForEachLineTakesNoMoreMemoryThanItsText() {
        byte[][] lines = IntStream.range(0, 10_000)
                .mapToObj(row -> ("{\"id\":\"k" + row + "\"}\n").getBytes(UTF_8))
                .toArray(byte[][]::new);
        Body body = Uploads.body(Uploads.gzip(lines), () -> 256 << 10);
        Dialect zipped = new Dialect(
                new Encoding(Encoding.Compression.GZIP, null, FileFormat.JSONL), null, CsvLayout.UNSTATED, false);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getTotalThreadAllocatedBytes();

        assertThat(Uploads.parse(parser, body, zipped, 1).rows()).hasSize(lines.length);
        assertThat(threads.getTotalThreadAllocatedBytes() - before).isLessThan(200L << 20);
    }

    @Test
    void nestedNamesThatHashAlikeAreRead() {
        List<String> codes = List.of("_ams", "_fra", "_lhr", "_jfk", "_sin", "_syd");
        Random random = new Random(1);
        String file = IntStream.range(0, 3000)
                .mapToObj(row -> {
                    List<String> route = new ArrayList<>(codes);
                    Collections.shuffle(route, random);
                    return "{'id':'k" + row + "','v':{'availability" + String.join("", route) + "':1}}\n";
                })
                .collect(Collectors.joining());

        assertThat(parse(file, null).rows()).hasSize(3000);
    }

    private Uploads.Parsed parse(String file, String columns) {
        return parse(file, columns, UTF_8);
    }

    private Uploads.Parsed parse(String file, String columns, Charset charset) {
        Random random = new Random(file.length());
        byte[] bytes = file.replace('\'', '"').getBytes(charset);
        return Uploads.parse(
                parser,
                Uploads.body(bytes, () -> 1 + random.nextInt(1 + bytes.length / 20)),
                Uploads.dialect(FileFormat.JSONL, columns),
                1);
    }
}
