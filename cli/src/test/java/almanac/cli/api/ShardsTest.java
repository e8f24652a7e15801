package almanac.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The setting {@code shards}, who may change it, and a table that is split over real nodes. */
class ShardsTest extends ApiContract {
    /** More than a keyed file holds. */
    private static final int ROWS = 170_000;

    @Test
    void onlyAnOperatorSetsShardsOrAnUnusualNumberOfCopies() {
        replace("", PRICES).ok();

        for (String refused : List.of("{'shards':8}", "{'shards':'auto'}", "{'copies':1}", "{'copies':6}")) {
            http.patch(table, refused).fails(403, "forbidden");
        }
        assertHas(http.patch(table, "{'copies':2}").ok(), "{'copies':2,'shards':'auto'}");
        assertHas(admin.patch(table, "{'copies':6,'shards':256}").ok(), "{'copies':6,'shards':256}");
        assertHas(http.patch(table, "{'copies':5}").ok(), "{'copies':5,'shards':256}");
        assertHas(admin.patch(table, "{'shards':'auto'}").ok(), "{'shards':'auto'}");
    }

    @Test
    void shardsAreAPowerOfTwoAndNotForRanges() {
        replace("match=cidr", "net,owner\n10.0.0.0/8,a\n").ok();

        for (String shards : List.of("0", "3", "512", "-1", "1.5", "true", "'many'", "[1]", "2")) {
            admin.patch(table, "{'shards':" + shards + "}").fails(400, "invalid_request");
        }
        admin.patch(table, "{'shards':1}").ok();
        admin.patch(table, "{'shards':'auto'}").ok();
    }

    @Test
    void aSplitTableAnswersAsAWholeOneOnEveryNode() {
        String file = manyRows(ROWS);
        replace("", PRICES).ok();
        admin.patch(table, "{'shards':8,'copies':1}").ok();
        assertHas(http.get(table).ok(), "{'shards':1}");

        replace("", file).ok();
        http.patch(table + "/rows/7", "{'price':'patched'}").ok();
        http.post(table + "/merge", "sku,name,price\n8,merged,0\nnew,merged,0\n")
                .ok();
        long version = http.delete(table + "/rows/9").version();

        JsonNode described = http.get(table).ok();
        assertHas(described, "{'shards':8,'rows':" + ROWS + "}");
        assertThat(described
                        .required("copies")
                        .valueStream()
                        .flatMap(copy -> copy.required("shards").valueStream())
                        .map(JsonNode::asInt))
                .containsExactlyInAnyOrder(0, 1, 2, 3, 4, 5, 6, 7);
        for (String node : List.of("serve-1", "serve-2", "store-1")) {
            for (int row = 0; row < 40; row++) {
                Http.Reply reply = via(node).get(table + "/rows/" + row + "?min_version=" + version);
                if (row == 9) {
                    reply.fails(404, "row_not_found");
                } else {
                    assertThat(reply.ok().at("/row/price").asString())
                            .isEqualTo(row == 7 ? "patched" : row == 8 ? "0" : "" + row);
                }
            }
        }
        assertThat(column(admin.get(table + "/inspect").ok().required("copies"), "matches"))
                .containsExactly("true", "true");
        assertThat(rows()).hasSize(ROWS);
        http.delete(table).ok();
    }
}
