package almanac.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetSocketAddress;

/** Binds below the range that the kernel gives to outgoing connections. */
final class Ports {
    interface Binder<T> {
        T bind(InetSocketAddress address) throws IOException;
    }

    private Ports() {}

    static <T> T bindFree(Binder<T> binder) {
        for (int port = 25_500; port < 32_768; port++) {
            try {
                return binder.bind(new InetSocketAddress("127.0.0.1", port));
            } catch (BindException taken) {
                // The next may be free.
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        }
        throw new IllegalStateException("No free port");
    }
}
