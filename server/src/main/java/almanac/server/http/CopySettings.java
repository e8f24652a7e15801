package almanac.server.http;

import almanac.engine.Tables;
import almanac.engine.catalog.Placement;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import almanac.engine.protocol.Operation;
import almanac.engine.tenant.Grant;
import almanac.readers.options.Fields;
import almanac.server.config.KnownSettings;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a table that spend the serving nodes' memory, as a request asks for them. A null leaves one as it is.
 *
 * @param shards a number, or {@link Operation.Configure#AUTO_SHARDS}
 */
record CopySettings(@Nullable Integer copies, @Nullable Integer shards) {
    private static final String AUTO = "auto";

    /** With fewer, a restart of one node would leave the table without a copy. */
    private static final int TENANTS_LEAST_COPIES = 2;

    /** Throws if they are malformed, or more than the token may ask for. */
    static CopySettings of(Fields body, Grant grant, long tenantMaxCopies) {
        Long copies = body.number("copies");
        if (copies != null && (copies < 1 || copies > Tables.MAX_COPIES)) {
            throw ErrorCode.INVALID_REQUEST.because("A table has 1 to " + Tables.MAX_COPIES + " copies.");
        }
        Integer shards = shardsOf(body.text("shards"));
        if (grant.tenant() != null && shards != null) {
            throw ErrorCode.FORBIDDEN.because("A tenant's token can't set shards. Ask the cluster's operator.");
        }
        if (grant.tenant() != null && copies != null && (copies < TENANTS_LEAST_COPIES || copies > tenantMaxCopies)) {
            throw ErrorCode.FORBIDDEN.because("A tenant's token may set from " + TENANTS_LEAST_COPIES + " to "
                    + tenantMaxCopies + " copies. For another number, ask the cluster's operator.");
        }
        return new CopySettings(copies == null ? null : copies.intValue(), shards);
    }

    /** As a reply has it. */
    static Object shardsOf(Placement placement) {
        Integer count = placement.shards();
        return count == null ? AUTO : count;
    }

    private static @Nullable Integer shardsOf(@Nullable String text) {
        if (text == null) {
            return null;
        }
        if (!KnownSettings.SHARD_COUNTS.contains(text)) {
            throw ErrorCode.INVALID_REQUEST.because(
                    "shards must be auto, or a power of two from 1 to 256, not " + Problem.quote(text) + ".");
        }
        return text.equals(AUTO) ? Operation.Configure.AUTO_SHARDS : Integer.parseInt(text);
    }
}
