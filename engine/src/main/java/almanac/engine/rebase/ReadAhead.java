package almanac.engine.rebase;

import almanac.engine.core.TableName;
import almanac.engine.history.ObjectWriter;
import almanac.engine.node.Node;
import almanac.engine.task.Tasks;
import almanac.format.keyed.Slice;
import almanac.format.rows.StripeSet;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Has a table's holders read its edits, their notes and their previous rows while a whole file arrives. After the last byte, the first
 * round then only looks up the new rows and applies the rule. Without it that round is slower, and no different. Tasks only.
 */
public final class ReadAhead {
    /** An upload that takes longer would gain little, for memory that requests could have had. */
    static final long KEPT_MILLIS = 30_000;

    /** Partitions at once on each holder, which is also fetching the file. */
    private static final int AT_ONCE = 2;

    private final Node node;
    private final TableName name;
    private final Table table;
    private final long beganMillis;

    /** Of each partition that has been read. */
    private final Map<Slice, String> hosts = new HashMap<>();

    private boolean isStopped;

    public ReadAhead(Node node, TableName name, Table table) {
        this.node = node;
        this.name = name;
        this.table = table;
        this.beganMillis = node.nowMillis();
    }

    /** Each holder goes on until it fails or has no more room. */
    public void start(Rebased nothing) {
        Replacement unknown = Replacement.of(table.columns(), FileLayer.EMPTY);
        Round round = new Round(table, unknown, nothing, nothing.unseen(table), null, Round.Mode.MEET, 0);
        Deque<Slice> unread = new ArrayDeque<>(Slice.ALL.split(round.partitionBits(node.sizes())));
        int shards = table.base().file().shards();
        for (String host : node.holders().sharding(name, shards).holders()) {
            StripeSet stripes = node.holders().stripesOf(name, host, shards);
            for (int task = 0; task < AT_ONCE && node.members().isLive(host); task++) {
                node.scheduler()
                        .start(
                                "read edits ahead",
                                () -> Tasks.attempt("read edits ahead", () -> read(round, unread, host, stripes)));
            }
        }
    }

    public void stop() {
        isStopped = true;
    }

    /** Does the first round, on the table as it was read. If that is of no use any more, it does nothing. */
    public Rebased firstRound(Table now, Replacement replacement, Supplier<ObjectWriter> objects, Rebased nothing) {
        stop();
        Rebased[] done = {nothing};
        // The later rounds read the runs that this one has seen, and those last only as long as the history.
        long mostMillis = Math.min(KEPT_MILLIS, node.settings().historyMillis() / 2);
        if (!hosts.isEmpty() && node.nowMillis() - beganMillis < mostMillis && hasSameFile(now)) {
            Rebaser rebaser = new Rebaser(node, name, replacement, objects);
            // Only the table as it is now can give cause for a refusal.
            Tasks.attempt(
                    "meet the edits that were read ahead", () -> done[0] = rebaser.firstRoundAt(hosts, table, nothing));
        }
        return done[0];
    }

    private boolean hasSameFile(Table now) {
        return now.base().version() == table.base().version()
                && now.lineage().purges() == table.lineage().purges()
                && now.base().file().rowSet().equals(table.base().file().rowSet());
    }

    private void read(Round round, Deque<Slice> unread, String host, StripeSet stripes) {
        while (!isStopped) {
            Slice partition = unread.stream()
                    .filter(each -> stripes.holds(each.firstHash()))
                    .findFirst()
                    .orElse(null);
            if (partition == null) {
                return;
            }
            unread.remove(partition);
            if (!node.members()
                    .call(host, new RebaseHost.Read(RebaseHost.Meet.of(name, round, partition.index())), KEPT_MILLIS)) {
                unread.add(partition);
                return;
            }
            hosts.put(partition, host);
        }
    }
}
