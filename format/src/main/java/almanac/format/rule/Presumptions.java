package almanac.format.rule;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * What holds of the places that have no {@link Notes}, so that an upload writes notes only of the exceptions. An upload
 * that meets all the edits may choose any presumptions: they decide how much it writes, and nothing else.
 *
 * @param agreements oldest first. A place that has the file's value has agreed since the first of these that covers it
 * @param clashesThrough for each cell, the version up to which its edits are in a clash if the file has another value
 */
public record Presumptions(List<Agreement> agreements, List<Long> clashesThrough) {
    public static final Presumptions NONE = new Presumptions(List.of(), List.of());

    private static final int MAX_AGREEMENTS = 32;

    /** It covers the places that were edited up to a version. */
    public record Agreement(long through, long millis) {}

    /** With one more agreement, unless there are many. */
    public Presumptions agreeingThrough(long version, long millis) {
        List<Agreement> all = new ArrayList<>(agreements);
        all.add(new Agreement(version, millis));
        return all.size() > MAX_AGREEMENTS ? this : new Presumptions(List.copyOf(all), clashesThrough);
    }

    /** Without the agreements that settle if an upload on these terms agrees too. */
    public Presumptions unsettledBy(Terms terms) {
        return new Presumptions(
                agreements.stream()
                        .filter(each -> terms.nowMillis() - each.millis() < terms.settleMillis())
                        .toList(),
                clashesThrough);
    }

    public Presumptions withClashesThrough(List<Long> versions) {
        return new Presumptions(agreements, versions);
    }

    /** Whether a place may be in a clash without a note. */
    public boolean includeClashes() {
        return clashesThrough.stream().anyMatch(version -> version > 0);
    }

    public void encode(Encoder out) {
        out.list(agreements, (each, to) -> to.number(each.through()).number(each.millis()));
        out.list(clashesThrough, (version, to) -> to.number(version));
    }

    public static Presumptions decode(Decoder in) {
        return new Presumptions(in.list(from -> new Agreement(from.number(), from.number())), in.list(Decoder::number));
    }
}
