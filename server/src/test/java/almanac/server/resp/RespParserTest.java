package almanac.server.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.AlmanacException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RespParserTest {
    private static final int SEEDS = 3000;

    @Test
    void commandsComeOutTheSameHoweverTheBytesAreCut() {
        for (int seed = 0; seed < SEEDS; seed++) {
            Random random = new Random(seed);
            List<List<String>> commands = new ArrayList<>();
            byte[] stream = randomCommands(random, commands);
            assertThat(parse(stream, () -> 1 + random.nextInt(1 << random.nextInt(14))))
                    .as("seed " + seed)
                    .isEqualTo(commands);
        }
    }

    @Test
    void damagedStreamIsReadOrRefusedTheSameHoweverItIsCut() {
        int refused = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            Random random = new Random(seed);
            byte[] stream = randomCommands(random, new ArrayList<>());
            for (int damage = random.nextInt(4); damage >= 0; damage--) {
                stream[random.nextInt(Math.min(stream.length, 60))] =
                        (byte) "*$-09\r\n x\377".charAt(random.nextInt(10));
            }
            List<List<String>> whole = parse(stream, () -> stream.length);
            assertThat(parse(stream, () -> 1 + random.nextInt(7)))
                    .as("seed " + seed)
                    .isEqualTo(whole);
            refused += whole.contains(List.of("INVALID_REQUEST")) ? 1 : 0;
        }
        assertThat(refused).isGreaterThan(SEEDS / 4);
    }

    @Test
    void likeCommandsComeOutAsTheyWouldOneByOne() {
        int like = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            Random random = new Random(seed);
            StringBuilder text = new StringBuilder();
            for (int command = 0; command < 12; command++) {
                String key = "k".repeat(random.nextInt(1 << random.nextInt(8)));
                String word = random.nextInt(5) == 0 ? "GOT" : "GET";
                text.append(
                        random.nextInt(9) == 0
                                ? word + " " + key + "\r\n"
                                : "*2\r\n$3\r\n" + word + "\r\n$" + key.length() + "\r\n" + key + "\r\n");
            }
            byte[] stream = text.toString().getBytes(ISO_8859_1);
            stream[random.nextInt(stream.length)] = (byte) "*$-09\r\n k".charAt(random.nextInt(9));
            List<List<String>> commands = new ArrayList<>();
            RespParser parser = new RespParser();
            try {
                for (int at = 0, piece; at < stream.length; at += piece) {
                    piece = Math.min(stream.length - at, 1 + random.nextInt(200));
                    parser.feed(Unpooled.wrappedBuffer(stream, at, piece));
                    while (parser.next(RespParser.MAX_COMMAND_BYTES)) {
                        for (commands.add(wordsOf(parser)); parser.nextLike(); like++) {
                            commands.add(wordsOf(parser));
                        }
                    }
                }
            } catch (AlmanacException refusal) {
                commands.add(List.of(refusal.code().name()));
            }

            assertThat(commands).as("seed " + seed).isEqualTo(parse(stream, () -> stream.length));
        }
        assertThat(like).isGreaterThan(SEEDS);
    }

    private static List<String> wordsOf(RespParser parser) {
        return IntStream.range(0, parser.count()).mapToObj(parser::text).toList();
    }

    @Test
    void announcedLengthIsRefusedBeforeItsBytesCome() {
        String full = "$65536\r\n" + "k".repeat(65_536) + "\r\n";
        for (String start : List.of(
                "*65537",
                "*1\r\n$" + (RespParser.MAX_COMMAND_BYTES + 1),
                "*1\r\n$99999999999999999999",
                "x".repeat(65_537),
                "*999\r\n" + full.repeat(RespParser.MAX_COMMAND_BYTES >> 16) + "$1\r\n")) {
            assertThat(parse(start.getBytes(ISO_8859_1), () -> 4096)).containsExactly(List.of("TOO_LARGE"));
        }
        assertThat(parse(("*" + "0".repeat(99)).getBytes(ISO_8859_1), () -> 1))
                .containsExactly(List.of("INVALID_REQUEST"));
    }

    @Test
    void numberNeverOverflows() {
        RespParser parser = new RespParser();
        parser.feed(Unpooled.copiedBuffer(
                "007 9223372036854775807 9223372036854775808 18446744073709551617 -1 1x\n", UTF_8));
        assertThat(parser.next(100)).isTrue();
        assertThat(IntStream.range(0, parser.count()).mapToLong(parser::number))
                .containsExactly(7L, Long.MAX_VALUE, -1L, -1L, -1L, -1L);
    }

    private static byte[] randomCommands(Random random, List<List<String>> commands) {
        StringBuilder stream = new StringBuilder();
        for (int left = 1 + random.nextInt(8); left > 0; left--) {
            boolean inline = random.nextInt(4) == 0;
            List<String> command = new ArrayList<>();
            for (int count = 1 + random.nextInt(1 << random.nextInt(6)); count > 0; count--) {
                int length = random.nextInt(1 << random.nextInt(11));
                IntStream characters = inline ? random.ints(length + 1, 'a', 'z') : random.ints(length, 0, 256);
                command.add(new String(characters.toArray(), 0, inline ? length + 1 : length));
            }
            commands.add(command);
            stream.append(List.of("", "", "\r\n", "*0\r\n").get(random.nextInt(4)));
            if (inline) {
                stream.append(String.join("  ", command)).append(random.nextBoolean() ? "\n" : "\r\n");
            } else {
                stream.append('*').append(command.size()).append("\r\n");
                command.forEach(argument -> stream.append("$" + argument.length() + "\r\n" + argument + "\r\n"));
            }
        }
        return stream.toString().getBytes(ISO_8859_1);
    }

    /** The commands, and then the code of the refusal if there is one. */
    private static List<List<String>> parse(byte[] stream, Supplier<Integer> pieceBytes) {
        RespParser parser = new RespParser();
        List<List<String>> commands = new ArrayList<>();
        ByteBuf bytes = Unpooled.wrappedBuffer(stream);
        try {
            while (bytes.isReadable()) {
                parser.feed(bytes.readSlice(Math.min(pieceBytes.get(), bytes.readableBytes())));
                while (parser.next(RespParser.MAX_COMMAND_BYTES)) {
                    commands.add(IntStream.range(0, parser.count())
                            .mapToObj(index -> new String(parser.bytes(index), ISO_8859_1))
                            .toList());
                }
            }
        } catch (AlmanacException refusal) {
            commands.add(List.of(refusal.code().name()));
        }
        return commands;
    }
}
