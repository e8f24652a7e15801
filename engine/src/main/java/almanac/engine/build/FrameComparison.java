package almanac.engine.build;

import almanac.engine.catalog.Sharding;
import almanac.engine.cluster.BulkMessage;
import almanac.engine.cluster.Sides;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.protocol.Upload;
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

    private record Part(List<String> holders, BulkMessage message) {}

    private record Joined(Matched rows, long baseVersion, byte[] betterCodec) {}

    private final Node node;
    private final TableName name;
    private final CompareCall call;
    private final RowSet previous;

    private final KeyHash hash;

    /** The previous file's codecs that holders have told of, by their bytes. */
    private final Map<ByteBuffer, Codec> borrowed = new HashMap<>();

    private volatile @Nullable Packing likePrevious;

    FrameComparison(Node node, Upload upload, Table table) {
        this.node = node;
        this.name = upload.table();

        this.previous = table.base().file().rowSet();
        this.call = new CompareCall(name, upload.base(), table.base().version(), previous.id(), previous.rows());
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
        List<Part> parts = node.compute(() -> shares.stream()
                .filter(share -> FramePart.hasRows(frame, share.stripes()))
                .map(share -> new Part(
                        share.holders(), new BulkMessage(FramePart.encode(call.encode(), frame, share.stripes()))))
                .toList());
        List<CompletableFuture<byte @Nullable []>> asked = new ArrayList<>();
        parts.forEach(part -> asked.add(ask(part)));
        List<byte[]> replies =
                asked.stream().map(node::await).filter(Objects::nonNull).toList();
        if (replies.size() < parts.size()) {
            return null;
        }
        Joined joined = node.compute(() -> joined(frame, parts, replies, packing));
        parts.forEach(part -> part.message().release());
        // The difference is built on this node's table, which must have every merge that a holder had.
        if (joined.baseVersion() > call.baseVersion()
                && joined.baseVersion() > node.table(name).base().version()) {
            node.catalog().sync();
        }
        byte[] better = joined.betterCodec();
        if (better.length > 0) {
            Codec codec = borrowed.computeIfAbsent(ByteBuffer.wrap(better), _ -> Codecs.fromBytes(better));
            likePrevious = new Packing(hash, Learner.fixedOn(codec));
        }
        return joined.rows();
    }

    /** A codec holds common values of its file. So such a frame must not be stored, or they would outlast a purge. */
    boolean hasBorrowedCodec(PackedFrame frame) {
        return borrowed.containsValue(frame.frame().codec());
    }

    private List<Share> shares() {
        List<Sharding.Team> teams =
                node.holders().sharding(name, previous.shards()).teams();
        List<Share> shares = new ArrayList<>();
        Sides sides = node.members().sides();
        for (Sharding.Team team : teams) {
            List<String> live = team.holders().stream()
                    .filter(node.members()::isLive)
                    .sorted(Comparator.comparing(node.members()::isSlow).thenComparing(sides.nearFirst()))
                    .toList();
            // The frames cross to another zone only if this one has no holder that is prompt.
            int prompt = (int) live.stream()
                    .filter(holder -> !node.members().isSlow(holder)
                            && sides.distanceTo(holder) == sides.distanceTo(live.getFirst()))
                    .count();
            List<Integer> stripes =
                    StripeSet.ofShards(team.shards(), previous.shards()).shards(Stripes.COUNT);
            int count = Math.clamp(prompt, 1, Math.ceilDiv(PARTS, teams.size()));
            for (int part = 0; part < count; part++) {
                List<String> holders = new ArrayList<>(live);
                Collections.rotate(holders.subList(0, prompt), -part);
                shares.add(new Share(
                        StripeSet.ofShards(
                                stripes.subList(stripes.size() * part / count, stripes.size() * (part + 1) / count),
                                Stripes.COUNT),
                        holders));
            }
        }
        return shares;
    }

    private CompletableFuture<byte @Nullable []> ask(Part part) {
        return Hedged.first(
                        node.scheduler(),
                        part.holders(),
                        HEDGE_MILLIS,
                        holder -> part.message()
                                .send((array, length) -> node.calls().sendBulk(holder, array, length, REPLY_MILLIS))
                                .thenApply(CompareCall.Reply::required))
                .exceptionally(_ -> null);
    }

    /** A frame that repeats nothing stays as it is, since only that has its rows' lines. */
    private Joined joined(PackedFrame frame, List<Part> parts, List<byte[]> encoded, Packing packing) {
        List<CompareCall.Reply> replies =
                encoded.stream().map(CompareCall.Reply::decode).toList();
        RoaringBitmap repeated = RoaringBitmap.or(
                replies.stream().map(reply -> Repeats.decode(reply.repeated())).iterator());
        List<int[]> strays = replies.stream()
                .map(CompareCall.Reply::strays)
                .filter(rows -> rows.length > 0)
                .toList();
        List<int[]> replaced = replies.stream().map(CompareCall.Reply::replaced).toList();
        RowFile.Frames fresh = repeated.isEmpty() && strays.isEmpty()
                ? new RowFile.Frames(List.of(frame))
                : freshRows(frame.frame().codec(), parts, replies, packing);
        return new Joined(
                new Matched(fresh, repeated, strays, replaced),
                replies.stream().mapToLong(CompareCall.Reply::baseVersion).max().orElseThrow(),
                replies.getFirst().codec());
    }

    private RowFile.Frames freshRows(Codec codec, List<Part> parts, List<CompareCall.Reply> replies, Packing packing) {
        RowPacker fresh = packing.packer();
        for (int part = 0; part < parts.size(); part++) {
            FramePart.addRows(
                    parts.get(part).message().array(), codec, replies.get(part).fresh(), fresh);
        }
        return fresh.take();
    }
}
