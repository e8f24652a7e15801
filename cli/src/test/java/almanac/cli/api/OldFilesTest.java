package almanac.cli.api;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.Installation;
import almanac.client.Almanac;
import almanac.client.Csv;
import almanac.reference.KnownBug;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The table's own exports, and other files that are older than they seem. One token sends them all, and the nightly files too. */
class OldFilesTest extends ApiContract {
    @BeforeEach
    void load() {
        replace("", nightly("12.00")).ok();
    }

    @ParameterizedTest
    @ValueSource(strings = {"replace", "merge", "parts", "review"})
    void exportThatIsSentAsAFileIsNoAgreement(String route) {
        correct("9.99");
        String export = export();
        switch (route) {
            case "parts" -> {
                String upload = table + "/uploads/"
                        + http.post(table + "/uploads", "")
                                .ok()
                                .required("upload")
                                .asString();
                http.put(upload + "/parts/1", export).ok();
                http.post(upload + "/commit", "{'parts':1}").ok();
            }
            case "review" -> {
                String upload =
                        replace("review=true", export).ok().required("upload").asString();
                http.post(table + "/uploads/" + upload + "/approve", "").ok();
            }
            default -> http.post(table + "/" + route, export).ok();
        }

        assertHas(replace("overwrite_merges=true", nightly("12.50")).ok(), "{'clashes':1,'settled_edits':0}");
        assertThat(rows()).contains("jug,9.99");
    }

    @Test
    void exportThatTheCommandCutsIntoPartsIsRecognisedEachTime(@TempDir Path home) throws Exception {
        // Large enough for the table to know its last file by a digest.
        String filler = IntStream.range(0, 5000)
                .mapToObj(row -> "wide" + row + "," + "x".repeat(1000) + "\n")
                .collect(joining());
        replace("", nightly("12.00") + filler).ok();
        correct("9.99");
        Files.writeString(home.resolve("export.csv"), export());
        awaitLapseOf("sku,price\nk7,7\n", nightly("12.00") + filler);
        Map<String, String> variables = Map.of("ALMANAC_URL", http.node().toString(), "ALMANAC_TOKEN", http.token());
        Installation almanac = Installation.in(home);
        String upload = "upload " + tenantName + "/prices export.csv --part-size 1";

        almanac.ok(variables, upload);
        assertHas(http.get(table + "/rows/k7").ok().required("row"), "{'price':'7'}");
        almanac.ok(variables, upload + " --overwrite-merges");
        almanac.ok(variables, upload);

        assertHas(replace("", nightly("12.50") + filler).ok(), "{'clashes':1,'settled_edits':0}");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void exportIsRecognisedAfterAChangeOfMergeHoursOrAPurge(boolean purges) throws Exception {
        correct("9.99");
        String export = export();
        awaitLapseOf("sku,price\nk7,7\n", nightly("12.00"));
        if (purges) {
            http.post(table + "/purge", "").ok();
        } else {
            http.patch(table, "{'merge_hours':48}").ok();
        }

        assertHas(replace("", export).ok(), "{'kept_merged_rows':1,'overwritten_merged_rows':0}");
        assertHas(replace("", nightly("12.50")).ok(), "{'clashes':1,'settled_edits':0,'overwritten_merged_rows':1}");
    }

    @Test
    void exportsSettleNoEditByTheHoursOrByAnotherValue() {
        http.patch(table, "{'settle_hours':0}").ok();
        correct("8.88");
        String earlier = export();
        correct("9.99");
        String later = export();

        for (String export : List.of(later, later, earlier)) {
            replace("", export).ok();
        }

        replace("", nightly("12.00")).ok();
        assertThat(rows()).contains("jug,9.99");
    }

    @Test
    void exportThatIsMergedWhileNoEditIsHeldIsNoAgreementWithThoseThatAnUndoBringsBack() {
        correct("9.99");
        String export = export();
        String wrong = replace("overwrite_edits=true", nightly("0.01"))
                .ok()
                .required("upload")
                .asString();
        http.post(table + "/merge", export).ok();
        http.post(table + "/uploads/" + wrong + "/undo", "").ok();

        assertHas(replace("overwrite_merges=true", nightly("12.50")).ok(), "{'clashes':1,'settled_edits':0}");
    }

    @Test
    @KnownBug("try-merges-7")
    void openReplaceKeepsTheClashOfALaterMergeWithALaterEdit() {
        String upload = table + "/uploads/"
                + http.post(table + "/uploads", "").ok().required("upload").asString();
        correct("9.99");
        assertHas(http.post(table + "/merge", "sku,price\njug,12.50\n").ok(), "{'clashes':1}");
        http.put(upload + "/parts/1", nightly("12.50")).ok();
        http.post(upload + "/commit", "{'parts':1}").ok();

        assertThat(http.post(table + "/merge?on_clash=refuse", "sku,price\njug,12.50\n")
                        .status())
                .as("the status of a merge that still clashes")
                .isEqualTo(409);
    }

    @Test
    void mergeFromBeforeAnEditIsNoAgreementBesideAReplaceWithABase() {
        http.patch(table, "{'settle_hours':0}").ok();
        String options = "?on_conflict=rebase&base=" + http.get(table).version();
        http.post(table + "/merge", "sku,price\njug,9.99\n").ok();
        correct("9.99");
        http.post(table + "/replace" + options, nightly("12.00")).ok();
        http.post(table + "/merge", "sku,price\njug,9.99\n").ok();

        assertThat(http.get(table + "/edits").text()).contains("jug");
    }

    @Test
    void sourceThatTakesACorrectionOverStillSettlesItAfterAnExport() {
        correct("9.99");
        var _ = export();
        replace("", nightly("9.99")).ok();

        assertHas(replace("", nightly("10.50")).ok(), "{'clashes':0,'settled_edits':1}");
    }

    @Test
    @KnownBug("audit-6")
    void exportThatWasChangedIsNoAgreement() {
        correct("9.99");
        replace("", export().replace("k7,1", "k7,2")).ok();

        replace("", nightly("12.50")).ok();
        assertThat(rows()).contains("jug,9.99");
    }

    @Test
    void exportKeepsTheMergesThatFollowedItAfterTheirHours() throws Exception {
        String export = export();
        mergeAndAwaitLapse();

        assertHas(replace("", export).ok(), "{'kept_merged_rows':1,'overwritten_merged_rows':0}");
        assertThat(rows()).contains("jug,7.77");

        assertHas(replace("overwrite_merges=true", export).ok(), "{'overwritten_merged_rows':1}");
    }

    @Test
    @KnownBug("audit-1")
    void fileOnADiskKeepsTheMergesThatFollowedItAfterTheirHours(@TempDir Path folder) throws Exception {
        Path file = Files.writeString(folder.resolve("prices.csv"), nightly("12.00"));
        mergeAndAwaitLapse();

        try (Almanac almanac = Almanac.connect(http.node().toString(), http.token())) {
            almanac.table(tenantName, "prices").replace(Csv.of(file));
        }
        assertThat(rows()).contains("jug,7.77");
    }

    private void mergeAndAwaitLapse() throws Exception {
        awaitLapseOf("sku,price\njug,7.77\n", nightly("12.00"));
    }

    private void correct(String price) {
        http.patch(table + "/rows/jug", "{'price':'" + price + "'}").ok();
    }

    private String export() {
        return http.get(table + "/export").text();
    }

    private static String nightly(String price) {
        return IntStream.range(0, 20)
                .mapToObj("k%d,1\n"::formatted)
                .collect(joining("", "sku,price\njug," + price + "\n", ""));
    }
}
