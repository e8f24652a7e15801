package almanac.server.resp;

import almanac.engine.AlmanacException;
import almanac.engine.Engine;
import almanac.engine.ErrorCode;
import almanac.engine.Problem;
import almanac.engine.TableName;
import almanac.engine.access.Grant;
import almanac.engine.access.Grant.Access;
import almanac.engine.admit.Budget;
import almanac.engine.admit.Charge;
import almanac.engine.serve.Allowance;
import almanac.engine.serve.Answer;
import almanac.engine.serve.Lookups;
import almanac.format.Keys;
import almanac.server.http.LookupLimits;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The commands of one connection, and what they have set. It belongs to the connection's event loop. */
final class Session {
    private static final int MAX_BYTES_WITHOUT_TOKEN = 64 << 10;
    private static final int FIRST_KEY = 3;
    /** About what the check of an unknown token holds. */
    private static final int CHECK_BYTES = 8 << 10;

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
    private @Nullable Grant grant;
    private @Nullable TableName lastTable;
    private byte[] lastTableBytes = {};
    private long waitMillis = Lookups.MAX_WAIT_MILLIS;
    private boolean resp3;
    private boolean quit;

    Session(Engine engine, RespWriter out) {
        this.engine = engine;
        this.out = out;
    }

    boolean hasToken() {
        return grant != null;
    }

    /** Whose share the connection's buffers come out of. */
    String payer() {
        return grant == null ? Budget.STRANGERS : Objects.requireNonNullElse(grant.tenant(), Budget.ALL_TENANTS);
    }

    Budget budget() {
        return engine.budget();
    }

    boolean hasQuit() {
        return quit;
    }

    int maxCommandBytes() {
        return hasToken() ? RespParser.MAX_COMMAND_BYTES : MAX_BYTES_WITHOUT_TOKEN;
    }

    /** Called before each run of commands, so that revoking a token ends its use on open connections too. */
    void checkToken() {
        if (grant != null && !engine.tokens().stillHolds(grant)) {
            grant = null;
        }
    }

    /** Runs a command. Writes its reply and returns null, or returns the reply to come. */
    @Nullable
    Later execute(RespParser command) {
        switch (command.text(0).toUpperCase(Locale.ROOT)) {
            case "LOOKUP" -> {
                return lookup(command);
            }
            case "AUTH" -> {
                expect(command.count() == 2 || command.count() == 3, "AUTH [user] token");
                return authenticate(command.text(command.count() - 1), () -> out.status("OK"));
            }
            case "HELLO" -> {
                return hello(command);
            }
            case "PING" -> {
                expect(command.count() <= 2, "PING [message]");
                if (command.count() == 1) {
                    out.status("PONG");
                } else {
                    out.bulk(command.bytes(1));
                }
            }
            case "ECHO" -> {
                expect(command.count() == 2, "ECHO message");
                out.bulk(command.bytes(1));
            }
            case "WAITMS" -> {
                expect(command.count() == 2 && command.number(1) >= 0, "WAITMS milliseconds");
                waitMillis = Math.min(command.number(1), Lookups.MAX_WAIT_MILLIS);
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
            case "COMMAND" -> out.head('*', 0);
            case "QUIT" -> {
                quit = true;
                out.status("OK");
            }
            default ->
                throw ErrorCode.INVALID_REQUEST.because("unknown command " + Problem.quote(command.text(0))
                        + ". Use AUTH, HELLO, PING, WAITMS or LOOKUP; writes go over HTTP.");
        }
        return null;
    }

    /** Adds a {@code LOOKUP} to those gathered, unless it doesn't fit or is to be refused. */
    boolean gather(RespConnection asker, RespParser command, Gathered gathered) {
        long minVersion = minVersion(command);
        try {
            if (minVersion < 0) {
                return false;
            }
            TableName table = readableTable(command);
            // Those gathered are probed under their highest version, which would hide a lost one.
            engine.lookups().losses().refuse(table, minVersion);
            return gathered.add(asker, table, minVersion, command, FIRST_KEY);
        } catch (AlmanacException _) {
            return false;
        }
    }

    /** Writes the reply to a lookup whose keys were probed among others. */
    void write(Keys keys, int first, int count, Answer answer) {
        out.answer(keys, first, count, answer, resp3);
    }

    /** One of those gathered as a command of its own, which does as {@link #execute} would. */
    Supplier<@Nullable Later> alone(Gathered gathered, int lookup) {
        TableName table = gathered.table();
        Keys keys = gathered.keys(lookup, lookup + 1);
        long minVersion = gathered.minVersion(lookup, lookup + 1);
        return () -> answer(table, keys, minVersion);
    }

    private @Nullable Later lookup(RespParser command) {
        requireToken();
        long minVersion = minVersion(command);
        expect(minVersion >= 0, "LOOKUP tenant/table MIN_VERSION key [key ...], with 0 for any version");
        return answer(readableTable(command), LookupLimits.checked(command.keysFrom(FIRST_KEY)), minVersion);
    }

    private static long minVersion(RespParser command) {
        return command.count() > FIRST_KEY ? command.number(2) : -1;
    }

    private Grant requireToken() {
        if (grant == null) {
            throw ErrorCode.UNAUTHORIZED.because("This connection has no valid token. Send AUTH with one.");
        }
        return grant;
    }

    private TableName readableTable(RespParser command) {
        Grant held = requireToken();
        if (lastTable == null || !command.is(1, lastTableBytes)) {
            lastTable = TableName.parse(command.text(1));
            lastTableBytes = command.bytes(1);
        }
        held.require(lastTable.tenant(), Access.READ);
        return lastTable;
    }

    private @Nullable Later answer(TableName table, Keys keys, long minVersion) {
        Answer here = engine.lookups().tryHere(table, keys, minVersion);
        if (here != null) {
            out.answer(keys, 0, keys.count(), here, resp3);
            return null;
        }
        Lookups.Lookup lookup = new Lookups.Lookup(table, keys, minVersion, waitMillis);
        boolean askedInResp3 = resp3;
        Charge charge = engine.budget().open(table.tenant());
        Lookups.chargeTask(charge, keys);
        return new Later(
                engine.run(() -> engine.lookups()
                                .lookup(lookup, new Allowance(engine.node().scheduler(), charge)))
                        .thenApply(answer -> out.inSlices(keys, answer, askedInResp3)),
                keys.count(),
                engine.lookups().isHere(table, minVersion),
                charge);
    }

    /** A failed attempt leaves the connection without a token, not with its earlier one. */
    private @Nullable Later authenticate(String token, Runnable reply) {
        grant = engine.tokens().recognize(token);
        if (grant != null) {
            reply.run();
            return null;
        }
        Charge charge = engine.budget().charge(Budget.STRANGERS, CHECK_BYTES);
        CompletableFuture<BooleanSupplier> checked = engine.run(
                        () -> engine.tokens().authenticate(token))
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

    /** Clients choose features by {@code version}, so it names the Redis release that brought this handshake. */
    private void greet(long protocol) {
        resp3 = protocol == 3;
        out.head(resp3 ? '%' : '*', resp3 ? 7 : 14);
        List.of("server", "almanac", "version", "6.0.0", "proto").forEach(out::bulk);
        out.head(':', protocol);
        out.bulk("id");
        out.head(':', 0);
        List.of("mode", "standalone", "role", "master", "modules").forEach(out::bulk);
        out.head('*', 0);
    }

    private static void expect(boolean wellFormed, String usage) {
        if (!wellFormed) {
            throw ErrorCode.INVALID_REQUEST.because("Wrong arguments. Write " + usage + ".");
        }
    }
}
