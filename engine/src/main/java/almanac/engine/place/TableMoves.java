package almanac.engine.place;

import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Sharding;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Turns a table into the pieces that {@link Moves} places, which are its shards, and their new holders back into its placement. */
record TableMoves(String table, Placement placement) {
    /**
     * The present file's shards. Another file's are placed anew only if they must leave a node: they are not yet loaded, or no longer.
     *
     * @param leastCopies of each shard, whatever the table's setting
     */
    List<Moves.Held> pieces(
            long bytes, long keysPerSecond, boolean hasUpload, List<String> usable, LeastCopies leastCopies) {
        List<Moves.Held> pieces = new ArrayList<>();
        for (Sharding sharding : placement.allShardings()) {
            boolean isPresent = sharding.count() == placement.present().count();
            for (int shard = 0; shard < sharding.count(); shard++) {
                List<String> holders = sharding.holdersOf(shard);
                if (isPresent || !usable.containsAll(holders)) {
                    pieces.add(new Moves.Held(
                            nameOf(sharding, shard),
                            placement.heldBy(holders).withAtLeast(leastCopies.of(holders)),
                            bytes / sharding.count(),
                            keysPerSecond / sharding.count(),
                            sharding,
                            hasUpload));
                }
            }
        }
        return pieces;
    }

    interface LeastCopies {
        int of(List<String> holders);
    }

    /** With the holders that a plan has for its pieces. */
    Placement after(Map<String, List<String>> plan) {
        List<Sharding> all = new ArrayList<>();
        for (Sharding sharding : placement.allShardings()) {
            List<List<String>> shards = new ArrayList<>();
            for (int shard = 0; shard < sharding.count(); shard++) {
                shards.add(plan.getOrDefault(nameOf(sharding, shard), sharding.holdersOf(shard)));
            }
            all.add(new Sharding(shards));
        }
        return placement.heldAs(all);
    }

    static String tableOf(String piece) {
        int end = piece.indexOf('#');
        return end < 0 ? piece : piece.substring(0, end);
    }

    private String nameOf(Sharding sharding, int shard) {
        return sharding.count() == 1 ? table : table + "#" + shard + "/" + sharding.count();
    }
}
