package almanac.format.view;

import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Stands between a view and the data files of its upload, which never change, as a cache does. */
public interface BaseReads {
    /**
     * What those files have for stored keys. Null, as for more than {@code maxBytes}, makes the lookup's result null.
     *
     * @param files reads them, and returns null for too many bytes
     */
    @Nullable
    Rows find(Keys keys, int maxBytes, Function<Keys, @Nullable Rows> files);
}
