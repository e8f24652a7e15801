package almanac.engine.storage;

import almanac.engine.catalog.Ids;
import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.keyed.FileRef;
import java.util.ArrayList;
import java.util.List;

/**
 * A copy of the trailers of all {@link PackShares} that were ever put under a claim, in an object of its own. It tells whose
 * bytes a pack or a segment holds when that is damaged. A claim has none if its writer stopped, or couldn't save it.
 */
public final class ShareList {
    public static final String PREFIX = "shares/";
    private static final int FORMAT_VERSION = 1;

    public record Entry(long tag, long revision) {}

    private final Encoder out = new Encoder().number(FORMAT_VERSION);

    public static String nameOf(long claim) {
        return PREFIX + Ids.text(claim);
    }

    /** Notes the share that follows the last one, and returns its trailer. */
    public FileRef add(long tag, long revision, int length) {
        FileRef trailer = PackShares.trailer(tag, revision, length);
        out.number(length + trailer.length()).number(tag).number(revision);
        return trailer;
    }

    /** Call it once, when the claim takes no more. */
    public byte[] finish() {
        return FileRef.seal(out.number(0)).inlineBytes();
    }

    /** The shares of the object that lies at these positions of the claim. None if the list doesn't account for it. */
    public static List<Entry> between(byte[] list, long from, long to) {
        FileRef.verifySealed(list);
        Decoder in = new Decoder(list).expectFormat(FORMAT_VERSION, "a list of shares");
        List<Entry> entries = new ArrayList<>();
        long end = 0;
        for (int length = in.count(); length > 0 && end < to; length = in.count()) {
            Entry entry = new Entry(in.number(), in.number());
            end += length;
            if (end > from) {
                entries.add(entry);
            }
        }
        return end == to ? entries : List.of();
    }
}
