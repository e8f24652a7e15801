package almanac.server.http;

import almanac.engine.core.Page;
import almanac.engine.core.Sha256;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Ties cursors to one listing, so that one from another listing or table, or one that was cut, is refused. A cursor is
 * the engine's own, then a checksum of that and the listing. It guards against mistakes, and is no secret.
 *
 * @param listing the path, and the options that choose the items
 */
record Cursors(String listing) {
    private static final int CHECKSUM_BYTES = 6;

    @Nullable
    String seal(@Nullable String place) {
        return place == null
                ? null
                : place + "." + HexFormat.of().formatHex(Sha256.of(listing + "\n" + place), 0, CHECKSUM_BYTES);
    }

    /** Null for the first page. */
    @Nullable
    String open(@Nullable String cursor) {
        if (cursor == null || cursor.isEmpty()) {
            return null;
        }
        String place = cursor.substring(0, Math.max(0, cursor.lastIndexOf('.')));
        if (!cursor.equals(seal(place))) {
            throw Page.badCursor();
        }
        return place;
    }
}
