package almanac.server.net;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.security.Security;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where the nodes' names lead. A name is looked up again when a call to it fails, and only then: a node that comes back
 * at a new address is found at once, and an outage of the name service costs nothing. Any thread; no call blocks.
 */
public final class Addresses {
    private static final Logger LOG = LoggerFactory.getLogger(Addresses.class);
    private static final long LOOKUP_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    interface NameService {
        InetAddress find(String host) throws UnknownHostException;
    }

    private static final class Name {
        final AtomicBoolean lookingUp = new AtomicBoolean();
        volatile @Nullable String address;
    }

    private final NameService service;
    private final Map<String, Name> names = new ConcurrentHashMap<>();

    Addresses(NameService service) {
        this.service = service;
    }

    /** Java keeps an answer for 30 s. It has an effect only before this process's first lookup. */
    public static void shortenJavasCaches() {
        Security.setProperty("networkaddress.cache.ttl", "1");
        Security.setProperty("networkaddress.cache.stale.ttl", "30");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
    }

    /** The host's last known address, or until there is one the host itself. */
    String of(String host) {
        String address = name(host).address;
        if (address == null) {
            doubt(host);
        }
        return address == null ? host : address;
    }

    void doubt(String host) {
        Name name = name(host);
        if (name.lookingUp.compareAndSet(false, true)) {
            // Not a virtual thread: a lookup would block the carrier that all tasks share.
            Thread.ofPlatform().name("look-up-name").daemon().start(() -> lookUp(host, name));
        }
    }

    private Name name(String host) {
        Name known = names.get(host);
        return known != null ? known : names.computeIfAbsent(host, Addresses::firstSeen);
    }

    private static Name firstSeen(String host) {
        Name name = new Name();
        if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
            name.address = host;
            name.lookingUp.set(true);
        }
        return name;
    }

    private void lookUp(String host, Name name) {
        try {
            String address = service.find(host).getHostAddress();
            if (name.address != null && !address.equals(name.address)) {
                LOG.info("{} has moved from {} to {}", host, name.address, address);
            }
            name.address = address;
        } catch (UnknownHostException e) {
            LOG.debug("{} has no address for now", host, e);
        } finally {
            LockSupport.parkNanos(LOOKUP_GAP_NANOS);
            name.lookingUp.set(false);
        }
    }
}
