package almanac.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.reference.KnownBug;
import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Digests, conditions and cursors are checked or refused, and never ignored. */
class GuardHeadersTest extends ApiContract {
    @BeforeEach
    void makeTable() {
        replace("", PRICES).ok();
    }

    @Test
    void fileThatLacksItsDigestIsRefusedAndLeavesItsKeyFree() throws NoSuchAlgorithmException {
        for (String file : List.of(manyRows(3), manyRows(6000))) {
            String cut = file.substring(0, file.lastIndexOf('\n', file.length() - 2) + 1);
            byte[] bytes = file.getBytes(UTF_8);
            Map<String, String> digests = Map.of(
                    "Content-MD5", hash("MD5", bytes),
                    "Content-Digest", "unixsum=:AAA=:, " + crc32c(bytes),
                    "Repr-Digest", "sha-512=:" + hash("SHA-512", bytes) + ":",
                    "Digest", "SHA-256=" + hash("SHA-256", bytes));
            digests.forEach((header, digest) -> {
                long version = http.get(table).version();
                Http guarded = http.with(header, digest).with("Idempotency-Key", header + file.length());
                guarded.post(table + "/replace", cut).fails(400, "digest_mismatch");
                assertThat(guarded.post(table + "/replace", file).version()).isEqualTo(version + 1);
                guarded.post(table + "/replace", cut).fails(400, "digest_mismatch");
            });
        }
    }

    @Test
    void partThatIsDamagedLongBeforeItsEndLeavesItsKeyFree() throws IOException {
        String part = table + "/uploads/"
                + http.post(table + "/uploads", "").ok().required("upload").asString() + "/parts/1";
        String text = manyRows(200_000);
        byte[] file = text.getBytes(UTF_8);
        byte[] damaged = text.replaceFirst("price", "prize").getBytes(UTF_8);
        Http plain = http.with("Idempotency-Key", "plain").with("Content-Digest", crc32c(file));
        plain.send("PUT", part, damaged).fails(400, "digest_mismatch");
        plain.send("PUT", part, file).ok();

        Http zstd = http.with("Idempotency-Key", "zstd").with("Content-Encoding", "zstd");
        byte[] zipped = Zstd.compress(damaged);
        zstd.send("PUT", part, Arrays.copyOf(zipped, zipped.length - 1)).fails(400, "invalid_csv");
        zstd.send("PUT", part, Zstd.compress(file)).ok();

        byte[] gzipped = gzip(file, 1);
        Http gzip = http.with("Idempotency-Key", "gzip")
                .with("Content-Encoding", "gzip")
                .with("Content-Digest", crc32c(gzipped));
        gzip.send("PUT", part, gzip(damaged, 1)).fails(400, "digest_mismatch");
        gzip.send("PUT", part, gzipped).ok();
    }

    @Test
    void damagedRetryOfACommittedFileIsNotTakenForAnotherFile() throws IOException {
        String replace = table + "/replace";
        for (int rows : List.of(30, 200_000)) {
            byte[] file = manyRows(rows).getBytes(UTF_8);
            byte[] gzipped = gzip(file, 1);
            Http gzip = http.with("Idempotency-Key", "gzip" + rows).with("Content-Encoding", "gzip");
            Http checked = gzip.with("Content-Digest", crc32c(gzipped));
            long version = checked.send("POST", replace, gzipped).version();
            byte[] damaged = flipped(gzipped);

            checked.send("POST", replace, damaged).fails(400, "digest_mismatch");
            assertHas(gzip.send("POST", replace, damaged).json().path("error"), "{'broken_body':true}");
            gzip.with("Content-Digest", crc32c(damaged))
                    .send("POST", replace, damaged)
                    .fails(422, "idempotency_key_reused");
            assertThat(checked.send("POST", replace, gzipped).version()).isEqualTo(version);
        }
    }

    @Test
    void damagedRetryOfAPlainFileLearnsTheVersionOfItsKey() {
        byte[] file = manyRows(30).getBytes(UTF_8);
        for (String verb : List.of("/replace", "/merge")) {
            Http keyed = http.with("Idempotency-Key", verb);
            long version = keyed.send("POST", table + verb, file).version();
            Http.Reply retry = keyed.send("POST", table + verb, flipped(file));
            assertHas(retry.json().path("error"), "{'committed_version':" + version + "}");
        }
    }

    @Test
    @KnownBug("damaged-retry-of-a-committed-file")
    void damagedRetryOfAPlainFileWithoutADigestIsNotCalledRefused() {
        byte[] file = manyRows(30).getBytes(UTF_8);
        Http keyed = http.with("Idempotency-Key", "plain");
        keyed.send("POST", table + "/replace", file).ok();
        assertThat(keyed.send("POST", table + "/replace", flipped(file)).status())
                .isNotEqualTo(422);
    }

    @Test
    void retryThatCannotBeUnzippedSaysThatItsBodyIsBroken() {
        String upload = table + "/uploads/"
                + http.post(table + "/uploads", "").ok().required("upload").asString();
        byte[] zipped = Zstd.compress(manyRows(6000).getBytes(UTF_8));
        for (String method : List.of("PUT", "POST")) {
            String path = method.equals("PUT") ? upload + "/parts/1" : table + "/replace";
            Http zstd = http.with("Idempotency-Key", method).with("Content-Encoding", "zstd");
            zstd.send(method, path, zipped).ok();

            Http.Reply reply = zstd.send(method, path, Arrays.copyOf(zipped, zipped.length - 1));

            reply.fails(400, "invalid_csv");
            assertHas(reply.json().path("error"), "{'broken_body':true}");
            zstd.send(method, path, zipped).ok();
        }
    }

    @Test
    void digestTellsZstdThatWasDamagedOnItsWayFromABrokenFile() {
        byte[] zipped = Zstd.compress(manyRows(200_000).getBytes(UTF_8));
        byte[] atStart = zipped.clone();
        atStart[0] ^= 1;
        for (byte[] damaged : List.of(atStart, Arrays.copyOf(zipped, zipped.length - 1))) {
            Http zstd = http.with("Idempotency-Key", "zstd" + damaged.length).with("Content-Encoding", "zstd");
            zstd.with("Content-Digest", crc32c(zipped))
                    .send("POST", table + "/replace", damaged)
                    .fails(400, "digest_mismatch");

            Http.Reply broken = zstd.with("Content-Digest", crc32c(damaged)).send("POST", table + "/replace", damaged);

            broken.fails(400, "invalid_csv");
            assertThat(broken.json().path("error").has("broken_body")).isFalse();
        }
    }

    @Test
    void noOtherFileTakesTheRefusalOfOneThatCannotBeUnzipped() throws IOException {
        byte[] whole = gzip(manyRows(6000).replaceFirst("price", "prize").getBytes(UTF_8), 1);
        byte[] cut = Arrays.copyOf(whole, whole.length - 9);
        Map.of("/replace", "schema_mismatch", "/replace?base=0", "conflict").forEach((path, code) -> {
            Http keyed = http.with("Idempotency-Key", code);
            Http gzip = keyed.with("Content-Encoding", "gzip").with("Content-Digest", crc32c(cut));
            gzip.send("POST", table + path, cut).fails(409, code);

            keyed.post(table + path, PRICES).fails(422, "idempotency_key_reused");
            gzip.send("POST", table + path, cut).fails(409, code);
        });
    }

    private static byte[] flipped(byte[] bytes) {
        byte[] damaged = bytes.clone();
        damaged[bytes.length / 4] ^= 1;
        return damaged;
    }

    @Test
    void digestOfAPartIsOfItsZippedBytes() throws IOException {
        String upload = table + "/uploads/"
                + http.post(table + "/uploads", "").ok().required("upload").asString();
        byte[] zipped = gzip(PRICES.getBytes(UTF_8), 1);
        Http gzipped = via("build-1").with("Content-Encoding", "gzip");
        gzipped.with("Content-Digest", crc32c(PRICES.getBytes(UTF_8)))
                .send("PUT", upload + "/parts/1", zipped)
                .fails(400, "digest_mismatch");
        assertHas(http.get(upload).ok(), "{'parts':[]}");
        gzipped.with("Content-Digest", crc32c(zipped))
                .send("PUT", upload + "/parts/1", zipped)
                .ok();
    }

    @Test
    void zstdIsCheckedAndRetriedByWhatItUnzipsTo() throws IOException {
        String part = table + "/uploads/"
                + http.post(table + "/uploads", "").ok().required("upload").asString() + "/parts/1";
        byte[] file = manyRows(200_000).getBytes(UTF_8);
        byte[] zipped = Zstd.compress(file);
        byte[] other = Zstd.compress(PRICES.getBytes(UTF_8));
        Http keyed = http.with("Idempotency-Key", "part");
        Http guarded = keyed.with("Unencoded-Digest", crc32c(file));
        Http zstd = guarded.with("Content-Encoding", "zstd");
        zstd.send("PUT", part, other).fails(400, "digest_mismatch");
        guarded.send("PUT", part, PRICES.getBytes(UTF_8)).fails(400, "digest_mismatch");
        zstd.send("PUT", part, Arrays.copyOf(zipped, zipped.length - 1)).fails(400, "invalid_csv");
        zstd.with("Content-Digest", crc32c(file)).send("PUT", part, zipped).fails(400, "digest_mismatch");
        guarded.with("Content-Encoding", "gzip")
                .send("PUT", part, gzip(file, 1))
                .fails(400, "unknown_option");

        assertHas(zstd.send("PUT", part, zipped).ok(), "{'rows':200000}");
        assertHas(zstd.send("PUT", part, Zstd.compress(file, -5)).ok(), "{'rows':200000}");
        assertHas(guarded.send("PUT", part, file).ok(), "{'rows':200000}");
        keyed.with("Content-Encoding", "zstd").send("PUT", part, other).fails(422, "idempotency_key_reused");
    }

    @Test
    void digestOfJsonIsCheckedAndOneThatCannotBeIsRefused() {
        Http guarded = http.with("Content-Digest", crc32c("{\"price\":\"10\"}".getBytes(UTF_8)));
        guarded.patch(table + "/rows/a", "{'price':'1'}").fails(400, "digest_mismatch");
        http.with("Content-Digest", "unixsum=:AAA=:").delete(table).fails(400, "unknown_option");
        http.with("Content-MD5", "not base64").post(table + "/replace", PRICES).fails(400, "invalid_request");
        http.with("Trailer", "Content-Digest").post(table + "/replace", PRICES).fails(400, "unknown_option");
        assertThat(guarded.patch(table + "/rows/a", "{'price':'10'}").version()).isEqualTo(2);
    }

    @Test
    void writeRefusesRangesAndConditionsThatItLacks() {
        String date = "Wed, 01 Jan 2020 00:00:00 GMT";
        Map.of(
                        "Content-Range",
                        "bytes 0-9/99",
                        "Range",
                        "bytes=0-9",
                        "If-Range",
                        date,
                        "If-Unmodified-Since",
                        date,
                        "If-Modified-Since",
                        date)
                .forEach((header, value) -> {
                    http.with(header, value).post(table + "/replace", PRICES).fails(400, "unknown_option");
                    http.with(header, value).delete(table + "/rows/a").fails(400, "unknown_option");
                    http.with(header, value).get(table + "/rows/a").ok();
                });
        admin.with("If-None-Match", "*").put(tenant, "").fails(400, "unknown_option");
        assertThat(http.get(table).version()).isEqualTo(1);
    }

    @Test
    void cursorServesOnlyItsOwnListing() {
        http.post(table + "2/replace", PRICES).ok();
        http.patch(table + "/rows/a", "{'price':'7'}").ok();
        http.patch(table + "/rows/b", "{'price':'7'}").ok();
        List<String> listings = List.of(
                table + "/rows?",
                table + "2/rows?",
                table + "/history?",
                table + "/changes?",
                table + "/edits?",
                tenant + "/tables?");
        for (String own : listings) {
            String cursor =
                    http.get(own + "limit=1").ok().required("next_cursor").asString();
            via("serve-2").get(own + "cursor=" + cursor).ok();
            http.get(own + "cursor=" + cursor.substring(1)).fails(400, "invalid_request");
            http.get(table + "/edits?clashes=true&cursor=" + cursor).fails(400, "invalid_request");
            http.get(tenant + "/tables?dropped=true&cursor=" + cursor).fails(400, "invalid_request");
            listings.stream()
                    .filter(other -> !other.equals(own))
                    .forEach(other -> http.get(other + "cursor=" + cursor).fails(400, "invalid_request"));
        }
    }

    private static String hash(String algorithm, byte[] bytes) throws NoSuchAlgorithmException {
        return Base64.getEncoder()
                .encodeToString(MessageDigest.getInstance(algorithm).digest(bytes));
    }

    private static String crc32c(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return "crc32c=:"
                + Base64.getEncoder()
                        .encodeToString(ByteBuffer.allocate(4)
                                .putInt((int) crc.getValue())
                                .array()) + ":";
    }
}
