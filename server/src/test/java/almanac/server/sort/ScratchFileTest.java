package almanac.server.sort;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScratchFileTest {
    @Test
    void anyRangeReadsBackUntilTheDiskChangesIt(@TempDir Path folder) throws IOException {
        Random random = new Random(1);
        byte[] content = new byte[1_000_000];
        random.nextBytes(content);
        FileChannel channel = FileChannel.open(folder.resolve("1.run"), CREATE_NEW, READ, WRITE);
        try (ScratchFile file = new ScratchFile(channel)) {
            ScratchFile.Writer writer = file.writer();
            for (int offset = 0; offset < content.length; offset += 5000) {
                writer.append(MemorySegment.ofArray(content), offset, 5000);
            }
            writer.finish();
            for (int read = 0; read < 100; read++) {
                int from = random.nextInt(content.length);
                byte[] range = new byte[random.nextInt(content.length - from + 1)];
                file.read(from, range, 0, range.length);
                assertThat(Arrays.mismatch(range, 0, range.length, content, from, from + range.length))
                        .isNegative();
            }
            channel.write(ByteBuffer.allocate(8), 500_000);
            assertThatIOException()
                    .isThrownBy(() -> file.read(0, content, 0, content.length))
                    .withMessageContaining("corrupt");
        }
    }
}
