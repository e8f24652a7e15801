package almanac.cli.upload;

import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import almanac.cli.terminal.Output;
import almanac.client.RefusedException;
import almanac.client.Table;
import java.io.Console;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An export's name holds its table and its version. Only the user knows whether the file is still that export, edited. */
final class ExportOffer {
    private static final Pattern NAME = Pattern.compile("(.*)\\.v(\\d{1,18})(?!\\d).*");

    private ExportOffer() {}

    /** The version, if the user agrees to save the file as edits of it. */
    @SuppressWarnings("SystemConsoleNull") // Java 25 gives null again when there is no terminal.
    static OptionalLong make(Table table, Path file, Output output, boolean mayAsk) {
        OptionalLong version = versionOf(table, file);
        if (version.isEmpty()) {
            return version;
        }
        String offer = "This looks like an export of version " + version.getAsLong() + ". Saved as edits, your changes"
                + " outlast the next file, and what others have changed since stays.";
        Console console = System.console();
        if (console == null || !console.isTerminal() || !mayAsk) {
            output.remark(offer + " To do that: --as-edits --base " + version.getAsLong());
            return OptionalLong.empty();
        }
        String answer = console.readLine("%s%nSave it as edits, rather than replace the table? [Y/n] ", offer);
        if (answer == null) {
            throw new Failure(Exit.FAILED, "no answer, so nothing was uploaded");
        }
        return answer.strip().matches("(?i)|y|yes") ? version : OptionalLong.empty();
    }

    /** Empty unless the name is that of an export of this table, at a version that it has had. */
    static OptionalLong versionOf(Table table, Path file) {
        Matcher name = NAME.matcher(String.valueOf(file.getFileName()));
        if (!name.matches() || !name.group(1).equals(table.name().table())) {
            return OptionalLong.empty();
        }
        long version = Long.parseLong(name.group(2));
        try {
            return version <= table.info().version() ? OptionalLong.of(version) : OptionalLong.empty();
        } catch (RefusedException _) {
            // The upload makes the table, or is refused in its turn.
            return OptionalLong.empty();
        }
    }
}
