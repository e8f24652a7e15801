package almanac.cli.upload;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SourceTest {
    /** Only a sync tells of a write that the disk lost. */
    @Test
    void copyOfAPipeIsSyncedBeforeItIsRead(@TempDir Path folder) throws IOException {
        Path events = folder.resolve("events.jfr");
        try (Recording recording = new Recording();
                Source pipe = Source.open(Path.of("/dev/null"), null)) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            pipe.spool();
            recording.dump(events);

            assertThat(RecordingFile.readAllEvents(events))
                    .map(event -> event.getString("path"))
                    .contains(pipe.path().toString());
        }
    }
}
