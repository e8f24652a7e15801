package almanac.cli.upload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadAheadTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, (1 << 20) - 1, 1 << 20, (1 << 20) + 1, (40 << 20) + 7})
    void givesTheFilesBytesInOrder(int length, @TempDir Path folder) throws IOException {
        byte[] bytes = new byte[length];
        new Random(length).nextBytes(bytes);
        try (InputStream file = new ReadAhead(Files.write(folder.resolve("file"), bytes))) {
            assertThat(file.readAllBytes()).isEqualTo(bytes);
            assertThat(file.read()).isEqualTo(-1);
        }
    }

    @Test
    void aFailedReadNeverPassesForTheEnd(@TempDir Path folder) throws IOException {
        try (InputStream unreadable = new ReadAhead(folder)) {
            assertThatIOException().isThrownBy(unreadable::read);
            assertThatIOException().isThrownBy(unreadable::read);
        }
    }
}
