package almanac.server.store;

import almanac.server.disk.Seal;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The objects that peers hold and this node should, but had no room to catch up on, or held only under a former list. It can't tell a refused put among them from
 * a saved one, so it calls none of them absent, and lists them all. Any thread.
 */
record Missed(Supplier<Stream<PeerFollower>> followers) {
    /** Ask before the catalog, or an object that is copied in between is in neither. */
    boolean has(String name) {
        return followers
                .get()
                .anyMatch(follower ->
                        follower.missed(name, name::equals, 1).findAny().isPresent());
    }

    /** What the catalog lists, and a {@link Seal#standIn} for each missed object that it has no copy of. */
    List<Seal> listWith(Catalog catalog, String prefix, String after, int limit) {
        // No name lies between one and the same with a zero after it.
        String from = after.compareTo(prefix) < 0 ? prefix : after + "\0";
        TreeMap<String, Seal> seals = new TreeMap<>();
        for (PeerFollower follower : followers.get().toList()) {
            follower.missed(from, name -> name.startsWith(prefix), limit)
                    .forEach(seal -> seals.put(seal.name(), seal.standIn()));
        }
        catalog.list(prefix, after, limit).forEach(seal -> seals.put(seal.name(), seal));
        return seals.values().stream().limit(limit).toList();
    }
}
