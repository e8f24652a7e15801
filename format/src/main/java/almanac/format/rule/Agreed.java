package almanac.format.rule;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import java.util.List;
import java.util.stream.Stream;

/**
 * Whose files have agreed with an edit. Only they can settle it with a third value.
 *
 * @param senders each a {@link Terms#sender}, oldest first
 * @param former the {@linkplain Fingerprints#asNumber fingerprints} of the values from before the agreements that another
 *     sender's clash has interrupted. None of them is a third value
 */
public record Agreed(List<Long> senders, List<Long> former) {
    static final Agreed NOBODY = new Agreed(List.of(), List.of());
    static final Agreed EVERYBODY = NOBODY.and(Terms.EVERYBODY);

    /** Of senders, and of former values. Beyond that the oldest are forgotten. */
    private static final int MOST = 64;

    boolean includes(long sender) {
        for (int index = 0; index < senders.size(); index++) {
            long other = senders.get(index);
            if (other == sender || other == Terms.EVERYBODY) {
                return true;
            }
        }
        return false;
    }

    /** As {@link #equals}, without its iterators. */
    @SuppressWarnings("ReferenceEquality") // Nearly all places share a few of these.
    boolean isLike(Agreed other) {
        return this == other || (areSame(senders, other.senders) && areSame(former, other.former));
    }

    Agreed and(long sender) {
        return includes(sender) ? this : new Agreed(appended(senders, sender), former);
    }

    boolean wasFormer(byte[] array, long span) {
        return !former.isEmpty() && former.contains(Fingerprints.asNumber(array, span));
    }

    Agreed interrupted(long printOfBefore) {
        return former.contains(printOfBefore) ? this : new Agreed(senders, appended(former, printOfBefore));
    }

    void encode(Encoder out) {
        out.list(senders, (sender, to) -> to.number(sender)).list(former, (print, to) -> to.number(print));
    }

    static Agreed decode(Decoder in) {
        return new Agreed(in.list(Decoder::number), in.list(Decoder::number));
    }

    private static boolean areSame(List<Long> some, List<Long> others) {
        boolean areSame = some.size() == others.size();
        for (int index = 0; areSame && index < some.size(); index++) {
            areSame = some.get(index).equals(others.get(index));
        }
        return areSame;
    }

    private static List<Long> appended(List<Long> some, long another) {
        return Stream.concat(some.stream().skip(some.size() < MOST ? 0 : 1), Stream.of(another))
                .toList();
    }
}
