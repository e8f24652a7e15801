package almanac.cli.terminal;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.server.config.LocalPaths;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.TypeConversionException;

/**
 * The command's arguments as they were typed. Java decodes them by the locale, and puts a replacement character for what
 * that lacks, which would name another row or store garbled text.
 */
public final class Arguments {
    private static final String REPLACEMENT = "\uFFFD";

    private Arguments() {}

    /** Reads again, as UTF-8, each one that may have been garbled. */
    public static String[] exact(String[] decoded) {
        String[] exact = decoded.clone();
        for (int index = 0; index < exact.length; index++) {
            if (exact[index].contains(REPLACEMENT)) {
                exact[index] = asUtf8(index, exact.length);
            }
        }
        return exact;
    }

    /** Java would take an empty one, as from a script's unset variable, for the current folder. */
    public static Path path(String argument) {
        if (argument.isEmpty()) {
            throw new TypeConversionException("the path is empty. Name a file or a folder, or . for the current one");
        }
        if (LocalPaths.looksRemote(argument)) {
            throw new TypeConversionException("it " + LocalPaths.NOT_LOCAL);
        }
        return Path.of(argument);
    }

    private static String asUtf8(int index, int count) {
        try {
            // Each word ends with a zero, and the command's own come last.
            List<String> words = List.of(
                    Files.readString(Path.of("/proc/self/cmdline"), ISO_8859_1).split("\0", -1));
            byte[] bytes = words.get(words.size() - 1 - count + index).getBytes(ISO_8859_1);
            return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
        } catch (CharacterCodingException _) {
            throw unreadable(index, "is not text in UTF-8, nor in this locale. Type it in UTF-8");
        } catch (IOException | IndexOutOfBoundsException _) {
            throw unreadable(index, "can't be read in this locale. Set LC_ALL to an installed UTF-8 one");
        }
    }

    private static Failure unreadable(int index, String why) {
        return new Failure(Exit.USAGE, "argument " + (index + 1) + " " + why);
    }
}
