package almanac.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gives local tables what a folder has for their token, also while another process uses it. What the system fails to read is left for the
 * next try. On the local tables' thread, or before that has started.
 */
final class FolderReader {
    /** A clock that was set back further than this can't tell how old the tables are. */
    private static final long CLOCK_SLACK_MILLIS = 60_000;

    /** Of the tables that it has given. */
    final Map<TableName, Long> versions = new HashMap<>();

    private final LocalTables owner;
    private final FolderFiles files;
    private String identity = "";

    /** Null until the index has been read. */
    private @Nullable List<FolderFiles.SavedTable> unread;

    FolderReader(LocalTables owner, FolderFiles files) {
        this.owner = owner;
        this.files = files;
    }

    /** Throws unless nothing is left. */
    void readRest() throws IOException {
        List<FolderFiles.SavedTable> tables = unread == null ? readIndex() : unread;
        List<FolderFiles.SavedTable> left = new ArrayList<>();
        IOException failure = null;
        for (FolderFiles.SavedTable table : tables) {
            try {
                read(table);
            } catch (IOException e) {
                left.add(table);
                failure = e;
            }
        }
        unread = left;
        if (failure != null) {
            throw failure;
        }
    }

    private List<FolderFiles.SavedTable> readIndex() throws IOException {
        FolderFiles.Index index = files.readIndex();
        FolderFiles.Names names = files.readNames();
        owner.folder.keepNames(names);
        long toWall = LocalClock.toWall();
        if (index == null || index.tokenExpiresAtMillis() - toWall <= LocalClock.now()) {
            owner.fetchAgain(names);
            return List.of();
        }
        identity = index.identity();
        owner.identity = identity;
        owner.tokenExpiresAtMillis = index.tokenExpiresAtMillis() - toWall;
        for (FolderFiles.SavedTenant listed : index.tenants()) {
            if (isWithinLease(listed.asOfMillis() - toWall)) {
                LocalTenant tenant = owner.tenantOf(listed.name());
                tenant.listing = listed.listing();
                tenant.currentAsOfMillis = Math.min(LocalClock.now(), listed.asOfMillis() - toWall);
            }
        }
        return index.tables();
    }

    private void read(FolderFiles.SavedTable table) throws IOException {
        long asOfMillis = table.asOfMillis() - LocalClock.toWall();
        LocalImage image = isWithinLease(asOfMillis) ? files.readTable(table, identity, owner.room.freeBytes()) : null;
        if (image != null) {
            LocalShape shape = owner.shared(image.shape);
            owner.tableOf(table.name())
                    .restore(
                            new LocalImage(image.version, shape, image.seed, image.segments, image.segmentBytes()),
                            Math.min(LocalClock.now(), asOfMillis));
            versions.put(table.name(), image.version);
        }
    }

    private boolean isWithinLease(long asOfMillis) {
        long ageMillis = LocalClock.now() - asOfMillis;
        return ageMillis >= -CLOCK_SLACK_MILLIS && ageMillis <= owner.leaseMillis;
    }
}
