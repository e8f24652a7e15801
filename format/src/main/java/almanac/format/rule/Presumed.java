package almanac.format.rule;

/** {@link Presumptions} in arrays, since the rule asks them several times for each place of each key. */
final class Presumed {
    private final long[] agreedThrough;
    private final long[] agreedMillis;
    private final long[] clashesThrough;

    Presumed(Presumptions all) {
        agreedThrough = all.agreements().stream()
                .mapToLong(Presumptions.Agreement::through)
                .toArray();
        agreedMillis = all.agreements().stream()
                .mapToLong(Presumptions.Agreement::millis)
                .toArray();
        clashesThrough =
                all.clashesThrough().stream().mapToLong(Long::longValue).toArray();
    }

    long agreedMillis(long version) {
        for (int index = 0; index < agreedThrough.length; index++) {
            if (version <= agreedThrough[index]) {
                return agreedMillis[index];
            }
        }
        return Notes.NO_AGREEMENT;
    }

    long clashesThrough(int place) {
        return place == Notes.ROW || place >= clashesThrough.length ? 0 : clashesThrough[place];
    }
}
