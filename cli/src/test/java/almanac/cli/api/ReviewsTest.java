package almanac.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.client.Almanac;
import almanac.client.Csv;
import almanac.client.Export;
import almanac.client.Selection;
import almanac.client.Table;
import almanac.client.Upload;
import almanac.client.UploadOptions;
import almanac.client.UploadResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Reviews and {@code max_changed_percent} over HTTP, through a node that forwards them, and through the client. */
class ReviewsTest extends ApiContract {
    private static final String NEXT = "sku,name,price\na,Apple,10\nb,Bean,2\nd,Date,4\n";

    @BeforeEach
    void load() {
        replace("", PRICES).ok();
    }

    @Test
    void replaceWaitsForItsApprovalAndCanBeReadMeanwhile() {
        Http keyed = http.with("Idempotency-Key", "tonight");
        JsonNode held = keyed.post(table + "/replace?review=true", NEXT).ok();
        assertHas(held, "{'state':'in_review','base':1,'rows':3,'added':1,'changed':1,'removed':1}");
        assertThat(held.has("dry_run")).isFalse();
        String upload = pathOf(held);
        http.patch(table + "/rows/b", "{'price':'20'}").ok();

        assertThat(rows()).containsExactly("a,Apple,1", "b,Bean,20", "c,Corn,3");
        assertHas(
                http.post(upload + "/lookup", "{'keys':['b','c']}").ok(),
                "{'version':2,'rows':[{'sku':'b','name':'Bean','price':'20'},null]}");
        Http.Reply export = http.get(upload + "/export");
        assertThat(export.text().lines().skip(1)).containsExactlyInAnyOrder("a,Apple,10", "b,Bean,20", "d,Date,4");
        assertThat(export.header("Content-Disposition")).contains("prices.review-");
        assertThat(export.header("ETag"))
                .isNotEqualTo(http.get(table + "/export").header("ETag"));
        assertHas(http.get(table + "/uploads").ok().at("/uploads/0"), "{'state':'in_review'}");
        assertThat(keyed.post(table + "/replace?review=true", NEXT).ok()).isEqualTo(held);
        http.put(upload + "/parts/2", NEXT).fails(409, "upload_closed");

        JsonNode result = http.post(upload + "/approve", "").ok();
        assertHas(result, "{'version':3,'base':1,'rebased_edits':1}");
        assertThat(rows()).containsExactly("a,Apple,10", "b,Bean,20", "d,Date,4");
        assertThat(keyed.post(table + "/replace?review=true", NEXT).ok()).isEqualTo(result);
        http.post(upload + "/lookup", "{'keys':['b']}").fails(409, "upload_closed");
    }

    /** At one a second, the first lookup leaves a debt that outlasts the test. */
    @Test
    void lookupsInAReviewAreHeldToTheTenantsRate() {
        admin.patch(tenant, "{'keys_per_second':1}").ok();
        String upload = pathOf(replace("review=true", NEXT).ok());
        String keys = "{'keys':[" + String.join(",", nCopies(2000, "'b'")) + "]}";
        http.post(upload + "/lookup", keys).ok();

        assertThat(http.post(upload + "/lookup", keys).status())
                .as("the status of the second lookup")
                .isEqualTo(429);
    }

    @Test
    void lookupInAReviewHasTheLimitOfAnyLookupsRows() {
        String upload = pathOf(replace("review=true", NEXT + "w," + "x".repeat(1_000_000) + ",1\n")
                .ok());

        http.post(upload + "/lookup", "{'keys':[" + String.join(",", nCopies(68, "'w'")) + "]}")
                .fails(413, "too_large");
        assertThat(http.post(upload + "/lookup", "{'keys':['w','w']}").ok().required("rows"))
                .hasSize(2);
    }

    @Test
    void partsComeIntoReviewAtTheirCommitAndARejectionWritesNothing() {
        String upload = pathOf(http.post(table + "/uploads?review=true", "").ok());
        http.put(upload + "/parts/1", NEXT).ok();
        http.post(upload + "/approve", "").fails(409, "conflict");
        assertHas(http.post(upload + "/commit", "{'parts':1}").ok(), "{'state':'in_review','added':1}");
        assertHas(http.get(upload).ok(), "{'state':'in_review'}");

        assertHas(http.delete(upload).ok(), "{'state':'aborted'}");
        http.post(upload + "/approve", "").fails(409, "upload_closed");
        assertHas(http.get(table).ok(), "{'version':1}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"merge?", "uploads?mode=merge&", "replace?dry_run=true&", "replace?as_edits=true&base=1&"})
    void onlyAReplaceThatWouldCommitIsReviewed(String route) {
        http.post(table + "/" + route + "review=true", route.startsWith("uploads") ? "" : NEXT)
                .fails(400, "invalid_request");
    }

    @Test
    void largeChangeTakesAnOptionOrAnApprovalAndTheRightToGiveThem() {
        Http editor = http.as(token("edit"));
        assertHas(http.patch(table, "{'max_changed_percent':50}").ok(), "{'max_changed_percent':50}");
        assertHas(
                replace("allow_shrink=true", NEXT).fails(409, "too_many_changed"),
                "{'added':1,'changed':1,'removed':1,'previous_rows':3}");
        editor.post(table + "/replace?allow_large_change=true", NEXT).fails(403, "forbidden");

        String upload = pathOf(editor.post(table + "/replace?review=true", NEXT).ok());
        editor.post(upload + "/lookup", "{'keys':['a']}").ok();
        editor.post(upload + "/approve", "").fails(403, "forbidden");
        http.post(upload + "/approve", "").ok();
        replace("allow_large_change=true", PRICES).ok();

        assertHas(http.patch(table, "{'max_changed_percent':null}").ok(), "{'max_changed_percent':null}");
        editor.post(pathOf(replace("review=true", NEXT).ok()) + "/approve", "").ok();
    }

    @Test
    void itsRowsAreOnlyForThoseWhoCouldHaveOpenedIt() {
        String upload = pathOf(replace("review=true&overwrite_edits=true", NEXT).ok());
        for (Http other : List.of(http.as(token("read")), http.as(token("edit")))) {
            other.post(upload + "/lookup", "{'keys':['d']}").fails(403, "forbidden");
            other.get(upload + "/export").fails(403, "forbidden");
            other.get(upload + "/edits").fails(403, "forbidden");
            other.post(upload + "/approve", "").fails(403, "forbidden");
            assertThat(other.get(upload).text()).contains("in_review").doesNotContain("Date");
        }
        assertThat(http.get(upload).text()).contains("Date");
    }

    @Test
    void revokingItsSendersTokenEndsIt() {
        JsonNode token = admin.post(tenant + "/tokens", "{'access':'write'}").ok();
        String upload = pathOf(http.as(token.required("token").asString())
                .post(table + "/replace?review=true", NEXT)
                .ok());
        admin.delete(tenant + "/tokens/" + token.required("id").asString()).ok();

        http.post(upload + "/approve", "").fails(409, "upload_closed");
    }

    @Test
    void approvalKeepsToTheQuota() {
        String upload = pathOf(replace("review=true", manyRows(5000)).ok());
        admin.patch(tenant, "{'storage_bytes':2000}").ok();

        http.post(upload + "/approve", "").fails(507, "storage_full");
        assertHas(http.get(table).ok(), "{'version':1}");
    }

    @Test
    void clientReviewsAFileThatItCutsIntoParts(@TempDir Path folder) throws IOException {
        Csv file = Csv.of(Files.writeString(folder.resolve("prices.csv"), manyRows(170_000)));
        try (Almanac almanac = Almanac.connect(List.of(http.node()), http.token())) {
            Table prices = almanac.table(tenantName, "prices");
            prices.setMaxChangedPercent(1.0);
            UploadOptions options = UploadOptions.DEFAULT.review(true).idempotencyKey("tonight");
            UploadResult held = prices.replace(file, options);
            assertThat(held.isInReview()).isTrue();
            assertThat(prices.replace(file, options)).isEqualTo(held);

            Upload upload = prices.upload(held.upload());
            assertThat(upload.lookup(List.of("a", "7")))
                    .map(Optional::isPresent)
                    .containsExactly(false, true);
            try (Export export = upload.export(Selection.ALL.where("price", "7"))) {
                assertThat(new String(export.csv().readAllBytes(), UTF_8)).hasLineCount(2);
            }
            UploadResult result = upload.approve();
            assertThat(prices.replace(file, options)).isEqualTo(result);
            assertThat(prices.setMaxChangedPercent(null).hasNonNull("max_changed_percent"))
                    .isFalse();
        }
    }

    private String pathOf(JsonNode reply) {
        return table + "/uploads/" + reply.required("upload").asString();
    }
}
