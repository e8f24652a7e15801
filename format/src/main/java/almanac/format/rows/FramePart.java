package almanac.format.rows;

import almanac.format.bytes.Address;
import almanac.format.bytes.Encoder;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Records;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Some stripes of a frame that isn't stored, on their way to a holder of those.
 *
 * @param file names a row file of that frame alone, of which this has an {@link Excerpt}. Its address means nothing
 */
public record FramePart(FileRef file, StripeSet stripes, byte[] excerpt) {
    /** One for each choice of stripes. */
    public static List<FramePart> of(PackedFrame frame, List<StripeSet> choices) {
        FileRef file = RowFile.seal(List.of(new RowFile.Frames(List.of(frame))));
        ExcerptWriter.Store whole = stretches -> stretches.stream()
                .map(stretch -> Arrays.copyOfRange(file.inlineBytes(), stretch.start(), stretch.end()))
                .toList();
        FileRef named = file.at(new Address.Inline(new byte[0]));
        return choices.stream()
                .map(stripes -> {
                    ExcerptWriter writer = new ExcerptWriter(file, stripes, whole, 0, null).fetchRows();
                    Encoder excerpt = new Encoder((int) writer.bytes());
                    writer.write((bytes, length) -> excerpt.raw(bytes, 0, length));
                    return new FramePart(named, stripes, excerpt.toBytes());
                })
                .toList();
    }

    /** Hands over its records stripe by stripe, in a buffer that is used again. */
    public void read(Consumer<Records> each) {
        OpenFrame in =
                new Catalog().read(file, new Excerpt(file, Source.of(excerpt))).getFirst();
        stripes.ranges().forEach(range -> FrameScan.ofStripes(in, range, each));
    }
}
