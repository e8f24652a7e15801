package almanac.server.resp;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnreadTest {
    @Test
    void pastTheBoundThoseThatHaveBeenBehindLongestGiveWay() {
        List<String> shed = new ArrayList<>();
        Unread<String> unread = new Unread<>(100, shed::add);
        unread.note("reader", 50);
        unread.note("stuck", 10);
        unread.note("stuck later", 10);
        unread.note("reader", 0);
        unread.note("stuck", 30);
        unread.note("reader", 60);
        assertThat(shed).isEmpty();

        unread.note("reader", 90);

        assertThat(shed).containsExactly("stuck");
    }
}
