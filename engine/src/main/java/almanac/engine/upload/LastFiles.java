package almanac.engine.upload;

import almanac.engine.build.NextShards;
import almanac.engine.catalog.Family;
import almanac.engine.catalog.Transaction;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Cbor;
import almanac.engine.core.ColumnRules;
import almanac.engine.core.Encoding;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Sha256;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.port.DigestKind;
import almanac.engine.port.RowParser;
import almanac.engine.port.SkippedLines;
import almanac.engine.protocol.Builders;
import almanac.engine.protocol.Duplicates;
import almanac.engine.protocol.Received;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadPlan;
import almanac.engine.protocol.UploadResult;
import almanac.engine.storage.Damage;
import almanac.engine.task.Tasks;
import almanac.format.snapshot.Table;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Remembers by their digests the large files that are tables' last ones, so that a client need not send one again. A record
 * only saves work: it counts while the table still has the file that it was written for. Tasks only.
 */
public final class LastFiles {
    /** A file under this share of a small table's limit is sent faster than it is asked about. */
    private static final int LEAST_SHARE = 8;

    /** Rises whenever a file may leave other rows than it did in an earlier build, so that each is sent once more. */
    private static final int READING_REVISION = 5;

    /**
     * @param head the digest of the file's start, by which a client tells most other files without reading them through
     * @param reading the fingerprint of the options that decide which rows its bytes are, and of the rules that those passed
     * @param rows as many as it had. A purge takes some out under the same version
     * @param skipped the lines that were left out of it, for the reply to a client that doesn't send it again
     * @param bytes of all its parts, unzipped. Null if an earlier release took it
     */
    public record Known(
            String head,
            String digest,
            long reading,
            long baseVersion,
            long rows,
            @Nullable SkippedLines skipped,
            @Nullable Long bytes) {
        static final Family<Known> FAMILY = Family.of("last-file/", Known.class);

        boolean isOf(Table table) {
            return table.exists()
                    && DigestKind.of(digest) != DigestKind.XXH3
                    && table.base().version() == baseVersion
                    && table.base().file().rows() == rows;
        }
    }

    private record Reading(
            int revision,
            long dialect,
            Duplicates duplicates,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            ColumnRules rules) {}

    private final Node node;

    public LastFiles(Node node) {
        this.node = node;
    }

    void start() {
        Tasks.repeat(node.scheduler(), "forget last files", 10 * node.settings().cleaningMillis(), () -> {
            for (Versioned<Known> record : node.catalog().list(Known.FAMILY, "")) {
                TableName name = TableName.parse(record.name());
                boolean isOwn = new Builders(node.members(), node.catalog())
                        .ranked(name)
                        .getFirst()
                        .equals(node.id());
                if (isOwn) {
                    Tasks.attempt("forget a last file", () -> {
                        if (!record.get().isOf(node.table(name))) {
                            node.catalog().swap(new Transaction().delete(record.unchanged()));
                        }
                    });
                }
            }
        });
    }

    /** Of all in a dialect that decides which rows some bytes are, once they are unzipped. */
    static long fingerprint(RowParser.Dialect dialect) {
        Encoding plain = new Encoding(
                Encoding.Compression.NONE,
                dialect.encoding().charset(),
                dialect.encoding().format());
        return Cbor.fingerprint(new RowParser.Dialect(plain, dialect.delimiter(), dialect.layout(), false));
    }

    /** As of a barrier. */
    public @Nullable Known of(TableName name) {
        node.catalog().sync();
        Known known = node.catalog().get(Known.FAMILY, name.toString());
        return known != null && known.isOf(node.table(name)) ? known : null;
    }

    /** What to remember of a file, if it is committed. Its parts are in order. */
    @Nullable
    Known describe(Upload upload, List<Received> parts) {
        Received first = parts.getFirst();
        String head = first.totals().head();
        long bytes = parts.stream().mapToLong(part -> part.totals().bytes()).sum();
        if (head == null
                || !(upload.plan() instanceof UploadPlan.Replace)
                || bytes < node.sizes().keyedBytes() / LEAST_SHARE
                || parts.stream()
                        .anyMatch(part -> part.dialect() != first.dialect()
                                || DigestKind.of(part.totals().digest()) == DigestKind.XXH3)) {
            return null;
        }
        String digests = parts.stream().map(part -> part.totals().digest()).collect(Collectors.joining());
        String digest = parts.size() == 1 ? digests : HexFormat.of().formatHex(Sha256.of(digests));
        return new Known(head, digest, readingOf(first.dialect(), upload), 0, 0, null, bytes);
    }

    /** After the file's commit. */
    void remember(TableName name, Known file, UploadResult result) {
        Known known = new Known(
                file.head(),
                file.digest(),
                file.reading(),
                result.version(),
                result.rows(),
                result.skipped(),
                file.bytes());
        Tasks.attempt("remember a last file", () -> {
            Versioned<Known> record = node.catalog().read(Known.FAMILY, name.toString());
            if (record.value() == null || record.get().baseVersion() < known.baseVersion()) {
                node.catalog().swap(new Transaction().replace(record, known));
            }
        });
    }

    /** Throws unless an upload of the file with that digest would give the table the very file that it has. */
    Contents.Digest prove(Upload upload, Table table, String digest, Encoding encoding) {
        Known known = node.catalog().get(Known.FAMILY, upload.table().toString());
        if (known == null
                || !known.isOf(table)
                || !known.digest().equals(digest)
                || known.reading() != readingOf(fingerprint(upload.dialect(encoding)), upload)
                || !(upload.plan() instanceof UploadPlan.Replace)
                // A review is rebuilt from its parts.
                || upload.options().reviews()
                || upload.columns().renamesAny(table)
                || new NextShards(node, upload).areAskedToChange()
                || !upload.columns()
                        .areLikeTables(
                                table,
                                upload.columns().schemaFor(table, table.schema().columns()))
                || (known.rows() == 0 && !upload.options().allowEmpty())
                || node.damage().survey(upload.table(), Damage.Check.WHOLE) != null) {
            throw unknown();
        }
        return new Contents.Digest(known, table);
    }

    static AlmanacException unknown() {
        return ErrorCode.FILE_UNKNOWN.because(
                "The table's last file is not known to be the one with that digest, read with these options. Send the file.");
    }

    private static long readingOf(long dialect, Upload upload) {
        ColumnRules rules = upload.policy().effectiveRules();
        // With renames, the same rules held other columns.
        boolean isRenamed = !rules.isEmpty() && upload.options().ruleOptions().renames() != null;
        return Cbor.fingerprint(new Reading(
                isRenamed ? 0 : READING_REVISION,
                dialect,
                upload.options().duplicates(),
                rules.isEmpty() ? null : rules));
    }
}
