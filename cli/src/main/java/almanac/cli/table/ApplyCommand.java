package almanac.cli.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.cli.terminal.ClientCommand;
import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import almanac.client.Almanac;
import almanac.client.Commit;
import almanac.client.Outcome;
import almanac.client.TableEdit;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "apply",
        description = {
            "Save a file of edits to any tables, each as a write of its own.",
            "Each line is an edit of POST /v1/edits, with its idempotency_key, so running it again saves none twice.",
            "Prints each one's result as a line of JSON. Exits with 8 if any outcome is open, and else with 1 if any was refused."
        },
        footer = "  almanac apply edits.jsonl")
public final class ApplyCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "FILE", description = "JSON Lines, or - for standard input.")
    String file = "";

    @Override
    protected Exit run(Almanac almanac) throws IOException {
        int refused = 0;
        int open = 0;
        List<Outcome<Commit>> outcomes = almanac.edit(read());
        for (Outcome<Commit> outcome : outcomes) {
            refused += outcome instanceof Outcome.Refused ? 1 : 0;
            open += outcome instanceof Outcome.Unknown ? 1 : 0;
            System.out.println(
                    switch (outcome) {
                        case Outcome.Committed<Commit> saved -> saved.reply().json();
                        case Outcome.Refused<Commit> refusal ->
                            refusal.cause().problem().json();
                        case Outcome.Unknown<Commit> unknown ->
                            unknown.cause().problem().json();
                    });
        }
        output.remark(
                (outcomes.size() - refused - open) + " saved, " + refused + " refused"
                        + (open == 0
                                ? "."
                                : ", and " + open
                                        + " may be saved or not. To settle those, run the command again, with a token that may edit their tables."));
        return open > 0 ? Exit.OUTCOME_UNKNOWN : refused > 0 ? Exit.FAILED : Exit.OK;
    }

    /** All of it, so that a file with a broken line saves nothing. */
    private List<TableEdit> read() throws IOException {
        List<TableEdit> edits = new ArrayList<>();
        int number = 1;
        try (InputStream bytes = file.equals("-") ? System.in : Files.newInputStream(Path.of(file));
                BufferedReader lines = new BufferedReader(new InputStreamReader(bytes, UTF_8.newDecoder()))) {
            for (String line = lines.readLine(); line != null; line = lines.readLine(), number++) {
                if (!line.isBlank()) {
                    edits.add(TableEdit.parse(number == 1 ? line.replaceFirst("^\uFEFF", "") : line));
                }
            }
        } catch (CharacterCodingException _) {
            throw new Failure(Exit.REFUSED, "The file is not UTF-8, so nothing was sent.");
        } catch (IllegalArgumentException e) {
            throw new Failure(Exit.REFUSED, "Line " + number + " is no edit, so nothing was sent: " + e.getMessage());
        }
        return edits;
    }
}
