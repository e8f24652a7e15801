package almanac.server.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class JoinedGetsTest {
    @Test
    void nearGetsOfOneObjectShareARequestAndOnlyOnePastItsEndFails() {
        byte[] object = new byte[3_000_000];
        new Random(1).nextBytes(object);
        List<Runnable> gathering = new ArrayList<>();
        List<String> requests = new ArrayList<>();
        JoinedGets gets = new JoinedGets(gathering::add, (name, offset, length) -> {
            requests.add(name + " " + offset + "+" + length);
            return CompletableFuture.completedFuture(
                    Arrays.copyOfRange(object, (int) offset, Math.min(object.length, (int) offset + length)));
        });
        CompletableFuture<byte[]> later = gets.get("a", 500, 20);
        CompletableFuture<byte[]> other = gets.get("b", 0, 5);
        CompletableFuture<byte[]> earlier = gets.get("a", 100, 10);
        CompletableFuture<byte[]> far = gets.get("a", 2_999_000, 10);
        CompletableFuture<byte[]> pastTheEnd = gets.get("a", 2_999_995, 10);
        gathering.forEach(Runnable::run);

        assertThat(requests).containsExactly("a 100+420", "b 0+5", "a 2999000+1005");
        assertThat(later.join()).isEqualTo(Arrays.copyOfRange(object, 500, 520));
        assertThat(earlier.join()).isEqualTo(Arrays.copyOfRange(object, 100, 110));
        assertThat(other.join()).hasSize(5);
        assertThat(far.join()).isEqualTo(Arrays.copyOfRange(object, 2_999_000, 2_999_010));
        assertThatThrownBy(pastTheEnd::join).hasCauseInstanceOf(IllegalArgumentException.class);
    }
}
