package almanac.engine.lookup;

import almanac.engine.admit.Charge;
import almanac.engine.cluster.Call;
import almanac.engine.cluster.Members;
import almanac.engine.cluster.Weighed;
import almanac.engine.core.ErrorCode;
import almanac.engine.port.Scheduler;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps the rows of heavy answers until the node that asked has fetched them, a piece at a time. In one message they would
 * hold up every other call between the two nodes, their pings too. Tasks only.
 */
public final class Parcels {
    static final int PIECE_BYTES = 1 << 20;
    /** A piece on its way is in each node's memory a few times. */
    static final int TRANSIT_BYTES = 4 * PIECE_BYTES;

    private static final long IDLE_MILLIS = 10_000;

    @JsonTypeName("fetch-answer")
    public record Fetch(long parcel, int from) implements Call<Piece> {
        @Override
        public Class<Piece> replyType() {
            return Piece.class;
        }
    }

    public record Piece(byte[] rows) implements Weighed {
        @Override
        public long bytes() {
            return rows.length;
        }
    }

    private static final class Parcel {
        final byte[] rows;
        final CompletableFuture<Boolean> fetched = new CompletableFuture<>();
        int sentBytes;

        Parcel(byte[] rows) {
            this.rows = rows;
        }
    }

    private final Scheduler scheduler;
    private final Map<Long, Parcel> parcels = new HashMap<>();

    Parcels(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** The asking node's side. */
    static byte[] fetch(Scheduler scheduler, Members members, String holder, long parcel, int bytes) {
        byte[] rows = scheduler.await(scheduler.compute(() -> new byte[bytes]));
        for (int from = 0; from < bytes; from += PIECE_BYTES) {
            byte[] piece =
                    members.call(holder, new Fetch(parcel, from), IDLE_MILLIS).rows();
            System.arraycopy(piece, 0, rows, from, piece.length);
        }
        return rows;
    }

    /** Takes the charge over, and returns the parcel's id. */
    long keep(byte[] rows, Charge charge) {
        long id = scheduler.random();
        Parcel parcel = new Parcel(rows);
        parcels.put(id, parcel);
        scheduler.start("parcel", () -> {
            for (int seen = -1; seen < parcel.sentBytes && !parcel.fetched.isDone(); ) {
                seen = parcel.sentBytes;
                scheduler.awaitDone(parcel.fetched, IDLE_MILLIS);
            }
            parcels.remove(id);
            charge.close();
        });
        return id;
    }

    Piece answer(Fetch fetch) {
        Parcel parcel = parcels.get(fetch.parcel());
        if (parcel == null) {
            throw ErrorCode.UNAVAILABLE.because("The copy no longer has these rows ready. Try again.");
        }
        parcel.sentBytes = Math.min(parcel.rows.length, fetch.from() + PIECE_BYTES);
        if (parcel.sentBytes == parcel.rows.length) {
            parcel.fetched.complete(true);
        }
        return new Piece(Arrays.copyOfRange(parcel.rows, fetch.from(), parcel.sentBytes));
    }
}
