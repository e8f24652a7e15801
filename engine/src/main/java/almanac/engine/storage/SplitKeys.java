package almanac.engine.storage;

import almanac.engine.catalog.Sharding;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Span;
import almanac.format.cells.KeyHash;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import almanac.format.rows.StripeSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Some stored keys, sorted out by the holders that have them, and put together again as rows. Immutable. */
final class SplitKeys {
    /**
     * The keys that one holder can answer for.
     *
     * @param shard one of those that they are in
     * @param places of the keys among all, in order
     */
    record Piece(int shard, StripeSet stripes, Keys keys, int[] places) {}

    private final int count;
    private final List<Piece> pieces = new ArrayList<>();

    SplitKeys(Keys keys, KeyHash hash, List<Sharding.Team> all) {
        count = keys.count();
        int[] teams =
                new int[all.stream().mapToInt(team -> team.shards().size()).sum()];
        all.forEach(team ->
                team.shards().forEach(shard -> teams[shard] = team.shards().getFirst()));
        Map<Integer, IntStream.Builder> byTeam = new TreeMap<>();
        for (int index = 0; index < count; index++) {
            long keyHash = hash.of(keys.bytes(), keys.start(index), keys.length(index));
            byTeam.computeIfAbsent(teams[StripeSet.shardOf(keyHash, teams.length)], _ -> IntStream.builder())
                    .add(index);
        }
        byTeam.forEach((team, listed) -> {
            int[] places = listed.build().toArray();
            Keys some = keys.at(places);
            pieces.add(new Piece(team, StripeSet.of(some, hash), some, places));
        });
    }

    List<Piece> pieces() {
        return pieces;
    }

    /** Each reply has the rows of the first of its piece's keys. The result has those of the first of all. */
    Rows joined(List<Rows> replies) {
        if (pieces.size() == 1) {
            return replies.getFirst();
        }
        int known = count;
        for (int piece = 0; piece < pieces.size(); piece++) {
            int[] places = pieces.get(piece).places();
            int answered = replies.get(piece).count();
            known = answered < places.length ? Math.min(known, places[answered]) : known;
        }
        long[] spans = new long[known];
        Encoder bytes = new Encoder(
                replies.stream().mapToInt(reply -> reply.bytes().length).sum());
        for (int piece = 0; piece < pieces.size(); piece++) {
            int[] places = pieces.get(piece).places();
            Rows reply = replies.get(piece);
            for (int index = 0; index < places.length && places[index] < known; index++) {
                spans[places[index]] = reply.found(index)
                        ? Span.of(bytes.size() + reply.start(index), Span.length(reply.spans()[index]))
                        : Span.ABSENT;
            }
            bytes.raw(reply.bytes(), 0, reply.bytes().length);
        }
        return new Rows(bytes.toBytes(), spans);
    }
}
