package almanac.engine.build;

import almanac.engine.build.ComparingHost.Compare;
import almanac.engine.build.ComparingHost.Compared;
import almanac.engine.catalog.Sharding;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.task.Hedged;
import almanac.format.cells.KeyHash;
import almanac.format.codec.Codec;
import almanac.format.codec.Codecs;
import almanac.format.codec.Learner;
import almanac.format.codec.Stripes;
import almanac.format.rows.FramePart;
import almanac.format.rows.PackedFrame;
import almanac.format.rows.Packing;
import almanac.format.rows.RowFile;
import almanac.format.rows.RowPacker;
import almanac.format.rows.RowSet;
import almanac.format.rows.StripeSet;
import almanac.format.snapshot.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Compares an arriving file with the previous one where that is: at its holders, which have its rows and their index. Each stripe of a
 * packed frame goes to one {@link ComparingHost}, which tells the rows that differ and the numbers of the others. Tasks only.
 */
final class FrameComparison {
    /** A frame is cut into about so many parts, if there are as many holders. */
    private static final int PARTS = 6;

    private static final long REPLY_MILLIS = 30_000;
    private static final long HEDGE_MILLIS = 1000;

    /** A stripe always goes to the same holder first, since that has its {@link HiddenRows}. */
    private record Share(StripeSet stripes, List<String> holders) {}

    private final Node node;
    private final TableName name;
    private final long baseVersion;
    private final RowSet previous;
    private final long previousRows;
    private final KeyHash hash;

    /** The previous file's codecs that holders have told of, by their bytes. */
    private final Map<ByteBuffer, Codec> borrowed = new HashMap<>();

    private volatile @Nullable Packing likePrevious;

    FrameComparison(Node node, TableName name, Table table) {
        this.node = node;
        this.name = name;
        this.baseVersion = table.base().version();
        this.previous = table.base().file().rowSet();
        this.previousRows = previous.rows();
        this.hash = table.hash();
    }

    /** Packs rows as the previous file has the latest that were compared. Null until that is known to differ. Any thread. */
    @Nullable
    Packing likePrevious() {
        return likePrevious;
    }

    /** Null if no holder of some stripe answers. The rows that differ are packed anew. */
    @Nullable
    Matched compare(PackedFrame frame, Packing packing) {
        List<Share> shares = shares();
        List<FramePart> all = node.compute(() -> shares.stream()
                .map(share -> FramePart.of(frame, share.stripes()))
                .toList());
        List<FramePart> parts = new ArrayList<>();
        List<CompletableFuture<@Nullable Compared>> asked = new ArrayList<>();
        for (int index = 0; index < all.size(); index++) {
            if (!all.get(index).filled().isEmpty()) {
                parts.add(all.get(index));
                asked.add(ask(shares.get(index).holders(), all.get(index)));
            }
        }
        List<Compared> replies =
                asked.stream().map(node::await).filter(Objects::nonNull).toList();
        if (replies.size() < parts.size()) {
            return null;
        }
        // The difference is built on this node's table, which must have every merge that a holder had.
        if (replies.stream()
                .anyMatch(reply -> reply.baseVersion() > node.table(name).base().version())) {
            node.catalog().sync();
        }
        byte[] better = replies.getFirst().codec();
        if (better.length > 0) {
            Codec codec = borrowed.computeIfAbsent(ByteBuffer.wrap(better), _ -> Codecs.fromBytes(better));
            likePrevious = new Packing(hash, Learner.fixedOn(codec));
        }
        return node.compute(() -> joined(frame, parts, replies, packing));
    }

    /** A codec holds common values of its file. So such a frame must not be stored, or they would outlast a purge. */
    boolean hasBorrowedCodec(PackedFrame frame) {
        return borrowed.containsValue(frame.frame().codec());
    }

    private List<Share> shares() {
        List<Sharding.Team> teams =
                node.holders().sharding(name, previous.shards()).teams();
        List<Share> shares = new ArrayList<>();
        for (Sharding.Team team : teams) {
            List<String> live = team.holders().stream()
                    .filter(node.members()::isLive)
                    .sorted(Comparator.comparing(node.members()::isSlow))
                    .toList();
            long prompt = live.stream()
                    .filter(holder -> !node.members().isSlow(holder))
                    .count();
            List<Integer> stripes =
                    StripeSet.ofShards(team.shards(), previous.shards()).shards(Stripes.COUNT);
            int count = Math.clamp(prompt, 1, Math.ceilDiv(PARTS, teams.size()));
            for (int part = 0; part < count; part++) {
                List<String> holders = new ArrayList<>(live);
                Collections.rotate(holders, -part);
                shares.add(new Share(
                        StripeSet.ofShards(
                                stripes.subList(stripes.size() * part / count, stripes.size() * (part + 1) / count),
                                Stripes.COUNT),
                        holders));
            }
        }
        return shares;
    }

    private CompletableFuture<@Nullable Compared> ask(List<String> holders, FramePart rows) {
        Compare compare = new Compare(name, baseVersion, previous.id(), previousRows, rows);
        return Hedged.first(
                        node.scheduler(),
                        holders,
                        HEDGE_MILLIS,
                        holder -> node.calls().send(holder, compare, REPLY_MILLIS))
                .exceptionally(_ -> null);
    }

    /** A frame that repeats nothing stays as it is, since only that has its rows' lines. */
    private static Matched joined(PackedFrame frame, List<FramePart> parts, List<Compared> replies, Packing packing) {
        RoaringBitmap repeated = RoaringBitmap.or(
                replies.stream().map(reply -> Repeats.decode(reply.repeated())).iterator());
        List<int[]> strays = replies.stream()
                .map(Compared::strays)
                .filter(rows -> rows.length > 0)
                .toList();
        List<int[]> replaced = replies.stream().map(Compared::replaced).toList();
        if (repeated.isEmpty() && strays.isEmpty()) {
            return new Matched(new RowFile.Frames(List.of(frame)), repeated, strays, replaced);
        }
        RowPacker fresh = packing.packer();
        for (int part = 0; part < parts.size(); part++) {
            parts.get(part)
                    .addTo(fresh, frame.frame().codec(), replies.get(part).fresh());
        }
        return new Matched(fresh.take(), repeated, strays, replaced);
    }
}
