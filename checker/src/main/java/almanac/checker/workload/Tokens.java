package almanac.checker.workload;

import almanac.checker.record.DataFile;
import almanac.checker.record.Entry.Call;
import almanac.checker.record.Entry.Probe;
import almanac.checker.record.Entry.Step;
import almanac.checker.record.Entry.Topic;
import almanac.checker.record.Request;
import almanac.checker.workload.Http.Message;
import almanac.checker.workload.Http.Reply;
import almanac.client.Almanac;
import almanac.client.AlmanacClientException;
import almanac.client.Token;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Makes tokens, uses them and revokes them, while the faults go on. */
final class Tokens {
    private static final int USES_AFTER_REVOKING = 20;
    private static final int SAVING_SECONDS = 15;

    /** It must reach a node that is current, which a fault may put off. */
    private static final int ERASING_SECONDS = 150;

    private final Almanac admin;
    private final Session session;

    Tokens(Almanac admin, Session session) {
        this.admin = admin;
        this.session = session;
    }

    void grantAndRevoke(RandomGenerator random) {
        Token token;
        String secret;
        try {
            boolean isManager = random.nextBoolean();
            token = admin.createToken(session.tenant, isManager ? Token.Access.MANAGE : Token.Access.WRITE);
            secret = isManager ? madeBy(token, random) : token.secret();
            if (secret.isEmpty()) {
                return;
            }
            use(session, random, secret, new Request.Granted());
            admin.revokeToken(session.tenant, token.id());
        } catch (AlmanacClientException _) {
            return; // The token may work or not.
        }
        Request revoked = new Request.Revoked(session.recorder.nowMicros());
        for (int use = 0; use < USES_AFTER_REVOKING; use++) {
            write(random, secret);
            Session.pause(500);
            use(session, random, secret, revoked);
        }
    }

    /** Revokes the token of a process that has the table, while that runs or while it is down. */
    void revokeFromLocalClient(RandomGenerator random) {
        String table = session.profile.table();
        List<String> keys = List.of(DataFile.key(0));
        try {
            Token token = admin.createToken(session.tenant, Token.Access.READ);
            try (LocalClient client = new LocalClient(session::cluster, token.secret(), session.tenant)) {
                client.start(LocalClient.SMALL_BYTES, /* keepsTenant= */ false);
                boolean isSaved = Session.await(
                        SAVING_SECONDS,
                        () -> client.lookUp(table, keys, 0).status() == 200 && client.folder.holds(DataFile.FILLER));
                if (random.nextInt(3) == 0) {
                    client.kill();
                }
                admin.revokeToken(session.tenant, token.id());
                client.start(LocalClient.SMALL_BYTES, /* keepsTenant= */ false);
                useRevoked(client, keys);
                if (isSaved) {
                    boolean isErased = Session.await(ERASING_SECONDS, () -> !client.folder.holds(DataFile.FILLER));
                    session.recorder.add(new Probe(
                            Topic.ERASURE,
                            "A folder loses the rows of a revoked token",
                            "true",
                            Boolean.toString(isErased),
                            session.recorder.nowMicros()));
                }
            }
        } catch (AlmanacClientException _) {
            // The token may work or not.
        }
    }

    /** An answer from the process itself is recorded as a node's from its own copy, which has only its label for an excuse. */
    private void useRevoked(LocalClient client, List<String> keys) {
        Request revoked = new Request.Revoked(session.recorder.nowMicros());
        String table = session.profile.table();
        for (int use = 0; use < USES_AFTER_REVOKING; use++) {
            Session.pause(400);
            long start = session.recorder.nowMicros();
            Reply reply = client.lookUp(table, keys, 0);
            String node = reply.json().path("local").asBoolean(false)
                    ? reply.json().path("copy").asString()
                    : "local";
            long end = session.recorder.nowMicros();
            session.recorder.add(
                    new Call(table, "", Step.READ, node, start, end, reply.status(), revoked, reply.json()));
        }
    }

    /** A token that ends with its maker. Empty if the one try failed. */
    private String madeBy(Token manager, RandomGenerator random) {
        Message order = Message.of("POST", "/v1/tenants/" + session.tenant + "/tokens", Map.of("access", "write"))
                .with("Authorization", "Bearer " + manager.secret());
        return session.http
                .send(session.anyNode(random), order, Reader.LOOKUP_TIMEOUT)
                .json()
                .path("token")
                .asString("");
    }

    /** Only a commit can tell that the table is missing, so a 404 shows that the token got that far. */
    private void write(RandomGenerator random, String secret) {
        Message message =
                Message.of("DELETE", session.path() + "-absent/rows/k").with("Authorization", "Bearer " + secret);
        session.call(
                session.anyNode(random), "", Step.READ, new Request.RevokedWrite(), message, Reader.LOOKUP_TIMEOUT);
    }

    static void use(Session session, RandomGenerator random, String secret, Request request) {
        Message message = Message.of("GET", session.rowPath(DataFile.key(0))).with("Authorization", "Bearer " + secret);
        session.call(session.anyNode(random), "", Step.READ, request, message, Reader.LOOKUP_TIMEOUT);
    }
}
