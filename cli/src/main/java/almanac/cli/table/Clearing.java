package almanac.cli.table;

import almanac.client.Edit;
import almanac.client.HeldEdit;
import almanac.client.JsonTree;
import almanac.client.Page;
import almanac.client.Paging;
import almanac.client.RefusedException;
import almanac.client.Table;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Ends the edits of a listing, a page a commit. A row that is edited after it began is left alone. */
final class Clearing {
    private static final int KEYS_PER_COMMIT = 1000;
    private static final int LISTINGS_IN_VAIN = 10;

    private final Table table;
    private final Function<Paging, Page<HeldEdit>> listing;
    private final long beganAt;

    /** How many rows it has cleared so far, and in which version last. */
    long cleared;

    long version;
    /** The rows of the last listing that had been edited meanwhile. */
    long left;

    Clearing(Table table, Function<Paging, Page<HeldEdit>> listing) {
        this.table = table;
        this.listing = listing;
        this.beganAt = table.info().version();
    }

    /** Stops with {@code conflict} at an upload, which may make clashes that the user has never seen. */
    void runUntilAnUpload() {
        clearListing(beganAt);
    }

    /** After an upload, the rows are listed again. */
    void runAcrossUploads() {
        int inVain = 0;
        for (long listedAt = beganAt; ; listedAt = table.info().version()) {
            long before = cleared;
            try {
                clearListing(listedAt);
                return;
            } catch (RefusedException refused) {
                inVain = cleared > before ? 0 : inVain + 1;
                if (!refused.code().equals("conflict") || inVain == LISTINGS_IN_VAIN) {
                    throw refused;
                }
            }
        }
    }

    private void clearListing(long listedAt) {
        left = 0;
        for (Page<HeldEdit> page = listing.apply(Paging.first(KEYS_PER_COMMIT));
                page != null;
                page = page.next().orElse(null)) {
            int count = clearUnchanged(page.items().stream()
                    .filter(held -> held.version() <= beganAt)
                    .map(held -> Edit.clear(held.key()).ifUnchangedSince(listedAt))
                    .toList());
            cleared += count;
            left += page.items().size() - count;
        }
    }

    /** Returns how many it committed. */
    private int clearUnchanged(List<Edit> listed) {
        for (List<Edit> edits = listed; !edits.isEmpty(); ) {
            try {
                version = table.edit(edits).version();
                return edits.size();
            } catch (RefusedException refused) {
                Set<Integer> outdated = refused.problem()
                        .detail("outdated")
                        .valueStream()
                        .map(JsonTree::asInt)
                        .collect(Collectors.toSet());
                if (outdated.isEmpty()) {
                    throw refused;
                }
                edits = IntStream.range(0, edits.size())
                        .filter(position -> !outdated.contains(position))
                        .mapToObj(edits::get)
                        .toList();
            }
        }
        return 0;
    }
}
