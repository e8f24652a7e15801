package almanac.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.ErrorCode;
import almanac.engine.Limits;
import almanac.engine.Problem;
import almanac.engine.serve.Answer;
import almanac.format.Cells;
import almanac.format.Decoder;
import almanac.format.Encoder;
import almanac.format.Keys;
import almanac.format.Schema;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Writes the replies to lookups as JSON, straight from the stored bytes of their rows. */
final class AnswerJson {

    private static final byte[][] ESCAPES = new byte[256][];
    private static final byte[] QUOTE = {'"'};
    private static final byte[] NULL = "null".getBytes(UTF_8);
    private static final byte[] COMMA = {','};
    private static final byte[] END_OF_ROW = {'"', '}'};

    static {
        for (int control = 0; control < ' '; control++) {
            ESCAPES[control] = ("\\u00" + HexFormat.of().toHexDigits((byte) control)).getBytes(UTF_8);
        }
        ESCAPES['"'] = new byte[] {'\\', '"'};
        ESCAPES['\\'] = new byte[] {'\\', '\\'};
    }

    private final Encoder out;

    AnswerJson(long expectedBytes) {
        out = new Encoder((int) Math.min(expectedBytes, Limits.LIGHT_BYTES));
    }

    /** Near enough to size a buffer, and to tell light work from heavy. */
    static long expectedBytes(Keys keys, Answer answer) {
        long rowOverhead = 0;
        for (String column : answer.schema().columns()) {
            rowOverhead += column.length() + 6;
        }
        return 256 + keys.bytes().length + answer.rows().bytes().length + (rowOverhead + 2) * Math.max(1, keys.count());
    }

    /** The reply to a GET of one row. */
    static Reply ofRow(Keys key, Answer answer) {
        AnswerJson json = new AnswerJson(expectedBytes(key, answer));
        json.labels(answer);
        List<String> cells = answer.rows().cells(0);
        if (cells == null) {
            return json.literal(",\"error\":{\"code\":\"" + ErrorCode.ROW_NOT_FOUND.code()
                            + "\",\"message\":\"No row has that key at this version. Keys match exactly.\"}}")
                    .reply(ErrorCode.ROW_NOT_FOUND.status());
        }
        json.literal(",\"row\":").row(openings(answer.schema()), key, answer, 0);
        return json.literal("}").reply(200).with("ETag", Cells.etag(answer.schema(), cells));
    }

    /** Begins an answer. Each step writes some rows, and says whether more follow. */
    BooleanSupplier rows(Keys keys, Answer answer) {
        labels(answer);
        literal(",\"rows\":[");
        byte[][] openings = openings(answer.schema());
        int[] next = {0};
        return () -> {
            int end = out.size() + SlicedReply.SLICE_BYTES / 4;
            int index = next[0];
            for (; index < keys.count() && out.size() < end; index++) {
                if (index > 0) {
                    raw(COMMA);
                }
                if (answer.rows().found(index)) {
                    row(openings, keys, answer, index);
                } else {
                    raw(NULL);
                }
            }
            next[0] = index;
            if (index == keys.count()) {
                literal("]}");
            }
            return index < keys.count();
        };
    }

    /** Takes the steps here and now if they write little, and else on workers. */
    CompletableFuture<Reply> send(Exchange exchange, long expectedBytes, BooleanSupplier step) {
        if (expectedBytes > Limits.LIGHT_BYTES) {
            return SlicedReply.send(exchange, expectedBytes, out, step);
        }
        boolean more = true;
        while (more) {
            more = step.getAsBoolean();
        }
        return CompletableFuture.completedFuture(reply(200));
    }

    void error(Problem problem) {
        raw(Reply.error(problem).body());
    }

    AnswerJson literal(String json) {
        raw(json.getBytes(UTF_8));
        return this;
    }

    private Reply reply(int status) {
        return new Reply(status, Reply.JSON_TYPE, Map.of(), out.array(), out.size());
    }

    private void labels(Answer answer) {
        literal("{\"version\":" + answer.version() + ",\"stale\":" + answer.stale() + ",\"copy\":\"");
        escape(answer.copy());
        raw(QUOTE);
    }

    /** For each column, all that comes between the previous value's text and its own. */
    private static byte[][] openings(Schema schema) {
        byte[][] openings = new byte[schema.columns().size()][];
        AnswerJson json = new AnswerJson(64);
        for (int column = 0; column < openings.length; column++) {
            json.out.clear();
            json.literal(column == 0 ? "{\"" : "\",\"").escape(schema.columns().get(column));
            openings[column] = json.literal("\":\"").out.toBytes();
        }
        return openings;
    }

    private void row(byte[][] openings, Keys keys, Answer answer, int index) {
        byte[] cells = answer.rows().bytes();
        int position = answer.rows().start(index);
        for (int column = 0; column < openings.length; column++) {
            raw(openings[column]);
            if (column == answer.schema().keyIndex()) {
                escape(keys.bytes(), keys.start(index), keys.ends()[index]);
            } else {
                Decoder cell = new Decoder(cells, position);
                int length = cell.count();
                position = cell.position() + length;
                escape(cells, cell.position(), position);
            }
        }
        raw(END_OF_ROW);
    }

    private void escape(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        escape(bytes, 0, bytes.length);
    }

    private void escape(byte[] text, int from, int to) {
        int plainFrom = from;
        for (int at = from; at < to; at++) {
            byte[] escape = ESCAPES[text[at] & 0xff];
            if (escape != null) {
                out.raw(text, plainFrom, at - plainFrom);
                raw(escape);
                plainFrom = at + 1;
            }
        }
        out.raw(text, plainFrom, to - plainFrom);
    }

    private void raw(byte[] bytes) {
        out.raw(bytes, 0, bytes.length);
    }
}
