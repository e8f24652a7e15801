package almanac.engine.protocol;

import static java.util.Objects.requireNonNullElse;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Ids;
import almanac.engine.catalog.Placement;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Settings;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.rebase.Replacement;
import almanac.engine.tenant.Grant;
import almanac.engine.tenant.Token;
import almanac.format.snapshot.Table;

/**
 * What an upload may not do if a token with only edit access opens or commits it. The committer checks it at both steps, under
 * the table's settings of that moment, in a swap that requires the token's record. Nor may such a token take part in
 * an upload that it could not have opened.
 */
public final class EditRights {
    private EditRights() {}

    public static boolean bind(Catalog catalog, Upload upload) {
        return upload.tokens().stream().anyMatch(credential -> binds(catalog, credential));
    }

    public static boolean binds(Catalog catalog, String credential) {
        Token token = catalog.get(Token.FAMILY, credential);
        return token != null && token.grant().access() == Grant.Access.EDIT;
    }

    /** For any later request about an upload. Its refusal neither ends that nor binds a key. The mirror must have passed a barrier since the request came. */
    public static void admit(Node node, String credential, TableName table, long id) {
        if (binds(node.catalog(), credential)) {
            Upload upload = node.catalog().get(Upload.FAMILY, Ids.text(id));
            if (upload != null && upload.table().equals(table)) {
                checkTakingPart(node, upload);
            }
        }
    }

    private static void checkTakingPart(Node node, Upload upload) {
        if (upload.kind() == Upload.Kind.RESTORE || upload.kind() == Upload.Kind.COLUMNS) {
            throw lacking("take part in a restore or a change of columns");
        }
        Placement settings = node.catalog().get(Placement.FAMILY, upload.table().toString());
        checkOptions(
                upload.options(),
                upload.plan(),
                node.table(upload.table()),
                requireNonNullElse(settings, Placement.DEFAULT),
                node.settings());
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
        if (Boolean.TRUE.equals(options.ruleOptions().allowLargeChange())
                && settings.policy().changeLimit() != null) {
            throw lacking("pass allow_large_change beyond the table's settings");
        }
    }

    /** An approval passes {@code max_changed_percent}. */
    public static void checkApproval(Placement settings) {
        if (settings.policy().changeLimit() != null) {
            throw lacking("approve an upload to a table that has max_changed_percent");
        }
    }

    /** An undo brings its own columns. */
    public static void checkColumns(Table current, Replacement replacement) {
        if (!current.columns().hasKeyOf(replacement.columns())
                || !current.columns().names().equals(replacement.columns().names())) {
            throw lacking("change a table's columns");
        }
    }

    /** A merge and an undo need no allow_empty to leave a file without rows. The replacement is up to date with the table. */
    public static void checkRows(Table current, Replacement replacement) {
        if (replacement.file().rows() == 0 && current.base().file().rows() > 0) {
            throw lacking("take all rows out of a table's file");
        }
    }

    public static AlmanacException lacking(String deed) {
        return ErrorCode.FORBIDDEN.because("A token with edit access can't " + deed + ". Use one with write access.");
    }
}
