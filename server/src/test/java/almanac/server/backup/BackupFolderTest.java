package almanac.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFolderTest {
    private BackupFolder folder;

    @BeforeEach
    void create(@TempDir Path path) throws IOException {
        folder = new BackupFolder(path);
        folder.lock().close();
    }

    @Test
    void backupOfTablesWithNumberedNamesOpens() throws IOException {
        Map<String, byte[]> records = new HashMap<>();
        for (int table = 0; table < 10_000; table++) {
            records.put("placement/tenant-%03d/skus-%03d".formatted(table / 100, table % 100), new byte[1]);
        }
        Path file = folder.backupAt(0);
        folder.complete(draft(0, records), file);

        assertThat(BackupFile.headerOf(file).records().keySet()).isEqualTo(records.keySet());
        assertThat(Recovery.of(folder.path()).verify(new Tally()).file()).isEqualTo(file);
    }

    @Test
    void backupThatCannotBeReadBackGetsNoName() throws IOException {
        Path lackingItsTable = draft(1, Map.of());

        assertThatThrownBy(() -> folder.complete(lackingItsTable, folder.backupAt(0)))
                .isInstanceOf(BackupException.class)
                .hasMessageContaining("can't be read back");
        assertThat(folder.backups()).isEmpty();
    }

    private Path draft(int tables, Map<String, byte[]> records) throws IOException {
        Path draft = folder.draft();
        Lineage lineage = Lineage.withoutIdentity("admin", 1);
        new BackupFile.Writer(draft, new BackupFile.Header(1, 0, 0, tables, lineage, Map.of(), records, List.of()))
                .close();
        return draft;
    }
}
