package almanac.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** What a tenant is told of a feed: its source, its uploads, and the figures to be alerted by. */
class FeedNewsTest extends ApiContract {
    private static final String OTHER = "sku,name,price\na,Apple,7\nb,Bean,8\nc,Corn,3\n";

    @Test
    void onlyAnUploadWithASourceChangesIt() {
        replace("source=one&if_source=x", PRICES).fails(412, "source_changed");
        replace("source=one&if_source=", PRICES).ok();
        assertHas(replace("source=two&if_source=", OTHER).fails(412, "source_changed"), "{'source':'one'}");
        replace("source=dry&dry_run=true", OTHER).ok();
        String second =
                replace("source=two&if_source=one", OTHER).ok().path("upload").asString();

        http.post(table + "/uploads/" + second + "/undo", "").ok();
        replace("", OTHER).ok();
        http.post(table + "/merge", PRICES).ok();
        http.post(table + "/restore", "{'version':1}").ok();
        http.post(table + "/purge", "").ok();
        assertHas(http.get(table).ok(), "{'source':'two','last_refusal':null}");

        http.post(table + "/merge?source=three&if_source=two", OTHER).ok();
        long dropped = http.delete(table).version();
        http.post(table + "/restore", "{'version':" + (dropped - 1) + "}").ok();
        assertHas(http.get(tenant + "/tables").ok().at("/tables/0"), "{'source':'three'}");

        http.delete(table).ok();
        replace("if_source=", PRICES).ok();
        assertHas(http.get(table).ok(), "{'source':null}");
    }

    @Test
    void sourceIsCheckedAtTheCommitAndARetryKeepsItsOutcome() {
        replace("source=one", PRICES).ok();
        String late = open("mode=merge&source=two&if_source=one");
        http.put(late + "/parts/1", OTHER).ok();
        Http keyed = http.with("Idempotency-Key", "three");
        JsonNode saved =
                keyed.post(table + "/merge?source=three&if_source=one", PRICES).ok();

        http.post(late + "/commit", "{'parts':1}").fails(412, "source_changed");

        assertThat(keyed.post(table + "/merge?source=three&if_source=one", PRICES)
                        .ok())
                .isEqualTo(saved);
        assertThat(rows()).contains("a,Apple,1");
        replace("source=", PRICES).fails(400, "invalid_request");
        replace("source=" + "x".repeat(1025), PRICES).fails(400, "invalid_request");
        replace("source=x&as_edits=true&base=1", PRICES).fails(400, "invalid_request");
    }

    @Test
    void uploadsAreListedNewestFirstWithTheRefusedOnes() {
        http.get(table + "/uploads").fails(404, "table_not_found");
        replace("", "sku,name\na,1\na,2\n").fails(400, "duplicate_key");
        assertThat(column(uploads(), "state")).containsExactly("refused");
        replace("", PRICES).ok();
        String open = open("mode=merge");
        replace("dry_run=true", OTHER).ok();
        replace("same_as=" + "1".repeat(64), "").fails(412, "file_unknown");
        assertHas(http.get(table).ok(), "{'last_refusal':null}");
        replace("", "sku,name\na,1\n").fails(409, "schema_mismatch");

        JsonNode listed = uploads();
        assertThat(column(listed, "state")).containsExactly("refused", "open", "committed", "refused");
        assertHas(listed.at("/0/error"), "{'code':'schema_mismatch'}");
        assertHas(listed.at("/2/result"), "{'version':1}");
        assertThat(time("last_refusal")).isAfterOrEqualTo(time("last_replace"));

        IntStream.range(0, 25).forEach(_ -> http.post(table + "/merge", OTHER).ok());
        assertThat(uploads()).hasSize(21);
        assertThat(open).endsWith(uploads().at("/20/upload").asString());
        assertThat(time("last_upload")).isAfter(time("last_replace"));
    }

    @Test
    void refusedPartCountsAsARefusal() {
        replace("", PRICES).ok();

        http.with("Idempotency-Key", "part")
                .put(open("") + "/parts/1", "sku,name,price\na,1\n")
                .fails(400, "invalid_csv");

        assertThat(time("last_refusal")).isAfterOrEqualTo(time("last_replace"));
    }

    @Test
    void clashesAreCountedUntilTheyAreResolved() {
        replace("", PRICES).ok();
        http.patch(table + "/rows/a", "{'price':'5'}").ok();
        http.patch(table + "/rows/b", "{'price':'5'}").ok();
        assertHas(http.get(table).ok(), "{'clashes':0}");

        replace("", OTHER).ok();
        assertHas(http.get(table).ok(), "{'clashes':2}");

        http.patch(table + "/rows/a", "{'price':'5'}").ok();
        JsonNode listed = http.get(tenant + "/tables").ok().at("/tables/0");
        assertHas(listed, "{'name':'prices','clashes':1}");
        assertThat(listed.required("bytes").asLong()).isPositive();
    }

    private String open(String options) {
        return table + "/uploads/"
                + http.post(table + "/uploads?" + options, "")
                        .ok()
                        .path("upload")
                        .asString();
    }

    private JsonNode uploads() {
        return http.get(table + "/uploads").ok().required("uploads");
    }

    private Instant time(String field) {
        return Instant.parse(http.get(table).ok().required(field).asString());
    }
}
