package almanac.cli.crosstalk;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.Installation;
import almanac.cli.cluster.FreePorts;
import almanac.cli.cluster.LocalCluster;
import almanac.client.Almanac;
import almanac.client.AlmanacClientException;
import almanac.client.Authorities;
import almanac.client.ClientOptions;
import almanac.client.TableName;
import almanac.client.Token;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.config.TlsFiles;
import almanac.server.pointer.PointerService;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.random.RandomGenerator;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Many tenants have every kind of {@link Conversation} with one real node at once, and nobody may get a byte of another's. The node
 * has the optimizing compiler, several event loops, and assertions, with which it spoils each buffer that is given back.
 * {@code -Dcrosstalk.seconds} makes it last longer.
 */
class CrosstalkTest {
    private static final Duration LENGTH = Duration.ofSeconds(Integer.getInteger("crosstalk.seconds", 20));
    private static final Map<String, String> FULL_SPEED = Map.of("ALMANAC_JAVA_OPTIONS", "-Xmx3g -ea:almanac...");
    private static final int TENANTS = 12;

    /** Each talker goes on until it has ended so many, however slow the machine is. */
    private static final int FEWEST_CONVERSATIONS = 5;

    private final List<Tenant> tenants = new ArrayList<>();
    private final Map<Conversation, Integer> ended = new ConcurrentSkipListMap<>();
    private final Map<String, Integer> late = new ConcurrentHashMap<>();
    private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();

    @ParameterizedTest(name = "TLS: {0}")
    @ValueSource(booleans = {false, true})
    void everyReplyIsThatOfItsOwnRequest(boolean hasTls, @TempDir Path home) throws Exception {
        Installation almanac = Installation.in(home);
        almanac.ok(
                Map.of(),
                "cluster init --dir data --set event_loops=3 --port %d %s 127.0.0.1=pointer,store,commit,build,serve"
                        .formatted(FreePorts.find(), hasTls ? "--tls" : ""));
        LocalCluster cluster = LocalCluster.open(home.resolve("data"));
        ClusterConfig config = cluster.config();
        PointerService.format(config, config.nodes().getFirst());
        try {
            almanac.ok(FULL_SPEED, "up --dir data");
            addTenants(config, hasTls ? Authorities.in(TlsFiles.authoritiesOf(config)) : null);
            talk();
        } finally {
            tenants.forEach(tenant -> tenant.client().close());
            cluster.killAll();
        }

        System.out.printf("Conversations that were checked: %s. Late for the Java client: %s%n", ended, late);
        if (!failures.isEmpty()) {
            throw new AssertionError(failures.size() + " conversations went wrong", failures.peek());
        }
        assertThat(ended).containsOnlyKeys(Conversation.values());
    }

    private void addTenants(ClusterConfig config, SSLContext trust) throws Exception {
        NodeConfig node = config.nodes().getFirst();
        ClientOptions options = trust == null ? ClientOptions.DEFAULT : ClientOptions.DEFAULT.withTls(trust);
        SocketFactory sockets = trust == null ? SocketFactory.getDefault() : trust.getSocketFactory();
        try (Almanac admin = Almanac.connect(List.of(node.url()), config.adminToken(), options)) {
            for (int number = 0; number < TENANTS; number++) {
                String name = "tenant" + number;
                admin.createTenant(name);
                for (String table : Tenant.TABLES) {
                    long version = admin.table(name, table)
                            .replace(Proofs.file(new TableName(name, table), 0))
                            .version();
                    admin.table(name, table).get("k0", version);
                }
                String token = admin.createToken(name, Token.Access.WRITE).secret();
                tenants.add(new Tenant(
                        name,
                        token,
                        Almanac.connect(List.of(node.url()), token, options),
                        () -> sockets.createSocket(node.host(), node.respPort())));
            }
        }
        Installation.await("the RESP port is open", () -> {
            try (Socket _ = new Socket(node.host(), node.respPort())) {
                return true;
            } catch (IOException _) {
                return false;
            }
        });
    }

    private void talk() {
        long endNanos = System.nanoTime() + LENGTH.toNanos();
        SplittableRandom seeds = new SplittableRandom(1);
        try (ExecutorService talkers = Executors.newCachedThreadPool()) {
            for (Conversation kind : Conversation.values()) {
                for (int talker = 0; talker < kind.talkers; talker++) {
                    RandomGenerator random = seeds.split();
                    talkers.execute(() -> keepHaving(kind, random, endNanos));
                }
            }
        }
    }

    /** A talker may find the node too late a few times, and in a long run once in twenty. */
    private void keepHaving(Conversation kind, RandomGenerator random, long endNanos) {
        int had = 0;
        int missed = 0;
        while (failures.isEmpty() && (had < FEWEST_CONVERSATIONS || System.nanoTime() - endNanos < 0)) {
            try {
                kind.have(tenants.get(random.nextInt(TENANTS)), random);
                ended.merge(kind, 1, Integer::sum);
                had++;
            } catch (AlmanacClientException e) {
                late.merge(kind + " " + e.code(), 1, Integer::sum);
                if (!isLate(kind, e.code()) || ++missed > FEWEST_CONVERSATIONS + had / 20) {
                    failures.add(e);
                }
            } catch (Exception | AssertionError e) {
                failures.add(new AssertionError(kind.toString(), e));
            }
        }
    }

    /** The Java client gives a lookup 2 s, and with local tables it gives up on a lone node that is silent for 35 ms. */
    private static boolean isLate(Conversation kind, String code) {
        return code.equals("no_reply") || (kind == Conversation.LOCAL_TABLES && code.equals("unavailable"));
    }
}
