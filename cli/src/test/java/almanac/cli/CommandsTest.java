package almanac.cli;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.Installation.Result;
import almanac.cli.terminal.Exit;
import java.nio.file.Files;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

@Order(SharedCluster.LAST)
@ExtendWith(SharedCluster.Resolver.class)
class CommandsTest {
    private final SharedCluster cluster;
    private final Installation almanac;

    CommandsTest(SharedCluster cluster) {
        this.cluster = cluster;
        this.almanac = cluster.almanac();
    }

    @Test
    void theNextCommandSeesEachEdit() throws Exception {
        almanac.ok("table create acme/edits sku name price");
        almanac.ok("put acme/edits '@größe/1 %' name=$'a=b\\e[31m' price=007");
        almanac.ok("patch acme/edits '@größe/1 %' price=008");
        assertThat(almanac.ok("get acme/edits '@größe/1 %' --json")
                        .json()
                        .required("row")
                        .toString())
                .isEqualTo("{\"sku\":\"@größe/1 %\",\"name\":\"a=b\\u001B[31m\",\"price\":\"008\"}");

        Result two = almanac.run("get acme/edits '@größe/1 %' absent").expect(Exit.NOT_FOUND);
        assertThat(two.out()).contains("@größe/1 %", "a=b\\u001b[31m").doesNotContain("\033");
        assertThat(two.err()).contains("'absent'");

        almanac.ok("delete acme/edits '@größe/1 %'");
        almanac.run("get acme/edits '@größe/1 %'").expect(Exit.NOT_FOUND);
    }

    @Test
    void conditionsAndIdempotencyKeysGuardAnEdit() throws Exception {
        almanac.ok("table create acme/guards sku price");
        String first = "put acme/guards a price=1 --if-absent --idempotency-key once --json";
        assertThat(almanac.ok(first).json()).isEqualTo(almanac.ok(first).json());
        almanac.run("put acme/guards a price=2 --if-absent").expect(Exit.CONFLICT);

        String etag =
                almanac.ok("get acme/guards a --json").json().required("etag").asString();
        almanac.ok("patch acme/guards a price=3 --if-match " + etag);
        Result late = almanac.run("patch acme/guards a price=4 --json --if-match " + etag)
                .expect(Exit.CONFLICT);
        assertThat(late.json().at("/error/code").asString()).isEqualTo("row_changed");
        assertThat(almanac.ok("get acme/guards a --column price").out()).isEqualTo("3\n");
    }

    @Test
    void anUploadCanBeUndoneAndAVersionRestored() throws Exception {
        almanac.write("good.csv", "sku,price\na,1\nb,2\n");
        almanac.write("bad.csv", "sku,price\na,100\n");
        long good = almanac.ok("upload acme/past good.csv --json")
                .json()
                .required("version")
                .asLong();
        String upload = almanac.ok("upload acme/past bad.csv --json")
                .json()
                .required("upload")
                .asString();
        almanac.ok("put acme/past c price=3");
        assertThat(almanac.ok("history acme/past").out()).contains(upload);

        almanac.ok("undo acme/past " + upload);
        assertThat(almanac.ok("export acme/past").out().lines())
                .containsExactlyInAnyOrder("sku,price", "a,1", "b,2", "c,3");

        almanac.ok("table drop acme/past");
        almanac.run("status acme/past").expect(Exit.NOT_FOUND);
        almanac.ok("restore acme/past " + good);
        assertThat(almanac.ok("export acme/past").out().lines()).containsExactlyInAnyOrder("sku,price", "a,1", "b,2");
        assertThat(almanac.ok("tables acme").out()).contains("past");
    }

    @Test
    void anExportsNameOffersItsBase() throws Exception {
        almanac.write("trip.csv", "sku,price\na,1\n");
        long version = almanac.ok("upload acme/trip trip.csv --json")
                .json()
                .required("version")
                .asLong();
        almanac.ok("export acme/trip -o .");
        String file = "trip.v" + version + ".csv";
        assertThat(Files.readAllLines(almanac.home().resolve(file))).containsExactly("sku,price", "a,1");
        almanac.run("export acme/trip -o .").expect(Exit.FAILED);

        almanac.ok("put acme/trip b price=2");
        assertThat(almanac.ok("upload acme/trip --dry-run " + file).err()).contains("--base " + version);
        almanac.run("upload acme/trip " + file + " --base " + version).expect(Exit.CONFLICT);
    }

    @Test
    void aTokenDoesOnlyWhatItMayUntilItIsRevoked() throws Exception {
        almanac.ok("table create acme/access sku");
        JsonNode token = almanac.ok("token create acme --json").json();
        almanac.write("read.token", token.required("token").asString());
        String as = " --token-file read.token --url "
                + cluster.nodes().config().node("commit-1").url();
        almanac.ok("status acme/access" + as);
        almanac.run("put acme/access a" + as).expect(Exit.DENIED);
        almanac.ok("token revoke " + token.required("id").asString() + " acme");
        Installation.await(
                "the token is refused",
                () -> almanac.run("status acme/access" + as).exit() == Exit.DENIED.code());
    }

    @Test
    void theLocalAdminTokenGoesToNoOtherAddress() throws Exception {
        try (Valve other = new Valve(cluster.nodes().config().node("serve-1").url())) {
            assertThat(almanac.run("status --url " + other.url())
                            .expect(Exit.DENIED)
                            .err())
                    .contains("ALMANAC_TOKEN");
            assertThat(other.isShut()).as("it was sent something").isFalse();
        }
    }

    @Test
    void statusAndInspectShowNodesAndCopies() throws Exception {
        assertThat(almanac.ok("status").out()).contains("pointer-3", "store-3", "commit-2", "build-2", "serve-3");
        almanac.write("seen.csv", "sku,price\na,1\n");
        almanac.ok("upload acme/seen seen.csv");
        assertThat(almanac.ok("inspect acme/seen").out()).contains("serve-1", "serve-2", "serve-3");
    }

    @Test
    void aMistakeInTheArgumentsSaysWhatToType() throws Exception {
        assertThat(almanac.run("put acme/t k price").expect(Exit.USAGE).err()).contains("COLUMN=VALUE");
        assertThat(almanac.run("upload acme/t f.csv --dryrun")
                        .expect(Exit.USAGE)
                        .err())
                .contains("--dry-run");
        assertThat(almanac.run("upload acme/t missing.csv").expect(Exit.FAILED).err())
                .contains("missing.csv: no such file");
        assertThat(almanac.ok("completion").out()).contains("--allow-schema-change");
    }
}
