package almanac.server.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.core.Levels;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.config.SecretFile;
import almanac.server.disk.BulkCores;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.internal.VertxInternal;
import io.vertx.core.net.HostAndPort;
import io.vertx.core.net.NetServerOptions;
import io.vertx.core.net.SocketAddress;
import io.vertx.core.net.impl.ConnectionBase;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The one place that sets up connections between nodes, so that all of them authenticate and encrypt in the same way. */
public final class PeerNetwork {
    private static final String SECRET_HEADER = "almanac-secret";

    private static final String ERA_HEADER = "almanac-era";
    private static final String MARKED_HEADER = "almanac-store-was-marked";

    static final int CONNECT_MILLIS = 1000;

    /** With TLS, a first call takes three round trips, and one between continents takes up to 300 ms. */
    private static final int REMOTE_FACTOR = 4;

    private static final Duration CLOSING = Duration.ofSeconds(5);

    /** The first is sent, and all are accepted. */
    private volatile List<String> secrets;

    /** Where to look for the secret before each request. Nodes are told instead. */
    private volatile @Nullable SecretFile followed;

    private final @Nullable Tls tls;
    private final OtherReleases otherReleases = new OtherReleases();
    private volatile Versions versions = new Versions(Levels.OWN);
    private volatile Supplier<@Nullable Long> era = () -> null;
    private volatile BooleanSupplier storeWasMarked = () -> false;
    private final BulkLinks bulkLinks = new BulkLinks(LinkPace::new);
    private final BulkLinks copyLinks = new BulkLinks(LinkPace::betweenCopies);
    private final Addresses addresses;
    private final Downloader downloader;
    private volatile boolean isRemote;
    private volatile Set<String> otherHosts = Set.of();

    /** A network without TLS, whatever the cluster uses. For tests. */
    public PeerNetwork(String secret) {
        this(secret, null, InetAddress::getByName);
    }

    /** @throws UnsafeNetworkException if the node's certificate won't do, or it needs one and has none */
    public static PeerNetwork of(ClusterConfig cluster, NodeConfig self) throws UnknownHostException {
        return of(cluster, self, InetAddress::getByName);
    }

    static PeerNetwork of(ClusterConfig cluster, NodeConfig self, Addresses.NameService names)
            throws UnknownHostException {
        PeerNetwork network = new PeerNetwork(cluster.secret(), Tls.of(cluster, self), names);
        network.learn(cluster, self);
        return network;
    }

    /** Takes in other members. */
    public void learn(ClusterConfig cluster, NodeConfig self) {
        isRemote = cluster.remoteZones().has(self.zoneOrNone());
        otherHosts = cluster.nodes().stream()
                .map(NodeConfig::host)
                .filter(host -> !host.equals(self.host()))
                .collect(Collectors.toUnmodifiableSet());
    }

    /** How long this node allows for what takes at most so long at home. */
    public long allowing(long millis) {
        return isRemote ? REMOTE_FACTOR * millis : millis;
    }

    /** For an operator's command, which calls nodes and listens on no port. It follows a rotation of the secret. */
    public static PeerNetwork forOperator(ClusterConfig cluster) {
        PeerNetwork network = new PeerNetwork(cluster.secret(), Tls.trusting(cluster), InetAddress::getByName);
        network.followed = cluster.secretFile();
        return network;
    }

    private PeerNetwork(String secret, @Nullable Tls tls, Addresses.NameService names) {

        this.addresses = new Addresses(names);

        this.tls = tls;
        this.downloader = new Downloader(addresses, tls);
        this.secrets = List.of(secret);
    }

    /** From now on it sends the first of these, and accepts them all. */
    public void useSecrets(List<String> accepted) {
        secrets = accepted;
    }

    /** Event loops for one lane of traffic. Lanes that mustn't wait for each other get separate ones. */
    public static Vertx eventLoops(int count) {
        return eventLoops(count, Handshakes.OF_PROCESS);
    }

    /** For loops that move uploads and copies. */
    public static Vertx bulkEventLoops(int count) {
        Vertx loops = eventLoops(count);
        ((VertxInternal) loops).nettyEventLoopGroup().forEach(loop -> loop.execute(BulkCores::join));
        return loops;
    }

    static Vertx eventLoops(int count, Handshakes handshakes) {
        VertxOptions options = new VertxOptions()
                // Otherwise each instance makes a temporary folder, which a killed process leaves behind.
                .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false))
                .setEventLoopPoolSize(count)
                .setWorkerPoolSize(1)
                .setInternalBlockingPoolSize(1);
        return Vertx.builder()
                .with(options)
                .withTransport(handshakes.transport())
                .build();
    }

    /** Closes event loops, and waits a few seconds for that at most. */
    public static void close(Vertx loops) {
        close(loops, CLOSING);
    }

    /**
     * Vert.x's own closing may never end: it waits for a client that doesn't read, and can get stuck over a connection
     * that is being made.
     */
    public static void close(Vertx loops, Duration patience) {
        loops.close()
                .toCompletionStage()
                .toCompletableFuture()
                .completeOnTimeout(null, patience.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    /**
     * Lets a busy connection be read in larger pieces than Netty's 64 KiB. It has an effect only before the first read.
     */
    public static void allowLargeReads(Channel channel, int mostBytes) {
        channel.config().setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(64, 2048, mostBytes));
    }

    public HttpServerOptions serverOptions(String host, int port) {
        return secured(new HttpServerOptions()
                .setHost(host)
                .setPort(port)
                .setTcpNoDelay(true)
                .setReuseAddress(true));
    }

    /** Makes what is sent on the connection yield to other traffic on its link. Call it on the connection's event loop. */
    public HttpConnection forBulk(HttpConnection connection) {
        Channel channel = ((ConnectionBase) connection).channel();
        bulkLinks.pace(channel);
        return connection;
    }

    /** The same for a connection on which this node passes files to another copy. */
    public void forCopying(HttpConnection connection) {
        copyLinks.pace(((ConnectionBase) connection).channel());
    }

    /** Turns TLS on for a port, if the cluster uses it. */
    public <T extends NetServerOptions> T secured(T options) {
        if (tls != null) {
            tls.secure(options);
        }
        return options;
    }

    public HttpClientOptions clientOptions() {
        HttpClientOptions options = new HttpClientOptions()
                .setTcpNoDelay(true)
                .setKeepAlive(true)
                .setConnectTimeout(CONNECT_MILLIS)
                .setVerifyHost(true);
        if (tls != null) {
            tls.secure(options);
        }
        return options;
    }

    /** A request that the other node will trust. Send it through {@link #open}. */
    public RequestOptions request(HttpMethod method, String host, int port, String uri) {
        RequestOptions options = new RequestOptions()
                .setMethod(method)
                .setHost(host)
                .setPort(port)
                .setURI(uri)
                .putHeader(SECRET_HEADER, secretToSend())
                .putHeader(Versions.HEADER, versions.header());
        if (storeWasMarked.getAsBoolean()) {
            options.putHeader(MARKED_HEADER, "1");
        }
        Long own = era.get();
        return own == null ? options : options.putHeader(ERA_HEADER, own.toString());
    }

    private String secretToSend() {
        SecretFile file = followed;
        if (file != null) {
            try {
                useSecrets(List.of(file.current()));
            } catch (UncheckedIOException | IllegalArgumentException _) {
                // The file is being copied over, and the last secret still holds.
            }
        }
        return secrets.getFirst();
    }

    /** Opens a request at its host's last known address, which Vert.x would keep for 5 minutes whatever failed. */
    public Future<HttpClientRequest> open(HttpClient client, RequestOptions options) {
        String host = options.getHost();
        return client.request(options.setServer(SocketAddress.inetSocketAddress(options.getPort(), addresses.of(host))))
                .onComplete(
                        request -> request.response().onComplete((response, failure) -> {
                            if (failure != null || response.statusCode() >= 400) {
                                addresses.doubt(host);
                            }
                        }),
                        _ -> addresses.doubt(host));
    }

    /** Sends a GET, and blocks. The patience applies to the wait for the answer, and then to each pause in its body. */
    public Download download(RequestOptions request, LongPredicate givesUpAfterMillis) throws IOException {
        return downloader.get(request, givesUpAfterMillis);
    }

    public Sockets sockets() {
        return new Sockets(addresses, tls);
    }

    public Versions versions() {
        return versions;
    }

    /** From now on it neither takes nor makes calls of a release that speaks only lower levels. */
    public synchronized void reachLevel(int level) {
        versions = new Versions(versions.levels().from(level));
    }

    /** From now on, each request names the era of the cluster's history that this node is in, if it knows one. */
    public void speakFor(Supplier<@Nullable Long> eraId) {
        era = eraId;
    }

    /** For calls out that name no era, as a backup's do. They can only read a store that has a mark. */
    public PeerNetwork withoutEra() {
        return new PeerNetwork(secretToSend(), tls, InetAddress::getByName);
    }

    /** From now on, each request says whether this process has seen the store hold the cluster's mark. */
    public void expectMark(BooleanSupplier wasSeen) {
        storeWasMarked = wasSeen;
    }

    public static boolean expectsMark(HttpServerRequest request) {
        return request.headers().contains(MARKED_HEADER);
    }

    public @Nullable Long era() {
        return era.get();
    }

    /** Makes a request that is passed on name its first caller's era, or none, in place of this node's. */
    public static HttpClientRequest inEraOf(HttpServerRequest caller, HttpClientRequest onward) {
        onward.headers().remove(ERA_HEADER);
        Long era = eraOf(caller);
        return era == null ? onward : onward.putHeader(ERA_HEADER, era.toString());
    }

    /** Null for an operator's command, and for a node that has not yet followed any map. */
    public static @Nullable Long eraOf(HttpServerRequest request) {
        String given = request.getHeader(ERA_HEADER);
        return given == null ? null : Long.valueOf(given);
    }

    /**
     * Whether the caller has the secret, and {@link Versions} that fit. A request that was meant for the node that had
     * this address before doesn't count, or this node would be two replicas.
     */
    public boolean isFromNode(HttpServerRequest request) {
        HostAndPort meant = otherHosts.isEmpty() ? null : request.authority();
        if (meant != null && otherHosts.contains(meant.host())) {
            return false;
        }
        if (!isSecret(request.getHeader(SECRET_HEADER))) {
            return false;
        }
        String callers = request.getHeader(Versions.HEADER);
        if (!versions.workWith(callers)) {
            otherReleases.note(request.remoteAddress().hostAddress(), versions, callers);
            return false;
        }
        return true;
    }

    /** The hosts from which nodes of another release have lately called. */
    public List<String> otherReleases() {
        return otherReleases.hosts();
    }

    private boolean isSecret(@Nullable String given) {
        for (String secret : secrets) {
            if (given != null && MessageDigest.isEqual(secret.getBytes(UTF_8), given.getBytes(UTF_8))) {
                return true;
            }
        }
        return false;
    }
}
