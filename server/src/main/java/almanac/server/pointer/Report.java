package almanac.server.pointer;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import java.util.List;

/**
 * What a member says of itself.
 *
 * @param listed if it runs, all that vote or are to vote; if it waits, those that a cold start from its log must wait for
 * @param voters those of its group, or of the group that such a cold start would found
 * @param ticket random, and new for each process and each run; an invitation to a new group names one
 * @param position what it has applied if it runs, and the end of its log if it waits
 * @param slow whether it should lead only if no other can
 * @param stalled whether it runs, yet its log has synced nothing for a while, or has yet to drop entries that were replaced
 * @param forced whether the operator has told it not to wait for absent members
 * @param invited if it founded its group, the tickets of those who may enter with no barrier
 * @param turn its place in the queue of founders: 0, unless it has tried to found a group and not been ready since
 * @param epoch that of the members in its map if it runs, and otherwise 0
 */
record Report(
        String id,
        List<String> listed,
        List<String> voters,
        Phase phase,
        long ticket,
        Position position,
        long term,
        boolean leads,
        boolean ready,
        boolean slow,
        boolean stalled,
        boolean forced,
        List<Long> invited,
        long turn,
        long epoch) {
    private static final int FORMAT_VERSION = 5;

    enum Phase {
        /** Reading its disk, fetching an image, starting or stopping. */
        BUSY,
        /** Restarted with a {@link Comeback}, and so perhaps still in its group. */
        RETURNING,
        /** Out of every group, with a log that won't change while its ticket stays the same. */
        WAITING,
        RUNNING
    }

    static Report read(byte[] bytes) {
        Decoder in = new Decoder(bytes).expectFormat(FORMAT_VERSION, "a pointer node's report");
        return new Report(
                in.text(),
                in.list(Decoder::text),
                in.list(Decoder::text),
                Phase.valueOf(in.text()),
                in.number(),
                Position.read(in),
                in.number(),
                in.flag(),
                in.flag(),
                in.flag(),
                in.flag(),
                in.flag(),
                in.list(Decoder::number),
                in.number(),
                in.number());
    }

    byte[] toBytes() {
        Encoder out = new Encoder().number(FORMAT_VERSION).text(id);
        out.list(listed, (member, _) -> out.text(member));
        out.list(voters, (voter, _) -> out.text(voter)).text(phase.name()).number(ticket);
        position.write(out)
                .number(term)
                .flag(leads)
                .flag(ready)
                .flag(slow)
                .flag(stalled)
                .flag(forced);
        return out.list(invited, (invitee, _) -> out.number(invitee))
                .number(turn)
                .number(epoch)
                .toBytes();
    }

    boolean runs(long groupId) {
        return phase == Phase.RUNNING && position.groupId() == groupId;
    }

    /** Of two members that both think they lead, the later one does. */
    boolean outranks(Report other) {
        return position.at(term, 0).isAfter(other.position.at(other.term, 0));
    }
}
