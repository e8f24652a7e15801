package almanac.server.resp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator.ExtendedHandle;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class InboxTest {
    @Test
    void connectionThatHasMovedToAnotherThreadLeavesItsOldLoopsBytesAlone() {
        Inbox inbox = new Inbox();
        ExtendedHandle stays = inbox.newHandle();
        ExtendedHandle moves = inbox.newHandle();
        read(moves, "FOLLOW acme/hosts 0");

        ByteBuf lookup = read(stays, "GET bolt/hosts:a");
        CompletableFuture.runAsync(() -> read(moves, "FOLLOWINFO"), Thread.ofPlatform()::start)
                .join();

        assertThat(lookup.toString(UTF_8)).isEqualTo("GET bolt/hosts:a");
    }

    private static ByteBuf read(ExtendedHandle connection, String command) {
        return connection.allocate(ByteBufAllocator.DEFAULT).writeBytes(command.getBytes(UTF_8));
    }
}
