package almanac.engine.build;

import almanac.engine.catalog.Sharding;
import almanac.engine.cluster.Call;
import almanac.engine.cluster.Weighed;
import almanac.engine.copy.Copies;
import almanac.engine.copy.FileReads;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.task.Hedged;
import almanac.engine.task.Permits;
import almanac.format.bytes.Encoder;
import almanac.format.codec.ChunkBuffer;
import almanac.format.keyed.Records;
import almanac.format.rows.FramePart;
import almanac.format.rows.IndexedRows;
import almanac.format.rows.PackedFrame;
import almanac.format.rows.Packing;
import almanac.format.rows.RowFile;
import almanac.format.rows.RowPacker;
import almanac.format.rows.RowSet;
import almanac.format.rows.StripeSet;
import almanac.format.view.TableView;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Compares an arriving file with a previous one that is in shards, where each shard is. A builder sends each holder its
 * stripes of a packed frame, and gets back the rows that differ and the numbers of the others. Tasks only.
 */
public final class ShardComparison {
    /** Frames at once on a holder. Each keeps one thread busy, beside the lookups. */
    private static final int AT_ONCE = 3;

    private static final long REPLY_MILLIS = 10_000;
    private static final long HEDGE_MILLIS = 1000;

    /**
     * @param baseVersion the copy's file must be that base's, or have later merges
     * @param rowSet the id that its row files must have
     */
    @JsonTypeName("compare-rows")
    public record Compare(TableName table, long baseVersion, long rowSet, FramePart rows)
            implements Call<Compared>, Weighed {
        @Override
        public Class<Compared> replyType() {
            return Compared.class;
        }

        @Override
        public long bytes() {
            return rows.excerpt().length;
        }
    }

    /**
     * As {@link Matched}, with the numbers as Roaring bitmaps.
     *
     * @param baseVersion of the copy's file
     * @param fresh as records
     */
    public record Compared(long baseVersion, byte[] fresh, byte[] repeated, byte[] replaced) implements Weighed {
        @Override
        public long bytes() {
            return (long) fresh.length + repeated.length + replaced.length;
        }
    }

    private final Node node;
    private final TableName name;
    private final long baseVersion;
    private final RowSet previous;
    private int turn;

    ShardComparison(Node node, TableName name, PreviousFile.Open file) {
        this.node = node;
        this.name = name;
        this.baseVersion = file.baseVersion();
        this.previous = file.file().rowSet();
    }

    /** Has a serving node take part. */
    public static void host(Node node, Copies copies) {
        FileReads files = new FileReads(node.id(), node.scheduler(), copies);
        Permits turns = new Permits(node.scheduler(), AT_ONCE);
        node.calls()
                .answer(
                        Compare.class,
                        compare -> turns.with(() -> files.readFrom(
                                compare.table(),
                                compare.baseVersion(),
                                (file, version) -> compare(compare, file, version))));
    }

    /** Null if no holder of some shard answers. */
    @Nullable
    Matched compare(PackedFrame frame, Packing packing) {
        List<Sharding.Team> teams =
                node.holders().sharding(name, previous.shards()).teams();
        List<FramePart> parts = node.compute(() -> FramePart.of(
                frame,
                teams.stream()
                        .map(team -> StripeSet.ofShards(team.shards(), previous.shards()))
                        .toList()));
        List<CompletableFuture<@Nullable Compared>> asked = IntStream.range(0, teams.size())
                .mapToObj(team -> ask(teams.get(team).holders(), parts.get(team)))
                .toList();
        List<Compared> replies =
                asked.stream().map(node::await).filter(Objects::nonNull).toList();
        if (replies.size() < teams.size()) {
            return null;
        }
        // The difference is built on this node's table, which must have every merge that a holder had.
        if (replies.stream()
                .anyMatch(reply -> reply.baseVersion() > node.table(name).base().version())) {
            node.catalog().sync();
        }
        return node.compute(() -> joined(frame, replies, packing));
    }

    private CompletableFuture<@Nullable Compared> ask(List<String> holders, FramePart rows) {
        List<String> live = new ArrayList<>(holders);
        live.removeIf(holder -> !node.members().isLive(holder));
        Collections.rotate(live, turn++);
        Compare compare = new Compare(name, baseVersion, previous.id(), rows);
        return Hedged.first(
                        node.scheduler(),
                        live,
                        HEDGE_MILLIS,
                        holder -> node.calls().send(holder, compare, REPLY_MILLIS))
                .exceptionally(_ -> null);
    }

    /** A frame that repeats nothing stays as it is, since only that has its rows' lines. */
    private static Matched joined(PackedFrame frame, List<Compared> replies, Packing packing) {
        RoaringBitmap repeated = RoaringBitmap.or(
                replies.stream().map(reply -> Repeats.decode(reply.repeated())).iterator());
        RoaringBitmap replaced = RoaringBitmap.or(
                replies.stream().map(reply -> Repeats.decode(reply.replaced())).iterator());
        if (repeated.isEmpty()) {
            return new Matched(new RowFile.Frames(List.of(frame)), repeated, replaced);
        }
        RowPacker fresh = packing.packer();
        replies.forEach(reply -> fresh.addAll(Records.of(reply.fresh())));
        return new Matched(fresh.take(), repeated, replaced);
    }

    private static Compared compare(Compare compare, TableView file, long version) {
        IndexedRows rows = file.rows();
        if (rows == null
                || rows.set().id() != compare.rowSet()
                || !rows.stripes().holdsAll(compare.rows().stripes())) {
            throw ErrorCode.UNAVAILABLE.because("No copy of " + compare.table() + " has those rows now.");
        }
        Encoder fresh = new Encoder();
        MatchedNumbers numbers =
                new MatchedNumbers(file, (chunk, row) -> Records.write(chunk.field(row, 0), chunk.cells(row), fresh));
        ChunkBuffer some = new ChunkBuffer();
        compare.rows().read(records -> {
            some.clear();
            some.addAll(records);
            numbers.match(some.chunk());
        });
        numbers.finish();
        return new Compared(
                version, fresh.toBytes(), Repeats.encode(numbers.repeated), Repeats.encode(numbers.replaced));
    }
}
