package almanac.cli.upload;

import almanac.cli.terminal.StateFolder;
import almanac.client.TableName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;

/** The tables from which this user has exported files of one name. That name tells neither the tenant nor the cluster. */
public record ExportSources(String cluster, TableName table, long version) {
    private static final StateFolder STATE = StateFolder.of("exports-2", Duration.ofDays(30));

    public void note() throws IOException {
        STATE.prepare();
        if (!sources().contains(own())) {
            Files.write(file(), List.of(own()), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        }
    }

    boolean includeAnotherTable() throws IOException {
        return sources().stream().anyMatch(source -> !source.equals(own()));
    }

    boolean includeThisTable() throws IOException {
        return sources().contains(own());
    }

    private List<String> sources() throws IOException {
        return Files.exists(file()) ? Files.readAllLines(file()) : List.of();
    }

    private String own() {
        return table + " " + cluster;
    }

    private Path file() {
        return STATE.fileFor(table.table() + ".v" + version);
    }
}
