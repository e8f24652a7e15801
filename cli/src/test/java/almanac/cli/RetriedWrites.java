package almanac.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.client.Csv;
import almanac.client.Edit;
import almanac.client.Export;
import almanac.client.Reply;
import almanac.client.Table;
import almanac.client.Upload;
import almanac.client.UploadOptions;
import almanac.client.WriteOptions;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;

/** The writes of {@link RetryMatrixTest}. A new kind of write adds a line to each list. */
final class RetriedWrites {
    /** The requests of a write: the one that brings its bytes, and the one that commits it. */
    enum Shape {
        ONE_REQUEST(Shape.WRITE, Shape.WRITE),
        ONE_REQUEST_AFTER_ITS_BASE(Shape.WRITE, Shape.WRITE),
        PARTS("PUT \\S+/parts/", "POST \\S+/commit"),
        /** The same write has succeeded the night before, so only its digest is sent. */
        LAST_FILE(Shape.DIGEST, Shape.DIGEST);

        private static final String WRITE = "(PUT|POST|PATCH|DELETE) /(?!\\S*same_as=0{64})";
        private static final String DIGEST = "POST \\S+same_as=(?!0{64})";

        final String sends;
        final String commits;

        Shape(String sends, String commits) {
            this.sends = sends;
            this.commits = commits;
        }
    }

    /** A table at version 2, which that upload made, and the key of the write. */
    record Target(Table table, String upload, String key) {
        WriteOptions keyed() {
            return WriteOptions.DEFAULT.idempotencyKey(key);
        }

        UploadOptions options() {
            return UploadOptions.DEFAULT.idempotencyKey(key);
        }

        /** Such an upload erases an edit too if it loses its base. */
        UploadOptions overwriting() {
            return options().overwriteEdits(true);
        }
    }

    record Call(String name, Shape shape, Function<Target, Reply> send) {}

    /** In the arguments, {table}, {upload} and {key} stand for the {@link Target}'s. */
    record Command(Shape shape, String arguments) {}

    private static final String SMALL = "sku,note\nk1,file\nk2,file\n";

    /** Just large enough to be known as a table's last file. */
    private static final String LARGE = rows(90);

    private final Path folder;

    /** @param scratch a table of its own, for making a Parquet file */
    RetriedWrites(Installation almanac, Table scratch) throws IOException {
        folder = Files.createDirectories(almanac.home().resolve("retried"));
        Files.writeString(folder.resolve("small.csv"), SMALL);
        Files.writeString(folder.resolve("more.csv"), "sku,note\nk3,file\n");
        Files.writeString(folder.resolve("small.jsonl"), "{\"sku\":\"k1\",\"note\":\"file\"}\n");
        Files.writeString(folder.resolve("parts.csv"), rows(30));
        Files.writeString(folder.resolve("large.csv"), LARGE);
        try (OutputStream gzip = new GZIPOutputStream(Files.newOutputStream(folder.resolve("small.csv.gz")))) {
            gzip.write(SMALL.getBytes(UTF_8));
        }
        scratch.replace(Csv.of(SMALL));
        try (Export parquet = scratch.exportParquet()) {
            Files.write(folder.resolve("small.parquet"), parquet.csv().readAllBytes());
        }
    }

    List<Call> calls() throws IOException {
        Map<String, String> row = Map.of("note", "written");
        Csv small = Csv.of(SMALL);
        Csv large = Csv.of(LARGE);
        Csv gzip = Csv.of(folder.resolve("small.csv.gz")).gzipped();
        Csv parquet = Csv.of(folder.resolve("small.parquet")).parquet();
        return List.of(
                plain("put", to -> to.table().put("k1", row, to.keyed())),
                plain(
                        "put if absent",
                        to -> to.table().put("k9", row, to.keyed().ifAbsent())),
                plain(
                        "put that expires",
                        to -> to.table()
                                .put(
                                        "k1",
                                        row,
                                        to.keyed().expiresIn(Duration.ofDays(1)).actor("Zoë"))),
                plain("patch", to -> to.table().patch("k1", row, to.keyed())),
                plain("delete", to -> to.table().delete("k1", to.keyed())),
                plain("batch", to -> to.table().edit(List.of(Edit.put("k1", row), Edit.delete("k2")), to.keyed())),
                plain("replace", to -> to.table().replace(small, to.overwriting())),
                new Call(
                        "gzip",
                        Shape.ONE_REQUEST_AFTER_ITS_BASE,
                        to -> to.table().replace(gzip, to.overwriting())),
                new Call(
                        "Parquet",
                        Shape.ONE_REQUEST_AFTER_ITS_BASE,
                        to -> to.table().replace(parquet, to.overwriting())),
                plain("merge", to -> to.table().merge(small, to.options())),
                plain(
                        "merge from a source",
                        to -> to.table().merge(small, to.options().source("tag").ifSource(""))),
                plain("as edits", to -> to.table().replace(small, to.options().asEditsOf(2))),
                plain(
                        "replace from a source",
                        to -> to.table()
                                .replace(small, to.overwriting().source("tag").ifSource(""))),
                plain("add a column", to -> to.table().addColumns(List.of("owner"), to.keyed())),
                plain("restore", to -> to.table().restore(1, to.options())),
                plain("undo", to -> to.table().upload(to.upload()).undo(to.keyed())),
                plain("drop", to -> to.table().drop(to.keyed())),
                new Call("parts", Shape.PARTS, to -> inParts(to.table().openUpload(to.overwriting()), small)),
                new Call("merge in parts", Shape.PARTS, to -> inParts(to.table().openMerge(to.options()), small)),
                new Call("last file", Shape.LAST_FILE, to -> to.table().replace(large, to.overwriting())));
    }

    List<Command> commands() {
        String upload = "upload {table} --overwrite-edits ";
        return List.of(
                new Command(Shape.ONE_REQUEST, "put {table} k1 note=written --idempotency-key {key}"),
                new Command(Shape.ONE_REQUEST, "patch {table} k1 note=written --idempotency-key {key}"),
                new Command(Shape.ONE_REQUEST, "delete {table} k1 --idempotency-key {key}"),
                new Command(
                        Shape.ONE_REQUEST, "delete {table} k1 --expires-in 9000 --actor ann --idempotency-key {key}"),
                new Command(Shape.ONE_REQUEST, "table add-columns {table} owner --idempotency-key {key}"),
                new Command(Shape.ONE_REQUEST, "restore {table} 1 --idempotency-key {key}"),
                new Command(Shape.ONE_REQUEST, "undo {table} {upload} --idempotency-key {key}"),
                new Command(Shape.ONE_REQUEST, "table drop {table} --idempotency-key {key}"),
                new Command(Shape.ONE_REQUEST_AFTER_ITS_BASE, upload + "retried/small.csv"),
                new Command(Shape.ONE_REQUEST_AFTER_ITS_BASE, upload + "retried/small.csv.gz"),
                new Command(Shape.ONE_REQUEST_AFTER_ITS_BASE, upload + "retried/small.parquet"),
                new Command(Shape.ONE_REQUEST_AFTER_ITS_BASE, "upload {table} retried/small.csv --merge"),
                new Command(Shape.ONE_REQUEST, "upload {table} retried/small.csv --as-edits --base 2"),
                new Command(Shape.PARTS, upload + "retried/parts.csv --part-size 1"),
                new Command(Shape.PARTS, upload + "retried/small.csv retried/more.csv"),
                new Command(Shape.PARTS, upload + "retried/small.csv retried/more.csv --idempotency-key {key}"),
                new Command(Shape.PARTS, upload + "--from 'cat retried/small.csv'"),
                new Command(
                        Shape.ONE_REQUEST_AFTER_ITS_BASE, upload + "<(cat retried/small.jsonl) --format jsonl --whole"),
                new Command(Shape.LAST_FILE, upload + "retried/large.csv"),
                new Command(Shape.LAST_FILE, upload + "retried/large.csv --part-size 3"));
    }

    private static Reply inParts(Upload upload, Csv part) {
        if (upload.status().state().equals("open")) {
            upload.putPart(1, part);
        }
        return upload.commit(1);
    }

    private static Call plain(String name, Function<Target, Reply> send) {
        return new Call(name, Shape.ONE_REQUEST, send);
    }

    /** Wide, and too few for the guard against a file that has shrunk. */
    private static String rows(int count) {
        return IntStream.range(0, count)
                .mapToObj(row -> "k" + row + "," + "x".repeat(50_000) + "\n")
                .collect(Collectors.joining("", "sku,note\n", ""));
    }
}
