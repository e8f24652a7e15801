package almanac.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Rules for columns, and the guard against a file that takes out too many keys. */
class RulesTest extends ApiContract {
    private static final String RULES = "{'price':{'type':'number','required':true,'min':0}}";
    private static final String BAD = "sku,name,price\na,Apple,1\n\nb,\"Two\nlines\",2\nc,Corn,#N/A\nd,Date,-1\n";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
    {'type':'integer'}              | 0;-7;+007;                                           | type       | 1.0;1e3;-; 1;٣
    {'type':'number'}               | 1.5;-.5;5.;1E-400                                    | type       | NaN;1e;.;1,5;0x1;Infinity
    {'type':'boolean'}              | true;FALSE;True                                      | type       | 1;yes;truee
    {'type':'timestamp'}            | 2024-02-29;2030-01-31T23:59:60Z;2030-01-31 12:00:00.25-05:30 | type | 2023-02-29;2030-01-31T12:00:00;2030-01-31T24:00:00Z;2030-1-31;2030-01-31T12:00:00.Z
    {'type':'ip'}                   | 10.0.0.1;::1;::ffff:1.2.3.4                          | type       | 10.0.0.0/8;1;256.0.0.1
    {'type':'number','min':0.1}     | 0.1;1e-1;7                                           | min        | 0.09999999999999999999;-1
    {'type':'integer','max':9007199254740992} | 9007199254740992                           | max        | 9007199254740993
    {'one_of':['gold','é','basic']} | gold;é;basic;                                        | one_of     | Gold;gol
    {'max_length':2}                | ab;😀😀                                              | max_length | abc;😀😀😀
    {'required':true}               | x                                                    | required   | ""
    """)
    void cellsPassOrBreakTheirRuleAlikeInEditsAndFiles(String rule, String good, String broken, String bad) {
        replace("", PRICES).ok();
        setRules("{'name':" + rule + "}").ok();

        for (String cell : good.split(";", -1)) {
            http.patch(table + "/rows/a", "{'name':'" + cell + "'}").ok();
            http.post(table + "/merge", "sku,name,price\nb,'" + cell + "',1\n").ok();
        }
        for (String cell : bad.split(";", -1)) {
            String fields = "{'column':'name','rule':'" + broken + "','value':'" + cell + "'}";
            assertHas(violation(http.patch(table + "/rows/a", "{'name':'" + cell + "'}")), fields);
            assertHas(violation(http.post(table + "/merge", "sku,name,price\nb,'" + cell + "',1\n")), fields);
        }
    }

    @Test
    void fileIsRefusedAtItsFirstBadLineHoweverItComes() {
        replace("", PRICES).ok();
        String earlier = open();
        setRules(RULES).ok();
        String first = "{'column':'price','rule':'type','value':'#N/A','line':6}";

        assertHas(violation(replace("", BAD)), first);
        assertHas(violation(replace("dry_run=true", BAD)), first);
        assertHas(violation(http.put(open() + "/parts/2", BAD)), "{'line':6,'part':2}");
        assertHas(violation(replace("", manyRows(60_000) + "x,,\n")), "{'rule':'required','line':60002}");
        assertThat(http.get(table).version()).isEqualTo(1);

        http.put(earlier + "/parts/1", BAD).ok();
        http.post(earlier + "/commit", "{'parts':1}").ok();
    }

    @Test
    void onlyNewCellsAreHeld() {
        replace("", BAD).ok();
        String second = replace("", PRICES).ok().path("upload").asString();
        setRules("{'price':{'type':'number','required':true},'SKU':{'max_length':1}}")
                .ok();

        assertHas(violation(http.put(table + "/rows/e", "{'name':'Egg'}")), "{'rule':'required'}");
        assertHas(violation(http.put(table + "/rows/egg", "{'price':1}")), "{'column':'sku'}");
        http.post(table + "/uploads/" + second + "/undo", "").ok();
        http.patch(table + "/rows/c", "{'name':'Maize'}").ok();
        http.post(table + "/edits", "{'edits':[{'op':'clear','key':'c'},{'op':'delete','key':'long'}]}")
                .ok();
        http.post(table + "/merge?delete_column=gone", "sku,name,price,gone\nd,,,true\n")
                .ok();
        long version = http.post(table + "/restore", "{'version':1}").version();
        violation(replace("as_edits=true&base=" + version, BAD.replace("Apple,1", "Apple,x")));
        replace("as_edits=true&base=" + version, BAD.replace("Corn", "Maize")).ok();
    }

    @Test
    void keyKeepsItsOutcomeWhateverTheRulesAreByThen() {
        replace("", PRICES).ok();
        Supplier<Http.Reply> saved = () -> http.with("Idempotency-Key", "saved").put(table + "/rows/a", "{}");
        Supplier<Http.Reply> refused =
                () -> http.with("Idempotency-Key", "edit").put(table + "/rows/a", "{}");
        Supplier<Http.Reply> file = () -> http.with("Idempotency-Key", "file").post(table + "/replace", BAD);
        long version = saved.get().version();
        setRules(RULES).ok();
        assertThat(saved.get().version()).isEqualTo(version);
        violation(refused.get());
        violation(file.get());

        setRules("{}").ok();

        violation(refused.get());
        violation(file.get());
        http.post(table + "/purge", "").ok();
        assertThat(violation(file.get()).has("value")).isFalse();
    }

    @Test
    void rulesFollowARenameAndRestWhileTheirColumnIsGone() {
        replace("", PRICES).ok();
        setRules(RULES).ok();
        String merge = table + "/uploads/"
                + http.post(table + "/uploads?mode=merge", "")
                        .ok()
                        .path("upload")
                        .asString();

        violation(replace("rename=price:cost", BAD.replace("price", "cost")));
        String renaming = replace("rename=price:cost", PRICES.replace("price", "cost"))
                .ok()
                .path("upload")
                .asString();
        assertHas(http.get(table).ok().path("settings"), "{'rules':" + RULES.replace("price", "cost") + "}");
        violation(http.put(merge + "/parts/1", BAD.replace("price", "cost")));
        http.post(table + "/uploads/" + renaming + "/undo", "").ok();
        assertHas(http.get(table).ok(), "{'rules':" + RULES + "}");

        replace("allow_schema_change=true", "sku,name\na,Apple\n").ok();
        http.put(table + "/rows/a", "{}").ok();
        setRules(RULES).fails(400, "unknown_column");
        long without = http.get(table).version();
        replace("allow_schema_change=true", BAD).ok();
        http.post(table + "/restore", "{'version':" + (without - 2) + "}").ok();
        violation(replace("", BAD));
    }

    @Test
    void rulesFollowTheirColumnThroughRestores() {
        replace("", PRICES).ok();
        replace("rename=price:cost", PRICES.replace("price", "cost")).ok();
        long renamed =
                replace("rename=cost:fee", PRICES.replace("price", "fee")).version();
        setRules(RULES.replace("price", "fee")).ok();

        http.post(table + "/restore", "{'version':1}").ok();
        assertHas(http.get(table).ok(), "{'rules':" + RULES + "}");
        http.delete(table).ok();
        http.post(table + "/restore", "{'version':" + renamed + "}").ok();
        assertHas(http.get(table).ok(), "{'rules':" + RULES.replace("price", "fee") + "}");
    }

    @Test
    void ruleFollowsItsColumnThroughARestoreOverSwappedNames() {
        replace("", PRICES).ok();
        replace("rename=price:name&rename=name:price", PRICES.replace("name,price", "price,name"))
                .ok();
        setRules(RULES.replace("price", "name")).ok();

        http.post(table + "/restore", "{'version':1}").ok();

        assertHas(http.get(table).ok(), "{'rules':" + RULES + "}");
    }

    @Test
    void ruleOfALaterColumnThatHadTheSameNameRestsAfterARestore() {
        replace("", PRICES).ok();
        replace("rename=price:cost", PRICES.replace("price", "cost")).ok();
        http.post(table + "/columns", "{'add':['price']}").ok();
        replace("rename=price:fee", "sku,name,cost,fee\na,Apple,1,x\n").ok();
        setRules("{'cost':{'type':'number'},'fee':{'max_length':1}}").ok();

        http.post(table + "/restore", "{'version':1}").ok();

        assertHas(http.get(table).ok(), "{'rules':{'price':{'type':'number'}}}");
        http.post(table + "/restore", "{'version':4}").ok();
        assertHas(http.get(table).ok(), "{'rules':{'cost':{'type':'number'},'fee':{'max_length':1}}}");
    }

    @Test
    void fileIsSkippedAsUnchangedOnlyUnderTheRulesThatItPassed() {
        String file = manyRows(25_000);
        replace("", file).ok();
        String skip = "same_as="
                + http.get(table + "/last-file").ok().required("digest").asString();
        setRules(RULES).ok();

        replace(skip, "").fails(412, "file_unknown");
        replace("", file).ok();
        replace(skip, "").ok();
    }

    @Test
    void flawedRulesAreRefused() {
        replace("", PRICES).ok();

        setRules("{'cost':{}}").fails(400, "unknown_column");
        setRules("{'price':{'minimum':1}}").fails(400, "unknown_option");
        for (String flawed : List.of(
                "[]",
                "{'price':1}",
                "{'price':{},'Price':{}}",
                "{'price':{'min':1}}",
                "{'price':{'one_of':[]}}",
                "{'price':{'type':'date'}}",
                "{'price':{'type':'number','min':2,'max':1}}",
                "{'price':{'type':'number','min':'1e99999999999'}}")) {
            setRules(flawed).fails(400, "invalid_request");
        }
        setRules("{'price':{'one_of':['" + "x".repeat(4096) + "']}}").fails(413, "too_large");
        assertHas(http.get(table).ok(), "{'rules':{}}");
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 170_000})
    void fileThatTakesOutTooManyKeysIsRefused(int rows) {
        String file = manyRows(rows);
        String respelled = file.replaceAll("(?m)^(\\d*[0-2]),", "0$1,");
        replace("", file).ok();
        http.patch(table, "{'max_removed_percent':29.9,'allow_shrink':true}").ok();

        String counts = "{'removed':" + rows / 10 * 3 + ",'previous_rows':" + rows + "}";
        assertHas(replace("", respelled).fails(409, "too_many_removed"), counts);
        assertHas(replace("dry_run=true", respelled).fails(409, "too_many_removed"), counts);
        http.as(token("edit"))
                .post(table + "/replace?allow_shrink=true", PRICES)
                .fails(403, "forbidden");
        replace("allow_shrink=true", respelled).ok();
        http.patch(table, "{'max_removed_percent':30}").ok();
        assertHas(replace("", file).ok(), counts);
        assertHas(http.patch(table, "{'max_removed_percent':null}").ok(), "{'max_removed_percent':null}");
    }

    @Test
    void mergesAreGuardedButTheirRowsDoNotCountAgainstAReplace() {
        assertHas(replace("", PRICES).ok(), "{'added':3,'changed':0,'removed':0}");
        http.patch(table, "{'max_removed_percent':0}").ok();
        String upload = open();
        http.post(table + "/merge", "sku,name,price\nd,Date,4\nb,Bean,9\n").ok();

        assertHas(
                http.post(table + "/merge?delete_column=gone", "sku,name,price,gone\na,,,1\n")
                        .fails(409, "too_many_removed"),
                "{'removed':1,'previous_rows':4}");
        http.put(upload + "/parts/1", PRICES.replace("Apple", "Apricot") + "e,Egg,5\n")
                .ok();
        assertHas(http.post(upload + "/commit", "{'parts':1}").ok(), "{'added':1,'changed':1,'removed':0}");
    }

    private Http.Reply setRules(String rules) {
        return http.patch(table, "{'rules':" + rules + "}");
    }

    private String open() {
        return table + "/uploads/"
                + http.post(table + "/uploads", "").ok().path("upload").asString();
    }

    private static JsonNode violation(Http.Reply reply) {
        return reply.fails(400, "rule_violation");
    }
}
