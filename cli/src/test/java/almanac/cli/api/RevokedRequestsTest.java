package almanac.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.server.config.NodeConfig;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Requests that begin before their token is revoked, and end after. */
class RevokedRequestsTest extends ApiContract {
    private JsonNode issued;
    private Http doomed;

    @BeforeEach
    void makeTableAndToken() {
        replace("", PRICES).ok();
        issued = admin.post(tenant + "/tokens", "{'access':'write'}").ok();
        doomed = http.as(issued.required("token").asString());
        doomed.get(table + "/history").ok();
    }

    @Test
    void lookupWhoseBodyComesLateIsRefused() throws IOException {
        String body = "{\"keys\":[\"a\"],\"min_version\":2}";
        try (Wire wire = begin(table + "/lookup", body)) {
            revokeAndEdit();
            wire.send(body).reply().fails(401, "unauthorized");
        }
    }

    @Test
    void longPollGetsNoLaterChange() throws IOException {
        try (Wire wire = Wire.request(doomed, "GET " + table + "/changes?after=1&wait_ms=30000")) {
            doomed.get(table + "/history").ok();
            revokeAndEdit();
            wire.reply().fails(401, "unauthorized");
        }
    }

    @Test
    void dryRunWhoseFileComesLateIsRefused() throws IOException {
        try (Wire wire = begin(table + "/replace?dry_run=true", PRICES)) {
            revokeAndEdit();
            wire.send(PRICES).reply().fails(401, "unauthorized");
        }
    }

    @Test
    void uploadThatIsRefusedLeavesItsKeyToAnotherToken() throws IOException {
        String file = PRICES + "d,Date,4\n";
        try (Wire wire = begin(table + "/replace", file)) {
            revokeAndEdit();
            wire.send(file).reply().fails(401, "unauthorized");
        }
        assertHas(
                http.with("Idempotency-Key", "the key")
                        .post(table + "/replace", file)
                        .ok(),
                "{'version':3}");
    }

    @Test
    void exportIsAborted() throws IOException {
        String large = manyRows(300_000);
        replace("", large).ok();
        try (Wire wire = Wire.request(doomed, "GET " + table + "/export", "Connection: close")) {
            assertThat(wire.line()).contains("200");
            revokeAndEdit();
            assertThat(wire.skipRest()).isLessThan(large.length());
        }
    }

    @Test
    void respLookupThatWaitsGetsNoLaterRow() throws IOException {
        NodeConfig node = cluster.config().node("serve-1");
        try (Wire wire = new Wire(node.host(), node.respPort())) {
            wire.send("AUTH %s\r\nLOOKUP %s/prices 2 a\r\n".formatted(doomed.token(), tenantName));
            assertThat(wire.line()).isEqualTo("+OK");
            revokeAndEdit();
            assertThat(wire.line()).matches("-(UNAUTHORIZED|VERSION_NOT_REACHED) .*");
        }
    }

    /** Returns once the node has checked the token, and asks for the body. */
    private Wire begin(String path, String body) throws IOException {
        Wire wire = Wire.request(
                doomed,
                "POST " + path,
                "Content-Length: " + body.length(),
                "Expect: 100-continue",
                "Idempotency-Key: the key");
        assertThat(wire.reply().status()).isEqualTo(100);
        return wire;
    }

    private void revokeAndEdit() {
        admin.delete(tenant + "/tokens/" + issued.required("id").asString()).ok();
        http.put(table + "/rows/a", "{'name':'later'}").ok();
    }
}
