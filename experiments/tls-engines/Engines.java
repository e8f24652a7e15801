import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.lang.management.ManagementFactory;

/** Encrypts and decrypts in memory. Arguments: JDK or OPENSSL, and the tls folder of a cluster on 127.0.0.1. */
public class Engines {
    public static void main(String[] arguments) throws Exception {
        SslProvider provider = SslProvider.valueOf(arguments[0]);
        String tls = arguments[1];
        ByteBufAllocator memory = ByteBufAllocator.DEFAULT;
        var server = new EmbeddedChannel(SslContextBuilder.forServer(new File(tls, "hosts/127.0.0.1.pem"), new File(tls, "hosts/127.0.0.1.key"))
                .sslProvider(provider).build().newHandler(memory));
        var client = new EmbeddedChannel(SslContextBuilder.forClient().trustManager(new File(tls, "ca.pem"))
                .sslProvider(provider).build().newHandler(memory, "127.0.0.1", 0));
        while (!client.outboundMessages().isEmpty()) {
            deliver(client, server);
            deliver(server, client);
        }
        ByteBuf chunk = memory.directBuffer().writeZero(256 << 10);
        for (int round = 0; round < 5; round++) {
            long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            for (int index = 0; index < 256; index++) {
                client.writeOutbound(chunk.retainedDuplicate());
                deliver(client, server);
                server.releaseInbound();
            }
            System.out.printf("%.0f ", 64e9 / (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start));
        }
        System.out.println("MiB per CPU second, for each 64 MiB");
    }

    static void deliver(EmbeddedChannel from, EmbeddedChannel to) {
        for (Object bytes = from.readOutbound(); bytes != null; bytes = from.readOutbound()) {
            to.writeInbound(bytes);
        }
    }
}
