package almanac.server.resp;

import almanac.server.resp.Reads.Read;
import java.util.function.BooleanSupplier;

/**
 * The replies to a run: neighbouring reads of one connection and one table, whose rows come together from other nodes' shards.
 * They wait as one command does. Each step writes a slice, and says whether more follows.
 */
final class ReadRun implements BooleanSupplier {
    private final Reads reads;
    private final ReadReplies replies;
    private final RespWriter out;
    private final long firstNumber;
    private final long sinceNanos;
    private int command;
    private int item;

    /** @param firstNumber which announces the first reply, or 0 if they are in order */
    ReadRun(Reads reads, ReadReplies replies, RespWriter out, long firstNumber, long sinceNanos) {
        this.reads = reads;
        this.replies = replies;
        this.out = out;
        this.firstNumber = firstNumber;
        this.sinceNanos = sinceNanos;
    }

    @Override
    public boolean getAsBoolean() {
        long nanos = System.nanoTime() - sinceNanos;
        int end = out.size() + Turn.SLICE_BYTES;
        while (command < reads.commands.size() && out.size() < end) {
            Read read = reads.commands.get(command);
            if (firstNumber > 0 && item == 0) {
                out.head(':', firstNumber + command);
            }
            item = replies.write(reads, read, item);
            if (item == ReadReplies.DONE) {
                replies.count(reads, read, nanos);
                command++;
                item = 0;
            }
        }
        return command < reads.commands.size();
    }
}
