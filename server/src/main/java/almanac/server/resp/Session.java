package almanac.server.resp;

import almanac.engine.Engine;
import almanac.engine.admit.Admission;
import almanac.engine.admit.Budget;
import almanac.engine.admit.Charge;
import almanac.engine.admit.Deadlines;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import almanac.engine.lookup.Lookups;
import almanac.engine.tenant.Grant;
import almanac.engine.usage.Use;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A connection's commands that read no rows, and what they have set. It belongs to the connection's event loop. */
final class Session {
    private static final int MAX_BYTES_WITHOUT_TOKEN = 64 << 10;

    /** About what the check of an unknown token holds. */
    private static final int CHECK_BYTES = 8 << 10;

    /** Clients choose features by it, so it names the Redis release that brought this handshake. */
    private static final String REDIS_VERSION = "6.0.0";

    private static final String INFO = """
            # Server
            redis_version:%s
            redis_mode:standalone
            server_name:almanac

            # Persistence
            loading:0

            # Replication
            role:master
            connected_slaves:0

            # Cluster
            cluster_enabled:0
            """.formatted(REDIS_VERSION).replace("\n", "\r\n");

    /** Besides reads. They change nothing on which a later command of the transaction depends. */
    private static final Set<String> QUEUEABLE = Set.of("PING", "ECHO", "INFO", "SELECT", "CLIENT", "COMMAND");

    /**
     * A reply that needs the engine. The future's value writes it on the event loop, in steps that say whether more follows.
     *
     * @param keys how many rows it may bring
     * @param holdsUpOthers whether later commands must wait until it is sent
     * @param charge to be closed then
     */
    record Later(CompletableFuture<BooleanSupplier> reply, int keys, boolean holdsUpOthers, Charge charge) {}

    private final Engine engine;
    private final RespWriter out;
    private final RespMetrics metrics;
    private final Supplier<@Nullable String> nodesRefusal;
    private @Nullable String refusal;
    private boolean isPastLease;
    private @Nullable Grant grant;
    private @Nullable Transaction open;

    /** What is left of a transaction's commands after its {@code EXEC}. */
    private @Nullable RespParser running;

    private long waitMillis = Lookups.MAX_WAIT_MILLIS;
    private long timeoutMillis = Deadlines.LONGEST_MILLIS;
    private boolean resp3;
    private boolean anyOrder;
    private boolean quit;

    Session(Engine engine, RespWriter out, RespMetrics metrics, Supplier<@Nullable String> nodesRefusal) {
        this.nodesRefusal = nodesRefusal;
        this.engine = engine;
        this.out = out;
        this.metrics = metrics;
    }

    boolean hasToken() {
        return grant != null;
    }

    Grant requireToken() {
        if (refusal != null) {
            throw ErrorCode.UNAVAILABLE.because(refusal + ".");
        }
        if (grant == null) {
            throw ErrorCode.UNAUTHORIZED.because("This connection has no valid token. Send AUTH with one.");
        }
        if (isPastLease) {
            engine.tokens().requireLease(grant);
        }
        return grant;
    }

    /** It writes no reply, so a connection that has left its loop and that loop's writer may still call it. */
    Grant requireCurrentToken() {
        checkToken();
        return requireToken();
    }

    /** Whose share the connection's buffers come out of. */
    String payer() {
        return grant == null ? Budget.STRANGERS : Objects.requireNonNullElse(grant.tenant(), Budget.ALL_TENANTS);
    }

    Budget budget() {
        return engine.budget();
    }

    Admission admission() {
        return engine.admission();
    }

    boolean hasQuit() {
        return quit;
    }

    boolean isResp3() {
        return resp3;
    }

    /** Whether a read that must wait answers {@code LATER}, and sends its reply behind its number once that is ready. */
    boolean takesAnyOrder() {
        return anyOrder;
    }

    long waitMillis() {
        return Math.min(waitMillis, timeoutMillis);
    }

    boolean hasTimeout() {
        return timeoutMillis < Deadlines.LONGEST_MILLIS;
    }

    /** A read that has waited this long since it came is not begun. */
    long timeoutMillis() {
        return timeoutMillis;
    }

    /** If not, the commands that follow tables are refused here. */
    boolean mayFollow() {
        return grant != null && refusal == null && !isPastLease && open == null;
    }

    boolean isInTransaction() {
        return open != null;
    }

    /** The memory that its transactions hold. */
    long heldBytes() {
        return (open == null ? 0 : open.queued.heldBytes()) + (running == null ? 0 : running.heldBytes());
    }

    void dropTransactions() {
        open = null;
        running = null;
    }

    /** Called before each run of commands, so that revoking a token or removing the node ends reads on open connections too. */
    void checkToken() {
        refusal = nodesRefusal.get();
        isPastLease = grant != null && engine.tokens().isPastLease(grant);
        if (grant != null && !engine.tokens().stillHolds(grant)) {
            grant = null;
        }
    }

    /** The parser that is at the next command: a running transaction's or the connection's. Null until one has come. */
    @Nullable
    RespParser next(RespParser input) {
        if (running != null) {
            if (running.next(RespParser.MAX_COMMAND_BYTES)) {
                return running;
            }
            running = null;
        }
        return input.next(hasToken() ? RespParser.MAX_COMMAND_BYTES : MAX_BYTES_WITHOUT_TOKEN) ? input : null;
    }

    /** Answers a command with an error. */
    void refuse(Problem problem) {
        refuseLate(problem);
        if (open != null) {
            open.fail();
        }
    }

    /** The same for one that has waited. A transaction that is open by now began after it. */
    void refuseLate(Problem problem) {
        out.error(problem);
        metrics.tallyOf(payer()).refused(problem.code());
    }

    /** Counts refusals whose replies have been written. */
    void countRefusals(ErrorCode code, int count) {
        metrics.tallyOf(payer()).refused(code, count);
    }

    /** For commands that named this tenant. With one tenant's token they count for that one. */
    void countThrottled(String named, long commands) {
        if (grant != null) {
            engine.usage().count(Objects.requireNonNullElse(grant.tenant(), named), null, Use.THROTTLED, commands);
        }
    }

    /** Runs a command. Writes its reply and returns null, or returns the reply to come. */
    @Nullable
    Later execute(RespParser command) {
        String name = command.text(0).toUpperCase(Locale.ROOT);
        if (name.equals("AUTH") || (name.equals("HELLO") && hasAuth(command))) {
            // An attempt that fails, for whatever reason, must not leave the earlier token.
            grant = null;
        }
        if (name.equals("QUIT")) {
            quit = true;
            out.status("OK");
        } else if (RedisWrites.includes(name)) {
            out.error("READONLY", "This port only reads. Send writes over HTTP.");
            if (open != null) {
                open.fail();
            }
        } else if (open != null) {
            inTransaction(open, name, command);
        } else if (name.equals("AUTH")) {
            expect(command.count() == 2 || command.count() == 3, "AUTH [user] token");
            return authenticate(command.text(command.count() - 1), () -> out.status("OK"));
        } else if (name.equals("HELLO")) {
            return hello(command);
        } else {
            answerAtOnce(name, command);
        }
        return null;
    }

    private void answerAtOnce(String name, RespParser command) {
        switch (name) {
            case "PING" -> {
                expect(command.count() <= 2, "PING [message]");
                if (command.count() == 1) {
                    out.status("PONG");
                } else {
                    echo(command);
                }
            }
            case "ECHO" -> {
                expect(command.count() == 2, "ECHO message");
                echo(command);
            }
            case "WAITMS" -> {
                expect(command.count() == 2 && command.number(1) >= 0, "WAITMS milliseconds");
                waitMillis = Math.min(command.number(1), Lookups.MAX_WAIT_MILLIS);
                out.status("OK");
            }
            case "TIMEOUTMS" -> {
                expect(command.count() == 2 && command.number(1) >= 0, "TIMEOUTMS milliseconds");
                timeoutMillis = Math.min(command.number(1), Deadlines.LONGEST_MILLIS);
                out.status("OK");
            }
            case "ANYORDER" -> {
                expect(command.count() == 1, "ANYORDER");
                anyOrder = true;
                out.status("OK");
            }
            case "CLIENT" -> {
                boolean names = command.count() > 2 && (command.is(1, "SETINFO") || command.is(1, "SETNAME"));
                expect(names, "CLIENT SETINFO or CLIENT SETNAME");
                out.status("OK");
            }
            case "SELECT" -> {
                expect(command.count() == 2 && command.number(1) == 0, "SELECT 0, the only database");
                out.status("OK");
            }
            case "MULTI" -> {
                requireToken();
                if (anyOrder) {
                    throw ErrorCode.INVALID_REQUEST.because(
                            "MULTI needs replies in order. Use a connection without ANYORDER.");
                }
                open = new Transaction();
                out.status("OK");
            }
            case "EXEC", "DISCARD" -> throw ErrorCode.INVALID_REQUEST.because(name + " without MULTI.");
            case "FOLLOW", "UNFOLLOW", "FOLLOWINFO" -> {
                requireToken();
                throw ErrorCode.UNAVAILABLE.because("This node can't check the token just now. Try again.");
            }
            case "INFO" -> out.bulk(INFO);
            case "COMMAND" -> out.head('*', 0);
            default ->
                throw ErrorCode.INVALID_REQUEST.because("unknown command " + Problem.quote(command.text(0))
                        + ". Read with LOOKUP, GET, MGET, HGETALL, HGET, HMGET or EXISTS.");
        }
    }

    private void echo(RespParser command) {
        if (command.length(1) > MAX_BYTES_WITHOUT_TOKEN) {
            throw ErrorCode.TOO_LARGE.because("A message has at most " + MAX_BYTES_WITHOUT_TOKEN + " bytes.");
        }
        out.bulk(command.bytes(1));
    }

    private void inTransaction(Transaction transaction, String name, RespParser command) {
        if (name.equals("EXEC")) {
            open = null;
            running = transaction.start(out) ? transaction.queued : null;
        } else if (name.equals("DISCARD")) {
            open = null;
            out.status("OK");
        } else if (Form.of(command) != null || QUEUEABLE.contains(name)) {
            transaction.add(command);
            out.status("QUEUED");
        } else {
            throw ErrorCode.INVALID_REQUEST.because(
                    "Only reads go between MULTI and EXEC. Send " + Problem.quote(name) + " by itself.");
        }
    }

    private static boolean hasAuth(RespParser hello) {
        for (int index = 1; index < hello.count(); index += hello.is(index, "SETNAME") ? 2 : 1) {
            if (hello.is(index, "AUTH")) {
                return true;
            }
        }
        return false;
    }

    private @Nullable Later authenticate(String token, Runnable reply) {
        grant = engine.tokens().recognize(token);
        if (grant != null) {
            reply.run();
            return null;
        }
        Charge charge = engine.budget().charge(Budget.STRANGERS, CHECK_BYTES);
        CompletableFuture<BooleanSupplier> checked = engine.run(
                        () -> engine.elders().authenticate(token))
                .thenApply(found -> () -> {
                    grant = found;
                    reply.run();
                    return false;
                });
        return new Later(checked, 0, true, charge);
    }

    private @Nullable Later hello(RespParser command) {
        long protocol = command.count() > 1 ? command.number(1) : resp3 ? 3 : 2;
        if (protocol != 2 && protocol != 3) {
            out.error("NOPROTO", "Use protocol version 2 or 3.");
            return null;
        }
        String token = null;
        for (int index = 2; index < command.count(); ) {
            boolean auth = command.is(index, "AUTH");
            int next = index + (auth ? 3 : 2);
            expect(
                    (auth || command.is(index, "SETNAME")) && next <= command.count(),
                    "HELLO [2|3 [AUTH user token] [SETNAME name]]");
            token = auth ? command.text(next - 1) : token;
            index = next;
        }
        if (token != null) {
            return authenticate(token, () -> greet(protocol));
        }
        greet(protocol);
        return null;
    }

    private void greet(long protocol) {
        resp3 = protocol == 3;
        out.map(7, resp3);
        List.of("server", "almanac", "version", REDIS_VERSION, "proto").forEach(out::bulk);
        out.head(':', protocol);
        out.bulk("id");
        out.head(':', 0);
        List.of("mode", "standalone", "role", "master", "modules").forEach(out::bulk);
        out.head('*', 0);
    }

    static void expect(boolean wellFormed, String usage) {
        if (!wellFormed) {
            throw ErrorCode.INVALID_REQUEST.because("Wrong arguments. Write " + usage + ".");
        }
    }
}
