package almanac.engine.storage;

import almanac.engine.catalog.Ids;
import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.keyed.FileRef;
import java.util.ArrayList;
import java.util.List;

/**
 * A copy of the trailers of all {@link PackShares} that were ever put under a claim, in an object of its own. It tells whose
 * bytes a pack or a segment holds when that is damaged. If a claim's writer stopped or couldn't save it, the cleaner makes it from the segment.
 */
public final class ShareList {
    public static final String PREFIX = "shares/";
    private static final int FORMAT_VERSION = 1;

    /** @param length with the trailer */
    public record Entry(long tag, long revision, int length) {}

    private final Encoder out = new Encoder().number(FORMAT_VERSION);

    public static String nameOf(long claim) {
        return PREFIX + Ids.text(claim);
    }

    /** That of a segment without a gap. */
    public static byte[] of(byte[] segment) {
        ShareList list = new ShareList();
        for (PackShares.Share share : PackShares.of(segment).reversed()) {
            list.add(share.tag(), share.revision(), share.end() - share.start());
        }
        return list.finish();
    }

    /** Writes the trailers of all a segment's shares at their places. */
    public static void restoreTrailers(byte[] segment, List<Entry> shares) {
        int start = 0;
        for (Entry share : shares) {
            int length = share.length() - PackShares.TRAILER_BYTES;
            byte[] trailer =
                    PackShares.trailer(share.tag(), share.revision(), length).inlineBytes();
            System.arraycopy(trailer, 0, segment, start + length, trailer.length);
            start += share.length();
        }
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
            Entry entry = new Entry(in.number(), in.number(), length);
            end += length;
            if (end > from) {
                entries.add(entry);
            }
        }
        return end == to ? entries : List.of();
    }
}
