import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** Writes Redis commands. */
final class Resp {
    private Resp() {}

    static byte[] command(String name, int arguments) {
        return "*%d\r\n$%d\r\n%s\r\n".formatted(arguments + 1, name.length(), name).getBytes(StandardCharsets.US_ASCII);
    }

    /** An argument of 10 to 99 bytes. */
    static void argument(ByteBuffer to, byte[] text, int offset, int length) {
        to.put((byte) '$').put((byte) ('0' + length / 10)).put((byte) ('0' + length % 10));
        to.putShort((short) 0x0D0A).put(text, offset, length).putShort((short) 0x0D0A);
    }
}
