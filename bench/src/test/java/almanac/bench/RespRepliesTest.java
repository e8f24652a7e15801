package almanac.bench;

import static almanac.bench.Dataset.HOT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class RespRepliesTest {
    private final Dataset dataset =
            new Dataset(3, "test", new Dataset.Shape(1, 1, 1, 10, RowText.of(RowStyle.DIGITS, 2), 0));
    private final List<String> lines =
            new String(new CsvFile(dataset, HOT, 0).bytes(), ISO_8859_1).lines().toList();
    private final Lookup lookup = new Lookup(HOT, 0, new int[] {4, 99}, 0, 0, _ -> {});
    private final RespReplies replies = new RespReplies(dataset);

    @Test
    void aRowOfTheCsvFileComesBackAsTheModelsRowHoweverTheReplyIsCut() {
        for (char next : reply(lines.get(5)).toCharArray()) {
            assertThat(replies.next(lookup)).isFalse();
            receive(String.valueOf(next));
        }
        assertThat(replies.next(lookup)).isTrue();
        assertThat(replies.version()).isEqualTo(42);
        assertThat(replies.rows()).startsWith(dataset.fileRow(HOT, 4, 0), Row.ABSENT);
    }

    @Test
    void anyChangedByteOfARowIsNoticed() {
        String line = lines.get(5);
        for (int at = 0; at < line.length(); at++) {
            for (char planted : "019afgA.:/ \u00e9".toCharArray()) {
                if (line.charAt(at) != planted) {
                    receive(reply(line.substring(0, at) + planted + line.substring(at + 1)));
                    assertThat(replies.next(lookup)).isTrue();
                    assertThat(replies.rows()[0]).isNotIn(dataset.fileRow(HOT, 4, 0), Row.ABSENT);
                }
            }
        }
    }

    @Test
    void anErrorGivesItsCodeAndLeavesTheNextReplyWhole() {
        receive("-VERSION_NOT_REACHED this copy is at 7\r\n" + reply(lines.get(5)));
        assertThat(replies.next(lookup)).isTrue();
        assertThat(replies.error()).isEqualTo("version_not_reached");
        assertThat(replies.next(lookup)).isTrue();
        assertThat(replies.error()).isNull();
    }

    @Test
    void aReplyWithTooFewRowsIsRejected() {
        receive("*4\r\n:42\r\n");
        assertThatThrownBy(() -> replies.next(lookup)).hasMessageContaining("a row or nil for each key");
    }

    private String reply(String line) {
        return "*5\r\n:42\r\n:0\r\n" + array(lines.getFirst()) + array(line) + "$-1\r\n";
    }

    private static String array(String line) {
        String[] cells = line.split(",");
        return Arrays.stream(cells)
                .map(cell -> "$" + cell.length() + "\r\n" + cell + "\r\n")
                .collect(Collectors.joining("", "*" + cells.length + "\r\n", ""));
    }

    private void receive(String text) {
        replies.append(Unpooled.copiedBuffer(text, ISO_8859_1));
    }
}
