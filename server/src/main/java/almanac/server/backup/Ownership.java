package almanac.server.backup;

import almanac.engine.catalog.Identity;
import almanac.engine.tenant.Tenant;
import almanac.server.node.OperatorMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;

/**
 * Tells a cluster's own backups from others'. Not even the cluster that this one was recovered from counts, since it may be alive.
 *
 * @param records the cluster's map
 */
record Ownership(Lineage lineage, OperatorMap.Records records, BackupFolder folder) {
    boolean covers(Shelf.Entry entry) {
        return entry.lineage().cluster() == null
                ? !entry.lineage().hasOwnerInDoubt() && coversWithoutIdentity(entry)
                : entry.lineage().line().equals(lineage.line());
    }

    /**
     * In release 0.1.0 an admin token outlived a recovery or a new format, and it may have been rotated since. So the backup
     * must lie before this cluster's upgrade, with no recovery since, and have the tenants that this cluster had at its time.
     */
    private boolean coversWithoutIdentity(Shelf.Entry entry) {
        Identity identity = records.of(Identity.FAMILY).get("");
        long upgrade = identity == null || identity.eras().isEmpty()
                ? records.revision()
                : identity.eras().getFirst().after();
        if (entry.revision() > upgrade || VersionJump.liesBetween(entry.revision(), upgrade)) {
            return false;
        }
        Map<String, Tenant> present = records.of(Tenant.FAMILY);
        boolean hasEvidence = lineage.includes(entry.lineage());
        for (Map.Entry<String, Tenant> saved : tenantsOf(entry).entrySet()) {
            Tenant tenant = present.get(saved.getKey());
            if (tenant != null && tenant.createdMillis() == saved.getValue().createdMillis()) {
                hasEvidence = true;
            } else if (tenant == null || tenant.deletions().isEmpty() || tenant.createdMillis() < entry.wallMillis()) {
                return false;
            }
        }
        return hasEvidence;
    }

    private Map<String, Tenant> tenantsOf(Shelf.Entry entry) {
        try {
            return folder.headerOf(entry.file()).tenants();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
