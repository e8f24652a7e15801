package almanac.server.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class OwnMemoryTest {
    @Test
    void codeOfTheJvmCanNoLongerBeEvictedAndStillCanNotBeWritten() throws IOException {
        OwnMemory.prepare();

        Matcher code = Pattern.compile(
                        " r-xp [^\\n]*/libjvm.so\\nSize: +(\\d+).*?\\nAnonymous: +(\\d+)", Pattern.DOTALL)
                .matcher(Files.readString(Path.of("/proc/self/smaps")));
        assertThat(code.find()).isTrue();
        assertThat(code.group(2)).isEqualTo(code.group(1));
    }
}
