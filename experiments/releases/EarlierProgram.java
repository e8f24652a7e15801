import almanac.client.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;

/** Uses the Java client as the manual of 0.3.0 says, and prints what it gets. Arguments: a URL and a new tenant. */
public class EarlierProgram {
    interface Step { Object run() throws Exception; }

    static void show(String name, Step step) {
        try {
            System.out.println(name + ": " + step.run());
        } catch (AlmanacClientException e) {
            System.out.println(name + ": " + e.getClass().getSimpleName() + " " + e.code());
        } catch (Exception e) {
            System.out.println(name + ": " + e);
        }
    }

    static String counts(UploadResult r) {
        return List.of(r.version(), r.rows(), r.keptEdits(), r.rebasedEdits(), r.clashes(), r.overwrittenEdits(), r.isRepeat(), r.columns()).toString();
    }

    static Object lines(Export export) throws Exception {
        try (export) {
            return new String(export.csv().readAllBytes()).lines().sorted().toList();
        }
    }

    public static void main(String[] arguments) throws Exception {
        String tenant = arguments[1];
        UploadOptions plain = UploadOptions.DEFAULT;
        try (Almanac almanac = Almanac.connect(arguments[0], System.getenv("ALMANAC_TOKEN"));
                Lookups lookups = almanac.openLookups(new LookupOptions(Duration.ofMinutes(1), Duration.ofSeconds(1), 200_000, 1))) {
            almanac.createTenant(tenant);
            Table t = almanac.table(tenant, "prices");
            String monday = "sku,price\njug,12\nmug,4\n", tuesday = "sku,price\njug,13\nmug,5\n";
            show("replace", () -> counts(t.replace(Csv.of(monday))));
            show("patch", () -> t.patch("jug", Map.of("price", "9.99")).version());
            show("lookup", () -> lookups.get(t.name(), "jug", "none").value(0, "price"));
            show("dry run", () -> t.replace(Csv.of(tuesday), plain.dryRun(true)).changed());
            show("clash", () -> counts(t.replace(Csv.of(tuesday), plain.expectRows(2))));
            show("repeat", () -> counts(t.replace(Csv.of(tuesday))));
            show("clashes", () -> t.clashes(Paging.FIRST).all().map(e -> e.row() + " " + e.fileRow()).toList());
            show("clear", () -> t.clear("jug").version());
            show("odd key", () -> t.put("a/../é ?", Map.of("price", "1")).version() + " " + t.get("a/../é ?").row());
            show("if match", () -> t.put("jug", Map.of("price", "2"), WriteOptions.DEFAULT.ifMatch(t.get("jug").etag().orElseThrow())).version());
            show("if absent", () -> t.put("jug", Map.of("price", "2"), WriteOptions.DEFAULT.ifAbsent()));
            show("batch", () -> t.edit(List.of(Edit.delete("mug"), Edit.put("cup", Map.of("price", "3")).expiresIn(Duration.ofHours(1)))).version());
            for (String price : List.of("7", "7", "8")) {
                show("keyed", () -> t.put("pot", Map.of("price", price), WriteOptions.DEFAULT.idempotencyKey("once")).version());
            }
            show("outcome", () -> Outcome.of(() -> t.patch("none", Map.of("price", "1"))).getClass().getSimpleName());
            show("merge", () -> counts(t.merge(Csv.of("sku,price,deleted\npan,6,false\n"), plain.deleteColumn("deleted"))));
            Upload upload = t.openUpload(plain);
            upload.putPart(1, Csv.of("sku,price\njug,14\n"));
            upload.putPart(2, Csv.of("sku,price\npan,6\n"));
            show("parts", () -> counts(upload.commit(2)));
            show("its edits", () -> upload.edits(Paging.FIRST).all().count());
            show("undo", () -> upload.undo().version());
            UploadOptions begun = t.beginReplace(plain);
            t.put("late", Map.of("price", "1"));
            show("begun", () -> counts(t.replace(Csv.ofOutput(new ProcessBuilder("printf", "sku,price\\njug,15\\npan,6\\n")), begun)));
            show("broken", () -> t.replace(Csv.of("sku,price\na,1,2\n")));
            show("columns", () -> t.addColumns(List.of("note")).version());
            show("rule", () -> t.setRules(Map.of("price", ColumnRule.ANY.required())) == null);
            show("against it", () -> t.put("x", Map.of("note", "n")));
            show("export", () -> lines(t.export()) + " " + lines(t.export(2)));
            show("rows", () -> t.rows(Paging.FIRST).all().map(Object::toString).sorted().toList());
            show("past", () -> t.rowsAt(2, List.of("jug", "cup")));
            show("history", () -> t.history(Paging.FIRST).all().map(HistoryEntry::kind).toList());
            show("changes", () -> t.changes(1, Paging.FIRST).all().map(c -> c.operation() + c.key()).toList());
            show("restore", () -> t.restore(2).version());
            show("many", () -> lookups.getAll(List.of(new Query(t.name(), List.of("jug")), new Query(TableName.parse(tenant + "/none"), List.of("k"))))
                    .stream().map(r -> r.failure().map(AlmanacClientException::code).orElseGet(() -> r.row(0).toString())).toList());
            show("http", () -> almanac.lookup(List.of(new Query(t.name(), List.of("jug")))).size());
            Table big = almanac.table(tenant, "big");
            Path file = Files.createTempFile("earlier", ".csv");
            try (var out = Files.newBufferedWriter(file)) {
                out.write("id,value\n");
                for (int i = 0; i < 400_000; i++) out.write("k" + i + "," + Long.toHexString(i * 0x9E3779B97F4A7C15L).repeat(12) + "\n");
            }
            show("large", () -> counts(big.replace(Csv.of(file))));
            show("large again", () -> counts(big.replace(Csv.of(file))));
            show("async", () -> lookups.getAsync(new Query(big.name(), List.of("k399999"))).get().value(0, 1).substring(0, 16));
            Files.delete(file);
            Token token = almanac.createToken(tenant, Token.Access.READ, "reader");
            try (Almanac reader = Almanac.connect(arguments[0], token.secret())) {
                show("reader", () -> reader.table(t.name()).get("jug").row());
                show("reader writes", () -> reader.table(t.name()).delete("jug"));
            }
            show("revoke", () -> almanac.revokeToken(tenant, token.id()) == null);
            show("tables", () -> almanac.tables(tenant, Paging.FIRST).all().count());
            show("purge", () -> t.purge().version());
            show("drop", () -> big.drop().version());
            show("delete tenant", () -> almanac.deleteTenant(tenant) == null);
        }
    }
}
