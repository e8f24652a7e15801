package almanac.client;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a folder held when a running client took it over. Its last user may have erased rows, or saved newer ones, which this client hasn't
 * heard of. So what the client has is saved only if it has been current since, or is no older than what is there. On the folder's thread.
 */
final class FolderTakeover {
    private final long atMillis = LocalClock.now();
    private final Map<TableName, FolderFiles.SavedTable> tables = new HashMap<>();
    private final Map<String, FolderFiles.SavedTenant> tenants = new HashMap<>();
    private @Nullable String identity;

    /** What it fails to read counts as erased. */
    void read(FolderFiles files) throws IOException {
        FolderFiles.Index index = files.readIndex();
        if (index == null) {
            return;
        }
        identity = index.identity();
        index.tenants().forEach(tenant -> tenants.put(tenant.name(), tenant));
        for (FolderFiles.SavedTable table : index.tables()) {
            // A crash may have come between the index and the deletion of a file, or its replacement.
            Long first = files.readFirstVersion(table.name(), index.identity());
            if (first != null) {
                long version = Math.max(first, table.version());
                tables.put(table.name(), new FolderFiles.SavedTable(table.name(), version, table.asOfMillis()));
            }
        }
    }

    /** What the index is to say of a table: null if nothing, and a later version than the client's if its file is to stay as it is. */
    FolderFiles.@Nullable SavedTable choose(FolderFiles.SavedTable own, String ownIdentity) {
        if (isSince(own.asOfMillis())) {
            return own;
        }
        FolderFiles.SavedTable found = ownIdentity.equals(identity) ? tables.get(own.name()) : null;
        return found == null
                ? null
                : new FolderFiles.SavedTable(
                        own.name(),
                        Math.max(own.version(), found.version()),
                        Math.max(own.asOfMillis(), found.asOfMillis()));
    }

    /** What the index is to say of a tenant, if anything. */
    FolderFiles.@Nullable SavedTenant choose(FolderFiles.SavedTenant own, String ownIdentity) {
        if (isSince(own.asOfMillis())) {
            return own;
        }
        FolderFiles.SavedTenant found = ownIdentity.equals(identity) ? tenants.get(own.name()) : null;
        return found == null || found.asOfMillis() >= own.asOfMillis() ? found : own;
    }

    private boolean isSince(long wallMillis) {
        return wallMillis - LocalClock.toWall() > atMillis;
    }
}
