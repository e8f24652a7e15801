package almanac.engine.protocol;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Family;
import almanac.engine.catalog.Ids;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.Cbor;
import almanac.engine.core.TableName;
import almanac.format.keyed.FileRef;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An {@link Upload}'s record without its options, which take many times their bytes once decoded. Whatever goes through
 * all uploads reads these.
 *
 * @param baseFile see {@link Origin#base}
 * @param bytes of the whole record, as it is stored
 */
public record UploadHead(
        long id,
        TableName table,
        Upload.Kind kind,
        Upload.Progress progress,
        @Nullable FileRef baseFile,
        int bytes) {
    public static final Family<UploadHead> FAMILY =
            new Family<>(Upload.FAMILY.prefix(), UploadHead.class, Cbor::encode, UploadHead::decode);

    @JsonIgnoreProperties(ignoreUnknown = true)
    record Fields(
            long id,
            TableName table,
            Upload.Kind kind,
            Upload.Progress progress,
            @Nullable Origin origin) {}

    /** Of all uploads that haven't ended, as the mirror has them. */
    public static List<UploadHead> all(Catalog catalog) {
        return catalog.stream(FAMILY, "", "").map(Versioned::get).toList();
    }

    public static UploadHead of(Upload upload) {
        return decode(Upload.FAMILY.encoder().apply(upload));
    }

    public boolean resumable() {
        return kind == Upload.Kind.IN_PARTS || progress.review() != null;
    }

    public boolean isInReview() {
        return progress.state() == Upload.State.IN_REVIEW;
    }

    /** The whole record, which has no value if the upload has ended since. */
    public Versioned<Upload> record(Catalog catalog) {
        return catalog.read(Upload.FAMILY, Ids.text(id));
    }

    private static UploadHead decode(byte[] stored) {
        Fields fields = Cbor.decode(stored, 0, Fields.class);
        return new UploadHead(
                fields.id(),
                fields.table(),
                fields.kind(),
                fields.progress(),
                fields.origin() == null ? null : fields.origin().base(),
                stored.length);
    }
}
