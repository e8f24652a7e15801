package almanac.client;

import org.jspecify.annotations.Nullable;

/**
 * Which page to read.
 *
 * @param limit the most items on a page, or 0 for the cluster's default
 * @param cursor an earlier page's {@link Page#nextCursor()}, or null for the first page
 */
public record Paging(int limit, @Nullable String cursor) {
    public static final Paging FIRST = new Paging(0, null);

    public static Paging first(int limit) {
        return new Paging(limit, null);
    }
}
