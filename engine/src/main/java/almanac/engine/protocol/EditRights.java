package almanac.engine.protocol;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Placement;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Settings;
import almanac.engine.rebase.Replacement;
import almanac.engine.tenant.Grant;
import almanac.engine.tenant.Token;
import almanac.format.snapshot.Table;

/**
 * What an upload may not do if a token with only edit access opens or commits it. The committer checks it at both steps, under
 * the table's settings of that moment, in a swap that requires the token's record.
 */
public final class EditRights {
    private EditRights() {}

    public static boolean bind(Catalog catalog, Upload upload) {
        return upload.tokens().stream()
                .map(id -> catalog.get(Token.FAMILY, id))
                .anyMatch(token -> token != null && token.grant().access() == Grant.Access.EDIT);
    }

    public static void checkOptions(
            UploadOptions options, UploadPlan plan, Table current, Placement settings, Settings cluster) {
        if (!current.exists() && options.create()) {
            throw lacking("make a table");
        }
        if (plan instanceof UploadPlan.Restore) {
            return;
        }
        if (options.allowSchemaChange() || options.ruleOptions().renames() != null) {
            throw lacking("change a table's columns");
        }
        if (options.allowEmpty()) {
            throw lacking("pass allow_empty");
        }
        if (Boolean.TRUE.equals(options.overwriteEdits()) && !settings.overwriteEdits()) {
            throw lacking("pass overwrite_edits beyond the table's settings");
        }
        if (Boolean.TRUE.equals(options.ruleOptions().allowShrink())
                && (!settings.policy().or(cluster.policy()).allowsShrink()
                        || settings.policy().effectiveMaxRemovedPercent() < EditPolicy.ANY_PERCENT)) {
            throw lacking("pass allow_shrink beyond the table's settings");
        }
    }

    /** An undo brings its own columns. */
    public static void checkColumns(Table current, Replacement replacement) {
        if (!replacement.renames().isEmpty() || !current.schema().hasShapeOf(replacement.schema())) {
            throw lacking("change a table's columns");
        }
    }

    public static AlmanacException lacking(String deed) {
        return ErrorCode.FORBIDDEN.because("A token with edit access can't " + deed + ". Use one with write access.");
    }
}
